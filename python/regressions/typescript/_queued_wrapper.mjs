// Gives the SDK's compaction session a class that wraps a TiermemSession and serializes its calls.
import { OpenAIResponsesCompactionSession } from "@openai/agents-openai";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

const mode = process.argv[2];
const inner = new TiermemSession("chat", new Client());

class QueuedSession {
  #queue = Promise.resolve();
  #runInOrder(task) {
    if (mode === "control") return task();
    const result = this.#queue.then(task);
    this.#queue = result.catch(() => {});
    return result;
  }
  getSessionId = () => inner.getSessionId();
  getItems = (limit) => this.#runInOrder(() => inner.getItems(limit));
  popItem = () => this.#runInOrder(() => inner.popItem());
  clearSession = () => this.#runInOrder(() => inner.clearSession());
  addItems = (items) => this.#runInOrder(() => inner.addItems(items));
}

async function compact({ input }) {
  await new TiermemSession("chat", new Client()).addItems([{ role: "user", content: "turn 2" }]);
  return { output: [{ type: "compaction", encrypted_content: `summary of ${input.length} item` }] };
}
await inner.addItems([{ role: "user", content: "turn 1" }]);
const session = new OpenAIResponsesCompactionSession({
  underlyingSession: new QueuedSession(),
  client: { responses: { compact } },
});
const outcome = await session.runCompaction({ force: true }).then(() => "ok", (error) => error.name);
const stored = (await inner.getItems()).map((item) => item.content ?? item.encrypted_content);
console.log(JSON.stringify({ outcome, stored }));
