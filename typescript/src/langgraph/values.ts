/** Divides values into serialized items, so that successive versions of a value share most items. */

import { JsonPlusSerializer, type SerializerProtocol } from "@langchain/langgraph-checkpoint";
import { computeDigest } from "../adapter.js";
import { isPlainObject } from "../arguments.js";
import { createFingerprint, type Fingerprint, matchesFingerprint } from "./fingerprint.js";

/** Immutable bytes: the type name of the serializer, a NUL and its output, or a chunk of that. */
export class Item {
  data: Buffer;
  #digest: string | undefined;

  constructor(data: Buffer) {
    this.data = data;
  }

  get digest(): string {
    this.#digest ??= computeDigest(this.data);
    return this.#digest;
  }

  /** A view keeps its whole buffer in memory, which the cache does not count. */
  detachData(): void {
    if (this.data.length < this.data.buffer.byteLength)
      this.data = Buffer.from(new Uint8Array(this.data).buffer);
  }
}

/** The elements of an array, the entries of an object, or the chunks of any serialized value. */
type Leaf<Part> = { kind: "elements" | "entries" | "chunks"; parts: Part[] };
/** The elements of an array, the entries of an object, or the array of its keys and its values. */
type BranchKind = "elements" | "entries" | "fields";
export type Tree<Part> = Leaf<Part> | { kind: BranchKind; children: Tree<Part>[] };
/** `path` has the channel and the keys that lead to a leaf. */
export type SplitValue =
  (Leaf<Item> & { path: string }) | { kind: BranchKind; children: SplitValue[] };

export const MAX_TRACE_RECORD_BYTES = 16 << 20;
export const MIN_CHUNK_BYTES = 512;
const MAX_CHUNK_COUNT = 256;
/** An object with more keys is a map, whose entries are items. */
const MAX_FIELD_COUNT = 16;
const MAX_BRANCH_DEPTH = 4;
const MIN_ITEM_STRING_LENGTH = 128;

export function listParts<Part>(tree: Tree<Part>): Part[] {
  return "parts" in tree ? tree.parts : tree.children.flatMap(listParts);
}

function isObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}

function isSend(value: unknown): value is { node: string; args: unknown; timeout?: unknown } {
  return isObject(value) && "lg_name" in value && value.lg_name === "Send";
}

/** Returns the children of `value` if serializing them separately gives the same result. */
function listChildren(value: unknown): unknown[] | undefined {
  if (!isObject(value) || "toJSON" in value || "lc" in value) return undefined;
  const children = Array.isArray(value)
    ? Array.from(value)
    : isPlainObject(value)
      ? Object.values(value)
      : undefined;
  const isOmitted = (child: unknown) => typeof child === "function" || typeof child === "symbol";
  return children?.some(isOmitted) ? undefined : children;
}

/** Returns whether most of `children` are large enough to justify a call of the serializer. */
function areItems(children: unknown[]): boolean {
  const isLarge = (child: unknown) =>
    typeof child === "string" ? child.length >= MIN_ITEM_STRING_LENGTH : isObject(child);
  return children.filter(isLarge).length * 2 > children.length;
}

/** Returns the length of the longest array or map of items within `depth` levels of objects. */
function measureCollections(value: unknown, depth: number): number {
  const children = (depth >= 0 && listChildren(value)) || [];
  if (Array.isArray(value) || children.length > MAX_FIELD_COUNT) {
    if (areItems(children)) return children.length;
    if (Array.isArray(value)) return 0;
  }
  return children.reduce<number>(
    (max, child) => Math.max(max, measureCollections(child, depth - 1)),
    0,
  );
}

/**
 * Returns whether `value` has a long array below arrays and objects with few children. Such an array
 * needs a leaf of its own, because its growth would shift all later chunks of an enclosing leaf.
 */
function hasNestedLongArray(value: unknown, depth: number): boolean {
  const children = (depth > 0 && listChildren(value)) || [];
  const isLongArray = (child: unknown) => Array.isArray(child) && child.length > MAX_FIELD_COUNT;
  return (
    children.length <= MAX_FIELD_COUNT &&
    children.some((child) => isLongArray(child) || hasNestedLongArray(child, depth - 1))
  );
}

