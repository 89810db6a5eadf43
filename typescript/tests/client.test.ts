import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createReadStream, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { PassThrough, Readable } from "node:stream";
import { inspect } from "node:util";
import { Worker } from "node:worker_threads";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import * as tiermem from "../src/index.js";
import { createTemporaryDirectory, getBinary, startCluster } from "./cluster.js";
import { collectValues, createClient, createNamespace, createRange } from "./support.js";

const { Client, ConflictError, InvalidArgumentError, LimitExceededError } = tiermem;
const client = createClient();
let group: tiermem.Group;

beforeEach(() => {
  group = client.group(createNamespace(), "group");
});

test("a read returns all parts of a commit at its version", async () => {
  const result = await group.commit({
    puts: {
      state: "Lisbon",
      photo: { data: Uint8Array.of(1, 2, 3), kind: "blob", metadata: { a: "b" } },
    },
    appends: { log: ["a", "", "ccc"] },
    initialOffsets: { log: 10 },
    ifVersion: 0,
  });
  expect(result).toMatchObject({ firstOffsets: { log: 10 }, skipped: [] });
  const selections = ["state", "constructor", { name: "photo", offset: 1, length: 1 }];
  const snapshot = await group.read(selections, { traces: { log: { last: 2 } } });
  expect(snapshot.version).toBe(result.version);
  expect(snapshot.objects.constructor).toBeUndefined();
  expect(snapshot.objects).toMatchObject({
    state: { kind: "state", data: Buffer.from("Lisbon") },
    photo: { kind: "blob", size: 3, data: Buffer.of(2), metadata: { a: "b" } },
  });
  expect(snapshot.traces.log).toMatchObject({ length: 13, firstOffset: 11, startOffset: 10 });
  expect(snapshot.traces.log?.createdVersion).toBe(result.version);
  expect(snapshot.traces.log?.records.map(String)).toEqual(["", "ccc"]);
  await expect(group.get("log")).rejects.toThrow(InvalidArgumentError);
});

test.each([{ ifVersion: 0 }, { ifObjectVersions: { a: 0 } }, { ifTraceLengths: { log: 2 } }])(
  "the failed condition %j changes nothing",
  async (condition) => {
    await group.commit({ puts: { a: "old" }, appends: { log: ["record"] } });
    await expect(group.commit({ puts: { a: "new" }, ...condition })).rejects.toThrow(ConflictError);
    expect(String(await group.get("a"))).toBe("old");
  },
);

test("deletions, trims and pages", async () => {
  const puts = new Map(["a/1", "a/2", "a/3", "b/1", "c", "__proto__"].map((name) => [name, name]));
  await group.commit({ puts, appends: { x: ["0", "1", "2"], y: ["0", "1", "2"] } });
  const { skipped } = await group.commit({
    puts: { "a/1": { data: "other", ifAbsent: true } },
    deletes: ["c"],
    deleteRanges: [{ prefix: "b/" }],
    trimBefore: { x: 1 },
    trimToLast: { y: 1 },
  });
  expect(skipped).toEqual(["a/1"]);
  const range = { prefix: "a/", reverse: true, limit: 2 };
  const { objects, ranges, traces } = await group.read(["b/1", "c", "__proto__"], {
    ranges: [range],
    traces: { x: {}, y: {} },
  });
  expect(Object.keys(objects)).toEqual(["__proto__"]);
  expect([traces.x?.records.join(""), traces.y?.records.join("")]).toEqual(["12", "2"]);
  expect(ranges[0]?.objects.map((object) => object.name)).toEqual(["a/3", "a/2"]);
  const last = await group.read([], { ranges: [{ ...range, cursor: ranges[0]?.nextCursor }] });
  expect(last.ranges).toMatchObject([{ objects: [{ name: "a/1" }], nextCursor: undefined }]);
});

