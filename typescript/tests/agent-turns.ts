/** Runs turns of the SDK's runner with a mock model that calls tools and compacts. */

import {
  Agent,
  OutputGuardrailTripwireTriggered,
  Runner,
  RunState,
  setTraceProcessors,
  tool,
  Usage,
} from "@openai/agents-core";
import { createRange } from "./support.js";

export const SEED_COUNT = Number(process.env.TIERMEM_TEST_SEED_COUNT ?? 4);
const PARAMETERS = { type: "object", properties: {}, required: [], additionalProperties: false };

setTraceProcessors([]);

/** Returns the user messages that a model gets from `items`. A summary lists those that it covers. */
export function listMessages(items): string[] {
  const start = items.findLastIndex(({ type }) => type === "compaction");
  return items.slice(Math.max(start, 0)).flatMap((item) => {
    if (item.type === "compaction") return JSON.parse(item.encrypted_content);
    return item.role === "user" ? [item.content] : [];
  });
}

export type Turn = {
  question: string;
  /** For each response with tool calls, the decisions about them. "none" and "handoff" need no approval. */
  decisions?: string[][];
  /** The index of the response that starts with a compaction item. The default is the last. */
  compactionIndex?: number;
  stream?: boolean;
  isLive?: boolean;
  tracingDisabled?: boolean;
  duringModelCall?: () => Promise<unknown>;
  duringApproval?: () => Promise<unknown>;
  duringTool?: (context) => Promise<unknown>;
  isRetried?: boolean;
  /** An output guardrail blocks the first answer, and the run is resumed. */
  isBlocked?: boolean;
  context?: object;
};

export async function runTurn(getSession, turn: Turn): Promise<void> {
  const { question, decisions = [], compactionIndex = decisions.length } = turn;
  let responseCount = 0;
  async function getResponse({ input }) {
    await turn.duringModelCall?.();
    const index = Math.min(responseCount++, decisions.length);
    const content = [{ type: "output_text", text: `answer to ${question}` }];
    const output = decisions[index]?.map((decision, position) => ({
      type: "function_call",
      callId: `${question}/${index}/${position}/${decision}`,
      name: { none: "search", handoff: "transfer_to_expert" }[decision] ?? "book",
      arguments: "{}",
    })) ?? [{ type: "message", role: "assistant", status: "completed", content }];
    const summary = { type: "compaction", encrypted_content: JSON.stringify(listMessages(input)) };
    return {
      usage: new Usage(),
      responseId: `response ${index}`,
      output: index === compactionIndex ? [summary, ...output] : output,
    };
  }
  async function* getStreamedResponse(request) {
    yield { type: "response_done", response: { id: "id", ...(await getResponse(request)) } };
  }
  const execute = async (_, context) => String(await turn.duringTool?.(context));
  const tools = ["search", "book"].map((name) =>
    tool({
      name,
      description: "",
      parameters: PARAMETERS,
      needsApproval: name === "book",
      execute,
    }),
  );
  let checkCount = 0;
  const checkOutput = async () => ({ tripwireTriggered: checkCount++ === 0, outputInfo: {} });
  const model = { getResponse, getStreamedResponse };
  const hasHandoff = decisions.flat().includes("handoff");
  const agent = new Agent({
    name: "agent",
    model,
    tools,
    handoffs: hasHandoff ? [new Agent({ name: "expert", model, tools })] : [],
    outputGuardrails: turn.isBlocked ? [{ name: "review", execute: checkOutput }] : [],
  });
  async function runAgent(input) {
    const runner = new Runner({ tracingDisabled: turn.tracingDisabled ?? true });
    const result = await runner.run(agent, input, {
      session: getSession(),
      stream: turn.stream,
      context: turn.context,
    });
    await result.completed;
    return result;
  }
  let result = await runAgent(question).catch((error) => {
    if (!(error instanceof OutputGuardrailTripwireTriggered)) throw error;
    return runAgent(error.state);
  });
  while (result.interruptions.length > 0) {
    await turn.duringApproval?.();
    // With any session that has transactions, the SDK refuses some serialized states with results.
    const state = turn.isLive
      ? result.state
      : await RunState.fromString(agent, String(result.state)).catch(() => result.state);
    const [interruption] = state.getInterruptions();
    state[interruption.rawItem.callId.split("/").at(-1)](interruption);
    result = await runAgent(state).catch((error) => {
      if (!turn.isRetried) throw error;
      return runAgent(state);
    });
  }
}

export function createRandom(seed: number) {
  let state = seed * 7919 + 1;
  return <Value>(...values: Value[]): Value => {
    state = (state * 48_271) % 2_147_483_647;
    return values[Math.floor(state / 64) % values.length];
  };
}

export function generateTurn(choose, question: string): Turn {
  const decisions = createRange(choose(0, 1, 1, 2)).map(() =>
    createRange(choose(1, 1, 2)).map(() => choose("approve", "reject", "none")),
  );
  return {
    question,
    decisions,
    compactionIndex: choose(-1, 0, decisions.length, decisions.length),
    stream: choose(false, true),
    isLive: choose(false, true),
    tracingDisabled: choose(false, true),
  };
}
