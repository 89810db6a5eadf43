/** Relates the calls of the saver to runs, and subgraphs to the run that encloses them. */

import type { RunnableConfig } from "@langchain/core/runnables";
import { AsyncLocalStorageProviderSingleton } from "@langchain/core/singletons";
import { formatAddress } from "../adapter.js";
import { ConflictError } from "../errors.js";
import type { Group } from "../group.js";
import { Run } from "./runs.js";

type RunConfig = RunnableConfig & { writer?: object; control?: object; executionInfo?: object };

/** A run that no other run of its thread encloses. */
interface Root {
  run: Run;
  /** Its `writer`, `signal` and `control`. It has none of its own if a node has started it. */
  keys: WeakSet<object> | undefined;
  /** By namespace, itself and the subgraphs that it may enclose. */
  runsByNamespace: Map<string, Run[]>;
}

/** A node that passes its own config to `getState` or `updateState` starts no run. */
function isRunConfig(config: RunConfig): config is RunConfig & { metadata: object } {
  const nodeConfig: RunConfig | undefined = AsyncLocalStorageProviderSingleton.getRunnableConfig();
  // `updateState` copies `metadata` if the graph has a config. Only a run gets a new signal.
  // The config of a tool has the signal and the task ID of its node, but no `writer`.
  const isInNode = nodeConfig?.writer || nodeConfig?.configurable?.__pregel_task_id;
  const hasNodeSignal = isInNode && config.signal && config.signal === nodeConfig?.signal;
  return (
    Boolean(config.writer && config.metadata) &&
    config.metadata !== nodeConfig?.metadata &&
    !hasNodeSignal
  );
}

/** A segment that is only a number counts the subgraph calls of one task, and is no level. */
function computeDepth(namespace: string): number {
  return namespace.split("|").filter((segment) => /\D/.test(segment)).length;
}

/** The name of a node can be a number too, so the segment count orders namespaces of equal depth. */
function compareDepths(left: string, right: string): number {
  const countSegments = (namespace: string) => namespace.split("|").filter(Boolean).length;
  return computeDepth(left) - computeDepth(right) || countSegments(left) - countSegments(right);
}

function getRootSignal(config: RunConfig): AbortSignal | undefined {
  return config.configurable?.__pregel_abort_signals?.externalAbortSignal;
}

/**
 * Finds the run of a call. LangGraph passes no ID of a run, but all calls of one invocation have
 * the same `metadata` and `signal`. Neither suffices: a chain passes on the `signal` of its caller,
 * and old versions of LangGraph the `metadata`. A subgraph gets the fence of its root. If several
 * runs can be that root, they must all have one fence, or the subgraph is refused.
 */
