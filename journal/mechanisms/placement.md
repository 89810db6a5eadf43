# Mechanisms of placement and migration

These are the internal rules and thresholds behind [the manual's page](../../docs/reference/placement.md).

Each shard leader decides where the groups of its shard belong, and moves them while clients read
and write. `tiermem-placement` makes the decisions, and `tiermem-migration` does the I/O.

*Relief* or *space relief* is the eviction of data from a full NVMe tier, and *rent* is the cost of storage.

## The location of a warm copy

The warm copy is on the shard's preferred leader, where reads arrive. Other members take it while that
node is unavailable, is 80% full, or has less than 0.8 times their mean free space. After a leadership has
moved, the warm copies follow in the background, starting after `cluster.balance_interval`.

## The example of the cost model

The 10 MB are 0.01 GB. Fresh is three copies at $0.08: $0.0024. Cold is $0.00023 of rent, plus 0.6 of
a 16 MiB PUT at $5 a million over 12 months, which is $0.00000025. Warm adds one NVMe copy, $0.0008,
and hot adds $0.025 of DRAM to warm. The p99 of cold is that of the archive, plus 21 ms for the first
MiB at 50 MB/s. Cold thus saves $0.0008 a month, the price of 2,000 GETs. With an archive p99 of 5 ms,
cold has a p99 of 26 ms, and is chosen at 30 days too.

The archive p99 is measured. A leader without other GETs [reads one byte](archive.md#requests-of-a-node) of a pack,
which costs $0.12 a month for each node, and at most $1.04. The p99 is 200 ms until it is measured. That takes 250 GETs and at least 100 s.
A higher value is adopted at once. One that is a fifth lower, or crosses 29 ms or 979 ms, is adopted after ten minutes. It is rounded up by at most 16%, and a new
leader keeps it. An archive with a p99 under 29 ms takes groups before `recall_window` ends. Data returns once the archive misses its
target. An archive over 979 ms takes only data with a slower target, but past `recall_window` no data with a target from 1 s on leaves it.

## The placement loop

Every group has a due time in an index on disk. The leader evaluates a group when it is
due, and either migrates it or stores its next due time. A group stays due until its work is
done, so a new leader resumes without a handover. After a change of `[policy]` or `[prices]`, each
leader scans its groups once to recompute their due times.

A shard with little traffic collects its uploads: after a burst of 16, it writes one pack under 8 MiB in each
twelfth of `upload_delay`, which is 30 minutes by default. Moves, pins, overdue imports and space relief never wait for that.

A read does not wait for its touch to be stored. A touch is stored only if the stored one is older
than a minute (or `recall_window / 64`, if shorter), or if the group is held or in the archive.

A touch promotes a group, or [a part of a large one](../../docs/reference/placement.md#aging-within-a-group), from the archive to NVMe, and then to DRAM. The promotion reuses the bytes
that the read fetched and keeps the archive copy, so the next demotion uploads nothing. DRAM gets
states, vectors, blobs up to 16 KiB and the newest 16 KiB of trace records, at most 4 MiB a group.
Other payloads enter DRAM when they are read or written, except blobs over 64 KiB. Once the tier is
three quarters full, a growing group loses the payloads that it no longer uses, such as old trace records.

`move` returns after the cutover and holds the tier until the next touch. A new leader loads the groups
that are held in DRAM. An eviction for capacity turns such a hold into one on NVMe, which may end when
that tier is 95% full. A move to DRAM loads the newest payloads, up to a fifth of `dram.capacity`.

## Idle times of payloads

A read is stored for a payload only if its stored time is older than `recall_window / 32`, about two days. Its demotion waits that much
longer and is rounded up to half of that, so by default a part sinks 62 to 65 days after its last use. Only a payload
that is read after that first interval stores anything. An evaluation reads the payloads that are due, whatever the size of the
group; a change of the policy or of the group's target, a prefetch and a repair scan the group once.

A change of the target of a namespace or a kind reaches 128 groups in its own log entry, and the others in the background.

## Reads from the archive

Neighboring payloads share a GET of up to 16 MiB, and a large value takes parallel GETs of 4 MiB.
Concurrent readers and the promotion share a GET, also after it has ended, while one of them still has
its bytes. A slow GET of a client is [hedged](archive.md#requests-of-a-node).

A read of a warm payload also goes to the archive if its holder fails, has been silent for 300 ms, or
has not answered after 2 s plus 10 ms for each MB. If that holder [has stalled](slow-nodes.md#stalled-holders), it goes there after 100 ms.

## TTL stamps

A commit or a change of the TTL only marks the group as *unstamped*, and such a group does not expire. Up to five times a second, the leader reads the clocks of a quorum
and commits that time, the *stamp*, as the start for all groups that were marked before.

Reads and commits never check a TTL. Five times a second, the leader proposes the deletion of the
expired groups with their versions, and the shard deletes those whose version and TTL still match.
A commit that precedes that entry keeps the whole group; one that follows creates a new group. A
group therefore stays readable until shortly after its TTL, or while its shard has no leader. The TTL of a
namespace also waits while the [first shard](../../docs/internals/architecture.md#splits) of that namespace has none.
The deletion follows the [cluster time](../../docs/operations/clocks.md). `time_scale` does not affect it, and two wrong clocks cannot make it early.

The [TTL of an object](../design/object-ttls.md) uses the same stamps. Its expiry entry names no object, and deletes the first due ones of an index.

## Damping

| Rule | Effect |
|---|---|
| Separate thresholds | A group leaves the archive only while its idle time is under 31/32 of the demotion threshold |
| NVMe residency | After it returns from an automatic demotion, a group stays for 1 day of aging time. Each further reversal doubles that, up to 16 days. So it crosses at most twice a day. A promoted part stays for the current residency of its group, and keeps the group on NVMe as long |
| NVMe admission | A promotion that would take NVMe beyond 70%, with the running ones, needs two touches that are between a minute and `recall_window` apart. So a scan cannot start space relief. One that would take it beyond 80% waits |
| NVMe probation | A group or part that one touch has promoted is on probation until it is used again, at least a minute later. Relief evicts it before all other data, so a scan evicts only itself. It then stays in the archive until a day after its promotion. This is part of NVMe admission |
| DRAM probation | A group is on probation until it is used again, at least a second after it entered. Such groups are evicted first while they exceed a quarter of `dram.capacity` |
| DRAM residency | Each return to DRAM within a day doubles the time for which the group stays even if idle |
| DRAM move budget | A group enters and leaves DRAM at most 24 times a day. Beyond that it is served from NVMe, with the payloads that it reads still cached. The budget is replicated, so elections do not renew it |

Explicit moves and targets are exempt, and the return from an explicit move is no reversal.

Promotions fill at most 80% of NVMe, and relief spares the groups that have returned unless they and
the pinned groups alone exceed 90%. If their own commits take the tier to 95%, relief demotes some of
them instead of refusing all commits. Such a group moves three times that day, and stays in the
archive until a day after its last return. An imported group can also move three times on the day of its
import: to the archive, back by a scan, and out again from probation.

## Migration steps

Demotion, promotion, repair, drain and compaction are the same steps with different target copies.
One attempt carries up to 512 groups or 16 MiB, or one larger group. Groups that only need a read-back run in the order of their packs, in up to 24 attempts of a shard.

1. **Begin.** An entry gives the groups a new epoch, which fences earlier attempts.
2. **Copy.** The payloads as of one version go into a pack, each group contiguous, or into segments.
   A demotion to the archive also reads back the archive copies of warm payloads. It replaces a
   corrupt or unreadable one from the local copy; if it cannot, the group stays on NVMe.
3. **Catch up.** At most two rounds copy what was committed meanwhile. A demotion skips states and
   vectors, which the writer is likely to replace again. Skipped and later payloads keep their three
   local copies, so writers neither pause nor delay the cutover.
4. **Cut over.** One entry adds the new locations, sets the tier and drops the old copies. A group
   with 1,024 payloads or 48 MiB to copy stages its new locations in earlier entries. Up to ten of
   those steps overlap, with 64 MiB in transfer.
5. **Release.** Later entries drop the remaining old copies of a large group.

An attempt can be abandoned at any step. A touch before the cutover turns a demotion into an upload
that keeps a local copy. A group that would be spread over two packs or more for each 16 MiB is
repacked as it goes cold; no payload is repacked twice. A part is not repacked.

| Priority | Work | Needs the archive |
|---|---|---|
| 1 | Repair and drain | No |
| 2 | Explicit move | Depends on the tier |
| 3 | Promotion, and rebuilding the local copy of a warm payload | Reads |
| 4 | Segment compaction | No |
| 5 | Space relief | Writes fresh payloads, reads warm ones |
| 6 | Upload and demotion | Writes fresh payloads, reads warm ones |
| 7 | Pack compaction | Reads and writes |

The first three fence a less urgent attempt on the same group; the others wait. Each kind has its own
loop. After a failed upload, automatic uploads pause for a quarter of the time for which they have failed, from 0.2 s to 8 s.

The [limiter](archive.md#requests-of-a-node) of each archive service slows down all but moves and promotions while that service is congested.

## Repair

Copies are replaced if their file is damaged, or if their node is down for
`cluster.failure_timeout`, lost, draining or no longer a member. Each shard first copies its fresh payloads from
the other holders. All its members then rebuild the lost warm copies from the archive, in the order of their packs, and these later move to the leader. While a node is only unresponsive, the leader reads its copies itself, in large ranges and below the reads of clients. A
payload in a damaged pack gets three local copies and is uploaded again. Damage in a pack is
found by the [scrub](../../docs/reference/guarantees.md#scrub), by a read, or by the demotion of a warm payload in it.
A fresh payload with a single readable copy gets a second one first, once its other holders have not answered for a sixth of that timeout.
Only such a copy, or that of a damaged file, may [fill a node beyond 90%](../../docs/operations/repairs.md#limits-of-a-repair).
Warm copies are rebuilt first for the groups that were used in the last day, and then in the last week. A read or a commit meanwhile
rebuilds those of the first 128 groups of its namespace at once.
A repair that cannot succeed is retried after 1 s, doubling up to 5 minutes, and at once when the damage or the holders change.

## Deletion rule

Pack names include the epoch and the boot of their writer, so none is reused. Only an open attempt
can add a reference to its packs. A pack is deleted when the committed state shows that its attempt
is closed and that no payload refers to it. Neither fact can change again, so a deposed leader or a
late DELETE cannot remove live data.

Each upload is recorded in the shard, so the packs of failed attempts are found without a listing. A shard
lists its packs once when it is new or upgraded, and then only in the budgeted scrub, every
`scrub.metadata_interval`.

Sparse packs are rewritten, sparsest first, while the rent for their
garbage exceeds 5% of the rent for the shard's live payloads and the saving exceeds the requests.

## Utilization

Utilization is the mean over a shard's holders, or that of the third emptiest if it is higher. Relief
evicts data only by the *remaining* utilization: what would be left after compaction and after the upload
of all fresh payloads. So garbage sends no group to the archive. Neither does a backfill: data that is due for the archive gets no warm copy,
and while it passes through, only existing warm copies count as remaining.
