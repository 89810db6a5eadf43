/**
 * The model input of a resumed run comes from its `RunState`, and not from a read of the session.
 * A call that awaits its approval therefore has the view of its run in its metadata.
 */

import { type AgentInputItem, protocol, type RunContext } from "@openai/agents-core";
import { decodeItem, type EncodedItem, parseIndex, type Tail } from "./history.js";
import { createView, type View } from "./run-views.js";

type IndexRange = [start: number, end: number];
/** `batch` is what the run has stored at the group version `version`. `index` is that of the call. */
type StoredView = { version: number; batch: IndexRange; index: number; unseen: IndexRange[] };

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

/** Adds the view to the pending calls of `items`, which are stored from the index `start` on. */
export function attachView(
  items: EncodedItem[],
  pendingIds: Set<string>,
  { version, start, unseenItems }: { version: number; start: number; unseenItems: Tail["objects"] },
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
    return { data: item.data, metadata: { ...item.metadata, view: JSON.stringify(view) } };
  });
}

/** Returns the view of the run that has made the calls, unless any of its items has changed. */
export function restoreView({ objects }: Tail, resumedIds: Set<string>): View | undefined {
  const call = objects.findLast((object) => isCallOf(object, resumedIds));
  if (!call?.metadata.view) return undefined;
  const { version, batch, index, unseen }: StoredView = JSON.parse(call.metadata.view);
  const [start, end] = batch;
  const selectItems = (from: number, to: number) =>
    objects.filter(({ name }) => from <= parseIndex(name) && parseIndex(name) < to);
  const batchItems = selectItems(start, end);
  const isUnchanged =
    parseIndex(call.name) === index &&
    batchItems.filter((object) => object.version === call.version).length === end - start &&
    (selectItems(0, start).at(-1)?.version ?? 0) <= version;
  if (!isUnchanged) return undefined;
  const seen = selectItems(0, end).filter(
    ({ name }) => !unseen.some(([from, to]) => from <= parseIndex(name) && parseIndex(name) < to),
  );
  // An earlier resumption may have stored the results of other calls of the batch.
  const { pendingIds } = findUnpairedIds(batchItems.map(decodeItem));
  const results = selectItems(end, Infinity).filter((object) => {
    const result = getCall(decodeItem(object));
    return result?.isResult && pendingIds.delete(result.id);
  });
  return { start: 0, items: [...seen, ...results].map(({ name, version }) => ({ name, version })) };
}

/**
 * After a rejection, the runner appends no result before it stores a compaction item. Returns the view
 * of the oldest call that such a run may have resumed, because a later view could hide an unseen item.
 */
export function restorePendingView(
  tail: Tail,
  isCandidate: (callId: string) => boolean,
): View | undefined {
  const items = tail.objects.map(decodeItem);
  const start = Math.max(
    items.findLastIndex(({ type }) => type === "compaction"),
    0,
  );
  const { pendingIds } = findUnpairedIds(items.slice(start));
  // A failed attempt of the same run may have appended the last results.
  const end = items.findLastIndex((item) => !getCall(item)?.isResult) + 1;
  const hasView = (id: string) =>
    tail.objects.some((object) => object.metadata.view && isCallOf(object, new Set([id])));
  const callId = [...findUnpairedIds(items.slice(start, end)).pendingIds].find(
    (id) => isCandidate(id) && (pendingIds.has(id) || hasView(id)),
  );
  if (callId !== undefined) return restoreView(tail, new Set([callId]));
  // If the application encrypts whole items, no call is recognizable, and so none has a view.
  const isEncrypted = items.some(
    (item) => !("role" in item || protocol.ModelItem.safeParse(item).success),
  );
  return isEncrypted ? createView(tail.objects) : undefined;
}

/** Returns whether the application has approved or rejected the call for the run of `runContext`. */
export function hasDecision(runContext: object, callId: string): boolean {
  const { approvals = {} } = (runContext as Partial<RunContext>).toJSON?.() ?? {};
  return Object.values(approvals)
    .flatMap(({ approved, rejected }) => [approved, rejected])
    .some((decision) => (Array.isArray(decision) ? decision.includes(callId) : decision));
}
