/** Converts the arguments of calls to the objects of `native/src/arguments.rs`. */

import {
  checkBoolean,
  checkInteger,
  checkPositiveInteger,
  checkString,
  convertData,
  convertDuration,
  convertPositiveDuration,
  convertTime,
  convertVector,
  entriesOf,
  indexIn,
  isPlainObject,
  listOf,
  objectOf,
  optional,
} from "./arguments.js";
import { InvalidArgumentError } from "./errors.js";
import { convertJson } from "./json.js";
import { type Address, addon, checkOutcome, type Target } from "./native.js";
import { KINDS, TIERS } from "./results.js";

const checkFlag = optional(checkBoolean, false);
const checkText = optional(checkString, "");
const checkTouch = optional(checkBoolean, true);
const checkOffset = optional(checkInteger, 0);
const checkIntegersByName = optional(entriesOf(checkInteger), []);
const NAME_RANGE_FIELDS = { prefix: checkText, start: checkText, end: checkText };
const BYTE_RANGE_FIELDS = { offset: checkOffset, length: optional(checkInteger) };

function isStream(value: unknown): value is AsyncIterable<unknown> {
  return typeof value === "object" && value !== null && Symbol.asyncIterator in value;
}

const checkPut = objectOf({
  data: (name, value) => (isStream(value) ? value : convertData(name, value)),
  kind: optional(indexIn(KINDS.filter((kind) => kind !== "trace"))),
  metadata: optional(entriesOf(checkString), []),
  ifAbsent: checkFlag,
  ttlMs: optional(convertPositiveDuration),
  embedding: optional((name, value) =>
    Array.isArray(value) && typeof value[0] === "object"
      ? listOf(convertVector)(name, value)
      : [convertVector(name, value)],
  ),
  text: optional(checkString),
  attributes: optional(convertJson),
  allowMixedDimensions: checkFlag,
});

/** An undefined bound, such as a missing user ID, must not extend a deletion. */
function checkDeletedRange(name: string, value: unknown) {
  const range = objectOf(NAME_RANGE_FIELDS)(name, value);
  for (const [key, bound] of Object.entries(value as object)) checkString(`${name}.${key}`, bound);
  return range;
}

const checkCommit = objectOf({
  puts: optional(
    entriesOf((name, value) =>
      checkPut(name, isPlainObject(value) && !isStream(value) ? value : { data: value }),
    ),
    [],
  ),
  appends: optional(entriesOf(listOf(convertData)), []),
  initialOffsets: checkIntegersByName,
  trimBefore: checkIntegersByName,
  trimToLast: checkIntegersByName,
  ttlsMs: optional(
    entriesOf((name, value) => (value === null ? null : convertPositiveDuration(name, value))),
    [],
  ),
  deletes: optional(listOf(checkString), []),
  deleteRanges: optional(listOf(checkDeletedRange), []),
  deleteGroup: checkFlag,
  ifVersion: optional(checkInteger),
  ifObjectVersions: checkIntegersByName,
  ifTraceLengths: checkIntegersByName,
  lastAccessTime: optional(convertTime),
  idleTimeMs: optional(convertDuration),
  requestId: optional(checkString),
});

function convertPut([name, put]: [string, ReturnType<typeof checkPut>]) {
  const { data, metadata, ifAbsent, embedding, text, attributes, allowMixedDimensions } = put;
  const source = isStream(data) ? data : undefined;
  const searchFields =
    (embedding ?? text ?? attributes) === undefined
      ? undefined
      : {
          embeddings: embedding ?? [],
          text: text ?? "",
          attributesJson: attributes ?? "",
          allowMixedDimensions,
        };
  return {
    name,
    data: source ? undefined : data,
    source,
    upload: source && new addon.Upload(),
    kind: put.kind ?? KINDS.indexOf(source ? "blob" : "state"),
    metadata,
    ifAbsent,
    ttlUs: put.ttlMs,
    searchFields,
  };
}

/** Throws the error that a commit gets for the name of an object, or the search fields of `put`. */
export function validateObject(address: Address, name: string, put: unknown = { data: "" }): void {
  const { searchFields } = convertPut([name, checkPut("put", put)]);
  checkOutcome(addon.validateObject(address, name, searchFields));
}

