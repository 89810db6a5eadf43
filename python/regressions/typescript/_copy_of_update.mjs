// One of two parallel nodes has finished, and the other waits for an approval. An update replaces it,
// and its checkpoint is copied.
import { Annotation, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const isControl = process.argv[2] === "control";
const log = Annotation({ reducer: (list, update) => list.concat(update), default: () => [] });

async function runThread(checkpointer) {
  const builder = new StateGraph(Annotation.Root({ log }))
    .addNode("pay", () => ({ log: [`paid: ${interrupt("pay?")}`] }))
    .addNode("report", () => ({ log: ["report"] }))
    .addEdge(START, "pay")
    .addEdge("pay", "report");
  builder.addNode("lookup", () => ({ log: ["lookup"] })).addEdge(START, "lookup");
  const graph = builder.compile({ checkpointer });
  const config = { configurable: { thread_id: "thread" } };
  await graph.invoke({ log: ["request"] }, config);
  await graph.updateState(config, { log: ["payment declined"] }, "pay");
  if (!isControl) await graph.updateState(config, null, "__copy__");
  const { next } = await graph.getState(config);
  const { log: finalLog, __interrupt__: questions = [] } = await graph.invoke(null, config);
  return { next, log: finalLog, questions: questions.map(({ value }) => value) };
}

const expected = await runThread(new MemorySaver());
console.log(JSON.stringify({ expected, actual: await runThread(new TiermemSaver(new Client())) }));