test("a commit copies its buffers before it returns", async () => {
  const data = Buffer.from("first");
  const commit = group.commit({ puts: { a: data } });
  data.fill(0);
  await commit;
  expect(String(await group.get("a"))).toBe("first");
});

test("concurrent appends get distinct offsets", async () => {
  const results = await Promise.all(
    createRange(200).map((index) => group.commit({ appends: { log: [String(index)] } })),
  );
  const { log } = (await group.read([], { traces: { log: {} } })).traces;
  expect(results.map((result) => Number(log.records[result.firstOffsets.log]))).toEqual(
    createRange(200),
  );
});

test("search ranks by vector and text, and filters", async () => {
  const other = client.group(group.namespace, "other");
  await other.commit({ puts: { porto: { data: "3", text: "Porto in May" } } });
  const { version } = await group.commit({
    puts: {
      lisbon: { data: "1", embedding: [1, 0], text: "Lisbon in May", attributes: { rank: 1 } },
      oslo: { data: "2", embedding: [Float32Array.of(0, 1), [-1, 0]], attributes: { rank: 2 } },
    },
  });
  expect(await group.search({ vector: [0, 2], metric: "dot" })).toMatchObject({
    version,
    hits: [
      { name: "oslo", score: 2, data: Buffer.from("2"), attributes: { rank: 2 } },
      { name: "lisbon", score: 0 },
    ],
  });
  expect((await group.search({ filter: { rank: { $lt: 2 } } })).hits).toMatchObject([
    { text: "Lisbon in May" },
  ]);
  expect((await group.search({ writtenBefore: new Date(1000) })).hits).toEqual([]);
  expect((await client.search(group.namespace, { text: "may", prefix: "o" })).hits).toMatchObject([
    { group: "other" },
  ]);
  expect((await group.getSearchFields("lisbon"))?.embeddings).toEqual([Float32Array.of(1, 0)]);
  expect(await group.getSearchFields("absent")).toBeUndefined();
});

test("readMany, listings and the deletion of a namespace", async () => {
  const { namespace } = group;
  await client.group(namespace, "a").commit({ puts: { state: "1" } });
  await client
    .group(namespace, "b")
    .commit({ puts: { state: "2", [`${tiermem.TAG_PREFIX}x`]: "" } });
  const snapshots = await client.readMany(
    ["b", "absent", "a"].map((name) => [namespace, name]),
    ["state"],
  );
  expect(snapshots.map((snapshot) => snapshot.objects.state?.data.toString())).toEqual([
    "2",
    undefined,
    "1",
  ]);
  expect(await collectValues(client.listGroups(namespace))).toEqual(["a", "b"]);
  expect(await collectValues(client.listGroups(namespace, { tags: { prefix: "x" } }))).toEqual([
    "b",
  ]);
  expect(await collectValues(client.listNamespaces({ prefix: namespace }))).toEqual([namespace]);
  await client.deleteNamespace(namespace, { requestId: await client.createRequestId() });
  expect(await collectValues(client.listGroups(namespace))).toEqual([]);
});

test("placement calls", async () => {
  expect(await group.stat()).toMatchObject({ version: 0, tier: undefined });
  await expect(group.move("archive")).rejects.toThrow(tiermem.NotFoundError);
  await group.commit({ puts: { a: "value" }, idleTimeMs: 3_600_000 });
  expect((await group.stat()).idleTimeMs).toBeGreaterThan(3_500_000);
  await group.move("archive");
  expect(await group.explain()).toMatchObject({ tier: "archive", stat: { objectCount: 1 } });
  expect(await client.prefetch(group.namespace)).toEqual(["group"]);
  expect(await group.prefetch({ maxBytes: 1 })).toBe(false);
  await client.setTarget(group.namespace, 50);
  await client.setTtl(group.namespace, 86_400_000);
  await group.setTtl(Infinity);
  await group.setTarget("nvme", "a");
  expect(await client.getOverrides(group.namespace)).toEqual({ target: 50, ttlMs: 86_400_000 });
  expect(await group.getOverrides()).toEqual({ ttlMs: Infinity });
  expect(await group.getOverrides("a")).toEqual({ target: "nvme" });
  await group.setTtl(null);
  await group.setTarget(null, "a");
  expect([await group.getOverrides(), await group.getOverrides("a")]).toEqual([{}, {}]);
});

