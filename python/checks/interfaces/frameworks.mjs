// Runs the calls of frameworks.py through the adapters of the TypeScript package.

import { createRequire } from "node:module";

const MAX_ITEM_COUNT = 1000;
// Each timeout has its own saver, and thus its own cache.
const agents = new Map();

function createAgent({ Annotation, START, StateGraph }, checkpointer) {
  const items = Annotation({ reducer: (left, right) => left.concat(right), default: () => [] });
  return new StateGraph(Annotation.Root({ item: Annotation(), items }))
    .addNode("append", (state) => ({ items: [state.item] }))
    .addEdge(START, "append")
    .compile({ checkpointer });
}

export async function runFrameworkCall(packageDirectory, client, timeout, body) {
  const { framework, list, item } = body;
  const require = createRequire(`${packageDirectory}/package.json`);
  if (framework === "session") {
    const { TiermemSession } = require("tiermem/openai-agents");
    const session = new TiermemSession(list, client);
    if (!item) return { items: (await session.getItems()).map((entry) => entry.content) };
    await session.addItems([{ role: "user", content: item }]);
    return {};
  }
  const { TiermemSaver, TiermemStore } = require("tiermem/langgraph");
  if (framework === "store") {
    const store = new TiermemStore(client);
    if (item) await store.put([list], item, { item });
    const hits = item ? [] : await store.search([list], { limit: MAX_ITEM_COUNT });
    return { items: hits.map((hit) => hit.value.item) };
  }
  if (!agents.has(timeout)) {
    agents.set(timeout, createAgent(require("@langchain/langgraph"), new TiermemSaver(client)));
  }
  const agent = agents.get(timeout);
  const config = { configurable: { thread_id: list } };
  if (!item) return { items: (await agent.getState(config)).values.items ?? [] };
  await agent.invoke({ item }, config);
  return {};
}
