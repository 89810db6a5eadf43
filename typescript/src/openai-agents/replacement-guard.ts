/**
 * Through a wrapper class, the SDK stores a compaction item with `clearSession` and `addItems`, and
 * passes no run context. The rule is that a clear is decided before any change, and is final:
 *
 * - If its call stack shows that it is the runner's, it deletes nothing.
 * - If it may be the SDK's, whose call stack a queue hides, it is refused unless the summary covers
 *   exactly the stored items.
 * - Any other clear deletes all items. If the very next call appends a compaction item, the items that
 *   this object appended between its last two reads follow it, because the summary may lack them.
 */

import { getCurrentTrace } from "@openai/agents-core";
import { decodeItem, digestItems, type EncodedItem, type Tail } from "./history.js";
import {
  exceedsPendingViews,
  findUncertainIds,
  type Rewrite,
  restorePendingView,
  restoreView,
} from "./pending-calls.js";
import { captureCallStack } from "./run-context.js";
import { coversItems, createView, EMPTY_VIEW, type View } from "./run-views.js";

type ClearAction = "skip" | "delete" | "refuse";

/** The SDK gives each run its own trace object, also if tracing is disabled. */
type Run = {
  hasRead?: boolean;
  clearAction?: ClearAction;
  /** The calls whose results the run has appended. */
  resumedIds?: Set<string>;
  /** Set from the runner's clear until its append. */
  replacement?: { view?: View; laterItems?: EncodedItem[]; uncertainIds?: Set<string> };
  /** The append after a skipped clear, until it succeeds. A wrapper may repeat it. */
  compaction?: { digest: string; view?: View };
};

