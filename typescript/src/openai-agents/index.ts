/** Sessions for the OpenAI Agents SDK. They need `@openai/agents-core`. */

export { TiermemCompactionSession, type TiermemCompactionSessionOptions } from "./compaction.js";
export { TiermemSession, type TiermemSessionOptions } from "./session.js";
