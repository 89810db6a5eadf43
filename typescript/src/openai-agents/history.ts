/**
 * The stored form of a session: one group with a log of objects, each named by its index.
 *
 * Each change is conditional on the group version that it has read. The order of the log is
 * therefore that of the commits, and a delayed commit changes no later history.
 *
 * A removed item stays in the log. It is removed if it has a TTL, or if a later *marker* covers it.
 * A marker covers all objects from the name in its metadata up to itself.
 */

import { randomUUID } from "node:crypto";
import { types } from "node:util";
import type { AgentInputItem } from "@openai/agents-core";
import { checkFormat, computeDigest, FORMAT, hasFormat, MAX_COUNT } from "../adapter.js";
import { createTypeError, isPlainObject, listOf } from "../arguments.js";
import { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import type { Put, StoredObject } from "../types.js";

const ITEM_PREFIX = "i/";
export const TRANSACTION_PREFIX = "t/";
const INDEX_LENGTH = 12;
/** It has the whole log. A foreign object in it fails the calls that would read or replace it. */
export const ITEM_RANGE = { start: formatName(0), end: formatName(10 ** 10) };
/** A release that would return the removed items refuses a marker. */
const MARKER_FORMAT = "js-2";
// Pages start small and grow, so that a read transfers few of the items that a marker covers.
const FIRST_PAGE_LENGTH = 64;
const PAGE_GROWTH_FACTOR = 16;

/** Whether `object` is an item or a marker. */
export function isLogObject(object: StoredObject): boolean {
  const isIndex = /^i\/\d{12}$/.test(object.name) && object.name < ITEM_RANGE.end;
  return isIndex && hasFormat(object) && object.metadata.created === undefined;
}

/** Whether `object` is the record of a transaction, whose data is a digest. */
export function isTransactionRecord({ name, kind, size }: StoredObject): boolean {
  return /^t\/[\w-]{22}$/.test(name) && kind !== "trace" && size === 22;
}

export function createMarker(startName: string): EncodedItem {
  return { data: "", metadata: { format: MARKER_FORMAT, removedFrom: startName } };
}

/** Returns the first name that `object` covers, if it is a marker. */
export function getMarkerStart({ metadata }: StoredObject): string | undefined {
  return metadata.format === MARKER_FORMAT ? metadata.removedFrom : undefined;
}

export type EncodedItem = { data: string | Buffer; metadata: Record<string, string> };
/** The newest items at one group version, oldest first. */
export type Tail = {
  version: number;
  objects: StoredObject[];
  nextIndex: number;
  /** No item precedes `objects`. */
  isComplete: boolean;
  /** The read has passed a removed item or a marker. */
  hasRemovedItems: boolean;
};

/** Identifies a stored item. */
export type ItemVersion = Pick<StoredObject, "name" | "version">;

/** JSON has no bytes, so they become strings with a random prefix that the metadata names. */
export const encodeItems = listOf((name, item): EncodedItem => {
  if (!isPlainObject(item)) throw createTypeError(name, "a plain object", item);
  const metadata: Record<string, string> = { ...FORMAT };
  const data = JSON.stringify(item, function (key, value) {
    // `value` is already the result of `Buffer.toJSON`.
    if (!types.isUint8Array(this[key])) return value;
    metadata.bytes ??= randomUUID();
    return metadata.bytes + Buffer.from(this[key]).toString("base64");
  });
  return { data, metadata };
});

export function decodeItem({ data, metadata: { bytes: prefix } }: EncodedItem): AgentInputItem {
  if (prefix === undefined) return JSON.parse(data.toString());
  return JSON.parse(data.toString(), (_, value) =>
    typeof value === "string" && value.startsWith(prefix)
      ? new Uint8Array(Buffer.from(value.slice(prefix.length), "base64"))
      : value,
  );
}

/** The digest does not depend on the order of keys. */
export function digestItems(items: EncodedItem[]): string {
  const sortKeys = (_: string, value: unknown) =>
    isPlainObject(value)
      ? Object.fromEntries(Object.entries(value).sort(([left], [right]) => (left < right ? -1 : 1)))
      : value;
  return computeDigest(JSON.stringify(items.map(decodeItem), sortKeys));
}

type ReadOptions = { metadataOnly?: boolean; skipsForeign?: boolean; touch?: boolean };

export async function readTail(
  group: Group,
  itemCount = Infinity,
  options: ReadOptions = {},
): Promise<Tail> {
  // No commit can split a read of one page.
  for (const pageLength of [FIRST_PAGE_LENGTH, MAX_COUNT]) {
    const tail = await tryReadTail(group, itemCount, pageLength, options);
    if (tail) return tail;
  }
  throw new ConflictError(`${group} changed during a read`);
}

/** Returns `undefined` if the pages are of different versions. */
async function tryReadTail(
  group: Group,
  itemCount: number,
  pageLength: number,
  { metadataOnly, skipsForeign, touch }: ReadOptions,
): Promise<Tail | undefined> {
  const objects: StoredObject[] = [];
  const tail = { version: 0, objects, nextIndex: 0, isComplete: false, hasRemovedItems: false };
  let [end, limit, scannedCount] = [ITEM_RANGE.end, Math.min(itemCount, pageLength), 0];
  while (!tail.isComplete && objects.length < itemCount) {
    const ranges = [{ ...ITEM_RANGE, end, limit, reverse: true, metadataOnly }];
    const { version, ranges: pages } = await group.read([], { ranges, touch });
    if (scannedCount > 0 && version !== tail.version) return undefined;
    tail.version = version;
    const page = pages[0]?.objects ?? [];
    for (const object of page) {
      if (object.name >= end || objects.length === itemCount) continue;
      tail.nextIndex ||= parseIndex(object.name) + 1 || 0;
      end = object.name;
      if (skipsForeign && !isLogObject(object)) continue;
      const start = getMarkerStart(object);
      if (start === undefined) checkFormat(object);
      else if (start < end) end = start;
      if (start === undefined && object.ttlMs === undefined) objects.push(object);
      else tail.hasRemovedItems = true;
    }
    const isLastPage = !pages[0]?.nextCursor && page.every(({ name }) => name >= end);
    tail.isComplete = isLastPage || end <= ITEM_RANGE.start;
    scannedCount += page.length;
    const neededCount = itemCount + scannedCount - 2 * objects.length;
    limit = Math.min(PAGE_GROWTH_FACTOR * limit, MAX_COUNT, neededCount);
  }
  objects.reverse();
  return tail;
}

export function hasSuffix({ objects }: Tail, suffix: EncodedItem[]): boolean {
  return suffix.length === 0 || digestItems(objects.slice(-suffix.length)) === digestItems(suffix);
}

export function parseIndex(name: string): number {
  return Number(name.slice(ITEM_PREFIX.length));
}

export function formatName(index: number): string {
  return ITEM_PREFIX + String(index).padStart(INDEX_LENGTH, "0");
}

export function assignNames(items: EncodedItem[], firstIndex: number): Map<string, Put> {
  return new Map(
    items.map(({ data, metadata }, index) => [formatName(firstIndex + index), { data, metadata }]),
  );
}
