// Prints the median latency of the client, the store and the session, for one caller.

import assert from "node:assert";
import { randomBytes } from "node:crypto";
import { Client } from "tiermem";
import { TiermemStore } from "tiermem/langgraph";
import { TiermemSession } from "tiermem/openai-agents";

const CALL_COUNTS_BY_SIZE = new Map([
  [1 << 10, 500],
  [1 << 20, 20],
  [32 << 20, 3],
]);

async function measureMedianMs(call, callCount) {
  const durations = [];
  while (durations.length < callCount) {
    const startTime = performance.now();
    await call();
    durations.push(performance.now() - startTime);
  }
  return durations.sort((left, right) => left - right)[callCount >> 1].toFixed(2);
}

const client = new Client();
const namespace = "typescript-latency";
const group = client.group(namespace, "group");
const store = new TiermemStore(client, { namespace });
const session = new TiermemSession("session", client, { namespace });
for (const [size, callCount] of CALL_COUNTS_BY_SIZE) {
  const content = randomBytes(0.75 * size).toString("base64");
  const data = Buffer.from(content);
  const interfaces = {
    Client: [() => group.commit({ puts: { a: data } }), () => group.get("a")],
    TiermemStore: [
      () => store.put(["u"], "a", { content }),
      async () => (await store.get(["u"], "a")).value.content,
    ],
    TiermemSession: [
      () => session.addItems([{ role: "user", content }]),
      async () => (await session.getItems(1))[0].content,
    ],
  };
  for (const [name, [writeValue, readValue]] of Object.entries(interfaces)) {
    const writeMs = await measureMedianMs(writeValue, callCount);
    console.log(
      `${size} B, ${name}: write ${writeMs} ms, read ${await measureMedianMs(readValue, callCount)} ms`,
    );
    assert(String(await readValue()) === content);
  }
}
await client.deleteNamespace(namespace);
