/** The items that each run has seen, which are all that a compaction item of its model covers. */

import { decodeItem, type EncodedItem, type ItemVersion, type Tail } from "./history.js";

/** The runner reads again just before it stores a compaction item. The model has seen `previous`. */
type View = { previous?: ItemVersion[]; current: ItemVersion[] };

/** The runner passes one context to all calls of a run. A later run may reuse it. */
export class RunViews {
  readonly #views = new WeakMap<object, View>();

  recordRead(runContext: object | undefined, objects: ItemVersion[]): void {
    if (!runContext) return;
    const current = objects.map(({ name, version }) => ({ name, version }));
    this.#views.set(runContext, { previous: this.#views.get(runContext)?.current, current });
  }

  /** `stored` has replaced the items from the name `startName` on, if any. */
  recordCommit(runContext: object | undefined, stored: ItemVersion[], startName?: string): void {
    const view = runContext && this.#views.get(runContext);
    if (!view) return;
    const kept = view.current.filter(({ name }) => startName === undefined || name < startName);
    view.current = [...kept, ...stored];
  }

  getCoveredItems(runContext: object | undefined): ItemVersion[] | undefined {
    return runContext && this.#views.get(runContext)?.previous;
  }
}

/**
 * Returns the suffix that replaces the last `count` items, with `items` before those that the run
 * has not seen. There is none if a covered item was removed, or another compaction would hide `items`.
 */
export function planInsertion({ objects }: Tail, covered: ItemVersion[], items: EncodedItem[]) {
  const versions = new Map(covered.map(({ name, version }) => [name, version]));
  const isCovered = ({ name, version }: ItemVersion) => versions.get(name) === version;
  const unseen = objects.filter((object) => !isCovered(object));
  if (objects.length - unseen.length < versions.size) return undefined;
  if (unseen.some((object) => decodeItem(object).type === "compaction")) return undefined;
  const replaced = unseen[0] ? objects.slice(objects.indexOf(unseen[0])) : [];
  const seen = [...replaced.filter(isCovered), ...items];
  return { count: replaced.length, suffix: [...seen, ...unseen], seenCount: seen.length };
}
