# Sessions that destroy no item

## Problem

The OpenAI Agents SDK compacts a session class of the application with a clear and an append. Those calls equal a user's reset, so the adapters read call stacks and the heap to tell them apart.
Each round of fixes added losses, and a minified bundle lost a whole history in a crash between the two calls.

## Design

A removal destroys nothing, so the adapters need not know who calls. They decide from arguments: the context of the run, the SDK's hooks and the items.
[The mechanisms](../mechanisms/openai-agents.md) have the rules. Only the chosen options were built, except where the table says otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| Where do removed items stay? | Under their names, with a TTL. No payload is written, and all released data opens unchanged. | A copy in `removed/VERSION` needs space. A trace for each generation needs a put for each pop, and a conversion of old sessions. |
| What makes an item removed? | A marker or its TTL. | The TTL alone fails before cluster version 8, and beyond the 10,000 operations of a commit. The marker alone is refused at the quota, and can expire before its items. |
| How does a read skip them? | Markers are in the log, so a backward read ends at one. | A separate list of ranges costs each read a second round trip. |
| What does a restore undo? | All removals, or the newest N. It removes nothing. | Only the newest: a wrong key pops a history in many calls. Only all: that revives an intended clear. |
| How is the input read of a TypeScript run recognized? | By the next write. | By the span of the SDK (built): with tracing disabled, a nested run's read has the same span as its caller's check. |
| `replace_items` through an `EncryptedSession` | Refused unless the newest stored item is unencrypted, or the caller passes `allow_plaintext`. | Refusing in an empty session only if that class is loaded (built) decided from the state of the process, and left ADAPTER-132 open. A function instead of the method breaks every caller. |

## What it gives up

- Through a wrapper without the context, a compaction removes a concurrent turn and can repeat a cleared history, as in the SDK's own sessions. The turn is restorable for a day.
- No argument of the Python hook names the response of a compaction by `response_id`, so the session [assumes that of its latest run](../bugs/adapter-181-compaction-of-a-response-removes-later-turns.md). A model's compaction item inside an `EncryptedSession` is unchecked, because it is encrypted.
- A cleared session leaves an empty group until `purge_items`.
- If a resumed Python run omits a compaction item, and that append then has an unknown outcome, the SDK refuses to resume again.

Closed: ADAPTER-86, ADAPTER-92, ADAPTER-132, JS-65, JS-66, JS-71, JS-72 and JS-75. Narrowed: JS-62 and JS-67, which no longer occurs through a wrapper.

## Cost on 300 nodes

No request goes to the control group or to an archive service. A removal is one read and one commit, and its items cost the [stamps and expiries](object-ttls.md#cost-on-300-nodes) of their TTLs.
A failed removal is not repeated by the adapter, except after a conflict, which draws on the budget of 100 attempts.

## Checks

Random turns, compactions and concurrent calls through seven kinds of class in each language equal those of `SQLiteSession` and `MemorySession`. In TypeScript that also runs as a minified bundle,
and a restore then yields exactly all items that were ever added. A model of removals, restores and purges runs with and without TTLs.

## Measurements

Python, five local nodes of a build without LTO, with their files in memory, on a busy machine, in one run. The figures are medians in ms. The earlier design was not measured.

| Items | Sessions | Read all | Append | Pop | Clear | Read after the clear | Restore | Purge |
|---|---|---|---|---|---|---|---|---|
| 20 of 1 kB | 30 | 1.2 | 2.4 | 2.4 | 2.7 | 1.1 | 2.5 | 3.6 |
| 1,000 of 1 kB | 10 | 19 | 4.5 | 3.1 | 14 | 2.2 | 15 | 12 |
| 10,000 of 1 kB | 3 | 242 | 6.3 | 3.6 | 102 | 2.3 | 254 | 213 |
| 8 of 1 MiB | 5 | 15 | 9.8 | 8.3 | 3.4 | 9.1 | 4.1 | 4.0 |

The first page of a read transfers up to 64 removed items, which shows in the last row.
