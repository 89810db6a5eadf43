/** What the framework adapters share: retries, locks, paged reads and the format marker. */

import { hash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { checkName, checkString, createTypeError, optional } from "./arguments.js";
import { Client } from "./client.js";
import {
  ConflictError,
  InvalidArgumentError,
  NotFoundError,
  OutcomeUnknownError,
  TiermemError,
  UnavailableError,
} from "./errors.js";
import type { Group } from "./group.js";
import type { NameRange, Overrides, RangeRead, StoredObject } from "./types.js";

/** The limit for the operations of a commit, the selections of a read and the length of a page. */
export const MAX_COUNT = 10_000;
/** The metadata that identifies the stored format. The Python adapters have other formats. */
export const FORMAT = { format: "js-1" };

/** Its deletion changes the version of a group. Unlike an empty commit, it creates no group. */
export const EMPTY_RANGE = { start: "\0", end: "\0" };

const MAX_ATTEMPT_COUNT = 100;
const MAX_DELAY_FACTOR = 32;
const MAX_DELAY_MS = 1000;

export function checkClient(client: unknown): Client {
  if (client instanceof Client) return client;
  throw createTypeError("client", "a Client of tiermem", client);
}

/** The options `namespace`, which is a name or a function from a key to a name, and `groupPrefix`. */
export function createRoutingChecks<Key>(defaultNamespace: string) {
  const checkNamespace = (name: string, value: unknown = defaultNamespace) => {
    if (typeof value !== "function") {
      const namespace = checkName(name, value);
      return (_: Key) => namespace;
    }
    return (key: Key): string => {
      const namespace = value(key);
      if (typeof namespace === "string") return checkName(`the result of ${name}`, namespace);
      throw new InvalidArgumentError(
        `the function ${name} has returned ${namespace === undefined ? "undefined" : "no string"}, ` +
          "so this call names no namespace. Pass what it needs, or call an adapter that has the " +
          "namespace as a string",
      );
    };
  };
  return { namespace: checkNamespace, groupPrefix: optional(checkString, "") };
}

/** Identifies a group among those of all namespaces. */
export function formatAddress({ namespace, name }: Group): string {
  return `${namespace.length}:${namespace}${name}`;
}

/** Another program has written an object under a name that the adapter needs. */
export class ForeignObjectError extends TiermemError {}

/** Whether an adapter of this package, of any release, has written the object. */
export function hasFormat({ metadata }: StoredObject): boolean {
  return metadata.format?.startsWith("js-") ?? false;
}

export function checkFormat(object: StoredObject): void {
  const { name, metadata } = object;
  if (metadata.format === FORMAT.format) return;
  throw new (hasFormat(object) ? TiermemError : ForeignObjectError)(
    `object ${JSON.stringify(name)} does not have the format ${FORMAT.format}: it is from a ` +
      "later release, a Python adapter or another program; upgrade tiermem or use another namespace",
  );
}

/** Returns 132 bits of the SHA-256 of `data`, in characters that exclude "/". */
export function computeDigest(data: string | Uint8Array): string {
  return hash("sha256", data, "base64url").slice(0, 22);
}

/**
 * Repeats `attempt` while it throws `ConflictError`. A delay is a random multiple of the duration
 * of the failed attempt, which is the time that a competitor needs to finish.
 */
export async function retryConflicts<Result>(
  group: Group,
  attempt: (isRetry: boolean) => Promise<Result>,
): Promise<Result> {
  for (let failureCount = 0; failureCount < MAX_ATTEMPT_COUNT; failureCount++) {
    const startTime = performance.now();
    try {
      return await attempt(failureCount > 0);
    } catch (error) {
      if (!(error instanceof ConflictError)) throw error;
    }
    const factor = Math.min(2 ** failureCount - 1, MAX_DELAY_FACTOR);
    const maxDelayMs = Math.min(factor * (performance.now() - startTime), MAX_DELAY_MS);
    if (maxDelayMs > 0) await sleep(Math.random() * maxDelayMs);
  }
  throw new ConflictError(`other writes to ${group} preceded all ${MAX_ATTEMPT_COUNT} attempts`);
}

/** The first `expiredCount` tasks have waited for the whole timeout of an earlier one. */
type Queue = { last?: Promise<unknown>; taskCount: number; expiredCount: number };

const queuesByClient = new WeakMap<Client, Map<string, Queue>>();

/**
 * Runs the tasks of one client with equal `keys` in call order, so that they do not conflict. When
 * one times out, those that were queued before its start fail without running.
 */
export async function runInOrder<Result>(
  client: Client,
  keys: string[],
  task: () => Promise<Result>,
): Promise<Result> {
  const queues = queuesByClient.get(client) ?? new Map<string, Queue>();
  queuesByClient.set(client, queues);
  const key = JSON.stringify(keys);
  const queue = queues.get(key) ?? { taskCount: 0, expiredCount: 0 };
  queues.set(key, queue);
  const index = queue.taskCount++;
  const runTask = async () => {
    if (index < queue.expiredCount) {
      throw new UnavailableError(
        `a call for ${key} was not sent, because an earlier one timed out while it was queued`,
      );
    }
    const { taskCount } = queue;
    try {
      return await task();
    } catch (error) {
      if (error instanceof UnavailableError || error instanceof OutcomeUnknownError)
        queue.expiredCount = taskCount;
      throw error;
    }
  };
  const result = queue.last?.then(runTask, runTask) ?? runTask();
  queue.last = result;
  try {
    return await result;
  } finally {
    if (queue.last === result) queues.delete(key);
  }
}

/** Reads `maxCount` objects of a range at one version. A commit between two pages is a conflict. */
export async function readRange(
  group: Group,
  range: RangeRead,
  maxCount = Infinity,
): Promise<{ version: number; objects: StoredObject[] }> {
  const objects: StoredObject[] = [];
  let version: number | undefined;
  let cursor: string | undefined;
  do {
    const limit = Math.min(maxCount - objects.length, MAX_COUNT);
    const snapshot = await group.read([], { ranges: [{ ...range, cursor, limit }] });
    version ??= snapshot.version;
    if (snapshot.version !== version) throw new ConflictError(`${group} changed during a read`);
    objects.push(...(snapshot.ranges[0]?.objects ?? []));
    cursor = snapshot.ranges[0]?.nextCursor;
  } while (cursor && objects.length < maxCount);
  return { version, objects };
}

/**
 * Describes all objects of `range`, without a touch. They are all of `version` if a later commit
 * succeeds with it as `ifVersion`.
 */
export async function readInventory(
  group: Group,
  range: RangeRead = {},
): Promise<{ version: number; objects: StoredObject[] }> {
  const objects: StoredObject[] = [];
  let version: number | undefined;
  let cursor: string | undefined;
  do {
    const ranges = [{ ...range, cursor, limit: MAX_COUNT, metadataOnly: true }];
    const snapshot = await group.read([], { ranges, touch: false });
    version ??= snapshot.version;
    objects.push(...(snapshot.ranges[0]?.objects ?? []));
    cursor = snapshot.ranges[0]?.nextCursor;
  } while (cursor);
  return { version, objects };
}

/** Covers exactly the own `objects`, which are all objects from the first of them to `end`. */
export function selectOwnRanges(
  objects: StoredObject[],
  isOwn: (object: StoredObject) => boolean,
  end = "",
): NameRange[] {
  const ranges: NameRange[] = [];
  let start: string | undefined;
  for (const object of objects) {
    if (isOwn(object)) start ??= object.name;
    else if (start !== undefined) {
      ranges.push({ start, end: object.name });
      start = undefined;
    }
  }
  return start === undefined ? ranges : [...ranges, { start, end }];
}

export async function hasOverrides(group: Group): Promise<boolean> {
  const { target, ttlMs } = await group.getOverrides().catch((error): Overrides => {
    if (error instanceof NotFoundError) return {};
    throw error;
  });
  return Boolean(target || ttlMs);
}

/**
 * Deletes the own objects that `group` has at `ifVersion`, and returns the new version. The group
 * is deleted too, unless it has other objects or `keepsGroup` is set. Also without own objects
 * there is a commit, which makes a delayed first commit fail.
 */
export async function deleteOwnObjects(
  group: Group,
  ifVersion: number,
  isOwn: (object: StoredObject) => boolean,
  keepsGroup: boolean,
): Promise<number> {
  const { objects } = await readInventory(group);
  if (!keepsGroup && objects.every(isOwn))
    return (await group.commit({ deleteGroup: true, ifVersion })).version;
  const ranges = selectOwnRanges(objects, isOwn);
  const deleteRanges = ranges.length > 0 ? ranges : [EMPTY_RANGE];
  return (await group.commit({ deleteRanges, ifVersion })).version;
}
