/** Reads the objects of one thread, without deserializing values. */

import { compareWritesSortKeys, type WritesSortKey } from "@langchain/langgraph-checkpoint";
import { checkFormat, MAX_COUNT } from "../adapter.js";
import { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import type { ReadOptions, Snapshot, StoredObject, TraceRead } from "../types.js";
import { isSameRevision, type Revision, readRevision, Scope } from "./cache.js";
import * as layout from "./layout.js";
import { getItem, isRun, LogItems } from "./logs.js";
import { Item, listParts, type Tree } from "./values.js";

const FIRST_PAGE_LENGTH = 16;
const MAX_PAGE_LENGTH = 256;
/** A read of a log also fetches a gap of this many items, instead of leaving the rest to another. */
const MAX_GAP_LENGTH = 64;

export type StoredWrite = {
  key: WritesSortKey;
  sequence: number;
  channel: string;
  value: Tree<layout.Part>;
};

export interface StoredCheckpoint {
  id: string;
  record: layout.CheckpointRecord;
  byteCount: number;
  writes: StoredWrite[];
  writeTraceLength: number;
  ownerVersion: number;
}

/** Later commits change `scope`, which may be cached, and only a claim changes the rest. */
export interface ScopeRead {
  scope: Scope;
  stored?: StoredCheckpoint;
  head: StoredObject | undefined;
  fenceVersion: number;
  ownerVersion: number;
  deltaOwnerVersion: number;
}

/**
 * The first write with a task ID and an index is final, except for the negative indexes of errors,
 * interrupts and their answers. Such a write replaces only those that its writer has seen, so a
 * delayed commit of a dead worker replaces no later one.
 */
function decodeWrites(records: Buffer[] = []): StoredWrite[] {
  const writes = new Map<string, StoredWrite>();
  for (const batch of layout.decodeFrames<layout.WriteBatch>(Buffer.concat(records))) {
    const { taskId, taskPath, sequence } = batch;
    for (const [index, channel, value] of batch.writes) {
      const previous = writes.get(`${index}/${taskId}`);
      if (previous && (index >= 0 || sequence <= previous.sequence)) continue;
      writes.set(`${index}/${taskId}`, {
        key: [taskPath, taskId, index],
        sequence,
        channel,
        value,
      });
    }
  }
  return [...writes.values()].sort((left, right) => compareWritesSortKeys(left.key, right.key));
}

function decodeCheckpoint(snapshot: Snapshot, key: string): StoredCheckpoint | undefined {
  const data = snapshot.objects[layout.RECORDS + key]?.data;
  const record = data && layout.decodeFrames<layout.CheckpointRecord>(data)[0];
  if (!record) return undefined;
  const trace = snapshot.traces[layout.WRITES + key];
  return {
    id: layout.parseCheckpointId(key),
    record,
    byteCount: data.length,
    writes: decodeWrites(trace?.records),
    writeTraceLength: trace?.length ?? 0,
    ownerVersion: snapshot.objects[layout.OWNERS + key]?.version ?? 0,
  };
}

export function createMissingCheckpointError(group: Group, id: string | undefined): ConflictError {
  return new ConflictError(
    `checkpoint ${JSON.stringify(id)} is not in ${group}; the thread may have been deleted`,
  );
}

/** The reads of one operation. They throw `ConflictError` if the thread is deleted between them. */
export class ThreadReader {
  readonly #group: Group;
  readonly #touch: boolean;
  /** The fetched items that belong to no cached scope. */
  readonly #items = new LogItems();
  #fence: Revision = readRevision(undefined);

  constructor(group: Group, touch = true) {
    this.#group = group;
    this.#touch = touch;
  }

  /** Reads a scope with the checkpoint `id`, or its latest. It returns `cached` if that is valid. */
  async readScope(
    namespace: string,
    id: string | undefined,
    cached?: Scope,
    expectedId = id ?? cached?.latestId,
  ): Promise<ScopeRead> {
    const prefix = layout.formatScope(namespace);
    const keys = expectedId === undefined ? [] : [prefix + expectedId];
    const ranges = cached
      ? []
      : [{ prefix: layout.LOGS + prefix, limit: MAX_COUNT, metadataOnly: true }];
    const names = [layout.HEADS + prefix, layout.OWNERS + prefix, layout.DELTA_OWNERS + prefix];
    const snapshot = await this.#readKeys(keys, names, ranges);
    const [head, owner, deltaOwner] = names.map((name) => snapshot.objects[name]);
    const isValid =
      cached &&
      isSameRevision(cached.head, readRevision(head)) &&
      isSameRevision(cached.fence, this.#fence);
    const actualId = id ?? head?.metadata.id;
    if (cached && !isValid) return await this.readScope(namespace, id, undefined, actualId);
    const scope =
      cached ?? new Scope(namespace, this.#fence, head, snapshot.ranges[0]?.objects ?? []);
    const read = {
      scope,
      head,
      fenceVersion: this.#fence.version,
      ownerVersion: owner?.version ?? 0,
      deltaOwnerVersion: deltaOwner?.version ?? 0,
    };
    if (actualId === undefined) return read;
    const key = prefix + actualId;
    return {
      ...read,
      stored: decodeCheckpoint(
        actualId === expectedId ? snapshot : await this.#readKeys([key]),
        key,
      ),
    };
  }

  async readWrites(namespace: string, id: string): Promise<StoredWrite[]> {
    const name = layout.WRITES + layout.formatScope(namespace) + id;
    return decodeWrites((await this.#read([], { traces: { [name]: {} } })).traces[name]?.records);
  }

  /** Yields the checkpoints with IDs in [`startId`, `endId`) by descending ID. "" is no bound. */
  async *listCheckpoints(
    namespace: string | undefined,
    startId: string,
    endId: string,
    firstPageLength = FIRST_PAGE_LENGTH,
  ): AsyncGenerator<StoredCheckpoint> {
    const keys =
      namespace === undefined
        ? await this.#listAllKeys(startId, endId)
        : this.#listKeys(layout.formatScope(namespace), startId, endId);
    let pageLength = Math.min(firstPageLength, FIRST_PAGE_LENGTH);
    const page: string[] = [];
    for await (const key of keys) {
      if (page.push(key) < pageLength) continue;
      yield* await this.#readCheckpoints(page.splice(0));
      pageLength = Math.min(4 * pageLength, MAX_PAGE_LENGTH);
    }
    if (page.length > 0) yield* await this.#readCheckpoints(page);
  }

  /** Yields the checkpoint `id` and its ancestors, up to the first one that is not stored. */
  async *listAncestors(
    namespace: string,
    id: string | undefined,
  ): AsyncGenerator<StoredCheckpoint> {
    const visitedIds = new Set<string>();
    let nextId = id;
    while (nextId !== undefined && !visitedIds.has(nextId)) {
      visitedIds.add(nextId);
      for await (const stored of this.listCheckpoints(namespace, "", `${nextId}\0`)) {
        if (stored.id < nextId) return;
        if (stored.id > nextId) continue;
        yield stored;
        nextId = stored.record.parentId;
        // After clock skew, a parent can have a greater ID, from which the listing restarts.
        if (nextId === undefined || nextId >= stored.id) break;
      }
    }
  }

  /** Fetches the items that `trees` refer to, and returns the sources that have them. */
  async fetchItems(trees: Tree<layout.Part>[], scope?: Scope): Promise<LogItems[]> {
    const scopeItems = scope?.items ?? this.#items;
    const sources = [scopeItems, this.#items];
    const runs = trees
      .flatMap(listParts)
      .filter(isRun)
      .sort((left, right) => left.start - right.start);
    // A read has one selection for each trace, so the Nth interval of each log is in the Nth read.
    const reads: Map<string, Required<Omit<TraceRead, "last">>>[] = [];
    const readIndexes = new Map<string, number>();
    for (const { log, start, count } of runs) {
      let offset = start;
      while (offset < start + count && getItem(sources, log, offset)) offset++;
      if (offset === start + count) continue;
      const index = readIndexes.get(log) ?? -1;
      const interval = reads[index]?.get(log);
      if (interval && offset <= interval.offset + interval.limit + MAX_GAP_LENGTH) {
        interval.limit = Math.max(interval.limit, start + count - interval.offset);
      } else {
        reads[index + 1] = (reads[index + 1] ?? new Map()).set(log, {
          offset,
          limit: start + count - offset,
        });
        readIndexes.set(log, index + 1);
      }
    }
    const snapshots = await Promise.all(reads.map((traces) => this.#read([], { traces })));
    for (const { name, firstOffset, records } of snapshots.flatMap(({ traces }) =>
      Object.values(traces),
    )) {
      const target =
        scope && name.startsWith(layout.LOGS + scope.prefix) ? scopeItems : this.#items;
      for (const [index, data] of records.entries())
        target.addItem(name, firstOffset + index, new Item(data));
    }
    return sources;
  }

  async *#listKeys(scope: string, startId = "", endId = ""): AsyncGenerator<string> {
    const prefix = layout.RECORDS + scope;
    const range = {
      prefix,
      start: prefix + startId,
      end: endId && prefix + endId,
      reverse: true,
      metadataOnly: true,
    };
    let cursor: string | undefined;
    for (let limit = FIRST_PAGE_LENGTH; ; limit = Math.min(4 * limit, MAX_COUNT)) {
      const [page] = (await this.#read([], { ranges: [{ ...range, cursor, limit }] })).ranges;
      if (this.#fence.version === 0) return;
      for (const { name } of page?.objects ?? [])
        if (layout.isOwnName(name)) yield name.slice(layout.RECORDS.length);
      cursor = page?.nextCursor;
      if (!cursor) return;
    }
  }

  async #listAllKeys(startId: string, endId: string): Promise<string[]> {
    const entries: { id: string; key: string }[] = [];
    for await (const key of this.#listKeys("")) {
      const id = layout.parseCheckpointId(key);
      if (id >= startId && (!endId || id < endId)) entries.push({ id, key });
    }
    return entries.sort((left, right) => (left.id < right.id ? 1 : -1)).map(({ key }) => key);
  }

  async #readCheckpoints(keys: string[]): Promise<StoredCheckpoint[]> {
    const snapshot = await this.#readKeys(keys);
    return keys.flatMap((key) => decodeCheckpoint(snapshot, key) ?? []);
  }

  #readKeys(
    keys: string[],
    names: string[] = [],
    ranges: ReadOptions["ranges"] = [],
  ): Promise<Snapshot> {
    const traces = new Map(keys.map((key) => [layout.WRITES + key, {}]));
    const keyNames = keys.flatMap((key) => [layout.RECORDS + key, layout.OWNERS + key]);
    return this.#read([...names, ...keyNames], { traces, ranges });
  }

  async #read(names: string[], options: ReadOptions): Promise<Snapshot> {
    const snapshot = await this.#group.read([layout.FENCE, ...names], {
      ...options,
      touch: this.#touch,
    });
    const fence = snapshot.objects[layout.FENCE];
    if (fence) checkFormat(fence);
    if (this.#fence.version > 0 && !isSameRevision(this.#fence, readRevision(fence))) {
      throw new ConflictError(`the thread in ${this.#group} was deleted during a read`);
    }
    this.#fence = readRevision(fence);
    return snapshot;
  }
}
