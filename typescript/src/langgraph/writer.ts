/** Stores checkpoints and pending writes, each with one commit. */

import { randomUUID } from "node:crypto";
import {
  type ChannelVersions,
  type Checkpoint,
  type CheckpointMetadata,
  type PendingWrite,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import { FORMAT, retryConflicts, runInOrder } from "../adapter.js";
import type { Client } from "../client.js";
import type { Group } from "../group.js";
import type { Put } from "../types.js";
import type { Scope, ScopeCache } from "./cache.js";
import * as layout from "./layout.js";
import { CommitPlan, isRun } from "./logs.js";
import { createMissingCheckpointError, ThreadReader } from "./reader.js";
import type { Run } from "./runs.js";
import { listParts, type ValueCodec } from "./values.js";

const SPECIAL_INDEXES = new Map(Object.entries(WRITES_IDX_MAP));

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
    signal: AbortSignal | undefined,
  ): Promise<void> {
    this.#run?.checkpointIds.add(checkpoint.id);
    const { channel_values: channelValues, ...fields } = checkpoint;
    const values = new Map(Object.entries(channelValues ?? {}));
    const versions = new Map(Object.entries(checkpoint.channel_versions ?? {}));
    const isNew = (channel: string) => Object.hasOwn(newVersions, channel);
    const splitChannels = (channels: string[]) =>
      Promise.all(
        channels.map(
          async (name) => [name, await this.#codec.splitValue(values.get(name), name)] as const,
        ),
      );
    const serialization = Promise.all([
      this.#codec.serializeValue(fields),
      this.#codec.serializeValue(metadata),
      splitChannels([...values.keys()].filter(isNew)),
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
        return false;
      const channels = (parent?.channels ?? []).filter(
        ([name, version]) => !isNew(name) && versions.get(name) === version,
      );
      const inherited = new Set(channels.map(([name]) => name));
      const remaining = [...values.keys()].filter(
        (name) => (hasOldChannels || !versions.has(name)) && !isNew(name) && !inherited.has(name),
      );
      const splitValues = [...newValues, ...(await splitChannels(remaining))];
      // An aborted `invoke` does not wait for its checkpoints, which must not hide the next turn.
      const isSuperseded = signal?.aborted && parentId !== scope.latestId;
      const isLatest = await this.#isLatest(scope, checkpoint.id, Boolean(parent) && !isSuperseded);
      const plan = new CommitPlan(this.#cache.listEnclosingItems(this.#group.name, scope), {
        scope: scope.prefix,
        lengths: scope.logLengths,
        items: scope.items,
        parentRuns: (parent?.channels ?? []).flatMap(([, , tree]) => listParts(tree)).filter(isRun),
      });
      for (const [name, value] of splitValues)
        channels.push([name, versions.get(name) ?? null, plan.storeValue(value)]);
      const record = {
        namespace: this.#namespace,
        parentId,
        checkpoint: checkpointItem,
        metadata: metadataItem,
        channels,
      };
      await this.#commitRecord(scope, checkpoint.id, record, plan, isLatest);
      return true;
    };
    await Promise.all([serialization, this.#commitInOrder([], parentId, attemptCommit)]);
  }

  async putWrites(
    id: string,
    writes: PendingWrite[],
    taskId: string,
    taskPath: string,
  ): Promise<void> {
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
      if (isRetry) {
        const current = await new ThreadReader(this.#group).readScope(this.#namespace, id);
        if (!current.stored) return false;
        scope = current.scope;
      }
      // A queued checkpoint may create the fence, on which these writes can then be conditional.
      if (this.#run?.thread.fenceVersion === 0) await this.#runInOrder([], async () => {});
      let sequence = 0;
      if (splitWrites.some(([index]) => index < 0)) {
        const snapshot = await this.#group.read([{ name, metadataOnly: true }]);
        sequence = snapshot.objects[name]?.traceLength ?? 0;
      }
      if (scope && this.#run?.acceptsFence(scope.fence.version) === false) scope = undefined;
      const plan = new CommitPlan(
        scope ? [scope.items, ...this.#cache.listEnclosingItems(this.#group.name, scope)] : [],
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
      // The first writes of a thread can precede or follow the checkpoint that creates its fence.
      const ifObjectVersions = {
        ...(scope?.fence.version ? { [layout.FENCE]: scope.fence.version } : {}),
        ...this.#run?.getConditions(),
      };
      await this.#group.commit({ appends: { [name]: layout.splitFrame(frame) }, ifObjectVersions });
      return true;
    };
    await Promise.all([serialization, this.#commitInOrder([id, taskId], id, attemptCommit)]);
  }

  #getCachedScope(): Scope | undefined {
    return this.#cache.getScope(this.#group.name, this.#namespace);
  }

  /** `attemptCommit` returns `false` if the checkpoint `requiredId` is not stored. */
  async #commitInOrder(
    keys: string[],
    requiredId: string | undefined,
    attemptCommit: (isRetry: boolean) => Promise<boolean>,
  ): Promise<void> {
    const [group, run] = [this.#group, this.#run];
    // These conflicts are final, so they are returned instead of thrown.
    const error = await this.#runInOrder(keys, () =>
      retryConflicts(group, async (isRetry) => {
        if (isRetry && run && !(await run.verifyConditions())) return run.createConflictError();
        return (await attemptCommit(isRetry))
          ? undefined
          : createMissingCheckpointError(group, requiredId);
      }),
    );
    if (error) throw error;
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
    if (scope.fence.version === 0)
      puts.set(layout.FENCE, { data: "", metadata: { ...FORMAT, token } });
    const { version } = await this.#group.commit({
      puts,
      appends: new Map(
        Array.from(plan.appended.logs, ([log, { items }]) => [
          log,
          Array.from(items.values(), (item) => item.data),
        ]),
      ),
      ifObjectVersions: {
        ...this.#run?.getConditions(),
        [layout.FENCE]: scope.fence.version,
        [layout.HEADS + scope.prefix]: scope.head.version,
      },
    });
    scope.head = { version, token };
    if (scope.fence.version === 0) scope.fence = scope.head;
    if (this.#run) this.#run.thread.fenceVersion ||= scope.fence.version;
    scope.latestId = latestId;
    scope.recent = { id, record, byteCount: frame.length };
    for (const [log, { items }] of plan.appended.logs) {
      for (const [offset, item] of items) scope.items.addItem(log, offset, item);
      scope.logLengths.set(log, (scope.logLengths.get(log) ?? 0) + items.size);
    }
    this.#cache.storeScope(this.#group.name, scope);
  }
}
