import { Agent, RunContext, Runner, RunState, tool, Usage } from "@openai/agents-core";
import { OpenAIResponsesCompactionSession } from "@openai/agents-openai";
import { beforeEach, describe, expect, test } from "vitest";
import {
  ConflictError,
  InvalidArgumentError,
  LimitExceededError,
  OutcomeUnknownError,
} from "../src/index.js";
import { TiermemCompactionSession, TiermemSession } from "../src/openai-agents/index.js";
import {
  createClient,
  createNamespace,
  createRange,
  createWrapper,
  InstrumentedClient,
} from "./support.js";

const SUMMARY = { type: "compaction", encrypted_content: "summary" };
const model = {
  async getResponse({ input }) {
    const content = [{ type: "output_text", text: `${input.length} items` }];
    return {
      usage: new Usage(),
      output: [{ type: "message", role: "assistant", status: "completed", content }],
    };
  },
};
let client: InstrumentedClient;
let namespace: string;
let session: TiermemSession;

beforeEach(() => {
  client = new InstrumentedClient();
  namespace = createNamespace();
  session = new TiermemSession("chat", client, { namespace });
});

function createItems(...texts: unknown[]) {
  return texts.map((text) => ({ role: "user", content: String(text) }));
}

async function runAgent(target: TiermemSession) {
  const runner = new Runner({ tracingDisabled: true });
  return (await runner.run(new Agent({ name: "agent", model }), "question", { session: target }))
    .finalOutput;
}

/** `duringModelCall` runs in place of the request to the model. */
function createCompactionSession(duringModelCall = async () => {}) {
  const compact = () => duringModelCall().then(() => ({ output: [SUMMARY] }));
  const createCompactor = (underlyingSession) =>
    new OpenAIResponsesCompactionSession({
      underlyingSession,
      client: { responses: { compact } },
      shouldTriggerCompaction: ({ sessionItems }) => sessionItems.length > 2,
    });
  return new TiermemCompactionSession("chat", client, { namespace, createCompactor });
}

test("items are added, read, popped and cleared", async () => {
  const binary = {
    role: "user",
    content: [{ type: "input_image", image: { data: Uint8Array.of(0, 255) } }],
  };
  await session.addItems([...createItems("a", "cut \ud83d"), binary]);
  expect(await session.getItems(2)).toEqual([...createItems("cut \ud83d"), binary]);
  expect(await session.getItems(0)).toEqual([]);
  expect(await session.popItem()).toEqual(binary);
  await session.addItems(createItems("c"));
  expect(await session.getItems()).toEqual(createItems("a", "cut \ud83d", "c"));
  await session.clearSession();
  expect(await session.popItem()).toBeUndefined();
  expect(await session.purgeItems()).toBe(4);
  expect(await session.getSnapshot()).toEqual({ items: [], version: 0 });
});

test("a history may exceed one page, but a call may not exceed one commit", async () => {
  const items = createItems(...createRange(10_001));
  await expect(session.addItems(items)).rejects.toThrow(LimitExceededError);
  await expect(session.addItems(["text"])).rejects.toThrow("items[0] must be a plain object");
  await Promise.all([
    session.addItems(items.slice(0, 10_000)),
    session.addItems(items.slice(10_000)),
  ]);
  expect(await session.getItems()).toEqual(items);
});

test("concurrent writers lose no item, and pop each one once", async () => {
  const sessions = createRange(8).map(
    () => new TiermemSession("chat", createClient(), { namespace }),
  );
  await Promise.all(sessions.map((writer, index) => writer.addItems(createItems(index, index))));
  const contents = (await session.getItems()).map((item) => item.content);
  expect(contents.join("")).toMatch(/^((\d)\2){8}$/);
  const popped = await Promise.all([...sessions, ...sessions].map((writer) => writer.popItem()));
  expect(
    popped
      .map((item) => item.content)
      .sort()
      .join(""),
  ).toBe("0011223344556677");
});

test.each(["addItems", "popItem", "clearSession"])(
  "a delayed commit of %s changes no later history",
  async (method) => {
    await session.addItems(createItems("a"));
    client.nextFault = "delayed";
    await expect(session[method](createItems("delayed"))).rejects.toThrow(OutcomeUnknownError);
    await session.addItems(createItems("b"));
    await expect(client.sendDelayedCommit()).rejects.toThrow(ConflictError);
    expect(await session.getItems()).toEqual(createItems("a", "b"));
  },
);

