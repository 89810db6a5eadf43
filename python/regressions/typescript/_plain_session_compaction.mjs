// Runs an agent on a plain TiermemSession. Its model compacts after another client has changed the session.
import { Agent, OutputGuardrailTripwireTriggered, Runner, tool, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(2);
const isControl = mode === "control";
const getText = (item) => item.encrypted_content ?? item.content?.[0]?.text ?? item.content ?? item.type;
const createCall = (name, input) => ({ type: "function_call", callId: name, name, arguments: JSON.stringify(input) });
let changeDuringModelCall = async () => {};
let lastInput;
const model = {
  async getResponse({ input }) {
    const inputText = input.map(getText).join(", ");
    lastInput = inputText;
    const text = getText(input.at(-1));
    const content = [{ type: "output_text", text: "reply" }];
    let output = [{ type: "message", role: "assistant", status: "completed", content }];
    if (text === "book") output = [createCall("book", {})];
    if (text === "delegate") {
      await changeDuringModelCall();
      output = [createCall("research", { input: "question" })];
    }
    if (text === "look up") {
      await changeDuringModelCall();
      output = [createCall("search", {})];
    }
    if (text === "function_call_result")
      output = [{ type: "compaction", encrypted_content: `summary(${inputText})` }, ...output];
    return { usage: new Usage(), output };
  },
};
const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: true, execute: () => "booked" });
const runner = new Runner({ tracingDisabled: true });
const plainAgent = new Agent({ name: "agent", model, tools: [book] });
const runTurn = (input, session, agent = plainAgent) => runner.run(agent, input, { session });
const getOutcome = (run) => run.then(() => "ok", (error) => error.name);

const SCENARIOS = {
  async retry(session, changeSession) {
    const { state } = await runTurn("book", session);
    await changeSession();
    state.approve(state.getInterruptions()[0]);
    const outcomes = [await getOutcome(runTurn(state, session))];
    if (!isControl && outcomes[0] !== "ok") outcomes.push(await getOutcome(runTurn(state, session)));
    return outcomes;
  },
  async nested(session, changeSession, createSession) {
    const runOptions = { session: isControl ? createSession() : session };
    const research = plainAgent.asTool({ toolName: "research", toolDescription: "", runOptions });
    changeDuringModelCall = changeSession;
    const agent = new Agent({ name: "coordinator", model, tools: [research] });
    return [await getOutcome(runTurn("delegate", session, agent))];
  },
  async guardrail(session, changeSession) {
    let checkCount = 0;
    const execute = async () => ({ tripwireTriggered: !isControl && checkCount++ === 0, outputInfo: {} });
    const search = tool({ name: "search", description: "", parameters: z.object({}), execute: () => "found" });
    const agent = new Agent({ name: "agent", model, tools: [search], outputGuardrails: [{ name: "review", execute }] });
    changeDuringModelCall = changeSession;
    try {
      await runTurn("look up", session, agent);
      return ["ok"];
    } catch (error) {
      if (!(error instanceof OutputGuardrailTripwireTriggered)) return [error.name];
      return [error.name, await getOutcome(runTurn(error.state, session, agent))];
    }
  },
};
const CHANGES = {
  appended: (session) => runTurn("other turn", session),
  cleared: (session) => session.clearSession(),
};
const results = {};
for (const [change, changeSession] of Object.entries(CHANGES)) {
  const createSession = () => new TiermemSession(`${scenario}-${change}`, new Client());
  const [session, otherSession] = [createSession(), createSession()];
  await runTurn("secret", session);
  const outcomes = await SCENARIOS[scenario](session, () => changeSession(otherSession), createSession);
  await runTurn("next turn", otherSession);
  results[change] = { outcomes, nextInput: lastInput };
}
console.log(JSON.stringify(results));
