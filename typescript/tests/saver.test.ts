import { randomBytes } from "node:crypto";
import {
  AIMessage,
  AIMessageChunk,
  HumanMessage,
  RemoveMessage,
  ToolMessage,
} from "@langchain/core/messages";
import {
  Annotation,
  Command,
  DeltaChannel,
  interrupt,
  MessagesAnnotation,
  Send,
  START,
  StateGraph,
} from "@langchain/langgraph";
import { emptyCheckpoint, JsonPlusSerializer, RESUME } from "@langchain/langgraph-checkpoint";
import { beforeEach, expect, test } from "vitest";
import { ConflictError, OutcomeUnknownError } from "../src/index.js";
import { TiermemSaver } from "../src/langgraph/index.js";
import { getItem, LogItems } from "../src/langgraph/logs.js";
import { Item } from "../src/langgraph/values.js";
import {
  collectValues,
  createClient,
  createNamespace,
  createRange,
  InstrumentedClient,
} from "./support.js";

const config = { configurable: { thread_id: "thread" } };
const metadata = { source: "loop", step: 0, parents: {} };
let client: InstrumentedClient;
let namespace: string;
let saver: TiermemSaver;

beforeEach(() => {
  client = new InstrumentedClient();
  namespace = createNamespace();
  saver = new TiermemSaver(client, { namespace });
});

/** Returns a saver that shares nothing with `saver`, as in another process. */
function createOtherSaver(options = {}) {
  return new TiermemSaver(createClient(), { namespace, ...options });
}

function generateText() {
  return randomBytes(1000).toString("hex");
}

function addReply() {
  return { messages: [new AIMessage(generateText())] };
}

function createGraph(node = addReply, state = MessagesAnnotation) {
  return new StateGraph(state).addNode("node", node).addEdge(START, "node");
}

function listContents(state) {
  return state.messages.map((message) => message.content);
}

function putValues(target: TiermemSaver, parent, values, id = emptyCheckpoint().id) {
  const versions = Object.fromEntries(Object.keys(values).map((channel) => [channel, 1]));
  return target.put(
    parent,
    { ...emptyCheckpoint(), id, channel_values: values, channel_versions: versions },
    metadata,
    versions,
  );
}

async function readValues(source: TiermemSaver, checkpointConfig = config) {
  return (await source.get(checkpointConfig))?.channel_values;
}

function createGrowingGraph(initialValue, growValue) {
  const state = Annotation.Root({ ...MessagesAnnotation.spec, value: Annotation() });
  return createGraph(({ value = initialValue }) => ({ value: growValue(value) }), state);
}

test.each(
  Object.entries({
    messages: createGraph(),
    "nested subgraphs": createGraph(createGraph(createGraph().compile()).compile()),
    "a Send with the state": new StateGraph(MessagesAnnotation)
      .addNode("node", addReply)
      .addConditionalEdges(START, (state) => [new Send("node", state), new Send("node", state)]),
    "a map": createGrowingGraph({}, (map) => ({
      ...map,
      [`file-${Object.keys(map).length}`]: generateText(),
    })),
    "two lists in an object": createGrowingGraph({ a: [], b: [] }, ({ a, b }) => ({
      a: [...a, { text: generateText() }],
      b: [...b, generateText()],
    })),
    "two lists of short strings": createGrowingGraph({ a: [], b: [] }, ({ a, b }) => ({
      a: [...a, ...createRange(20).map(() => generateText().slice(0, 100))],
      b: [...b, ...createRange(20).map(() => generateText().slice(0, 100))],
    })),
    "a list in an element of a list": createGrowingGraph([{ notes: [] }], ([{ notes }]) => [
      { name: "researcher", notes: [...notes, { text: generateText() }] },
    ]),
    "equal items": createGrowingGraph([], (list) => [
      ...list,
      ...createRange(100).map((index) => ({ step: index % 2 })),
    ]),
    "a string": createGrowingGraph("", (text) => text + generateText().slice(1000)),
  }),
)("the size of a thread with %s is linear", async (_, builder) => {
  const graph = builder.compile({ checkpointer: saver });
  const sizes = [];
  let expected: object = {};
  for (const index of createRange(61)) {
    expected = await graph.invoke(
      { messages: [{ role: "user", content: `question ${index}` }] },
      config,
    );
    if (index % 20 === 0) sizes.push((await client.group(namespace, "thread").stat()).logicalBytes);
  }
  expect(sizes[3] - sizes[2]).toBeLessThan(1.05 * (sizes[2] - sizes[1]));
  const actual = await readValues(createOtherSaver());
  expect([listContents(actual), actual.value]).toEqual([listContents(expected), expected.value]);
});

