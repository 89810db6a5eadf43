/** An adapter lists, changes and deletes only what it has written. */

import { emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { afterEach, beforeEach, expect, test } from "vitest";
import type { Group } from "../src/index.js";
import { TiermemSaver, TiermemStore } from "../src/langgraph/index.js";
import { TiermemSession } from "../src/openai-agents/index.js";
import { collectValues, createClient, createNamespace } from "./support.js";

const client = createClient();
/** The names resemble those of the adapters. */
const FOREIGN_NAMES = ["title", "i/icon", "zebra", ...[..."cdhlortw"].map((p) => `${p}/notes`)];
const FOREIGN_GROUPS = ["files", "files.", "python-thread", "old-python-thread"];

let namespace: string;
let foreignVersions: number[];

async function describeObjects(group: Group) {
  const { ranges } = await group.read([], { ranges: [{ metadataOnly: true }] });
  return ranges[0].objects.map(({ name, version }) => [name, version]);
}

async function writeForeignObjects(name: string) {
  const group = client.group(namespace, name);
  const puts = {
    ...Object.fromEntries(FOREIGN_NAMES.map((name) => [name, "foreign"])),
    "i/fact": { data: "fact", text: "fact", attributes: { v: { a: 1 } } },
  };
  await group.commit({ puts, appends: { audit: ["refund"] } });
  return { group, expected: await describeObjects(group) };
}

function readForeignVersions() {
  return Promise.all(
    FOREIGN_GROUPS.map(async (name) => (await client.group(namespace, name).stat()).version),
  );
}

beforeEach(async () => {
  namespace = createNamespace();
  await Promise.all(FOREIGN_GROUPS.map(writeForeignObjects));
  const fence = { data: "", metadata: { format: "3" } };
  await client.group(namespace, "python-thread").commit({ puts: { "h/fence": fence, "c//1": "" } });
  await client.group(namespace, "old-python-thread").commit({ puts: { "c//1": "record" } });
  foreignVersions = await readForeignVersions();
});

afterEach(async () => expect(await readForeignVersions()).toEqual(foreignVersions));

test("the saver keeps foreign objects", async () => {
  const { group, expected } = await writeForeignObjects("thread");
  const saver = new TiermemSaver(client, { namespace });
  const metadata = { source: "input", step: 0, parents: {} } as const;
  for (const checkpoint_ns of ["", "subgraph"]) {
    const checkpoint = {
      ...emptyCheckpoint(),
      channel_values: { list: ["a".repeat(5000)] },
      channel_versions: { list: 1 },
    };
    const configurable = { thread_id: "thread", checkpoint_ns };
    const config = await saver.put({ configurable }, checkpoint, metadata);
    await saver.putWrites(config, [["list", "b"]], "task");
  }
  const tuples = await collectValues(saver.list({}));
  expect(tuples.map(({ config }) => config.configurable.thread_id)).toEqual(["thread", "thread"]);
  await saver.deleteThread("thread");
  await saver.deleteThread("thread");
  expect(await describeObjects(group)).toEqual(expected);
  expect(await collectValues(saver.list({}))).toEqual([]);
  await expect(saver.deleteThread("python-thread")).rejects.toThrow("another program");
});

test("the store keeps foreign objects", async () => {
  const { group, expected } = await writeForeignObjects("bela.");
  const store = new TiermemStore(client, { namespace });
  await new TiermemSession("chat.", client, { namespace }).addItems([
    { role: "user", content: "Hello" },
  ]);
  await store.put(["bela"], "seat", { text: "window" });
  await store.put(["cleo"], "diet", { text: "vegan" });
  const findKeys = async (options) => (await store.search([], options)).map(({ key }) => key);
  expect(await findKeys({ limit: 2 })).toEqual(["seat", "diet"]);
  expect(await findKeys({ offset: 1, filter: { text: { $ne: "" } } })).toEqual(["diet"]);
  expect(await store.listNamespaces()).toEqual([["bela"], ["cleo"]]);
  await expect(store.put(["bela"], "icon", {})).rejects.toThrow("another program");
  await expect(store.delete(["chat"], "000000000000")).rejects.toThrow("another program");
  await store.delete(["bela"], "seat");
  expect(await describeObjects(group)).toEqual(expected);
});

test("the session keeps foreign objects", async () => {
  const { group, expected } = await writeForeignObjects("chat");
  const session = new TiermemSession("chat", client, { namespace });
  const items = ["a", "b", "c"].map((content) => ({ role: "user", content }) as const);
  await session.applyHistoryTransaction({
    operationId: "first",
    transaction: { type: "append_items", items },
  });
  expect(await session.popItem()).toEqual(items[2]);
  await session.replaceItems(items, { ifVersion: (await session.getSnapshot()).version });
  expect(await session.getItems()).toEqual(items);
  await session.clearSession();
  expect(await session.restoreItems(1)).toBe(3);
  await session.clearSession();
  expect(await session.purgeItems()).toBe(6);
  expect(await describeObjects(group)).toEqual(expected);

  const { version } = await group.commit({ puts: { "i/001.png": "image" } });
  await expect(session.replaceItems([], { ifVersion: version })).rejects.toThrow("another program");
  await session.clearSession();
  await session.purgeItems();
  expect(await group.get("i/001.png")).toBeDefined();
});
