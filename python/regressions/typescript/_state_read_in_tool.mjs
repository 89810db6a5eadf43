// A node creates a tool that reads the state of the thread, and runs it through a ToolNode.
import { AIMessage } from "@langchain/core/messages";
import { tool } from "@langchain/core/tools";
import { Annotation, DeltaChannel, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";
import { z } from "zod";

const isControl = process.argv[2] === "control";
const State = Annotation.Root({ log: () => new DeltaChannel((log, updates) => log.concat(...updates)) });
const configurable = { thread_id: "thread" };

async function runTurn(checkpointer) {
  async function runTools(_, nodeConfig) {
    async function readState(_, toolConfig) {
      await graph.getState({ ...(isControl ? toolConfig : nodeConfig), configurable });
      return "ok";
    }
    const tools = new ToolNode([tool(readState, { name: "recall", description: "Reads the state", schema: z.object({}) })]);
    const message = new AIMessage({ content: "", tool_calls: [{ name: "recall", args: {}, id: "1" }] });
    const { messages } = await tools.invoke({ messages: [message] }, nodeConfig);
    return { log: [messages[0].content] };
  }
  const graph = new StateGraph(State).addNode("tools", runTools).addEdge(START, "tools").compile({ checkpointer });
  return graph.invoke({ log: ["question"] }, { configurable, durability: "sync" }).then(({ log }) => log, String);
}

const expected = await runTurn(new MemorySaver());
console.log(JSON.stringify({ expected, actual: await runTurn(new TiermemSaver(new Client())) }));