export class RunRegistry {
  readonly #runsByMetadata = new WeakMap<object, WeakMap<object, Run>>();
  readonly #rootsByThread = new Map<string, Set<Root>>();
  readonly #rootKeys = new WeakSet<object>();
  /** No call marks the end of a run. Its `metadata` is reachable from the configs of its nodes. */
  readonly #finalizer = new FinalizationRegistry<Root>((root) => {
    const roots = this.#rootsByThread.get(formatAddress(root.run.group));
    roots?.delete(root);
    if (roots?.size === 0) this.#rootsByThread.delete(formatAddress(root.run.group));
  });

  /** Returns the run of a read, which is a new root if `findRun` has no result. */
  startRun(config: RunConfig, group: Group, namespace: string): Run | undefined {
    const found = this.findRun(config, group, namespace);
    if (found || !isRunConfig(config)) return found;
    const { metadata, writer, signal, control, executionInfo } = config;
    const run = new Run(group, namespace, { fenceVersion: 0 }, [signal]);
    const keys = executionInfo ? undefined : [writer, signal, control].filter((key) => !!key);
    const root = {
      run,
      keys: keys && new WeakSet(keys),
      runsByNamespace: new Map([[namespace, [run]]]),
    };
    for (const key of keys ?? []) this.#rootKeys.add(key);
    const roots = this.#rootsByThread.get(formatAddress(group)) ?? new Set<Root>();
    this.#rootsByThread.set(formatAddress(group), roots.add(root));
    this.#finalizer.register(metadata, root);
    this.#registerRun(config, run);
    return run;
  }

  /** Returns `undefined` for a call outside a run, such as one of `updateState`. */
  findRun(config: RunConfig, group: Group, namespace: string): Run | undefined {
    if (!isRunConfig(config)) return undefined;
    const known = this.#runsByMetadata.get(config.metadata)?.get(config.signal ?? config.metadata);
    if (
      known &&
      formatAddress(known.group) === formatAddress(group) &&
      known.namespace === namespace
    )
      return known;
    const parentIds = new Map<string, string>(
      Object.entries(config.configurable?.checkpoint_map ?? {}),
    );
    parentIds.delete(namespace);
    if (parentIds.size === 0) return undefined;
    const roots = this.#listPossibleRoots(config, group, parentIds);
    const fenced = roots.map(({ run }) => run.thread).filter((thread) => thread.fenceVersion > 0);
    const thread = fenced[0] ?? roots[0]?.run.thread;
    if (!thread) return undefined;
    if (fenced.some(({ fenceVersion }) => fenceVersion !== thread.fenceVersion)) {
      throw new ConflictError(
        `the thread in ${group} was deleted, and the config of subgraph ` +
          `${JSON.stringify(namespace)} does not show whether its run started before that; ` +
          "use a new thread_id",
      );
    }
    for (const { run } of roots) run.checkpointIds.add(parentIds.get(run.namespace) ?? "");
    const signals = [config.signal, getRootSignal(config)];
    const parentNamespace = [...parentIds.keys()].sort(compareDepths).at(-1) ?? "";
    const run = new Run(group, namespace, thread, signals, {
      possibleParents: roots.flatMap((root) => root.runsByNamespace.get(parentNamespace) ?? []),
      possibleRoots: roots.map((root) => root.run),
      taskId: config.configurable?.__pregel_task_id,
      parentStep: Number(config.metadata.langgraph_step),
      checkpointIds: [...parentIds.values()],
    });
    for (const { runsByNamespace } of roots)
      runsByNamespace.set(namespace, [...(runsByNamespace.get(namespace) ?? []), run]);
    this.#registerRun(config, run);
    return run;
  }

  #registerRun({ metadata, signal }: RunConfig & { metadata: object }, run: Run): void {
    const runsBySignal = this.#runsByMetadata.get(metadata) ?? new WeakMap<object, Run>();
    this.#runsByMetadata.set(metadata, runsBySignal.set(signal ?? metadata, run));
  }

  /**
   * No single property identifies the root. Tools drop `writer` and `control`, node timeouts replace
   * `writer`, and runs may share `control`. Only direct subgraphs after the first step have `signal`.
   * The parent checkpoint is unknown until it is stored, or until an enclosing subgraph has named it.
   */
  #listPossibleRoots(config: RunConfig, group: Group, parentIds: Map<string, string>): Root[] {
    let roots = [...(this.#rootsByThread.get(formatAddress(group)) ?? [])].filter(({ run }) =>
      parentIds.has(run.namespace),
    );
    for (const key of [config.writer, getRootSignal(config), config.control]) {
      if (!key || !this.#rootKeys.has(key)) continue;
      const matches = roots.filter(({ keys }) => keys?.has(key));
      // A `key` without a match is from a root of another thread.
      roots = matches.length > 0 ? matches : roots.filter(({ keys }) => !keys);
      if (matches.length === 1) break;
    }
    const parents = roots.filter(({ run }) =>
      run.checkpointIds.has(parentIds.get(run.namespace) ?? ""),
    );
    return parents.length > 0 ? parents : roots;
  }
}
