/** The items that each run has seen, which are all that a compaction item of its model covers. */

import { decodeItem, type ItemVersion, parseIndex, type Tail } from "./history.js";

/** The items from the index `start` on. A read with a limit has omitted the earlier ones. */
export type View = { start: number; items: ItemVersion[] };

export function createView(objects: ItemVersion[]): View {
  const start = objects[0] ? parseIndex(objects[0].name) : 0;
  return { start, items: objects.map(({ name, version }) => ({ name, version })) };
}

/** Bounds the state of a context whose runs fail without a commit. */
const MAX_OPEN_RUN_COUNT = 16;

type Runs = {
  /** The views of the runs that have not ended, innermost last. `undefined` is an unknown view. */
  open: (View | undefined)[];
  /** The reads since the last write. */
  reads: { view: View; call: object | undefined }[];
};

/** By context and group, the view of the last open run that has written. Any object may resume it. */
const resumableViews = new WeakMap<object, Map<string, View | undefined>>();

/**
 * The runner passes one context to all calls of a run, and a later or a nested run may reuse it. Each
 * read starts a run, except those with which the runner checks the history before certain writes.
 */
export class RunViews {
  readonly #runs = new WeakMap<object, Runs>();
  readonly #groupKey: string;

  constructor(groupKey: string) {
    this.#groupKey = groupKey;
  }

  /** The reads of one `call` of the runner count as one. */
  recordRead(runContext: object, objects: ItemVersion[], call: object | undefined): void {
    const { reads } = this.#getRuns(runContext);
    if (call && call === reads.at(-1)?.call) return;
    if (reads.push({ view: createView(objects), call }) > MAX_OPEN_RUN_COUNT) reads.shift();
  }

  /** Returns the view of the run that writes next, which has made the last `checkCount` reads. */
  beginWrite(runContext: object, checkCount: number): View | undefined {
    const runs = this.#getRuns(runContext);
    const reads = runs.reads.splice(0);
    const started = reads.slice(0, Math.max(reads.length - checkCount, 0)).map(({ view }) => view);
    runs.open = [...runs.open, ...started].slice(-MAX_OPEN_RUN_COUNT);
    if (runs.open.length === 0) runs.open.push(resumableViews.get(runContext)?.get(this.#groupKey));
    return runs.open.at(-1);
  }

  /** Replaces the view that `beginWrite` has returned. */
  setView(runContext: object, view: View | undefined): void {
    this.#getRuns(runContext).open.splice(-1, 1, view);
    this.#setResumableView(runContext, view);
  }

  /** `stored` has replaced the items from the name `startName` on, if any. */
  recordCommit(runContext: object, stored: ItemVersion[], startName?: string): void {
    const view = this.#getRuns(runContext).open.at(-1);
    if (!view) return;
    const kept = view.items.filter(({ name }) => startName === undefined || name < startName);
    this.setView(runContext, { start: view.start, items: [...kept, ...stored] });
  }

  endRun(runContext: object): void {
    this.#getRuns(runContext).open.pop();
    this.#setResumableView(runContext, undefined);
  }

  #setResumableView(runContext: object, view: View | undefined): void {
    const viewsByGroup = resumableViews.get(runContext) ?? new Map();
    resumableViews.set(runContext, viewsByGroup.set(this.#groupKey, view));
  }

  #getRuns(runContext: object): Runs {
    const runs = this.#runs.get(runContext) ?? { open: [], reads: [] };
    this.#runs.set(runContext, runs);
    return runs;
  }
}

/** Returns the items that `view` lacks, or `undefined` if one of its own was removed. */
export function listUnseenItems({ objects }: Tail, view: View): Tail["objects"] | undefined {
  // After a removal, the run can store an item under a name that its view already has.
  const formatKey = ({ name, version }: ItemVersion) => `${name}@${version}`;
  const keys = new Set(view.items.map(formatKey));
  const candidates = objects.filter(({ name }) => parseIndex(name) >= view.start);
  const unseen = candidates.filter((object) => !keys.has(formatKey(object)));
  return candidates.length - unseen.length < keys.size ? undefined : unseen;
}

/**
 * Returns how to store a batch before the items that the run has not seen: the last `count` items are
 * replaced by `seen`, the batch and `unseen`. That omits the last `suffixLength` items. There is no
 * such plan if a covered item was removed, or if another compaction item would hide the batch.
 */
export function planInsertion(tail: Tail, covered: View, suffixLength = 0) {
  const suffix = new Set(tail.objects.slice(tail.objects.length - suffixLength));
  const unseen = listUnseenItems(tail, covered)?.filter((object) => !suffix.has(object));
  if (!unseen || unseen.some((object) => decodeItem(object).type === "compaction"))
    return undefined;
  const omitted = new Set([...unseen, ...suffix]);
  const start = tail.objects.findIndex((object) => omitted.has(object));
  const replaced = start < 0 ? [] : tail.objects.slice(start);
  const seen = replaced.filter((object) => !omitted.has(object));
  return { count: replaced.length, seen, unseen };
}
