/** The known items of logs, and the replacement of items by references to them. */

import { MAX_COUNT } from "../adapter.js";
import { TiermemError } from "../errors.js";
import { formatLogName, type Part, type Run } from "./layout.js";
import { Item, MIN_CHUNK_BYTES, type SplitValue, type Tree } from "./values.js";

/** A cached item takes about this much beside its data and the strings of its deserialized value. */
const ITEM_OVERHEAD_BYTES = 1000;
/** The other operations of a commit are its record, head, fence and marker, and its conditions. */
const MAX_APPEND_COUNT = MAX_COUNT - 10;

type Location = { log: string; offset: number };

/** Any subset of the items of some logs. */
export class LogItems {
  readonly logs = new Map<string, { items: Map<number, Item>; offsets: Map<string, number> }>();
  byteCount = 0;

  addItem(name: string, offset: number, item: Item): void {
    const log = this.logs.get(name) ?? { items: new Map(), offsets: new Map() };
    if (log.items.has(offset)) return;
    this.logs.set(name, log);
    item.detachData();
    log.items.set(offset, item);
    if (!log.offsets.has(item.digest)) log.offsets.set(item.digest, offset);
    this.byteCount += 2 * item.data.length + ITEM_OVERHEAD_BYTES;
  }

  /** Finds an equal item in the log `name`, or else in any log. */
  findItem(item: Item, name?: string): Location | undefined {
    for (const log of name === undefined ? this.logs.keys() : [name]) {
      const offset = this.logs.get(log)?.offsets.get(item.digest);
      if (offset !== undefined) return { log, offset };
    }
    return undefined;
  }
}

export function getItem(sources: LogItems[], log: string, offset: number): Item | undefined {
  for (const source of sources) {
    const item = source.logs.get(log)?.items.get(offset);
    if (item) return item;
  }
  return undefined;
}

export function isRun(part: Part): part is Run {
  return !(part instanceof Item);
}

export function resolveParts(sources: LogItems[], parts: Part[]): Item[] {
  const items: Item[] = [];
  for (const part of parts) {
    if (!isRun(part)) {
      items.push(part);
      continue;
    }
    const end = part.start + part.count;
    for (let offset = part.start; offset < end; offset++) {
      const item = getItem(sources, part.log, offset);
      if (!item || (offset === end - 1 && !item.digest.startsWith(part.checksum))) {
        throw new TiermemError(`record ${offset} of trace ${part.log} is missing or was replaced`);
      }
      items.push(item);
    }
  }
  return items;
}

/** The logs to which a checkpoint appends. */
export interface AppendTarget {
  scope: string;
  lengths: ReadonlyMap<string, number>;
  items: LogItems;
  parentRuns: Run[];
}

/** Plans one commit. Without a target, the items that no source has stay inline. */
export class CommitPlan {
  readonly appended = new LogItems();
  readonly #sharedSources: LogItems[];
  readonly #allSources: LogItems[];
  readonly #target: AppendTarget | undefined;
  /** By log and first digest. Among equal items, they tell which one starts a long match. */
  readonly #parentStarts = new Map<string, Location[]>();
  #appendCount = 0;

  constructor(sharedSources: LogItems[], target?: AppendTarget) {
    this.#sharedSources = sharedSources;
    this.#allSources = target ? [target.items, this.appended, ...sharedSources] : sharedSources;
    this.#target = target;
    for (const { log, start } of target?.parentRuns ?? []) {
      const key = log + getItem(this.#allSources, log, start)?.digest;
      const starts = this.#parentStarts.get(key) ?? [];
      starts.push({ log, offset: start });
      this.#parentStarts.set(key, starts);
    }
  }

  storeValue(value: SplitValue): Tree<Part> {
    if ("children" in value)
      return { kind: value.kind, children: value.children.map((child) => this.storeValue(child)) };
    const { kind, parts: items, path } = value;
    // An incomplete chunk changes when the value grows, so in a log it would interrupt the run.
    const hasShortTail = kind === "chunks" && (items.at(-1)?.data.length ?? 0) < MIN_CHUNK_BYTES;
    const end = items.length - Number(hasShortTail);
    return {
      kind,
      parts:
        end > 0 ? [...this.#storeItems(items.slice(0, end), path), ...items.slice(end)] : items,
    };
  }

  #storeItems(items: Item[], path: string): Part[] {
    const log = formatLogName(this.#target?.scope ?? "", path);
    const parts: Part[] = [];
    const usedDigests = new Set<string>();
    let run: Run | undefined;
    for (const item of items) {
      const next = run && { log: run.log, offset: run.start + run.count };
      const location =
        next && getItem(this.#allSources, next.log, next.offset)?.digest === item.digest
          ? next
          : this.#locateItem(item, log, usedDigests.has(item.digest));
      usedDigests.add(item.digest);
      if (run && location?.log === run.log && location.offset === next?.offset) {
        run.count++;
        run.checksum = item.digest;
      } else {
        run = location && {
          log: location.log,
          start: location.offset,
          count: 1,
          checksum: item.digest,
        };
        parts.push(run ?? item);
      }
    }
    return parts;
  }

  /**
   * An item is appended again if it is repeated in its value, or is only in another log of the
   * scope. A reference would add one run to every later checkpoint.
   */
  #locateItem(item: Item, log: string, isRepeated: boolean): Location | undefined {
    const target = this.#target;
    let location = this.#parentStarts.get(log + item.digest)?.shift();
    if (!(target && isRepeated)) {
      location ??= target?.items.findItem(item, log) ?? this.appended.findItem(item, log);
      for (const source of this.#sharedSources) location ??= source.findItem(item);
    }
    if (location || !target || this.#appendCount === MAX_APPEND_COUNT) return location;
    const offset = (target.lengths.get(log) ?? 0) + (this.appended.logs.get(log)?.items.size ?? 0);
    this.appended.addItem(log, offset, item);
    this.#appendCount++;
    return { log, offset };
  }
}
