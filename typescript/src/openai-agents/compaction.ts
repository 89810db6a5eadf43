import {
  type AgentInputItem,
  MemorySession,
  type OpenAIResponsesCompactionOwnershipAwareSession,
  type OpenAIResponsesCompactionResult,
  type Session,
} from "@openai/agents-core";
import { createTypeError } from "../arguments.js";
import type { Client } from "../client.js";
import { ConflictError } from "../errors.js";
import { decodeItem, encodeItems, type ItemVersion, readTail } from "./history.js";
import { findUnpairedIds } from "./pending-calls.js";
import { getRunContext } from "./run-context.js";
import { createView, listUnseenItems } from "./run-views.js";
import { TiermemSession, type TiermemSessionOptions } from "./session.js";

type Compactor = OpenAIResponsesCompactionOwnershipAwareSession;

export interface TiermemCompactionSessionOptions extends TiermemSessionOptions {
  /** Wraps an in-memory copy of the history, usually in an `OpenAIResponsesCompactionSession`. */
  createCompactor(underlyingSession: Session): Compactor;
}

/** A session that compacts a copy of its history, and stores the result atomically. */
export class TiermemCompactionSession extends TiermemSession implements Compactor {
  readonly #createCompactor: TiermemCompactionSessionOptions["createCompactor"];
  /** By ownership, the newest item of each read and commit of its run. */
  readonly #seenItems = new WeakMap<object, ItemVersion[]>();

  constructor(sessionId: string, client: Client, options: TiermemCompactionSessionOptions) {
    const { createCompactor, ...sessionOptions } = options ?? {};
    super(sessionId, client, sessionOptions);
    if (typeof createCompactor !== "function")
      throw createTypeError("options.createCompactor", "a function", createCompactor);
    this.#createCompactor = createCompactor;
  }

  /** With this method, the runner tells `runCompaction` which items the model has seen. */
  async getItemsWithCompactionOwnership(
    runContext = getRunContext(this, "getItemsWithCompactionOwnership"),
  ): Promise<{ items: AgentInputItem[]; ownership: object }> {
    const { objects } = await this.readForRun(Infinity, runContext);
    const ownership = {};
    this.#seenItems.set(ownership, objects.slice(-1));
    return { items: objects.map(decodeItem), ownership };
  }

  async addItemsWithCompactionOwnership(
    items: AgentInputItem[],
    ownership: object | null,
    runContext = getRunContext(this, "addItemsWithCompactionOwnership"),
  ): Promise<void> {
    const stored = await this.appendItems(items, runContext);
    if (ownership) this.#seenItems.get(ownership)?.push(...stored.slice(-1));
  }

  /**
   * Keeps the items that are appended during the model call. If any are removed or replaced, an
   * automatic compaction is discarded, and a manual one throws `ConflictError`. A manual one
   * sends the stored items to the model, whatever `responseId` and `compactionMode` are.
   */
  async runCompaction(
    ...[options, runContext, ownership, modelExchange]: Parameters<Compactor["runCompaction"]>
  ): Promise<OpenAIResponsesCompactionResult | null> {
    const { objects } = await this.readHistory();
    // The provider summarizes what the model has seen, which would restore removed items.
    const isPresent = (item: ItemVersion) =>
      objects.some(({ name, version }) => name === item.name && version === item.version);
    if (ownership && !this.#seenItems.get(ownership)?.every(isPresent)) return null;
    if (objects.length === 0) return null;
    const items = objects.map(decodeItem);
    // The SDK skips an automatic compaction of items that precede the model input.
    const startIndex = ownership
      ? Math.max(
          items.findLastIndex(({ type }) => type === "compaction"),
          0,
        )
      : 0;
    // The run that resumes a call of the last turn needs that call, with its view.
    const turnIndex = items.findLastIndex((item) => "role" in item && item.role === "user");
    const lastTurn = items.slice(Math.max(turnIndex, startIndex));
    if (ownership && findUnpairedIds(lastTurn).pendingIds.size > 0) return null;
    const copy = new MemorySession({
      sessionId: this.group.name,
      initialItems: items.slice(startIndex),
    });
    const compactor = this.#createCompactor(copy);
    const copyOwnership =
      ownership && (await compactor.getItemsWithCompactionOwnership(runContext)).ownership;
    // A response ID does not say which stored items it covers. Only the runner can verify that.
    const args = ownership ? options : { ...options, compactionMode: "input" as const };
    const result = await compactor.runCompaction(args, runContext, copyOwnership, modelExchange);
    if (!result) return null;
    const summary = encodeItems("the compacted items", await copy.getItems());
    const isStored = await this.runMutation(async () => {
      const tail = await readTail(this.group);
      const unseen = listUnseenItems(tail, { ...createView(objects), start: 0 });
      // Only appended items can follow the summary, and not restored ones.
      if (!unseen || unseen[0] !== tail.objects[objects.length]) return false;
      const count = tail.objects.length - startIndex;
      const replacement = { count, items: [...summary, ...unseen] };
      const { items: stored, startName } = await this.commitItems(tail, replacement);
      if (ownership) this.#seenItems.set(ownership, stored.slice(-1));
      // A run that continues knows the summary if it has seen all of its items.
      const view = runContext && ownership && this.views.beginWrite(runContext, 0);
      if (view && listUnseenItems({ ...tail, objects }, view)?.length === 0)
        this.views.recordCommit(runContext, stored.slice(0, summary.length), startName);
      return true;
    });
    if (isStored || ownership !== undefined) return result;
    throw new ConflictError(
      `items of ${this.group} were removed during the compaction, so it is not stored`,
    );
  }
}
