import {
  BaseStore,
  type GetOperation,
  type IndexConfig,
  type Item,
  type ListNamespacesOperation,
  type MatchCondition,
  type Operation,
  type OperationResults,
  type PutOperation,
  type SearchItem,
  type SearchOperation,
} from "@langchain/langgraph-checkpoint";
import {
  checkClient,
  createRoutingChecks,
  FORMAT,
  hasOverrides,
  MAX_COUNT,
  readInventory,
  retryConflicts,
  runInOrder,
} from "../adapter.js";
import {
  checkInteger,
  checkName,
  checkPositiveInteger,
  checkString,
  convertVector,
  createTypeError,
  listOf,
  objectOf,
  optional,
} from "../arguments.js";
import type { Client } from "../client.js";
import { InvalidArgumentError, LimitExceededError, OutcomeUnknownError } from "../errors.js";
import { validateObject } from "../requests.js";
import type { Put, SearchHit } from "../types.js";
import * as items from "./store-items.js";
import { searchWithValues } from "./store-search.js";

export interface TiermemStoreOptions {
  /** The tiermem namespace, or a function of the first labels. The default is "langgraph-js-store". */
  namespace?: string | ((labels: string[]) => string | undefined);
  /** It precedes the labels in the name of each group. */
  groupPrefix?: string;
  /** The embedding model and the fields for semantic search. */
  index?: IndexConfig;
}

/** An item needs a put and a condition. */
const ITEMS_PER_COMMIT = MAX_COUNT / 2;
/** The search fields of a commit must fit into one message. */
const MAX_COMMIT_BYTES = 48 << 20;
const GROUPS_PER_READ = 256;

/** A change of one item. Without `put`, it is a deletion. */
type Change = { name: string; put?: Put; searchFieldBytes: number };

const checkOptions = objectOf({
  ...createRoutingChecks<string[]>("langgraph-js-store"),
  index: optional(
    objectOf({
      dims: checkPositiveInteger,
      embeddings: (name, value) => {
        const model = value as IndexConfig["embeddings"] | undefined;
        if (typeof model?.embedDocuments === "function") return model;
        throw createTypeError(name, "an embedding model", value);
      },
      fields: optional(listOf(checkString)),
    }),
  ),
});

function isPut(operation: Operation): operation is PutOperation {
  return "value" in operation;
}

function matchesCondition(labels: string[], { matchType, path }: MatchCondition): boolean {
  if (matchType !== "prefix" && matchType !== "suffix") {
    throw new InvalidArgumentError(`matchType is ${matchType}, but must be prefix or suffix`);
  }
  const start = matchType === "prefix" ? 0 : labels.length - path.length;
  return (
    path.length <= labels.length &&
    path.every((label, index) => label === "*" || label === labels[start + index])
  );
}

function splitCommits(changes: Change[]): Change[][] {
  const commits: Change[][] = [];
  let byteCount = Infinity;
  for (const change of changes) {
    if (byteCount >= MAX_COMMIT_BYTES || commits.at(-1)?.length === ITEMS_PER_COMMIT) {
      commits.push([]);
      byteCount = 0;
    }
    commits.at(-1)?.push(change);
    byteCount += change.searchFieldBytes;
  }
  return commits;
}

/** A LangGraph store. The cluster evaluates its filters and its exact semantic search. */
export class TiermemStore extends BaseStore {
  readonly indexConfig: IndexConfig | undefined;
  readonly #client: Client;
  readonly #selectNamespace: (labels: string[]) => string;
  readonly #groupPrefix: string;

  constructor(client: Client, options: TiermemStoreOptions = {}) {
    super();
    const { namespace, groupPrefix, index } = checkOptions("options", options);
    this.#client = checkClient(client);
    this.#selectNamespace = namespace;
    this.#groupPrefix = groupPrefix;
    this.indexConfig = index;
  }

