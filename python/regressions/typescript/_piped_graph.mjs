// Streams a graph as the last step of a chain. All turns get the shutdown signal of the worker.
import { RunnableLambda } from "@langchain/core/runnables";
import { Annotation, DeltaChannel, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const isControl = process.argv[2] === "control";
const shutdownSignal = new AbortController().signal;
const STATES = {
  plain: Annotation.Root({ log: Annotation({ reducer: (log, update) => log.concat(update), default: () => [] }) }),
  delta: Annotation.Root({ log: () => new DeltaChannel((log, updates) => log.concat(...updates)) }),
};
const pausesByInput = new Map();

function createWorker(kind) {
  const saver = new TiermemSaver(new Client());
  const graph = new StateGraph(STATES[kind])
    .addNode("reply", async ({ log }) => {
      await pausesByInput.get(log.at(-1))?.();
      return { log: [log.at(-1).toUpperCase()] };
    })
    .addEdge(START, "reply")
    .compile({ checkpointer: saver });
  const chain = RunnableLambda.from((text) => ({ log: [text] })).pipe(graph);
  async function runTurn(threadId, text, options) {
    const signal = isControl ? new AbortController().signal : shutdownSignal;
    try {
      for await (const _ of await chain.stream(text, { configurable: { thread_id: threadId }, signal, ...options }));
      return "ok";
    } catch (error) {
      return error.name;
    }
  }
  /** Returns a function that continues the turn and returns its outcome. */
  async function startPausedTurn(threadId, text, options) {
    let outcome;
    const resumeNode = await new Promise((onPause) => {
      pausesByInput.set(text, () => new Promise(onPause));
      outcome = runTurn(threadId, text, options);
    });
    pausesByInput.delete(text);
    await new Promise((resolve) => setTimeout(resolve, 500));
    return () => (resumeNode(), outcome);
  }
  const readLog = async (threadId) =>
    (await graph.getState({ configurable: { thread_id: threadId } })).values.log?.join("") ?? "";
  return { saver, runTurn, startPausedTurn, readLog };
}

const results = {};
{
  // Two workers take turns. No runs overlap.
  const workers = [createWorker("delta"), createWorker("delta")];
  const outcomes = [];
  for (const [index, text] of [..."abcde"].entries()) outcomes.push(await workers[index % 2].runTurn("alternating", text));
  results.alternating = [...outcomes, await workers[1].readLog("alternating")];
}
{
  const worker = createWorker("plain");
  await worker.runTurn("reused", "a");
  await worker.saver.deleteThread("reused");
  results.reused = [await worker.runTurn("reused", "b"), await worker.runTurn("reused", "c"), await worker.readLog("reused")];
}
{
  // The later of two overlapping runs finishes first.
  const worker = createWorker("delta");
  await worker.runTurn("overlapping", "a");
  const finishEarlier = await worker.startPausedTurn("overlapping", "b");
  const later = await worker.runTurn("overlapping", "c");
  results.overlapping = [await finishEarlier(), later, await worker.readLog("overlapping")];
}
console.log(JSON.stringify(results));
