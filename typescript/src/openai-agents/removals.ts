/**
 * Removes the items of a session without deleting them, and restores or purges them.
 *
 * The commit of a removal appends a marker, and sets a TTL on the items. The marker alone removes any
 * number of items atomically, also before cluster version 8. The TTLs alone need no space. A marker
 * gets its own TTL only when all its items have theirs, so no item returns when it expires.
 */

import {
  deleteOwnObjects,
  EMPTY_RANGE,
  hasOverrides,
  MAX_COUNT,
  readInventory,
  selectOwnRanges,
} from "../adapter.js";
import {
  ConflictError,
  InvalidArgumentError,
  OutcomeUnknownError,
  QuotaExceededError,
  TierFullError,
} from "../errors.js";
import type { Group } from "../group.js";
import type { NameRange, StoredObject } from "../types.js";
import {
  assignNames,
  createMarker,
  type EncodedItem,
  formatName,
  getMarkerStart,
  ITEM_RANGE,
  type ItemVersion,
  isLogObject,
  type Tail,
} from "./history.js";

/** Replaces the last `count` items of a tail. Those of them that are in `items` only move. */
export type Replacement = {
  count: number;
  items: EncodedItem[];
  /** Further operations of the same commit. */
  puts?: Record<string, string>;
  deleteRanges?: NameRange[];
};

function splitReplacedItems({ objects }: Tail, { count, items }: Replacement) {
  const [replaced, kept] = [objects.slice(Math.max(objects.length - count, 0)), new Set(items)];
  return {
    startName: replaced[0]?.name,
    moved: replaced.filter((object) => kept.has(object)).map(({ name }) => name),
    removed: replaced.filter((object) => !kept.has(object)).map(({ name }) => name),
  };
}

/** Returns the index at which `commitReplacement` stores the first item. */
export function getFirstIndex(tail: Tail, replacement: Replacement): number {
  return tail.nextIndex + Math.min(splitReplacedItems(tail, replacement).removed.length, 1);
}

const assignTtl = (names: string[], ttlMs: number | null) =>
  new Map(names.map((name) => [name, ttlMs]));

/** Any commit since `tail` is a conflict. `startName` is the name of the first replaced item. */
export async function commitReplacement(
  group: Group,
  tail: Tail,
  replacement: Replacement,
  ttlMs: number,
): Promise<{ version: number; items: ItemVersion[]; startName: string | undefined }> {
  const { startName, moved, removed } = splitReplacedItems(tail, replacement);
  const puts = assignNames(replacement.items, getFirstIndex(tail, replacement));
  const names = [...puts.keys()];
  for (const [name, data] of Object.entries(replacement.puts ?? {})) puts.set(name, { data });
  const { deleteRanges = [] } = replacement;
  const commit = { puts, deletes: moved, deleteRanges, ifVersion: tail.version };
  const createResult = (version: number, latestVersion = version) => ({
    version: latestVersion,
    items: names.map((name) => ({ name, version })),
    startName,
  });
  if (removed[0] === undefined) {
    // Also a commit that changes nothing makes a delayed one fail.
    const emptyChange = tail.version ? { deleteRanges: [EMPTY_RANGE] } : { deleteGroup: true };
    const isEmpty = puts.size + deleteRanges.length === 0;
    return createResult((await group.commit({ ...commit, ...(isEmpty && emptyChange) })).version);
  }

  // A read ends at a marker that covers the whole log.
  const isWholeLog = tail.isComplete && startName === tail.objects[0]?.name;
  const markerName = formatName(tail.nextIndex);
  puts.set(markerName, createMarker(isWholeLog ? ITEM_RANGE.start : removed[0]));
  const ttlNames = [...removed, markerName];
  const ttlCount = Math.max(MAX_COUNT - puts.size - moved.length - deleteRanges.length, 0);
  let version: number;
  try {
    const ttlsMs = assignTtl(ttlNames.slice(0, ttlCount), ttlMs);
    ({ version } = await group.commit({ ...commit, ttlsMs }));
  } catch (error) {
    // Cluster version 8 is not active.
    if (error instanceof InvalidArgumentError)
      return createResult((await group.commit(commit)).version);
    const lacksSpace = error instanceof QuotaExceededError || error instanceof TierFullError;
    if (!lacksSpace || puts.size > 1 || removed.length > ttlCount) throw error;
    const ttlsMs = assignTtl(removed, ttlMs);
    return createResult((await group.commit({ ...commit, puts: {}, ttlsMs })).version);
  }
  return createResult(
    version,
    await setRemainingTtls(group, version, ttlNames.slice(ttlCount), ttlMs),
  );
}

