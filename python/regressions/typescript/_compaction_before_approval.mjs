// Runs an agent with one writer. The session compacts while a tool call awaits its approval, and the model afterwards.
import { Agent, MemorySession, Runner, tool, Usage } from "@openai/agents-core";
import { OpenAIResponsesCompactionSession } from "@openai/agents-openai";
import { Client } from "tiermem";
import { TiermemCompactionSession } from "tiermem/openai-agents";
import { z } from "zod";

const isControl = process.argv[2] === "control";
const model = {
  async getResponse({ input }) {
    const content = [{ type: "output_text", text: "confirmation" }];
    const output =
      input.at(-1).type === "function_call_result"
        ? [
            { type: "compaction", encrypted_content: "model summary" },
            { type: "message", role: "assistant", status: "completed", content },
          ]
        : [{ type: "function_call", callId: "call", name: "book", arguments: "{}" }];
    return { usage: new Usage(), output, responseId: `response-${input.length}` };
  },
};
const book = tool({ name: "book", description: "", parameters: z.object({}), needsApproval: true, execute: () => "booked" });
const agent = new Agent({ name: "agent", model, tools: [book] });
const compact = async () => ({ output: [{ type: "compaction", encrypted_content: "session summary" }] });
const createCompactor = (underlyingSession) =>
  new OpenAIResponsesCompactionSession({
    underlyingSession,
    client: { responses: { compact } },
    shouldTriggerCompaction: ({ sessionItems }) => !isControl && sessionItems.at(-1).type === "function_call",
  });

async function runApprovedTurn(session) {
  const runner = new Runner({ tracingDisabled: true });
  const { state } = await runner.run(agent, "book", { session });
  state.approve(state.getInterruptions()[0]);
  const outcome = await runner.run(agent, state, { session }).then(() => "ok", (error) => error.name);
  const stored = (await session.getItems()).map((item) => item.encrypted_content ?? item.role ?? item.type);
  return { outcome, stored };
}

const reference = await runApprovedTurn(createCompactor(new MemorySession()));
const actual = await runApprovedTurn(new TiermemCompactionSession("chat", new Client(), { createCompactor }));
console.log(JSON.stringify({ reference, actual }));
