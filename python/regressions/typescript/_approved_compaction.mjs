// One writer resumes a run after the approval of a tool, and the mock model then emits a compaction item.
import { Agent, Runner, RunState, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const isControl = process.argv[2] === "control";
const getText = (item) => item.encrypted_content ?? item.content?.[0]?.text ?? item.content ?? item.type;
const REPLY = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "done" }] };
const model = {
  async getResponse({ input }) {
    const output =
      input.at(-1).type === "function_call_result"
        ? [{ type: "compaction", encrypted_content: "summary" }, REPLY]
        : [{ type: "function_call", callId: "call", name: "book", arguments: "{}" }];
    return { usage: new Usage(), output };
  },
};
let bookingCount = 0;
const execute = () => `booking ${++bookingCount}`;
const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: !isControl, execute });
const agent = new Agent({ name: "agent", model, tools: [book] });

/** Has the five methods of the SDK's `Session` interface. */
class WrapperSession {
  inner = new TiermemSession("chat", new Client());
  getSessionId = () => this.inner.getSessionId();
  getItems = (limit) => this.inner.getItems(limit);
  addItems = (items) => this.inner.addItems(items);
  popItem = () => this.inner.popItem();
  clearSession = () => this.inner.clearSession();
}

const session = new WrapperSession();
const runTurn = (input) => new Runner({ tracingDisabled: true }).run(agent, input, { session });
const { state, interruptions } = await runTurn("book a flight");
const outcomes = interruptions.length > 0 ? [] : ["ok"];
while (outcomes.length < 3 && outcomes.at(-1) !== "ok") {
  const resumed = await RunState.fromString(agent, state.toString());
  resumed.approve(resumed.getInterruptions()[0]);
  outcomes.push(await runTurn(resumed).then(() => "ok", (error) => error.name));
}
console.log(JSON.stringify({ outcomes, bookingCount, stored: (await session.getItems()).map(getText) }));
