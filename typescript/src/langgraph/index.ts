/** A checkpointer and a store for LangGraph.js. They need `@langchain/langgraph-checkpoint`. */

export { TiermemSaver, type TiermemSaverOptions } from "./saver.js";
export { TiermemStore, type TiermemStoreOptions } from "./store.js";
