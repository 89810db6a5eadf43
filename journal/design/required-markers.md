# No last local copy is dropped without a recorded marker (rule A1)

From cluster version 8 on, [each service has its own marker](stored-packs.md).

## Problem

The wait for a sequence marker had three exits that permitted the drop: a timeout of 5 s, a 507, and any error in a demotion. Reading the code for
the rule showed three more ways to the same loss:

| Case | Now |
|---|---|
| An advance skips a full service that has just taken the pack. | It is still recorded, so copies of the other services are refused, but its result is the 507. |
| The read-back of a warm pack checked no marker, so an archive that was already refused could vouch for it. | It runs beside a check of the markers, which a node shares for 1 s. |
| An upload that planned to keep a local copy needed no marker, but counted as verified. If the new local copy failed, a repair dropped the last lost one. | Only an upload with `uploads_only_copy` counts. Found by reading; it has no test of its own. |

## One marker for many packs

A node keeps one instant, `marked_time`: a recorded advance has begun after it. A pack needs a marker after its own PUT, and a demotion one after
the latest PUT of its shard, or after the start of the leader. If `marked_time` covers that, there is no call and no request. Otherwise the
control leader answers from its latest successful advance, or runs one for all waiting callers of the cluster. So the markers cost at most one
PUT for each service and advance, and advances are serial. The only new request is the shared check: at most one a second for each node.

| Option | Decision |
|---|---|
| A marker for every upload, also a warm one | No. At low traffic that is one more PUT for each pack. |
| Store the sequence number in the row of each pack | Not now. Old packs could then be demoted without a control quorum, but it needs a new row and an entry after each advance. |
| Require the marker only on the service of the pack | No. Nodes may list the services in different orders, and no row names the service. Hashing fills services evenly, so the others are nearly full too. |
| Delete `outage_start_time`, as the rule proposed | No. It now only refuses. Without it, each retry during an outage would upload a pack that nobody can delete, and each repair would wait 5 s. |

The first form checked the claim before the outage. A move on an unconfirmed boot then waited 5 s in each of its five attempts, and blocked the next
move of that group until its client timed out. A failed confirmation now starts the outage too.

That change sent the retries of a move straight to an advance, also on a wrong archive. When the right archive returned between the PUT of the marker
and its check, the map recorded a marker that the right archive lacked, and refused it. Two existing tests showed that after the first commit. Each caller
now checks the archive before an urgent advance, and so does the control leader after a failed one.

## What remains

- Cluster version 4 has no markers. A control leader of f5579644 still reports an advance that has skipped a full service as a success.
- Warm packs, the age of the shared check and `change_age` were three more ways to a loss. ARCHIVE-40 and ARCHIVE-45 in journal/bugs/ closed them, and every upload now waits for a marker.