function splitChunks({ data }: Item): Item[] {
  const chunkBytes = Math.max(
    MIN_CHUNK_BYTES,
    2 ** Math.ceil(Math.log2(data.length / MAX_CHUNK_COUNT)),
  );
  return Array.from(
    { length: Math.ceil(data.length / chunkBytes) },
    (_, index) => new Item(data.subarray(index * chunkBytes, (index + 1) * chunkBytes)),
  );
}

/** If an item exceeds a record of a trace, each item becomes a leaf of chunks. */
function createCollection(kind: "elements" | "entries", path: string, items: Item[]): SplitValue {
  const fitsRecord = (item: Item) => item.data.length <= MAX_TRACE_RECORD_BYTES;
  if (items.every(fitsRecord)) return { kind, path, parts: items };
  const children = items.map(
    (item): SplitValue => ({
      kind: "chunks",
      path,
      parts: fitsRecord(item) ? [item] : splitChunks(item),
    }),
  );
  return { kind, children };
}

function assembleValue(kind: BranchKind, values: unknown[]): unknown {
  if (kind === "elements") return values;
  if (kind === "entries") return Object.fromEntries(values as [string, unknown][]);
  return Object.fromEntries((values[0] as string[]).map((key, index) => [key, values[index + 1]]));
}

/** Copies a value that has a fingerprint. A constructor would convert a message a second time. */
function copyValue(value: unknown, copies = new Map<object, unknown>()): unknown {
  if (!isObject(value)) return value;
  // A message shares objects with its `lc_kwargs`.
  if (copies.has(value)) return copies.get(value);
  const copy = Array.isArray(value)
    ? value.map((element) => copyValue(element, copies))
    : copyObject(value, copies);
  copies.set(value, copy);
  return copy;
}

function copyObject(value: object, copies: Map<object, unknown>): object {
  const copy: Record<string, unknown> = { ...value };
  for (const key in copy) copy[key] = copyValue(copy[key], copies);
  return Object.setPrototypeOf(copy, Object.getPrototypeOf(value));
}

/** The item of an element, or of the entry with `key`. It is valid while `fingerprint` matches. */
type Memo = { key: string | undefined; fingerprint: Fingerprint; item: Item | Promise<Item> };

export class ValueCodec {
  readonly #getSerializer: () => SerializerProtocol;
  /** The deserialized values of items. Callers get copies, which cost a tenth of deserializing. */
  readonly #templates = new WeakMap<Item, unknown>();
  readonly #memos = new WeakMap<object, Memo>();

  constructor(getSerializer: () => SerializerProtocol) {
    this.#getSerializer = getSerializer;
  }

  async serializeValue(value: unknown): Promise<Item> {
    const [type, data] = await this.#getSerializer().dumpsTyped(value);
    return new Item(Buffer.concat([Buffer.from(`${type}\0`), data]));
  }

  deserializeValue<Value>({ data }: Item): Promise<Value> {
    const separatorIndex = data.indexOf(0);
    // A serializer may return its input, so it gets a copy of the cached bytes.
    const bytes = new Uint8Array(data.subarray(separatorIndex + 1));
    return this.#getSerializer().loadsTyped(data.toString("utf8", 0, separatorIndex), bytes);
  }

