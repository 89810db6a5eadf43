// Runs one scenario of overlapping or successive runs, and prints its errors and the next model input.
import { Agent, Runner, RunState, setTraceProcessors, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(-2);
const isControl = mode === "control";
setTraceProcessors([]);
const client = new Client();
const sessionId = crypto.randomUUID();
const createSession = () => new TiermemSession(sessionId, client);
const runner = new Runner({ tracingDisabled: true });
const errors = [];
const recordError = (error) => errors.push(error.name);

/** Returns the user messages that a model gets from `items`. A summary lists those that it covers. */
function listMessages(items) {
  const start = items.findLastIndex(({ type }) => type === "compaction");
  return items.slice(Math.max(start, 0)).flatMap((item) => {
    if (item.type === "compaction") return JSON.parse(item.encrypted_content);
    return item.role === "user" ? [item.content] : [];
  });
}
const createSummary = (items) => ({ type: "compaction", encrypted_content: JSON.stringify(listMessages(items)) });

/** The model calls one tool of `toolNames` in each response, and then answers. */
function createModel({ toolNames = [], isCompacting = false, beforeAnswer } = {}) {
  const remainingNames = [...toolNames];
  return {
    async getResponse({ input }) {
      const name = remainingNames.shift();
      if (name) return { usage: new Usage(), output: [{ type: "function_call", callId: crypto.randomUUID(), name, arguments: "{}" }] };
      await beforeAnswer?.();
      const answer = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "answer" }] };
      return { usage: new Usage(), output: isCompacting ? [createSummary(input), answer] : [answer] };
    },
  };
}
const createAgent = (modelOptions, options) => new Agent({ name: "agent", model: createModel(modelOptions), ...options });
const createTool = (name, execute, needsApproval = false) => tool({ name, description: "", parameters: z.object({}), execute, needsApproval });

class DelegatingSession {
  constructor(session) {
    this.session = session;
  }
  async getSessionId() {
    return await this.session.getSessionId();
  }
  async getItems(limit) {
    return await this.session.getItems(limit);
  }
  async addItems(items) {
    await this.session.addItems(items);
  }
  async popItem() {
    return await this.session.popItem();
  }
  async clearSession() {
    await this.session.clearSession();
  }
}

/** Replaces a history of 4 or more items with a compaction item, one summary at a time. */
class SummarizingSession extends DelegatingSession {
  async addItems(items) {
    await this.session.addItems(items);
    const stored = await this.session.getItems();
    if (stored.length < 4 || this.isSummarizing) return;
    this.isSummarizing = true;
    await this.awaitSummaryModel();
    await this.session.clearSession();
    await this.session.addItems([createSummary(stored)]);
    this.isSummarizing = false;
  }
}

async function runRejectedTurn(session, question) {
  const agent = createAgent({ toolNames: ["book"], isCompacting: true }, { tools: [createTool("book", () => "booked", true)] });
  const result = await runner.run(agent, question, { session });
  const state = await RunState.fromString(agent, result.state.toString());
  state.reject(state.getInterruptions()[0]);
  await runner.run(agent, state, { session }).catch(recordError);
}

const SCENARIOS = {
  async failedRun() {
    const session = new DelegatingSession(createSession());
    const beforeAnswer = () => Promise.reject(new Error("the model is unavailable"));
    if (!isControl) await runner.run(createAgent({ beforeAnswer }), "failed", { session }).catch(() => {});
    for (let turn = 1; turn <= 8; turn++) await runRejectedTurn(session, `question ${turn}`);
  },
  async summarizingWrapper() {
    const session = new SummarizingSession(createSession());
    // Another request of the application appends a message while the summary model runs.
    const [summaryStart, noteAppend] = [createSignal(), createSignal()];
    const note = summaryStart.promise.then(() => session.addItems([{ role: "user", content: "note" }])).then(noteAppend.resolve);
    session.awaitSummaryModel = () => (summaryStart.resolve(), noteAppend.promise);
    await runner.run(createAgent(), "first", { session });
    if (isControl) await session.addItems(["second", "third"].map((content) => ({ role: "user", content })));
    else await runner.run(createAgent(), "second", { session });
    await note;
  },
  async parallelRuns() {
    const session = createSession();
    const [secondStart, firstEnd] = [createSignal(), createSignal()];
    // In the control, the first run does not compact.
    const agents = [
      createAgent({ isCompacting: !isControl, beforeAnswer: () => secondStart.promise }, { name: "flights" }),
      createAgent({ isCompacting: true, beforeAnswer: () => (secondStart.resolve(), firstEnd.promise) }, { name: "hotels" }),
    ];
    const customOutputExtractor = (result) => (firstEnd.resolve(), result.finalOutput);
    const tools = agents.map((agent) => agent.asTool({ toolName: agent.name, toolDescription: "", runOptions: { session }, customOutputExtractor }));
    const calls = agents.map(({ name }) => ({ type: "function_call", callId: name, name, arguments: JSON.stringify({ input: name }) }));
    const responses = [{ usage: new Usage(), output: calls }];
    const model = { getResponse: async (request) => responses.pop() ?? (await createModel().getResponse(request)) };
    await runner.run(new Agent({ name: "agent", model, tools }), "question", { session }).catch(recordError);
  },
  async backgroundRun() {
    const session = createSession();
    const [nestedStart, outerEnd] = [createSignal(), createSignal()];
    let nestedRun;
    async function execute(_, context) {
      const beforeAnswer = () => (nestedStart.resolve(), outerEnd.promise);
      nestedRun = runner.run(createAgent({ isCompacting: true, beforeAnswer }), "nested", { context, session }).catch(recordError);
      await nestedStart.promise;
      return "started";
    }
    const toolNames = isControl ? ["start"] : ["start", "transfer_to_expert"];
    const handoffs = [createAgent({ isCompacting: true }, { name: "expert" })];
    await runner.run(createAgent(), "first", { session });
    await runner.run(createAgent({ toolNames, isCompacting: true }, { tools: [createTool("start", execute)], handoffs }), "second", { session });
    outerEnd.resolve();
    await nestedRun;
  },
};

function createSignal() {
  const signal = {};
  signal.promise = new Promise((resolve) => {
    signal.resolve = resolve;
  });
  return signal;
}

await SCENARIOS[scenario]();
console.log(JSON.stringify({ errors, messages: listMessages(await createSession().getItems()) }));
