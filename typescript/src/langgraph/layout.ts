/**
 * The objects of one thread, which is one group.
 *
 *     h/fence          exists from the first run or checkpoint to the deletion of the thread
 *     h/SCOPE/         the head: the ID of the latest checkpoint, and a random token
 *     o/SCOPE/         the delta owner: as r/SCOPE/, but only with delta channels. Earlier releases
 *                      know no other owner, and fail a run if this object changes.
 *     r/SCOPE/         the owner: each run that continues the latest checkpoint rewrites it
 *     r/SCOPE/ID       the owner of one checkpoint: a fork, or a write of an overlapped run, rewrites it
 *     d/SCOPE/         exists once a checkpoint of the scope has delta channels
 *     c/SCOPE/ID       the record of a checkpoint
 *     w/SCOPE/ID       a trace with one batch for each call of `putWrites`
 *     l/SCOPE/PATH     a log: a trace of the items of the values at one path
 *
 * SCOPE and PATH are digests of the checkpoint namespace and of the path within the state.
 * Invariants:
 * - A log only grows, and is deleted only with its thread. A commit that is conditional on the
 *   version of the fence may therefore refer to any item that was read with that fence.
 * - Each commit to the records or logs of a scope rewrites its head, and is conditional on it.
 * - Each commit of a run is conditional on the fence and the owners that the run has read or written.
 */

import { computeDigest, FORMAT } from "../adapter.js";
import type { Put } from "../types.js";
import { Item, MAX_TRACE_RECORD_BYTES, type Tree } from "./values.js";

export const FENCE = "h/fence";
export const HEADS = "h/";
export const OWNERS = "r/";
export const DELTA_OWNERS = "o/";
export const DELTA_MARKERS = "d/";
export const RECORDS = "c/";
export const WRITES = "w/";
export const LOGS = "l/";

const OWN_NAME =
  /^(h\/fence$|[hod]\/([\w-]{22})?\/$|[rcw]\/([\w-]{22})?\/|l\/([\w-]{22})?\/[\w-]{2}$)/;

/** Whether `name` is part of the thread. A group without a fence of this package has no thread. */
export function isOwnName(name: string): boolean {
  return OWN_NAME.test(name);
}

const LENGTH_BYTES = 4;
/** A scope has at most 4,096 logs, so one page lists them. Paths that collide share a log. */
const PATH_DIGEST_LENGTH = 2;
const CHECKSUM_LENGTH = 5;

/** Consecutive items of a log. `checksum` is a prefix of the digest of the last one. */
export type Run = { log: string; start: number; count: number; checksum: string };
/** An item that is stored inline, or a reference to items of a log. */
export type Part = Item | Run;

export interface CheckpointRecord {
  namespace: string;
  parentId?: string;
  /** The checkpoint without its channel values. */
  checkpoint: Item;
  metadata: Item;
  channels: [channel: string, version: number | string | null, value: Tree<Part>][];
}

export interface WriteBatch {
  taskId: string;
  taskPath: string;
  /** The length of the trace that the writer has seen. It orders the writes that replace others. */
  sequence: number;
  writes: [index: number, channel: string, value: Tree<Part>][];
}

export function createFence(token: string): Put {
  return { data: "", metadata: { ...FORMAT, token } };
}

/** Returns `SCOPE/`. With a checkpoint ID appended, it is the key of that checkpoint. */
export function formatScope(namespace: string): string {
  return `${namespace && computeDigest(namespace)}/`;
}

export function parseCheckpointId(key: string): string {
  return key.slice(key.indexOf("/") + 1);
}

export function formatLogName(scope: string, path: string): string {
  return LOGS + scope + computeDigest(path).slice(0, PATH_DIGEST_LENGTH);
}

/** Encodes the length of a JSON header, that header, and the inline items that it refers to. */
export function encodeFrame(content: CheckpointRecord | WriteBatch): Buffer {
  const itemIndexes = new Map<Item, number>();
  const logIndexes = new Map<string, number>();
  const assignIndex = <Key>(indexes: Map<Key, number>, key: Key) =>
    indexes.get(key) ?? indexes.set(key, indexes.size).size - 1;
  const body = JSON.stringify(content, (_, value) => {
    if (value instanceof Item) return { i: assignIndex(itemIndexes, value) };
    if (value?.log === undefined) return value;
    const { log, start, count, checksum } = value as Run;
    return { r: [assignIndex(logIndexes, log), start, count, checksum.slice(0, CHECKSUM_LENGTH)] };
  });
  const items = Array.from(itemIndexes.keys(), (item) => item.data);
  const tables = JSON.stringify([items.map((data) => data.length), [...logIndexes.keys()]]);
  const header = Buffer.from(`${tables}\n${body}`);
  const frame = Buffer.concat([Buffer.alloc(LENGTH_BYTES), header, ...items]);
  frame.writeUInt32LE(header.length);
  return frame;
}

/** Decodes the concatenated results of `encodeFrame`. */
export function decodeFrames<Content>(data: Buffer): Content[] {
  const contents: Content[] = [];
  let offset = 0;
  const takeBytes = (length: number) => {
    offset += length;
    return data.subarray(offset - length, offset);
  };
  while (offset < data.length) {
    const [tables = "", body = ""] = takeBytes(takeBytes(LENGTH_BYTES).readUInt32LE())
      .toString()
      .split("\n");
    const [sizes, logs]: [number[], string[]] = JSON.parse(tables);
    const items = sizes.map((size) => new Item(takeBytes(size)));
    const content = JSON.parse(body, (_, value) => {
      if (value?.i !== undefined) return items[value.i];
      if (value?.r === undefined) return value;
      const [logIndex, start, count, checksum] = value.r;
      return { log: logs[logIndex], start, count, checksum };
    });
    contents.push(content);
  }
  return contents;
}

/** Divides `frame` into records of a trace. One append stores them consecutively. */
export function splitFrame(frame: Buffer): Buffer[] {
  return Array.from({ length: Math.ceil(frame.length / MAX_TRACE_RECORD_BYTES) }, (_, index) =>
    frame.subarray(index * MAX_TRACE_RECORD_BYTES, (index + 1) * MAX_TRACE_RECORD_BYTES),
  );
}
