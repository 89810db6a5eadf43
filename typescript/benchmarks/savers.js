// Compares TiermemSaver with the PostgreSQL saver. Run it with `cargo xtask bench-typescript`.
//
// The savers take turns on the same conversation, so they see the same machine. Every final state
// is read back through a new saver and compared with that of the run.

import assert from "node:assert";
import { createHash, randomBytes } from "node:crypto";
import { parseArgs } from "node:util";
import { AIMessage, HumanMessage, ToolMessage } from "@langchain/core/messages";
import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { toolsCondition } from "@langchain/langgraph/prebuilt";
import { PostgresSaver } from "@langchain/langgraph-checkpoint-postgres";
import pg from "pg";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const CONFIG = { configurable: { thread_id: "thread" } };
const WARM_UP_TURN_COUNT = 30;
const WORD_COUNT = 5000;

function deriveBytes(seed, outputLength) {
  return createHash("shake128", { outputLength }).update(seed).digest();
}

const words = Array.from({ length: WORD_COUNT }, (_, index) =>
  String.fromCharCode(...deriveBytes(`${index}`, 2 + (index % 8)).map((byte) => 97 + (byte % 26))),
);
const rankedWords = words.flatMap((word, index) =>
  Array(Math.floor(WORD_COUNT / (index + 1))).fill(word),
);

/** Returns words with Zipf frequencies, which are compressible like prose. */
function generateText(seed, length) {
  const bytes = deriveBytes(seed, length);
  const selectWord = (_, index) => rankedWords[bytes.readUIntLE(3 * index, 3) % rankedWords.length];
  return Array.from({ length: length / 3 }, selectWord)
    .join(" ")
    .slice(0, length);
}

function callModel({ messages }) {
  const { type, content } = messages.at(-1);
  const call = {
    name: "search",
    args: { query: generateText(content, 40) },
    id: `call-${messages.length}`,
  };
  return {
    messages: [
      new AIMessage(
        type === "tool" ? generateText(content, 700) : { content: "", tool_calls: [call] },
      ),
    ],
  };
}

function callTool({ messages }) {
  const [{ id, args }] = messages.at(-1).tool_calls;
  return {
    messages: [new ToolMessage({ content: generateText(args.query, 1800), tool_call_id: id })],
  };
}

function openTiermem(namespace) {
  const client = new Client();
  return {
    createSaver: () => new TiermemSaver(client, { namespace }),
    countBytes: async () => (await client.group(namespace, "thread").stat()).logicalBytes,
    close: () => client.deleteNamespace(namespace),
  };
}

/** Uses a pool, as `PostgresSaver.fromConnString` does, for the server of the `PG*` variables. */
async function openPostgresql(schema, compression) {
  const pool = new pg.Pool({ options: `-c default_toast_compression=${compression}` });
  const standbys = await pool.query("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'");
  assert.equal(standbys.rowCount, 2, "PostgreSQL needs two synchronous standbys");
  const createSaver = () => new PostgresSaver(pool, undefined, { schema });
  await createSaver().setup();
  // Compressed values only: no keys, indexes, row headers, free space or WAL.
  const sizeQuery = `SELECT
    (SELECT sum(pg_column_size(checkpoint) + pg_column_size(metadata)) FROM ${schema}.checkpoints) +
    (SELECT sum(pg_column_size(blob)) FROM ${schema}.checkpoint_blobs) +
    (SELECT coalesce(sum(pg_column_size(blob)), 0) FROM ${schema}.checkpoint_writes) AS size`;
  return {
    createSaver,
    countBytes: async () => Number((await pool.query(sizeQuery)).rows[0].size),
    close: () => pool.query(`DROP SCHEMA ${schema} CASCADE`).then(() => pool.end()),
  };
}

const BACKENDS = {
  tiermem: openTiermem,
  "postgresql-pglz": (schema) => openPostgresql(schema, "pglz"),
  "postgresql-lz4": (schema) => openPostgresql(schema, "lz4"),
};

/** `storageMs` is the time during which at least one call of `saver` was running. */
function createTimedAgent(saver) {
  const times = { storageMs: 0, turnMs: 0 };
  let callCount = 0;
  for (const name of ["getTuple", "put", "putWrites"]) {
    const method = saver[name].bind(saver);
    saver[name] = (...parameters) => {
      if (callCount++ === 0) times.storageMs -= performance.now();
      return method(...parameters).finally(() => {
        if (--callCount === 0) times.storageMs += performance.now();
      });
    };
  }
  const graph = new StateGraph(MessagesAnnotation)
    .addNode("model", callModel)
    .addNode("tools", callTool)
    .addEdge(START, "model")
    .addConditionalEdges("model", toolsCondition)
    .addEdge("tools", "model");
  return { graph: graph.compile({ checkpointer: saver }), times };
}

async function measureConversation(turnCount, seed, durability) {
  const agents = [];
  for (const openBackend of Object.values(BACKENDS)) {
    const backend = await openBackend(`bench_${randomBytes(8).toString("hex")}`);
    agents.push({ backend, ...createTimedAgent(backend.createSaver()) });
  }
  for (let turnIndex = 0; turnIndex < turnCount; turnIndex++) {
    for (const agent of agents) {
      const messages = [new HumanMessage(generateText(`${seed} ${turnIndex}`, 200))];
      agent.times.turnMs -= performance.now();
      agent.state = await agent.graph.invoke({ messages }, { ...CONFIG, durability });
      agent.times.turnMs += performance.now();
    }
  }
  const summarizeState = (state) =>
    state.messages.map((message) => [message.type, message.content, message.tool_calls]);
  const results = [];
  for (const { backend, times, state } of agents) {
    assert.equal(state.messages.length, 4 * turnCount);
    assert.deepEqual(
      summarizeState((await backend.createSaver().get(CONFIG)).channel_values),
      summarizeState(state),
    );
    results.push({
      "storage ms": times.storageMs / turnCount,
      "turn ms": times.turnMs / turnCount,
      MB: (await backend.countBytes()) / 1e6,
    });
    await backend.close();
  }
  return results;
}

const { values: options } = parseArgs({
  options: {
    turns: { type: "string", default: "50,200" },
    runs: { type: "string", default: "3" },
    durability: { type: "string", default: "async" },
  },
});
process.env.LANGSMITH_TRACING = "false";
await measureConversation(WARM_UP_TURN_COUNT, 0, options.durability);
for (const turnCount of options.turns.split(",").map(Number)) {
  const runs = [];
  for (let seed = 1; seed <= Number(options.runs); seed++)
    runs.push(await measureConversation(turnCount, seed, options.durability));
  console.log(`${turnCount} turns, median (range) of ${runs.length} runs:`);
  for (const [index, name] of Object.keys(BACKENDS).entries()) {
    const cells = Object.keys(runs[0][index]).map((column) => {
      const values = runs
        .map((run) => run[index][column].toFixed(2))
        .sort((left, right) => left - right);
      return `${column} ${values[values.length >> 1]} (${values[0]}-${values.at(-1)})`;
    });
    console.log(`  ${name.padEnd(16)} ${cells.join("  ")}`);
  }
}