test("a transaction is applied once, and only to the expected suffix", async () => {
  await session.addItems(createItems("a", "b"));
  const transaction = {
    type: "replace_suffix",
    expectedSuffix: [{ content: "b", role: "user" }],
    replacement: createItems("c", "d"),
  };
  client.nextFault = "applied";
  await expect(session.applyHistoryTransaction({ operationId: "1", transaction })).rejects.toThrow(
    OutcomeUnknownError,
  );
  await session.applyHistoryTransaction({ operationId: "1", transaction });
  await expect(session.applyHistoryTransaction({ operationId: "2", transaction })).rejects.toThrow(
    ConflictError,
  );
  const append = { type: "append_items", items: createItems("e") };
  await expect(
    session.applyHistoryTransaction({ operationId: "1", transaction: append }),
  ).rejects.toThrow(InvalidArgumentError);
  await session.applyHistoryTransaction({ operationId: "2", transaction: append });
  expect(await session.getItems()).toEqual(createItems("a", "c", "d", "e"));
});

test("a replacement is refused after a concurrent change", async () => {
  const { version } = await session.getSnapshot();
  await session.addItems(createItems("a", "b"));
  await expect(session.replaceItems([SUMMARY], { ifVersion: version })).rejects.toThrow(
    ConflictError,
  );
  const snapshot = await session.getSnapshot();
  expect(snapshot.items).toEqual(createItems("a", "b"));
  await session.replaceItems([SUMMARY], { ifVersion: snapshot.version });
  expect(await session.getItems()).toEqual([SUMMARY]);
});

test("an automatic compaction keeps the items that are appended meanwhile", async () => {
  const compacting = createCompactionSession(() => session.addItems(createItems("concurrent")));
  expect([await runAgent(compacting), await runAgent(compacting)]).toEqual(["1 items", "3 items"]);
  expect(await session.getItems()).toEqual([SUMMARY, ...createItems("concurrent")]);
  expect(await runAgent(session)).toBe("3 items");
});

test("a compaction of replaced items is not stored", async () => {
  await session.addItems(createItems("a", "b"));
  const compacting = createCompactionSession(async () => {
    await session.popItem();
    await session.addItems(createItems("c"));
  });
  await expect(compacting.runCompaction({ force: true })).rejects.toThrow(ConflictError);
  expect(await session.getItems()).toEqual(createItems("a", "c"));
  client.counts.commit = 0;
  await createCompactionSession().runCompaction({ force: true });
  expect([await session.getItems(), client.counts.commit]).toEqual([[SUMMARY], 1]);
});

/** Runs a turn whose response has the items that `editOutput` returns. */
function runEditedTurn(target: TiermemSession, editOutput, options = {}) {
  const getResponse = async (request) => {
    const response = await model.getResponse(request);
    return { ...response, responseId: "response", output: await editOutput(response.output) };
  };
  const agent = new Agent({ name: "agent", model: { getResponse } });
  return new Runner({ tracingDisabled: true }).run(agent, "question", {
    ...options,
    session: target,
  });
}

test("a turn in which the model compacts its context is stored", async () => {
  await runAgent(session);
  await runEditedTurn(session, (output) => [SUMMARY, ...output]);
  expect(await session.getItems(2)).toMatchObject([SUMMARY, { role: "assistant" }]);
  expect(await runAgent(session)).toBe("3 items");
});

test("a compaction item of the runner deletes no concurrent item", async () => {
  await session.getItems();
  await new TiermemSession("chat", client, { namespace }).addItems(createItems("concurrent"));
  await session.replaceHistoryWithCompaction([SUMMARY]);
  expect(await session.getItems()).toEqual([...createItems("concurrent"), SUMMARY]);
});

test.each(["clearSession", "popItem"])(
  "an automatic compaction does not restore what %s has removed during the run",
  async (method) => {
    await session.addItems(createItems("secret"));
    const compact = async () => ({ output: [SUMMARY] });
    const createCompactor = (underlyingSession) =>
      new OpenAIResponsesCompactionSession({
        underlyingSession,
        client: { responses: { compact } },
        shouldTriggerCompaction: () => true,
      });
    const compacting = new TiermemCompactionSession("chat", client, { namespace, createCompactor });
    await runEditedTurn(compacting, (output) => compacting[method]().then(() => output));
    expect(await session.getItems()).toMatchObject([{ role: "user" }, { role: "assistant" }]);
    await runEditedTurn(compacting, (output) => output);
    expect(await session.getItems()).toEqual([SUMMARY]);
  },
);