test("a turn takes one read, one claim, and one commit for each call", async () => {
  const graph = createGraph().compile({ checkpointer: saver });
  for (const _ of createRange(10)) await graph.invoke({ messages: ["question"] }, config);
  expect(client.counts).toEqual({ read: 10, commit: 60 });
});

test("random edits, forks and writers leave every checkpoint as it was stored", async () => {
  let seed = 1;
  const drawIndex = (count: number) => {
    seed = (seed * 48271) % 2147483647;
    return seed % count;
  };
  const edits = [
    ({ list }) => list.push(new AIMessage({ content: `text ${drawIndex(3)}` })),
    ({ list }) => list.push({ additional_kwargs: {}, set: new Set() }),
    ({ list }) => list.unshift(list.at(-1)),
    ({ list }) => list.splice(1 + drawIndex(list.length), 1),
    ({ list }) => list.reverse(),
    ({ list }) => Object.assign(list[drawIndex(list.length)], { content: `edit ${seed}` }),
    ({ list }) => Object.assign(list[drawIndex(list.length)].additional_kwargs, { seed }),
    ({ list }) => delete list[drawIndex(list.length)].additional_kwargs.seed,
    ({ list }) => list[drawIndex(list.length)].set?.add(seed),
    ({ list, map }) => Object.assign(map, { [`key-${drawIndex(40)}`]: list.at(-1) }),
  ];
  const savers = [saver, saver, createOtherSaver(), createOtherSaver({ cacheBytes: 0 })];
  const copyValues = async (values) =>
    saver.serde.loadsTyped(...(await saver.serde.dumpsTyped(values)));
  const history = [];
  let [writer, parent, values] = [saver, config, { list: [new HumanMessage("first")], map: {} }];
  for (const _ of createRange(120)) {
    for (const _ of createRange(10)) edits[drawIndex(edits.length)](values);
    parent = await putValues(writer, parent, values);
    history.push({ checkpointConfig: parent, expected: await copyValues(values) });
    if (drawIndex(5) === 0) writer = savers[drawIndex(savers.length)];
    if (drawIndex(8) === 0) {
      parent = history.at(-1 - drawIndex(Math.min(history.length, 5))).checkpointConfig;
      values = await readValues(writer, parent);
    }
  }
  for (const { checkpointConfig, expected } of history)
    expect(await readValues(saver, checkpointConfig)).toEqual(expected);
  const tuples = await collectValues(createOtherSaver().list(config));
  expect(tuples.reverse().map((tuple) => tuple.checkpoint.channel_values)).toEqual(
    history.map((entry) => entry.expected),
  );
});

test("values return as from the serializer, also beyond the limits of a commit", async () => {
  const values = {
    empty: [],
    absent: undefined,
    bytes: new Uint8Array(randomBytes(5000)),
    mixed: [{}, undefined, new Date(0), Uint8Array.of(1), new Map([[1, 2]])],
    withFunction: { list: [{}], callback() {} },
    manyItems: createRange(12_000).map((index) => ({ index })),
    largeItem: [{}, { text: "x".repeat(17 << 20) }],
  };
  const checkpointConfig = await putValues(saver, config, values);
  await createOtherSaver().putWrites(checkpointConfig, Object.entries(values), "task");
  const expected = await saver.serde.loadsTyped(...(await saver.serde.dumpsTyped(values)));
  const tuple = await createOtherSaver().getTuple(config);
  expect(tuple.checkpoint.channel_values).toEqual(expected);
  expect(Object.fromEntries(tuple.pendingWrites.map((write) => write.slice(1)))).toEqual(expected);
  (await readValues(saver)).bytes.fill(0);
  expect((await readValues(saver)).bytes).toEqual(expected.bytes);
});

test("each read returns its own messages, equal to those of the serializer", async () => {
  const messages = [
    new HumanMessage({ contentBlocks: [{ type: "text", text: "question" }], name: "bela" }),
    new AIMessage({
      content: "",
      tool_calls: [{ id: "1", name: "search", args: { lc: 1 } }],
      response_metadata: { output_version: "v1" },
    }),
    new AIMessageChunk({ content: "", tool_call_chunks: [{ id: "2", name: "a", args: "{}" }] }),
    new ToolMessage({
      content: "result",
      tool_call_id: "1",
      artifact: { rows: [new HumanMessage("nested")] },
    }),
  ];
  await putValues(saver, config, { messages });
  const expected = await saver.serde.loadsTyped(...(await saver.serde.dumpsTyped(messages)));
  for (const _ of createRange(2)) {
    const actual = (await readValues(saver)).messages;
    expect(actual).toStrictEqual(expected);
    actual[1].tool_calls[0].args.changed = true;
  }
});

