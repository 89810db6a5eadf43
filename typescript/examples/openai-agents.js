// An agent of the OpenAI Agents SDK whose history outlives the process. It needs no API key.

import { Agent, Runner, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

const scriptedModel = {
  async getResponse({ input }) {
    const text = `This is question ${input.filter((item) => item.role === "user").length}.`;
    const content = [{ type: "output_text", text }];
    return {
      usage: new Usage(),
      output: [{ type: "message", role: "assistant", status: "completed", content }],
    };
  },
};

const agent = new Agent({ name: "assistant", model: scriptedModel });
const session = new TiermemSession("trip-planning", new Client());
const result = await new Runner({ tracingDisabled: true }).run(agent, "Where to in May?", {
  session,
});
console.log(result.finalOutput);
