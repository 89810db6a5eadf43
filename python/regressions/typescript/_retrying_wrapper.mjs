// Two overlapping runs await approvals. The user rejects the call that was stored first, and the mock
// model of that run compacts. In the scenario "clear", one run awaits its approval during a clear.
import { Agent, Runner, RunState, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(2);
const MAX_ATTEMPT_COUNT = mode === "control" ? 1 : 2;
const REPLY = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "done" }] };
const client = new Client();
const createSession = () => new TiermemSession(`${scenario}-${mode}`, client);
const retriedErrors = [];

/** Returns the user messages that a model gets from `items`. A summary lists those that it covers. */
function listMessages(items) {
  const start = items.findLastIndex(({ type }) => type === "compaction");
  return items.slice(Math.max(start, 0)).flatMap((item) => {
    if (item.type === "compaction") return JSON.parse(item.encrypted_content);
    return item.role === "user" ? [item.content] : [];
  });
}

/** Repeats an append after an error that guarantees that it had no effect. */
class RetryingSession {
  inner = createSession();
  getSessionId = () => this.inner.getSessionId();
  getItems = (limit) => this.inner.getItems(limit);
  popItem = () => this.inner.popItem();
  clearSession = () => this.inner.clearSession();

  async addItems(items) {
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await this.inner.addItems(items);
      } catch (error) {
        const isRetryable = ["ConflictError", "UnavailableError"].includes(error.name);
        if (!isRetryable || attemptCount === MAX_ATTEMPT_COUNT) throw error;
        retriedErrors.push(error.name);
      }
    }
  }
}

function createAgent(callId, duringModelCall = async () => {}) {
  async function getResponse({ input }) {
    await duringModelCall();
    const output = input.some((item) => item.type === "function_call_result")
      ? [{ type: "compaction", encrypted_content: JSON.stringify(listMessages(input)) }, REPLY]
      : [{ type: "function_call", callId, name: "book", arguments: "{}" }];
    return { usage: new Usage(), output };
  }
  const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: true, execute: () => "booked" });
  return new Agent({ name: "agent", model: { getResponse }, tools: [book] });
}

/** Each request has its own session object. */
const runTurn = (agent, input) =>
  new Runner({ tracingDisabled: true }).run(agent, input, { session: new RetryingSession() });

const agent = createAgent("flight call");
let flightResult;
if (scenario === "clear") {
  flightResult = await runTurn(agent, "flight");
  await createSession().clearSession();
} else {
  let reportModelCall, finishModelCall;
  const modelCallStart = new Promise((resolve) => (reportModelCall = resolve));
  const modelCallEnd = new Promise((resolve) => (finishModelCall = resolve));
  const slowAgent = createAgent("hotel call", () => (reportModelCall(), modelCallEnd));
  const hotelRun = runTurn(slowAgent, "hotel");
  await modelCallStart;
  flightResult = await runTurn(agent, "flight");
  finishModelCall();
  await hotelRun;
}
const before = listMessages(await createSession().getItems());
const state = await RunState.fromString(agent, flightResult.state.toString());
state.reject(state.getInterruptions()[0]);
const outcome = await runTurn(agent, state).then(() => "ok", (error) => error.name);
const after = listMessages(await createSession().getItems());
console.log(JSON.stringify({ outcome, retriedErrors, before, after }));
