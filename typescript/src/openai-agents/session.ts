import type {
  AgentInputItem,
  SessionHistoryTransactionArgs,
  SessionHistoryTransactionAwareSession,
} from "@openai/agents-core";
import {
  checkClient,
  computeDigest,
  deleteOwnObjects,
  hasOverrides,
  retryConflicts,
  runInOrder,
} from "../adapter.js";
import {
  checkInteger,
  checkName,
  checkPositiveInteger,
  indexIn,
  objectOf,
  optional,
} from "../arguments.js";
import type { Client } from "../client.js";
import { ConflictError, InvalidArgumentError } from "../errors.js";
import type { Group } from "../group.js";
import {
  decodeItem,
  digestItems,
  type EncodedItem,
  encodeItems,
  hasSuffix,
  type ItemVersion,
  isOwnObject,
  planReplacement,
  readTail,
  type Tail,
  TRANSACTION_PREFIX,
} from "./history.js";
import {
  attachView,
  findUnpairedIds,
  hasDecision,
  restorePendingView,
  restoreView,
} from "./pending-calls.js";
import { isWithinAppend, ReplacementGuard } from "./replacement-guard.js";
import { captureCallStack, captureRunContexts, getRunContext } from "./run-context.js";
import { listUnseenItems, planInsertion, RunViews, type View } from "./run-views.js";

export interface TiermemSessionOptions {
  /** The tiermem namespace. The default is "openai-agents-js". */
  namespace?: string;
}

const checkOptions = objectOf({ namespace: optional(checkName, "openai-agents-js") });

function createCompactorError(): InvalidArgumentError {
  return new InvalidArgumentError(
    "OpenAIResponsesCompactionSession cannot replace the history of a TiermemSession " +
      "atomically; use TiermemCompactionSession",
  );
}

/** Through a session class of the application, only the call stack shows the SDK's compaction. */
function refuseSdkCompaction(stack: string): void {
  if (/(replace|restore)UnderlyingSessionItems/.test(stack)) throw createCompactorError();
}

/** The history of one conversation, in the group `sessionId`. Each change is one commit. */
export class TiermemSession implements SessionHistoryTransactionAwareSession {
  /** With it, the runner tells the session which calls belong to one run. */
  readonly acceptsRunContext = true;
  protected readonly group: Group;
  protected readonly views: RunViews;
  readonly #client: Client;
  readonly #guard = new ReplacementGuard();
  /** The runs whose next append starts with a compaction item, which a subclass may encrypt. */
  readonly #compactingRuns = new WeakSet<object>();

  constructor(sessionId: string, client: Client, options: TiermemSessionOptions = {}) {
    checkName("sessionId", sessionId);
    this.#client = checkClient(client);
    this.group = client.group(checkOptions("options", options).namespace, sessionId);
    this.views = new RunViews(JSON.stringify([this.group.namespace, sessionId]));
    captureRunContexts(this, new.target !== TiermemSession);
  }

  async getSessionId(): Promise<string> {
    return this.group.name;
  }

  /** Returns the newest `limit` items, or all, oldest first. */
  async getItems(
    limit = Infinity,
    runContext = getRunContext(this, "getItems"),
  ): Promise<AgentInputItem[]> {
    if (typeof limit === "number" && limit <= 0) return [];
    if (limit !== Infinity) checkPositiveInteger("limit", limit);
    return (await this.readForRun(limit, runContext)).objects.map(decodeItem);
  }

  /** Returns all items, and the version for `replaceItems`. */
  async getSnapshot(): Promise<{ items: AgentInputItem[]; version: number }> {
    const { version, objects } = await this.readHistory();
    return { items: objects.map(decodeItem), version };
  }

  /** Appends up to 10,000 items atomically. */
  async addItems(
    items: AgentInputItem[],
    runContext = getRunContext(this, "addItems"),
  ): Promise<void> {
    await this.appendItems(items, runContext);
  }

