/** Runs that overlap with a deletion of their thread, or with another run. */

import { Annotation, DeltaChannel, RunControl, START, StateGraph } from "@langchain/langgraph";
import { beforeEach, describe, expect, test } from "vitest";
import { ConflictError, OutcomeUnknownError } from "../src/index.js";
import { TiermemSaver } from "../src/langgraph/index.js";
import { collectValues, createClient, createNamespace, InstrumentedClient } from "./support.js";

const config = { configurable: { thread_id: "thread" } };
const STATES = {
  plain: Annotation.Root({
    log: Annotation({ reducer: (log, entries) => [...log, ...entries], default: () => [] }),
  }),
  delta: Annotation.Root({
    log: () => new DeltaChannel((log, batches) => [...log, ...batches.flat()]),
  }),
};
let client: InstrumentedClient;
let namespace: string;
let saver: TiermemSaver;
/** By input, the function that the node awaits before it replies. */
let callbacks: Map<string, () => Promise<void>>;

beforeEach(() => {
  client = new InstrumentedClient();
  namespace = createNamespace();
  saver = new TiermemSaver(client, { namespace });
  callbacks = new Map();
});

async function addReply({ log }) {
  await callbacks.get(log.at(-1))?.();
  return { log: [log.at(-1).toUpperCase()] };
}

function createGraph(state, node = addReply, checkpointer = saver, nodeOptions = {}) {
  return new StateGraph(state)
    .addNode("node", node, nodeOptions)
    .addEdge(START, "node")
    .compile({ checkpointer });
}

/** Runs `graph` until its node has started and its commits have ended. The result resumes it. */
async function startPausedRun(graph, input: string, options = {}) {
  let run: Promise<unknown>;
  const resume = await new Promise((onPause) => {
    callbacks.set(input, () => new Promise(onPause));
    run = graph.invoke({ log: [input] }, { ...config, ...options });
  });
  if (options.durability !== "exit") {
    const readState = () =>
      createGraph(STATES.delta, addReply, new TiermemSaver(client, { namespace })).getState(config);
    await expect.poll(readState, { timeout: 60_000 }).toMatchObject({ next: ["node"] });
  }
  return () => {
    resume();
    return run;
  };
}

async function readLog(graph) {
  return (await graph.getState(config)).values.log?.join("");
}

async function checkSubgraphAfterDeletion(nodeOptions, runOptions) {
  const subgraph = createGraph(STATES.plain, () => ({}), true);
  const callSubgraph = async ({ log }) => {
    await callbacks.get(log.at(-1))?.();
    return { log: [`(${(await subgraph.invoke({ log })).log.join("")})`] };
  };
  const graph = createGraph(STATES.plain, callSubgraph, saver, nodeOptions);
  const options = { ...config, ...runOptions };
  await graph.invoke({ log: ["a"] }, options);
  const resumeRun = await startPausedRun(graph, "b", options);
  await saver.deleteThread("thread");
  await createGraph(STATES.plain).invoke({ log: ["c"] }, options);
  await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
  expect((await graph.invoke({ log: ["d"] }, options)).log.join("")).toBe("cCd(cCd)");
}

