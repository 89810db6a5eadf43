/**
 * Through a wrapper class, the SDK stores a compaction item with `clearSession` and `addItems`, and
 * passes no run context. The rule is that a clear is decided before any change, and is final:
 *
 * - If its call stack shows that it is the runner's, it deletes nothing. Until the runner's append
 *   returns, the wrapper's reads omit the items that the clear has kept.
 * - If it may be the SDK's, whose call stack a queue hides, it is refused unless the summary covers
 *   exactly the stored items.
 * - Any other clear deletes all items. If the very next call appends a compaction item, the items that
 *   this object appended between its last two reads follow it, because the summary may lack them.
 */

import { getCurrentTrace } from "@openai/agents-core";
import {
  decodeItem,
  digestItems,
  type EncodedItem,
  type ItemVersion,
  type Tail,
} from "./history.js";
import { type Rewrite, restorePendingView, restoreView } from "./pending-calls.js";
import { captureCallStack } from "./run-context.js";
import { createView, EMPTY_VIEW, listUnseenItems, type View } from "./run-views.js";

type ClearAction = "skip" | "delete" | "refuse";

/** A bundle lacks the path of the SDK, but keeps the names of its functions unless it is minified. */
const SDK_FRAME = /agents-core|addSessionItems|executeFunctionToolCalls/;

/** The SDK gives each run its own trace object, also if tracing is disabled. */
type Run = {
  hasRead?: boolean;
  hasAppended?: boolean;
  clearAction?: ClearAction;
  /** The calls whose results the run has appended. */
  resumedIds?: Set<string>;
  /** Set from the runner's clear until its append. */
  replacement?: { view?: View; laterItems?: EncodedItem[] };
  /** Set from a clear that may precede a copy of the deleted items until the next append. */
  rewrite?: Rewrite;
  /**
   * The first item that the runner has appended after its skipped clear, and the group version at
   * which the wrapper has read since. Any read outside that replacement resets it.
   */
  summary?: { item: ItemVersion; readVersion?: number };
  /** Whether the wrapper's own clear has followed that read. */
  hasTrimmed?: boolean;
};

/** Returns whether a wrapper makes the call while the runner awaits its `addItems`. */
function isWithinAppend(stack: string): boolean {
  return stack.split("replaceSessionItemsWithRecovery")[0]?.includes("addSessionItems") ?? false;
}

/** Returns the items that a wrapper would read if the runner's clear had deleted the others. */
function omitClearedItems(stack: string, run: Run, tail: Tail): Tail {
  if (!stack.includes("replaceSessionItemsWithRecovery") || isRollbackCall(stack)) {
    run.summary = undefined;
    return tail;
  }
  if (run.clearAction === "skip" && run.replacement) return { ...tail, objects: [] };
  if (!run.summary) return tail;
  run.summary.readVersion = tail.version;
  const { name, version } = run.summary.item;
  const start = tail.objects.findIndex((item) => item.name === name && item.version === version);
  return { ...tail, objects: tail.objects.slice(Math.max(start, 0)) };
}

function sliceFromLastSummary(items: EncodedItem[]): EncodedItem[] {
  const start = items.findLastIndex((item) => decodeItem(item).type === "compaction");
  return items.slice(Math.max(start, 0));
}

function isRollbackCall(stack: string): boolean {
  return stack.includes("restoreSessionItemsAfterFailedReplacement");
}

function coversItems(view: View | undefined, tail: Tail): boolean {
  return view !== undefined && listUnseenItems(tail, view)?.length === 0;
}