test("streams carry large values in both directions", async () => {
  const chunks = createRange(20).map((index) => randomBytes(index === 3 ? 0 : 1 << 20));
  const data = Buffer.concat(chunks);
  await group.commit({ puts: { video: Readable.from(chunks), page: new Blob(["text"]).stream() } });
  const download = await group.open("video", { offset: 5 });
  expect(download.object).toMatchObject({ kind: "blob", size: data.length });
  expect(Buffer.concat(await collectValues(download)).equals(data.subarray(5))).toBe(true);
  await expect(collectValues(download)).rejects.toThrow("closed");
  expect(String(await group.get("page"))).toBe("text");
  await expect(group.open("absent")).rejects.toThrow(tiermem.NotFoundError);
});

async function* generateChunks() {
  yield "value";
}

test.each([
  ["generator", generateChunks],
  ["Node.js stream", () => Readable.from(["value"])],
  ["web stream", () => new Blob(["value"]).stream()],
])("a repeated commit does not store a consumed %s as empty", async (_, createSource) => {
  const puts = { file: createSource() };
  await expect(group.commit({ puts, ifVersion: 1 })).rejects.toThrow(tiermem.ConflictError);
  await expect(group.commit({ puts })).rejects.toThrow("create a new one");
  const source = createSource();
  await expect(group.commit({ puts: { a: source, b: source } })).rejects.toThrow(
    "create a new one",
  );
  expect((await group.stat()).version).toBe(0);
});

test("streams with listeners are stored completely, and the listeners get all chunks", async () => {
  const chunks = createRange(8).map(() => randomBytes(1 << 18));
  const puts = { a: Readable.from(chunks), b: Readable.from(chunks), empty: Readable.from([]) };
  const seenChunks = [];
  puts.b.on("data", (chunk) => seenChunks.push(chunk));
  await group.commit({ puts });
  const { objects } = await group.read(Object.keys(puts));
  expect([objects.a.size, objects.b.size, objects.empty.size]).toEqual([2 << 20, 2 << 20, 0]);
  expect(Buffer.concat(seenChunks).equals(objects.b.data)).toBe(true);
});

test("a stream that other code has consumed, or that is flowing, is refused", async () => {
  const sources = [Readable.from(["value"]), new Blob(["value"]).stream()];
  for (const source of sources) await collectValues(source);
  const flowing = new PassThrough();
  flowing.write("start");
  await once(flowing, "data");
  setImmediate(() => flowing.end("end"));
  for (const file of [flowing, ...sources])
    await expect(group.commit({ puts: { file } })).rejects.toThrow("read by other code");
  expect((await group.stat()).version).toBe(0);
});

test("a second iteration takes no chunk of a download", async () => {
  await group.commit({ puts: { a: "value" } });
  const download = await group.open("a");
  const [first, second] = await Promise.allSettled([download, download].map(collectValues));
  expect(first.value.join("")).toBe("value");
  expect(second.reason).toBeInstanceOf(InvalidArgumentError);
});

test("64-bit integers in attributes and filters are exact", async () => {
  const owner = 1234567890123456789n;
  const attributes = { owner, list: [-(2n ** 63n), 2 ** 53 - 1, 1e300, 0.1], text: `\\"${owner}` };
  await group.commit({
    puts: { a: { data: "", attributes }, b: { data: "", attributes: { owner: owner + 11n } } },
  });
  expect((await group.getSearchFields("a")).attributes).toEqual(attributes);
  expect((await group.search({ filter: { owner } })).hits).toMatchObject([{ attributes }]);
  await expect(group.search({ filter: { owner: 2n ** 64n } })).rejects.toThrow("64-bit");
});