/** Returns whether the call stack of a clear has the `addItems` method of a wrapper. */
export function isWithinAppend(stack: string): boolean {
  return /\.addItems \(/.test(stack);
}

function sliceFromLastSummary(items: EncodedItem[]): EncodedItem[] {
  const start = items.findLastIndex((item) => decodeItem(item).type === "compaction");
  return items.slice(Math.max(start, 0));
}

/** Tracks the calls of one session object that have no run context. */
export class ReplacementGuard {
  /** An object that has received a run context is not hidden by a wrapper. */
  hasRunContext = false;
  readonly #runs = new WeakMap<object, Run>();
  /** Since the last commit, the runner's first read of a model input, or else the first read. */
  #input?: { view: View; run?: Run; isRunnerRead: boolean };
  /** The group version of the first read or the last clear, which only own commits advance. */
  #knownVersion?: number;
  #read?: { version: number; isRunnerRead: boolean };
  /** The version of the read before the last one, unless it was the input of a run. */
  #summaryVersion?: number;
  /** Until the call after a clear, the items that this object had appended since that read. */
  #laterItems: EncodedItem[] = [];
  /** With `#laterItems`, the deleted items from the last summary on. */
  #deletedInput: EncodedItem[] = [];
  /** Set from a clear within a wrapper's `addItems` until the next commit. */
  #rewrite?: Rewrite;
  /** The SDK needs one read or clear for its summary, and a later read for its rollback. */
  #snapshotCount = 0;
  #commitCount = 0;
  #lastCall?: "read" | "commit" | "clear" | "refusal";
  #hasRefusal = false;

  getRun(): Run | undefined {
    const trace = getCurrentTrace();
    if (trace && !this.#runs.has(trace)) this.#runs.set(trace, {});
    return trace ? this.#runs.get(trace) : undefined;
  }

  async recordRead(readHistory: () => Promise<Tail>): Promise<Tail> {
    const [run, commitCount] = [this.getRun(), this.#commitCount];
    const isRunnerRead = captureCallStack().includes("prepareInputItemsWithSession");
    const tail = await readHistory();
    if (run) run.hasRead = true;
    // A read that has overlapped an own commit may lack that commit.
    if (commitCount !== this.#commitCount) return tail;
    this.#snapshotCount++;
    this.#lastCall = "read";
    this.#laterItems = this.#deletedInput = [];
    this.#summaryVersion = this.#read?.isRunnerRead ? undefined : this.#read?.version;
    this.#read = { version: tail.version, isRunnerRead };
    this.#knownVersion ??= tail.version;
    if (!run?.clearAction && (!this.#input || (isRunnerRead && !this.#input.isRunnerRead)))
      this.#input = { view: createView(tail.objects), run, isRunnerRead };
    return tail;
  }

  recordCommit(previousVersion: number, version: number): void {
    if (this.#knownVersion === previousVersion) this.#knownVersion = version;
    this.#commitCount++;
    this.#lastCall = "commit";
    this.#input = this.#rewrite = undefined;
    this.#hasRefusal = false;
    this.#laterItems = this.#deletedInput = [];
  }

  /** Returns whether a summary can lack items that this object has appended. */
  hasLaterItems(): boolean {
    const version = this.#summaryVersion ?? this.#knownVersion;
    return !this.hasRunContext && this.#lastCall === "read" && version !== this.#knownVersion;
  }

  recordClear(stack: string, run: Run | undefined, tail: Tail, version: number): void {
    const { objects } = tail;
    const isRewrite = objects.length > 0 && isWithinAppend(stack);
    const rewrite = isRewrite
      ? { deleted: tail, isCovered: coversItems(run && this.getView(run, tail), tail) }
      : undefined;
    const summaryVersion = (this.hasLaterItems() ? this.#summaryVersion : undefined) ?? Infinity;
    this.recordCommit(version, version);
    this.#rewrite = rewrite;
    this.#laterItems = objects.filter((object) => object.version > summaryVersion);
    if (this.#laterItems.length > 0) this.#deletedInput = sliceFromLastSummary(objects);
    this.#read = this.#summaryVersion = undefined;
    if (this.#snapshotCount > 1) this.#lastCall = "clear";
    this.#knownVersion = version;
    this.#snapshotCount = 1;
  }

  /** Returns what the model of `run` has seen. Without an earlier read, it resumes a stored call. */
  getView(run: Run, tail: Tail, needsRunnerRead = false): View | undefined {
    if (run.resumedIds) return restoreView(tail, run.resumedIds);
    const input = this.#input;
    const isInput = input && input.run !== run && (input.isRunnerRead || !needsRunnerRead);
    if (isInput) return input.view;
    // `run` may resume any of the pending calls, and not only the oldest.
    const view = restorePendingView(tail);
    return view && exceedsPendingViews(view, tail) ? undefined : view;
  }

  /** `tail` has the items if `run` has read. */
  decideClear(stack: string, run: Run | undefined, tail: Tail): ClearAction {
    const isRunnerCall = stack.includes("replaceSessionItemsWithRecovery");
    const isRunnerClear = isRunnerCall && (this.hasRunContext || this.#snapshotCount > 0);
    // A rollback would append the items again that the skipped clear has kept.
    if (isRunnerClear && stack.includes("restoreSessionItemsAfterFailedReplacement"))
      return "refuse";
    // A wrapper that repeats the refused clear of a rollback may have lost its call stack.
    if (run?.compaction && this.#lastCall === "refusal") return "refuse";
    // The SDK reads after a refused clear, so only the application repeats it at once.
    if (!isRunnerClear && this.#lastCall === "refusal") return "delete";
    const isOutdated = !this.hasRunContext && this.#knownVersion !== tail.version;
    // Any other frame of the SDK shows that a tool or a callback of the application clears.
    if (!run?.hasRead || (!isRunnerClear && stack.includes("agents-core"))) {
      const mayReplace = isRunnerClear || (this.#lastCall === "read" && this.#snapshotCount > 1);
      if (mayReplace && isOutdated) return "refuse";
      return isRunnerClear ? "skip" : "delete";
    }
    // The runner's rollback after a failed append stores the deleted items again.
    if (run.clearAction === "delete" && tail.objects.length === 0) return "delete";
    const view = this.getView(run, tail, isRunnerClear);
    const isCovered = !isOutdated && coversItems(view, tail);
    this.#input = undefined;
    run.clearAction = isRunnerClear ? "skip" : isCovered ? "delete" : "refuse";
    run.replacement = { skip: { view }, delete: { view: EMPTY_VIEW }, refuse: undefined }[
      run.clearAction
    ];
    return run.clearAction;
  }

  /** If the history changes after its refused clear, the SDK's compaction session pops all items. */
  isRollback(version: number): boolean {
    return this.#hasRefusal && this.#lastCall === "read" && this.#knownVersion !== version;
  }

  recordRefusal(): void {
    this.#lastCall = "refusal";
    this.#hasRefusal = true;
    this.#knownVersion = this.#read?.version;
  }

  /** Reports that the replacement of `run` is stored, so that an equal append is no repetition. */
  recordReplacement(run: Run | undefined): void {
    if (run) run.compaction = undefined;
  }

  /** Returns the view that the next append covers, if it may complete a replacement. */
  takeReplacement(
    run: Run | undefined,
    items: EncodedItem[],
    hasSummary: boolean,
  ): Run["replacement"] {
    const replacement = run?.replacement;
    if (run) run.replacement = undefined;
    if (replacement && run?.clearAction === "skip")
      run.compaction = { digest: digestItems(items), view: replacement.view };
    else if (!replacement && run?.compaction && run.compaction.digest === digestItems(items))
      return { view: run.compaction.view };
    if (replacement || !hasSummary || this.#lastCall !== "clear") return replacement;
    // A wrapper that stores the deleted summary and its successors again has omitted no later item.
    const prefix = sliceFromLastSummary(items).slice(0, this.#deletedInput.length);
    const isCopy = digestItems(prefix) === digestItems(this.#deletedInput);
    const uncertainIds = this.#rewrite && findUncertainIds(this.#rewrite, items);
    return { view: EMPTY_VIEW, laterItems: isCopy ? [] : this.#laterItems, uncertainIds };
  }
}
