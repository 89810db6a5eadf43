// A model compacts through a wrapper without acceptsRunContext, while a second writer adds a message.
import { Agent, Runner, RunState, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(2);
const isControl = mode === "control";
const METHODS = ["getSessionId", "getItems", "addItems", "popItem", "clearSession"];
const createSession = () => new TiermemSession(`${scenario}-${mode}`, new Client());
const errors = [];

/** Returns the user messages in a model input. A summary lists those that it covers. */
function listMessages(items) {
  const start = items.findLastIndex(({ type }) => type === "compaction");
  return items.slice(Math.max(start, 0)).flatMap((item) => {
    if (item.type === "compaction") return JSON.parse(item.encrypted_content);
    return item.role === "user" ? [item.content] : [];
  });
}

function createAgent(duringModelCall) {
  async function getResponse({ input }) {
    await duringModelCall?.();
    const { content: question, type } = input.at(-1);
    const content = [{ type: "output_text", text: "reply" }];
    let output = [{ type: "message", role: "assistant", status: "completed", content }];
    if (question === "book") output = [{ type: "function_call", callId: "call", name: "book", arguments: "{}" }];
    if (question === "compact" || type === "function_call_result")
      output.unshift({ type: "compaction", encrypted_content: JSON.stringify(listMessages(input)) });
    return { usage: new Usage(), output };
  }
  const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: true, execute: () => "booked" });
  return new Agent({ name: "agent", model: { getResponse }, tools: [book] });
}

function runTurn(session, input, agent = createAgent()) {
  return new Runner({ tracingDisabled: true }).run(agent, input, { session }).catch((error) => {
    if (error.name !== "ConflictError") throw error;
    errors.push(error.name);
  });
}

function createDelegatingWrapper(session) {
  return Object.fromEntries(METHODS.map((method) => [method, async (...parameters) => await session[method](...parameters)]));
}

function createQueuedWrapper(session) {
  let queue = Promise.resolve();
  const enqueueCall = (method, parameters) => {
    const result = queue.then(() => session[method](...parameters));
    queue = result.catch(() => {});
    return result;
  };
  return Object.fromEntries(METHODS.map((method) => [method, (...parameters) => enqueueCall(method, parameters)]));
}

/** As in session-runs.test.ts, "if addItems rewrites". */
function createRewritingWrapper(session) {
  return {
    ...createDelegatingWrapper(session),
    async addItems(items) {
      const stored = await session.getItems();
      await session.clearSession();
      await session.addItems([...stored, ...items]);
    },
  };
}

/** Applies a clear with the next append. */
function createDeferringWrapper(session) {
  let isClearPending = false;
  return {
    ...createDelegatingWrapper(session),
    getItems: async (limit) => (isClearPending ? [] : await session.getItems(limit)),
    async clearSession() {
      isClearPending = true;
    },
    async addItems(items) {
      const needsClear = isClearPending;
      isClearPending = false;
      if (needsClear) await session.clearSession();
      await session.addItems(items);
    },
  };
}

const SCENARIOS = {
  async directThenQueued() {
    const session = createSession();
    const wrapper = createQueuedWrapper(session);
    await runTurn(isControl ? wrapper : session, "first");
    async function addNotes() {
      await createSession().addItems([{ role: "user", content: "note of another client" }]);
      await wrapper.addItems([{ role: "user", content: "note" }]);
    }
    await runTurn(wrapper, "compact", createAgent(addNotes));
  },
  async rewrittenCall() {
    const createWrapper = () => (isControl ? createDelegatingWrapper : createRewritingWrapper)(createSession());
    const agent = createAgent();
    const result = await runTurn(createWrapper(), "book", agent);
    await runTurn(createWrapper(), "note");
    const state = await RunState.fromString(agent, String(result.state));
    state.approve(state.getInterruptions()[0]);
    await runTurn(createWrapper(), state, agent);
  },
  async deferredClear() {
    const wrapper = (isControl ? createDelegatingWrapper : createDeferringWrapper)(createSession());
    await runTurn(wrapper, "first");
    await runTurn(wrapper, "compact", createAgent(() => runTurn(wrapper, "note")));
  },
};
await SCENARIOS[scenario]();
const items = await createSession().getItems();
const stored = items.filter(({ role }) => role === "user").map(({ content }) => content);
console.log(JSON.stringify({ errors, stored, modelInput: listMessages(items) }));
