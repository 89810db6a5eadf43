// A LangGraph agent whose thread and memories outlive the process. It needs no API key.

import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { Client } from "tiermem";
import { TiermemSaver, TiermemStore } from "tiermem/langgraph";

async function answerQuestion({ messages }, { store }) {
  const memories = await store.search(["bela", "memories"], { filter: { topic: "travel" } });
  const question = messages.at(-1);
  await store.put(["bela", "memories"], question.id, { text: question.text, topic: "travel" });
  const content = `The thread has ${messages.length + 1} messages and ${memories.length} memories.`;
  return { messages: [{ role: "assistant", content }] };
}

const client = new Client();
const agent = new StateGraph(MessagesAnnotation)
  .addNode("answer", answerQuestion)
  .addEdge(START, "answer")
  .compile({ checkpointer: new TiermemSaver(client), store: new TiermemStore(client) });

const { messages } = await agent.invoke(
  { messages: ["I prefer a window seat."] },
  { configurable: { thread_id: "trip-planning" } },
);
console.log(messages.at(-1).text);