export function convertCommit(value: unknown) {
  const commit = checkCommit("commit", value);
  const { lastAccessTime: lastAccessTimeUs, idleTimeMs: idleTimeUs, ttlsMs: ttlsUs } = commit;
  if (lastAccessTimeUs !== undefined && idleTimeUs !== undefined) {
    throw new InvalidArgumentError("commit has both lastAccessTime and idleTimeMs");
  }
  return { ...commit, puts: commit.puts.map(convertPut), lastAccessTimeUs, idleTimeUs, ttlsUs };
}

const checkObjectRead = objectOf({
  name: checkString,
  ...BYTE_RANGE_FIELDS,
  metadataOnly: checkFlag,
});
const checkObjectReads = listOf((name, value) =>
  checkObjectRead(name, isPlainObject(value) ? value : { name: value }),
);
const checkRangeRead = objectOf({
  ...NAME_RANGE_FIELDS,
  reverse: checkFlag,
  limit: optional(checkPositiveInteger, 0),
  cursor: checkText,
  metadataOnly: checkFlag,
});
const checkTraceRead = objectOf({
  offset: optional(checkInteger),
  last: optional(checkInteger),
  limit: optional(checkInteger),
});
const checkReadOptions = objectOf({
  ranges: optional(listOf(checkRangeRead), []),
  traces: optional(entriesOf(checkTraceRead), []),
  touch: checkTouch,
  ifChangedSince: optional(checkInteger),
});

export function convertRead(objects: unknown, options: unknown) {
  const { ranges, traces, touch, ifChangedSince } = checkReadOptions("options", options);
  return {
    ifChangedSince,
    objects: checkObjectReads("objects", objects),
    ranges: ranges.map((range) => ({ ...range, range })),
    traces: traces.map(([name, { offset, last, limit }]) => {
      if (offset !== undefined && last !== undefined) {
        throw new InvalidArgumentError(`trace ${JSON.stringify(name)} has both offset and last`);
      }
      return { name, offset: offset ?? 0, last, limit };
    }),
    touch,
  };
}

const SEARCH_FIELDS = {
  vector: optional(convertVector),
  text: optional(checkString),
  filter: optional(convertJson, ""),
  limit: optional(checkPositiveInteger, 0),
  offset: checkOffset,
  metric: optional(indexIn(["cosine", "dot", "l2"]), 0),
  exact: optional(checkBoolean, true),
  namePrefix: checkText,
  writtenAfter: optional(convertTime),
  writtenBefore: optional(convertTime),
  includeUnranked: checkFlag,
  metadataOnly: checkFlag,
  touch: checkTouch,
};
const checkGroupSearch = objectOf(SEARCH_FIELDS);
const checkNamespaceSearch = objectOf({ ...SEARCH_FIELDS, prefix: checkText });

export function convertSearch(namespace: string, group: string | undefined, options: unknown) {
  const search =
    group === undefined
      ? checkNamespaceSearch("options", options)
      : { ...checkGroupSearch("options", options), prefix: "" };
  return {
    ...search,
    namespace,
    group,
    groupPrefix: search.prefix,
    filterJson: search.filter,
    writtenAfterUs: search.writtenAfter,
    writtenBeforeUs: search.writtenBefore,
  };
}

export const checkOpenOptions = objectOf({ ...BYTE_RANGE_FIELDS, touch: checkTouch });
export const checkPrefetchOptions = objectOf({ maxBytes: optional(checkInteger) });
export const checkListingOptions = objectOf({
  prefix: checkText,
  tags: optional(objectOf(NAME_RANGE_FIELDS)),
  unmarked: checkFlag,
});

export function convertTier(name: string, tier: unknown): number {
  return indexIn(TIERS)(name, tier) + 1;
}

export function convertTarget(target: unknown): Target {
  if (target === null) return {};
  if (typeof target === "string") return { pin: convertTier("target", target) };
  return { latencyUs: convertPositiveDuration("target", target) };
}

export function convertTtl(ttlMs: unknown): number {
  return ttlMs === null ? 0 : convertPositiveDuration("ttlMs", ttlMs);
}