  /**
   * Runs the reads of `operations`, and then their puts. The puts to one namespace are one commit, up
   * to 5,000 puts and 48 MiB.
   */
  async batch<Operations extends Operation[]>(
    operations: Operations,
  ): Promise<OperationResults<Operations>> {
    const changesByGroup = await this.#prepareChanges(operations.filter(isPut));
    const results = await Promise.all(
      operations.map((operation) => {
        if (isPut(operation)) return null;
        if ("namespacePrefix" in operation) return this.#searchItems(operation);
        return "key" in operation ? this.#getItem(operation) : this.#listNamespaces(operation);
      }),
    );
    let isChanged = false;
    const outcomes = await Promise.allSettled(
      Array.from(changesByGroup, ([groupName, changes]) =>
        runInOrder(this.#client, this.#getAddress(groupName), async () => {
          for (const commit of splitCommits([...changes.values()])) {
            await this.#commitChanges(groupName, commit);
            isChanged = true;
          }
        }),
      ),
    );
    const errors = outcomes.flatMap((outcome) => ("reason" in outcome ? [outcome.reason] : []));
    const error = errors.find((error) => error instanceof OutcomeUnknownError) ?? errors[0];
    if (error && isChanged && !(error instanceof OutcomeUnknownError)) {
      // All other errors promise that the call had no effect.
      const message = `only a part of the batch was applied; repeat it after: ${error}`;
      throw Object.assign(new OutcomeUnknownError(message), { cause: error });
    }
    if (error) throw error;
    return results as OperationResults<Operations>;
  }

  #getAddress(groupName: string): [namespace: string, name: string] {
    return [this.#selectNamespace(items.parseLabels(groupName)), this.#groupPrefix + groupName];
  }

  /** Returns the address of the groups with `prefix`, whose namespace further labels cannot change. */
  #getPrefixAddress(prefix: string): [namespace: string, prefix: string] {
    const address = this.#getAddress(prefix);
    if (address[0] === this.#getAddress(`${prefix}\0.`)[0]) return address;
    const labels = JSON.stringify(items.parseLabels(prefix));
    throw new InvalidArgumentError(`the prefix ${labels} is too short to select one namespace`);
  }

  /** Serializes, embeds and validates the values, so that an invalid one fails before any commit. */
  async #prepareChanges(operations: PutOperation[]): Promise<Map<string, Map<string, Change>>> {
    const puts = operations.map(({ namespace, key, value, index }) => {
      const paths =
        this.indexConfig && value && index !== false
          ? (index ?? this.indexConfig.fields ?? ["$"])
          : [];
      return {
        groupName: checkName("namespace", items.formatGroupName(namespace)),
        name: items.formatItemName(key),
        json: value === null ? undefined : items.encodeValue(value),
        texts: [...new Set(paths.flatMap((path) => items.extractTexts(value, path)))],
      };
    });
    const allTexts = [...new Set(puts.flatMap((put) => put.texts))];
    const vectors =
      allTexts.length > 0 ? await this.indexConfig?.embeddings.embedDocuments(allTexts) : [];
    const vectorsByText = new Map(
      allTexts.map((text, index) => [text, this.#convertEmbedding(vectors?.[index])]),
    );
    const changesByGroup = new Map<string, Map<string, Change>>();
    for (const { groupName, name, json, texts } of puts) {
      const embeddings = texts.map((text) => vectorsByText.get(text) as Float32Array);
      const change: Change = { name, searchFieldBytes: 0 };
      if (json !== undefined) {
        change.put = { data: json, attributes: items.createAttributes(json) };
        if (texts.length > 0)
          change.put = {
            ...change.put,
            kind: "vector",
            embedding: embeddings,
            allowMixedDimensions: true,
          };
        const attributeBytes = Math.min(Buffer.byteLength(json), items.MAX_ATTRIBUTE_BYTES);
        change.searchFieldBytes = embeddings.reduce(
          (sum, vector) => sum + vector.byteLength,
          attributeBytes,
        );
      }
      validateObject(this.#getAddress(groupName), name, change.put);
      changesByGroup.set(groupName, (changesByGroup.get(groupName) ?? new Map()).set(name, change));
    }
    return changesByGroup;
  }

  #convertEmbedding(embedding: unknown): Float32Array {
    const vector = convertVector("an embedding", embedding);
    if (vector.length !== this.indexConfig?.dims) {
      throw new InvalidArgumentError(
        `an embedding has ${vector.length} values, but dims is ${this.indexConfig?.dims}`,
      );
    }
    if (!vector.every(Number.isFinite))
      throw new InvalidArgumentError("an embedding has a value that is not finite");
    return vector;
  }

  async #commitChanges(groupName: string, changes: Change[]): Promise<void> {
    const group = this.#client.group(...this.#getAddress(groupName));
    const selections = changes.map(({ name }) => ({ name, metadataOnly: true }));
    const mayEmptyGroup = changes.every((change) => !change.put);
    const ranges = mayEmptyGroup ? [{ limit: changes.length + 1, metadataOnly: true }] : [];
    await retryConflicts(group, async () => {
      const snapshot = await group.read(selections, { ranges, touch: false });
      const updated = String(Date.now());
      const puts = new Map<string, Put>();
      const deletes: string[] = [];
      const ifObjectVersions = new Map<string, number>();
      for (const { name, put } of changes) {
        const previous = snapshot.objects[name];
        if (previous) items.checkItem(previous);
        const metadata = { ...FORMAT, created: previous?.metadata.created ?? updated, updated };
        if (put) puts.set(name, { ...put, metadata });
        // The deletion of an absent item makes a delayed first put fail.
        else deletes.push(name);
        ifObjectVersions.set(name, previous?.version ?? 0);
      }
      const deletedCount = deletes.filter((name) => snapshot.objects[name]).length;
      const isEmptied = deletedCount > 0 && snapshot.ranges[0]?.objects.length === deletedCount;
      if (isEmptied && !(await hasOverrides(group)))
        await group.commit({ deleteGroup: true, ifVersion: snapshot.version });
      else await group.commit({ puts, deletes, ifObjectVersions });
    });
  }

  async #getItem({ namespace, key }: GetOperation): Promise<Item | null> {
    const [groupName, name] = [items.formatGroupName(namespace), items.formatItemName(key)];
    if (!groupName) return null;
    const object = (await this.#client.group(...this.#getAddress(groupName)).read([name])).objects[
      name
    ];
    return object ? items.decodeItem(groupName, object) : null;
  }

  async #searchItems(operation: SearchOperation): Promise<SearchItem[]> {
    const { namespacePrefix, query, offset = 0, limit = 10 } = operation;
    const [namespace, prefix] = this.#getPrefixAddress(items.formatGroupName(namespacePrefix));
    const filter =
      operation.filter && Object.keys(operation.filter).length > 0
        ? items.convertFilter(operation.filter)
        : undefined;
    if (limit === 0) return [];
    const vector =
      query && this.indexConfig
        ? this.#convertEmbedding(await this.indexConfig.embeddings.embedQuery(query))
        : undefined;
    const checkDecidable = ({ name, attributes }: SearchHit) => {
      const { omitted } = attributes as items.Attributes;
      const field = filter?.fields.find((name) => omitted === true || omitted?.includes(name));
      if (field === undefined) return;
      throw new LimitExceededError(
        `filter depends on the field ${JSON.stringify(field)} of ${JSON.stringify(name)}, ` +
          `but only ${items.MAX_ATTRIBUTE_BYTES} bytes of a value can be filtered`,
      );
    };
    // The prefix of the names and the attribute `value` exclude the objects of other programs.
    const selection = { prefix, namePrefix: items.ITEM_PREFIX };
    if (filter && offset > 0) {
      // A skipped hit that does not match would shift the results.
      const options = {
        ...selection,
        filter: { value: {}, ...filter.undecidable },
        limit: 1,
        metadataOnly: true,
      };
      (await this.#client.search(namespace, options)).hits.forEach(checkDecidable);
    }
    const hits = await searchWithValues(this.#client, namespace, {
      ...selection,
      vector,
      filter: { value: {}, ...(filter && { $or: [filter.matching, filter.undecidable] }) },
      offset,
      limit: Math.min(limit, MAX_COUNT),
      includeUnranked: true,
    });
    hits.forEach(checkDecidable);
    if (limit > MAX_COUNT && hits.length === MAX_COUNT) {
      throw new LimitExceededError(
        `limit is ${limit}, but a search returns at most ${MAX_COUNT} items; use offset`,
      );
    }
    const start = this.#groupPrefix.length;
    return hits.map((hit) => ({
      ...items.decodeItem(hit.group.slice(start), hit),
      score: hit.score,
    }));
  }

  async #listNamespaces(operation: ListNamespacesOperation): Promise<string[][]> {
    const { matchConditions = [], maxDepth, offset = 0, limit = 100 } = operation;
    const end =
      checkInteger("offset", offset) +
      checkInteger("limit", Math.min(limit, Number.MAX_SAFE_INTEGER));
    const path = [
      ...(matchConditions.find(({ matchType }) => matchType === "prefix")?.path ?? []),
      "*",
    ];
    const fixedPath = path.slice(0, path.indexOf("*"));
    const [namespace, prefix] = this.#getPrefixAddress(items.formatGroupName(fixedPath));
    const found = new Set<string>();
    const candidates: string[] = [];
    const truncateName = (name: string) =>
      items.formatGroupName(items.parseLabels(name).slice(0, maxDepth));
    // A group with a TTL or a target outlives its last item.
    const addNonEmptyGroups = async (names: string[]) => {
      const addresses = names.map((name) => this.#getAddress(name));
      const ranges = [{ prefix: items.ITEM_PREFIX, limit: 1, metadataOnly: true }];
      const snapshots = await this.#client.readMany(addresses, [], { ranges, touch: false });
      for (const [index, name] of names.entries()) {
        let objects = snapshots[index]?.ranges[0]?.objects ?? [];
        if (!objects.every(items.isItem)) {
          const group = this.#client.group(...this.#getAddress(name));
          ({ objects } = await readInventory(group, { prefix: items.ITEM_PREFIX }));
        }
        if (objects.some(items.isItem)) found.add(truncateName(name));
      }
    };
    for await (const fullName of this.#client.listGroups(namespace, { prefix })) {
      const name = fullName.slice(this.#groupPrefix.length);
      if (!items.isGroupName(name)) continue;
      const labels = items.parseLabels(name);
      if (!matchConditions.every((condition) => matchesCondition(labels, condition))) continue;
      if (!found.has(truncateName(name))) candidates.push(name);
      if (candidates.length === GROUPS_PER_READ) await addNonEmptyGroups(candidates.splice(0));
      if (found.size >= end) break;
    }
    await addNonEmptyGroups(candidates);
    return [...found].slice(offset, end).map(items.parseLabels);
  }
}
