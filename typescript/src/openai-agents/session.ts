import type {
  AgentInputItem,
  SessionHistoryTransactionArgs,
  SessionHistoryTransactionAwareSession,
} from "@openai/agents-core";
import {
  checkClient,
  clearGroup,
  computeDigest,
  MAX_COUNT,
  readRange,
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
  commitItems,
  decodeItem,
  digestItems,
  type EncodedItem,
  encodeItems,
  hasSuffix,
  ITEM_PREFIX,
  type ItemVersion,
  planReplacement,
  readTail,
  type Tail,
} from "./history.js";
import {
  attachView,
  coversHistory,
  detachViews,
  findUnpairedIds,
  restoreView,
} from "./pending-calls.js";
import { type Clear, ReplacementGuard } from "./replacement-guard.js";
import { captureRunContexts, getRunContext } from "./run-context.js";
import { listUnseenItems, planInsertion, RunViews } from "./run-views.js";

export interface TiermemSessionOptions {
  /** The tiermem namespace, which must hold nothing else. The default is "openai-agents-js". */
  namespace?: string;
}

const TRANSACTION_PREFIX = "t/";

const checkOptions = objectOf({ namespace: optional(checkName, "openai-agents-js") });

function createCompactorError(): InvalidArgumentError {
  return new InvalidArgumentError(
    "OpenAIResponsesCompactionSession cannot replace the history of a TiermemSession " +
      "atomically; use TiermemCompactionSession",
  );
}

/** Through a session class of the application, only the call stack shows the SDK's compaction. */
function refuseSdkCompaction(): void {
  const { stackTraceLimit } = Error;
  Error.stackTraceLimit = Infinity;
  const { stack } = new Error();
  Error.stackTraceLimit = stackTraceLimit;
  if (/(replace|restore)UnderlyingSessionItems/.test(String(stack))) throw createCompactorError();
}

/** The history of one conversation, in the group `sessionId`. Each change is one commit. */
export class TiermemSession implements SessionHistoryTransactionAwareSession {
  /** With it, the runner tells the session which calls belong to one run. */
  readonly acceptsRunContext = true;
  protected readonly group: Group;
  protected readonly views = new RunViews();
  readonly #client: Client;
  readonly #guard = new ReplacementGuard();
  /** The runs whose next append starts with a compaction item, which a subclass may encrypt. */
  readonly #compactingRuns = new WeakSet<object>();

  constructor(sessionId: string, client: Client, options: TiermemSessionOptions = {}) {
    checkName("sessionId", sessionId);
    this.#client = checkClient(client);
    this.group = client.group(checkOptions("options", options).namespace, sessionId);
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
    const { version, objects } = await this.readHistory(limit);
    if (!runContext) this.#guard.recordRead(version);
    this.views.recordRead(runContext, objects);
    return objects.map(decodeItem);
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
    refuseSdkCompaction();
    return await this.runMutation(async () => {
      const tail = await readTail(this.group, 1);
      const [item] = tail.objects.map(decodeItem);
      if (!item) return undefined;
      const { version } = await this.group.commit(planReplacement(tail, 1, []));
      this.#guard.recordCommit(tail.version, version);
      return item;
    });
  }

  /** Deletes all items. The group is deleted too, unless it has a TTL or a target. */
  async clearSession(): Promise<void> {
    refuseSdkCompaction();
    if (this.#guard.takeRollback()) {
      throw new InvalidArgumentError(
        `${this.group} is not cleared, because the call may be the rollback of a compaction that ` +
          "the session has already undone; repeat clearSession to delete the items",
      );
    }
    await this.runMutation(async () => {
      const { version } = await this.group.stat();
      const deletedItems = this.#guard.isOutdated(version)
        ? await this.#readRestorableItems()
        : undefined;
      this.#guard.recordClear(version, await clearGroup(this.group, version), deletedItems);
    });
  }

  /** Replaces all items and returns the new version, or throws `ConflictError` after a change. */
  async replaceItems(items: AgentInputItem[], options: { ifVersion: number }): Promise<number> {
    const { ifVersion } = objectOf({ ifVersion: checkInteger })("options", options);
    const commit = planReplacement(
      { version: ifVersion, objects: [] },
      Infinity,
      encodeItems("items", items),
    );
    this.#guard.confirmClear();
    return (await this.group.commit(commit)).version;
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
    const isApplied = await this.runMutation(async () => {
      const tail = await readTail(this.group, suffix.length || 1);
      const appliedDigest = (await this.group.get(name))?.toString();
      if (appliedDigest === digest) return true;
      if (appliedDigest !== undefined) {
        throw new InvalidArgumentError(
          `operationId ${JSON.stringify(operationId)} was applied with a different transaction`,
        );
      }
      if (!hasSuffix(tail, suffix)) return false;
      const commit = planReplacement(tail, suffix.length, items);
      commit.puts.set(name, { data: digest });
      const stored = await commitItems(this.group, commit);
      this.views.recordCommit(runContext, stored.slice(0, -1), commit.deleteRanges[0]?.start);
      return true;
    });
    if (!isApplied)
      throw new ConflictError(`the history in ${this.group} does not end with the expected items`);
  }

