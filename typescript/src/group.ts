import { checkString, optional } from "./arguments.js";
import { InvalidArgumentError, NotFoundError } from "./errors.js";
import { parseAttributes } from "./json.js";
import type * as native from "./native.js";
import { awaitCall } from "./native.js";
import * as requests from "./requests.js";
import * as results from "./results.js";
import { awaitUpload, createDownload, reserveSources } from "./transfer.js";
import type * as types from "./types.js";
import * as watch from "./watch.js";

/** A sibling group: the unit of atomicity. `Client.group` creates this stateless handle. */
export class Group {
  readonly namespace: string;
  readonly name: string;
  readonly #client: native.Client;
  readonly #address: native.Address;

  constructor(client: native.Client, namespace: string, name: string) {
    this.namespace = checkString("namespace", namespace);
    this.name = checkString("group", name);
    this.#client = client;
    this.#address = [namespace, name];
  }

  toString(): string {
    return `group ${JSON.stringify(this.name)} of namespace ${JSON.stringify(this.namespace)}`;
  }

  /** Applies all operations of `commit`, or none. */
  async commit(commit: types.Commit): Promise<types.CommitResult> {
    const request = requests.convertCommit(commit);
    reserveSources(request.puts);
    const call = this.#client.commit(this.#address, request);
    const isStreamed = request.puts.some((put) => put.source);
    const result = await (isStreamed ? awaitUpload(call, request.puts) : awaitCall(call));
    return { ...result, firstOffsets: results.createOffsets(result.firstOffsets) };
  }

  /** Reads objects, name ranges and traces from one version of the group. */
  read(
    objects?: readonly (string | types.ObjectRead)[],
    options?: types.ReadOptions & { ifChangedSince?: undefined },
  ): Promise<types.Snapshot>;
  /** Resolves to `undefined`, and transfers no data, if the group has the version `ifChangedSince`. */
  read(
    objects: readonly (string | types.ObjectRead)[],
    options: types.ReadOptions & { ifChangedSince: number | undefined },
  ): Promise<types.Snapshot | undefined>;
  async read(objects: unknown = [], options: unknown = {}): Promise<types.Snapshot | undefined> {
    const request = requests.convertRead(objects, options);
    const snapshot = await awaitCall(this.#client.read(this.#address, request));
    return snapshot.version === request.ifChangedSince
      ? undefined
      : results.createSnapshot(snapshot);
  }

  /**
   * Yields each committed record of a trace once and in order, from the oldest one or after
   * `cursor`, and waits for more. The trace need not exist yet. It is not a touch. It throws a
   * `ConflictError` if the trace was deleted, replaced or trimmed past the position, or if the
   * cluster was restored or has accepted a loss. After an `UnavailableError`, the iteration can
   * continue without a gap.
   */
  follow(
    name: string,
    options: { cursor?: string; signal?: AbortSignal } = {},
  ): AsyncGenerator<types.TraceRecord, void> {
    return watch.follow(this.#client, this.#address, name, options);
  }

  /**
   * Opens one ordered stream of small records into a trace. A record waits for up to `maxDelayMs`,
   * by default 50, for others that share its commit. One after a pause of that length is sent at once.
   */
  openAppender(name: string, options: { maxDelayMs?: number } = {}): watch.Appender {
    return new watch.Appender(this.#client, this.#address, name, options);
  }

  /**
   * Resolves to the version of the group as soon as it is not `afterVersion`, or else after
   * `timeoutMs`, by default 30,000. An absent group has the version 0. It is not a touch.
   */
  async waitForChange(
    afterVersion: number,
    options: { timeoutMs?: number; signal?: AbortSignal } = {},
  ): Promise<number> {
    return await watch.waitForChange(this.#client, this.#address, afterVersion, options);
  }

  /** Reads the value of one object, if it exists. */
  async get(name: string): Promise<Buffer | undefined> {
    const object = (await this.read([checkString("name", name)])).objects[name];
    if (object?.kind === "trace") {
      throw new InvalidArgumentError(
        `${JSON.stringify(name)} is a trace; read it with the option traces`,
      );
    }
    return object?.data;
  }

  /** Streams the value of one object. An absent object is a `NotFoundError`. */
  async open(
    name: string,
    options: { offset?: number; length?: number; touch?: boolean } = {},
  ): Promise<types.Download> {
    const { touch, ...range } = requests.checkOpenOptions("options", options);
    const selection = { name: checkString("name", name), ...range, metadataOnly: false };
    const result = await awaitCall(this.#client.openDownload(this.#address, selection, touch));
    if (!result) throw new NotFoundError(`${this} has no object ${JSON.stringify(name)}`);
    return createDownload(...result);
  }

  /** Finds objects by vector, keywords and attributes, in one version of the group. */
  async search(options: types.SearchOptions = {}): Promise<types.SearchResult> {
    const request = requests.convertSearch(this.namespace, this.name, options);
    return results.createSearchResult(await awaitCall(this.#client.search(request)));
  }

  /** Reads the embeddings, the text and the attributes of an object, if it has any. */
  async getSearchFields(name: string): Promise<types.SearchFields | undefined> {
    const fields = await awaitCall(
      this.#client.getSearchFields(this.#address, checkString("name", name)),
    );
    if (!fields) return undefined;
    const attributes = parseAttributes(fields.attributesJson);
    return { embeddings: fields.embeddings, text: fields.text, attributes };
  }

  /** Deletes the group. An absent group is not an error. */
  async delete(): Promise<void> {
    await this.commit({ deleteGroup: true });
  }

  /** Describes the group. It is not a touch. */
  async stat(): Promise<types.GroupStat> {
    return results.convertTierField(await awaitCall(this.#client.stat(this.#address)));
  }

  /** Reports where the group is, why, what it costs and when it moves. It is not a touch. */
  async explain(): Promise<types.Explanation> {
    return results.createExplanation(await awaitCall(this.#client.explain(this.#address)));
  }

  /** Migrates the group and resolves after the cutover. That holds until the next touch. */
  async move(tier: types.Tier): Promise<void> {
    await awaitCall(this.#client.moveGroup(this.#address, requests.convertTier("tier", tier)));
  }

  /** Starts to promote the group, and returns whether it fits `maxBytes`, by default 64 MiB. */
  async prefetch(options: { maxBytes?: number } = {}): Promise<boolean> {
    const { maxBytes } = requests.checkPrefetchOptions("options", options);
    return (await awaitCall(this.#client.prefetch(this.namespace, this.name, maxBytes))).length > 0;
  }

  /** Sets the latency target or the pin of the group, or of one object. `null` removes it. */
  async setTarget(target: types.Target | null, objectName?: string): Promise<void> {
    const address = this.#createOverrideAddress(objectName);
    await awaitCall(this.#client.setOverrides(address, requests.convertTarget(target)));
  }

  /**
   * Sets the time from the latest commit to the deletion of the group. `null` removes it, and
   * `Infinity` exempts the group from the TTL of its namespace.
   */
  async setTtl(ttlMs: number | null): Promise<void> {
    const address = this.#createOverrideAddress();
    await awaitCall(this.#client.setOverrides(address, undefined, requests.convertTtl(ttlMs)));
  }

  /** Returns what is set for the group, or for one object, without inherited values. */
  async getOverrides(objectName?: string): Promise<types.Overrides> {
    const address = this.#createOverrideAddress(objectName);
    return results.createOverrides(await awaitCall(this.#client.getOverrides(address)));
  }

  #createOverrideAddress(objectName?: string): native.OverrideAddress {
    const object = optional(checkString)("objectName", objectName);
    return { namespace: this.namespace, group: this.name, object };
  }
}
