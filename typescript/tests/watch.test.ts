import { getEventListeners } from "node:events";
import { expect, test } from "vitest";
import {
  Client,
  ConflictError,
  InvalidArgumentError,
  LimitExceededError,
  PermissionDeniedError,
  UnavailableError,
} from "../src/index.js";
import { startCluster } from "./cluster.js";
import { createClient, createNamespace, createRange } from "./support.js";

const client = createClient();

test("a follower receives what an appender sends, and resumes at a cursor", async () => {
  const group = client.group(createNamespace(), "group");
  const expected = createRange(2500).map(String);
  const receiveRecords = async () => {
    const records = [];
    for await (const record of group.follow("output")) {
      if (records.push(record) === expected.length) return records;
    }
    return records;
  };
  const received = receiveRecords();
  const appender = group.openAppender("output");
  for (const record of expected) appender.append(record);
  await appender.close();
  expect(appender.acknowledgedCount).toBe(expected.length);
  expect(() => appender.append("late")).toThrow(InvalidArgumentError);
  const records = await received;
  expect(records.map(({ offset, data }) => [offset, String(data)])).toEqual([
    ...expected.entries(),
  ]);

  const follower = group.follow("output", { cursor: records[2498]?.cursor });
  expect((await follower.next()).value).toEqual(records[2499]);
  await group.delete();
  await expect(follower.next()).rejects.toThrow(ConflictError);
});

test("a follower continues after an error", async () => {
  const cluster = await startCluster();
  try {
    const writer = new Client(cluster.endpoints, { timeoutMs: 60_000 }).group("n", "g");
    await writer.commit({ appends: { output: ["first"] } });
    const controller = new AbortController();
    const group = new Client(cluster.endpoints, { timeoutMs: 1000 }).group("n", "g");
    const follower = group.follow("output", { signal: controller.signal });
    const receiveRecord = async (): Promise<string> => {
      try {
        return String((await follower.next()).value?.data);
      } catch (error) {
        if (!(error instanceof UnavailableError)) throw error;
        return await receiveRecord();
      }
    };
    expect(await receiveRecord()).toBe("first");
    cluster.signalNodes("SIGSTOP");
    await expect(follower.next()).rejects.toThrow(UnavailableError);
    expect(getEventListeners(controller.signal, "abort")).toEqual([]);
    cluster.signalNodes("SIGCONT");
    await writer.commit({ appends: { output: ["second"] } });
    expect(await receiveRecord()).toBe("second");

    await writer.delete();
    await expect(receiveRecord()).rejects.toThrow(ConflictError);
    await expect(receiveRecord()).rejects.toThrow(ConflictError);
    controller.abort("stop");
    await expect(follower.next()).rejects.toBe("stop");
  } finally {
    cluster.signalNodes("SIGCONT");
    await cluster.stop();
  }
});

test("a signal or a return ends a wait", async () => {
  const group = client.group(createNamespace(), "group");
  const controller = new AbortController();
  const { signal } = controller;
  const waits = Promise.allSettled([
    group.follow("output", { signal }).next(),
    group.waitForChange(0, { timeoutMs: Number.POSITIVE_INFINITY, signal }),
  ]);
  controller.abort("stop");
  expect(await waits).toEqual(Array(2).fill({ status: "rejected", reason: "stop" }));
  const follower = group.follow("output");
  const pending = follower.next();
  await follower.return();
  expect((await pending).done).toBe(true);
});

test("a wait and a conditional read compare the version of the group", async () => {
  const group = client.group(createNamespace(), "group");
  const wait = group.waitForChange(0, { timeoutMs: 120_000 });
  const { version } = await group.commit({ puts: { a: "1" } });
  expect(await wait).toBe(version);
  expect(await group.waitForChange(version, { timeoutMs: 1 })).toBe(version);
  expect(await group.read(["a"], { ifChangedSince: version })).toBeUndefined();
  expect(String((await group.read(["a"], { ifChangedSince: 0 }))?.objects.a?.data)).toBe("1");
  const options = { ifChangedSince: version } as never;
  await expect(client.readMany([["a", "b"]], [], options)).rejects.toThrow(TypeError);
  expect(() => group.follow("")).toThrow(InvalidArgumentError);
  expect(() => group.openAppender("log", { maxDelayMs: 1e6 })).toThrow(LimitExceededError);
});

test("a signed token has its rights until its revocation", async () => {
  const [namespace, shared] = [createNamespace(), createNamespace()];
  const token = await client.signToken({ namespace, readNamespaces: [shared] });
  const user = new Client(undefined, { token, timeoutMs: 60_000 });
  await user.group(namespace, "group").commit({ puts: { a: "1" } });
  expect(await user.group(shared, "group").get("a")).toBeUndefined();
  await expect(user.group(shared, "group").delete()).rejects.toThrow(PermissionDeniedError);
  await expect(client.signToken({ namespace: undefined })).rejects.toThrow(TypeError);
  expect(await client.revokeSignedTokens(namespace)).toEqual([]);
  await expect(user.group(namespace, "group").get("a")).rejects.toThrow(PermissionDeniedError);
});
