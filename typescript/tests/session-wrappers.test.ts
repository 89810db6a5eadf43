/**
 * A model compacts through each kind of wrapper, beside each kind of concurrent change. A call may be
 * refused, but the next model input must have each acknowledged message, and no cleared one.
 */

import { MemorySession, withTraceContext } from "@openai/agents-core";
import { describe, expect, onTestFinished, test } from "vitest";
import { ConflictError } from "../src/index.js";
import { TiermemSession } from "../src/openai-agents/index.js";
import { createRandom, generateTurn, listMessages, runTurn, SEED_COUNT } from "./agent-turns.js";
import { createClient, createNamespace, createRange, createWrapper } from "./support.js";

const FILLER = { role: "system", content: "filler" };
const client = createClient();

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

/** No wrapper removes a user message on its own. */
/** Repeats an append after a conflict, which has had no effect. */
function createRetryingWrapper(session) {
  return {
    ...createDelegatingWrapper(session),
    async addItems(items) {
      if (!(await isAcknowledged(session.addItems(items)))) await session.addItems(items);
    },
  };
}

const WRAPPERS = {
  plain: (session) => session,
  delegating: createDelegatingWrapper,
  trimming: (session) =>
    createTrimmingWrapper(session, (items) => items[0]?.role === "system" && items.slice(1)),
  filtering: (session) =>
    createTrimmingWrapper(session, (items) => items.filter(({ role }) => role !== "system")),
  rewriting: createRewritingWrapper,
  deferring: createDeferringWrapper,
  retrying: createRetryingWrapper,
  queued: (session) => createWrapper(session),
  "queued rewriting": (session) => createWrapper(createRewritingWrapper(session)),
};

const appendMessage = (session, content) => session.addItems([{ role: "user", content }]);
const runPlainTurn = (session, question) =>
  runTurn(() => session, { question, compactionIndex: -1 });
const runCompactingTurn = (session, question) => runTurn(() => session, { question });

/** Leaves the run at its request for an approval. */
const startPendingTurn = (session, question) =>
  new Promise((resolve, reject) => {
    const duringApproval = () => new Promise(() => resolve(null));
    runTurn(() => session, { question, decisions: [["approve"]], duringApproval }).catch(reject);
  });

/** Each step is a function that stores a message, or "clear", and the object that it uses. */
const CHANGES = {
  "an append by another client": [[appendMessage, "otherSession"]],
  "an append to the object": [[appendMessage, "session"]],
  "appends by another client and the wrapper": [
    [appendMessage, "otherSession"],
    [appendMessage, "wrapper"],
  ],
  "a direct run on the object": [[runPlainTurn, "session"]],
  "a run through the wrapper": [[runPlainTurn, "wrapper"]],
  "a run through another wrapper": [[runPlainTurn, "otherWrapper"]],
  "a pending run through another wrapper": [[startPendingTurn, "otherWrapper"]],
  "a compaction through another wrapper": [[runCompactingTurn, "otherWrapper"]],
  "a clear": [["clear", "otherSession"]],
  "a clear and an append to the object": [
    ["clear", "otherSession"],
    [appendMessage, "session"],
  ],
  "a clear and a direct run on the object": [
    ["clear", "otherSession"],
    [runPlainTurn, "session"],
  ],
};

const EARLIER_TURNS = {
  "no earlier run": [appendMessage, "otherSession"],
  "an earlier direct run": [runPlainTurn, "session"],
  "an earlier compaction": [runCompactingTurn, "otherSession"],
};

/** By moment of the change, the hook of the turn and its decisions. */
const MOMENTS = {
  "the model call": ["duringModelCall", []],
  "the model call before an approval": ["duringModelCall", [["approve"]]],
  "the model call before a rejection": ["duringModelCall", [["reject"]]],
  "an approval": ["duringApproval", [["approve"]]],
  "a rejection": ["duringApproval", [["reject"]]],
};

/** Returns false if the session has refused the call. */
async function isAcknowledged(call: Promise<unknown>): Promise<boolean> {
  try {
    await call;
    return true;
  } catch (error) {
    // The SDK reports a refused rollback with an error of its own.
    if (error instanceof ConflictError || error.name === "SessionReconciliationRecoveryError")
      return false;
    throw error;
  }
}

