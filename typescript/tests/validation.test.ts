import { deltaChannelHistoryTests, validate } from "@langchain/langgraph-checkpoint-validation";
import { TiermemSaver } from "../src/langgraph/index.js";
import { createClient, createNamespace } from "./support.js";

const client = createClient();
const initializer = {
  checkpointerName: "tiermem",
  createCheckpointer: () => new TiermemSaver(client, { namespace: createNamespace() }),
};

validate(initializer);
deltaChannelHistoryTests(initializer);
