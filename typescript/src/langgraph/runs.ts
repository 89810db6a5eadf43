/**
 * What each run of a graph has read. Its commits are conditional on that, whatever is cached.
 *
 * A run claims its scope in its first read, so a commit that an earlier run has already sent fails.
 * The earlier run is then overlapped. It repeats the commit and stores its own branch, unless:
 * - It has failed, was aborted, or is a subgraph that has outlived its task. LangGraph does not wait
 *   for the commits of such a run, so they would replace the turn that has started after the error.
 * - The scope has delta channels. They are rebuilt from the pending writes of all ancestors, so two
 *   runs must not both continue one checkpoint.
 *
 * A subgraph can share its scope with later runs of its root. Once that root is overlapped and one of
 * these cases holds, the subgraph neither claims such a scope nor stores a branch in it.
 */

import { randomUUID } from "node:crypto";
import {
  type CheckpointMetadata,
  ERROR,
  INTERRUPT,
  type PendingWrite,
  RESUME,
} from "@langchain/langgraph-checkpoint";
import { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import type { Put } from "../types.js";
import * as layout from "./layout.js";
import type { ScopeRead } from "./reader.js";

/** A run shares this with its subgraphs. The version is 0 until the run has claimed its scope. */
type ThreadState = { fenceVersion: number };
/** What has invoked a subgraph. `checkpointIds` has one ID for each enclosing graph. */
type Caller = {
  possibleRoots: Run[];
  possibleParents: Run[];
  taskId?: string;
  parentStep?: number;
  checkpointIds: string[];
};

const DELTA_METADATA_KEYS = ["delta_writes_versioned", "counters_since_delta_snapshot"];
/** The step of the empty checkpoint that holds the first delta writes with durability `exit`. */
const DELTA_ANCHOR_STEP = -2;
/** With durability `exit`, the task IDs of delta writes start with their step, or with "f"s. */
const DELTA_TASK_ID = /^(0000\d{4}|ffffffff)-(?!0000-0000-0000-000000000000)/;

export function hasDeltaChannels(metadata: Partial<CheckpointMetadata> | undefined): boolean {
  return (
    metadata?.step === DELTA_ANCHOR_STEP ||
    DELTA_METADATA_KEYS.some((key) => key in (metadata ?? {}))
  );
}

/** One invocation of a graph or of a subgraph. */
export class Run {
  readonly group: Group;
  readonly namespace: string;
  readonly thread: ThreadState;
  /** The checkpoints that it has read or stored, or that its subgraphs have named as their parent. */
  readonly checkpointIds = new Set<string>();
  /** The version of the head that it has read or stored last. */
  headVersion: number | undefined;
  hasFailed = false;
  /** It is a subgraph that may not claim its scope. */
  isRefused = false;
  readonly #prefix: string;
  /** The listeners of a signal can refer to the config, whose collection unregisters the run. */
  readonly #signals: WeakRef<AbortSignal>[];
  readonly #caller: Caller;
  /** The IDs of its tasks that have ended, and of the checkpoints at which it has failed. */
  readonly #endedIds = new Set<string>();
  #finishedStep = -Infinity;
  #ownerVersion: number | undefined;
  #deltaOwnerVersion = 0;
  /** The checkpoint that it continues. All other checkpoints that it writes to are its own. */
  #base: { id?: string; ownerVersion: number; isFork: boolean } | undefined;
  #hasDeltaChannels = false;
  #isOverlapped = false;

  constructor(
    group: Group,
    namespace: string,
    thread: ThreadState,
    signals: (AbortSignal | undefined)[],
    caller: Caller = { possibleRoots: [], possibleParents: [], checkpointIds: [] },
  ) {
    this.group = group;
    this.namespace = namespace;
    this.thread = thread;
    this.#prefix = layout.formatScope(namespace);
    this.#signals = signals.flatMap((signal) => (signal ? [new WeakRef(signal)] : []));
    this.#caller = caller;
  }

  /**
   * Becomes the owner of the scope, or only of the checkpoint if it forks an earlier one.
   * After `ConflictError`, the caller must repeat the read.
   */
  async claimScope(read: ScopeRead, metadata: CheckpointMetadata | undefined): Promise<void> {
    if (this.#base) return;
    const { stored, head } = read;
    const isFork = stored !== undefined && stored.id !== head?.metadata.id;
    const key = this.#prefix + stored?.id;
    const ifTraceLengths = stored ? { [layout.WRITES + key]: stored.writeTraceLength } : {};
    let ownerVersion = stored?.ownerVersion ?? 0;
    const isDelta = hasDeltaChannels(metadata);
    if (isFork) {
      const name = layout.OWNERS + key;
      ownerVersion = await this.#commitClaim(read, { [name]: ownerVersion }, {}, ifTraceLengths);
      if (!this.isOwner) this.#deltaOwnerVersion = read.deltaOwnerVersion;
      this.#ownerVersion ??= read.ownerVersion;
    } else if (!this.isOwner || (isDelta && this.#deltaOwnerVersion === 0)) {
      const ifHead = { [layout.HEADS + this.#prefix]: head?.version ?? 0 };
      await this.becomeOwner(read, isDelta, ifHead, ifTraceLengths);
    }
    this.#base = { id: stored?.id, ownerVersion, isFork };
    this.headVersion = head?.version ?? 0;
    this.recordMetadata(metadata);
  }

  get isOwner(): boolean {
    return this.#ownerVersion !== undefined;
  }

  /** Without conditions, a busy run cannot starve the claim, but the caller must read again. */
  async becomeOwner(
    read: ScopeRead,
    isDelta = false,
    ifObjectVersions: Record<string, number> = {},
    ifTraceLengths: Record<string, number> = {},
  ): Promise<void> {
    const hasDeltaOwner = isDelta || read.deltaOwnerVersion > 0;
    const owners = { [layout.OWNERS + this.#prefix]: read.ownerVersion };
    if (hasDeltaOwner) owners[layout.DELTA_OWNERS + this.#prefix] = read.deltaOwnerVersion;
    this.#ownerVersion = await this.#commitClaim(read, owners, ifObjectVersions, ifTraceLengths);
    if (hasDeltaOwner) this.#deltaOwnerVersion = this.#ownerVersion;
  }

  recordMetadata(metadata: CheckpointMetadata | undefined): void {
    this.#hasDeltaChannels ||= hasDeltaChannels(metadata);
    this.#finishedStep = Math.max(this.#finishedStep, metadata?.step ?? -Infinity);
  }

  recordWrites(checkpointId: string, taskId: string, writes: PendingWrite[]): void {
    const channels = writes.map(([channel]) => channel);
    if (channels.some((name) => name !== RESUME && name !== INTERRUPT)) this.#endedIds.add(taskId);
    // An error that a handler receives has a second write, and does not end the other tasks.
    if (channels.length === 1 && channels[0] === ERROR) this.#endedIds.add(checkpointId);
    // After a channel has become a delta channel, such writes can precede all delta metadata.
    this.#hasDeltaChannels ||= checkpointId === this.#base?.id && DELTA_TASK_ID.test(taskId);
  }

  /** Returns whether it may commit. The commit of a checkpoint passes the version of the head. */
  canCommit(headVersion = this.headVersion): boolean {
    if (this.#isOverlapped && this.#hasDeltaChannels) return false;
    if (!this.hasFailed && !this.#findAbortedSignal() && !this.#hasOutlivedTask()) return true;
    return !this.#isOverlapped && headVersion === this.headVersion;
  }

  /** Returns the object versions that the pending writes of the checkpoint `id` require. */
  getWriteConditions(id: string | undefined): Record<string, number> {
    const conditions: Record<string, number> = {};
    if (this.thread.fenceVersion > 0) conditions[layout.FENCE] = this.thread.fenceVersion;
    if (this.#ownerVersion !== undefined) {
      conditions[layout.OWNERS + this.#prefix] = this.#ownerVersion;
      conditions[layout.DELTA_OWNERS + this.#prefix] = this.#deltaOwnerVersion;
    }
    if (this.#isOverlapped) conditions[layout.DELTA_MARKERS + this.#prefix] = 0;
    else if (this.#base && id !== undefined)
      conditions[layout.OWNERS + this.#prefix + id] =
        id === this.#base.id ? this.#base.ownerVersion : 0;
    return conditions;
  }

  /** A fork stores snapshots of its delta channels, so several can continue one checkpoint. */
  getCheckpointConditions(parentId: string | undefined): Record<string, number> {
    const isForked = this.#base?.isFork && parentId === this.#base.id;
    return this.getWriteConditions(isForked ? undefined : parentId);
  }

  /** The writes of an overlapped run also overlap the other run that uses the checkpoint `id`. */
  getWritePuts(id: string): Record<string, string> {
    return this.#isOverlapped ? { [layout.OWNERS + this.#prefix + id]: "" } : {};
  }

  /** Reads the objects of `conditions` after a conflict, and returns whether a retry can succeed. */
  async refreshConditions(conditions: Record<string, number>): Promise<boolean> {
    const markerName = layout.DELTA_MARKERS + this.#prefix;
    const { objects } = await this.group.read([
      ...new Set([markerName, ...Object.keys(conditions)]),
    ]);
    const changedNames = Object.keys(conditions).filter(
      (name) => (objects[name]?.version ?? 0) !== conditions[name],
    );
    if (changedNames.length === 0) return true;
    if (changedNames.includes(layout.FENCE) || objects[markerName]) return false;
    if (!(await this.#readRootOwners())) return false;
    this.#isOverlapped = true;
    this.#ownerVersion = objects[layout.OWNERS + this.#prefix]?.version ?? 0;
    this.#deltaOwnerVersion = objects[layout.DELTA_OWNERS + this.#prefix]?.version ?? 0;
    return true;
  }

  acceptsFence(version: number): boolean {
    return this.thread.fenceVersion === 0 || this.thread.fenceVersion === version;
  }

  createConflictError(): ConflictError {
    const subject = this.namespace ? `its subgraph ${JSON.stringify(this.namespace)}` : "it";
    return new ConflictError(
      `during this run, the thread in ${this.group} was deleted, or another run continued ${subject}`,
    );
  }

  /** A subgraph that is invoked without the config of its node lacks the signal of its root. */
  #findAbortedSignal(): AbortSignal | undefined {
    const own = this.#signals.map((signal) => signal.deref()).find((signal) => signal?.aborted);
    const { possibleRoots } = this.#caller;
    if (own || possibleRoots.some((root) => !root.#findAbortedSignal())) return own;
    return possibleRoots.map((root) => root.#findAbortedSignal())[0];
  }

  /** The timeout of a node aborts no signal of a subgraph that is invoked without its config. */
  #hasOutlivedTask(): boolean {
    const { possibleRoots, possibleParents, taskId = "", parentStep = Infinity } = this.#caller;
    const hasEndedId = (run: Run) =>
      [taskId, ...this.#caller.checkpointIds].some((id) => run.#endedIds.has(id));
    const hasEndedTask = (parent: Run) =>
      parent.#finishedStep >= parentStep || hasEndedId(parent) || parent.#hasOutlivedTask();
    return (
      (possibleRoots.length > 0 && possibleRoots.every(hasEndedId)) ||
      (possibleParents.length > 0 && possibleParents.every(hasEndedTask))
    );
  }

  /**
   * Returns the current versions of the owners of its possible roots, or `undefined` if each root is
   * overlapped, and could store no result of this subgraph.
   */
  async #readRootOwners(): Promise<Record<string, number> | undefined> {
    const { possibleRoots } = this.#caller;
    if (possibleRoots.length === 0) return {};
    const prefixes = [...new Set(possibleRoots.map((root) => root.#prefix))];
    const { objects } = await this.group.read(
      prefixes.flatMap((prefix) => [layout.OWNERS + prefix, layout.DELTA_MARKERS + prefix]),
    );
    const getOwnerVersion = (prefix: string) => objects[layout.OWNERS + prefix]?.version ?? 0;
    const isSuperseded = (root: Run) =>
      (root.#isOverlapped || root.#ownerVersion !== getOwnerVersion(root.#prefix)) &&
      (root.hasFailed ||
        root.#hasDeltaChannels ||
        layout.DELTA_MARKERS + root.#prefix in objects ||
        this.#hasOutlivedTask());
    if (possibleRoots.every(isSuperseded)) return undefined;
    return Object.fromEntries(
      prefixes.map((prefix) => [layout.OWNERS + prefix, getOwnerVersion(prefix)]),
    );
  }

  /** The first claim of a thread creates its fence, so that a deletion stops a first run too. */
  async #commitClaim(
    read: ScopeRead,
    ownerVersions: Record<string, number>,
    ifObjectVersions: Record<string, number>,
    ifTraceLengths: Record<string, number>,
  ): Promise<number> {
    // A namespace with a task ID is shared only with a run that resumes that task.
    const isShared = !this.namespace.includes(":") || read.ownerVersion > 0;
    const rootOwners = isShared ? await this.#readRootOwners() : {};
    this.#findAbortedSignal()?.throwIfAborted();
    if (!rootOwners) {
      this.isRefused = true;
      throw this.createConflictError();
    }
    const puts = new Map<string, Put>(
      Object.keys(ownerVersions).map((name) => [name, { data: "" }]),
    );
    const token = randomUUID();
    if (read.fenceVersion === 0) puts.set(layout.FENCE, layout.createFence(token));
    const { version } = await this.group.commit({
      puts,
      ifObjectVersions: {
        ...rootOwners,
        ...ifObjectVersions,
        ...ownerVersions,
        [layout.FENCE]: read.fenceVersion,
      },
      ifTraceLengths,
    });
    // After an abort, the application may have deleted the thread while it was still absent.
    this.#findAbortedSignal()?.throwIfAborted();
    if (read.fenceVersion === 0) {
      read.fenceVersion = version;
      read.scope.fence = { version, token };
    }
    this.thread.fenceVersion ||= read.fenceVersion;
    return version;
  }
}