  /** All calls of the serializer start before this returns, so they see one state of `value`. */
  async splitValue(value: unknown, path: string, depth = MAX_BRANCH_DEPTH): Promise<SplitValue> {
    if (isSend(value)) {
      // LangGraph's serializer also stores a `Send` as this plain object.
      const { node, args, timeout } = value;
      return this.splitValue(
        timeout === undefined ? { node, args } : { node, args, timeout },
        path,
        depth,
      );
    }
    const children = listChildren(value) ?? [];
    if (Array.isArray(value)) {
      if (depth > 0 && children.some(isSend)) {
        const trees = children.map((child) => this.splitValue(child, path, depth - 1));
        return { kind: "elements", children: await Promise.all(trees) };
      }
      if (hasNestedLongArray(value, depth)) {
        const trees = children.map((child, index) =>
          this.splitValue(child, `${path}/${index}`, depth - 1),
        );
        return { kind: "elements", children: await Promise.all(trees) };
      }
      if (areItems(children))
        return createCollection("elements", path, await this.#serializeItems(children));
    } else if (children.length > 0) {
      const keys = Object.keys(value as object);
      const minLength = keys.length > MAX_FIELD_COUNT ? keys.length : 1;
      if (
        hasNestedLongArray(value, depth) ||
        children.some((child) => measureCollections(child, depth - 1) >= minLength)
      ) {
        const trees = children.map((child, index) =>
          this.splitValue(child, `${path}/${keys[index]}`, depth - 1),
        );
        return {
          kind: "fields",
          children: await Promise.all([this.splitValue(keys, path, 0), ...trees]),
        };
      }
      if (keys.length > MAX_FIELD_COUNT && areItems(children)) {
        return createCollection("entries", path, await this.#serializeItems(children, keys));
      }
    }
    return { kind: "chunks", path, parts: splitChunks(await this.serializeValue(value)) };
  }

  /** Reverses `splitValue`. `resolveParts` returns the items that the parts of a leaf stand for. */
  async joinValue<Part>(
    tree: Tree<Part>,
    resolveParts: (parts: Part[]) => Item[],
  ): Promise<unknown> {
    const values: unknown[] = [];
    if ("children" in tree) {
      for (const child of tree.children) values.push(await this.joinValue(child, resolveParts));
      return assembleValue(tree.kind, values);
    }
    const items = resolveParts(tree.parts);
    if (tree.kind === "chunks")
      return this.deserializeValue(new Item(Buffer.concat(items.map((item) => item.data))));
    for (const item of items) {
      const value = copyValue(this.#templates.get(item)) ?? (await this.#deserializeItem(item));
      const [key, child] =
        tree.kind === "entries" ? (value as [string, unknown]) : [undefined, value];
      const fingerprint = isObject(child) && createFingerprint(child);
      if (fingerprint) this.#memos.set(child, { key, fingerprint, item });
      values.push(value);
    }
    return assembleValue(tree.kind, values);
  }

  async #deserializeItem(item: Item): Promise<unknown> {
    const value = await this.deserializeValue(item);
    // The result of another serializer may change, for example when its key is revoked.
    if (this.#getSerializer().constructor !== JsonPlusSerializer || !createFingerprint(value))
      return value;
    this.#templates.set(item, value);
    return copyValue(value);
  }

  /** Awaits only the new items, because a promise for each memoized one would dominate the cost. */
  async #serializeItems(children: unknown[], keys?: string[]): Promise<Item[]> {
    const items = children.map((child, index) => this.#serializeItem(child, keys?.[index]));
    const newItems = (await Promise.all(items.filter((item) => !(item instanceof Item)))).reverse();
    return items.map((item) => (item instanceof Item ? item : (newItems.pop() as Item)));
  }

  #serializeItem(child: unknown, key: string | undefined): Item | Promise<Item> {
    const value = key === undefined ? child : [key, child];
    if (!isObject(child)) return this.serializeValue(value);
    const previous = this.#memos.get(child);
    if (previous && previous.key === key && matchesFingerprint(child, previous.fingerprint))
      return previous.item;
    const fingerprint = createFingerprint(child);
    if (!fingerprint) return this.serializeValue(value);
    const promise = this.serializeValue(value)
      .finally(() => this.#memos.delete(child))
      .then((item) => {
        // An asynchronous serializer may have seen a later state of `child`.
        if (matchesFingerprint(child, fingerprint))
          this.#memos.set(child, { key, fingerprint, item });
        return item;
      });
    this.#memos.set(child, { key, fingerprint, item: promise });
    return promise;
  }
}
