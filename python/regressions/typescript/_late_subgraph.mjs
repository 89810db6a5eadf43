// Turn b fails, and calls its subgraph after turn c has asked for an approval in that subgraph.
// The mode "timeout" fails it by the timeout of a node, and "overlap" by its DeltaChannel.
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, Command, DeltaChannel, interrupt, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const [mode, isControl] = [process.argv[2], process.argv[3] === "control"];
const { promise: isPaused, resolve: reportPause } = createDeferred();
const { promise: modelReply, resolve: finishModelCall } = createDeferred();

function createDeferred() {
  let resolve;
  return { promise: new Promise((callback) => (resolve = callback)), resolve };
}

async function callModel(text) {
  if (text !== "b") return;
  reportPause();
  await modelReply;
}

function createGraph() {
  const payments = Annotation({ reducer: (list, update) => list.concat(update), default: () => [] });
  const subgraph = new StateGraph(Annotation.Root({ payments, text: Annotation() }))
    .addNode("pay", async ({ text }) => {
      if (isControl) await callModel(text);
      return { payments: [`${text}: ${interrupt(`pay ${text}?`)}`] };
    })
    .addEdge(START, "pay")
    .compile({ checkpointer: true });
  async function runAgent({ text }, config) {
    if (!isControl) await callModel(text);
    const { payments } = await subgraph.invoke({ text }, mode === "overlap" ? config : undefined);
    return { payments, log: [text] };
  }
  const log = mode === "overlap" ? () => new DeltaChannel((list, updates) => list.concat(...updates)) : Annotation();
  return new StateGraph(Annotation.Root({ text: Annotation(), payments: Annotation(), log }))
    .addNode("agent", runAgent, mode === "timeout" ? { timeout: 3000 } : {})
    .addEdge(START, "agent")
    .compile({ checkpointer: new TiermemSaver(new Client()) });
}

const [first, second] = [createGraph(), createGraph()];
const runTurn = (graph, input) => graph.invoke(input, { configurable: { thread_id: "thread" } });
const failure = runTurn(first, { text: "b" }).then(() => undefined, (error) => error.name);
await isPaused;
await (mode === "timeout" ? failure : sleep(1000));
const question = (await runTurn(second, { text: "c" })).__interrupt__[0].value;
if (mode === "timeout" || !isControl) finishModelCall();
await sleep(2000);
const { payments, __interrupt__: questions } = await runTurn(second, new Command({ resume: "approved" }));
finishModelCall();
console.log(JSON.stringify({ error: await failure, question, payments, questions }));
