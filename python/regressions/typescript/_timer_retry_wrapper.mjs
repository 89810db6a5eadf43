// A wrapper repeats its failed writes from a timer. Two overlapping runs compact, so the append of the
// slower one is refused. After the second attempt of that append, another object changes the history.
import { Agent, Runner, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

const [change, mode] = process.argv.slice(2);
const MAX_ATTEMPT_COUNT = 3;
const BACKOFF_MS = 100;
const REPLY = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "done" }] };
const client = new Client();
const createSession = () => new TiermemSession(`${change}-${mode}`, client);
const isRetryable = (error, attemptCount) =>
  attemptCount < MAX_ATTEMPT_COUNT && ["ConflictError", "UnavailableError"].includes(error.name);

/** Returns the user messages that a model gets from `items`. A summary lists those that it covers. */
function listMessages(items) {
  const start = items.findLastIndex(({ type }) => type === "compaction");
  return items.slice(Math.max(start, 0)).flatMap((item) => {
    if (item.type === "compaction") return JSON.parse(item.encrypted_content);
    return item.role === "user" ? [item.content] : [];
  });
}

/** The call stack of a repeated attempt lacks the caller. */
function retryFromTimer(call) {
  return new Promise((resolve, reject) => {
    const runAttempt = (attemptCount) =>
      call(attemptCount).then(resolve, (error) =>
        isRetryable(error, attemptCount) ? setTimeout(runAttempt, BACKOFF_MS, attemptCount + 1) : reject(error),
      );
    runAttempt(1);
  });
}

async function retryInLoop(call) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await call(attemptCount);
    } catch (error) {
      if (!isRetryable(error, attemptCount)) throw error;
      await new Promise((resolve) => setTimeout(resolve, BACKOFF_MS));
    }
  }
}

let isChangeAcknowledged = false;
async function changeHistory() {
  if (isChangeAcknowledged) return;
  const session = createSession();
  await (change === "clear" ? session.clearSession() : session.addItems([{ role: "user", content: "concurrent" }]));
  isChangeAcknowledged = true;
}

const retryCall = mode === "control" ? retryInLoop : retryFromTimer;
const inner = createSession();
const wrapper = {
  getSessionId: () => inner.getSessionId(),
  getItems: (limit) => inner.getItems(limit),
  popItem: () => inner.popItem(),
  clearSession: () => retryCall(() => inner.clearSession()),
  // `finally` only schedules the other writer, which does not use the wrapper.
  addItems: (items) =>
    retryCall((attemptCount) => inner.addItems(items).finally(() => attemptCount === 2 && changeHistory())),
};

function runTurn(session, message, duringModelCall) {
  async function getResponse({ input }) {
    await duringModelCall?.();
    const summary = { type: "compaction", encrypted_content: JSON.stringify(listMessages(input)) };
    return { usage: new Usage(), output: [summary, REPLY] };
  }
  const agent = new Agent({ name: "agent", model: { getResponse } });
  return new Runner({ tracingDisabled: true }).run(agent, message, { session });
}

await createSession().addItems([{ role: "user", content: "first" }]);
let reportModelCall, finishModelCall;
const modelCallStart = new Promise((resolve) => (reportModelCall = resolve));
const modelCallEnd = new Promise((resolve) => (finishModelCall = resolve));
const slowRun = runTurn(wrapper, "slow", () => (reportModelCall(), modelCallEnd));
await modelCallStart;
await runTurn(createSession(), "fast");
finishModelCall();
const outcome = await slowRun.then(() => "ok", (error) => error.name);
const items = await createSession().getItems();
console.log(JSON.stringify({ outcome, isChangeAcknowledged, itemCount: items.length, messages: listMessages(items) }));
