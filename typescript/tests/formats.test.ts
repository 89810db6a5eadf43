/** Compares each fixture of the format js-1 with the same data in the in-memory classes. */

import { execFileSync } from "node:child_process";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { Command } from "@langchain/langgraph";
import { InMemoryStore, MemorySaver } from "@langchain/langgraph-checkpoint";
import { MemorySession } from "@openai/agents-core";
import { beforeAll, describe, expect, test } from "vitest";
import { TiermemSaver, TiermemStore } from "../src/langgraph/index.js";
import { TiermemSession } from "../src/openai-agents/index.js";
import {
  CONFIG,
  createGraph,
  INDEX,
  NAMESPACES,
  runTurn,
  TRANSACTION,
  writeData,
} from "./adapter-data.js";
import { createTemporaryDirectory, getBinary } from "./cluster.js";
import { collectValues, createClient } from "./support.js";

const client = createClient();

const FIXTURES = [
  { name: "js-1", creationTime: "2027-01-09T14:21:02.778Z" },
  { name: "js-1-release-7", creationTime: "2027-01-10T20:24:49.329Z" },
];

describe.each(FIXTURES)("$name", ({ name, creationTime }) => {
  const actual = {
    saver: new TiermemSaver(client, { namespace: NAMESPACES.saver }),
    store: new TiermemStore(client, { namespace: NAMESPACES.store, index: INDEX }),
    session: new TiermemSession("chat", client, { namespace: NAMESPACES.session }),
  };
  const expected = {
    saver: new MemorySaver(),
    store: new InMemoryStore({ index: INDEX }),
    session: new MemorySession(),
  };

  beforeAll(async () => {
    for (const namespace of Object.values(NAMESPACES)) await client.deleteNamespace(namespace);
    const directory = createTemporaryDirectory();
    execFileSync("tar", [
      "-xzf",
      join(import.meta.dirname, `fixtures/${name}.tar.gz`),
      "-C",
      directory,
    ]);
    execFileSync(getBinary(), ["import", "--timeout=60", join(directory, name)]);
    rmSync(directory, { recursive: true });
    await writeData(expected);
  });

  async function compareResults(useAdapters) {
    const result = await useAdapters(actual);
    expect(result).toEqual(await useAdapters(expected));
    return result;
  }

  test("the thread opens, resumes and continues", async () => {
    const { final } = await compareResults(async ({ saver }) => {
      const graph = createGraph(saver);
      const history = await collectValues(graph.getStateHistory(CONFIG));
      const tuples = await collectValues(saver.list(CONFIG));
      const { tasks } = await graph.getState(CONFIG, { subgraphs: true });
      await graph.invoke(new Command({ resume: "no" }), CONFIG);
      return {
        history: history.map(({ values, next, tasks }) => [
          values,
          next,
          tasks.map((task) => task.result),
        ]),
        checkpointCount: tuples.length,
        subgraphValues: tasks[0].state.values,
        final: await runTurn(graph, "d"),
      };
    });
    expect(final.messages.map((message) => message.content).join()).toBe(
      "a,fork,reply,c,reply,ask,yes no,d,reply",
    );
  });

  test("the store opens, filters and ranks", async () => {
    const [items] = await compareResults(async ({ store }) => {
      await store.put(["x"], "new", { text: "aaaaa" });
      const results = [
        await store.search([]),
        await store.search([], { query: "bb" }),
        await store.search(["user"], { filter: { rank: { $gte: 2 } } }),
      ];
      return results.map((hits) =>
        hits.map((item) => [item.namespace, item.key, item.value, item.score?.toFixed(4)]),
      );
    });
    expect(items).toHaveLength(5);
    expect((await actual.store.get(["user", "facts"], "1")).createdAt).toEqual(
      new Date(creationTime),
    );
    for (const label of ["user", "wide"])
      await expect(actual.store.search([label], { filter: { body: "" } })).rejects.toThrow(
        "filter depends on",
      );
  });

  test("the session opens, and repeats no transaction", async () => {
    const items = await compareResults(async ({ session }) => {
      await session.applyHistoryTransaction(TRANSACTION);
      await session.addItems([{ role: "user", content: "new" }]);
      return await session.getItems();
    });
    expect(items).toHaveLength(4);
  });
});
