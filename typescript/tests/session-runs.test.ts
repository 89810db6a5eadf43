/** Runs the SDK's runner on a session, directly and through wrappers, with a model that compacts. */

import { MemorySession, RunContext, withTraceContext } from "@openai/agents-core";
import { OpenAIResponsesCompactionSession } from "@openai/agents-openai";
import { beforeEach, describe, expect, test } from "vitest";
import { ConflictError, OutcomeUnknownError } from "../src/index.js";
import { TiermemCompactionSession, TiermemSession } from "../src/openai-agents/index.js";
import { createRandom, generateTurn, listMessages, runTurn, SEED_COUNT } from "./agent-turns.js";
import { createNamespace, createRange, createWrapper, InstrumentedClient } from "./support.js";

const WRAPPER_OPTIONS = {
  delegating: { isQueued: false },
  queued: {},
  complete: { otherMethods: ["replaceHistoryWithCompaction"] },
  "context-aware": { acceptsRunContext: true },
};
const KINDS = ["direct", ...Object.keys(WRAPPER_OPTIONS)];
let client: InstrumentedClient;
let namespace: string;

beforeEach(() => {
  client = new InstrumentedClient();
  namespace = createNamespace();
});

const createSession = () => new TiermemSession("chat", client, { namespace });
const createTarget = (kind: string, session = createSession()) =>
  kind === "direct" ? session : createWrapper(session, WRAPPER_OPTIONS[kind]);
const addNote = (content = "note") => createSession().addItems([{ role: "user", content }]);

const readMessages = async (session = createSession()) => listMessages(await session.getItems());

function createSessionSource(kind: string, choose) {
  const longLived = choose(undefined, createTarget(kind));
  return () => longLived ?? createTarget(kind);
}

describe.each(KINDS)("through a %s session", (kind) => {
  test.each(createRange(SEED_COUNT))("one writer equals MemorySession (seed %d)", async (seed) => {
    const choose = createRandom(seed);
    const [getSession, reference] = [createSessionSource(kind, choose), new MemorySession()];
    const trimItems = (items) =>
      items.slice(
        Math.max(
          0,
          items.findLastIndex(({ type }) => type === "compaction"),
        ),
      );
    for (const index of createRange(5)) {
      const turn = generateTurn(choose, `question ${index}`);
      await runTurn(() => reference, turn);
      await runTurn(getSession, turn);
      const [session, method] = [getSession(), choose("getItems", "getItems", "clearSession")];
      const [actual, expected] = [await session.getItems(), await reference.getItems()];
      expect(trimItems(actual), JSON.stringify(turn)).toEqual(trimItems(expected));
      await Promise.all([session[method](), reference[method]()]);
    }
  });

  test("a tool can read and clear the history", async () => {
    await addNote();
    async function duringTool() {
      const session = createSession();
      await session.getItems();
      await session.clearSession();
    }
    const turn = { question: "question", decisions: [["none"]], compactionIndex: -1, duringTool };
    await runTurn(() => createTarget(kind), turn);
    expect(await readMessages()).toEqual(["question"]);
  });

  test("a failed append of the compaction item keeps the history", async () => {
    await addNote();
    client.beforeCommit = async ({ puts }) => {
      if (![...puts.values()].some(({ data }) => String(data).includes("compaction"))) return;
      client.beforeCommit = undefined;
      throw new OutcomeUnknownError("injected fault");
    };
    const outcome = runTurn(() => createTarget(kind), { question: "question" });
    await expect(outcome).rejects.toThrow(OutcomeUnknownError);
    expect(await readMessages()).toEqual(["note"]);
  });

  test("a run compacts after a rejected call", async () => {
    await runTurn(() => createTarget(kind), { question: "question", decisions: [["reject"]] });
    expect((await createSession().getItems()).slice(-2)).toMatchObject([
      { type: "compaction" },
      { role: "assistant" },
    ]);
  });

  test.each(["approve", "reject"])("encrypted items are compacted (%s)", async (decision) => {
    function createEncryptingTarget() {
      const session = createSession();
      const [getItems, addItems] = [session.getItems.bind(session), session.addItems.bind(session)];
      session.getItems = async () => (await getItems()).map(({ payload }) => payload);
      session.addItems = (items) => addItems(items.map((payload) => ({ payload })));
      return createTarget(kind, session);
    }
    await runTurn(createEncryptingTarget, { question: "question", decisions: [[decision]] });
    expect((await createEncryptingTarget().getItems()).at(-2).type).toBe("compaction");
  });

  test("a run compacts after a result without a call", async () => {
    const session = createTarget(kind);
    await session.addItems([{ type: "function_call_result", callId: "id", output: "" }]);
    await runTurn(() => session, { question: "question" });
    expect(await readMessages()).toEqual(["question"]);
  });
});