  /** Removes and returns the newest item. Concurrent callers get different items. */
  async popItem(): Promise<AgentInputItem | undefined> {
    refuseSdkCompaction(captureCallStack());
    const { item, isRefused } = await this.runMutation(async () => {
      const tail = await readTail(this.group, 1);
      if (this.#guard.isRollback(tail.version)) return { isRefused: true };
      const [item] = tail.objects.map(decodeItem);
      if (item) await this.commitItems(planReplacement(tail, 1, []));
      return { item };
    });
    if (isRefused) this.#refuseDeletion("popItem");
    return item;
  }

  /**
   * Deletes all items. The group is deleted too, unless it has other objects, a TTL or a target. It
   * throws `ConflictError` if the call may belong to a compaction that would lose another writer's
   * change.
   */
  async clearSession(): Promise<void> {
    const [stack, run] = [captureCallStack(), this.#guard.getRun()];
    refuseSdkCompaction(stack);
    const action = await this.runMutation(async () => {
      const tail =
        run?.hasRead || this.#guard.hasLaterItems() || isWithinAppend(stack)
          ? await readTail(this.group)
          : { version: (await this.group.stat()).version, objects: [] };
      const action = this.#guard.decideClear(stack, run, tail);
      if (action === "delete") {
        const keepsGroup = await hasOverrides(this.group);
        const version = await deleteOwnObjects(this.group, tail.version, isOwnObject, keepsGroup);
        this.#guard.recordClear(stack, run, tail, version);
      }
      return action;
    });
    if (action === "refuse") this.#refuseDeletion("clearSession");
  }

  /** Replaces all items and returns the new version, or throws `ConflictError` after a change. */
  async replaceItems(items: AgentInputItem[], options: { ifVersion: number }): Promise<number> {
    const { ifVersion } = objectOf({ ifVersion: checkInteger })("options", options);
    const commit = planReplacement(
      { version: ifVersion, objects: [] },
      Infinity,
      encodeItems("items", items),
    );
    // The read refuses a foreign object among the items, which the commit would delete.
    await readTail(this.group, Infinity, true);
    return (await this.commitItems(commit)).version;
  }

  /**
   * Appends a compaction item and its successors, at which the runner then starts the model input.
   * The earlier items remain, and those that the run has not seen move behind `items`. It throws
   * `ConflictError` if another writer has removed items, or compacted them, during the run.
   */
  async replaceHistoryWithCompaction(
    items: AgentInputItem[],
    runContext = getRunContext(this, "replaceHistoryWithCompaction"),
  ): Promise<void> {
    if (runContext) this.#compactingRuns.add(runContext);
    try {
      await this.addItems(items, runContext);
    } finally {
      if (runContext) this.#compactingRuns.delete(runContext);
    }
  }

  /** Applies a change at most once for each `operationId`. */
  async applyHistoryTransaction(
    { operationId, transaction }: SessionHistoryTransactionArgs,
    runContext = getRunContext(this, "applyHistoryTransaction"),
  ): Promise<void> {
    const name = TRANSACTION_PREFIX + computeDigest(checkName("operationId", operationId));
    indexIn(["append_items", "replace_suffix"])("transaction.type", transaction.type);
    const isAppend = transaction.type === "append_items";
    const suffix = encodeItems("expectedSuffix", isAppend ? [] : transaction.expectedSuffix);
    const items = encodeItems("items", isAppend ? transaction.items : transaction.replacement);
    const digest = computeDigest(transaction.type + digestItems(suffix) + digestItems(items));
    // The runner stores an output that a guardrail has blocked or accepted with its compaction item.
    const hasSummary = runContext && items.some((item) => decodeItem(item).type === "compaction");
    const covered =
      hasSummary && this.views[isAppend ? "getCurrentView" : "getCoveredView"](runContext);
    if (hasSummary) this.views.setCurrentView(runContext, covered || undefined);
    const error = await this.runMutation(async () => {
      const tail = await readTail(this.group, hasSummary ? Infinity : suffix.length || 1);
      const appliedDigest = (await this.group.get(name))?.toString();
      if (appliedDigest === digest) return undefined;
      if (appliedDigest !== undefined) {
        throw new InvalidArgumentError(
          `operationId ${JSON.stringify(operationId)} was applied with a different transaction`,
        );
      }
      if (!hasSuffix(tail, suffix))
        return new ConflictError(
          `the history in ${this.group} does not end with the expected items`,
        );
      const plan = hasSummary
        ? covered && planInsertion(tail, covered, items, suffix.length)
        : { count: suffix.length, seen: items, unseen: [] };
      if (!plan) return this.#createSummaryError();
      const commit = planReplacement(tail, plan.count, [...plan.seen, ...plan.unseen]);
      commit.puts.set(name, { data: digest });
      const stored = (await this.commitItems(commit)).items.slice(0, plan.seen.length);
      this.views.recordCommit(runContext, stored, commit.deleteRanges[0]?.start);
      return undefined;
    });
    if (error) throw error;
  }

  protected async appendItems(
    items: AgentInputItem[],
    runContext?: object,
  ): Promise<ItemVersion[]> {
    const encoded = encodeItems("items", items);
    if (encoded.length === 0) return [];
    const { pendingIds, resumedIds } = findUnpairedIds(items);
    if (
      runContext &&
      (this.#compactingRuns.delete(runContext) || items[0]?.type === "compaction")
    ) {
      const covered = this.views.getCoveredView(runContext);
      // A retry with the same context must not take the runner's last read for the model input.
      this.views.setCurrentView(runContext, covered);
      const seen = await this.#insertCompaction(
        encoded,
        pendingIds,
        (tail) => covered ?? restorePendingView(tail, (id) => hasDecision(runContext, id)),
      );
      this.views.recordCommit(runContext, seen, seen[0]?.name);
      return seen;
    }
    const run = runContext ? undefined : this.#guard.getRun();
    const hasSummary = !runContext && items.some(({ type }) => type === "compaction");
    const replacement = this.#guard.takeReplacement(run, encoded, hasSummary);
    if (replacement) {
      const batch = [...encoded, ...(replacement.laterItems ?? [])];
      const seen = await this.#insertCompaction(
        batch,
        pendingIds,
        () => replacement.view,
        replacement.uncertainIds,
      );
      this.#guard.recordReplacement(run);
      return seen;
    }
    if (run && resumedIds.size > 0) run.resumedIds = resumedIds;
    const needsHistory = (runContext ?? run) && pendingIds.size + resumedIds.size > 0;
    const stored = await this.runMutation(async () => {
      const tail = await (needsHistory ? readTail(this.group) : readTail(this.group, 1, true));
      if (resumedIds.size > 0)
        this.views.setCurrentView(runContext, runContext && restoreView(tail, resumedIds));
      const view =
        needsHistory &&
        (run ? this.#guard.getView(run, tail) : this.views.getCurrentView(runContext));
      const unseenItems = view && listUnseenItems(tail, view);
      const position = { version: tail.version, start: tail.objects.length };
      const batch = unseenItems
        ? attachView(encoded, pendingIds, { ...position, unseenItems })
        : encoded;
      return (await this.commitItems(planReplacement(tail, 0, batch))).items;
    });
    this.views.recordCommit(runContext, stored);
    return stored;
  }

  #refuseDeletion(method: string): never {
    this.#guard.recordRefusal();
    throw new ConflictError(
      `${method} has not changed ${this.group}, because the call may belong to a compaction whose ` +
        `summary lacks a change of another writer. To delete the items, repeat ${method} without a ` +
        "read in between. To compact, use TiermemCompactionSession or replaceItems, and give a " +
        "wrapper class acceptsRunContext and replaceHistoryWithCompaction",
    );
  }

  /** Stores `items` before the items that are not in the view that the summary covers. */
  async #insertCompaction(
    items: EncodedItem[],
    pendingIds: Set<string>,
    getCoveredView: (tail: Tail) => View | undefined,
    uncertainIds?: Set<string>,
  ): Promise<ItemVersion[]> {
    const seen = await this.runMutation(async () => {
      const tail = await readTail(this.group);
      const covered = getCoveredView(tail);
      const plan = covered && planInsertion(tail, covered, items);
      if (!plan) return undefined;
      const start = tail.objects.length - plan.count;
      const position = { version: tail.version, start, unseenItems: [] };
      const batch = attachView(plan.seen, pendingIds, position, uncertainIds);
      const commit = planReplacement(tail, plan.count, [...batch, ...plan.unseen]);
      return (await this.commitItems(commit)).items.slice(0, batch.length);
    });
    if (!seen) throw this.#createSummaryError();
    return seen;
  }

