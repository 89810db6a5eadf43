/** A hit has its value twice, as data and as attributes, so a large result needs separate reads. */

import { retryConflicts } from "../adapter.js";
import type { Client } from "../client.js";
import { ConflictError, LimitExceededError } from "../errors.js";
import type { SearchHit } from "../types.js";

type SearchOptions = NonNullable<Parameters<Client["search"]>[1]>;

const MAX_VALUE_BYTES = 64 << 20;

function formatKey(groupName: string, { name, version }: { name: string; version: number }) {
  return JSON.stringify([groupName, name, version]);
}

/** Returns the hits of one search, each with the data of its version. */
export async function searchWithValues(
  client: Client,
  namespace: string,
  options: SearchOptions,
): Promise<SearchHit[]> {
  try {
    return (await client.search(namespace, options)).hits;
  } catch (error) {
    if (!(error instanceof LimitExceededError)) throw error;
  }
  // A retry reads only the values that have changed.
  const dataByKey = new Map<string, Buffer>();
  return await retryConflicts(client.group(namespace, options.prefix || "."), async () => {
    const { hits } = await client.search(namespace, { ...options, metadataOnly: true });
    const valueBytes = hits.reduce((sum, hit) => sum + hit.size, 0);
    if (valueBytes > MAX_VALUE_BYTES) {
      throw new LimitExceededError(
        `the items of the search have ${valueBytes} bytes, but the limit is ${MAX_VALUE_BYTES}; ` +
          "use a lower limit",
      );
    }
    const namesByGroup = new Map<string, string[]>();
    for (const hit of hits.filter((hit) => !dataByKey.has(formatKey(hit.group, hit)))) {
      const names = namesByGroup.get(hit.group) ?? [];
      names.push(hit.name);
      namesByGroup.set(hit.group, names);
    }
    for (const [groupName, names] of namesByGroup) {
      const { objects } = await client.group(namespace, groupName).read(names);
      for (const object of Object.values(objects))
        if (object) dataByKey.set(formatKey(groupName, object), object.data);
    }
    return hits.map((hit) => {
      const data = dataByKey.get(formatKey(hit.group, hit));
      if (!data) throw new ConflictError(`${JSON.stringify(hit.name)} changed during the search`);
      return { ...hit, data };
    });
  });
}
