// Runs one turn of a graph without a DeltaChannel for each request.
import { createInterface } from "node:readline";
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const requests = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const log = Annotation({ reducer: (list, update) => list.concat(update), default: () => [] });
let isPaused = false;
const graph = new StateGraph(Annotation.Root({ log }))
  .addNode("reply", async ({ log }) => {
    if (isPaused) {
      console.log('"paused"');
      await requests.next();
    }
    return { log: [log.at(-1).toUpperCase()] };
  })
  .addEdge(START, "reply")
  .compile({ checkpointer: new TiermemSaver(new Client()) });
for await (const line of requests) {
  const request = JSON.parse(line);
  isPaused = request.is_paused;
  const config = { configurable: { thread_id: request.thread_id }, durability: "sync" };
  const outcome = await graph.invoke({ log: [request.text] }, config).then(({ log }) => log.join(""), (error) => error.name);
  console.log(JSON.stringify(outcome));
}