/** Returns the violations of the invariant. */
async function runScenario(wrapSession, steps, earlierTurn, [hook, decisions], isObjectShared) {
  const namespace = createNamespace();
  const createSession = () => new TiermemSession("chat", client, { namespace });
  const session = createSession();
  const targets = {
    session,
    wrapper: wrapSession(session),
    otherSession: createSession(),
    otherWrapper: wrapSession(createSession()),
  };
  let [expected, cleared] = [[] as string[], [] as string[]];
  let messageCount = 0;
  async function runStep([action, targetName]) {
    const message = `message ${messageCount++}`;
    if (action === "clear") {
      await createSession().clearSession();
      [expected, cleared] = [[], [...cleared, ...expected]];
    } else if (await isAcknowledged(action(targets[targetName], message))) expected.push(message);
  }
  await targets.otherSession.addItems(createRange(8).map(() => FILLER));
  await runStep(earlierTurn);
  const pendingSteps = [...steps];
  async function applyChange() {
    for (const step of pendingSteps.splice(0)) await withTraceContext(null, () => runStep(step));
  }
  const firstWrappers = isObjectShared ? [] : [wrapSession(createSession())];
  const turn = { question: "question", decisions, [hook]: applyChange };
  if (await isAcknowledged(runTurn(() => firstWrappers.pop() ?? targets.wrapper, turn)))
    expected.push("question");
  const messages = listMessages(await createSession().getItems());
  return [
    ...pendingSteps.map(() => "the change was not made"),
    ...expected
      .filter((message) => !messages.includes(message))
      .map((message) => `lost ${message}`),
    ...cleared
      .filter((message) => messages.includes(message))
      .map((message) => `restored ${message}`),
  ];
}

const JS_71_QUEUED_CHANGES = [
  "appends by another client and the wrapper",
  "a run through the wrapper",
  "a run through another wrapper",
  "a pending run through another wrapper",
];

/** By wrapper, the changes that JS-71 or JS-72 hides or deletes in some scenarios. */
const EXPECTED_FAILURES = {
  trimming: ["appends by another client and the wrapper"],
  filtering: ["appends by another client and the wrapper"],
  rewriting: ["a pending run through another wrapper"],
  "queued rewriting": JS_71_QUEUED_CHANGES,
};

describe.each(Object.entries(WRAPPERS))(
  "a compaction through a %s session",
  (kind, wrapSession) => {
    async function expectNoViolations(steps) {
      const scenarios = Object.entries(EARLIER_TURNS).flatMap(([earlierName, earlierTurn]) =>
        Object.entries(MOMENTS).flatMap(([momentName, moment]) =>
          (moment[1].length > 0 ? [true, false] : [true]).map(async (isObjectShared) => {
            const name = `${earlierName}, during ${momentName}, isObjectShared=${isObjectShared}`;
            const violations = await runScenario(
              wrapSession,
              steps,
              earlierTurn,
              moment,
              isObjectShared,
            );
            return violations.map((violation) => `${name}: ${violation}`);
          }),
        ),
      );
      expect((await Promise.all(scenarios)).flat()).toEqual([]);
    }

    for (const [change, steps] of Object.entries(CHANGES)) {
      const fails = EXPECTED_FAILURES[kind]?.includes(change) ?? false;
      test(`preserves ${change}`, { fails }, () => expectNoViolations(steps));
    }
  },
);

/** Runs the same turns on a `TiermemSession` and a `MemorySession`, and compares the model inputs. */
async function expectEqualInputs(wrapSession, turns, isObjectShared = true) {
  const namespace = createNamespace();
  const createSession = () => new TiermemSession("chat", client, { namespace });
  const [session, reference] = [createSession(), new MemorySession()];
  const [wrapper, referenceWrapper] = [wrapSession(session), wrapSession(reference)];
  async function readInput(source) {
    const items = await source.getItems();
    return items.slice(
      Math.max(
        items.findLastIndex(({ type }) => type === "compaction"),
        0,
      ),
    );
  }
  for (const target of [createSession(), reference]) await target.addItems([FILLER, FILLER]);
  for (const createTurn of turns) {
    await runTurn(() => referenceWrapper, createTurn(reference));
    const turn = createTurn(session);
    await runTurn(() => (isObjectShared ? wrapper : wrapSession(createSession())), turn);
    expect(await readInput(createSession()), JSON.stringify(turn)).toEqual(
      await readInput(reference),
    );
  }
}

/** Keeps the newest 12 items. */
const createLimitingWrapper = (session) =>
  createTrimmingWrapper(session, (items) => items.length > 12 && items.slice(-12));

function generateTurns(seed: number) {
  const choose = createRandom(seed);
  const turns = createRange(6).map((index) => generateTurn(choose, `question ${index}`));
  return turns.map((turn) => () => turn);
}

describe.each(["plain", "delegating", "deferring", "queued"])(
  "one writer of a %s session",
  (kind) => {
    test.each(createRange(SEED_COUNT))("equals MemorySession (seed %d)", async (seed) => {
      await expectEqualInputs(WRAPPERS[kind], generateTurns(seed), seed % 2 === 0);
    });
  },
);

