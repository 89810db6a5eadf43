// Runs an agent whose mock model emits a compaction item, while another client changes the session.
import { Agent, Runner, RunState, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(2);
const isControl = mode === "control";
const getText = (item) => item.encrypted_content ?? item.content?.[0]?.text ?? item.content ?? item.type;
const createReply = (text) => ({
  type: "message",
  role: "assistant",
  status: "completed",
  content: [{ type: "output_text", text }],
});
let changeDuringModelCall = async () => {};
let lastInput;
const model = {
  async getResponse({ input }) {
    lastInput = input.map(getText).join(", ");
    const text = getText(input.at(-1));
    let output = [createReply("reply")];
    if (text === "book") output = [{ type: "function_call", callId: "call", name: "book", arguments: "{}" }];
    if (text === "compact" || text === "function_call_result") {
      const compaction = { type: "compaction", encrypted_content: `summary(${lastInput})` };
      await changeDuringModelCall();
      output = [compaction, ...output];
    }
    return { usage: new Usage(), output };
  },
};
const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: true, execute: () => "booked" });
const agent = new Agent({ name: "agent", model, tools: [book] });
const runTurn = (input, session) => new Runner({ tracingDisabled: true }).run(agent, input, { session });

/** Has the five methods of the SDK's `Session` interface. */
class WrapperSession {
  constructor(inner) {
    this.inner = inner;
  }
  getSessionId = () => this.inner.getSessionId();
  getItems = (limit) => this.inner.getItems(limit);
  addItems = (items) => this.inner.addItems(items);
  popItem = () => this.inner.popItem();
  clearSession = () => this.inner.clearSession();
}

/** Overrides `addItems` with its signature in 95fe88a6. */
class CountingSession extends TiermemSession {
  itemCount = 0;
  async addItems(items) {
    await super.addItems(items);
    this.itemCount += items.length;
  }
}

function createSession(name) {
  if (isControl || scenario === "approval") return new TiermemSession(name, new Client());
  if (scenario === "subclass") return new CountingSession(name, new Client());
  return new WrapperSession(new TiermemSession(name, new Client()));
}

const CHANGES = {
  appended: (session) => runTurn("other turn", session),
  cleared: (session) => session.clearSession(),
};
const results = {};
for (const [change, changeSession] of Object.entries(CHANGES)) {
  const session = createSession(`${scenario}-${change}`);
  const otherSession = new TiermemSession(`${scenario}-${change}`, new Client());
  await runTurn("secret", session);
  let input = "compact";
  changeDuringModelCall = () => changeSession(otherSession);
  if (scenario === "approval") {
    const { state } = await runTurn("book", session);
    input = await RunState.fromString(agent, state.toString());
    input.approve(input.getInterruptions()[0]);
    if (!isControl) {
      await changeSession(otherSession);
      changeDuringModelCall = async () => {};
    }
  }
  const outcome = await runTurn(input, session).then(() => "ok", (error) => error.name);
  const stored = (await otherSession.getItems()).map(getText).join(", ");
  await runTurn("next turn", otherSession);
  results[change] = { outcome, stored, nextInput: lastInput };
}
console.log(JSON.stringify(results));
