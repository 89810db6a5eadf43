import { InMemoryStore } from "@langchain/langgraph-checkpoint";
import { beforeEach, expect, test } from "vitest";
import {
  ConflictError,
  LimitExceededError,
  OutcomeUnknownError,
  UnavailableError,
} from "../src/index.js";
import { TiermemStore } from "../src/langgraph/index.js";
import { validateObject } from "../src/requests.js";
import {
  collectValues,
  createClient,
  createNamespace,
  createRange,
  InstrumentedClient,
} from "./support.js";

const embedText = (text: string) =>
  [..."abc"].map((letter, index) => text.split(letter).length + index / 10);
const embeddings = {
  embedQuery: async (text: string) => embedText(text),
  embedDocuments: async (texts: string[]) => texts.map(embedText),
};
let client: InstrumentedClient;
let namespace: string;
let store: TiermemStore;

beforeEach(() => {
  client = new InstrumentedClient();
  namespace = createNamespace();
  store = new TiermemStore(client, { namespace });
});

async function searchKeys(options) {
  return (await store.search([], options)).map((item) => item.key);
}

test.each([
  [undefined],
  [["text"]],
  [["parts[*].text", "parts[-1]"]],
  [["{text,rank}", "parts.*"]],
])("results equal those of InMemoryStore with the fields %j", async (fields) => {
  const index = { dims: 3, embeddings, fields };
  const runQueries = async (target) => {
    await target.put(["u", "facts"], "1", {
      text: "aaab",
      rank: 1,
      parts: [{ text: "cc" }, { text: "ab" }],
    });
    await target.put(["u", "facts"], "2", { text: "bbbc", rank: 2, parts: [{ text: "bbbbb" }] });
    await target.put(["u", "notes", "old"], "3", { text: "a", rank: 3 }, false);
    await target.put(["u2"], "4", { text: "ccca", rank: 4 }, ["text"]);
    const searches = [
      target.search(["u"]),
      target.search([], { query: "aa" }),
      target.search(["u"], { query: "cc", offset: 1, limit: 1 }),
      target.search([], { filter: { rank: { $gte: 2, $ne: 3 } } }),
      target.search([], { query: "b", filter: { text: { $in: ["a", "ccca"] } } }),
    ];
    const listings = [
      {},
      { maxDepth: 1 },
      { prefix: ["u", "*"] },
      { suffix: ["old"] },
      { offset: 1, limit: 1 },
    ];
    const summarizeItem = (item) => [item.namespace, item.key, item.value, item.score?.toFixed(4)];
    return [
      (await Promise.all(searches)).map((items) => items.map(summarizeItem)),
      await Promise.all(listings.map((options) => target.listNamespaces(options))),
    ];
  };
  expect(await runQueries(new TiermemStore(client, { namespace, index }))).toEqual(
    await runQueries(new InMemoryStore({ index })),
  );
});

test("concurrent overwrites keep the creation time, and the last deletion removes the group", async () => {
  await store.put(["u"], "key", { writer: -1 });
  const { createdAt } = await store.get(["u"], "key");
  const writers = createRange(6).map(() => new TiermemStore(createClient(), { namespace }));
  await Promise.all(
    writers.map((target, writer) =>
      target.batch(["key", "other"].map((key) => ({ namespace: ["u"], key, value: { writer } }))),
    ),
  );
  const [item, other] = await store.search(["u"]);
  expect(item).toMatchObject({ createdAt, value: other.value });
  await store.delete(["u"], "key");
  expect([await store.get(["u"], "key"), await searchKeys({})]).toEqual([null, ["other"]]);
  await store.delete(["u"], "other");
  expect(await collectValues(client.listGroups(namespace))).toEqual([]);
});

test("a group keeps its TTL without items, and is not listed", async () => {
  await store.put(["u"], "key", {});
  await client.group(namespace, "u.").setTtl(86_400_000);
  await store.delete(["u"], "key");
  expect(await store.listNamespaces()).toEqual([]);
  expect(await client.group(namespace, "u.").getOverrides()).toEqual({ ttlMs: 86_400_000 });
});

test.each([null, { text: "delayed" }])(
  "the delayed put of %j replaces no later one",
  async (value) => {
    await store.put(["u"], "key", { text: "first" });
    client.nextFault = "delayed";
    await expect(store.batch([{ namespace: ["u"], key: "key", value }])).rejects.toThrow(
      OutcomeUnknownError,
    );
    await store.put(["u"], "key", { text: "last" });
    await expect(client.sendDelayedCommit()).rejects.toThrow(ConflictError);
  },
);

test("a batch may exceed the limits of one commit", async () => {
  await store.batch(
    createRange(5001).map((index) => ({ namespace: ["u"], key: `${index}`, value: { index } })),
  );
  expect(await searchKeys({ filter: { index: { $gte: 4999 } }, limit: 1e6 })).toEqual([
    "4999",
    "5000",
  ]);
});

test("a filter on a field that is too large is refused, and others work", async () => {
  const value = { text: "x".repeat(2 << 20), title: "cut \ud83d", path: "\\ud83d" };
  await store.put(["u"], "large", value);
  expect((await store.get(["u"], "large")).value).toEqual(value);
  expect(await searchKeys({ filter: { title: value.title, path: { $contains: "d83d" } } })).toEqual(
    ["large"],
  );
  for (const offset of [0, 1])
    await expect(searchKeys({ filter: { text: "y" }, offset })).rejects.toThrow(LimitExceededError);
});

