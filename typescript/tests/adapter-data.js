/**
 * The data of the fixtures of the adapters. To add the fixture of a new format, write it to an
 * empty cluster with `node tests/adapter-data.js`, and archive the result of `tiermem export`.
 * Never regenerate or delete a fixture, or change the data that it has.
 */

import { createHash } from "node:crypto";
import { AIMessage, HumanMessage, RemoveMessage } from "@langchain/core/messages";
import {
  Annotation,
  Command,
  DeltaChannel,
  interrupt,
  MessagesAnnotation,
  Send,
  START,
  StateGraph,
} from "@langchain/langgraph";

const embedText = (text) => [..."abc"].map((letter) => text.split(letter).length);

export const INDEX = {
  dims: 3,
  fields: ["text", "parts[*]"],
  embeddings: {
    embedQuery: async (text) => embedText(text),
    embedDocuments: async (texts) => texts.map(embedText),
  },
};
export const NAMESPACES = {
  saver: "fixture-saver",
  store: "fixture-store",
  session: "fixture-session",
};
export const CONFIG = { configurable: { thread_id: "chat/é" } };
export const TRANSACTION = {
  operationId: "operation",
  transaction: { type: "append_items", items: [{ role: "user", content: "once" }] },
};

const STATE = Annotation.Root({
  ...MessagesAnnotation.spec,
  value: Annotation(),
  log: () =>
    new DeltaChannel((log, batches) => [...log, ...batches.flat()], { snapshotFrequency: 3 }),
});

/** Returns a value with each kind of branch and leaf. */
function createValue(size) {
  const digests = Array.from({ length: 20 + size }, (_, index) =>
    createHash("sha512").update(`${index}`).digest("hex"),
  );
  return {
    list: digests.slice(-3),
    map: Object.fromEntries(digests.map((digest, index) => [`file-${index}`, digest])),
    text: digests.join(),
    bytes: Uint8Array.of(0, 255),
    set: new Set([size]),
  };
}

export function createGraph(checkpointer) {
  const subgraph = new StateGraph(MessagesAnnotation)
    .addNode("reply", ({ messages }) => {
      const { id } = messages.at(-1);
      const content = id === "ask" ? `${interrupt("first?")} ${interrupt("second?")}` : "reply";
      return { messages: [new AIMessage({ id: `reply to ${id}`, content })] };
    })
    .addEdge(START, "reply");
  return new StateGraph(STATE)
    .addNode("subgraph", subgraph.compile())
    .addNode("worker", ({ messages }) => ({
      log: [messages.length],
      value: createValue(messages.length),
    }))
    .addEdge(START, "subgraph")
    .addConditionalEdges("subgraph", (state) => new Send("worker", state))
    .compile({ checkpointer });
}

export function runTurn(graph, id, config = CONFIG) {
  return graph.invoke({ messages: [new HumanMessage({ id, content: id })], log: [id] }, config);
}

export async function writeData({ saver, store, session }) {
  const graph = createGraph(saver);
  await runTurn(graph, "a");
  const { config: forkConfig } = await graph.getState(CONFIG);
  await runTurn(graph, "b");
  await runTurn(graph, "fork", forkConfig);
  await graph.updateState(
    CONFIG,
    { messages: [new RemoveMessage({ id: "reply to a" })] },
    "worker",
  );
  await runTurn(graph, "c", { ...CONFIG, durability: "exit" });
  await runTurn(graph, "ask");
  await graph.invoke(new Command({ resume: "yes" }), CONFIG);

  await store.put(["user", "facts"], "1", { text: "aab", rank: 1, parts: ["cc", "bbbb"] });
  await store.put(["user", "facts"], "2/é", { text: "abc", rank: 2, title: "cut \ud83d" });
  await store.put(["user", "files"], "large", { rank: 3, body: "x".repeat(300_000) }, false);
  const longKeys = Object.fromEntries([..."abc"].map((letter) => [letter.repeat(100_000), 1]));
  await store.put(["wide"], "keys", longKeys, false);

  await session.addItems([
    { role: "user", content: "cut \ud83d" },
    { role: "user", content: [{ type: "input_image", image: { data: Uint8Array.of(0, 255) } }] },
    { role: "user", content: "popped" },
  ]);
  await session.popItem();
  await session.applyHistoryTransaction(TRANSACTION);
}

if (process.argv[1] === import.meta.filename) {
  const { Client } = await import("tiermem");
  const { TiermemSaver, TiermemStore } = await import("tiermem/langgraph");
  const { TiermemSession } = await import("tiermem/openai-agents");
  const client = new Client();
  await writeData({
    saver: new TiermemSaver(client, { namespace: NAMESPACES.saver }),
    store: new TiermemStore(client, { namespace: NAMESPACES.store, index: INDEX }),
    session: new TiermemSession("chat", client, { namespace: NAMESPACES.session }),
  });
}
