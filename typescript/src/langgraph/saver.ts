import { randomUUID } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  BaseCheckpointSaver,
  type ChannelVersions,
  type Checkpoint,
  type CheckpointListOptions,
  type CheckpointMetadata,
  type CheckpointPendingWrite,
  type CheckpointTuple,
  type DeltaChannelHistory,
  getCheckpointId,
  maxChannelVersion,
  type PendingWrite,
  type SerializerProtocol,
  TASKS,
} from "@langchain/langgraph-checkpoint";
import {
  checkClient,
  checkFormat,
  createRoutingChecks,
  deleteOwnObjects,
  ForeignObjectError,
  formatAddress,
  retryConflicts,
} from "../adapter.js";
import {
  checkInteger,
  checkName,
  checkString,
  isPlainObject,
  objectOf,
  optional,
} from "../arguments.js";
import type { Client } from "../client.js";
import { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import type { StoredObject } from "../types.js";
import { type Scope, ScopeCache } from "./cache.js";
import { createFence, FENCE, isOwnName, type Part } from "./layout.js";
import { resolveParts } from "./logs.js";
import {
  createMissingCheckpointError,
  type StoredCheckpoint,
  type StoredWrite,
  ThreadReader,
} from "./reader.js";
import { RunRegistry } from "./run-registry.js";
import { type Tree, ValueCodec } from "./values.js";
import { ScopeWriter } from "./writer.js";

export interface TiermemSaverOptions {
  /** The tiermem namespace, or a function of `configurable`. The default is "langgraph-js". */
  namespace?: string | ((config: RunnableConfig) => string);
  /** It precedes the thread ID in the name of each group. */
  groupPrefix?: string;
  serde?: SerializerProtocol;
  /** The memory for the values of recent threads. The default is 256 MiB. */
  cacheBytes?: number;
}

/** Earlier checkpoints have their `Send`s only in the pending writes of their parent. */
const FIRST_FORMAT_WITH_TASKS = 4;

const LANGGRAPH_KEY = /^(__|(thread_id|checkpoint_(ns|id|map))$)/;

const checkOptions = objectOf({
  ...createRoutingChecks<RunnableConfig>("langgraph-js"),
  serde: (_, serde) => serde as SerializerProtocol | undefined,
  cacheBytes: optional(checkInteger, 256 << 20),
});

function getNamespace(config: RunnableConfig): string {
  return checkString("configurable.checkpoint_ns", config.configurable?.checkpoint_ns ?? "");
}

function getId(config: RunnableConfig | undefined): string | undefined {
  return checkString("configurable.checkpoint_id", getCheckpointId(config ?? {})) || undefined;
}

/** An object matches if it has the fields of `filter`, at any depth. */
function matchesFilter(value: unknown, filter: unknown): boolean {
  if (!isPlainObject(filter)) return filter === undefined || isDeepStrictEqual(value, filter);
  return (
    isPlainObject(value) &&
    Object.keys(filter).every((key) => matchesFilter(value[key], filter[key]))
  );
}

/** A LangGraph checkpointer. A thread is one group, and a checkpoint stores only what is new. */
export class TiermemSaver extends BaseCheckpointSaver {
  readonly #client: Client;
  readonly #selectNamespace: (config: RunnableConfig) => string;
  readonly #isRouted: boolean;
  readonly #groupPrefix: string;
  readonly #cache: ScopeCache;
  readonly #runs = new RunRegistry();
  readonly #codec = new ValueCodec(() => this.serde);

  constructor(client: Client, options: TiermemSaverOptions = {}) {
    const { namespace, groupPrefix, serde, cacheBytes } = checkOptions("options", options);
    super(serde);
    this.#client = checkClient(client);
    this.#selectNamespace = namespace;
    this.#isRouted = typeof options.namespace === "function";
    this.#groupPrefix = groupPrefix;
    this.#cache = new ScopeCache(cacheBytes);
  }

  async getTuple(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const threadId = config.configurable?.thread_id;
    if (threadId === undefined) return undefined;
    const group = this.#getGroup(config);
    const namespace = getNamespace(config);
    const run = this.#runs.startRun(config, group, namespace);
    const id = getId(config);
    const { read, tuple } = await retryConflicts(group, async (isRetry) => {
      if (run?.isRefused) return {};
      const reader = new ThreadReader(group);
      const cached = this.#cache.getScope(formatAddress(group), namespace);
      let read = await reader.readScope(namespace, id, cached);
      if (isRetry && id === undefined && run?.acceptsFence(read.fenceVersion) && !run.isOwner) {
        await run.becomeOwner(read);
        read = await reader.readScope(namespace, id, read.scope);
      }
      const { scope, stored } = read;
      const tuple = stored && (await this.#loadTuple(reader, config, stored, scope));
      if (stored)
        scope.recent = { id: stored.id, record: stored.record, byteCount: stored.byteCount };
      if (run?.acceptsFence(read.fenceVersion)) await run.claimScope(read, tuple?.metadata);
      return { read, tuple };
    });
    if (run && !(read && run.acceptsFence(read.fenceVersion))) throw run.createConflictError();
    if (tuple) run?.checkpointIds.add(tuple.checkpoint.id);
    if (read) this.#cache.storeScope(formatAddress(group), read.scope);
    return tuple;
  }

  /** Yields the checkpoints of a thread by descending ID. Without one, it visits all threads. */
  async *list(
    config: RunnableConfig,
    options?: CheckpointListOptions,
  ): AsyncGenerator<CheckpointTuple> {
    const threadId = config.configurable?.thread_id ?? undefined;
    const namespace = config.configurable?.checkpoint_ns == null ? undefined : getNamespace(config);
    const [id = "", beforeId = ""] = [getId(config), getId(options?.before)];
    let remainingCount = options?.limit ?? Infinity;
    if (remainingCount <= 0 || (beforeId && id >= beforeId)) return;
    // In a replay, this is the first call of a subgraph, which `getTuple` then makes an owner.
    const run =
      threadId !== undefined && namespace
        ? this.#runs.findRun(config, this.#getGroup(config), namespace)
        : undefined;
    for await (const threadConfig of threadId === undefined
      ? this.#listThreads(config)
      : [config]) {
      const reader = new ThreadReader(this.#getGroup(threadConfig), threadId !== undefined);
      try {
        for await (const stored of reader.listCheckpoints(
          namespace,
          id,
          id ? `${id}\0` : beforeId,
          remainingCount,
        )) {
          if (options?.filter) {
            const metadata = await this.#codec.deserializeValue(stored.record.metadata);
            if (!matchesFilter(metadata, options.filter)) continue;
          }
          if (run?.isOwner === false) {
            const configurable = { ...config.configurable, checkpoint_id: stored.id };
            await this.getTuple({ ...config, configurable });
          }
          yield await this.#loadTuple(reader, threadConfig, stored);
          if (--remainingCount <= 0) return;
        }
      } catch (error) {
        // A listing of all threads skips a deleted thread, and one of another saver.
        const isSkipped = error instanceof ConflictError || error instanceof ForeignObjectError;
        if (!isSkipped || threadId !== undefined) throw error;
      }
    }
    if (run?.isOwner === false) await this.getTuple(config);
  }

  async put(
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions = checkpoint.channel_versions,
  ): Promise<RunnableConfig> {
    const writer = this.#createWriter(config);
    const id = checkName("checkpoint.id", checkpoint.id);
    await writer.putCheckpoint(getId(config), checkpoint, metadata, newVersions);
    return this.#createConfig(config, getNamespace(config), id);
  }

  async putWrites(
    config: RunnableConfig,
    writes: PendingWrite[],
    taskId: string,
    taskPath = "",
  ): Promise<void> {
    const writer = this.#createWriter(config);
    const id = checkName("configurable.checkpoint_id", getId(config));
    if (writes.length > 0)
      await writer.putWrites(id, writes, checkString("taskId", taskId), taskPath);
  }

  /**
   * Deletes a thread, and its group unless that has other objects. A run that is in progress on it
   * fails with `ConflictError`.
   */
  async deleteThread(threadId: string): Promise<void> {
    const group = this.#getGroup({ configurable: { thread_id: threadId } });
    // With the conditions, a delayed commit deletes no later turn.
    await retryConflicts(group, async (isRetry) => {
      const { version, objects } = await group.read([FENCE], { touch: false });
      const fence = objects[FENCE];
      if (fence) checkFormat(fence);
      let ifVersion = version;
      if (isRetry && fence) {
        // A new fence stops the runs whose commits would otherwise precede each attempt.
        const puts = { [FENCE]: createFence(randomUUID()) };
        const ifObjectVersions = { [FENCE]: fence.version };
        ifVersion = (await group.commit({ puts, ifObjectVersions })).version;
      }
      const isOwn = ({ name }: StoredObject) => fence !== undefined && isOwnName(name);
      await deleteOwnObjects(group, ifVersion, isOwn, false);
    });
    this.#cache.dropData(formatAddress(group));
  }

  /** Reads the ancestors in pages, and deserializes only the values of `channels`. */
  override async getDeltaChannelHistory(options: {
    config: RunnableConfig;
    channels: string[];
  }): Promise<Record<string, DeltaChannelHistory>> {
    const { config, channels } = options;
    if (channels.length === 0) return {};
    const group = this.#getGroup(config);
    const reader = new ThreadReader(group);
    const [namespace, id] = [getNamespace(config), getId(config)];
    const { stored } = await reader.readScope(namespace, id);
    if (id !== undefined && !stored) throw createMissingCheckpointError(group, id);
    const unseeded = new Set(channels);
    const seeds: [string, Tree<Part>][] = [];
    const steps: StoredWrite[][] = [];
    for await (const { record, writes } of reader.listAncestors(
      namespace,
      stored?.record.parentId,
    )) {
      steps.push(writes.filter((write) => unseeded.has(write.channel)));
      for (const [channel, , tree] of record.channels)
        if (unseeded.delete(channel)) seeds.push([channel, tree]);
      if (unseeded.size === 0) break;
    }
    const { values, writes } = await this.#loadValues(reader, seeds, steps.reverse().flat());
    return Object.fromEntries(
      channels.map((channel) => {
        const history = { writes: writes.filter((write) => write[1] === channel) };
        return [
          channel,
          Object.hasOwn(values, channel) ? { ...history, seed: values[channel] } : history,
        ];
      }),
    );
  }

  #getGroup(config: RunnableConfig): Group {
    const threadId = config.configurable?.thread_id;
    const name = Number.isSafeInteger(threadId) ? String(threadId) : threadId;
    const groupName = this.#groupPrefix + checkName("configurable.thread_id", name);
    return this.#client.group(this.#selectNamespace(config), groupName);
  }

  /** Yields `config` with the ID of each thread in its namespace. */
  async *#listThreads(config: RunnableConfig): AsyncGenerator<RunnableConfig> {
    const [prefix, configurable] = [this.#groupPrefix, config.configurable ?? {}];
    const namespace = this.#selectNamespace({ ...config, configurable });
    for await (const name of this.#client.listGroups(namespace, { prefix })) {
      const thread_id = name.slice(prefix.length);
      if (thread_id) yield { ...config, configurable: { ...configurable, thread_id } };
    }
  }

  /** The result selects the same tiermem namespace as `config`. */
  #createConfig({ configurable = {} }: RunnableConfig, namespace: string, id: string) {
    const entries = this.#isRouted ? Object.entries(configurable) : [];
    const fields = Object.fromEntries(entries.filter(([key]) => !LANGGRAPH_KEY.test(key)));
    const { thread_id } = configurable;
    return { configurable: { ...fields, thread_id, checkpoint_ns: namespace, checkpoint_id: id } };
  }

  #createWriter(config: RunnableConfig): ScopeWriter {
    const group = this.#getGroup(config);
    const namespace = getNamespace(config);
    const run = this.#runs.findRun(config, group, namespace);
    return new ScopeWriter(this.#client, this.#codec, this.#cache, group, namespace, run);
  }

  async #loadValues(
    reader: ThreadReader,
    channels: [string, Tree<Part>][],
    storedWrites: StoredWrite[],
    scope?: Scope,
  ) {
    const trees = [
      ...channels.map(([, tree]) => tree),
      ...storedWrites.map((write) => write.value),
    ];
    const sources = await reader.fetchItems(trees, scope);
    const joinValue = (tree: Tree<Part>) =>
      this.#codec.joinValue(tree, (parts) => resolveParts(sources, parts));
    const entries: [string, unknown][] = [];
    const writes: CheckpointPendingWrite[] = [];
    for (const [channel, tree] of channels) entries.push([channel, await joinValue(tree)]);
    for (const { key, channel, value } of storedWrites)
      writes.push([key[1], channel, await joinValue(value)]);
    return { values: Object.fromEntries(entries), writes };
  }

  async #loadTuple(
    reader: ThreadReader,
    config: RunnableConfig,
    stored: StoredCheckpoint,
    scope?: Scope,
  ): Promise<CheckpointTuple> {
    const { namespace, parentId, ...record } = stored.record;
    const createConfig = (id: string) => this.#createConfig(config, namespace, id);
    const checkpoint = await this.#codec.deserializeValue<Checkpoint>(record.checkpoint);
    const channels = record.channels.map(([channel, , tree]): [string, Tree<Part>] => [
      channel,
      tree,
    ]);
    if (checkpoint.v < FIRST_FORMAT_WITH_TASKS && parentId !== undefined) {
      const sends = (await reader.readWrites(namespace, parentId)).filter(
        (write) => write.channel === TASKS,
      );
      channels.push([TASKS, { kind: "elements", children: sends.map((write) => write.value) }]);
      const versions = Object.values(checkpoint.channel_versions);
      checkpoint.channel_versions[TASKS] =
        versions.length > 0 ? maxChannelVersion(...versions) : this.getNextVersion(undefined);
    }
    const { values, writes } = await this.#loadValues(reader, channels, stored.writes, scope);
    return {
      config: createConfig(stored.id),
      checkpoint: { ...checkpoint, channel_values: values },
      metadata: await this.#codec.deserializeValue(record.metadata),
      pendingWrites: writes,
      ...(parentId !== undefined && { parentConfig: createConfig(parentId) }),
    };
  }
}