/**
 * Finishes the removal with `removalVersion`, whose marker is the last of `names`. Returns a version
 * that has the items of that commit, and is the latest without other writers.
 */
async function setRemainingTtls(
  group: Group,
  removalVersion: number,
  names: string[],
  ttlMs: number,
): Promise<number> {
  const ifObjectVersions = new Map(names.slice(-1).map((name) => [name, removalVersion]));
  let version = removalVersion;
  try {
    for (let start = 0; start < names.length; start += MAX_COUNT - 1) {
      const ttlsMs = assignTtl(names.slice(start, start + MAX_COUNT - 1), ttlMs);
      try {
        ({ version } = await group.commit({ ttlsMs, ifVersion: version }));
      } catch (error) {
        if (!(error instanceof ConflictError)) throw error;
        await group.commit({ ttlsMs, ifObjectVersions });
      }
    }
  } catch (error) {
    // The items have been restored or purged, or cluster version 8 is not active.
    if (error instanceof ConflictError || error instanceof InvalidArgumentError) return version;
    throw new OutcomeUnknownError(
      `the items of ${group} are removed, but some may stay until purgeItems: ${error}`,
    );
  }
  return version;
}

const isMarker = (object: StoredObject) => getMarkerStart(object) !== undefined;

/** Returns the items of `log` that none of `markers` covers. */
function listUncoveredItems(log: StoredObject[], markers: StoredObject[]): StoredObject[] {
  const startNames = new Map(markers.map((marker) => [marker.name, getMarkerStart(marker)]));
  let end = ITEM_RANGE.end;
  return log.toReversed().filter((object) => {
    if (object.name >= end) return false;
    end = startNames.get(object.name) ?? end;
    return !isMarker(object);
  });
}

function listLiveNames(log: StoredObject[]): Set<string> {
  const items = listUncoveredItems(log, log.filter(isMarker));
  return new Set(items.filter(({ ttlMs }) => ttlMs === undefined).map(({ name }) => name));
}

/** Undoes the newest `removalCount` removals, or all, and returns the count of restored items. */
export async function restoreItems(group: Group, removalCount = Infinity): Promise<number> {
  let { version, objects } = await readInventory(group, ITEM_RANGE);
  const log = objects.filter(isLogObject);
  const [markers, liveNames] = [log.filter(isMarker), listLiveNames(log)];
  const [kept, undone] = [markers.slice(0, -removalCount), markers.slice(-removalCount)];
  const startName = (kept.length > 0 && undone.map(getMarkerStart).sort()[0]) || "";
  const restored = listUncoveredItems(log, kept).filter(
    ({ name }) => name >= startName && !liveNames.has(name),
  );
  if (restored.length + undone.length === 0) return 0;
  const undoneSet = new Set(undone);
  const deleteRanges = selectOwnRanges(objects, (object) => undoneSet.has(object), ITEM_RANGE.end);
  const ttlNames = [...undone, ...restored].filter(({ ttlMs }) => ttlMs).map(({ name }) => name);
  // The items appear together, when the last commit deletes their markers.
  while (ttlNames.length > 0 && ttlNames.length + deleteRanges.length > MAX_COUNT) {
    const ttlsMs = assignTtl(ttlNames.splice(0, MAX_COUNT), null);
    ({ version } = await group.commit({ ttlsMs, ifVersion: version }));
  }
  await group.commit({ deleteRanges, ttlsMs: assignTtl(ttlNames, null), ifVersion: version });
  return restored.length;
}

/** Deletes the removed items, and returns their count. An empty group without overrides goes. */
export async function purgeItems(group: Group): Promise<number> {
  const { version, objects } = await readInventory(group, ITEM_RANGE);
  const log = objects.filter(isLogObject);
  const liveNames = listLiveNames(log);
  const isRemoved = (object: StoredObject) => isLogObject(object) && !liveNames.has(object.name);
  await deleteOwnObjects(group, version, isRemoved, await hasOverrides(group));
  return log.filter((object) => !isMarker(object)).length - liveNames.size;
}
