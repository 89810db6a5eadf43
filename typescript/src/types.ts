/** The arguments and results of calls. Durations are in milliseconds. */

export type Kind = "state" | "vector" | "blob" | "trace";
export type Tier = "dram" | "nvme" | "archive";
export type Metric = "cosine" | "dot" | "l2";
export type Vector = readonly number[] | Float32Array | Float64Array;
/** A string is stored as UTF-8. */
export type Data = Uint8Array | string;
/** A Node.js stream, a web stream or a generator. It is read during the commit. */
export type DataStream = AsyncIterable<Data>;
export type ByName<Value> = Readonly<Record<string, Value>> | ReadonlyMap<string, Value>;
/** A pin to a tier, or the p99 latency of a read in milliseconds. */
export type Target = Tier | number;

export interface ClientOptions {
  /** For one call with its retries, or for a stream without progress. The default is 10,000. */
  timeoutMs?: number;
  /** The default is `TIERMEM_TOKEN`, or the content of the file `TIERMEM_TOKEN_FILE`. */
  token?: string;
  /** The path of the cluster's `ca.pem`, which turns on TLS. The default is `TIERMEM_CA_CERTIFICATE`. */
  caCertificate?: string;
}

/** A value to store, with its options. */
export interface Put {
  data: Data | DataStream;
  /** The default is "blob" for a stream, and otherwise "state". */
  kind?: Exclude<Kind, "trace">;
  /** At most 4 KiB of keys and values. */
  metadata?: ByName<string>;
  /** Skips this put, without a conflict, if the object exists. */
  ifAbsent?: boolean;
  /** Deletes the object this long after the commit. A put without a TTL removes an earlier one. */
  ttlMs?: number;
  /** The vector by which a search finds the object, or a list of such vectors. */
  embedding?: Vector | readonly Vector[];
  /** The text by which a search finds the object. */
  text?: string;
  /** The JSON values that the filter of a search matches. A `bigint` may have 64 bits. */
  attributes?: Record<string, unknown>;
  /** Accepts `embedding` although others in the group have another length. */
  allowMixedDimensions?: boolean;
}

/** The names that have `prefix` and lie in [`start`, `end`), in the order of their UTF-8 bytes. */
export interface NameRange {
  prefix?: string;
  start?: string;
  end?: string;
}

/** A commit evaluates its conditions, then deletes, puts, appends, trims and TTLs. */
export interface Commit {
  puts?: ByName<Data | DataStream | Put>;
  /** The records to append to each trace. */
  appends?: ByName<readonly Data[]>;
  /** The offset of the first record, for an append that creates its trace. */
  initialOffsets?: ByName<number>;
  /** Removes the records below an offset. */
  trimBefore?: ByName<number>;
  /** Removes all but this many of the newest records. */
  trimToLast?: ByName<number>;
  /**
   * Restarts the TTL of a value or a trace, or removes it with `null`. The object keeps its data and
   * its version. An absent one is left absent.
   */
  ttlsMs?: ByName<number | null>;
  deletes?: readonly string[];
  deleteRanges?: readonly NameRange[];
  /** Deletes the group first. Puts and appends create it again. */
  deleteGroup?: boolean;
  /** Requires this group version; 0 requires that the group is absent. */
  ifVersion?: number;
  /** Requires object versions; 0 requires that the object is absent. */
  ifObjectVersions?: ByName<number>;
  ifTraceLengths?: ByName<number>;
  /** Imports data that was last accessed at this time. The commit is not a touch. */
  lastAccessTime?: Date;
  /** Imports data that has been idle for this long. The commit is not a touch. */
  idleTimeMs?: number;
  /** The ID of an `OutcomeUnknownError`, or one from `createRequestId`. */
  requestId?: string;
}

export interface CommitResult {
  /** The new group version; 0 if the group is absent. */
  version: number;
  /** For each trace of the commit, the offset of its first appended record. */
  firstOffsets: Record<string, number>;
  /** The names of the `ifAbsent` puts that were skipped. */
  skipped: string[];
}

/** Selects `length` bytes of an object from `offset`, clamped to its size, or no data. */
export interface ObjectRead {
  name: string;
  offset?: number;
  length?: number;
  metadataOnly?: boolean;
}

/** Selects one page of the objects in a name range. */
export interface RangeRead extends NameRange {
  reverse?: boolean;
  /** From 1 to 10,000. The default is 1,000. */
  limit?: number;
  /** `nextCursor` of the previous page. */
  cursor?: string;
  metadataOnly?: boolean;
}

/** Selects at most `limit` records from `offset`, or the newest `last` ones. `{}` selects all. */
export interface TraceRead {
  offset?: number;
  last?: number;
  limit?: number;
}

export interface ReadOptions {
  ranges?: readonly RangeRead[];
  traces?: ByName<TraceRead>;
  /** `false` leaves the idle time and the placement unchanged. */
  touch?: boolean;
}

/** One record of a followed trace. */
export interface TraceRecord {
  data: Buffer;
  /** Its position in the trace. */
  offset: number;
  /** `Group.follow` continues after this record with it, also in another process. */
  cursor: string;
}

