// Runs one scenario with a single writer, on a MemorySession and on a TiermemSession.
import { cpSync } from "node:fs";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";
import { z } from "zod";

const [scenario, mode] = process.argv.slice(2);
const isControl = mode === "control";
// As in a bundle, no call stack has the package name if the SDK runs from a copy.
const isBundled = scenario.startsWith("bundled") && !isControl;
if (isBundled) cpSync("node_modules/@openai/agents-core/", "bundle", { recursive: true, dereference: true });
const { Agent, MemorySession, Runner, tool, Usage } = await import(isBundled ? "./bundle/dist/index.mjs" : "@openai/agents-core");
const getText = (item) => item.encrypted_content ?? item.content?.[0]?.text ?? item.content ?? item.output?.text ?? item.type;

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

/** Keeps the newest 4 items once the history has more than 5. */
class TrimmingSession extends DelegatingSession {
  async addItems(items) {
    await this.session.addItems(items);
    const stored = await this.session.getItems();
    if (stored.length <= 5) return;
    await this.session.clearSession();
    await this.session.addItems(stored.slice(-4));
  }
}

/** Returns the errors of the turns, and the model input of one further turn. */
async function runTurns(session, questions, createTools = () => []) {
  let nextInput;
  const model = {
    async getResponse({ input }) {
      nextInput = input.map(getText);
      const question = nextInput.at(-1);
      const content = [{ type: "output_text", text: `reply to ${question}` }];
      let output = [{ type: "message", role: "assistant", status: "completed", content }];
      if (question.endsWith("compact")) output.unshift({ type: "compaction", encrypted_content: "summary" });
      if (question === "forget") output = [{ type: "function_call", callId: "call", name: "forget", arguments: "{}" }];
      if (question === "delegate") output = [{ type: "function_call", callId: "call", name: "delegate", arguments: '{"input":"compact"}' }];
      return { usage: new Usage(), output };
    },
  };
  const agent = new Agent({ name: "agent", model, tools: createTools(model) });
  const errors = [];
  const runner = new Runner({ tracingDisabled: true });
  for (const question of [...questions, "next"])
    await runner.run(agent, question, { session }).catch((error) => errors.push(`${error.name}: ${error.message}`));
  return { errors, nextInput };
}

const SCENARIOS = {
  trimmedCompaction: (session) => runTurns(new TrimmingSession(session), ["first", "second", isControl ? "third" : "compact"]),
  bundledTrimming: (session) => runTurns(new TrimmingSession(session), ["first", "second", "third"]),
  bundledReset(session) {
    async function execute() {
      const items = await session.getItems();
      await session.clearSession();
      return `deleted ${items.length} items`;
    }
    const forget = tool({ name: "forget", description: "", parameters: z.object({}), execute });
    return runTurns(session, ["secret", "forget"], () => [forget]);
  },
  nestedCompaction(session) {
    const options = { toolName: "delegate", toolDescription: "", runOptions: isControl ? {} : { session } };
    return runTurns(session, ["first", "delegate"], (model) => [new Agent({ name: "nested", model }).asTool(options)]);
  },
};
const expected = await SCENARIOS[scenario](new MemorySession());
const actual = await SCENARIOS[scenario](new TiermemSession("chat", new Client()));
console.log(JSON.stringify({ expected, actual }));