  protected async appendItems(
    items: AgentInputItem[],
    runContext?: object,
  ): Promise<ItemVersion[]> {
    const encoded = encodeItems("items", items);
    if (encoded.length === 0) return [];
    const { pendingIds, resumedIds } = findUnpairedIds(items);
    if (runContext && (this.#compactingRuns.delete(runContext) || items[0]?.type === "compaction"))
      return await this.#insertCompaction(encoded, pendingIds, runContext);
    const clear = runContext ? undefined : this.#guard.findClear(items);
    if (clear) return await this.#completeReplacement(clear, encoded, pendingIds);
    const needsHistory = pendingIds.size + resumedIds.size > 0;
    const needsView = runContext && needsHistory;
    const stored = await this.runMutation(async () => {
      const tail = await (needsHistory ? readTail(this.group) : readTail(this.group, 1, true));
      if (resumedIds.size > 0)
        this.views.setCurrentView(runContext, runContext && restoreView(tail, resumedIds));
      const view = needsView && this.views.getCurrentView(runContext);
      const unseenItems = view && listUnseenItems(tail, view);
      const position = { version: tail.version, start: tail.objects.length };
      let batch = unseenItems
        ? attachView(encoded, pendingIds, { ...position, unseenItems })
        : encoded;
      const isCovered = resumedIds.size === 0 || coversHistory(tail, resumedIds);
      if (!runContext && isCovered && !this.#guard.hasChangedSinceRead(tail.version))
        batch = attachView(batch, pendingIds, { ...position, unseenItems: [] }, "inferredView");
      const appended = await commitItems(this.group, planReplacement(tail, 0, batch));
      const version = appended[0]?.version ?? tail.version;
      this.#guard.recordCommit(tail.version, version);
      if (!runContext && resumedIds.size > 0)
        this.#guard.recordResumption(tail.version, version, isCovered);
      return appended;
    });
    this.views.recordCommit(runContext, stored);
    return stored;
  }

  /** Returns the items, unless one commit could not store them again. */
  async #readRestorableItems(): Promise<EncodedItem[] | undefined> {
    const range = { prefix: ITEM_PREFIX };
    const { objects } = await readRange(this.group, range, MAX_COUNT);
    return objects.length < MAX_COUNT ? objects : undefined;
  }

  /** Stores `summary`, or else the items that `clear` has deleted, before those of other writers. */
  async #completeReplacement(
    { deletedItems, matchesRead }: Clear,
    summary: EncodedItem[],
    pendingIds: Set<string>,
  ): Promise<ItemVersion[]> {
    const stored = await this.runMutation(async () => {
      const tail = await readTail(this.group);
      const laterCount = tail.objects.length;
      const view = { version: tail.version, start: 0, unseenItems: [] };
      const items = deletedItems
        ? detachViews(deletedItems)
        : attachView(summary, pendingIds, view, "inferredView");
      const commit = planReplacement(tail, laterCount, [...items, ...detachViews(tail.objects)]);
      const versions = items.length > 0 ? await commitItems(this.group, commit) : [];
      const version = versions[0]?.version ?? tail.version;
      this.#guard.recordCommit(tail.version, version);
      if (deletedItems)
        this.#guard.recordRefusal(matchesRead && laterCount === 0 ? version : undefined);
      return versions.slice(0, items.length);
    });
    if (!deletedItems) return stored;
    throw new ConflictError(
      `${this.group} has changed since a read that the compaction item may summarize, so the item ` +
        "is not stored, and the preceding clearSession is undone; use TiermemCompactionSession or " +
        "replaceItems, and give a wrapper class acceptsRunContext and replaceHistoryWithCompaction",
    );
  }

  async #insertCompaction(
    items: EncodedItem[],
    pendingIds: Set<string>,
    runContext: object,
  ): Promise<ItemVersion[]> {
    const covered = this.views.getCoveredView(runContext);
    const seen = await this.runMutation(async () => {
      const tail = await readTail(this.group);
      const plan = covered && planInsertion(tail, covered, items);
      if (!plan) return undefined;
      const start = tail.objects.length - plan.count;
      const batch = attachView(plan.seen, pendingIds, {
        version: tail.version,
        start,
        unseenItems: [],
      });
      const commit = planReplacement(tail, plan.count, [...batch, ...plan.unseen]);
      return (await commitItems(this.group, commit)).slice(0, batch.length);
    });
    if (!seen) {
      throw new ConflictError(
        `the model has compacted items of ${this.group} that another writer has removed or ` +
          "compacted, or that the session cannot identify, so its turn is not stored; start a new run",
      );
    }
    this.views.recordCommit(runContext, seen, seen[0]?.name);
    return seen;
  }

  protected async readHistory(limit?: number): Promise<Tail> {
    const tail = await retryConflicts(this.group, () => readTail(this.group, limit));
    this.#guard.confirmClearByRead(tail);
    return tail;
  }

  protected runMutation<Result>(attempt: () => Promise<Result>): Promise<Result> {
    return runInOrder(this.#client, [this.group.namespace, this.group.name], () => {
      this.#guard.confirmClear();
      return retryConflicts(this.group, attempt);
    });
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