describe.each(["direct", "complete"])("beside another writer, through a %s session", (kind) => {
  test.each(createRange(SEED_COUNT))("a second writer loses nothing (seed %d)", async (seed) => {
    const choose = createRandom(seed);
    const getSession = createSessionSource(kind, choose);
    let [expected, deleted] = [[] as string[], [] as string[]];
    async function changeSession() {
      const change = choose("none", "none", "none", "none", "add", "add", "clear");
      if (change === "add") {
        expected.push(`note ${expected.length + deleted.length}`);
        await addNote(expected.at(-1));
      } else if (change === "clear") {
        await createSession().clearSession();
        [expected, deleted] = [[], [...deleted, ...expected]];
      }
    }
    for (const index of createRange(5)) {
      const turn = generateTurn(choose, `question ${index}`);
      const changes = { duringModelCall: changeSession, duringApproval: changeSession };
      await runTurn(getSession, { ...turn, ...changes }).catch((error) => {
        if (!(error instanceof ConflictError)) throw error;
      });
      const notes = (await readMessages()).filter((message) => message.startsWith("note"));
      expect(new Set(notes), JSON.stringify(turn)).toEqual(new Set(expected));
    }
  });

  test.each([
    ["a rejected call", { decisions: [["reject"]] }],
    ["a rejected and an executed call", { decisions: [["reject", "none"]], stream: true }],
    ["a retry of the same state", { decisions: [["approve"]], isLive: true, isRetried: true }],
  ])("a compaction after %s keeps the item of another writer", async (_, options) => {
    const turn = { question: "question", duringApproval: addNote, ...options };
    const outcome = runTurn(() => createTarget(kind), turn);
    await outcome;
    expect(await readMessages()).toEqual(["question", "note"]);
  });

  test("a retry of the same state does not restore a cleared history", async () => {
    const session = createTarget(kind);
    const outcome = runTurn(() => session, {
      question: "secret",
      decisions: [["approve"]],
      isLive: true,
      isRetried: true,
      duringApproval: () => createSession().clearSession(),
    });
    await expect(outcome).rejects.toThrow(ConflictError);
    expect(await readMessages()).toEqual([]);
  });

  test("a run whose calls replace cleared items does not restore those", async () => {
    await addNote("secret");
    const session = createTarget(kind);
    const changes = [() => createSession().clearSession()];
    const duringModelCall = async () => await changes.pop()?.();
    const turn = { question: "question", decisions: [["reject"]], isLive: true, duringModelCall };
    await expect(runTurn(() => session, turn)).rejects.toThrow(ConflictError);
    expect(await readMessages()).toEqual(["question"]);
  });
});

describe.each([true, false])("with tracingDisabled %s, a compaction after", (tracingDisabled) => {
  describe.each(["a nested run", "a blocked output", "a blocked output and a new object"])(
    "%s",
    (name) => {
      async function runChangedTurn(change) {
        await addNote("secret");
        const [session, changes] = [createSession(), [change]];
        const nested = { question: "nested", compactionIndex: -1, tracingDisabled };
        await runTurn(name.endsWith("new object") ? createSession : () => session, {
          question: "question",
          decisions: [["none"]],
          tracingDisabled,
          duringModelCall: async () => await changes.pop()?.(),
          ...(name === "a nested run"
            ? { duringTool: (context) => runTurn(() => session, { ...nested, context }) }
            : { isBlocked: true }),
        });
      }
      const nestedMessages = name === "a nested run" ? ["nested"] : [];

      test("is stored without another writer", async () => {
        await runChangedTurn(() => {});
        expect(await readMessages()).toEqual(["secret", "question", ...nestedMessages]);
      });

      test("hides no item", async () => {
        await runChangedTurn(addNote);
        expect(await readMessages()).toEqual(["secret", "question", "note", ...nestedMessages]);
      });

      test("does not restore a cleared history", async () => {
        const outcome = runChangedTurn(() => createSession().clearSession());
        await expect.soft(outcome).rejects.toThrow(ConflictError);
        expect(await readMessages()).not.toContain("secret");
      });
    },
  );
});