test("a cached message is not converted a second time", async () => {
  // The constructor of `AIMessage` in `@langchain/core` 1.1.48 is not idempotent either.
  class ConvertingMessage extends AIMessage {
    constructor(fields) {
      super({ content: fields.text ?? "" });
    }
  }
  await putValues(saver, config, { messages: [{ text: "reply" }] });
  const serde = new JsonPlusSerializer();
  serde.loadsTyped = async (...parameters) => {
    const value = await saver.serde.loadsTyped(...parameters);
    return value.text ? new ConvertingMessage(value) : value;
  };
  expect(listContents(await readValues(createOtherSaver({ serde })))).toEqual(["reply"]);
});

test("an update stores a changed value whose version is old", async () => {
  const parent = await putValues(saver, config, { a: "old" });
  const update = { ...emptyCheckpoint(), channel_values: { a: "new" }, channel_versions: { a: 1 } };
  await saver.put(parent, update, { ...metadata, source: "update" }, {});
  expect(await readValues(createOtherSaver())).toEqual({ a: "new" });
});

test.each(["update", "fork"])("the source %s inherits no emptied channel", async (source) => {
  const parent = await putValues(saver, config, { a: "old" });
  const update = { ...emptyCheckpoint(), channel_versions: { a: 1 } };
  await saver.put(parent, update, { ...metadata, source }, {});
  expect(await readValues(createOtherSaver())).toEqual({});
});

test("a cached chunk does not retain the value that it is a part of", () => {
  const items = new LogItems();
  items.addItem("log", 0, new Item(Buffer.alloc(1 << 20).subarray(0, 512)));
  expect(getItem([items], "log", 0).data.buffer.byteLength).toBeLessThan(items.byteCount);
});

test("all user data passes through the serializer", async () => {
  const plain = new JsonPlusSerializer();
  const invertBits = (data: Uint8Array) => data.map((byte) => ~byte);
  const serde = {
    dumpsTyped: async (value) =>
      plain.dumpsTyped(value).then(([type, data]) => [type, invertBits(data)]),
    loadsTyped: (type, data) => plain.loadsTyped(type, invertBits(data)),
  };
  const values = { state: { secretKey: [{ text: "secret" }] } };
  await putValues(createOtherSaver({ serde }), config, values);
  expect(await readValues(createOtherSaver({ serde }))).toEqual(values);
  const group = client.group(namespace, "thread");
  const { objects } = (await group.read([], { ranges: [{}] })).ranges[0];
  const { traces } = await group.read([], {
    traces: new Map(objects.filter(({ kind }) => kind === "trace").map(({ name }) => [name, {}])),
  });
  const stored = [
    ...objects.map((object) => object.name + object.data),
    ...Object.values(traces).flatMap((trace) => trace.records),
  ];
  expect(stored.join()).not.toContain("secret");
});

test("another process resumes the interrupts of a subgraph", async () => {
  const builder = createGraph(
    createGraph(() => ({ messages: [`${interrupt("first?")} ${interrupt("second?")}`] })).compile(),
  );
  const invokeGraph = (input) =>
    builder.compile({ checkpointer: createOtherSaver() }).invoke(input, config);
  expect((await invokeGraph({ messages: ["question"] })).__interrupt__).toMatchObject([
    { value: "first?" },
  ]);
  expect((await invokeGraph(new Command({ resume: "a" }))).__interrupt__).toMatchObject([
    { value: "second?" },
  ]);
  expect(listContents(await invokeGraph(new Command({ resume: "b" })))).toEqual([
    "question",
    "a b",
  ]);
});

test("updates and copies of each checkpoint keep its values", async () => {
  const graph = createGraph().compile({ checkpointer: saver });
  const { messages } = await graph.invoke({ messages: ["question"] }, config);
  await graph.updateState(config, { messages: [new RemoveMessage({ id: messages[1].id })] });
  expect(listContents(await readValues(createOtherSaver()))).toEqual(["question"]);
  for (const tuple of await collectValues(saver.list(config))) {
    const copyConfig = await graph.updateState(tuple.config, undefined, "__copy__");
    expect(await readValues(createOtherSaver(), copyConfig)).toEqual(
      tuple.checkpoint.channel_values,
    );
  }
});

test.each(["async", "exit"])(
  "a delta channel is rebuilt with durability %s",
  async (durability) => {
    const state = Annotation.Root({
      log: () =>
        new DeltaChannel((log, batches) => [...log, ...batches.flat()], { snapshotFrequency: 25 }),
    });
    const graph = createGraph(({ log }) => ({ log: [log.length] }), state).compile({
      checkpointer: saver,
    });
    for (const index of createRange(20)) {
      expect((await graph.invoke({ log: [2 * index] }, { ...config, durability })).log).toEqual(
        createRange(2 * index + 2),
      );
    }
  },
);

