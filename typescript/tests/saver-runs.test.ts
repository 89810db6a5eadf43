/** Runs that overlap with a deletion of their thread, or with another run. */

import { setImmediate } from "node:timers/promises";
import { AIMessage } from "@langchain/core/messages";
import { RunnableLambda } from "@langchain/core/runnables";
import { tool } from "@langchain/core/tools";
import {
  Annotation,
  Command,
  DeltaChannel,
  interrupt,
  MemorySaver,
  RunControl,
  START,
  StateGraph,
} from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { beforeEach, describe, expect, onTestFinished, test } from "vitest";
import { ConflictError, OutcomeUnknownError } from "../src/index.js";
import { TiermemSaver } from "../src/langgraph/index.js";
import { collectValues, createClient, createNamespace, InstrumentedClient } from "./support.js";

const config = { configurable: { thread_id: "thread" } };
const TIMEOUT = { timeout: 600_000 };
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

/** Suspends the next call of `method` before or after its effect. The result resumes it. */
function pauseNextCall(method: string, position: "before" | "after") {
  return new Promise<() => Promise<unknown>>((onPause) => {
    saver[method] = (...parameters) => {
      delete saver[method];
      const callMethod = () => saver[method](...parameters);
      const pauseCall = (value?) =>
        new Promise((resolve) =>
          onPause(() => {
            resolve(value);
            return result;
          }),
        );
      const result =
        position === "before" ? pauseCall().then(callMethod) : callMethod().then(pauseCall);
      return result;
    };
  });
}

/** The result waits until the runs make no more calls to the saver. */
function trackCalls() {
  const calls = [];
  for (const method of ["put", "putWrites"]) {
    const original = saver[method].bind(saver);
    saver[method] = (...parameters) => calls[calls.push(original(...parameters)) - 1];
  }
  return async () => {
    do {
      await Promise.allSettled(calls.splice(0));
      await setImmediate();
    } while (calls.length > 0);
  };
}

async function readLog(graph) {
  return (await graph.getState(config)).values.log?.join("");
}

/** A tool passes neither `writer` nor `control` to the graphs that it invokes. */
function wrapInTool(graph) {
  return tool((state) => graph.invoke(state), { name: "tool", schema: { type: "object" } });
}

function wrapInGraph(runnable, checkpointer?: boolean) {
  return new StateGraph(Annotation.Root({ log: Annotation() }))
    .addNode("wrapper", (state) => runnable.invoke(state), TIMEOUT)
    .addEdge(START, "wrapper")
    .compile({ checkpointer });
}

