// A node exceeds its timeout while it waits for its subgraph. The next turn starts after the error.
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const isControl = process.argv[2] === "control";
const log = Annotation({ reducer: (list, update) => list.concat(update), default: () => [] });
let finishModelCall;

function createGraph() {
  const subgraph = new StateGraph(Annotation.Root({ log }))
    .addNode("model", async ({ log }) => {
      if (log.at(-1) === "b") await new Promise((resolve) => (finishModelCall = resolve));
      return { log: [log.at(-1).toUpperCase()] };
    })
    .addEdge(START, "model")
    .compile({ checkpointer: true });
  async function askExpert({ text }, config) {
    const { log } = await subgraph.invoke({ log: [text] }, isControl ? config : undefined);
    return { memory: log.join("") };
  }
  return new StateGraph(Annotation.Root({ text: Annotation(), memory: Annotation() }))
    .addNode("expert", askExpert, { timeout: 3000 })
    .addEdge(START, "expert")
    .compile({ checkpointer: new TiermemSaver(new Client()) });
}

const [first, second] = [createGraph(), createGraph()];
const runTurn = (graph, text) => graph.invoke({ text }, { configurable: { thread_id: "thread" } });
await runTurn(first, "a");
const error = await runTurn(first, "b").then(() => undefined, (error) => error.name);
if (!error || !finishModelCall) throw new Error("turn b has not failed during its model call");
const confirmed = (await runTurn(second, "c")).memory;
finishModelCall();
await sleep(2000);
console.log(JSON.stringify({ error, confirmed, next: (await runTurn(second, "d")).memory }));
