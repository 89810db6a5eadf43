/** Loads the addon, and declares the types of `native/src`. Enumerations are those of gRPC. */

import { createRequire } from "node:module";
import * as errors from "./errors.js";
import type * as types from "./types.js";

export type Address = readonly [namespace: string, group: string];
export type OverrideAddress = { namespace: string; group?: string; object?: string };
export type Target = { latencyUs?: number; pin?: number };
export type NamePage = { names: string[]; nextCursor: string };
type Replace<Base, Fields> = Omit<Base, keyof Fields> & Fields;
type WithTierNumber<Base> = Replace<Base, { tier: number }>;

export type StoredObject = Replace<
  types.StoredObject,
  { kind: number; metadata: [string, string][]; expiryTime?: number }
>;
export type Trace = Omit<types.Trace, "records"> & { data: Buffer; recordSizes: Uint32Array };

export interface Snapshot {
  version: number;
  tier: number;
  objects: StoredObject[];
  ranges: { objects: StoredObject[]; nextCursor: string }[];
  traces: Trace[];
}

export interface SearchResult {
  version: number;
  hits: (Pick<types.SearchHit, "group" | "groupVersion" | "score" | "text"> & {
    object: StoredObject;
    attributesJson: string;
    writeTimeMs: number;
  })[];
}

export type Explanation = Replace<
  Omit<types.Explanation, "tier">,
  {
    stat: WithTierNumber<types.GroupStat>;
    moves: WithTierNumber<types.Explanation["moves"][number]>[];
    parts: WithTierNumber<types.Explanation["parts"][number]>[];
    target: Target;
  }
>;

type Failure = { errorKind: string; message: string; requestId?: string };
export type Call<Result> = Promise<Result | Failure>;

export interface Upload {
  sendChunk(chunk: Uint8Array): Call<boolean>;
  close(): void;
}

export interface Download {
  readChunk(): Call<Buffer | null>;
  close(): void;
}

export interface Follower {
  receivePage(): Call<{
    firstOffset: number;
    cursorPrefix: string;
    data: Buffer;
    recordSizes: Uint32Array;
  } | null>;
  close(): void;
}

export interface Appender {
  append(record: Uint8Array): Failure | null;
  getAcknowledgedCount(): number;
  flush(): Call<undefined>;
  close(): Call<undefined>;
  abort(): void;
}

export interface Cancellation {
  cancel(): void;
}

/** `requests.ts` creates the arguments of type `object`. */
export interface Client {
  withTimeout(timeoutUs: number): Client;
  close(): void;
  createRequestId(): Call<string>;
  commit(
    address: Address,
    commit: object,
  ): Call<Replace<types.CommitResult, { firstOffsets: [string, number][] }>>;
  read(address: Address, read: object): Call<Snapshot>;
  readMany(addresses: Address[], read: object): Call<Snapshot[]>;
  search(search: object): Call<SearchResult>;
  getSearchFields(
    address: Address,
    name: string,
  ): Call<{ embeddings: Float32Array[]; text: string; attributesJson: string } | null>;
  openDownload(
    address: Address,
    selection: object,
    touch: boolean,
  ): Call<[StoredObject, Download] | null>;
  follow(address: Address, name: string, cursor?: string): Follower | Failure;
  openAppender(address: Address, name: string, maxDelayUs: number): Appender | Failure;
  waitForChange(
    address: Address,
    afterVersion: number,
    maxWaitUs: number,
    cancellation: Cancellation,
  ): Call<number | null>;
  stat(address: Address): Call<WithTierNumber<types.GroupStat>>;
  explain(address: Address): Call<Explanation>;
  moveGroup(address: Address, tier: number): Call<undefined>;
  prefetch(namespace: string, group?: string, maxBytes?: number): Call<string[]>;
  setOverrides(address: OverrideAddress, target?: Target, ttlUs?: number): Call<undefined>;
  getOverrides(address: OverrideAddress): Call<{ target: Target; ttlMs?: number }>;
  listGroups(
    namespace: string,
    prefix: string,
    tags: object | undefined,
    unmarked: boolean,
    cursor: string,
  ): Call<NamePage>;
  listNamespaces(prefix: string, cursor: string): Call<NamePage>;
  deleteNamespace(namespace: string, requestId?: string): Call<undefined>;
  erase(timeoutUs: number): Call<[warning: string | null, lostNodes: string[]]>;
  signToken(
    namespace: string | undefined,
    readNamespaces: string[],
    readOnly: boolean,
    lifetimeUs: number,
  ): Call<string>;
  revokeSignedTokens(namespace: string): Call<string[]>;
  createToken(
    tenant: string,
    namespace: string | undefined,
    lifetimeUs: number | undefined,
    label: string,
  ): Call<string>;
}

interface Addon {
  Client: new (
    endpoints: string,
    timeoutUs: number,
    token: string | undefined,
    caCertificate: string | undefined,
    variables: [name: string, value: string][],
  ) => Client;
  Cancellation: new () => Cancellation;
  Upload: new () => Upload;
  validateObject(address: Address, name: string, searchFields?: object): Failure | null;
}

export const addon: Addon = createRequire(import.meta.url)("../tiermem.node");

const ERROR_CLASSES: Record<string, typeof errors.TiermemError> = {
  ERROR_KIND_CONFLICT: errors.ConflictError,
  ERROR_KIND_TIER_FULL: errors.TierFullError,
  ERROR_KIND_LIMIT_EXCEEDED: errors.LimitExceededError,
  ERROR_KIND_INVALID_ARGUMENT: errors.InvalidArgumentError,
  ERROR_KIND_PERMISSION_DENIED: errors.PermissionDeniedError,
  ERROR_KIND_QUOTA_EXCEEDED: errors.QuotaExceededError,
  ERROR_KIND_RATE_LIMITED: errors.RateLimitedError,
  ERROR_KIND_NOT_FOUND: errors.NotFoundError,
  ERROR_KIND_UNAVAILABLE: errors.UnavailableError,
};

function isFailure(outcome: unknown): outcome is Failure {
  return typeof outcome === "object" && outcome !== null && "errorKind" in outcome;
}

/** Returns the result of `call`, or throws its error. */
export async function awaitCall<Result>(call: Call<Result>): Promise<Result> {
  return checkOutcome(await call);
}

export function checkOutcome<Result>(outcome: Result | Failure): Result {
  if (!isFailure(outcome)) return outcome;
  if (outcome.errorKind === "ERROR_KIND_OUTCOME_UNKNOWN") {
    throw new errors.OutcomeUnknownError(outcome.message, outcome.requestId);
  }
  throw new (ERROR_CLASSES[outcome.errorKind] ?? errors.TiermemError)(outcome.message);
}
