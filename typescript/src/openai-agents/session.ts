import {
  type AgentInputItem,
  getLogger,
  type SessionHistoryTransactionArgs,
  type SessionHistoryTransactionAwareSession,
} from "@openai/agents-core";
import {
  checkClient,
  computeDigest,
  createRoutingChecks,
  formatAddress,
  readInventory,
  retryConflicts,
  runInOrder,
  selectOwnRanges,
} from "../adapter.js";
import {
  checkInteger,
  checkName,
  checkPositiveInteger,
  convertPositiveDuration,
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
  isTransactionRecord,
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
import {
  commitReplacement,
  getFirstIndex,
  purgeItems,
  type Replacement,
  restoreItems,
} from "./removals.js";
import { captureRunContexts, getCall, getRunContext } from "./run-context.js";
import { createView, listUnseenItems, planInsertion, RunViews } from "./run-views.js";

export interface TiermemSessionOptions {
  /** The tiermem namespace, or a function of the session ID. The default is "openai-agents-js". */
  namespace?: string | ((sessionId: string) => string);
  /** It precedes the session ID in the name of the group. */
  groupPrefix?: string;
  /** For so long, `restoreItems` can restore an item that a call has removed. The default is a day. */
  removedItemTtlMs?: number;
}

const DAY_MS = 24 * 60 * 60 * 1000;
const logger = getLogger("tiermem");

const checkOptions = objectOf({
  ...createRoutingChecks<string>("openai-agents-js"),
  removedItemTtlMs: optional((name, value) => convertPositiveDuration(name, value) / 1000, DAY_MS),
});

/** The history of one conversation, in the group `sessionId`. Each change is atomic. */
export class TiermemSession implements SessionHistoryTransactionAwareSession {
  /** With it, the runner tells the session which calls belong to one run. */
  readonly acceptsRunContext = true;
  protected readonly group: Group;
  protected readonly views: RunViews;
  readonly #client: Client;
  readonly #sessionId: string;
  readonly #removedItemTtlMs: number;
  /** The runs whose next append starts with a compaction item, which a subclass may encrypt. */
  readonly #compactingRuns = new WeakSet<object>();

  constructor(sessionId: string, client: Client, options: TiermemSessionOptions = {}) {
    this.#sessionId = checkName("sessionId", sessionId);
    this.#client = checkClient(client);
    const { namespace, groupPrefix, removedItemTtlMs } = checkOptions("options", options);
    this.#removedItemTtlMs = removedItemTtlMs;
    this.group = client.group(namespace(sessionId), groupPrefix + sessionId);
    this.views = new RunViews(formatAddress(this.group));
    captureRunContexts(this, new.target !== TiermemSession);
  }

  async getSessionId(): Promise<string> {
    return this.#sessionId;
  }

  /** Returns the newest `limit` items, or all, oldest first. */
  async getItems(
    limit = Infinity,
    runContext = getRunContext(this, "getItems"),
  ): Promise<AgentInputItem[]> {
    if (typeof limit === "number" && limit <= 0) return [];
    if (limit !== Infinity) checkPositiveInteger("limit", limit);
    return (await this.readForRun(limit, runContext, getCall(this, "getItems"))).objects.map(
      decodeItem,
    );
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
    return await this.runMutation(async () => {
      const tail = await readTail(this.group, 1);
      const [item] = tail.objects.map(decodeItem);
      if (item) await this.commitItems(tail, { count: 1, items: [] });
      return item;
    });
  }

  /**
   * Removes all items. `purgeItems` deletes them at once. The runner passes `runContext` if it
   * compacts with this method, which then throws `ConflictError` after a change by another writer.
   */
  async clearSession(runContext?: object): Promise<void> {
    const covered = runContext && this.views.beginWrite(runContext, 1);
    const isCleared = await this.runMutation(async () => {
      const options = { metadataOnly: true, skipsForeign: true, touch: false };
      const tail = await readTail(this.group, Infinity, options);
      if (covered && listUnseenItems(tail, covered)?.length !== 0) return false;
      const { objects } = await readInventory(this.group, { prefix: TRANSACTION_PREFIX });
      const end = `${objects.at(-1)?.name}\0`;
      const deleteRanges = selectOwnRanges(objects, isTransactionRecord, end);
      await this.commitItems(tail, { count: Infinity, items: [], deleteRanges });
      return true;
    });
    if (!isCleared) throw this.#createSummaryError();
    if (runContext) this.views.setView(runContext, createView([]));
  }

  /** Replaces all items and returns the new version, or throws `ConflictError` after a change. */
  async replaceItems(items: AgentInputItem[], options: { ifVersion: number }): Promise<number> {
    const { ifVersion } = objectOf({ ifVersion: checkInteger })("options", options);
    const replacement = { count: Infinity, items: encodeItems("items", items) };
    const tail = await readTail(this.group, Infinity, { metadataOnly: true });
    if (tail.version !== ifVersion)
      throw new ConflictError(`${this.group} has version ${tail.version}, expected ${ifVersion}`);
    return (await this.commitItems(tail, replacement)).version;
  }

  /**
   * Puts removed items back at their positions, and returns their count. No item is removed. With
   * `removalCount`, it undoes only so many of the latest pops, clears and replacements.
   */
  async restoreItems(removalCount?: number): Promise<number> {
    if (optional(checkInteger)("removalCount", removalCount) === 0) return 0;
    return await this.runMutation(() => restoreItems(this.group, removalCount));
  }

  /**
   * Deletes the removed items at once, and returns their count. The group is deleted too, unless it
   * has items, other objects, a TTL or a target.
   */
  async purgeItems(): Promise<number> {
    return await this.runMutation(() => purgeItems(this.group));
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
    const covered = runContext && this.views.beginWrite(runContext, isAppend ? 0 : Infinity);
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
        ? covered && planInsertion(tail, covered, suffix.length)
        : { count: suffix.length, seen: [], unseen: [] };
      if (!plan) return this.#createSummaryError();
      const { count, seen, unseen } = plan;
      const replacement = {
        count,
        items: [...seen, ...items, ...unseen],
        puts: { [name]: digest },
      };
      const stored = await this.commitItems(tail, replacement);
      const runItems = stored.items.slice(0, seen.length + items.length);
      if (runContext) this.views.recordCommit(runContext, runItems, stored.startName);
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
    if (!runContext) {
      return await this.runMutation(async () => {
        const tail = await readTail(this.group, 1, { metadataOnly: true });
        return (await this.commitItems(tail, { count: 0, items: encoded })).items;
      });
    }
    const { pendingIds, resumedIds } = findUnpairedIds(items);
    const stored =
      this.#compactingRuns.delete(runContext) || items[0]?.type === "compaction"
        ? await this.#insertCompaction(encoded, pendingIds, runContext)
        : await this.#appendRunItems(encoded, pendingIds, resumedIds, runContext);
    const last = items.at(-1);
    if (last && "role" in last && last.role === "assistant" && pendingIds.size === 0)
      this.views.endRun(runContext);
    return stored;
  }

  async #appendRunItems(
    encoded: EncodedItem[],
    pendingIds: Set<string>,
    resumedIds: Set<string>,
    runContext: object,
  ): Promise<ItemVersion[]> {
    let view = this.views.beginWrite(runContext, resumedIds.size > 0 ? Infinity : 0);
    const needsHistory = pendingIds.size + resumedIds.size > 0;
    const stored = await this.runMutation(async () => {
      const tail = await (needsHistory
        ? readTail(this.group)
        : readTail(this.group, 1, { metadataOnly: true }));
      if (resumedIds.size > 0) {
        view = restoreView(tail, resumedIds);
        this.views.setView(runContext, view);
      }
      const unseenItems = needsHistory && view && listUnseenItems(tail, view);
      const position = { version: tail.version, start: tail.nextIndex };
      const batch = unseenItems
        ? attachView(encoded, pendingIds, { ...position, unseenItems })
        : encoded;
      return (await this.commitItems(tail, { count: 0, items: batch })).items;
    });
    this.views.recordCommit(runContext, stored);
    return stored;
  }

  /** Stores `items` before the items that the run of `runContext` has not seen. */
  async #insertCompaction(
    items: EncodedItem[],
    pendingIds: Set<string>,
    runContext: object,
  ): Promise<ItemVersion[]> {
    const knownView = this.views.beginWrite(runContext, 1);
    const runItems = await this.runMutation(async () => {
      const tail = await readTail(this.group);
      const covered = knownView ?? restorePendingView(tail, (id) => hasDecision(runContext, id));
      const plan = covered && planInsertion(tail, covered);
      if (!plan) return undefined;
      const { count, seen, unseen } = plan;
      const start = getFirstIndex(tail, { count, items: [...seen, ...unseen] }) + seen.length;
      const batch = attachView(items, pendingIds, {
        version: tail.version,
        start,
        unseenItems: [],
      });
      const stored = await this.commitItems(tail, { count, items: [...seen, ...batch, ...unseen] });
      const runItems = stored.items.slice(0, seen.length + batch.length);
      this.views.recordCommit(runContext, runItems, stored.startName);
      return runItems;
    });
    if (!runItems) throw this.#createSummaryError();
    return runItems;
  }

  #createSummaryError(): ConflictError {
    return new ConflictError(
      `the model has compacted items of ${this.group} that another writer has ` +
        "changed, or that the session cannot identify, so its turn is not stored; start a new run",
    );
  }

  protected async readHistory(limit?: number): Promise<Tail> {
    const tail = await retryConflicts(this.group, () => readTail(this.group, limit));
    if (tail.hasRemovedItems && tail.objects.length === 0) {
      logger.warn(
        `The session in ${this.group} is empty, but has removed items. restoreItems() restores ` +
          "all, restoreItems(1) those of the last removal, and purgeItems() deletes them.",
      );
    }
    return tail;
  }

  protected async readForRun(limit: number, runContext?: object, call?: object): Promise<Tail> {
    const tail = await this.readHistory(limit);
    if (runContext) this.views.recordRead(runContext, tail.objects, call);
    return tail;
  }

  protected commitItems(tail: Tail, replacement: Replacement) {
    return commitReplacement(this.group, tail, replacement, this.#removedItemTtlMs);
  }

  protected runMutation<Result>(attempt: () => Promise<Result>): Promise<Result> {
    return runInOrder(this.#client, [this.group.namespace, this.group.name], () =>
      retryConflicts(this.group, attempt),
    );
  }
}
