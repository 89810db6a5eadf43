/** A removed item stays restorable until its TTL ends or it is purged. */

import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import {
  type Group,
  InvalidArgumentError,
  OutcomeUnknownError,
  QuotaExceededError,
  TierFullError,
} from "../src/index.js";
import { TiermemSession } from "../src/openai-agents/index.js";
import { createRandom } from "./agent-turns.js";
import { createNamespace, createRange, InstrumentedClient } from "./support.js";

const DAY_MS = 86_400_000;
let client: InstrumentedClient;
let group: Group;
let session: TiermemSession;

beforeEach(() => {
  client = new InstrumentedClient();
  group = client.group(createNamespace(), "chat");
  session = new TiermemSession("chat", client, { namespace: group.namespace });
});

const createItems = (...texts: unknown[]) =>
  texts.map((text) => ({ role: "user", content: String(text) }));

async function listTtls() {
  const { ranges } = await group.read([], { ranges: [{ metadataOnly: true }] });
  return ranges[0].objects.map(({ ttlMs }) => ttlMs);
}

async function refuseTtls({ ttlsMs }) {
  if (ttlsMs?.size > 0) throw new InvalidArgumentError("TTLs need cluster version 8");
}

test.each([7, 8])("removals are undone in reverse order at cluster version %d", async (version) => {
  if (version === 7) client.beforeCommit = refuseTtls;
  const choose = createRandom(version);
  let [live, removals, count] = [[] as number[], [] as number[][], 0];
  for (const _ of createRange(150)) {
    const action = choose("add", "add", "add", "pop", "pop", "clear", "replace", "undo", "purge");
    const added = createRange(choose(1, 2, 70)).map(() => count++);
    const removed = action === "pop" ? live.slice(-1) : live;
    if (["pop", "clear", "replace"].includes(action) && removed.length > 0) {
      removals.push(removed);
      live = live.slice(0, -removed.length);
    }
    if (action === "add" || action === "replace") live = [...live, ...added];
    if (action === "add") await session.addItems(createItems(...added));
    else if (action === "pop") await session.popItem();
    else if (action === "clear") await session.clearSession();
    else if (action === "replace")
      await session.replaceItems(createItems(...added), {
        ifVersion: (await group.stat()).version,
      });
    else if (action === "undo") {
      const removalCount = choose(1, 2);
      const restored = removals.splice(-removalCount).flat();
      expect(await session.restoreItems(removalCount)).toBe(restored.length);
      live = [...live, ...restored].sort((left, right) => left - right);
    } else expect(await session.purgeItems()).toBe(removals.splice(0).flat().length);
    const limit = choose(1, 3, 100, Infinity);
    expect(await session.getItems(limit)).toEqual(createItems(...live.slice(-limit)));
  }
});

test("removed items have a TTL of a day until they are restored", async () => {
  const warn = vi.spyOn(console, "warn").mockImplementation(() => {});
  onTestFinished(() => warn.mockRestore());
  await session.addItems(createItems("a", "b"));
  await session.clearSession();
  expect(await listTtls()).toEqual([DAY_MS, DAY_MS, DAY_MS]);
  expect(await session.getItems()).toEqual([]);
  expect(warn).toHaveBeenCalledExactlyOnceWith(expect.stringContaining("restoreItems()"));
  expect(await session.restoreItems()).toBe(2);
  expect(await listTtls()).toEqual([undefined, undefined]);
});

test("removed items expire, and the others stay", async () => {
  const options = { namespace: group.namespace, removedItemTtlMs: 1 };
  await session.addItems(createItems("a", "b"));
  await new TiermemSession("chat", client, options).popItem();
  await session.addItems(createItems("c"));
  await vi.waitUntil(async () => (await listTtls()).length === 2, { timeout: 100_000 });
  expect(await session.restoreItems()).toBe(0);
  expect(await session.getItems()).toEqual(createItems("a", "c"));
});

test.each([QuotaExceededError, TierFullError])("a removal needs no space (%o)", async (Refusal) => {
  await session.addItems(createItems("a", "b"));
  client.beforeCommit = async ({ puts }) => {
    if (puts?.size > 0) throw new Refusal("no space");
  };
  await session.popItem();
  expect(await session.getItems()).toEqual(createItems("a"));
  await session.clearSession();
  expect([await session.getItems(), await listTtls()]).toEqual([[], [DAY_MS, DAY_MS]]);
  expect(await session.restoreItems()).toBe(2);
  expect(await session.getItems()).toEqual(createItems("a", "b"));
});

test("a history of more than one commit is removed and restored atomically", async () => {
  const items = createItems(...createRange(10_001));
  await session.addItems(items.slice(0, 10_000));
  await session.addItems(items.slice(10_000));
  const lengths: number[] = [];
  client.beforeCommit = async () => lengths.push((await session.getItems(2)).length);
  await session.clearSession();
  const { ranges } = await group.read([], { ranges: [{ reverse: true, limit: 3 }] });
  expect(ranges[0].objects.map(({ ttlMs }) => ttlMs)).toEqual([DAY_MS, DAY_MS, DAY_MS]);
  expect(await session.restoreItems()).toBe(items.length);
  expect([lengths, await session.getItems()]).toEqual([[2, 0, 0, 0], items]);

  client.beforeCommit = async () => {
    client.nextFault = "delayed";
  };
  await expect(session.clearSession()).rejects.toThrow(OutcomeUnknownError);
  client.beforeCommit = client.nextFault = undefined;
  expect([await session.getItems(), await session.purgeItems()]).toEqual([[], items.length]);
});

test("a read does not page through removed items", async () => {
  for (const _ of createRange(3)) {
    await session.addItems(createItems(...createRange(100)));
    await session.clearSession();
  }
  await session.addItems(createItems("a"));
  client.counts.read = 0;
  expect([await session.getItems(), client.counts.read]).toEqual([createItems("a"), 1]);
});
