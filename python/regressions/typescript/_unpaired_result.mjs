// One wrapper object stores a tool result without its call. The model of a later run compacts.
import { Agent, Runner, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

const CALL = { type: "function_call", callId: "call", name: "book", arguments: "{}" };
const RESULT = { type: "function_call_result", callId: "call", name: "book", status: "completed", output: "booked" };
const REPLY = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "done" }] };
const inner = new TiermemSession("session", new Client());
const session = {
  getSessionId: () => inner.getSessionId(),
  getItems: (limit) => inner.getItems(limit),
  addItems: (items) => inner.addItems(items),
  popItem: () => inner.popItem(),
  clearSession: () => inner.clearSession(),
};
const output = [{ type: "compaction", encrypted_content: "summary" }, REPLY];
const agent = new Agent({ name: "agent", model: { getResponse: async () => ({ usage: new Usage(), output }) } });

await session.addItems(process.argv[2] === "control" ? [CALL, RESULT] : [RESULT]);
const run = new Runner({ tracingDisabled: true }).run(agent, "hello", { session });
console.log(JSON.stringify(await run.then(() => "ok", (error) => error.name)));
