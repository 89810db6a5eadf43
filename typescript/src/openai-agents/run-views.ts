/** The items that each run has seen, which are all that a compaction item of its model covers. */

import { getCurrentSpan, getCurrentTrace } from "@openai/agents-core";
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

type Views = {
  current?: View;
  /** Set if `current` is from a read by an unknown caller, which may be the runner's last read. */
  beforeRead?: { view?: View; trace?: object };
  /** Whether the run is an agent that a tool has started. */
  isNested?: boolean;
  /** Whether a nested run uses the context too, so that a commit may be that of another run. */
  isShared?: boolean;
};

/** By context and group, the views of the last outermost run, which another object may resume. */
const resumableViews = new WeakMap<object, Map<string, Views>>();

/** The runner passes one context to all calls of a run. A later or a nested run may reuse it. */
export class RunViews {
  readonly #views = new WeakMap<object, Views>();
  readonly #groupKey: string;

  constructor(groupKey: string) {
    this.#groupKey = groupKey;
  }

  /** Only the read of the model input changes a view. `stack` shows which that is, unless it is hidden. */
  recordRead(runContext: object, objects: ItemVersion[], stack: string): void {
    const views = this.#getViews(runContext);
    if (stack.includes("prepareInputItemsWithSession")) {
      const isNested = ["agent", "function"].includes(getCurrentSpan()?.spanData.type ?? "");
      if (isNested && this.#views.has(runContext) && views.current && !views.isNested) {
        views.isShared = true;
        return;
      }
      const created = { current: createView(objects), isNested };
      this.#views.set(runContext, created);
      if (isNested) return;
      const viewsByGroup = resumableViews.get(runContext) ?? new Map();
      resumableViews.set(runContext, viewsByGroup.set(this.#groupKey, created));
    } else if (!views.current || views.beforeRead || !stack.includes("agents-core")) {
      const trace = getCurrentTrace() ?? undefined;
      // The model input is read before the trace of a run starts, so it is no read within that trace.
      if (!trace || trace !== views.beforeRead?.trace)
        views.beforeRead = { view: views.current, trace };
      views.current = createView(objects);
    }
  }

  /** `stored` has replaced the items from the name `startName` on, if any. */
  recordCommit(runContext: object | undefined, stored: ItemVersion[], startName?: string): void {
    const views = runContext && this.#getViews(runContext);
    if (!views?.current || views.isShared) return;
    const { start, items } = views.current;
    const kept = items.filter(({ name }) => startName === undefined || name < startName);
    this.setCurrentView(runContext, { start, items: [...kept, ...stored] });
  }

  /** `undefined` means that it is unknown what the run has seen. */
  setCurrentView(runContext: object | undefined, current: View | undefined): void {
    if (runContext) Object.assign(this.#getViews(runContext), { current, beforeRead: undefined });
  }

  getCurrentView(runContext: object | undefined): View | undefined {
    return runContext && this.#getViews(runContext).current;
  }

  /** Returns what the model has seen, directly after a read for the runner's own comparison. */
  getCoveredView(runContext: object): View | undefined {
    const { current, beforeRead } = this.#getViews(runContext);
    return beforeRead ? beforeRead.view : current;
  }

  #getViews(runContext: object): Views {
    const known =
      this.#views.get(runContext) ?? resumableViews.get(runContext)?.get(this.#groupKey);
    if (known) return known;
    const views = {};
    this.#views.set(runContext, views);
    return views;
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

export function coversItems(view: View | undefined, tail: Tail): boolean {
  return view !== undefined && listUnseenItems(tail, view)?.length === 0;
}

/**
 * Returns the suffix that replaces the last `count` items, with `items` before those that the run
 * has not seen. There is none if a covered item was removed, or another compaction would hide `items`.
 * The last `suffixLength` items are deleted.
 */
export function planInsertion(tail: Tail, covered: View, items: EncodedItem[], suffixLength = 0) {
  const suffix = new Set(tail.objects.slice(tail.objects.length - suffixLength));
  const unseen = listUnseenItems(tail, covered)?.filter((object) => !suffix.has(object));
  if (!unseen || unseen.some((object) => decodeItem(object).type === "compaction"))
    return undefined;
  const omitted = new Set([...unseen, ...suffix]);
  const start = tail.objects.findIndex((object) => omitted.has(object));
  const replaced = start < 0 ? [] : tail.objects.slice(start);
  const seen = replaced.filter((object) => !omitted.has(object));
  return { count: replaced.length, seen: [...seen, ...items], unseen };
}