test("an unsafe integer that is a number returns as that number", async () => {
  const time = 1736481947123 * 1e6;
  const attributes = { time, list: [2 ** 53, -(2 ** 60), 1e20] };
  await group.commit({ puts: { a: { data: "", attributes } } });
  expect((await group.getSearchFields("a")).attributes).toEqual(attributes);
  for (const value of [time, BigInt(time)])
    expect((await group.search({ filter: { time: value } })).hits).toMatchObject([{ attributes }]);
});

test("a rounded offset of a trace throws, and its commit succeeds", async () => {
  await group.commit({ appends: { log: ["a", "b"] }, initialOffsets: { log: 2 ** 53 - 1 } });
  const { firstOffsets } = await group.commit({ appends: { log: ["c"] } });
  expect(() => firstOffsets.log).toThrow(LimitExceededError);
  const { log } = (await group.read(["log"])).objects;
  expect(() => log.traceLength).toThrow(LimitExceededError);
});

test.each(["prefix", "start", "end"])("an undefined %s deletes no range", async (field) => {
  await group.commit({ puts: { a: "value" } });
  await expect(group.commit({ deleteRanges: [{ [field]: undefined }] })).rejects.toThrow(TypeError);
  expect(String(await group.get("a"))).toBe("value");
});

test("a failed source fails its commit without an effect", async () => {
  async function* failAfterChunk() {
    yield "chunk";
    throw new Error("source failed");
  }
  await expect(group.commit({ puts: { a: "value", b: failAfterChunk() } })).rejects.toThrow(
    "source failed",
  );
  const puts = {
    a: Readable.from([randomBytes(8 << 20)]),
    b: createReadStream(join(import.meta.dirname, "absent")),
  };
  await expect(group.commit({ puts })).rejects.toThrow("ENOENT");
  expect((await group.stat()).version).toBe(0);
});

test.each([
  ['field "ifversion"', TypeError, () => group.commit({ ifversion: 1 })],
  ["ifVersion must be a number", TypeError, () => group.commit({ ifVersion: null })],
  ["ifVersion is -1", InvalidArgumentError, () => group.commit({ ifVersion: -1 })],
  ['commit.puts["a"].data must be', TypeError, () => group.commit({ puts: { a: 7 } })],
  ["deletes must be an array", TypeError, () => group.commit({ deletes: "name" })],
  ['field "prefx"', TypeError, () => group.commit({ deleteRanges: [{ prefx: "a" }] })],
  ["unpaired surrogate", InvalidArgumentError, () => group.commit({ puts: { "\ud800": "" } })],
  ["1024", LimitExceededError, () => group.commit({ puts: { ["a".repeat(1025)]: "" } })],
  ["request", InvalidArgumentError, () => group.commit({ requestId: "x" })],
  ["objects must be an array", TypeError, () => group.read("state")],
  [
    "both offset and last",
    InvalidArgumentError,
    () => group.read([], { traces: { a: { offset: 0, last: 1 } } }),
  ],
  ["NaN", InvalidArgumentError, () => group.search({ vector: [NaN] })],
  ['field "user"', TypeError, () => group.search({ filter: { user: undefined } })],
  ["$like", InvalidArgumentError, () => group.search({ filter: { a: { $like: 1 } } })],
  ["10000", LimitExceededError, () => group.search({ limit: 2 ** 32 })],
  ["one of dram, nvme, archive", InvalidArgumentError, () => group.move("tape")],
  ["ttlMs is 0", InvalidArgumentError, () => group.setTtl(0)],
  ["no-port", InvalidArgumentError, async () => new Client("no-port")],
])("bad input is refused: %s", async (message, errorClass, call) => {
  const error = await call().catch((error) => error);
  expect(error).toBeInstanceOf(errorClass);
  expect(error.message).toContain(message);
  expect((await group.stat()).version).toBe(0);
});

