/**
 * The model input of a resumed run comes from its `RunState`, and not from a read of the session.
 * A call that awaits its approval therefore has the view of its run in its metadata.
 */

import type { AgentInputItem } from "@openai/agents-core";
import { decodeItem, type EncodedItem, parseIndex, type Tail } from "./history.js";
import type { View } from "./run-views.js";

type IndexRange = [start: number, end: number];
/** `batch` is what the run has stored at the group version `version`. `index` is that of the call. */
type StoredView = { version: number; batch: IndexRange; index: number; unseen: IndexRange[] };

/** The metadata key. A run without a run context has only the view that `ReplacementGuard` infers. */
type ViewKey = "view" | "inferredView";

const RESULT_TYPE = /_(result|output)$/;

/** Returns the ID that relates a call or a request for an approval to its result. */
function getCall(item: AgentInputItem): { id: string; isResult: boolean } | undefined {
  if ("callId" in item && item.callId)
    return { id: item.callId, isResult: RESULT_TYPE.test(item.type ?? "") };
  if (item.type !== "hosted_tool_call") return undefined;
  const { type, id = item.id, approval_request_id: requestId } = item.providerData ?? {};
  if (item.name === "mcp_approval_response") return { id: requestId, isResult: true };
  return [type, item.name].includes("mcp_approval_request") ? { id, isResult: false } : undefined;
}

/** Returns the IDs of the calls without a result in `items`, and of the results without a call. */
export function findUnpairedIds(items: AgentInputItem[]) {
  const [pendingIds, resumedIds] = [new Set<string>(), new Set<string>()];
  for (const call of items.map(getCall)) {
    if (call?.isResult === false) pendingIds.add(call.id);
    else if (call && !pendingIds.delete(call.id)) resumedIds.add(call.id);
  }
  return { pendingIds, resumedIds };
}

function isCallOf(item: EncodedItem, ids: Set<string>): boolean {
  const call = getCall(decodeItem(item));
  return call?.isResult === false && ids.has(call.id);
}

/** Returns whether the run that has made the calls `resumedIds` has seen every item of `tail`. */
export function coversHistory(tail: Tail, resumedIds: Set<string>): boolean {
  const view = restoreView(tail, resumedIds, "inferredView") ?? restoreView(tail, resumedIds);
  return view?.items.length === tail.objects.length;
}

/** Items that one commit stores again have one version, which would hide changes from their views. */
export function detachViews(items: EncodedItem[]): EncodedItem[] {
  return items.map(({ data, metadata: { view, inferredView, ...metadata } }) => ({
    data,
    metadata,
  }));
}

/** Adds the view to the pending calls of `items`, which are stored from the index `start` on. */
export function attachView(
  items: EncodedItem[],
  pendingIds: Set<string>,
  { version, start, unseenItems }: { version: number; start: number; unseenItems: Tail["objects"] },
  key: ViewKey = "view",
): EncodedItem[] {
  const unseen: IndexRange[] = [];
  for (const index of unseenItems.map(({ name }) => parseIndex(name))) {
    const last = unseen.at(-1);
    if (last?.[1] === index) last[1]++;
    else unseen.push([index, index + 1]);
  }
  const batch: IndexRange = [start, start + items.length];
  return items.map((item, offset) => {
    if (!isCallOf(item, pendingIds)) return item;
    const view: StoredView = { version, batch, index: start + offset, unseen };
    return { data: item.data, metadata: { ...item.metadata, [key]: JSON.stringify(view) } };
  });
}

/** Returns the view of the run that has made the calls, unless any of its items has changed. */
export function restoreView(
  { objects }: Tail,
  resumedIds: Set<string>,
  key: ViewKey = "view",
): View | undefined {
  const call = objects.findLast((object) => isCallOf(object, resumedIds));
  if (!call?.metadata[key]) return undefined;
  const { version, batch, index, unseen }: StoredView = JSON.parse(call.metadata[key]);
  const [start, end] = batch;
  const isUnchanged =
    objects[index] === call &&
    objects[end - 1]?.version === call.version &&
    (objects[start - 1]?.version ?? 0) <= version;
  if (!isUnchanged) return undefined;
  const seen = objects
    .slice(0, end)
    .filter((_, position) => !unseen.some(([from, to]) => from <= position && position < to));
  // An earlier resumption may have stored the results of other calls of the batch.
  const { pendingIds } = findUnpairedIds(objects.slice(start, end).map(decodeItem));
  const results = objects.slice(end).filter((object) => {
    const result = getCall(decodeItem(object));
    return result?.isResult && pendingIds.delete(result.id);
  });
  return { start: 0, items: [...seen, ...results].map(({ name, version }) => ({ name, version })) };
}