/** What a signed token may do. The token of the signer must have all these rights. */
export interface SignTokenOptions {
  /** The only namespace that the token may change. Without this field, it covers all. */
  namespace?: string;
  /** At most 32 further namespaces, which it may only read. */
  readNamespaces?: readonly string[];
  readOnly?: boolean;
  /** One hour by default, and at most 7 days. It ends no later than the token of the signer. */
  expiresInMs?: number;
}

/** One object of a snapshot. A trace is described without its records. */
export interface StoredObject {
  name: string;
  kind: Kind;
  /** The group version that last changed the object. */
  version: number;
  /** The size of the whole value, or of all records, in bytes. */
  size: number;
  metadata: Record<string, string>;
  /** The selected bytes. */
  data: Buffer;
  traceLength: number;
  traceStartOffset: number;
  /** The TTL of the object itself, if it has one. */
  ttlMs?: number;
  /** When that TTL ends. It is an estimate just after the commit. */
  expiryTime?: Date;
}

export interface RangePage {
  objects: StoredObject[];
  /** Absent at the end of the range. */
  nextCursor?: string;
}

export interface Trace {
  name: string;
  version: number;
  /** The group version that created the trace. Offsets of two reads belong together only if it is equal. */
  createdVersion: number;
  /** The record count of the whole trace, trimmed records included. */
  length: number;
  /** The offset of `records[0]`. */
  firstOffset: number;
  /** The offset of the oldest record that has not been trimmed. */
  startOffset: number;
  /** The selected records, oldest first. */
  records: Buffer[];
}

/** The selected parts of one version of a group. Absent objects and traces are left out. */
export interface Snapshot {
  /** 0 if the group is absent. */
  version: number;
  /** The serving tier when the read began. */
  tier?: Tier;
  objects: Record<string, StoredObject>;
  /** One page for each requested range, in order. */
  ranges: RangePage[];
  traces: Record<string, Trace>;
}

/** The chunks of one object. It can be iterated once, which also closes it. */
export interface Download extends AsyncIterable<Buffer> {
  /** The description of the object, without its data. */
  readonly object: StoredObject;
  close(): void;
}

export interface SearchOptions {
  /** Ranks by the similarity of the embeddings. */
  vector?: Vector;
  /** Ranks by BM25. With `vector`, both rankings are fused. */
  text?: string;
  /** Selects objects by their attributes, before `offset` and `limit`. */
  filter?: Record<string, unknown>;
  /** From 1 to 100,000. The default is 10. */
  limit?: number;
  offset?: number;
  /** The default is "cosine". */
  metric?: Metric;
  /** `false` allows a faster vector search that may miss some of the best objects. */
  exact?: boolean;
  namePrefix?: string;
  writtenAfter?: Date;
  writtenBefore?: Date;
  /** The selected objects without a score follow those with one. */
  includeUnranked?: boolean;
  metadataOnly?: boolean;
  touch?: boolean;
}

export interface SearchFields {
  embeddings: Float32Array[];
  text: string;
  attributes: Record<string, unknown>;
}

export interface SearchHit extends StoredObject {
  /** Higher is better. It is absent if the search has neither a vector nor text. */
  score?: number;
  attributes: Record<string, unknown>;
  text: string;
  group: string;
  /** The version of `group` that was searched. */
  groupVersion: number;
  writeTime: Date;
}

export interface SearchResult {
  /** The version of the searched group; 0 if it is absent, and for a namespace. */
  version: number;
  /** The best hit is first. */
  hits: SearchHit[];
}

/** For an absent group, `version` is 0 and `tier` is absent. */
export interface GroupStat {
  version: number;
  tier?: Tier;
  idleTimeMs: number;
  objectCount: number;
  logicalBytes: number;
  /** Bytes with only NVMe copies. */
  freshBytes: number;
  /** Bytes with NVMe and archive copies. */
  warmBytes: number;
  /** Bytes that are only in the archive. */
  coldBytes: number;
  archiveMoveCount: number;
  dramMoveCount: number;
}

/** The placement of a group. Delays are aging time, and assume that it is not touched. */
export interface Explanation {
  tier: Tier;
  stat: GroupStat;
  /** The rule that decides the tier, as a stable identifier such as "recall_window". */
  reason: string;
  /** The same rule as a sentence. */
  description: string;
  /** The storage rent in US dollars, without requests. */
  monthlyCostByTier: Record<Tier, number>;
  /** The changes of the serving tier, in order. */
  moves: { tier: Tier; delayMs: number }[];
  uploadDelayMs?: number;
  /** The fastest target of any object. */
  target?: Target;
  targetScope?: "object" | "group" | "namespace" | "kind";
  /** The time until its TTL deletes the group, unless a commit comes first. */
  expiryDelayMs?: number;
  /** The bytes of the group by tier and reason. */
  parts: { tier: Tier; reason: string; size: number; moveDelayMs?: number }[];
}

/** What is set for one namespace, group or object, without inherited values. */
export interface Overrides {
  target?: Target;
  /** `Infinity` if a group is exempt from the TTL of its namespace. */
  ttlMs?: number;
}