/** Tracks the calls of one session object that have no run context. */
export class ReplacementGuard {
  /** An object that has received a run context is not hidden by a wrapper. */
  hasRunContext = false;
  readonly #runs = new WeakMap<object, Run>();
  /** Since the last commit, the runner's first read of a model input, or else the first read. */
  #input?: { view: View; run?: Run; isRunnerRead: boolean; precedesRefusal?: boolean };
  /** The number of the runner's reads of a model input whose run has not appended yet. */
  #openInputCount = 0;
  /** The group version of the first read or the last clear, which only own commits advance. */
  #knownVersion?: number;
  #read?: { version: number; isRunnerRead: boolean };
  /** The version of the read before the last one, unless it was the input of a run. */
  #summaryVersion?: number;
  /** Until the call after a clear, the items that this object had appended since that read. */
  #laterItems: EncodedItem[] = [];
  /** With `#laterItems`, the deleted items from the last summary on. */
  #deletedInput: EncodedItem[] = [];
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
    const stack = captureCallStack();
    const isRunnerRead = stack.includes("prepareInputItemsWithSession");
    const tail = await readHistory();
    if (run) run.hasRead = true;
    if (isRunnerRead) this.#openInputCount++;
    const result = run ? omitClearedItems(stack, run, tail) : tail;
    // A read that has overlapped an own commit may lack that commit.
    if (commitCount !== this.#commitCount) return result;
    this.#snapshotCount++;
    this.#lastCall = "read";
    this.#laterItems = this.#deletedInput = [];
    this.#summaryVersion = this.#read?.isRunnerRead ? undefined : this.#read?.version;
    this.#read = { version: tail.version, isRunnerRead };
    this.#knownVersion ??= tail.version;
    if (!run?.clearAction && (!this.#input || (isRunnerRead && !this.#input.isRunnerRead)))
      this.#input = { view: createView(tail.objects), run, isRunnerRead };
    return result;
  }

  recordCommit(previousVersion: number, version: number): void {
    if (this.#knownVersion === previousVersion) this.#knownVersion = version;
    this.#commitCount++;
    this.#lastCall = "commit";
    this.#input = undefined;
    this.#hasRefusal = false;
    this.#laterItems = this.#deletedInput = [];
  }

  recordAppend(run: Run | undefined): void {
    if (!run || run.hasAppended || run.resumedIds) return;
    run.hasAppended = true;
    this.#openInputCount = Math.max(this.#openInputCount - 1, 0);
  }

  /** Returns whether a summary can lack items that this object has appended. */
  hasLaterItems(): boolean {
    const version = this.#summaryVersion ?? this.#knownVersion;
    return !this.hasRunContext && this.#lastCall === "read" && version !== this.#knownVersion;
  }

  recordClear(stack: string, run: Run | undefined, tail: Tail, version: number): void {
    // `decideClear` has checked the view of a clear to which it has given a replacement.
    const isChecked = run?.clearAction === "delete" && run.replacement !== undefined;
    if (run?.hasRead && (isChecked || isWithinAppend(stack))) {
      const isCovered = isChecked || coversItems(this.getView(run, tail, true), tail);
      run.rewrite = { deleted: tail, isCovered };
    }
    // Within an append of the runner, the wrapper stores those items of its last read that it keeps.
    const hasLaterItems = this.hasLaterItems() && !isWithinAppend(stack);
    const summaryVersion = (hasLaterItems ? this.#summaryVersion : undefined) ?? Infinity;
    this.recordCommit(version, version);
    this.#laterItems = tail.objects.filter((object) => object.version > summaryVersion);
    if (this.#laterItems.length > 0) this.#deletedInput = sliceFromLastSummary(tail.objects);
    this.#read = this.#summaryVersion = undefined;
    if (this.#snapshotCount > 1) this.#lastCall = "clear";
    this.#knownVersion = version;
    this.#snapshotCount = 1;
  }

  /** Returns what the model of `run` has seen. Without an earlier read, it resumes a stored call. */
  getView(run: Run, tail: Tail, needsRunnerRead = false): View | undefined {
    if (run.resumedIds) return restoreView(tail, run.resumedIds);
    const input = this.#input;
    const otherInput = input?.run === run ? undefined : input;
    if (otherInput?.isRunnerRead) return otherInput.view;
    // A commit may have discarded the input of `run`. Then no other read or call has its view.
    if (this.#openInputCount > 0) return undefined;
    if (!otherInput || needsRunnerRead) return restorePendingView(tail);
    // The read before a refused clear may be the application's, while `run` resumes a call.
    const pendingView = otherInput.precedesRefusal ? restorePendingView(tail) : undefined;
    return pendingView && !coversItems(pendingView, tail) ? undefined : otherInput.view;
  }

  /** `tail` has the items if `run` has read. */
  decideClear(stack: string, run: Run | undefined, tail: Tail): ClearAction {
    const isRunnerCall = stack.includes("replaceSessionItemsWithRecovery");
    const isRunnerClear = isRunnerCall && (this.hasRunContext || this.#snapshotCount > 0);
    // A rollback would append the items again that the skipped clear has kept.
    if (isRunnerClear && isRollbackCall(stack))
      return run?.hasTrimmed && tail.objects.length === 0 ? "delete" : "refuse";
    // The wrapper rewrites the history before it appends the summary, or trims it afterwards.
    if (isRunnerClear && run && isWithinAppend(stack)) {
      if (run.clearAction === "skip" && run.replacement) return "skip";
      if (run.summary?.readVersion !== undefined) {
        run.hasTrimmed = run.summary.readVersion === tail.version;
        return run.hasTrimmed ? "delete" : "refuse";
      }
    }
    // The SDK reads after a refused clear, so only the application repeats it at once.
    if (!isRunnerClear && this.#lastCall === "refusal") return "delete";
    const isOutdated = !this.hasRunContext && this.#knownVersion !== tail.version;
    // Any other frame of the SDK shows that a tool or a callback of the application clears.
    if (!run?.hasRead || (!isRunnerClear && SDK_FRAME.test(stack))) {
      const mayReplace = isRunnerClear || (this.#lastCall === "read" && this.#snapshotCount > 1);
      if (mayReplace && isOutdated) return "refuse";
      return isRunnerClear ? "skip" : "delete";
    }
    // The runner's rollback after a failed append stores the deleted items again.
    if (run.clearAction === "delete" && tail.objects.length === 0) return "delete";
    const view = this.getView(run, tail, isRunnerClear);
    const isCovered = !isOutdated && coversItems(view, tail);
    this.#input = run.summary = run.hasTrimmed = undefined;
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
    // The run of this input may have failed with the refusal, so it must not serve another one.
    if (this.#input?.isRunnerRead) this.#input = undefined;
    else if (this.#input) this.#input.precedesRefusal = true;
  }

  takeRewrite(run: Run | undefined): Rewrite | undefined {
    const rewrite = run?.rewrite;
    if (run) run.rewrite = undefined;
    return rewrite;
  }

  /** Returns the view that the next append covers, if it may complete a replacement. */
  takeReplacement(
    run: Run | undefined,
    items: EncodedItem[],
    hasSummary: boolean,
  ): Run["replacement"] {
    const replacement = run?.replacement;
    if (run) run.replacement = undefined;
    if (replacement || !hasSummary || this.#lastCall !== "clear") return replacement;
    // A wrapper that stores the deleted summary and its successors again has omitted no later item.
    const prefix = sliceFromLastSummary(items).slice(0, this.#deletedInput.length);
    const isCopy = digestItems(prefix) === digestItems(this.#deletedInput);
    return { view: EMPTY_VIEW, laterItems: isCopy ? [] : this.#laterItems };
  }
}