test.fails.each(["trimming", "filtering", "rewriting", "queued rewriting", "limiting"])(
  "JS-66: one writer of a %s session equals MemorySession",
  async (kind) => {
    const wrappers = { ...WRAPPERS, limiting: createLimitingWrapper };
    await expectEqualInputs(wrappers[kind], generateTurns(0));
  },
);

test("a wrapper that stores a summary again after a read and an append repeats no item", async () => {
  const session = new TiermemSession("chat", client, { namespace: createNamespace() });
  await session.addItems([{ type: "compaction", encrypted_content: JSON.stringify(["question"]) }]);
  const wrapper = WRAPPERS.filtering(session);
  for (const message of ["first", "second"]) {
    await wrapper.getItems();
    await appendMessage(wrapper, message);
  }
  expect(listMessages(await session.getItems())).toEqual(["question", "first", "second"]);
});

describe.each(["delegating", "trimming", "filtering", "rewriting", "deferring"])(
  "the pending call of another run through a %s wrapper",
  (kind) => {
    const runChangedTurn = (steps, moment) =>
      runScenario(WRAPPERS[kind], steps, EARLIER_TURNS["no earlier run"], MOMENTS[moment], true);

    for (const target of ["wrapper", "session"]) {
      // JS-72. Through the other wrappers, JS-66 refuses the compaction.
      const fails = target === "session" || ["delegating", "deferring"].includes(kind);
      test(`is not hidden if it has used the same ${target}`, { fails }, async () => {
        expect(await runChangedTurn([[startPendingTurn, target]], "the model call")).toEqual([]);
      });
    }

    // The calls equal those of the other run, if that resumes after a rejection.
    test.fails("JS-72: does not let a rejected run undo a clear", async () => {
      const steps = [
        ["clear", "otherSession"],
        [startPendingTurn, "otherSession"],
      ];
      expect(await runChangedTurn(steps, "a rejection")).toEqual([]);
    });
  },
);

describe("each compaction after a rejection succeeds through a delegating wrapper", () => {
  async function expectRejectedTurns(runEarlierTurn, earlierMessages: string[]) {
    const session = new TiermemSession("chat", client, { namespace: createNamespace() });
    const wrapper = createDelegatingWrapper(session);
    await runEarlierTurn(wrapper);
    const questions = createRange(4).map((index) => `question ${index}`);
    for (const question of questions)
      await runTurn(() => wrapper, { question, decisions: [["reject"]] });
    expect(listMessages(await session.getItems())).toEqual([...earlierMessages, ...questions]);
  }

  test("after a failed run", async () => {
    const duringModelCall = () => Promise.reject(new Error("injected fault"));
    const runFailingTurn = (wrapper) =>
      expect(runTurn(() => wrapper, { question: "failed", duringModelCall })).rejects.toThrow();
    await expectRejectedTurns(runFailingTurn, []);
  });

  test.fails("JS-75: after an abandoned approval", async () => {
    await expectRejectedTurns((wrapper) => startPendingTurn(wrapper, "abandoned"), ["abandoned"]);
  });
});

test("a new run compacts after the refusal of a run whose view is uncertain", async () => {
  const namespace = createNamespace();
  const createSession = () => new TiermemSession("chat", client, { namespace });
  const [wrapper, otherWrapper] = createRange(2).map(() => WRAPPERS.delegating(createSession()));
  const pendingMessages = ["pending"];
  async function duringModelCall() {
    for (const message of pendingMessages.splice(0))
      await withTraceContext(null, () => startPendingTurn(otherWrapper, message));
  }
  const turn = { question: "refused", decisions: [["reject"]], duringModelCall };
  await expect(runTurn(() => wrapper, turn)).rejects.toThrow(ConflictError);
  await runCompactingTurn(wrapper, "next");
  await runTurn(() => wrapper, { question: "last", decisions: [["reject"]] });
  expect(listMessages(await wrapper.getItems())).toEqual(["pending", "refused", "next", "last"]);
});

test("a summary within the runner's append keeps a message that was appended meanwhile", async () => {
  const session = new TiermemSession("chat", client, { namespace: createNamespace() });
  let hasSummarized = false;
  async function addItems(items) {
    await session.addItems(items);
    const messages = listMessages(await session.getItems());
    if (hasSummarized) return;
    hasSummarized = true;
    await withTraceContext(null, () => appendMessage(wrapper, "note"));
    await session.clearSession();
    await session.addItems([{ type: "compaction", encrypted_content: JSON.stringify(messages) }]);
  }
  const wrapper = { ...createDelegatingWrapper(session), addItems };
  await runPlainTurn(wrapper, "question");
  expect(listMessages(await session.getItems())).toEqual(["question", "note"]);
});