describe.each([true, false])("with tracingDisabled %s, a nested compaction", (tracingDisabled) => {
  describe.each([true, false])("with stream %s", (stream) => {
    async function runNestedTurns(beforeNestedRun, afterNestedRun) {
      await addNote("secret");
      const [session, options] = [createSession(), { tracingDisabled, stream }];
      async function duringTool(context) {
        await beforeNestedRun();
        await runTurn(() => session, { question: "nested", context, ...options });
        await afterNestedRun();
      }
      const turn = { question: "question", decisions: [["none"]], duringTool, ...options };
      await runTurn(() => session, turn);
    }
    const skipChange = () => {};
    const clearSession = () => createSession().clearSession();

    test.fails("JS-67: is superseded by that of its caller", async () => {
      await runNestedTurns(skipChange, skipChange);
      expect(await readMessages()).toEqual(["secret", "question"]);
    });

    test.fails("JS-67: lets its caller keep the items of another writer", async () => {
      await runNestedTurns(
        () => addNote("before"),
        () => addNote("after"),
      );
      expect(await readMessages()).toEqual(["secret", "question", "before", "after"]);
    });

    test.each([
      ["precedes", clearSession, skipChange],
      ["follows", skipChange, clearSession],
    ])("does not undo a clear that %s it", async (_, before, after) => {
      await expect(runNestedTurns(before, after)).rejects.toThrow(ConflictError);
      expect(await readMessages()).not.toContain("secret");
    });

    test("does not let its caller hide the compaction of another writer", async () => {
      const compact = () => runTurn(createSession, { question: "other" });
      await expect(runNestedTurns(skipChange, compact)).rejects.toThrow(ConflictError);
      expect(await readMessages()).toContain("other");
    });

    test("does not hide the turn of a parallel nested run", async () => {
      const [session, options] = [createSession(), { tracingDisabled, stream }];
      let secondOutcome: unknown;
      async function duringTool(context) {
        const runNestedTurn = (question, duringModelCall) =>
          runTurn(() => session, { question, context, duringModelCall, ...options });
        let firstRun: Promise<void> | undefined;
        const secondModelCall = new Promise((resolve) => {
          const waitForFirstRun = () => {
            resolve(null);
            return firstRun;
          };
          secondOutcome = runNestedTurn("second", waitForFirstRun).catch((error) => error);
        });
        firstRun = runNestedTurn("first", () => secondModelCall);
        await secondOutcome;
      }
      const turn = { question: "question", decisions: [["none"]], compactionIndex: -1, duringTool };
      await runTurn(() => session, { ...turn, ...options });
      expect(await readMessages()).toEqual(["first", "question"]);
      expect(await secondOutcome).toBeInstanceOf(ConflictError);
    });

    test.each([
      ["has ended", [["none"]]],
      ["has ended after a handoff", [["none"], ["handoff"]]],
    ])("does not hide the turn of a caller that %s", async (_, decisions) => {
      const [session, options] = [createSession(), { tracingDisabled, stream }];
      let nestedOutcome: Promise<unknown> | undefined;
      const duringTool = (context) =>
        new Promise((resolve) => {
          const duringModelCall = () => {
            resolve(null);
            return outcome;
          };
          const nested = { question: "nested", context, duringModelCall, ...options };
          nestedOutcome = runTurn(() => session, nested).catch((error) => error);
        });
      const turn = { question: "question", decisions, duringTool, ...options };
      const outcome = runTurn(() => session, turn);
      await outcome;
      expect(await nestedOutcome).toBeInstanceOf(ConflictError);
      expect(await readMessages()).toEqual(["question"]);
    });
  });
});

test("a run compacts after its nested run through a delegating class", async () => {
  const session = createTarget("delegating");
  const duringTool = (context) => runTurn(() => session, { question: "nested", context });
  await runTurn(() => session, { question: "question", decisions: [["none"]], duringTool });
});

test("an overlapping run with the same context hides no item", async () => {
  const [session, context] = [createSession(), new RunContext({})];
  const changes = [
    async () => {
      await addNote();
      await withTraceContext(null, () =>
        runTurn(() => session, { question: "other", compactionIndex: -1, context }),
      );
    },
  ];
  const duringModelCall = async () => await changes.pop()?.();
  await runTurn(() => session, { question: "question", context, duringModelCall });
  expect(await readMessages()).toContain("note");
});

test("an automatic compaction keeps the call that a run resumes", async () => {
  const compact = async () => ({ output: [{ type: "compaction", encrypted_content: "[]" }] });
  const createCompactor = (underlyingSession) =>
    new OpenAIResponsesCompactionSession({
      underlyingSession,
      client: { responses: { compact } },
      shouldTriggerCompaction: ({ sessionItems }) => sessionItems.at(-1).type === "function_call",
    });
  const session = new TiermemCompactionSession("chat", client, { namespace, createCompactor });
  await runTurn(() => session, { question: "question", decisions: [["approve"]] });
  expect(await readMessages()).toEqual(["question"]);
});

// No argument relates a write to one of two runs that share a context and an object.
test.fails("JS-62: a run that ends before a later run with the same context hides no item", async () => {
  const [session, context] = [createSession(), new RunContext({})];
  async function duringModelCall() {
    await addNote();
    await new Promise((resolve) => {
      const waitForever = () => new Promise(() => resolve(null));
      runTurn(() => session, { question: "other", context, duringModelCall: waitForever });
    });
  }
  await runTurn(() => session, { question: "question", context, duringModelCall });
  expect(await readMessages()).toContain("note");
});

test("a clear with the context of the run is refused after another writer's append", async () => {
  const turn = { question: "question", duringModelCall: addNote };
  await expect(runTurn(() => createTarget("context-aware"), turn)).rejects.toThrow(ConflictError);
  expect(await readMessages()).toEqual(["note"]);
});
