/** The items that each run has seen, which are all that a compaction item of its model covers. */

import { getCurrentTrace } from "@openai/agents-core";
import {
  decodeItem,
  type EncodedItem,
  type ItemVersion,
  parseIndex,
  type Tail,
} from "./history.js";

/** The items from the index `start` on. A read with a limit has omitted the earlier ones. */
export type View = { start: number; items: ItemVersion[] };

export const EMPTY_VIEW: Readonly<View> = { start: 0, items: [] };

export function createView(objects: ItemVersion[]): View {
  const start = objects[0] ? parseIndex(objects[0].name) : 0;
  return { start, items: objects.map(({ name, version }) => ({ name, version })) };
}

/** The runner passes one context to all calls of a run. A later run may reuse it. */
export class RunViews {
  /** The runner reads again just before it stores a compaction item. The model has seen `previous`. */
  readonly #views = new WeakMap<object, { previous?: View; current?: View; readTrace?: object }>();

  recordRead(runContext: object | undefined, objects: ItemVersion[]): void {
    if (!runContext) return;
    const views = this.#views.get(runContext);
    const readTrace = getCurrentTrace() ?? undefined;
    // The model input is read before the trace of a run starts, so it is no read within that trace.
    const previous = readTrace && readTrace === views?.readTrace ? views.previous : views?.current;
    this.#views.set(runContext, { previous, current: createView(objects), readTrace });
  }

  /** `stored` has replaced the items from the name `startName` on, if any. */
  recordCommit(runContext: object | undefined, stored: ItemVersion[], startName?: string): void {
    const view = this.getCurrentView(runContext);
    if (!view) return;
    const kept = view.items.filter(({ name }) => startName === undefined || name < startName);
    this.setCurrentView(runContext, { ...view, items: [...kept, ...stored] });
  }

  /** `undefined` means that it is unknown what the run has seen. */
  setCurrentView(runContext: object | undefined, current: View | undefined): void {
    if (runContext) this.#views.set(runContext, { current });
  }

  getCurrentView(runContext: object | undefined): View | undefined {
    return runContext && this.#views.get(runContext)?.current;
  }

  getCoveredView(runContext: object | undefined): View | undefined {
    return runContext && this.#views.get(runContext)?.previous;
  }
}

/** Returns the items that `view` lacks, or `undefined` if one of its own was removed. */
export function listUnseenItems({ objects }: Tail, view: View): Tail["objects"] | undefined {
  // After a removal, the run can store an item under a name that its view already has.
  const formatKey = ({ name, version }: ItemVersion) => `${name}@${version}`;
  const keys = new Set(view.items.map(formatKey));
  const candidates = objects.slice(view.start);
  const unseen = candidates.filter((object) => !keys.has(formatKey(object)));
  return candidates.length - unseen.length < keys.size ? undefined : unseen;
}

/**
 * Returns the suffix that replaces the last `count` items, with `items` before those that the run
 * has not seen. There is none if a covered item was removed, or another compaction would hide `items`.
 */
export function planInsertion(tail: Tail, covered: View, items: EncodedItem[]) {
  const unseen = listUnseenItems(tail, covered);
  if (!unseen || unseen.some((object) => decodeItem(object).type === "compaction"))
    return undefined;
  const replaced = unseen[0] ? tail.objects.slice(tail.objects.indexOf(unseen[0])) : [];
  const unseenSet = new Set(unseen);
  const seen = replaced.filter((object) => !unseenSet.has(object));
  return { count: replaced.length, seen: [...seen, ...items], unseen };
}
