import {
  checkBoolean,
  checkName,
  checkString,
  convertPositiveDuration,
  createTypeError,
  listOf,
  objectOf,
  optional,
} from "./arguments.js";
import { InvalidArgumentError } from "./errors.js";
import { Group } from "./group.js";
import type * as native from "./native.js";
import { addon, awaitCall } from "./native.js";
import * as requests from "./requests.js";
import * as results from "./results.js";
import type * as types from "./types.js";

const DEFAULT_ENDPOINTS = "127.0.0.1:7400";
const DEFAULT_TIMEOUT_US = 10_000_000;
const DEFAULT_TOKEN_LIFETIME_US = 3_600_000_000;

const checkClientOptions = objectOf({
  timeoutMs: optional(convertPositiveDuration, DEFAULT_TIMEOUT_US),
  token: optional(checkString),
  caCertificate: optional(checkString),
});

const checkTokenOptions = objectOf({
  namespace: optional(checkName),
  expiresInMs: optional(convertPositiveDuration),
  label: optional(checkString, ""),
});

const checkSigningOptions = objectOf({
  namespace: optional(checkName),
  readNamespaces: optional(listOf(checkName), []),
  readOnly: optional(checkBoolean, false),
  expiresInMs: optional(convertPositiveDuration, DEFAULT_TOKEN_LIFETIME_US),
});

function createNativeClient(endpoints: unknown, options: unknown): native.Client {
  const { timeoutMs: timeoutUs, token, caCertificate } = checkClientOptions("options", options);
  const text = Array.isArray(endpoints)
    ? listOf(checkString)("endpoints", endpoints).join(",")
    : checkString("endpoints", endpoints);
  // In a worker thread, `process.env` differs from the environment that the addon could read.
  const variables = Object.entries(process.env).flatMap(([name, value]): [string, string][] =>
    name.startsWith("TIERMEM_") && value !== undefined ? [[name, String(value)]] : [],
  );
  try {
    return new addon.Client(text, timeoutUs, token, caCertificate, variables);
  } catch (error) {
    throw new InvalidArgumentError((error as Error).message);
  }
}

function checkAddress(name: string, value: unknown): native.Address {
  if (!Array.isArray(value) || value.length !== 2)
    throw createTypeError(name, "a pair of a namespace and a group", value);
  return [checkString(`${name}[0]`, value[0]), checkString(`${name}[1]`, value[1])];
}

function checkNamespace(namespace: unknown): string {
  return checkString("namespace", namespace);
}

async function* iterateNames(
  fetchPage: (cursor: string) => native.Call<native.NamePage>,
): AsyncGenerator<string> {
  let cursor = "";
  do {
    const page = await awaitCall(fetchPage(cursor));
    yield* page.names;
    cursor = page.nextCursor;
  } while (cursor);
}

/** A handle to a cluster. It connects at the first call, and routes and retries each call. */
export class Client {
  readonly #native: native.Client;

  /**
   * @param endpoints `HOST:PORT` of any nodes, as an array or separated by commas. The default is
   * `TIERMEM_ENDPOINTS`, or else "127.0.0.1:7400".
   */
  constructor(
    endpoints: string | readonly string[] = process.env.TIERMEM_ENDPOINTS || DEFAULT_ENDPOINTS,
    options: types.ClientOptions = {},
  ) {
    // `withTimeout` passes the native client that shares its connections.
    this.#native =
      endpoints instanceof addon.Client ? endpoints : createNativeClient(endpoints, options);
  }

