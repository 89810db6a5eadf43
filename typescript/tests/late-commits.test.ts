/** Commits that the network delivers after their caller has given up, or has died. */

import { once } from "node:events";
import { connect, createServer, type Http2Session, type Http2Stream } from "node:http2";
import { setTimeout as sleep } from "node:timers/promises";
import { emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { expect, onTestFinished, test } from "vitest";
import { Client, OutcomeUnknownError } from "../src/index.js";
import { TiermemSaver, TiermemStore } from "../src/langgraph/index.js";
import { TiermemSession } from "../src/openai-agents/index.js";
import { createClient, createNamespace } from "./support.js";

const LATE_TEXT = "late-commit";
/** A refusal cannot be observed, so a delivered commit gets this time to take effect. */
const DELIVERY_MS = 500;

/** Starts a proxy for each node. It withholds the requests with `LATE_TEXT`, and all after them. */
async function startProxy() {
  const endpoints = process.env.TIERMEM_ENDPOINTS.split(",");
  const proxyEndpoints: string[] = [];
  const withheld: { connection: Http2Session; upstream: Http2Stream; chunk: Buffer }[] = [];
  const connections: Http2Session[] = [];
  // The routing table must name the proxies too. All ports have five digits.
  const replaceEndpoints = (text: string) =>
    text.replace(
      /127\.0\.0\.1:\d{5}/g,
      (found) => proxyEndpoints[endpoints.indexOf(found)] ?? found,
    );
  for (const endpoint of endpoints) {
    const server = createServer().on("session", (connection) => {
      const node = connect(`http://${endpoint}`);
      for (const session of [connection, node]) connections.push(session.on("error", () => {}));
      let isBlocked = false;
      // A node answers without checksums if the request has none, so the endpoints can be replaced.
      connection.on("stream", (downstream, { "tiermem-checksum": _, ...headers }) => {
        if (isBlocked) return;
        const upstream = node.request(headers);
        for (const stream of [downstream, upstream]) stream.on("error", () => {});
        const isOpen = () => !isBlocked && !downstream.closed && !downstream.destroyed;
        let trailers = {};
        downstream.on("data", (chunk) => {
          if (isBlocked) return;
          isBlocked = chunk.includes(LATE_TEXT);
          if (isBlocked) withheld.push({ connection, upstream, chunk });
          else upstream.write(chunk);
        });
        downstream.on("end", () => isBlocked || upstream.end());
        downstream.on("wantTrailers", () => downstream.sendTrailers(trailers));
        upstream.on("response", (response) => {
          const endStream = "grpc-status" in response;
          if (isOpen()) downstream.respond(response, { endStream, waitForTrailers: !endStream });
        });
        upstream.on("data", (chunk) => {
          if (isOpen()) downstream.write(replaceEndpoints(chunk.toString("latin1")), "latin1");
        });
        upstream.on("trailers", (received) => {
          trailers = received;
        });
        upstream.on("end", () => isOpen() && downstream.end());
      });
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    proxyEndpoints.push(`127.0.0.1:${server.address().port}`);
    onTestFinished(() => {
      server.close();
      for (const connection of connections) connection.destroy();
    });
  }
  return {
    client: new Client(proxyEndpoints.join(","), { timeoutMs: 60_000 }),
    withheld,
    async deliverRequests() {
      for (const { upstream, chunk } of withheld) upstream.end(chunk);
      await sleep(DELIVERY_MS);
    },
  };
}

test("an append that has timed out does not follow the next one", async () => {
  const { client, withheld, deliverRequests } = await startProxy();
  const namespace = createNamespace();
  const appendRecord = (sender: Client, record: string) =>
    sender.group(namespace, "group").commit({ appends: { log: [record] } });
  await appendRecord(client, "first");
  let error: unknown;
  while (withheld.length === 0)
    error = await appendRecord(client.withTimeout(500), LATE_TEXT).catch((error) => error);
  expect(error).toBeInstanceOf(OutcomeUnknownError);
  for (const { connection } of withheld) connection.destroy();
  await appendRecord(client, "next");
  await deliverRequests();
  const { traces } = await createClient()
    .group(namespace, "group")
    .read([], { traces: { log: {} } });
  expect(traces.log?.records.map(String)).toEqual(["first", "next"]);
});

const config = { configurable: { thread_id: "thread" } };
const ADAPTERS = {
  saver: {
    Adapter: TiermemSaver,
    writeText: (saver, text) =>
      saver.put(config, emptyCheckpoint(), { source: "input", step: -1, text }, {}),
    deleteData: (saver) => saver.deleteThread("thread"),
    readData: (saver) => saver.getTuple(config),
  },
  store: {
    Adapter: TiermemStore,
    writeText: (store, text) => store.put(["notes"], "key", { text }),
    deleteData: (store) => store.delete(["notes"], "key"),
    readData: (store) => store.get(["notes"], "key"),
  },
  session: {
    Adapter: TiermemSession.bind(undefined, "chat"),
    writeText: (session, content) => session.addItems([{ role: "user", content }]),
    deleteData: (session) => session.clearSession(),
    readData: async (session) => (await session.getItems())[0],
  },
};

test.each(
  Object.keys(ADAPTERS).flatMap((kind) => [
    [kind, "existing"],
    [kind, "absent"],
  ]),
)(
  "the late first commit of a dead %s does not survive the deletion of %s data",
  async (kind, state) => {
    const { Adapter, writeText, deleteData, readData } = ADAPTERS[kind];
    const { client, withheld, deliverRequests } = await startProxy();
    const namespace = createNamespace();
    // No reply reaches this client, so it acts as a dead one.
    writeText(new Adapter(client, { namespace }), LATE_TEXT).catch(() => {});
    await expect.poll(() => withheld.length, { timeout: 60_000 }).toBeGreaterThan(0);
    const adapter = new Adapter(createClient(), { namespace });
    if (state === "existing") await writeText(adapter, "other");
    await deleteData(adapter);
    await deliverRequests();
    expect(await readData(adapter)).toBeFalsy();
  },
);
