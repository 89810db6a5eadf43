// Another writer stores the item "note", which the mock model never receives. The model then emits a
// compaction item, which the SDK stores through a wrapper class.
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, Runner, RunState, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(2);
const hasTrigger = mode !== "control";
const NOTE = { role: "user", content: "note" };
const REPLY = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "done" }] };
const getText = (item) => item.encrypted_content ?? item.content?.[0]?.text ?? item.content ?? item.type;
const createSession = () => new TiermemSession(scenario, new Client());
const otherWriter = createSession();

/** Has the five methods of the SDK's `Session` interface. */
class WrapperSession {
  inner = createSession();
  getSessionId = () => this.inner.getSessionId();
  getItems = (limit) => this.inner.getItems(limit);
  popItem = () => this.inner.popItem();
  clearSession = () => this.inner.clearSession();
  async addItems(items) {
    // The delay stands for other I/O, such as an audit log.
    if (scenario === "polling") await sleep(200);
    await this.inner.addItems(items);
  }
}

let session;
let hasModelSeenNote = false;
const model = {
  async getResponse({ input }) {
    hasModelSeenNote ||= input.some((item) => item.content === NOTE.content);
    const isFirstCall = input.at(-1).type !== "function_call_result";
    if (isFirstCall && ["read", "polling"].includes(scenario)) await otherWriter.addItems([NOTE]);
    if (isFirstCall && scenario === "read" && hasTrigger) await session.getItems();
    const output =
      isFirstCall && scenario !== "polling"
        ? [{ type: "function_call", callId: "call", name: "book", arguments: "{}" }]
        : [{ type: "compaction", encrypted_content: "summary" }, REPLY];
    return { usage: new Usage(), output };
  },
};
const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: true, execute: () => "booked" });
const agent = new Agent({ name: "agent", model, tools: [book] });
const outcomes = [];

/** Each request has its own session object. */
async function runTurn(input) {
  session = new WrapperSession();
  try {
    const result = await new Runner({ tracingDisabled: true }).run(agent, input, { session });
    outcomes.push("ok");
    return result;
  } catch (error) {
    outcomes.push(error.name);
  }
}

async function resumeRun(state) {
  const resumed = scenario === "live" ? state : await RunState.fromString(agent, state.toString());
  for (const interruption of resumed.getInterruptions()) resumed.approve(interruption);
  return await runTurn(resumed);
}

const timer = scenario === "polling" && hasTrigger ? setInterval(() => session.getItems(), 50) : undefined;
const first = await runTurn("book a flight");
clearInterval(timer);
if (scenario === "replace" && hasTrigger) {
  const { items, version } = await otherWriter.getSnapshot();
  await otherWriter.replaceItems([...items, NOTE], { ifVersion: version });
} else if (["retry", "replace", "live"].includes(scenario)) {
  await otherWriter.addItems([NOTE]);
}
if (scenario !== "polling") {
  const result = await resumeRun(first.state);
  if (!result && ["retry", "live"].includes(scenario) && hasTrigger) await resumeRun(first.state);
}
console.log(JSON.stringify({ outcomes, hasModelSeenNote, stored: (await otherWriter.getItems()).map(getText) }));
