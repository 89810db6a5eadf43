/** Ordinary graphs get no `ConflictError`, and have the same results as with `MemorySaver`. */

import { RunnableLambda } from "@langchain/core/runnables";
import {
  Annotation,
  Command,
  DeltaChannel,
  entrypoint,
  getPreviousState,
  interrupt,
  MemorySaver,
  Send,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { describe, expect, test } from "vitest";
import { TiermemSaver } from "../src/langgraph/index.js";
import { collectValues, createClient, createNamespace } from "./support.js";

const STATES = {
  plain: Annotation.Root({
    log: Annotation({ reducer: (log, entries) => [...log, ...entries], default: () => [] }),
  }),
  delta: Annotation.Root({
    log: () => new DeltaChannel((log, batches) => [...log, ...batches.flat()]),
  }),
};
const retryPolicy = { initialInterval: 0, jitter: false, logWarning: false, maxAttempts: 2 };
const client = createClient();

const addLength = ({ log }) => ({ log: [String(log.length)] });
const addAnswer = () => ({ log: [interrupt("question")] });

/** Returns a node whose odd attempts fail. */
function createFailingNode() {
  let attemptCount = 0;
  return () => {
    if (++attemptCount % 2) throw new Error("node failure");
    return { log: ["retried"] };
  };
}

/** Returns a node that invokes `graph` without its `writer`, and adds the last entry. */
function createCaller(graph) {
  const runnable = RunnableLambda.from(() => graph.invoke({ log: ["call"] }));
  return async () => ({ log: (await runnable.invoke({})).log.slice(-1) });
}

describe.each(
  ["plain", "delta"].flatMap((kind) => ["sync", "async", "exit"].map((mode) => [kind, mode])),
)("a %s thread with durability %s", (kind, durability) => {
  const config = { configurable: { thread_id: "thread" }, durability };

  function createChain(nodes, checkpointer?, nodeOptions = {}) {
    const builder = new StateGraph(STATES[kind]);
    for (const [index, node] of nodes.entries())
      builder
        .addNode(`n${index}`, node, nodeOptions)
        .addEdge(index ? `n${index - 1}` : START, `n${index}`);
    return builder.compile({ checkpointer });
  }

  function createBranches(nodes, checkpointer?) {
    const builder = new StateGraph(STATES[kind]);
    for (const [index, node] of nodes.entries())
      builder.addNode(`n${index}`, node).addEdge(START, `n${index}`);
    return builder.compile({ checkpointer });
  }

  function createSends(node, checkpointer) {
    return new StateGraph(STATES[kind])
      .addNode("node", node)
      .addConditionalEdges(START, () =>
        [..."xyz"].map((entry) => new Send("node", { log: [entry] })),
      )
      .compile({ checkpointer });
  }

  /** Runs two turns, and answers their interrupts one at a time. */
  async function runTurns(graph) {
    const logs = [];
    for (const input of "ab") {
      let result = await graph.invoke({ log: [input] }, config);
      while (result.__interrupt__)
        result = await graph.invoke(
          new Command({ resume: { [result.__interrupt__[0].id]: "yes" } }),
          config,
        );
      logs.push(result.log, (await graph.getState(config)).values.log);
    }
    return logs;
  }

  const scenarios = {
    "parallel subgraphs with interrupts": (saver) =>
      runTurns(
        createBranches(
          [
            addLength,
            addAnswer,
            createChain([addLength, addAnswer]),
            createChain([addAnswer, addLength], true),
          ],
          saver,
        ),
      ),
    "Sends to a subgraph": (saver) =>
      runTurns(createSends(createChain([addLength, addAnswer]), saver)),
    "repeated calls of a subgraph": (saver) => {
      const callSubgraph = createCaller(createChain([addLength], true));
      return runTurns(
        createChain(
          [() => Promise.all([callSubgraph(), callSubgraph()]).then(callSubgraph)],
          saver,
        ),
      );
    },
    "retries of subgraphs": (saver) =>
      runTurns(
        createChain(
          [undefined, true].map((mode) => createChain([addLength, createFailingNode()], mode)),
          saver,
          { retryPolicy, timeout: 600_000 },
        ),
      ),
    "nested subgraphs after a deletion": async (saver) => {
      const graph = createChain(
        [createCaller(createChain([createCaller(createChain([addAnswer, addLength], true))]))],
        saver,
      );
      await runTurns(graph);
      await saver.deleteThread("thread");
      return await runTurns(graph);
    },
    "streams after a deletion": async (saver) => {
      const graph = createChain([addLength, createChain([addLength], true)], saver);
      const input = { log: ["a"] };
      const logs = [];
      for (const openStream of [
        () =>
          graph.stream(input, { ...config, subgraphs: true, streamMode: ["messages", "debug"] }),
        () => graph.streamEvents(input, { ...config, version: "v2" }),
        () =>
          RunnableLambda.from((value) => value)
            .pipe(graph)
            .stream(input, config),
      ]) {
        await saver.deleteThread("thread");
        await collectValues(await openStream());
        await collectValues(await openStream());
        logs.push((await graph.getState(config)).values.log);
      }
      return logs;
    },
    "replays and updates of each checkpoint": async (saver) => {
      const graph = createChain(
        [addLength, createCaller(createChain([createCaller(createChain([addLength]))], true))],
        saver,
      );
      await runTurns(graph);
      await saver.deleteThread("thread");
      const logs = await runTurns(graph);
      for (const state of await collectValues(graph.getStateHistory(config))) {
        // The empty first checkpoint of a delta thread with durability `exit` cannot be replayed.
        if (state.metadata.step < -1) continue;
        logs.push(await graph.invoke(null, { ...state.config, durability }));
        const fork = await graph.updateState(state.config, { log: ["update"] }, "n0");
        logs.push(await graph.invoke(null, { ...fork, durability }));
      }
      return [logs, await runTurns(graph)];
    },
    "an update of an interrupted subgraph": async (saver) => {
      const graph = createChain([createChain([addLength, addAnswer])], saver);
      await graph.invoke({ log: ["a"] }, config);
      const { tasks } = await graph.getState(config, { subgraphs: true });
      const fork = await graph.updateState(tasks[0].state.config, { log: ["update"] }, "n0");
      await graph.invoke(null, { ...fork, durability });
      const { log } = await graph.invoke(
        new Command({ resume: "yes", update: { log: ["command"] } }),
        config,
      );
      return [log, await runTurns(graph)];
    },
    "reads of the state in a node": (saver) => {
      const subgraph = createChain([addLength, addLength], true);
      const readStates = async (state, nodeConfig) => {
        await graph.getState({ ...nodeConfig, ...config });
        for await (const _ of await subgraph.stream(state)) await subgraph.getState(nodeConfig);
        return addLength(state);
      };
      const graph = createChain([readStates, addLength], saver);
      return runTurns(graph);
    },
    "the functional API": (saver) => {
      const callSubgraph = task("call", createCaller(createChain([addLength, addAnswer])));
      const retryTask = task({ name: "retry", retry: retryPolicy }, createFailingNode());
      return runTurns(
        entrypoint({ name: "main", checkpointer: saver }, async (input) => {
          const results = [
            getPreviousState(),
            input,
            await retryTask(),
            await callSubgraph(),
            addAnswer(),
          ];
          return { log: results.flatMap((result) => result?.log ?? []) };
        }),
      );
    },
  };

  test.each(Object.entries(scenarios))("supports %s", async (_, runScenario) => {
    const expected = await runScenario(new MemorySaver());
    expect(await runScenario(new TiermemSaver(client, { namespace: createNamespace() }))).toEqual(
      expected,
    );
  });
});