test("a value with many fields is stored, and a filter on it is refused", async () => {
  const value = Object.fromEntries(createRange(30_000).map((index) => [createNamespace(), index]));
  await store.put(["u"], "large", value);
  expect((await store.get(["u"], "large")).value).toEqual(value);
  await expect(searchKeys({ filter: { text: "y" } })).rejects.toThrow("filter depends on");
});

test("an invalid operation fails its batch before any commit", async () => {
  const valid = { namespace: ["u"], key: "key", value: {} };
  await expect(store.batch([valid, { ...valid, value: "text" }])).rejects.toThrow(
    "must be an object",
  );
  await expect(store.batch([valid, { ...valid, namespace: ["a.b"] }])).rejects.toThrow("periods");
  await expect(
    store.batch([valid, { namespacePrefix: [], filter: { a: { $like: 1 } } }]),
  ).rejects.toThrow("$like");
  const index = { dims: 4, embeddings };
  await expect(new TiermemStore(client, { namespace, index }).batch([valid])).rejects.toThrow(
    "dims is 4",
  );
  expect(client.counts.commit).toBe(0);
});

test.each([
  ["a long key", { key: "k".repeat(1100) }],
  ["a long key to delete", { key: "k".repeat(1100), value: null }],
  ["a long namespace", { namespace: ["n".repeat(1100)] }],
  ["200 levels", { value: createRange(200).reduce((child) => ({ child }), {}) }],
  ["large embeddings", { value: { chunks: createRange(200) } }],
])("an item with %s fails its batch before any commit", async (_, fields) => {
  const embedDocuments = async (texts) => texts.map(() => Array(1536).fill(0.5));
  const index = { dims: 1536, embeddings: { embedDocuments }, fields: ["chunks[*]"] };
  await store.put(["profile"], "address", {});
  const batch = new TiermemStore(client, { namespace, index }).batch([
    { namespace: ["profile"], key: "address", value: null },
    { namespace: ["documents"], key: "key", value: {}, ...fields },
  ]);
  await expect(batch).rejects.toThrow(/limit/);
  expect(await searchKeys({})).toEqual(["address"]);
});

test("the error of a partly applied batch does not promise that it had no effect", async () => {
  await client.group(namespace, "b.").commit({ puts: { "i/key": "another format" } });
  const batch = store.batch(
    ["a", "b"].map((name) => ({ namespace: [name], key: "key", value: {} })),
  );
  await expect(batch).rejects.toThrow(OutcomeUnknownError);
  expect(await store.get(["a"], "key")).not.toBeNull();
});

test("an unsafe integer keeps the attribute that earlier releases have stored", async () => {
  const [client, namespace, time] = [createClient(), createNamespace(), 1736481947123 * 1e6];
  const timeStore = new TiermemStore(client, { namespace });
  await timeStore.put(["events"], "a", { time });
  const { attributes } = await client.group(namespace, "events.").getSearchFields("i/a");
  expect(attributes).toEqual({ value: { time: 1736481947123000000n } });
  expect(await timeStore.search(["events"], { filter: { time } })).toMatchObject([
    { value: { time } },
  ]);
});

test("the validation treats the reserved key of serde_json as an ordinary key", () => {
  const attributes = { value: { "$serde_json::private::RawValue": "not JSON" } };
  expect(() =>
    validateObject([namespace, "group"], "name", { data: "", attributes }),
  ).not.toThrow();
});

test.fails("JS-29: an empty filter of a field matches as in InMemoryStore", async () => {
  const counts = [];
  for (const target of [store, new InMemoryStore()]) {
    await target.put(["notes"], "a", { field: 1 });
    counts.push((await target.search([], { filter: { field: {} } })).length);
  }
  expect(counts[0]).toBe(counts[1]);
});

test("queued puts do not each wait for a timeout", async () => {
  client.beforeCommit = () => Promise.reject(new UnavailableError("injected timeout"));
  const puts = createRange(20).map((index) => store.put(["notes"], String(index), {}));
  for (const { reason } of await Promise.allSettled(puts))
    expect(reason).toBeInstanceOf(UnavailableError);
  expect(client.counts.commit).toBe(2);
  client.beforeCommit = undefined;
  await store.put(["notes"], "later", {});
  expect(await searchKeys({})).toEqual(["later"]);
});

test("the deletion of an absent item is no touch", async () => {
  await store.put(["notes"], "key", {});
  const [name] = await collectValues(client.listGroups(namespace));
  const group = client.group(namespace, name);
  await group.commit({ deleteGroup: true, puts: { other: "" }, idleTimeMs: 3_600_000 });
  await store.delete(["notes"], "absent");
  expect((await group.stat()).idleTimeMs).toBeGreaterThan(3_500_000);
});

test("a search returns up to 64 MiB of values, each at the version of its hit", async () => {
  const text = "x".repeat(200_000);
  const putItems = (start: number, count: number) =>
    store.batch(
      createRange(count).map((index) => ({
        namespace: ["notes"],
        key: String(start + index),
        value: { text, isSelected: true },
      })),
    );
  for (const start of [0, 100]) await putItems(start, 100);
  const search = client.search.bind(client);
  client.search = async (...parameters) => {
    const result = await search(...parameters);
    client.search = search;
    await store.put(["notes"], "0", { isSelected: false });
    return result;
  };
  const results = await store.search(["notes"], { filter: { isSelected: true }, limit: 1000 });
  expect(results.map(({ value }) => value.text === text)).toEqual(Array(199).fill(true));
  for (const start of [200, 300]) await putItems(start, 100);
  await expect(store.search(["notes"], { limit: 1000 })).rejects.toThrow(LimitExceededError);
});