  #createSummaryError(): ConflictError {
    return new ConflictError(
      `the model has compacted items of ${this.group} that another writer has removed or ` +
        "compacted, or that the session cannot identify, so its turn is not stored; start a new run",
    );
  }

  protected readHistory(limit?: number): Promise<Tail> {
    return retryConflicts(this.group, () => readTail(this.group, limit));
  }

  protected async readForRun(limit: number, runContext: object | undefined): Promise<Tail> {
    if (!runContext) return await this.#guard.recordRead(() => this.readHistory(limit));
    this.#guard.hasRunContext = true;
    const stack = captureCallStack();
    const tail = await this.readHistory(limit);
    this.views.recordRead(runContext, tail.objects, stack);
    return tail;
  }

  /** Commits a result of `planReplacement`, and returns the items that it has stored. */
  protected async commitItems(
    commit: ReturnType<typeof planReplacement>,
  ): Promise<{ version: number; items: ItemVersion[] }> {
    const { version } = await this.group.commit(commit);
    this.#guard.recordCommit(commit.ifVersion, version);
    return { version, items: Array.from(commit.puts.keys(), (name) => ({ name, version })) };
  }

  protected runMutation<Result>(attempt: () => Promise<Result>): Promise<Result> {
    return runInOrder(this.#client, [this.group.namespace, this.group.name], () =>
      retryConflicts(this.group, attempt),
    );
  }
}

// `OpenAIResponsesCompactionSession` replaces a history with `clearSession` and `addItems`, which
// loses it in a crash and deletes concurrent turns. Its constructor tests the wrapped session for a
// symbol that the SDK does not export, so only a trap in the prototype chain can answer that test.
Object.setPrototypeOf(
  TiermemSession.prototype,
  new Proxy(
    {},
    {
      has(target, key) {
        if (typeof key !== "symbol" || key.description !== "OPENAI_SESSION_API")
          return key in target;
        throw createCompactorError();
      },
    },
  ),
);
