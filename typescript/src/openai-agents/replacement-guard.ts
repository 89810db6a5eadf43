/**
 * Through a class of the application, the SDK compacts with `getItems`, `clearSession` and `addItems`,
 * without a run context. The clear looks like a user's reset, so it is applied. Only the new compaction
 * item of the append identifies the sequence, and the session then undoes the clear if the summary may
 * be outdated.
 */

import type { AgentInputItem } from "@openai/agents-core";
import { decodeItem, type EncodedItem, type Tail } from "./history.js";

/** A clear that has followed a read. */
export type Clear = {
  /** The deleted items, if a summary may not cover exactly them. */
  deletedItems?: EncodedItem[];
  /** Whether the latest read has returned the history that the clear has deleted. */
  matchesRead: boolean;
  /** The group version after the clear. */
  version: number;
};

function listSummaries(items: AgentInputItem[]): string[] {
  return items.flatMap((item) => (item.type === "compaction" ? [item.encrypted_content] : []));
}

/** Tracks the calls of one session object that have no run context. */
export class ReplacementGuard {
  /** The group versions of the last two reads. The SDK reads for its summary, and for its rollback. */
  #readVersions: number[] = [];
  /** The group version after the latest read or commit, once there has been a read or a clear. */
  #version?: number;
  /** The SDK caches a read and adds its own appends, so its summary can lack any other change. */
  #hasForeignChange = false;
  #clear?: Clear;
  /** Set while the SDK may roll back a refused append. It does not if it reads `restoredVersion`. */
  #rollback?: { restoredVersion?: number };

  recordRead(version: number): void {
    if (this.#rollback?.restoredVersion === version) this.#rollback = undefined;
    this.#recordVersion(version, version);
    this.#readVersions = [...this.#readVersions.slice(-1), version];
  }

  recordCommit(previousVersion: number, version: number): void {
    if (this.#version !== undefined) this.#recordVersion(previousVersion, version);
    this.#rollback = undefined;
  }

  /** A resumed run appends the results of its calls after its read, and its summary covers them. */
  recordResumption(previousVersion: number, version: number, coversHistory: boolean): void {
    this.#hasForeignChange ||= !coversHistory;
    if (!coversHistory) return;
    this.#readVersions = this.#readVersions.map((other) =>
      other === previousVersion ? version : other,
    );
  }

  /** The SDK makes no change between its clear and its append, so any other change confirms a reset. */
  confirmClear(): void {
    this.#clear = undefined;
  }

  /** The application may read during a compaction, so only items of a new history confirm a reset. */
  confirmClearByRead({ version, objects }: Tail): void {
    if (this.#clear && objects.length > 0 && version > this.#clear.version) this.confirmClear();
  }

  /** Returns whether a summary that follows a clear at `version` may be outdated. */
  isOutdated(version: number): boolean {
    return this.#readVersions.some((other) => this.#hasForeignChange || other !== version);
  }

  /** The latest read may not be that of the run, so any change by another writer counts. */
  hasChangedSinceRead(version: number): boolean {
    return this.#hasForeignChange || this.#readVersions.at(-1) !== version;
  }

  recordClear(
    previousVersion: number,
    version: number,
    deletedItems: EncodedItem[] | undefined,
  ): void {
    const matchesRead = this.#readVersions.at(-1) === previousVersion;
    this.#clear =
      this.#readVersions.length > 0 ? { deletedItems, matchesRead, version } : undefined;
    this.#readVersions = [];
    this.#version = version;
    this.#hasForeignChange = false;
  }

  /** Returns the preceding clear if `items` have a compaction item that it has not deleted. */
  findClear(items: AgentInputItem[]): Clear | undefined {
    if (!this.#clear) return undefined;
    const summaries = listSummaries(items);
    if (summaries.length === 0) return undefined;
    const deletedSummaries = listSummaries(this.#clear.deletedItems?.map(decodeItem) ?? []);
    return summaries.some((summary) => !deletedSummaries.includes(summary))
      ? this.#clear
      : undefined;
  }

  /** `restoredVersion` is the group version, if it has the items that the SDK read before the clear. */
  recordRefusal(restoredVersion: number | undefined): void {
    this.#hasForeignChange = false;
    this.#rollback = { restoredVersion };
  }

  /** Returns whether a clear would start the rollback of a refused append, at most once for each. */
  takeRollback(): boolean {
    const isRollback = this.#rollback !== undefined;
    this.#rollback = undefined;
    return isRollback;
  }

  #recordVersion(previousVersion: number, version: number): void {
    this.#hasForeignChange ||= this.#version !== undefined && this.#version !== previousVersion;
    this.#version = version;
  }
}