test("concurrent runs of several processes each store their own branch", async () => {
  const builder = createGraph(({ messages }) => ({
    messages: [`reply to ${messages.at(-1).content}`],
  }));
  const states = await Promise.all(
    createRange(8).map((index) =>
      builder
        .compile({ checkpointer: index % 2 ? saver : createOtherSaver() })
        .invoke({ messages: [`${index}`] }, config),
    ),
  );
  const tuples = await collectValues(saver.list(config, { filter: { source: "loop" } }));
  expect(tuples).toHaveLength(16);
  expect(tuples.map((tuple) => listContents(tuple.checkpoint.channel_values))).toEqual(
    expect.arrayContaining(states.map(listContents)),
  );
  expect(states.map(listContents)).toContainEqual(listContents(await readValues(saver)));
});

test.each(["applied", "delayed"] as const)(
  "a put with an unknown outcome that is %s changes no later one",
  async (fault) => {
    const parent = await putValues(saver, config, { list: [{ text: "first" }] });
    client.nextFault = fault;
    await expect(putValues(saver, parent, { list: [{ text: "unknown" }] })).rejects.toThrow(
      OutcomeUnknownError,
    );
    const expected = { list: [{ text: "first" }, { text: "second" }] };
    await putValues(saver, parent, expected);
    if (fault === "delayed")
      await expect(client.sendDelayedCommit()).rejects.toThrow(ConflictError);
    expect(await readValues(createOtherSaver())).toEqual(expected);
  },
);

test("a delayed answer or deletion changes no later data", async () => {
  const checkpointConfig = await putValues(saver, config, {});
  client.nextFault = "delayed";
  await expect(saver.putWrites(checkpointConfig, [[RESUME, "old"]], "task")).rejects.toThrow(
    OutcomeUnknownError,
  );
  await saver.putWrites(checkpointConfig, [[RESUME, "new"]], "task");
  await client.sendDelayedCommit();
  expect((await saver.getTuple(config)).pendingWrites).toEqual([["task", RESUME, "new"]]);
  client.nextFault = "delayed";
  await expect(saver.deleteThread("thread")).rejects.toThrow(OutcomeUnknownError);
  await putValues(saver, checkpointConfig, { a: 1 });
  await expect(client.sendDelayedCommit()).rejects.toThrow(ConflictError);
});

test.each([
  ["node", addReply],
  ["subgraph", createGraph().compile()],
])("a thread that is deleted before a %s stays deleted", async (_, nextNode) => {
  for (const deleter of [saver, createOtherSaver()]) {
    const builder = new StateGraph(MessagesAnnotation)
      .addNode("node", async (state) => {
        await deleter.deleteThread("thread");
        return nextNode.invoke?.(state) ?? nextNode();
      })
      .addEdge(START, "node");
    const run = builder
      .compile({ checkpointer: saver })
      .invoke({ messages: ["secret"] }, { ...config, durability: "sync" });
    await expect(run).rejects.toThrow(ConflictError);
    expect((await client.group(namespace, "thread").stat()).version).toBe(0);
  }
});

test("a cached thread that was deleted and created again is read anew", async () => {
  await putValues(saver, config, { list: [{ text: "old" }] }, "1");
  const other = createOtherSaver();
  await other.deleteThread("thread");
  const checkpointConfig = await putValues(other, config, { list: [{ text: "new" }] }, "1");
  await saver.putWrites(checkpointConfig, [["list", [{ text: "old" }]]], "task");
  expect(await saver.getTuple(config)).toMatchObject({
    checkpoint: { channel_values: { list: [{ text: "new" }] } },
    pendingWrites: [["task", "list", [{ text: "old" }]]],
  });
});

test("a child with a lower ID becomes the latest, and a copy of an ancestor does not", async () => {
  const createConfig = (id: string) => ({
    configurable: { ...config.configurable, checkpoint_id: id },
  });
  await putValues(saver, createConfig("5"), { step: 2 }, "6");
  await putValues(saver, config, { step: 1, seed: "value" }, "5");
  expect(await readValues(saver)).toEqual({ step: 2 });
  await putValues(
    saver,
    await putValues(saver, createConfig("6"), { step: 3 }, "1"),
    { step: 4 },
    "2",
  );
  expect(await readValues(createOtherSaver())).toEqual({ step: 4 });
  expect(await saver.getDeltaChannelHistory({ config, channels: ["seed"] })).toEqual({
    seed: { seed: "value", writes: [] },
  });
});

test("bad input and a thread of another format are refused", async () => {
  expect(() => new TiermemSaver("127.0.0.1:7400")).toThrow("client must be a Client");
  await expect(putValues(saver, { configurable: { thread_id: {} } }, {})).rejects.toThrow(
    "thread_id must be a string",
  );
  await client.group(namespace, "thread").commit({ puts: { "h/fence": "" } });
  await expect(saver.getTuple(config)).rejects.toThrow("format js-1");
  await expect(putValues(saver, config, {})).rejects.toThrow("format js-1");
});
