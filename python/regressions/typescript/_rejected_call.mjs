// The user rejects a tool call, and the mock model of the resumed run emits a compaction item.
// In the scenario "wrapper", another writer stores the item "note" while the run is interrupted.
import { Agent, Runner, RunState, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(2);
const NOTE = { role: "user", content: "note" };
const REPLY = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "done" }] };
const getText = (item) => item.encrypted_content ?? item.content?.[0]?.text ?? item.content ?? item.type;
const createSession = () => new TiermemSession(`${scenario}-${mode}`, new Client());

/** Has the five methods of the SDK's `Session` interface. */
class WrapperSession {
  inner = createSession();
  getSessionId = () => this.inner.getSessionId();
  getItems = (limit) => this.inner.getItems(limit);
  addItems = (items) => this.inner.addItems(items);
  popItem = () => this.inner.popItem();
  clearSession = () => this.inner.clearSession();
}

let hasModelSeenNote = false;
const model = {
  async getResponse({ input }) {
    hasModelSeenNote ||= input.some((item) => item.content === NOTE.content);
    const output = input.some((item) => item.type === "function_call_result")
      ? [{ type: "compaction", encrypted_content: "summary" }, REPLY]
      : [{ type: "function_call", callId: "call", name: "book", arguments: "{}" }];
    return { usage: new Usage(), output };
  },
};
const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: true, execute: () => "booked" });
const agent = new Agent({ name: "agent", model, tools: [book] });

/** Each request has its own session object. */
function runTurn(input) {
  const session = scenario === "wrapper" ? new WrapperSession() : createSession();
  return new Runner({ tracingDisabled: true }).run(agent, input, { session });
}

const first = await runTurn("book a flight");
if (scenario === "wrapper") await createSession().addItems([NOTE]);
const state = await RunState.fromString(agent, first.state.toString());
const [interruption] = state.getInterruptions();
if (mode === "control") state.approve(interruption);
else state.reject(interruption);
const outcome = await runTurn(state).then(() => "ok", (error) => error.name);
console.log(JSON.stringify({ outcome, hasModelSeenNote, stored: (await createSession().getItems()).map(getText) }));