describe.each(["sync", "async", "exit"])("with durability %s", (durability) => {
  const runTurn = (graph, input: string) =>
    graph.invoke({ log: [input] }, { ...config, durability });

  test.each(["plain", "delta"])("a deleted %s thread stays deleted after a read", async (kind) => {
    const graph = createGraph(STATES[kind]);
    await runTurn(graph, "a");
    const resumeRun = await startPausedRun(graph, "b", { durability });
    await saver.deleteThread("thread");
    expect(await readLog(graph)).toBeUndefined();
    await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
    expect(await readLog(graph)).toBeUndefined();
    expect((await client.group(namespace, "thread").stat()).version).toBe(0);
  });

  test.each(["plain", "delta"])("a run of a deleted %s thread changes no new one", async (kind) => {
    const graph = createGraph(STATES[kind]);
    await runTurn(graph, "a");
    const resumeRun = await startPausedRun(graph, "b", { durability });
    await saver.deleteThread("thread");
    await runTurn(graph, "c");
    await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
    expect(await readLog(graph)).toBe("cC");
  });

  test.each([
    ["no options", {}, {}],
    ["a node timeout", { timeout: 600_000 }, {}],
    ["a shared RunControl", {}, { control: new RunControl() }],
  ])("a subgraph with %s stores no deleted state", async (_, nodeOptions, runOptions) => {
    await checkSubgraphAfterDeletion(nodeOptions, { ...runOptions, durability });
  });

  test("overlapping runs do not mix their writes to a delta channel", async () => {
    const graph = createGraph(STATES.delta);
    const other = createGraph(
      STATES.delta,
      addReply,
      new TiermemSaver(createClient(), { namespace }),
    );
    await runTurn(graph, "a");
    const resumeRun = await startPausedRun(graph, "b", { durability });
    const { log } = await runTurn(other, "c");
    await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
    expect(await readLog(graph)).toBe(log.join(""));
  });

  test("each simultaneous run of a delta thread is stored as it ran, or fails", async () => {
    const graph = createGraph(STATES.delta);
    await runTurn(graph, "a");
    const outcomes = await Promise.allSettled([..."bcde"].map((input) => runTurn(graph, input)));
    const history = await collectValues(graph.getStateHistory(config));
    expect(outcomes.map(({ status }) => status)).toContain("fulfilled");
    for (const { value, reason } of outcomes) {
      if (reason) expect(reason).toBeInstanceOf(ConflictError);
      else expect(history.map(({ values }) => values.log.join(""))).toContain(value.log.join(""));
    }
  });

  test("the default of a channel is stored with the first turn", async () => {
    const state = Annotation.Root({
      ...STATES.plain.spec,
      id: Annotation({ reducer: (_, id) => id, default: createNamespace }),
    });
    const graph = createGraph(state);
    const { id } = await runTurn(graph, "a");
    expect((await runTurn(graph, "b")).id).toBe(id);
  });
});

test.fails("JS-8: a subgraph with a node timeout and a shared RunControl stores no deleted state", async () => {
  await checkSubgraphAfterDeletion({ timeout: 600_000 }, { control: new RunControl() });
});

test("a second run fences the first run of a delta thread", async () => {
  const graph = createGraph(STATES.delta);
  const resumeRun = await startPausedRun(graph, "a");
  await graph.invoke({ log: ["b"] }, config);
  await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
  expect(await readLog(graph)).toBe("abB");
});

test("a delayed write of a failed run changes no later turn of a delta thread", async () => {
  const graph = createGraph(STATES.delta);
  await graph.invoke({ log: ["a"] }, config);
  const resumeRun = await startPausedRun(graph, "b", { durability: "sync" });
  client.nextFault = "delayed";
  await expect(resumeRun()).rejects.toThrow(OutcomeUnknownError);
  await graph.invoke({ log: ["c"] }, config);
  await expect.soft(client.sendDelayedCommit()).rejects.toThrow(ConflictError);
  expect(await readLog(graph)).toBe("aAbcC");
});

test("forks of an earlier checkpoint of a delta thread run concurrently", async () => {
  const graph = createGraph(STATES.delta);
  await graph.invoke({ log: ["a"] }, config);
  const base = (await graph.getState(config)).config;
  await graph.invoke({ log: ["b"] }, config);
  await Promise.all([..."cd"].map((input) => graph.invoke({ log: [input] }, base)));
  const history = await collectValues(graph.getStateHistory(config));
  expect(history.map(({ values }) => values.log.join(""))).toEqual(
    expect.arrayContaining(["aAbB", "aAcC", "aAdD"]),
  );
});

test("the delta channels of a deleted checkpoint are not reported as empty", async () => {
  const graph = createGraph(STATES.delta);
  await graph.invoke({ log: ["a"] }, config);
  const history = graph.getStateHistory(config);
  await history.next();
  await saver.deleteThread("thread");
  await expect(history.next()).rejects.toThrow(ConflictError);
});
