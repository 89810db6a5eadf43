/** What a saver remembers of recent threads. Each read and commit verifies the part that it uses. */

import type { StoredObject } from "../types.js";
import { type CheckpointRecord, formatScope } from "./layout.js";
import { LogItems } from "./logs.js";

/** An estimate of the memory of a scope without items. */
const SCOPE_OVERHEAD_BYTES = 4096;

/** One state of the head or the fence. Unlike `version`, `token` is not reused after a restore. */
export type Revision = { version: number; token: string };

export function readRevision(object: StoredObject | undefined): Revision {
  return { version: object?.version ?? 0, token: object?.metadata.token ?? "" };
}

export function isSameRevision(left: Revision, right: Revision): boolean {
  return left.version === right.version && left.token === right.token;
}

/** The state of one checkpoint namespace of a thread, valid while its head is `head`. */
export class Scope {
  readonly namespace: string;
  readonly prefix: string;
  readonly logLengths = new Map<string, number>();
  fence: Revision;
  head: Revision;
  latestId: string | undefined;
  items = new LogItems();
  /** The checkpoint that was read or stored last, which usually is the parent of the next one. */
  recent: { id: string; record: CheckpointRecord; byteCount: number } | undefined;

  constructor(
    namespace: string,
    fence: Revision,
    head: StoredObject | undefined,
    logs: StoredObject[],
  ) {
    this.namespace = namespace;
    this.prefix = formatScope(namespace);
    this.fence = fence;
    this.head = readRevision(head);
    this.latestId = head?.metadata.id;
    for (const log of logs) this.logLengths.set(log.name, log.traceLength);
  }
}

type Entry = { scope: Scope; byteCount: number };

/** Evicts the least recently used threads. */
export class ScopeCache {
  readonly #maxBytes: number;
  readonly #threads = new Map<string, Map<string, Entry>>();
  #byteCount = 0;

  constructor(maxBytes: number) {
    this.#maxBytes = maxBytes;
  }

  getScope(address: string, namespace: string): Scope | undefined {
    return this.#threads.get(address)?.get(namespace)?.scope;
  }

  /** Returns the items of the graphs that enclose `scope`, if they were read with its fence. */
  listEnclosingItems(address: string, scope: Scope): LogItems[] {
    const segments = scope.namespace ? scope.namespace.split("|") : [];
    return segments.flatMap((_, count) => {
      const enclosing = this.getScope(address, segments.slice(0, count).join("|"));
      return enclosing && isSameRevision(enclosing.fence, scope.fence) ? [enclosing.items] : [];
    });
  }

  /** Adds `scope`, or accounts for its growth. */
  storeScope(address: string, scope: Scope): void {
    const entries = this.#threads.get(address) ?? new Map<string, Entry>();
    const byteCount = SCOPE_OVERHEAD_BYTES + scope.items.byteCount + (scope.recent?.byteCount ?? 0);
    this.#byteCount += byteCount - (entries.get(scope.namespace)?.byteCount ?? 0);
    this.#threads.delete(address);
    this.#threads.set(address, entries.set(scope.namespace, { scope, byteCount }));
    for (const [oldestId, oldestEntries] of this.#threads) {
      if (this.#byteCount <= this.#maxBytes) break;
      this.#threads.delete(oldestId);
      for (const entry of oldestEntries.values()) this.#byteCount -= entry.byteCount;
    }
  }

  /** Drops the data of a deleted thread. Its old fence stays, so the writes of its runs fail. */
  dropData(address: string): void {
    for (const entry of this.#threads.get(address)?.values() ?? []) {
      entry.scope.items = new LogItems();
      entry.scope.recent = undefined;
      this.#byteCount -= entry.byteCount - SCOPE_OVERHEAD_BYTES;
      entry.byteCount = SCOPE_OVERHEAD_BYTES;
    }
  }
}