test("automatic compactions continue after the model has compacted its context", async () => {
  await runAgent(session);
  await runEditedTurn(session, (output) => [SUMMARY, ...output]);
  const earlierItems = (await session.getItems()).slice(0, -2);
  const createCompactor = (underlyingSession) =>
    new OpenAIResponsesCompactionSession({
      underlyingSession,
      client: { responses: { compact: async () => ({ output: [SUMMARY] }) } },
      shouldTriggerCompaction: () => true,
    });
  const compacting = new TiermemCompactionSession("chat", client, { namespace, createCompactor });
  await runEditedTurn(compacting, (output) => output);
  expect(await session.getItems()).toEqual([...earlierItems, SUMMARY]);
});

test.each([
  ["addItems", [{ type: "compaction", encrypted_content: "2 items" }]],
  ["clearSession", []],
])("a manual compaction by response ID respects a later %s", async (method, expected) => {
  const compact = async ({ input }) => ({
    output: [{ ...SUMMARY, encrypted_content: `${input?.length ?? 1} items` }],
  });
  const createCompactor = (underlyingSession) =>
    new OpenAIResponsesCompactionSession({ underlyingSession, client: { responses: { compact } } });
  const compacting = new TiermemCompactionSession("chat", client, { namespace, createCompactor });
  await compacting.addItems(createItems("covered by the response"));
  await session[method](createItems("later"));
  await compacting.runCompaction({ force: true, responseId: "response" });
  expect(await session.getItems()).toEqual(expected);
});

describe.each(["plain", "compacting"])("a model's compaction item in a %s session", (kind) => {
  async function runCompactedTurn(changeSession) {
    await session.addItems(createItems("secret"));
    const target = kind === "plain" ? session : createCompactionSession();
    await runEditedTurn(target, (output) => changeSession().then(() => [SUMMARY, ...output]));
  }

  test("hides no concurrent item from the next turn", async () => {
    await runCompactedTurn(() => session.addItems(createItems("concurrent")));
    expect(await session.getItems()).toMatchObject([
      ...createItems("secret"),
      SUMMARY,
      { role: "assistant" },
      ...createItems("concurrent"),
    ]);
  });

  test("does not restore a cleared history", async () => {
    await expect
      .soft(runCompactedTurn(() => session.clearSession()))
      .rejects.toThrow(ConflictError);
    expect(await session.getItems()).toEqual([]);
  });
});

test("runs that reuse a context store the compaction items of their model", async () => {
  const context = new RunContext({});
  for (const _ of createRange(2)) {
    await session.clearSession();
    await session.addItems(createItems("a"));
    await runEditedTurn(session, (output) => [SUMMARY, ...output], { context });
    expect(await session.getItems()).toMatchObject([
      { content: "a" },
      SUMMARY,
      { role: "assistant" },
    ]);
  }
});

function listTexts(items) {
  return items.map((item) => (typeof item.content === "string" ? item.content : item.type));
}

describe.each([
  ["live", false],
  ["serialized", false],
  ["serialized", true],
])("the compaction item of a run that resumes a %s state (stream: %s)", (kind, stream) => {
  /** The model calls two tools, which are approved one by one, and then compacts. */
  async function runApprovedTurn({ duringFirstCall, duringApproval, isWrapped }) {
    async function getResponse({ input }) {
      if (input.at(-1).type === "function_call_result") {
        const { output, usage } = await model.getResponse({ input });
        return { usage, output: [SUMMARY, ...output] };
      }
      await duringFirstCall?.();
      const createCall = (callId) => ({
        type: "function_call",
        callId,
        name: "book",
        arguments: "{}",
      });
      return { usage: new Usage(), output: ["1", "2"].map(createCall) };
    }
    async function* getStreamedResponse(request) {
      yield { type: "response_done", response: { id: "id", ...(await getResponse(request)) } };
    }
    const parameters = {
      type: "object",
      properties: {},
      required: [],
      additionalProperties: false,
    };
    const book = tool({
      name: "book",
      description: "",
      parameters,
      needsApproval: true,
      execute: () => "",
    });
    const agent = new Agent({
      name: "agent",
      model: { getResponse, getStreamedResponse },
      tools: [book],
    });
    async function runTurn(input) {
      if (kind !== "live" && isWrapped) session = new TiermemSession("chat", client, { namespace });
      const target = kind === "live" ? session : new TiermemSession("chat", client, { namespace });
      const result = await new Runner({ tracingDisabled: true }).run(agent, input, {
        session: isWrapped ? createWrapper(session) : target,
        stream,
      });
      await result.completed;
      return kind === "live"
        ? result.state
        : await RunState.fromString(agent, String(result.state));
    }
    await session.addItems(createItems("secret"));
    let state = await runTurn("question");
    await duringApproval?.();
    for (const _ of createRange(2)) {
      state.approve(state.getInterruptions()[0]);
      state = await runTurn(state);
    }
  }
  const readModelInput = async () => {
    const texts = listTexts(await session.getItems());
    return texts.slice(texts.indexOf("compaction"));
  };

  test("is stored without another writer", async () => {
    await runApprovedTurn({});
    expect(await readModelInput()).toEqual(["compaction", "message"]);
  });

  test("is stored through a wrapper without another writer", async () => {
    await runApprovedTurn({ isWrapped: true });
    expect(listTexts(await session.getItems())).toEqual(["compaction", "message"]);
  });

  test.each(["duringFirstCall", "duringApproval"])(
    "hides no item that is added %s",
    async (time) => {
      await runApprovedTurn({ [time]: () => session.addItems(createItems("concurrent")) });
      expect(await readModelInput()).toEqual(["compaction", "message", "concurrent"]);
    },
  );

  test.each(["duringFirstCall", "duringApproval"])(
    "restores nothing that is cleared %s",
    async (time) => {
      await expect
        .soft(runApprovedTurn({ [time]: () => session.clearSession() }))
        .rejects.toThrow(ConflictError);
      expect(listTexts(await session.getItems())).not.toContain("compaction");
    },
  );
});

