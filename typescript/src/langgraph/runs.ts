/** What each run of a graph has read. Its commits are conditional on that, whatever is cached. */

import type { RunnableConfig } from "@langchain/core/runnables";
import type { CheckpointMetadata } from "@langchain/langgraph-checkpoint";
import { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import type { Commit } from "../types.js";
import * as layout from "./layout.js";
import type { ScopeRead } from "./reader.js";

/** A run shares this with its subgraphs. The version is 0 until the thread has a checkpoint. */
type ThreadState = { fenceVersion: number };
type RunConfig = RunnableConfig & { writer?: object; control?: object };

const DELTA_METADATA_KEYS = ["delta_writes_versioned", "counters_since_delta_snapshot"];

/** One invocation of a graph or of a subgraph. */
export class Run {
  readonly group: Group;
  readonly namespace: string;
  readonly thread: ThreadState;
  readonly #ownerName: string;
  #ownerVersion: number | undefined;
  #claimCommit: Commit | undefined;
  #claimResult: Promise<void> | undefined;

  constructor(group: Group, namespace: string, thread: ThreadState) {
    this.group = group;
    this.namespace = namespace;
    this.thread = thread;
    this.#ownerName = layout.OWNERS + layout.formatScope(namespace);
  }

  /**
   * A delta channel is rebuilt from the pending writes of all ancestors, so two runs must not both
   * continue one checkpoint. A fork of an earlier checkpoint stores snapshots instead of such writes.
   */
  recordFirstRead(read: ScopeRead, metadata: CheckpointMetadata | undefined): void {
    const { scope, stored, head, ownerVersion } = read;
    this.#ownerVersion = ownerVersion;
    if (!stored || stored.id !== head?.metadata.id) return;
    if (ownerVersion === 0 && !DELTA_METADATA_KEYS.some((key) => key in (metadata ?? {}))) return;
    this.#claimCommit = {
      puts: { [this.#ownerName]: "" },
      ifObjectVersions: { ...this.getConditions(), [head.name]: head.version },
      ifTraceLengths: { [layout.WRITES + scope.prefix + stored.id]: stored.writeTraceLength },
    };
  }

  /** Makes the run the owner of its scope, if that has delta channels. It precedes each commit. */
  async claimScope(): Promise<void> {
    if (!this.#claimCommit) return;
    this.#claimResult ??= this.group.commit(this.#claimCommit).then(
      ({ version }) => {
        this.#ownerVersion = version;
      },
      (error) => {
        throw error instanceof ConflictError ? this.createConflictError() : error;
      },
    );
    await this.#claimResult;
  }

  /** Returns the object versions that each commit of the run requires. */
  getConditions(): Record<string, number> {
    return {
      ...(this.thread.fenceVersion > 0 && { [layout.FENCE]: this.thread.fenceVersion }),
      ...(this.#ownerVersion !== undefined && { [this.#ownerName]: this.#ownerVersion }),
    };
  }

  async verifyConditions(): Promise<boolean> {
    const conditions = Object.entries(this.getConditions());
    const { objects } = await this.group.read(conditions.map(([name]) => name));
    return conditions.every(([name, version]) => (objects[name]?.version ?? 0) === version);
  }

  acceptsFence(version: number): boolean {
    return this.thread.fenceVersion === 0 || this.thread.fenceVersion === version;
  }

  createConflictError(): ConflictError {
    return new ConflictError(
      `during this run, the thread in ${this.group} was deleted, or was continued by another run`,
    );
  }
}

/**
 * Finds the run of a call. LangGraph passes no ID of a run, but all calls of one invocation have
 * the same new `metadata` object. Subgraphs inherit `writer`, unless their node has a timeout, and
 * `control`, which an application may share between runs.
 */
export class RunRegistry {
  readonly #runsByMetadata = new WeakMap<object, Run>();
  readonly #rootRunsByInheritedKey = new WeakMap<object, Map<string, Run>>();
  /** A shared `control` outlives its runs. */
  readonly #finalizer = new FinalizationRegistry<[Map<string, Run>, Run]>(([runs, run]) => {
    if (runs.get(run.group.name) === run) runs.delete(run.group.name);
  });

  /** Starts a run at its first read. */
  recordRead(
    config: RunConfig,
    group: Group,
    read: ScopeRead,
    metadata?: CheckpointMetadata,
  ): void {
    const { namespace } = read.scope;
    if (!config.metadata || !config.writer || this.#findOwnRun(config, group, namespace)) return;
    const { fenceVersion } = read;
    const run =
      this.findRun(config, group, namespace) ?? new Run(group, namespace, { fenceVersion });
    run.recordFirstRead(read, metadata);
    this.#runsByMetadata.set(config.metadata, run);
    for (const key of namespace ? [] : [config.writer, config.control]) {
      if (!key) continue;
      const runs = this.#rootRunsByInheritedKey.get(key) ?? new Map<string, Run>();
      this.#rootRunsByInheritedKey.set(key, runs.set(group.name, run));
      this.#finalizer.register(config.metadata, [runs, run]);
    }
  }

  /** Returns `undefined` for a call outside a run, such as one of `updateState`. */
  findRun(config: RunConfig, group: Group, namespace: string): Run | undefined {
    const run = this.#findOwnRun(config, group, namespace);
    if (run || !namespace) return run;
    const findRoot = (key?: object) =>
      key && this.#rootRunsByInheritedKey.get(key)?.get(group.name);
    const root = findRoot(config.writer) ?? findRoot(config.control);
    return root && new Run(group, namespace, root.thread);
  }

  #findOwnRun({ metadata }: RunConfig, group: Group, namespace: string): Run | undefined {
    const run = metadata && this.#runsByMetadata.get(metadata);
    return run?.group.name === group.name && run.namespace === namespace ? run : undefined;
  }
}
