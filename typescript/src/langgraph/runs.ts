/** What each run of a graph has read. Its commits are conditional on that, whatever is cached. */

import type { CheckpointMetadata } from "@langchain/langgraph-checkpoint";
import { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import * as layout from "./layout.js";
import type { ScopeRead } from "./reader.js";

/** A run shares this with its subgraphs. The version is 0 until the thread has a checkpoint. */
type ThreadState = { fenceVersion: number };

const DELTA_METADATA_KEYS = ["delta_writes_versioned", "counters_since_delta_snapshot"];
/** The step of the empty checkpoint that holds the first delta writes with durability `exit`. */
const DELTA_ANCHOR_STEP = -2;

function hasDeltaChannels(metadata: Partial<CheckpointMetadata> | undefined): boolean {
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
  readonly #ownerName: string;
  #ownerVersion: number | undefined;

  constructor(group: Group, namespace: string, thread: ThreadState) {
    this.group = group;
    this.namespace = namespace;
    this.thread = thread;
    this.#ownerName = layout.OWNERS + layout.formatScope(namespace);
  }

  /**
   * A delta channel is rebuilt from the pending writes of all ancestors, so two runs must not both
   * continue one checkpoint. A fork of an earlier checkpoint stores snapshots instead of such writes.
   * The later run becomes the owner. After `ConflictError`, the caller must repeat the read.
   */
  async claimScope(
    read: ScopeRead,
    metadata?: CheckpointMetadata,
    signal?: AbortSignal,
  ): Promise<void> {
    if (this.#ownerVersion !== undefined) return;
    const { scope, stored, head, fenceVersion } = read;
    let { ownerVersion } = read;
    if (
      (ownerVersion > 0 || hasDeltaChannels(metadata)) &&
      stored &&
      stored.id === head?.metadata.id
    ) {
      signal?.throwIfAborted();
      const { version } = await this.group.commit({
        puts: { [this.#ownerName]: "" },
        ifObjectVersions: {
          [layout.FENCE]: fenceVersion,
          [this.#ownerName]: ownerVersion,
          [head.name]: head.version,
        },
        ifTraceLengths: { [layout.WRITES + scope.prefix + stored.id]: stored.writeTraceLength },
      });
      ownerVersion = version;
    }
    this.thread.fenceVersion ||= fenceVersion;
    this.#ownerVersion = ownerVersion;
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
    const subject = this.namespace ? `its subgraph ${JSON.stringify(this.namespace)}` : "it";
    return new ConflictError(
      `during this run, the thread in ${this.group} was deleted, or another run continued ${subject}`,
    );
  }
}