test("close applies to the clients that share the connections", async () => {
  const original = createClient();
  const derived = original.withTimeout(5000);
  original.close();
  await expect(derived.group("a", "b").stat()).rejects.toThrow("closed");
});

/** Reads the namespace "other" in a worker thread that has only the variables `env`. */
async function readInWorker(env: Record<string, string>): Promise<string> {
  const source = `
    const { parentPort, workerData } = require("node:worker_threads");
    import(workerData)
      .then(({ Client }) => new Client(undefined, { timeoutMs: 60000 }).group("other", "a").stat())
      .then(() => "success", (error) => error.name)
      .then((outcome) => parentPort.postMessage(outcome));`;
  const workerData = join(import.meta.dirname, "../dist/index.js");
  const [outcome] = await once(new Worker(source, { eval: true, env, workerData }), "message");
  return outcome;
}

test("with TLS, a token is limited, also in a worker thread, and an unknown outcome is resolved once", async () => {
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true }));
  execFileSync(getBinary(), ["init", "--credentials", directory], { env: {}, stdio: "pipe" });
  const cluster = await startCluster(["--credentials", directory]);
  onTestFinished(cluster.stop);
  const connect = (token: string) =>
    new Client(cluster.endpoints, {
      token,
      caCertificate: join(directory, "ca.pem"),
      timeoutMs: 60_000,
    });
  const admin = connect(readFileSync(join(directory, "admin.token"), "utf8").trim());
  await expect(admin.createToken("default", { namespace: undefined })).rejects.toThrow(TypeError);
  const token = await admin.createToken("default", { namespace: "bela", expiresInMs: 3_600_000 });
  const user = connect(token);
  expect(inspect(user, { showHidden: true, depth: null })).not.toContain(token);
  await expect(user.group("other", "group").stat()).rejects.toThrow(tiermem.PermissionDeniedError);

  const variables = { TIERMEM_ENDPOINTS: cluster.endpoints, TIERMEM_CREDENTIALS: directory };
  const outcomes = [
    {},
    { TIERMEM_TOKEN: token },
    { TIERMEM_TOKEN: "" },
    { TIERMEM_SERVER_NAME: "?" },
  ].map((overrides) => readInWorker({ ...variables, ...overrides }));
  expect(await Promise.all(outcomes)).toEqual([
    "success",
    "PermissionDeniedError",
    "InvalidArgumentError",
    "InvalidArgumentError",
  ]);

  await user.group("bela", "group").commit({ appends: { log: ["first"] } });
  const appends = { log: ["second"] };
  cluster.signalNodes("SIGSTOP");
  const error = await user
    .withTimeout(1000)
    .group("bela", "group")
    .commit({ appends })
    .catch((error) => error);
  cluster.signalNodes("SIGCONT");
  expect(error).toBeInstanceOf(tiermem.OutcomeUnknownError);
  for (const _ of createRange(2))
    await user.group("bela", "group").commit({ appends, requestId: error.requestId });
  const { traces } = await user.group("bela", "group").read([], { traces: { log: {} } });
  expect(traces.log?.records.map(String)).toEqual(["first", "second"]);
  expect(await admin.erase()).toEqual([]);

  const env = { TIERMEM_ENDPOINTS: cluster.endpoints, TIERMEM_CREDENTIALS: directory };
  execFileSync(getBinary(), ["shard", "split", "--at", "users/bela"], { env, stdio: "pipe" });
  const emitWarning = vi.spyOn(process, "emitWarning").mockImplementation(() => {});
  onTestFinished(() => emitWarning.mockRestore());
  expect(await admin.erase()).toEqual([]);
  expect(emitWarning).toHaveBeenCalledWith(expect.stringContaining("lower boundaries"), {
    code: "TIERMEM_SHARD_BOUNDARY",
  });
});
