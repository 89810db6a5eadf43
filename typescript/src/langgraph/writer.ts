/** Stores checkpoints and pending writes, each with one commit. */

import { randomUUID } from "node:crypto";
import {
  type ChannelVersions,
  type Checkpoint,
  type CheckpointMetadata,
  INTERRUPT,
  type PendingWrite,
  uuid5,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import { formatAddress, retryConflicts, runInOrder } from "../adapter.js";
import type { Client } from "../client.js";
import type { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import type { Put } from "../types.js";
import type { Scope, ScopeCache } from "./cache.js";
import * as layout from "./layout.js";
import { CommitPlan, isRun } from "./logs.js";
import { createMissingCheckpointError, type ScopeRead, ThreadReader } from "./reader.js";
import { hasDeltaChannels, type Run } from "./runs.js";
import { listParts, type ValueCodec } from "./values.js";

const SPECIAL_INDEXES = new Map(Object.entries(WRITES_IDX_MAP));

const UUID = /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/;

/** Old versions of `updateState` pass no path, and neither does an update as `__input__`. */
function isUpdateTask(checkpointId: string, taskId: string, taskPath: string): boolean {
  if (taskPath.includes(INTERRUPT)) return true;
  const names = UUID.test(checkpointId) ? [INTERRUPT, "__input__"] : [];
  return names.some((name) => uuid5(name, checkpointId) === taskId);
}

/** Writes to one checkpoint namespace of the thread in `group`. */
export class ScopeWriter {
  readonly #client: Client;
  readonly #codec: ValueCodec;
  readonly #cache: ScopeCache;
  readonly #group: Group;
  readonly #namespace: string;
  readonly #run: Run | undefined;

  constructor(
    client: Client,
    codec: ValueCodec,
    cache: ScopeCache,
    group: Group,
    namespace: string,
    run: Run | undefined,
  ) {
    this.#client = client;
    this.#codec = codec;
    this.#cache = cache;
    this.#group = group;
    this.#namespace = namespace;
    this.#run = run;
  }

  async putCheckpoint(
    parentId: string | undefined,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions,
  ): Promise<void> {
    this.#run?.checkpointIds.add(checkpoint.id);
    this.#run?.recordMetadata(metadata);
    const { channel_values: channelValues, ...fields } = checkpoint;
    const values = new Map(Object.entries(channelValues ?? {}));
    const versions = new Map(Object.entries(checkpoint.channel_versions ?? {}));
    const isNew = (channel: string) => Object.hasOwn(newVersions, channel);
    // Old versions of `updateState` apply the writes of finished tasks without new versions, and
    // empty their triggers in the same way. Its copy of a checkpoint has the parent of the original.
    const isCopy = metadata?.source === "fork" && !this.#run;
    const isUpdate = (metadata?.source === "update" || isCopy) && parentId !== undefined;
    const isChanged = (channel: string) => isUpdate || isNew(channel);
    const splitChannels = (channels: string[]) =>
      Promise.all(
        channels.map(
          async (name) => [name, await this.#codec.splitValue(values.get(name), name)] as const,
        ),
      );
    const serialization = Promise.all([
      this.#codec.serializeValue(fields),
      this.#codec.serializeValue(metadata),
      splitChannels([...values.keys()].filter(isChanged)),
    ]);
    // A first checkpoint omits the channels with old versions, unless it is the copy of another.
    const hasOldChannels = parentId !== undefined || metadata?.source === "fork";
    const needsParent = [...versions.keys()].some((channel) => !isNew(channel));

    const attemptCommit = async (isRetry: boolean) => {
      const [checkpointItem, metadataItem, newValues] = await serialization;
      const cached = this.#getCachedScope();
      const { scope, parent } =
        cached && !isRetry && cached.recent?.id === parentId
          ? { scope: cached, parent: cached.recent?.record }
          : await this.#loadParent(parentId, cached);
      if (parentId !== undefined && !parent && (needsParent || cached?.latestId === parentId))
        return createMissingCheckpointError(this.#group, parentId);
      const channels = (parent?.channels ?? []).filter(
        ([name, version]) => !isChanged(name) && versions.get(name) === version,
      );
      const inherited = new Set(channels.map(([name]) => name));
      const remaining = [...values.keys()].filter(
        (name) =>
          (hasOldChannels || !versions.has(name)) && !isChanged(name) && !inherited.has(name),
      );
      const splitValues = [...newValues, ...(await splitChannels(remaining))];
      const isLatest = await this.#isLatest(scope, checkpoint.id, Boolean(parent));
      const plan = new CommitPlan(
        this.#cache.listEnclosingItems(formatAddress(this.#group), scope),
        {
          scope: scope.prefix,
          lengths: scope.logLengths,
          items: scope.items,
          parentRuns: (parent?.channels ?? [])
            .flatMap(([, , tree]) => listParts(tree))
            .filter(isRun),
        },
      );
      for (const [name, value] of splitValues)
        channels.push([name, versions.get(name) ?? null, plan.storeValue(value)]);
      const record = {
        namespace: this.#namespace,
        parentId,
        checkpoint: checkpointItem,
        metadata: metadataItem,
        channels,
      };
      const run = this.#run;
      if (run?.canCommit(scope.head.version) === false) return run.createConflictError();
      const isDelta = hasDeltaChannels(metadata);
      await this.#commitRecord(scope, checkpoint.id, record, plan, isLatest, isDelta);
      return undefined;
    };
    const getConditions = (run: Run) => run.getCheckpointConditions(parentId);
    await this.#commitInOrder([], serialization, getConditions, attemptCommit);
  }

  async putWrites(
    id: string,
    writes: PendingWrite[],
    taskId: string,
    taskPath: string,
  ): Promise<void> {
    const run = this.#run;
    run?.recordWrites(id, taskId, writes);
    const name = layout.WRITES + layout.formatScope(this.#namespace) + id;
    const writesByIndex = new Map(
      writes.map((write, index) => [SPECIAL_INDEXES.get(write[0]) ?? index, write]),
    );
    const serialization = Promise.all(
      Array.from(
        writesByIndex,
        async ([index, [channel, value]]) =>
          [index, channel, await this.#codec.splitValue(value, channel)] as const,
      ),
    );
    let scope = this.#getCachedScope();

    const attemptCommit = async (isRetry: boolean) => {
      const splitWrites = await serialization;
      if (!run && (isRetry || scope?.recent?.id !== id)) {
        const current = await this.#readAfterQueuedPuts(id);
        // Writes may precede their checkpoint, but `updateState` has read its checkpoint before.
        const canPrecede =
          !isRetry && current.fenceVersion > 0 && !isUpdateTask(id, taskId, taskPath);
        if (!current.stored && !canPrecede) return createMissingCheckpointError(this.#group, id);
        scope = current.scope;
      }
      let sequence = 0;
      if (splitWrites.some(([index]) => index < 0)) {
        const snapshot = await this.#group.read([{ name, metadataOnly: true }]);
        sequence = snapshot.objects[name]?.traceLength ?? 0;
      }
      if (scope && run?.acceptsFence(scope.fence.version) === false) scope = undefined;
      const plan = new CommitPlan(
        scope
          ? [scope.items, ...this.#cache.listEnclosingItems(formatAddress(this.#group), scope)]
          : [],
      );
      const frame = layout.encodeFrame({
        taskId,
        taskPath,
        sequence,
        writes: splitWrites.map(([index, channel, value]) => [
          index,
          channel,
          plan.storeValue(value),
        ]),
      });
      if (run?.canCommit() === false) return run.createConflictError();
      await this.#group.commit({
        puts: run?.getWritePuts(id),
        appends: { [name]: layout.splitFrame(frame) },
        ifObjectVersions: {
          ...(scope && { [layout.FENCE]: scope.fence.version }),
          ...run?.getWriteConditions(id),
        },
      });
      return undefined;
    };
    const getConditions = (run: Run) => run.getWriteConditions(id);
    await this.#commitInOrder([id, taskId], serialization, getConditions, attemptCommit);
  }

  async #readAfterQueuedPuts(id: string): Promise<ScopeRead> {
    const readScope = () =>
      new ThreadReader(this.#group).readScope(this.#namespace, id, this.#getCachedScope());
    const read = await readScope();
    return read.stored ? read : await this.#runInOrder([], readScope);
  }

  #getCachedScope(): Scope | undefined {
    return this.#cache.getScope(formatAddress(this.#group), this.#namespace);
  }

  /** `attemptCommit` throws a conflict that a retry can resolve, and returns a final one. */
  async #commitInOrder(
    keys: string[],
    serialization: Promise<unknown>,
    getConditions: (run: Run) => Record<string, number>,
    attemptCommit: (isRetry: boolean) => Promise<ConflictError | undefined>,
  ): Promise<void> {
    const run = this.#run;
    const commit = this.#runInOrder(keys, () =>
      retryConflicts(this.#group, async (isRetry) =>
        isRetry && run && !(await run.refreshConditions(getConditions(run)))
          ? run.createConflictError()
          : await attemptCommit(isRetry),
      ),
    );
    try {
      const [, conflict] = await Promise.all([serialization, commit]);
      if (conflict) throw conflict;
    } catch (error) {
      if (run) run.hasFailed = true;
      throw error;
    }
  }

  #runInOrder<Result>(keys: string[], task: () => Promise<Result>): Promise<Result> {
    const { namespace, name } = this.#group;
    return runInOrder(this.#client, [namespace, name, this.#namespace, ...keys], task);
  }

  /** Reads the parent with its items, so that the child can refer to them. */
  async #loadParent(parentId: string | undefined, cached: Scope | undefined) {
    const reader = new ThreadReader(this.#group);
    const { scope, stored } = await reader.readScope(this.#namespace, parentId, cached);
    const parent = parentId === undefined ? undefined : stored?.record;
    await reader.fetchItems(parent?.channels.map(([, , tree]) => tree) ?? [], scope);
    return { scope, parent };
  }

  /**
   * A new child of a stored checkpoint becomes the latest whatever its ID, which comes from the
   * clock of its worker. Otherwise the greatest ID is the latest, as in a copy from new to old.
   */
  async #isLatest(scope: Scope, id: string, continuesParent: boolean): Promise<boolean> {
    if (scope.latestId === undefined || id >= scope.latestId) return true;
    if (!continuesParent) return false;
    const name = layout.RECORDS + scope.prefix + id;
    return !(await this.#group.read([{ name, metadataOnly: true }])).objects[name];
  }

  async #commitRecord(
    scope: Scope,
    id: string,
    record: layout.CheckpointRecord,
    plan: CommitPlan,
    isLatest: boolean,
    isDelta: boolean,
  ): Promise<void> {
    if (this.#run?.acceptsFence(scope.fence.version) === false)
      throw this.#run.createConflictError();
    const token = randomUUID();
    const latestId = isLatest ? id : (scope.latestId ?? id);
    const frame = layout.encodeFrame(record);
    const puts = new Map<string, Put>([
      [layout.RECORDS + scope.prefix + id, { data: frame }],
      [layout.HEADS + scope.prefix, { data: "", metadata: { id: latestId, token } }],
    ]);
    if (scope.fence.version === 0) puts.set(layout.FENCE, layout.createFence(token));
    if (isDelta) puts.set(layout.DELTA_MARKERS + scope.prefix, { data: "", ifAbsent: true });
    const { version } = await this.#group.commit({
      puts,
      appends: new Map(
        Array.from(plan.appended.logs, ([log, { items }]) => [
          log,
          Array.from(items.values(), (item) => item.data),
        ]),
      ),
      ifObjectVersions: {
        ...this.#run?.getCheckpointConditions(record.parentId),
        [layout.FENCE]: scope.fence.version,
        [layout.HEADS + scope.prefix]: scope.head.version,
      },
    });
    scope.head = { version, token };
    if (scope.fence.version === 0) scope.fence = scope.head;
    if (this.#run) {
      this.#run.thread.fenceVersion ||= scope.fence.version;
      this.#run.headVersion = version;
    }
    scope.latestId = latestId;
    for (const part of record.channels.flatMap(([, , tree]) => listParts(tree)))
      if (!isRun(part)) part.detachData();
    scope.recent = { id, record, byteCount: frame.length };
    for (const [log, { items }] of plan.appended.logs) {
      for (const [offset, item] of items) scope.items.addItem(log, offset, item);
      scope.logLengths.set(log, (scope.logLengths.get(log) ?? 0) + items.size);
    }
    this.#cache.storeScope(formatAddress(this.#group), scope);
  }
}