/** Overrides the methods without the argument `runContext`. */
class LimitedSession extends TiermemSession {
  override async getItems() {
    return await super.getItems(1);
  }

  override async addItems(items) {
    await this.getItems();
    await super.addItems(items.map((item) => ({ ...item, isMarked: true })));
  }
}

class FieldSession extends TiermemSession {
  override getItems = () => super.getItems();
  override addItems = (items) => super.addItems(items);
}

function decorateMethods(target: TiermemSession) {
  const [getItems, addItems] = [target.getItems.bind(target), target.addItems.bind(target)];
  target.getItems = () => getItems();
  target.addItems = (items) => addItems(items);
  return target;
}

class DecoratedSession extends TiermemSession {
  constructor(...parameters) {
    super(...parameters);
    decorateMethods(this);
  }
}

describe.each([
  ["subclass", () => new LimitedSession("chat", client, { namespace })],
  ["subclass with fields", () => new FieldSession("chat", client, { namespace })],
  ["subclass with decorators", () => new DecoratedSession("chat", client, { namespace })],
  ["decorated object", () => decorateMethods(new TiermemSession("chat", client, { namespace }))],
  [
    "complete wrapper",
    () => createWrapper(session, { otherMethods: ["replaceHistoryWithCompaction"] }),
  ],
])("a model's compaction item in a %s", (_, createTarget) => {
  async function runCompactedTurn(changeSession) {
    await session.addItems(createItems("a", "b"));
    await runEditedTurn(createTarget(), (output) =>
      changeSession().then(() => [SUMMARY, ...output]),
    );
  }

  test("hides no concurrent item", async () => {
    await runCompactedTurn(() => session.addItems(createItems("concurrent")));
    const texts = listTexts(await session.getItems());
    expect(texts.slice(texts.indexOf("compaction"))).toEqual([
      "compaction",
      "message",
      "concurrent",
    ]);
  });

  test("does not restore a cleared history", async () => {
    await runCompactedTurn(() => session.clearSession()).catch((error) =>
      expect(error).toBeInstanceOf(ConflictError),
    );
    expect(await session.getItems()).toEqual([]);
  });
});

test("a compaction item passes through an override of addItems", async () => {
  await runEditedTurn(new LimitedSession("chat", client, { namespace }), (output) => [
    SUMMARY,
    ...output,
  ]);
  expect(await session.getItems()).toMatchObject([
    { ...SUMMARY, isMarked: true },
    { isMarked: true },
  ]);
});

test("a streamed run stores a compaction item through a wrapper", async () => {
  async function* getStreamedResponse(request) {
    const { output, usage } = await model.getResponse(request);
    yield { type: "response_done", response: { id: "id", usage, output: [SUMMARY, ...output] } };
  }
  const agent = new Agent({ name: "agent", model: { ...model, getStreamedResponse } });
  await session.addItems(createItems("a"));
  const options = { session: createWrapper(session), stream: true };
  await (await new Runner({ tracingDisabled: true }).run(agent, "question", options)).completed;
  expect(listTexts(await session.getItems())).toEqual(["compaction", "message"]);
});
