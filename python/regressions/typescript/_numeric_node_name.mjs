// Two turns overlap in a plain thread: root > "1" > memory. Both subgraphs have `checkpointer: true`.
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const nodeName = process.argv[2] === "control" ? "agent" : "1";
const State = Annotation.Root({ text: Annotation() });
const config = { configurable: { thread_id: "thread" } };
let signalStart, endModelCall;
const start = new Promise((resolve) => (signalStart = resolve));
const modelCall = new Promise((resolve) => (endModelCall = resolve));

async function callModel({ text }) {
  if (text === "first") {
    signalStart();
    await modelCall;
  }
  return { text: `${text}: done` };
}

function createSequence(nodes, checkpointer) {
  return new StateGraph(State).addSequence(nodes).addEdge(START, nodes[0][0]).compile({ checkpointer });
}

function createGraph() {
  const memory = createSequence([["callModel", callModel]], true);
  const agent = createSequence([["memory", memory]], true);
  const nodes = [["plan", () => ({})], ["review", () => ({})], [nodeName, agent]];
  return createSequence(nodes, new TiermemSaver(new Client()));
}

const runTurn = (text) => createGraph().invoke({ text }, config).then((state) => state.text, String);
const firstTurn = runTurn("first");
await start;
await new Promise((resolve) => setTimeout(resolve, 1000));
const second = await runTurn("second");
endModelCall();
console.log(JSON.stringify([await firstTurn, second]));
