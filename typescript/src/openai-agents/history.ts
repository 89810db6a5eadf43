/**
 * The stored form of a session: one group, with one object for each item, named by its index.
 *
 * Each change is one commit that is conditional on the group version that it has read. The order of
 * the items is therefore that of the commits, and a delayed commit changes no later history.
 */

import { randomUUID } from "node:crypto";
import { types } from "node:util";
import type { AgentInputItem } from "@openai/agents-core";
import { checkFormat, computeDigest, FORMAT, hasFormat, readRange } from "../adapter.js";
import { createTypeError, isPlainObject, listOf } from "../arguments.js";
import type { Group } from "../group.js";
import type { Put, StoredObject } from "../types.js";

const ITEM_PREFIX = "i/";
export const TRANSACTION_PREFIX = "t/";
const INDEX_LENGTH = 12;
/** It has all items. A foreign object in it fails the calls that would read or delete it. */
export const ITEM_RANGE = { start: formatName(0), end: formatName(10 ** 10) };

/** Whether `object` is an item, or the record of a transaction, whose data is a digest. */
export function isOwnObject(object: StoredObject): boolean {
  const { name, kind, size } = object;
  if (/^i\/\d{12}$/.test(name)) return hasFormat(object) && object.metadata.created === undefined;
  return /^t\/[\w-]{22}$/.test(name) && kind !== "trace" && size === 22;
}

export type EncodedItem = { data: string | Buffer; metadata: Record<string, string> };
/** The newest items at one group version, oldest first. */
export type Tail = { version: number; objects: StoredObject[] };

/** Identifies a stored item. Items are removed only from the end, so it stands for all before it. */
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

export async function readTail(
  group: Group,
  itemCount = Infinity,
  metadataOnly = false,
): Promise<Tail> {
  const { version, objects } = await readRange(
    group,
    { ...ITEM_RANGE, reverse: true, metadataOnly },
    itemCount,
  );
  objects.forEach(checkFormat);
  return { version, objects: objects.reverse() };
}

export function hasSuffix({ objects }: Tail, suffix: EncodedItem[]): boolean {
  return suffix.length === 0 || digestItems(objects.slice(-suffix.length)) === digestItems(suffix);
}

export function parseIndex(name: string): number {
  return Number(name.slice(ITEM_PREFIX.length));
}

function formatName(index: number): string {
  return ITEM_PREFIX + String(index).padStart(INDEX_LENGTH, "0");
}

/** Returns the commit that replaces the last `count` items of the history, or all, by `items`. */
export function planReplacement({ version, objects }: Tail, count: number, items: EncodedItem[]) {
  const last = objects.at(-1);
  const length = last ? parseIndex(last.name) + 1 : 0;
  const start = Math.max(length - count, 0);
  return {
    puts: new Map<string, Put>(
      items.map(({ data, metadata }, index) => [formatName(start + index), { data, metadata }]),
    ),
    deleteRanges: count > 0 ? [{ ...ITEM_RANGE, start: formatName(start) }] : [],
    ifVersion: version,
  };
}
