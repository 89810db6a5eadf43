/** The adapters keep all memory of a user in the namespace of that user. */

import { Annotation, Command, interrupt, StateGraph } from "@langchain/langgraph";
import { beforeEach, expect, test } from "vitest";
import { InvalidArgumentError } from "../src/index.js";
import { TiermemSaver, TiermemStore } from "../src/langgraph/index.js";
import { TiermemSession } from "../src/openai-agents/index.js";
import { collectValues, createClient, createNamespace } from "./support.js";

const client = createClient();
const State = Annotation.Root({
  notes: Annotation({ reducer: (left, right) => [...left, ...right], default: () => [] }),
});
let users: string[];
let saver: TiermemSaver;
let store: TiermemStore;

beforeEach(() => {
  users = [createNamespace(), createNamespace()];
  const namespace = (config) => config.configurable.user_id;
  saver = new TiermemSaver(client, { namespace, groupPrefix: "threads/" });
  store = new TiermemStore(client, { namespace: (labels) => labels[0], groupPrefix: "store/" });
});

const createConfig = (user: string) => ({ configurable: { thread_id: "trip", user_id: user } });

function createGraph(node = () => ({})) {
  const builder = new StateGraph(State).addNode("plan", node).addEdge("__start__", "plan");
  return builder.compile({ checkpointer: saver });
}

test("equal IDs of two users are separate, and a namespace has all memory of its user", async () => {
  const graph = createGraph();
  for (const turn of ["a", "b"])
    await Promise.all(
      users.map((user) => graph.invoke({ notes: [user + turn] }, createConfig(user))),
    );
  for (const user of users) {
    await store.put([user, "facts"], "seat", { user });
    const session = new TiermemSession("trip", client, { namespace: user, groupPrefix: "chats/" });
    await session.addItems([{ role: "user", content: user }]);
    expect(await session.getSessionId()).toBe("trip");
  }
  const [deleted, kept] = users;
  const names = await collectValues(client.listGroups(deleted));
  expect(names).toEqual(["chats/trip", `store/${deleted}.facts.`, "threads/trip"]);
  await client.deleteNamespace(deleted);
  expect(await saver.getTuple(createConfig(deleted))).toBeUndefined();
  expect(await store.search([deleted])).toEqual([]);
  expect((await graph.getState(createConfig(kept))).values.notes).toEqual([`${kept}a`, `${kept}b`]);
  expect(await store.search([kept])).toMatchObject([{ namespace: [kept, "facts"], key: "seat" }]);
  expect(await store.listNamespaces({ prefix: [kept] })).toEqual([[kept, "facts"]]);
  const tuples = await collectValues(saver.list({ configurable: { user_id: kept } }));
  expect(new Set(tuples.map(({ config }) => config.configurable.thread_id))).toEqual(
    new Set(["trip"]),
  );
});

test("a returned config selects the same namespace", async () => {
  const inner = new StateGraph(State)
    .addNode("ask", () => ({ notes: [interrupt("where?")] }))
    .addEdge("__start__", "ask");
  const [graph, config] = [createGraph(inner.compile()), createConfig(users[0])];
  await graph.invoke({ notes: [] }, config);
  expect(await graph.invoke(new Command({ resume: "Faro" }), config)).toEqual({ notes: ["Faro"] });
  const updated = await graph.updateState((await graph.getState(config)).config, {
    notes: ["May"],
  });
  const state = await graph.getState(updated);
  expect(state.values.notes).toEqual(["Faro", "May"]);
  expect((await graph.getState(state.parentConfig)).values.notes).toEqual(["Faro"]);
});

test("a call that selects no single namespace is refused", async () => {
  const byLastLabel = new TiermemStore(client, { namespace: (labels) => labels.at(-1) });
  for (const call of [
    () => saver.deleteThread("trip"),
    () => collectValues(saver.list({})),
    () => store.search([]),
    () => store.listNamespaces(),
    () => byLastLabel.search(["facts"]),
  ])
    await expect(call()).rejects.toThrow(InvalidArgumentError);
});