test("the application can trim the items before a summary while a run awaits an approval", async () => {
  const session = new TiermemSession("chat", client, { namespace: createNamespace() });
  const wrapper = createDelegatingWrapper(session);
  await appendMessage(wrapper, "first");
  await runCompactingTurn(wrapper, "second");
  async function duringApproval() {
    const items = await wrapper.getItems();
    await wrapper.clearSession();
    await wrapper.addItems(items.slice(1));
  }
  await runTurn(() => wrapper, { question: "third", decisions: [["approve"]], duringApproval });
  expect(listMessages(await session.getItems())).toEqual(["first", "second", "third"]);
});

test.fails("JS-66: a failed append of a trimming wrapper after the summary keeps the history", async () => {
  const session = new TiermemSession("chat", client, { namespace: createNamespace() });
  await appendMessage(session, "first");
  let appendCount = 0;
  async function addItems(items) {
    if (++appendCount === 2) throw new Error("injected fault");
    await session.addItems(items);
  }
  const wrapper = WRAPPERS.filtering({ ...createDelegatingWrapper(session), addItems });
  await expect(runCompactingTurn(wrapper, "question")).rejects.toThrow();
  expect(appendCount).toBe(3);
  expect(listMessages(await session.getItems())).toEqual(["first"]);
});

test("a trim after the summary deletes no item that its read lacks", async () => {
  const namespace = createNamespace();
  const createSession = () => new TiermemSession("chat", client, { namespace });
  const session = createSession();
  let clearCount = 0;
  async function clearSession() {
    if (++clearCount === 2) await appendMessage(createSession(), "note");
    await session.clearSession();
  }
  const wrapper = WRAPPERS.filtering({ ...createDelegatingWrapper(session), clearSession });
  await isAcknowledged(runCompactingTurn(wrapper, "question"));
  expect(listMessages(await session.getItems())).toEqual(["question", "note"]);
});

describe("with a bundled SDK", () => {
  /** Until the test ends, call stacks have the result of `formatFrame` for each frame. */
  function replaceFrames(formatFrame: (frame: string) => string) {
    const { prepareStackTrace } = Error;
    Error.prepareStackTrace = (_, frames) => frames.map(String).map(formatFrame).join("\n");
    onTestFinished(() => {
      Error.prepareStackTrace = prepareStackTrace;
    });
  }
  const removePath = (frame: string) => frame.replaceAll("agents-core", "bundle");

  function createResetTurn(session) {
    async function duringTool() {
      await session.getItems();
      await session.clearSession();
    }
    return { question: "question", decisions: [["none"]], compactionIndex: -1, duringTool };
  }

  test.fails("JS-65: a tool can read and clear the history", async () => {
    replaceFrames(removePath);
    await expectEqualInputs(WRAPPERS.plain, [createResetTurn]);
  });

  test.fails("JS-65: a wrapper can trim the history", async () => {
    replaceFrames(removePath);
    const turns = [-1, 0].map((compactionIndex) => () => ({
      question: "question",
      compactionIndex,
    }));
    await expectEqualInputs(WRAPPERS.filtering, turns);
  });

  // The calls equal those of a run that resumes behind a queue, after a rejection and a clear.
  test.fails("JS-65: a tool can read and clear the history if the bundle is minified", async () => {
    replaceFrames((frame) => (frame.includes("agents-core") ? "minified" : frame));
    await expectEqualInputs(WRAPPERS.plain, [createResetTurn]);
  });
});

test("a rollback whose clear is repeated from a timer deletes no message", async () => {
  const namespace = createNamespace();
  const createSession = () => new TiermemSession("chat", client, { namespace });
  const session = createSession();
  const wrapper = {
    ...createDelegatingWrapper(session),
    // The SDK rolls back only if the history has changed since its last read.
    async addItems(items) {
      await appendMessage(createSession(), "early");
      await session.addItems(items);
    },
    async clearSession() {
      if (await isAcknowledged(session.clearSession())) return;
      await appendMessage(createSession(), "concurrent");
      await new Promise((resolve, reject) =>
        setTimeout(() => session.clearSession().then(resolve, reject)),
      );
    },
  };
  await appendMessage(createSession(), "first");
  const duringModelCall = () =>
    withTraceContext(null, () => runCompactingTurn(createSession(), "fast"));
  const turn = runTurn(() => wrapper, { question: "slow", duringModelCall });
  expect(await isAcknowledged(turn)).toBe(false);
  const messages = listMessages(await createSession().getItems());
  expect(messages).toEqual(["first", "fast", "early", "concurrent"]);
});