  /** Returns a client with the same connections and another timeout. */
  withTimeout(timeoutMs: number): Client {
    const timeoutUs = convertPositiveDuration("timeoutMs", timeoutMs);
    return new Client(this.#native.withTimeout(timeoutUs) as never);
  }

  /** Refuses later calls, and closes the connections after the running ones. */
  close(): void {
    this.#native.close();
  }

  /** Returns a handle to a sibling group, which need not exist. */
  group(namespace: string, name: string): Group {
    return new Group(this.#native, namespace, name);
  }

  /** Runs one read for many groups, on one stream to each node. The results have the same order. */
  async readMany(
    addresses: readonly (readonly [namespace: string, group: string])[],
    objects: readonly (string | types.ObjectRead)[] = [],
    options: types.ReadOptions = {},
  ): Promise<types.Snapshot[]> {
    const request = requests.convertRead(objects, options);
    if (request.ifChangedSince !== undefined) {
      throw new TypeError("options has the field ifChangedSince, which only Group.read allows");
    }
    const call = this.#native.readMany(listOf(checkAddress)("addresses", addresses), request);
    return (await awaitCall(call)).map(results.createSnapshot);
  }

  /** Searches one version of each group of `namespace` whose name starts with `prefix`. */
  async search(
    namespace: string,
    options: types.SearchOptions & { prefix?: string } = {},
  ): Promise<types.SearchResult> {
    const request = requests.convertSearch(checkNamespace(namespace), undefined, options);
    return results.createSearchResult(await awaitCall(this.#native.search(request)));
  }

  /**
   * Lists group names in ascending order. With `tags`, it lists the groups with a tag in that
   * range, in no order and possibly repeated. `unmarked` selects those without the empty tag.
   */
  listGroups(
    namespace: string,
    options: { prefix?: string; tags?: types.NameRange; unmarked?: boolean } = {},
  ): AsyncGenerator<string> {
    checkNamespace(namespace);
    const { prefix, tags, unmarked } = requests.checkListingOptions("options", options);
    return iterateNames((cursor) =>
      this.#native.listGroups(namespace, prefix, tags, unmarked, cursor),
    );
  }

  /** Lists namespaces in ascending order. */
  listNamespaces(options: { prefix?: string } = {}): AsyncGenerator<string> {
    const { prefix } = objectOf({ prefix: optional(checkString, "") })("options", options);
    return iterateNames((cursor) => this.#native.listNamespaces(prefix, cursor));
  }

  /** Deletes all groups and the overrides of `namespace`. */
  async deleteNamespace(namespace: string, options: { requestId?: string } = {}): Promise<void> {
    const { requestId } = objectOf({ requestId: optional(checkString) })("options", options);
    await awaitCall(this.#native.deleteNamespace(checkNamespace(namespace), requestId));
  }

  /** Starts to promote the most recently used groups of `namespace`, and returns their names. */
  async prefetch(namespace: string, options: { maxBytes?: number } = {}): Promise<string[]> {
    const { maxBytes } = requests.checkPrefetchOptions("options", options);
    return await awaitCall(this.#native.prefetch(checkNamespace(namespace), undefined, maxBytes));
  }

  /** Sets the latency target or the pin of all groups of `namespace`. `null` removes it. */
  async setTarget(namespace: string, target: types.Target | null): Promise<void> {
    const address = { namespace: checkNamespace(namespace) };
    await awaitCall(this.#native.setOverrides(address, requests.convertTarget(target)));
  }

  /** Deletes each group of `namespace` this long after its latest commit. `null` removes the TTL. */
  async setTtl(namespace: string, ttlMs: number | null): Promise<void> {
    const address = { namespace: checkNamespace(namespace) };
    await awaitCall(this.#native.setOverrides(address, undefined, requests.convertTtl(ttlMs)));
  }

  /** Returns the target and the TTL that are set for `namespace`. */
  async getOverrides(namespace: string): Promise<types.Overrides> {
    const address = { namespace: checkNamespace(namespace) };
    return results.createOverrides(await awaitCall(this.#native.getOverrides(address)));
  }

  /** Issues a request ID in advance, so that a commit can be retried after the caller crashes. */
  async createRequestId(): Promise<string> {
    return await awaitCall(this.#native.createRequestId());
  }

  /** Creates a token of `tenant`, optionally for one namespace. It needs the admin role. */
  async createToken(
    tenant = "default",
    options: { namespace?: string; expiresInMs?: number; label?: string } = {},
  ): Promise<string> {
    const { namespace, expiresInMs: lifetimeUs, label } = checkTokenOptions("options", options);
    // An undefined user ID must not result in a token for all namespaces.
    if ("namespace" in options) checkNamespace(namespace);
    return await awaitCall(
      this.#native.createToken(checkName("tenant", tenant), namespace, lifetimeUs, label),
    );
  }

  /** Signs a token with at most the rights of this client. The cluster does not store it. */
  async signToken(options: types.SignTokenOptions = {}): Promise<string> {
    const { namespace, readNamespaces, readOnly, expiresInMs } = checkSigningOptions(
      "options",
      options,
    );
    // An undefined user ID must not result in a token for all namespaces.
    if ("namespace" in options) checkNamespace(namespace);
    return await awaitCall(
      this.#native.signToken(namespace, readNamespaces, readOnly, expiresInMs),
    );
  }

  /**
   * Ends the tokens that have been signed for `namespace` so far, and those that they have signed.
   * It returns the nodes that accept them until they reach the cluster again.
   */
  async revokeSignedTokens(namespace: string): Promise<string[]> {
    return await awaitCall(this.#native.revokeSignedTokens(checkNamespace(namespace)));
  }

  /**
   * Waits until no disk has the data that was deleted before the call, and returns the lost nodes,
   * whose disks it cannot reach. It needs the admin role. If a shard boundary may keep the start of
   * an erased group name, it emits a process warning with the code `TIERMEM_SHARD_BOUNDARY`.
   */
  async erase(options: { timeoutMs?: number } = {}): Promise<string[]> {
    const checkOptions = objectOf({ timeoutMs: optional(convertPositiveDuration, Infinity) });
    const { timeoutMs } = checkOptions("options", options);
    const [warning, lostNodes] = await awaitCall(this.#native.erase(timeoutMs));
    if (warning) process.emitWarning(warning, { code: "TIERMEM_SHARD_BOUNDARY" });
    return lostNodes;
  }
}