async function checkSubgraphAfterDeletion(nodeOptions, runOptions, wrapGraph = (graph) => graph) {
  const subgraph = wrapGraph(createGraph(STATES.plain, () => ({}), true));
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
    ["no options", {}, {}, undefined],
    ["a node timeout", TIMEOUT, {}, undefined],
    ["a shared RunControl", {}, { control: new RunControl() }, undefined],
    ["a node timeout and a shared RunControl", TIMEOUT, { control: new RunControl() }, undefined],
    [
      "a node timeout and a shared signal",
      TIMEOUT,
      { signal: new AbortController().signal },
      undefined,
    ],
    ["an enclosing subgraph", TIMEOUT, { control: new RunControl() }, wrapInGraph],
    ["an enclosing tool", {}, {}, wrapInTool],
    ["two enclosing tools", {}, {}, (graph) => wrapInTool(wrapInGraph(wrapInTool(graph)))],
  ])(
    "a subgraph with %s stores no deleted state",
    async (_, nodeOptions, runOptions, wrapGraph) => {
      await checkSubgraphAfterDeletion(nodeOptions, { ...runOptions, durability }, wrapGraph);
    },
  );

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

  test("a commit of an earlier run does not fail the next run of a delta thread", async () => {
    const graph = createGraph(STATES.delta);
    await runTurn(graph, "a");
    const resumeRun = await startPausedRun(graph, "b", { durability });
    const pausedRead = pauseNextCall("getTuple", "after");
    const nextRun = runTurn(graph, "c");
    const resumeRead = await pausedRead;
    await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
    await resumeRead();
    expect((await nextRun).log.join("")).toBe(await readLog(graph));
  });

  test("a late checkpoint of an aborted run does not hide the next turn", async () => {
    const graph = createGraph(STATES.plain);
    await runTurn(graph, "a");
    const controller = new AbortController();
    const pausedPut = pauseNextCall("put", "before");
    const run = graph.invoke({ log: ["b"] }, { ...config, durability, signal: controller.signal });
    const resumePut = await pausedPut;
    controller.abort();
    await expect(run).rejects.toThrow(/abort/i);
    await runTurn(graph, "c");
    await expect.soft(resumePut()).rejects.toThrow(ConflictError);
    expect(await readLog(graph)).toBe("aAcC");
  });

  test.each(["before", "after"])(
    "a run that is aborted %s its read hides no turn",
    async (position) => {
      const graph = createGraph(STATES.plain);
      await runTurn(graph, "a");
      const controller = new AbortController();
      const pausedRead = pauseNextCall("getTuple", position);
      const waitForCalls = trackCalls();
      const run = graph.invoke(
        { log: ["b"] },
        { ...config, durability, signal: controller.signal },
      );
      const resumeRead = await pausedRead;
      controller.abort();
      await expect(run).rejects.toThrow(/abort/i);
      await runTurn(graph, "c");
      await resumeRead().catch(() => {});
      await waitForCalls();
      expect(await readLog(graph)).toBe("aAcC");
    },
  );

  test("a deletion stops the first run of a thread", async () => {
    const resumeRun = await startPausedRun(createGraph(STATES.plain), "a", { durability });
    await saver.deleteThread("thread");
    await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
    expect((await client.group(namespace, "thread").stat()).version).toBe(0);
  });

  test.each(["new", "converted"])("the later run of a %s delta thread wins", async (kind) => {
    if (kind === "converted") await runTurn(createGraph(STATES.plain), "a");
    const graph = createGraph(STATES.delta);
    const pausedRead = pauseNextCall("getTuple", "after");
    const earlierRun = runTurn(graph, "b");
    const resumeRead = await pausedRead;
    const resumeLaterRun = await startPausedRun(graph, "c", { durability });
    await resumeRead();
    await expect.soft(earlierRun).rejects.toThrow(ConflictError);
    const { log } = await resumeLaterRun();
    expect(await readLog(graph)).toBe(log.join(""));
  });

  test("overlapping answers to an interrupt of a plain thread each store a branch", async () => {
    const graph = createGraph(STATES.plain, () => ({ log: [interrupt("question")] }));
    await runTurn(graph, "a");
    const answerQuestion = (resume) =>
      graph.invoke(new Command({ resume }), { ...config, durability });
    const pausedRead = pauseNextCall("getTuple", "after");
    const earlierRun = answerQuestion("b");
    const resumeRead = await pausedRead;
    expect((await answerQuestion("c")).log).toEqual(["a", "c"]);
    await resumeRead();
    expect((await earlierRun).log).toEqual(["a", "b"]);
    const history = await collectValues(graph.getStateHistory(config));
    expect(history.slice(0, 2).map(({ values }) => values.log.join(""))).toEqual(["ab", "ac"]);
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

test("a subgraph of an unknown run is refused only after a deletion", async () => {
  const subgraph = createGraph(STATES.plain, addReply, true);
  const inner = wrapInTool(wrapInGraph(wrapInTool(subgraph), false));
  const graph = createGraph(STATES.plain, async ({ log }) => {
    await callbacks.get(log.at(-1))?.();
    await inner.invoke({ log: ["secret"] });
    return {};
  });
  await graph.invoke({ log: ["a"] }, config);
  await graph.invoke({ log: ["a"] }, config);
  const resumeRun = await startPausedRun(graph, "b", { durability: "exit" });
  await saver.deleteThread("thread");
  const resumeNewRun = await startPausedRun(createGraph(STATES.plain), "c", { durability: "sync" });
  await expect.soft(resumeRun()).rejects.toThrow(/use a new thread_id/);
  await resumeNewRun();
  expect(JSON.stringify(await collectValues(saver.list(config)))).not.toContain("secret");
});

test("a node can delete and reuse another thread", async () => {
  const other = createGraph(STATES.plain);
  const runOther = () => other.invoke({ log: ["x"] }, { configurable: { thread_id: "other" } });
  await runOther();
  const graph = createGraph(STATES.plain, async (_, nodeConfig) => {
    const readOther = () => other.getState({ ...nodeConfig, configurable: { thread_id: "other" } });
    await runOther();
    await readOther();
    await saver.deleteThread("other");
    expect((await readOther()).values).toEqual({});
    return await runOther();
  });
  expect((await graph.invoke({ log: ["a"] }, config)).log.join("")).toBe("axX");
});

test("a second run fences the first run of a delta thread", async () => {
  const graph = createGraph(STATES.delta);
  const resumeRun = await startPausedRun(graph, "a");
  await graph.invoke({ log: ["b"] }, config);
  await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
  expect(await readLog(graph)).toBe("abB");
});

test("a run that continues the empty first checkpoint gets no writes of the first run", async () => {
  const graph = createGraph(STATES.delta);
  const options = { ...config, durability: "exit" };
  const pausedCalls = [pauseNextCall("putWrites", "before"), pauseNextCall("put", "after")];
  const firstRun = graph.invoke({ log: ["a"] }, options);
  const resumeFunctions = await Promise.all(pausedCalls);
  const { log } = await graph.invoke({ log: ["b"] }, options);
  const [outcome] = await Promise.allSettled([
    firstRun,
    ...resumeFunctions.map((resume) => resume()),
  ]);
  expect.soft(outcome.reason).toBeInstanceOf(ConflictError);
  expect(await readLog(graph)).toBe(log.join(""));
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

test.each(["run", "update"])(
  "a late checkpoint of a failed run hides no later %s",
  async (kind) => {
    const graph = createGraph(STATES.plain);
    await graph.invoke({ log: ["a"] }, config);
    const resumeRun = await startPausedRun(graph, "b");
    const pausedPut = pauseNextCall("put", "before");
    client.nextFault = "delayed";
    await expect(resumeRun()).rejects.toThrow(OutcomeUnknownError);
    const resumePut = await pausedPut;
    if (kind === "run") await graph.invoke({ log: ["c"] }, config);
    else await graph.updateState(config, { log: ["c", "C"] }, "node");
    await expect.soft(resumePut()).rejects.toThrow(ConflictError);
    expect(await readLog(graph)).toBe("aAbcC");
  },
);

test.each([
  ["call", "Paris"],
  ["call", "home"],
  ["commit", "Paris"],
  ["commit", "home"],
])(
  "a late %s with the answer %s of an aborted run replaces no later one",
  async (stage, answer) => {
    const askQuestions = () => {
      const destination = interrupt("destination?");
      return { log: destination === "home" ? [destination] : [destination, interrupt("book?")] };
    };
    const graph = createGraph(STATES.plain, askQuestions);
    const other = createGraph(
      STATES.plain,
      askQuestions,
      new TiermemSaver(createClient(), { namespace }),
    );
    await graph.invoke({ log: [] }, config);
    const controller = new AbortController();
    let resumeCommits = () => {};
    const pause = new Promise((resolve) => {
      resumeCommits = resolve;
    });
    const abortRun = () => {
      controller.abort();
      return pause;
    };
    if (stage === "commit") client.beforeCommit = async ({ appends }) => appends && abortRun();
    for (const method of stage === "call" ? ["put", "putWrites"] : []) {
      const callMethod = saver[method].bind(saver);
      saver[method] = async (...parameters) => {
        // The only call with one write has the input of the run, and precedes the node.
        if (parameters[1].length !== 1) await abortRun();
        return await callMethod(...parameters);
      };
    }
    const waitForCalls = trackCalls();
    const run = graph.invoke(new Command({ resume: answer }), {
      ...config,
      signal: controller.signal,
    });
    await expect(run).rejects.toThrow(/abort/i);
    await other.invoke(new Command({ resume: "Lisbon" }), config);
    resumeCommits();
    await waitForCalls();
    expect((await other.invoke(new Command({ resume: "yes" }), config)).log).toEqual([
      "Lisbon",
      "yes",
    ]);
  },
);

test("a fork gets no delta writes of a run that continues its checkpoint", async () => {
  const graph = createGraph(STATES.delta);
  await graph.invoke({ log: ["a"] }, config);
  const base = (await graph.getState(config)).config;
  const resumeRun = await startPausedRun(graph, "b", { durability: "exit" });
  await graph.updateState(config, { log: ["update"] }, "node");
  await graph.invoke({ log: ["c"] }, base);
  await expect.soft(resumeRun()).rejects.toThrow(ConflictError);
  expect(await readLog(graph)).toBe("aAcC");
});

test.each([
  ["node", false],
  ["node", true],
  ["__input__", true],
])("an update as %s stores nothing in a deleted thread (reused: %s)", async (asNode, isReused) => {
  const graph = createGraph(STATES.plain);
  await graph.invoke({ log: ["a"] }, config);
  const pausedWrite = pauseNextCall("putWrites", "before");
  const update = graph.updateState(config, { log: ["secret"] }, asNode);
  const resumeWrite = await pausedWrite;
  await saver.deleteThread("thread");
  await (isReused ? graph.invoke({ log: ["b"] }, config) : graph.getState(config));
  const expected = (await client.group(namespace, "thread").stat()).version;
  await Promise.all([expect(update).rejects.toThrow(ConflictError), resumeWrite().catch(() => {})]);
  expect((await client.group(namespace, "thread").stat()).version).toBe(expected);
});

test("a node can update its own delta thread if the graph has a config", async () => {
  const graph = createGraph(STATES.delta, async (state, nodeConfig) => {
    await expect.poll(() => readLog(graph), { timeout: 60_000 }).toBe("a");
    await graph.updateState({ ...nodeConfig, ...config }, { log: ["update"] }, "node");
    return await addReply(state);
  }).withConfig({ metadata: { user: "bela" } });
  expect((await graph.invoke({ log: ["a"] }, config)).log).toEqual(["a", "A"]);
});

describe("a busy run does not starve", () => {
  /** Makes one step of a run precede each commit of the returned saver. */
  async function startBusyRun() {
    let startStep = () => {};
    let onStep = () => {};
    const waitForStep = () =>
      new Promise((resolve) => {
        onStep = resolve;
      });
    const graph = new StateGraph(STATES.plain)
      .addNode("node", () => {
        onStep();
        return new Promise((resolve) => {
          startStep = () => resolve({});
        });
      })
      .addEdge(START, "node")
      .addEdge("node", "node")
      .compile({ checkpointer: saver });
    const firstStep = waitForStep();
    const options = { ...config, durability: "sync", recursionLimit: 5 };
    const error = graph.invoke({ log: ["a"] }, options).catch((error) => error);
    await firstStep;
    const otherClient = new InstrumentedClient();
    otherClient.beforeCommit = () => Promise.race([error, waitForStep(), startStep() ?? error]);
    return { otherSaver: new TiermemSaver(otherClient, { namespace }), otherClient, error };
  }

  test("a deletion", async () => {
    const { otherSaver, error } = await startBusyRun();
    await otherSaver.deleteThread("thread");
    expect(await error).toBeInstanceOf(ConflictError);
    expect((await client.group(namespace, "thread").stat()).version).toBe(0);
  });

  test("the claim of another run", async () => {
    const { otherSaver, otherClient } = await startBusyRun();
    await otherSaver.getTuple({ ...config, writer() {}, metadata: {} });
    expect(otherClient.counts.commit).toBe(2);
  });
});

describe("turns of a chain that share a signal", () => {
  const { signal } = new AbortController();
  async function streamTurn(graph, input: string) {
    const chain = RunnableLambda.from((text) => ({ log: [text] })).pipe(graph);
    await collectValues(await chain.stream(input, { ...config, signal }));
  }

  test("continue a delta thread after a turn of another saver", async () => {
    const graph = createGraph(STATES.delta);
    const other = createGraph(STATES.delta, addReply, new TiermemSaver(client, { namespace }));
    await streamTurn(graph, "a");
    await streamTurn(other, "b");
    await streamTurn(graph, "c");
    expect(await readLog(other)).toBe("aAbBcC");
  });

  test("start a deleted thread again", async () => {
    const graph = createGraph(STATES.plain);
    await streamTurn(graph, "a");
    await saver.deleteThread("thread");
    await streamTurn(graph, "b");
    expect(await readLog(graph)).toBe("bB");
  });
});

describe("the owner object of earlier releases", () => {
  test.each([
    ["plain", false],
    ["delta", true],
  ])("exists in a %s thread: %s", async (kind, expected) => {
    for (const input of "ab") await createGraph(STATES[kind]).invoke({ log: [input] }, config);
    expect((await client.group(namespace, "thread").get("o//")) !== undefined).toBe(expected);
  });

  test("stops an overlapped run of a delta thread", async () => {
    const graph = createGraph(STATES.delta);
    await graph.invoke({ log: ["a"] }, config);
    const resumeRun = await startPausedRun(graph, "b");
    await client.group(namespace, "thread").commit({ puts: { "o//": "" } });
    await expect(resumeRun()).rejects.toThrow(ConflictError);
  });
});

test("a first run that is aborted during its claim stores no input after a deletion", async () => {
  const controller = new AbortController();
  const reads = [];
  const getTuple = saver.getTuple.bind(saver);
  saver.getTuple = (readConfig) => reads[reads.push(getTuple(readConfig)) - 1];
  const waitForCalls = trackCalls();
  client.beforeCommit = async () => {
    client.beforeCommit = undefined;
    controller.abort();
    await saver.deleteThread("thread");
  };
  const options = { ...config, signal: controller.signal };
  await expect(createGraph(STATES.plain).invoke({ log: ["a"] }, options)).rejects.toThrow();
  await Promise.allSettled(reads);
  await setImmediate();
  await waitForCalls();
  expect(await collectValues(saver.list(config))).toEqual([]);
});

describe.each(["async", "exit"])(
  "with durability %s, a subgraph that outlives its node",
  (durability) => {
    test.each(["error", "result", "nested error"])(
      "hides no turn after the node's %s",
      async (outcome) => {
        const inner = createGraph(STATES.plain, addReply, true);
        const subgraph = outcome === "nested error" ? wrapInGraph(inner) : inner;
        let subgraphRun: Promise<unknown>;
        let resumeSubgraph: () => void;
        // As after a timeout, the node ends without an abort of the subgraph.
        const callSubgraph = ({ log }) =>
          new Promise((resolve, reject) => {
            callbacks.set("b", () => {
              if (outcome === "result") resolve({});
              else reject(new Error("timeout"));
              return new Promise((resume) => {
                resumeSubgraph = resume;
              });
            });
            const run = subgraph.invoke({ log }).then(resolve, reject);
            if (log[0] === "b") subgraphRun = run;
          });
        const graph = createGraph(
          Annotation.Root({ log: Annotation() }),
          callSubgraph,
          saver,
          TIMEOUT,
        );
        const runTurn = (input) => graph.invoke({ log: [input] }, { ...config, durability });
        const waitForCalls = trackCalls();
        await runTurn("a");
        await runTurn("b").catch((error) => expect(error.message).toBe("timeout"));
        await waitForCalls();
        const confirmed = (await runTurn("c")).log.join("");
        resumeSubgraph();
        await subgraphRun;
        await waitForCalls();
        expect((await runTurn("d")).log.join("")).toBe(`${confirmed}dD`);
      },
    );
  },
);

describe.each(["sync", "async", "exit"])("with durability %s", (durability) => {
  const LastLog = Annotation.Root({ log: Annotation() });
  const runTurn = (graph, input) => graph.invoke({ log: [input] }, { ...config, durability });

  /** Suspends the call of `callbacks` for `input` once. The result resumes it. */
  function pauseCallback(input: string) {
    return new Promise<() => void>((onPause) =>
      callbacks.set(input, () => {
        callbacks.delete(input);
        return new Promise(onPause);
      }),
    );
  }

  test.each([undefined, true])(
    "a subgraph that outlives a node of another one (checkpointer: %s) hides no turn",
    async (checkpointer) => {
      const inner = createGraph(STATES.plain, addReply, true);
      const pause = pauseCallback("b");
      let innerRun: Promise<unknown>;
      const callInner = ({ log }) => {
        const run = inner.invoke({ log });
        if (log[0] !== "b") return run;
        innerRun = run.catch(() => {});
        return pause.then(() => ({}));
      };
      const outer = new StateGraph(LastLog)
        .addNode("caller", callInner, TIMEOUT)
        .addEdge(START, "caller")
        .compile({ checkpointer });
      const graph = createGraph(LastLog, outer);
      const waitForCalls = trackCalls();
      for (const input of "ab") await runTurn(graph, input);
      await waitForCalls();
      const confirmed = (await runTurn(graph, "c")).log.join("");
      (await pause)();
      await innerRun;
      await waitForCalls();
      expect((await runTurn(graph, "d")).log.join("")).toBe(`${confirmed}dD`);
    },
  );

  test("overlapping runs both finish a subgraph below a node with a numeric name", async () => {
    const inner = createGraph(LastLog, createGraph(LastLog, addReply, true), true);
    const graph = new StateGraph(LastLog)
      .addSequence([
        ["plan", () => ({})],
        ["review", () => ({})],
        ["1", inner],
      ])
      .addEdge(START, "plan")
      .compile({ checkpointer: createGraph(LastLog, addReply).checkpointer });
    const waitForCalls = trackCalls();
    const pause = pauseCallback("a");
    const firstRun = runTurn(graph, "a");
    const resume = await pause;
    await waitForCalls();
    expect(await runTurn(graph, "b")).toEqual({ log: ["B"] });
    resume();
    expect(await firstRun).toEqual({ log: ["A"] });
  });

  test("overlapping runs both finish a subgraph at the third level", async () => {
    const inner = createGraph(LastLog, createGraph(LastLog, addReply, true), true);
    const outer = new StateGraph(LastLog)
      .addSequence({ plan: () => ({}), review: () => ({}), inner })
      .addEdge(START, "plan")
      .compile();
    const graph = createGraph(LastLog, outer);
    const waitForCalls = trackCalls();
    const pause = pauseCallback("a");
    const firstRun = runTurn(graph, "a");
    const resume = await pause;
    await waitForCalls();
    expect(await runTurn(graph, "b")).toEqual({ log: ["B"] });
    resume();
    expect(await firstRun).toEqual({ log: ["A"] });
  });

  test.each([
    ["has ended", "before"],
    ["is in an overlapped delta run", "before"],
    ["is in an overlapped delta run", "inside"],
  ])(
    "a node that %s changes no later turn after a pause %s its subgraph",
    async (kind, position) => {
      const isDelta = kind !== "has ended";
      const pause = pauseCallback(position === "before" ? "caller of b" : "b");
      const subgraph = createGraph(STATES.plain, addReply, true);
      let subgraphRun: Promise<unknown>;
      let confirmed: string;
      async function callSubgraph(input: string) {
        await callbacks.get(`caller of ${input}`)?.();
        return await subgraph.invoke({ log: [input] });
      }
      async function runNode({ log }) {
        const run = callSubgraph(log.at(-1));
        if (log.at(-1) !== "b") confirmed = (await run).log.join("");
        else {
          subgraphRun = run.catch(() => {});
          await (isDelta ? run : pause.then(() => Promise.reject(new Error("timeout"))));
        }
        return { log: ["reply"] };
      }
      const graph = createGraph(isDelta ? STATES.delta : LastLog, runNode, saver, TIMEOUT);
      const waitForCalls = trackCalls();
      await runTurn(graph, "a");
      const failure = expect(runTurn(graph, "b")).rejects.toThrow();
      await (isDelta ? pause : failure);
      await waitForCalls();
      await runTurn(graph, "c");
      const expected = `${confirmed}dD`;
      (await pause)();
      await Promise.all([subgraphRun, failure]);
      await waitForCalls();
      await runTurn(graph, "d");
      expect(confirmed).toBe(expected);
    },
  );
});

test("a tool that reads the state with the config of its node starts no run", async () => {
  async function runTool(_, nodeConfig) {
    const readState = () => graph.getState({ ...nodeConfig, ...config }).then(() => "read");
    const tools = new ToolNode([tool(readState, { name: "read", schema: { type: "object" } })]);
    const message = new AIMessage({
      content: "",
      tool_calls: [{ name: "read", args: {}, id: "1" }],
    });
    const { messages } = await tools.invoke({ messages: [message] }, nodeConfig);
    return { log: [messages[0].content] };
  }
  const graph = createGraph(STATES.delta, runTool);
  const { log } = await graph.invoke({ log: ["a"] }, { ...config, durability: "sync" });
  expect(log).toEqual(["a", "read"]);
});

test.fails("JS-29: a Buffer in a list returns as from MemorySaver", async () => {
  const logs = [];
  for (const checkpointer of [saver, new MemorySaver()]) {
    const graph = createGraph(STATES.plain, () => ({}), checkpointer);
    await graph.invoke({ log: [Buffer.of(1)] }, config);
    logs.push((await graph.getState(config)).values.log);
  }
  expect(logs[0]).toEqual(logs[1]);
});

test.fails("JS-29: a subgraph runs in a thread that reuses the ID of a deleted one", async () => {
  const subgraph = wrapInTool(
    wrapInGraph(
      createGraph(STATES.plain, () => ({}), true),
      false,
    ),
  );
  const callSubgraph = async ({ log }) => {
    await callbacks.get(log.at(-1))?.();
    await subgraph.invoke({ log });
    return {};
  };
  const graph = createGraph(STATES.plain, callSubgraph, saver, TIMEOUT);
  // The paused run keeps the root of the deleted thread from being collected.
  const resumeRun = await startPausedRun(graph, "a", { durability: "exit" });
  onTestFinished(() => resumeRun().catch(() => {}));
  await saver.deleteThread("thread");
  const run = graph.invoke({ log: ["b"] }, { ...config, durability: "exit" });
  await expect(run).resolves.toEqual({ log: ["b"] });
});
