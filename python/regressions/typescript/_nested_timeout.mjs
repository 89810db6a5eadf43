// A node exceeds its timeout while it waits for a subgraph, and its retry succeeds.
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const isControl = process.argv[2] === "control";
const State = Annotation.Root({ text: Annotation(), memory: Annotation() });
const log = Annotation({ reducer: (list, update) => list.concat(update), default: () => [] });
let finishModelCall;

function createGraph() {
  const expert = new StateGraph(Annotation.Root({ log, text: Annotation() }))
    .addNode("model", async ({ text }) => {
      if (text === "b" && !finishModelCall) await new Promise((resolve) => (finishModelCall = resolve));
      return { log: [text] };
    })
    .addEdge(START, "model")
    .compile({ checkpointer: true });
  const askExpert = async ({ text }) => ({ memory: (await expert.invoke({ text })).log.join("") });
  const retryPolicy = { maxAttempts: 2, initialInterval: 10, logWarning: false, retryOn: () => true };
  const team = new StateGraph(State).addNode("expert", askExpert, { timeout: 3000, retryPolicy }).addEdge(START, "expert");
  const root = isControl ? team : new StateGraph(State).addNode("team", team.compile()).addEdge(START, "team");
  return root.compile({ checkpointer: new TiermemSaver(new Client()) });
}

const [first, second] = [createGraph(), createGraph()];
const runTurn = async (graph, text) => (await graph.invoke({ text }, { configurable: { thread_id: "thread" } })).memory;
await runTurn(first, "a");
await runTurn(first, "b");
const confirmed = await runTurn(second, "c");
finishModelCall();
await sleep(2000);
console.log(JSON.stringify({ confirmed, next: await runTurn(second, "d") }));
