/** Converts the objects of `native/src/results.rs` to the results of calls. */

import { LimitExceededError } from "./errors.js";
import { parseAttributes } from "./json.js";
import type * as native from "./native.js";
import type * as types from "./types.js";

/** In the order of the gRPC enumerations. That of the tiers starts at 1. */
export const KINDS: readonly types.Kind[] = ["state", "vector", "blob", "trace"];
export const TIERS: readonly types.Tier[] = ["dram", "nvme", "archive"];

/** The result has no prototype, so a name such as "constructor" is absent unless it is stored. */
export function createRecord<Value>(entries: [string, Value][]): Record<string, Value> {
  const record = Object.create(null);
  for (const [name, value] of entries) record[name] = value;
  return record;
}

export function convertTierField<Fields extends { tier: number }>(fields: Fields) {
  return { ...fields, tier: TIERS[fields.tier - 1] } as Omit<Fields, "tier"> & { tier: types.Tier };
}

export function createOffsetError(traceName: string): LimitExceededError {
  return new LimitExceededError(`trace ${JSON.stringify(traceName)} has offsets above 2^53 - 1`);
}

/** A rounded offset throws when it is used, because the rest of the result is valid. */
function guardOffset(fields: object, key: string, traceName: string): void {
  if (Number.isSafeInteger(Reflect.get(fields, key))) return;
  Object.defineProperty(fields, key, {
    enumerable: false,
    get() {
      throw createOffsetError(traceName);
    },
  });
}

export function createOffsets(entries: [string, number][]): Record<string, number> {
  const offsets = createRecord(entries);
  for (const [name] of entries) guardOffset(offsets, name, name);
  return offsets;
}

export function createObject(object: native.StoredObject): types.StoredObject {
  const kind = KINDS[object.kind] as types.Kind;
  const result = { ...object, kind, metadata: createRecord(object.metadata) } as types.StoredObject;
  if (object.expiryTime !== undefined) result.expiryTime = new Date(object.expiryTime);
  guardOffset(result, "traceLength", object.name);
  guardOffset(result, "traceStartOffset", object.name);
  return result;
}

function createTrace({ data, recordSizes, ...trace }: native.Trace): types.Trace {
  if (!Number.isSafeInteger(trace.length)) throw createOffsetError(trace.name);
  let end = 0;
  const records = Array.from(recordSizes, (size) => {
    end += size;
    return data.subarray(end - size, end);
  });
  return { ...trace, records };
}

export function createSnapshot(snapshot: native.Snapshot): types.Snapshot {
  return {
    ...convertTierField(snapshot),
    objects: createRecord(snapshot.objects.map((object) => [object.name, createObject(object)])),
    ranges: snapshot.ranges.map((page) => ({
      objects: page.objects.map(createObject),
      nextCursor: page.nextCursor || undefined,
    })),
    traces: createRecord(snapshot.traces.map((trace) => [trace.name, createTrace(trace)])),
  };
}

export function createSearchResult({ version, hits }: native.SearchResult): types.SearchResult {
  return {
    version,
    hits: hits.map(({ object, attributesJson, writeTimeMs, ...hit }) =>
      Object.assign(createObject(object), hit, {
        attributes: parseAttributes(attributesJson),
        writeTime: new Date(writeTimeMs),
      }),
    ),
  };
}

function createTarget({ latencyUs, pin }: native.Target): types.Target | undefined {
  return pin ? TIERS[pin - 1] : latencyUs && latencyUs / 1000;
}

export function createOverrides(fields: {
  target: native.Target;
  ttlMs?: number;
}): types.Overrides {
  return { target: createTarget(fields.target), ttlMs: fields.ttlMs };
}

export function createExplanation(explanation: native.Explanation): types.Explanation {
  const stat = convertTierField(explanation.stat);
  return {
    ...explanation,
    tier: stat.tier,
    stat,
    moves: explanation.moves.map(convertTierField),
    parts: explanation.parts.map(convertTierField),
    target: createTarget(explanation.target),
  };
}
