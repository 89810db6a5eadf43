import { expect, test, vi } from "vitest";
import { InvalidArgumentError, LimitExceededError } from "../src/index.js";
import { createClient, createNamespace } from "./support.js";

const DAY_MS = 86_400_000;
const client = createClient();

test("reads and hits show a TTL, which a commit restarts or removes", async () => {
  const group = client.group(createNamespace(), "group");
  await group.commit({
    puts: { a: { data: "1", text: "lisbon", ttlMs: DAY_MS }, b: { data: "2", ttlMs: DAY_MS } },
    appends: { log: ["record"] },
  });
  const { hits } = await group.search({ text: "lisbon" });
  for (const object of [hits[0], (await group.read(["a"])).objects.a]) {
    expect(object?.ttlMs).toBe(DAY_MS);
    expect(Math.abs(Number(object?.expiryTime?.getTime()) - Date.now() - DAY_MS)).toBeLessThan(6e5);
  }

  await group.commit({ puts: { a: "3" }, ttlsMs: { b: null, log: 1, absent: 1 } });
  const readObjects = async () => (await group.read([], { ranges: [{}] })).ranges[0]?.objects;
  await vi.waitFor(async () => expect(await readObjects()).toHaveLength(2), 60_000);
  for (const object of (await readObjects()) ?? []) {
    expect([object.ttlMs, object.expiryTime]).toEqual([undefined, undefined]);
  }
});

test.each([
  [0, InvalidArgumentError],
  [-1, InvalidArgumentError],
  [Number.NaN, InvalidArgumentError],
  [Number.POSITIVE_INFINITY, LimitExceededError],
  ["1", TypeError],
])("the TTL %s changes nothing", async (value, expected) => {
  const [group, ttlMs] = [client.group(createNamespace(), "group"), value as number];
  await expect(group.commit({ puts: { a: { data: "", ttlMs } } })).rejects.toThrow(expected);
  await expect(group.commit({ puts: { a: "" }, ttlsMs: { a: ttlMs } })).rejects.toThrow(expected);
  expect((await group.read([])).version).toBe(0);
});
