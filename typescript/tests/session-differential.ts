/**
 * Runs equal random calls on a `TiermemSession` and on the SDK's `MemorySession`, through wrappers
 * that pass no run context. It imports no test framework, so it also runs as a minified bundle.
 */

import assert from "node:assert";
import { MemorySession } from "@openai/agents-core";
import { OpenAIResponsesCompactionSession } from "@openai/agents-openai";
import { TiermemSession } from "../src/openai-agents/index.js";
import { createRandom, generateTurn, listMessages, runTurn } from "./agent-turns.js";
import { createClient, createNamespace, createRange, createWrapper } from "./support.js";

const createDelegatingWrapper = (session) => createWrapper(session, { isQueued: false });

/** After each append, stores the result of `trimItems` in place of the history, if there is one. */
function createTrimmingWrapper(session, trimItems) {
  return {
    ...createDelegatingWrapper(session),
    async addItems(items) {
      await session.addItems(items);
      const kept = trimItems(await session.getItems());
      if (!kept) return;
      await session.clearSession();
      await session.addItems(kept);
    },
  };
}

function createRewritingWrapper(session) {
  return {
    ...createDelegatingWrapper(session),
    async addItems(items) {
      const stored = await session.getItems();
      await session.clearSession();
      await session.addItems([...stored, ...items]);
    },
  };
}

/** Applies a clear with the next append. */
function createDeferringWrapper(session) {
  let isClearPending = false;
  return {
    ...createDelegatingWrapper(session),
    getItems: async (limit) => (isClearPending ? [] : await session.getItems(limit)),
    async clearSession() {
      isClearPending = true;
    },
    async addItems(items) {
      const needsClear = isClearPending;
      isClearPending = false;
      if (needsClear) await session.clearSession();
      await session.addItems(items);
    },
  };
}

function createCompactingWrapper(underlyingSession, duringCompaction) {
  async function compact({ input }) {
    await duringCompaction();
    const summary = { type: "compaction", encrypted_content: JSON.stringify(listMessages(input)) };
    return { output: [summary] };
  }
  return new OpenAIResponsesCompactionSession({
    underlyingSession,
    client: { responses: { compact } },
    compactionMode: "input",
    shouldTriggerCompaction: ({ sessionItems }) => sessionItems.length > 3,
  });
}

export const WRAPPERS = {
  delegating: createDelegatingWrapper,
  queued: (session) => createWrapper(session),
  trimming: (session) =>
    createTrimmingWrapper(session, (items) => items.filter(({ role }) => role !== "system")),
  rewriting: createRewritingWrapper,
  deferring: createDeferringWrapper,
  compacting: createCompactingWrapper,
  "queued compacting": (session, change) => createCompactingWrapper(createWrapper(session), change),
};

/** Returns the result of each call and turn, and all items that the session has received. */
async function recordCalls(session, kind: string, seed: number) {
  const [choose, results, addedItems] = [createRandom(seed), [] as unknown[], [] as unknown[]];
  const addItems = session.addItems.bind(session);
  session.addItems = (items) => {
    addedItems.push(...structuredClone(items));
    return addItems(items);
  };
  async function callDirectly() {
    const item = { role: choose("user", "system"), content: `note ${results.length}` };
    const [method, argument] = choose(
      ["getItems", undefined],
      ["getItems", choose(0, 1, 3)],
      ["addItems", [item]],
      ["addItems", [item, { type: "compaction", encrypted_content: "[]" }]],
      choose(["popItem"], ["popItem"], ["clearSession"]),
    );
    results.push([method, await session[method](argument)]);
  }
  const callSometimes = () => choose(callDirectly, async () => {})();
  const wrapper = WRAPPERS[kind](session, callSometimes);
  for (const index of createRange(6)) {
    const turn = generateTurn(choose, `question ${index}`);
    const changes = { duringModelCall: callSometimes, duringApproval: callSometimes };
    results.push(await runTurn(() => wrapper, { ...turn, ...changes }).catch(String));
    if (choose(false, true)) await wrapper.runCompaction?.({ force: true }).catch(String);
    results.push(await session.getItems());
    await callDirectly();
  }
  return JSON.parse(JSON.stringify({ results, addedItems }));
}

/** Also checks that no call has destroyed an item. */
export async function compareSessions(kind: string, seed: number): Promise<void> {
  const client = createClient();
  const session = new TiermemSession("chat", client, { namespace: createNamespace() });
  const expected = await recordCalls(new MemorySession(), kind, seed);
  assert.deepStrictEqual(await recordCalls(session, kind, seed), expected);
  await session.restoreItems();
  assert.deepStrictEqual(await session.getItems(), expected.addedItems);
  await client.close();
}
