# An independent check of the guarantees

The other checks come from one code base, `tiermem-verify`, so a misreading of the contract could
sit in both the system and its checker. `python/checks` was written from the documents and the
public Python package alone. It found no wrong answer and no lost write, and five gaps in the docs.

## Method

Seven client processes run against a `tiermem up` cluster. Five share 36 groups of up to 122 names,
with timeouts from 50 ms to 10 s, so unknown outcomes are frequent. One moves private groups, and one
streams values of 1 to 70 MiB. Aging is accelerated, so groups also migrate by themselves. Every
payload derives from a unique token.

Every unknown outcome of a commit is retried by request ID until it is definite; one that stays
unknown on a healthy cluster is a violation. The checker then searches for a linearization of each
group against a sequential model, and compares each response in full. The acknowledged versions
order most commits, so the search branches only on deletions.

## Promises

| Promise | Check |
|---|---|
| P1: acknowledged writes survive two failures and migrations | All reads, and a final read of every group. Pairs of nodes are emptied in sequence at the first healthy status, while a full archive cannot hide a missed repair |
| P2, P4: groups are linearizable, and a read sees one version | The search, over reads of several objects and traces, `stat`, downloads and `tiermem get` |
| P3: traces are ordered and dense | Whole, tail and by-offset reads; `first_offsets` |
| P5: a full tier refuses explicitly and recovers by itself | A full archive with 64 MiB of NVMe; a tmpfs for each node, filled on two or all nodes. Reads and deletes must work while the tiers are full |
| P6: an old or empty node does not vote or answer | Two lagging and two rolled-back or empty nodes run while the current one is paused |
| `Conflict`, `TierFull` and `Unavailable` mean no effect | The model omits the commit. A conflict needs a moment at which a condition was false |
| A request ID applies once and returns the first result | Retries, and repetition of finished commits across faults |
| Versions increase and are not reused after a deletion | The search follows version order |
| Conditions, put-if-absent, range deletes, byte ranges, cursors, kinds, metadata | The model |
| Listings and namespace deletion | Each is projected onto every group that it concerns |
| A move holds until the next touch | `stat` after the move, after a read with `touch=False`, and much later |
| Shards serve with two nodes or the archive down | A commit in five namespaces during the fault, with a timeout of 60 s |
| The cluster recovers from a power cut, corruption, `drain` and `declare-lost` | A healthy status within 120 s, and no node that exited |

Checked once by a script that is not kept: the limits on names, records and operations; an expired
request ID; a listing of 2,100 groups; a cold read while the archive is down; corrupt `identity` and
`peers` files.

## Runs

Dev profile, 5 to 11 nodes, on a shared 32-core machine with a load average from 70 to 380. The check
grew during these runs. Five of them (seed 9, all scenarios but `membership`) used the server of
commit 7e8d8ea, and the others that of c323e5c.

| Scenario | Runs | Faults | Calls checked |
|---|---|---|---|
| `crash`: kill -9 of one, two or all nodes, SIGSTOP, a killed or faulty archive | 4 | 42 | 28,765 |
| `loss`: emptied and rolled-back directories | 9 | 101 | 147,669 |
| `corruption`: overwritten and truncated segments, indexes and logs | 5 | 45 | 34,527 |
| `membership`: drains and lost nodes | 2 | 9 | 4,975 |
| `tier-full` | 5 | 33 | 32,195 |
| `disk-full` | 4 | 38 | 57,050 |

The records hold 92,523 acknowledged commits, 12,790 refused ones, 14,406 that were resolved by
request ID, 6,282 repeated ones and 11,278 moves. One more run never started, because a port was taken.

After each passing run, the checker must reject 14 mutated copies of the record, such as a missing
object, a stale read, a reordered trace and an applied commit marked as refused. It rejected all of
them in all 27 passing runs.

## The two runs that failed

Both had seed 2. In both the check demanded more than `docs/reference/placement.md` states, so the check was
changed, and both seeds pass since. Neither change affects a scenario without a full tier.

- **`disk-full`: eight holds on NVMe ended without a touch.** Each spanned a period in which all
  filesystems were full, and relief ignores holds above 95%. The check now exempts a hold on NVMe that
  overlaps a full period, which in `tier-full` is the whole run. The description of `move` had
  omitted this exception.
- **`tier-full`: a commit of 100 bytes got `TIER_FULL` with two nodes down.** The node's tier was
  full, probably of the segments of a refused upload that was larger than `nvme.capacity`. A separate
  test showed that effect: after a refused upload of 150 MiB into 64 MiB, another namespace was refused
  for 4.4 s with two nodes down, and not at all with five up. The check now accepts `TIER_FULL` in the
  two full scenarios if a commit succeeds within 120 s, while the nodes are still down.

A second reader, who wrote neither change, accepts both: the first follows the documented rule for
tiers that are 95% full, and the second still fails if space does not return.

## Gaps in the documents, now closed

- A hold on NVMe can end without a touch, as above.
- A group whose last object was deleted still exists. The first draft of the model guessed otherwise.
- A different commit with a used request ID returns the first result and writes nothing, even on
  another group of the namespace. An error would be safer, but needs a digest of each request.
- `delete_namespace` raises `OutcomeUnknownError` with an ID that Python cannot pass back.
- A node with a corrupt `identity` file does not start.

The two about request IDs were then fixed in the code: an ID counts for one group, and Python's
`delete_namespace` accepts one.

## Not checked

- Network cuts, clock skew, failed fsyncs and the loss of unsynced writes: kill -9 keeps the page cache.
- Corruption under a running node, damaged packs, a real S3 service, `--accept-data-loss`.
- A start on a full filesystem, and any full filesystem other than tmpfs.
- The cost model, damping, latency targets and holds in DRAM.
- `AsyncClient`, plain gRPC, writes from the command line, and objects over 70 MiB.
- That a namespace is deleted atomically, and that `list_namespaces` omits a deleted one before the
  final read.
- Narrow races: the clients made only about 40 to 170 calls a second.

## Repeated after the fixes

All six scenarios ran again with seed 77 against a release build of commit 501355e: 60,669 calls and no
violation. `tier-full` was started twice, because a parallel run had taken its port the first time.

## Second check: splits, tenants, erasure and shared streams

A reader who wrote none of the new code extended the check and read the riskiest parts. No run had a
wrong answer or a lost write. The reading found three gaps in erasure, and a run found one in the docs.

### New promises

| Promise | Check |
|---|---|
| P1 to P6 hold across a split, also inside a namespace | Three splits at a time, while two or all nodes are killed, two are emptied, or one is drained; two disks roll back to before the splits |
| A listing continues across shards; a namespace deletion is complete when it returns | The namespace that is deleted, and three others, span shards |
| Joins and drains lose nothing | A join with a kill, and a join with a drain and splits |
| An idle shard fails over, and its deposed leader answers no stale read | Two nodes are paused after 6 s without calls. They resume together with the clients, after newer commits and another 6 s |
| Calls that share a stream keep their own outcome | 300 threads share one client and send in bursts. This load is in every scenario |
| A commit that an overloaded node sheds has no effect | Four clients queue 1,200 commits at a paused leader. 320 commits in two runs ended as overloaded |
| Equal names of two tenants never meet | A second tenant writes the same 64 groups, and has its own linearization |
| After `erase`, no file has the name or the bytes of a deleted group, and other data is intact | A group with copies on NVMe and in the archive is erased under load while two nodes are killed. The same search must find it before |

### Runs

Dev profile, on a shared 32-core machine with a load average from 20 to 160. Each run rejected all 14
mutated records.

| Server | Scenario | Seed | Faults | Calls checked | Violations |
|---|---|---|---|---|---|
| 201d15f | `elastic` | 1 | 8 | 71,724 | 0 |
| 201d15f | `elastic`, two rounds | 2 | 16 | 247,516 | 0 |
| 201d15f | `crash` | 1 | 7 | 38,859 | 0 |
| 201d15f | `loss` | 2 | 5 | 74,899 | 0 |
| 201d15f | `tier-full` | 2 | 3 | 12,356 | 0 |
| 201d15f | `membership` | 3 | 3 | 14,690 | 0 |
| 201d15f | `corruption` | 3 | 5 | 26,704 | 0 |
| e72958f, with the fixes below | `elastic` | 4 | 8 | 79,398 | 0 |
| e72958f | `crash`, with a flood that shed no call | 4 | 8 | 42,887 | 0 |
| e72958f | The present flood alone | 5 | 3 | 14,349 | 0 |
| 7324b27 | `elastic` | 6 | 8 | 76,047 | 0 |
| 7324b27 | `crash` | 6 | 8 | 45,704 | 0 |
| 7324b27 | `loss` | 6 | 5 | 69,240 | 0 |
| 7324b27 | `elastic`, two rounds in 3.5 minutes | 7 | 16 | 173,818 | 0 |

The first attempt at seed 1 stopped at its own control: it searched for the plain name of a group,
but keys have each byte raised by one. Seed 2 needed an operator, as the last finding describes.

### Findings

| Finding | Evidence | Action |
|---|---|---|
| A child shard confirmed an erasure while its parent still uploaded a pack from before the split. The pack had live groups of the parent, so nothing deleted it, and no later pass looked for that group. | Reading; then a scenario with a PUT of 4.9 s | The child waits for those migrations of its ancestors. |
| The cursor of the due-time index kept the key of a deleted group. That of the expiry index has the same code. | The same scenario, with a PUT of 200 ms | Each pass advances both. |
| The row table of the index kept deleted keys and overwritten values in memory until a partition was full. | Reading; then a unit test | A purge drops them. |
| `erase` waits for a node that was drained and stopped, until it is declared lost. The steps of a drain omitted that. | Seed 2 waited for about 150 s, until `declare-lost` was run by hand | The wait is right, since that disk may have the bytes. The docs and the check now include the command. |

With the first fix, the scenario still failed in 13 of 17 seeds. In exactly those, the balancer moved
the leader of the parent during the PUT, which then completed without a sender. That is the documented
limit for late uploads: `erase` can return before the sweep for orphans deletes such a pack. The
scenario now delays the report of the split, and passes all 17; without the fix, seed 0 still fails.
The limit remains. 300 random seeds of the simulation pass with the fixes.

### Read without a finding

| Code | Question | Answer |
|---|---|---|
| `pipeline.rs` of the client | Can an applied commit be reported as having no effect? | No. Only a response, the refusal of the stream, a failed connection or a call still waiting for the window is definite. Any other end of the stream loses its error detail and counts as no reply. |
| `copy_batch.rs` | Can a commit get the locations of another? | No. Writes and replies are appended under one lock, and a failure precedes every proposal. |
| Splits and the deletion rule | Can one half delete a file of the other? | No. A release counts only if its range equals that in the holder's map, and the check of a pack walks the range of the oldest ancestor by the ends that the replies name. |
| Idle groups | Does a read depend on ticks? | No. There is no lease. |
| The row table | Can a flush omit a deletion, or an eviction expose an old row? | No. The sealed snapshot pins its versions, and a row is evicted only if every reader finds it in its tables. This relies on `create` being used for absent keys only, which holds for both callers. |

### Not checked

- The shares of tenants under overload, and a call that times out while it waits in the client.
- Quotas, revocation, TLS, automatic splits, export and import, and the erasure deadline without `erase`.
- `disk-full` with the new load, and everything that the first check lists as not checked.

## Third check: separate machines

The reader wrote none of the code. The server was a release build of 323a804. No run had a wrong
answer. **In one of two runs, full redundancy did not return by itself**; see the findings.

### Method

Seven nodes ran on virtual machines of 2 cores, the archive on one of 1 core, and all clients on one
of 4 cores, with TLS and `failure_timeout = "15s"`. The clients were those of `python/checks`,
`tiermem-verify record`, and further threads for the promises below. A shard was split every 11 s.

The faults, in 230 s: a power loss, which drops unsynced writes, of one node, of two, and of all with
the archive; cuts of 2 against 5 and 3 against 4 nodes, and between two pairs only; one-way cuts from
two nodes, to two nodes, to the clients and from the archive; a pause; two nodes isolated until they
were replaced; and two destroyed machines. Clients still reached the leaders that were cut off, except in the isolation.

### Promises, and the first run

| Promise | Evidence | Verdict |
|---|---|---|
| P1 to P4 and P6; conditions, listings, holds | 221,666 calls, with 117,746 acknowledged commits and a final read of 361 groups; 14 of 14 mutated records rejected. `record`: 30,446 commits and 29,273 reads | Holds |
| A retry applies once | 604 commits resolved by request ID, and 888 repeated | Holds |
| A refusal has no effect | 8,337 conflicts, 357 unavailable, 416 over a quota, 80 with a revoked token | Holds |
| Tenants are separate; a revocation is immediate and durable | Two tenants with equal names; 80 tokens refused at once and at the end | Holds |
| A group is whole until its TTL, and then stays absent | 164 groups with a renewal, with 0.25 s allowed for clock skew | Holds |
| An exported group is one version; an import equals it | 1,036 exported groups in the linearization; one namespace imported | Holds |
| After `erase`, no file has the name or the bytes | Each machine searched its files every 3 s. Two erasures, each found on four machines before; they took 43 and 220 s, and the second waited for `declare-lost` | Holds |
| Failover without a client error | 40 probes, none failed. The slowest commit took under 0.7 s for most faults, 1.3 s after a one-way cut, and 2.2 s during the repair | No error; "within a second" was missed once |
| Redundancy returns without an operator | Healthy 29 s after the destruction, and 3 s after the restart from the power cut | Holds in this run only |

### Findings

**The archive client can keep an archive overloaded.** The second run had eight overlapping
erasures. The archive ended with 20,000 open connections and 40,000 log lines, and nodes had up to 2,600
connections each. Requests failed after 5 s. Three shards still awaited repair 180 s after the destruction, and
almost a minute after the clients had stopped. No erasure had ended. After a restart of the archive, the cluster was healthy within
8 s. The 235,640 calls of `python/checks` and a final read of 285 groups of the default tenant had no violation; the other
records of that run were not checked. The probable cause: nothing bounds the
connections of a node or the handshakes of the archive, and each stalled request opens more, so the one
core spends its time on handshakes that their clients have abandoned. The first run showed three such episodes, which ended by themselves.

**`token list` can omit a token that was just created**: three times in the second run, during cuts.

Reading 340612a, 24ab432, 21ff533, 9d4e807, dc57bbf and 589996c found no wrong answer. Since
24ab432, a truncated segment lists too few groups, so its holder can delete it without the release of a
shard that has no replica there. Such a file already counts as a lost copy.

### Not checked

Full tiers (P5), wiped and rolled-back disks, corruption, drains and the erasure deadline, on separate
machines; clock skew; rate limits; the framework adapters.

## Fourth check: after the last fixes

Another reader, who wrote none of the code or of the checker, repeated the third check against a release build of
7e6097b. **No run had a wrong answer or a lost write, and redundancy always returned by itself.** `erase` can return
minutes after the data is gone; see the findings. Each run was made once, and none was discarded.

### Separate machines

The machines, the faults and the clients were those of the run that had failed, with its eight overlapping erasures and its
archive on one core. The only addition was a count of the archive's sockets each second.

| Promise | Seed 3 | Seed 4 | Verdict |
|---|---|---|---|
| P1 to P4 and P6; conditions, listings, holds: calls, acknowledged commits, groups in the final read | 240,883; 128,224; 375 | 234,546; 125,437; 379 | Holds |
| The same by `record`: commits and reads, of which none failed | 32,219; 30,626 | 31,737; 30,028 | Holds |
| The checker can fail: mutated records rejected | 14 of 14 | 14 of 14 | |
| A retry applies once: resolved by request ID, repeated | 561; 998 | 519; 944 | Holds |
| A refusal has no effect: conflicts, unavailable, over a quota | 8,533; 291; 494 | 8,147; 360; 478 | Holds |
| A revocation is immediate and durable: tokens | 87 | 84 | Holds |
| A group is whole until its TTL, and then stays absent: groups | 180 | 178 | Holds |
| An exported group is one version, and an import equals its export: exported groups | 1,169 | 1,103 | Holds |
| Splits succeed during the faults | 25 of 25 | 24 of 24 | Holds |
| After `erase`, no file has the name or the bytes: erasures, each found on four or six machines before | 8 | 8 | Holds |
| Failover without a client error: commits of the probes, of which none failed | 46,974 | 46,420 | Holds |
| The slowest of them at the start of a fault, and later in one, apart from the power cut of all | 1.1 s; 1.6 s | 1.0 s; 1.7 s | "Within a second" is missed |
| Healthy without an operator: after the destruction, after the restart from the power cut | 19 s; 4 s | 28 s; 3 s | Holds |
| The archive stays available: most TCP sockets, failed handshakes, logged errors | 2,126; 1,498; 0 | 3,260; 3,444; 0 | Holds |

The archive stayed far below its limit of 20,000 file descriptors. So these runs show that it is no longer driven there, but not
that it recovers from that limit; only a unit test covers the failed open.

### One machine

`python/checks/run.py`, two scenarios at a time on a virtual machine of 8 cores, with a load average of up to 22. Each run rejected all
14 mutated records.

| Scenario | Seeds | Faults | Calls checked | Commits refused with `TIER_FULL` | Violations |
|---|---|---|---|---|---|
| `loss` | 81 to 83 | 15 | 227,670 | 0 | 0 |
| `corruption` | 81 to 83 | 15 | 99,503 | 0 | 0 |
| `membership` | 81 to 83 | 9 | 53,602 | 0 | 0 |
| `tier-full` | 81 to 83 | 9 | 51,994 | 9,756 | 0 |
| `disk-full` | 81 to 83 | 12 | 112,771 | 1,720 | 0 |
| `elastic` | 81, 82 | 16 | 253,176 | 0 | 0 |
| `crash` | 81 | 8 | 39,362 | 0 | 0 |

### Findings

**`erase` also waits for later deletions.** The markers of each erasure were last found 8 to 65 s after its deletion, on the
six machines that survived. But the calls took 162 to 309 s, and all eight returned within 2 s of each other, about 30 s after the
clients had stopped and `declare-lost` had run. The first had been running for four minutes when the two machines were destroyed.
`poll_node` compares a shard's `archive_count` with its current `forced_count`, and every forced pass of any node raises that to
the current number of deletions. Another `erase` starts such a pass, and so does a restarted node, which has forgotten the token. While
deletions continue and passes start faster than all shards finish, no call returns. That errs on the safe side, and is not fixed;
`docs/operations/erasure.md` now states it. A fix would keep the count of each shard for each token.

**A call can take over a second when nodes fail.** The probes time a whole commit on busy machines, not an election. The two slowest began 5 s
into a one-way cut and a pause; their cause was not examined. `docs/operations` no longer promises a second.

**`token list` omitted a new token** three times. It reads the map of the node that answers. `docs/reference/cli.md` now says so.

### What the checker does not decide

The search for a linearization, the model and the mutations were read without a finding. The driver for separate machines is weaker in these points:

- It counts, but does not fail on, a quota that is not enforced, a failed split, token command or export, and a revoked token that an unhealthy cluster
  accepts. The counts were read instead: no split failed, each run resumed one export, and no revoked token was accepted. Each quota of 100 KiB admitted at most 114,000 bytes.
- It does not check that `list_namespaces` omits a deleted namespace. `run.py` does.
- The mutations test the linearization only. The control of the erasure check is that the markers are found before; the TTL check has none.

### Not checked

Clock skew, failed fsyncs and damaged packs; the erasure deadline without `erase`; rate limits;
pins, latency targets and prefetch; zones, address changes and a planned restart; `--accept-data-loss`; the framework adapters; a real S3 service.
Full tiers, lost disks, corruption and drains ran on one machine only.

## Fifth check: overlapping erasures

A third reader, who wrote none of the code or of the checker, repeated the run on separate machines against a release build of af0a71a,
which lets each `erase` call keep its own counts. **No run had a wrong answer or a lost write, and no `erase` returned early. But
`erase` still takes minutes while shards split under load**, for a second reason; see the findings.

### Method and counts

Seed 5 had the machines, the faults and the clients of the fourth check, unchanged. Its erasures were as slow as before, and its faults hid
the reason. Seed 6 was therefore added as a diagnosis: the same clients and a split every 11 s, but no fault until two machines were destroyed
after 168 s. Each run was made once, and none was discarded. No surviving server logged an error.

| Promise | Seed 5 | Seed 6 | Verdict |
|---|---|---|---|
| P1 to P4 and P6; conditions, listings, holds: calls, acknowledged commits, groups in the final read | 241,819; 128,185; 384 | 198,805; 105,587; 356 | Holds |
| The same by `record`: commits, of which none failed; reads; reads that timed out after 10 s | 30,890; 29,693; 1 | 27,703; 26,717; 4 | Holds |
| The checker can fail: mutated records rejected | 14 of 14 | 14 of 14 | |
| A retry applies once: resolved by request ID, repeated | 652; 995 | 514; 852 | Holds |
| A refusal has no effect: conflicts, unavailable, over a quota | 9,137; 328; 504 | 7,696; 4; 401 | Holds |
| A revocation is immediate and durable: tokens | 87 | 84 | Holds |
| A group is whole until its TTL, and then stays absent: groups | 180 | 149 | Holds |
| An exported group is one version, and an import equals its export: exported groups | 1,093 | 865 | Holds |
| Splits succeed | 25 of 25 | 21 of 21 | Holds |
| After `erase`, no file has the name or the bytes: erasures, each found on four or six machines before | 8 | 11 | Holds |
| Failover without a client error: commits of the probes, of which none failed; the slowest, apart from the power cut of all | 46,677; 1.9 s | 38,658; 0.8 s | Holds |
| Healthy without an operator after the destruction | 44 s | 62 s | Holds; earlier runs took 19 to 29 s |

| Erasures | Duration of the call | Markers last found after |
|---|---|---|
| Seeds 3 and 4, before the fix | 162 to 309 s | 8 to 65 s |
| Seed 5: all eight returned together, 21 s after `declare-lost` and the end of the load | 155 to 299 s | 10 to 92 s |
| Seed 6, the first three, which overlapped while deletions continued | 22 to 31 s | 8 to 14 s |
| Seed 6, the next five, which began 18 to 98 s before the destruction | 99 to 178 s | 9 to 11 s |
| Seed 6, the last three, which began after it | 60 to 88 s | 42 to 85 s |

Only three calls returned under load, so only those test whether a call can return too early. The others returned long after their data was gone, or after the load had ended.

### Findings

**The fix works for the shards that a call has seen.** From 54 to 102 s of seed 5, the progress of the first call named five shards, and four of them had been
created by splits since its start. In seed 3, it named most shards again after each later call. A restarted node still forgets its calls, and a new
replica or a new child shard gives a call the count of that moment.

**A child shard can wait for migrations until the load ends.** In seed 6, without a fault, shard 21 reported `waits for running migrations`
from 81 to 126 s. It did so again from 135 to 246 s, and shard 24 from 115 to 236 s; the load ended at 231 s. The probable cause, from reading only:
`has_ancestor_attempt` compares the oldest uploading epoch of *every* lower shard of the family with the `split_counter` of this shard.
Each shard advances its own counter, so a relative with a lower one makes even its new uploads look older than the split. The
child then needs a poll in which none of those relatives uploads. That errs on the safe side, is older than af0a71a, and is not fixed. The passes for `erasure.deadline` use the same wait.

**The slower repair and the reads that timed out were not examined.** Both runs used shared virtual machines.

### Reading af0a71a

| Question | Answer |
|---|---|
| Can the kept count omit a deletion from before the call? | No. It is read after a forced pass that began after the call. That pass applies its second `Synchronize` on every replica of the node after the collection, so the count includes the deletions that are recorded again. `finished_pass` is read before the snapshots. |
| A split | The child inherits the whole record, and has its own entry in the call. A later count is only higher. |
| A restart, or a token that timed out | The node forgets the call, and runs a new pass. |
| A new leader | The counts are replicated, and only the end of a pass over the archive is recorded. |
| A moved replica | One that arrives after the pass with an old snapshot can keep a count that is too low. The other members keep the right one, and the call waits for every node. |

The scenarios on one machine were not repeated, and the fourth check's list of what was not checked still applies.

## Sixth check: the new data path and cluster time

The reader wrote none of the code. The server was a release build of 147d0cb, which has lazy voters, reads confirmed
by client nonces, asynchronous segment writes, cluster time, request digests and archive claims. **No run had a wrong answer
or a lost write, and every shard recovered without an operator.** `status` can overstate an outage; see the findings.

### Method

Eleven virtual machines ran with TLS and `failure_timeout = "15s"`: seven nodes of 3 cores, the archive on 2 cores, the writing
clients on 8, and two readers of 2 cores each. The partitions between nodes put the two readers on different sides. Their calls join the
linearization with intervals widened by 0.1 s at each end, because their clocks differ from that of the writers.

The clients were those of `python/checks` without the second tenant, `tiermem-verify record`, and a driver that is not kept. It added
new clients with one seed, idle clients with old routes, values that are never overwritten, reused request IDs, and groups with a TTL.

| Run | Faults |
|---|---|
| Seed 1, 325 s | Power loss, which drops unsynced writes, of one node, of two, and of all with the archive. Two paused nodes. Cuts of 2 against 5 and 3 against 4, and three one-way cuts. A link of 300 ms, 20 Mbit/s and 2% loss, overlapping with a disk of 40 operations/s and a power loss. Two clocks 400 days ahead, with a power loss of all; then one of them 400 days behind, with a cut. Two destroyed machines. |
| Seed 2, 165 s | Two power losses of all, with two disks rolled back after the second. Two wiped disks. Twelve splits during those faults. A power loss of the archive for 10 s. All filesystems full for 14 s. Two nodes cut off until they were replaced. |

Each run was made once, and none was discarded. Both had also run on an earlier build, with 527,003 calls and no violation.

### Promises

| Promise and evidence | Seed 1 | Seed 2 | Verdict |
|---|---|---|---|
| P1: acknowledged commits; groups in the final read | 157,155; 2,596 | 74,889; 5,743 | Holds |
| P2 and P3; conditions, listings, holds: calls; those of the two readers | 367,003; 72,420 | 200,917; 37,993 | Holds |
| P2 for the first read of a new client: answered reads | 13,658 | 8,778 | Holds |
| P4: explicit moves, besides automatic migrations; those to the archive | 2,334; 703 | 1,166; 323 | Holds |
| P5: commits refused with `TIER_FULL`, none with an effect | 0 | 12,273 | Holds |
| P6: rolled-back and wiped disks, judged by the answers only | 0 | 4 | Holds |
| The same by `record`: answered commits; reads | 45,375; 43,131 | 21,989; 22,873 | Holds |
| Failover without a client error: failed commits and reads of `record`, with a timeout of 10 s | 0 | Only `TIER_FULL`, and one cold read while the archive was down | Holds |
| A retry applies once: resolved by request ID; repeated | 664; 2,805 | 293; 1,303 | Holds |
| Other content with a used request ID is refused and has no effect | 1,732 | 775 | Holds |
| A refusal has no effect: conflicts; unavailable | 2,580; 146 | 1,293; 11 | Holds |
| No TTL ends early, and no expired group returns: groups that expired; that had to survive | 734; 253 | 349; 105 | Holds |
| No TTL ends late: groups read over 2 s after their TTL | 5, all due during a power loss of all, and at most 4.2 s late | 0 | Holds |
| Restarts and rollbacks leave no foreign claim: claims at the end | Its own | Its own | Holds |
| Healthy without an operator: after a restart of all; after the destruction | 3 s; 18 s | 4 s | Holds |
| The checker can fail: tampered records rejected | 17 of 17 | 17 of 17 | |

The tampered records are the 14 mutations, a stale answer to a separate reader, an early expiry and a returned group. No server logged an error.

### Findings

**`status` can report an outage of all shards while they serve.** With two of seven nodes cut off from their peers, but not from the command,
it alternated between "degraded" and "no quorum, so reads and commits fail" for every shard. The probable cause is that a cut-off node
answers with its own view. `record` had no failed call in those periods. This is not fixed.

**Three overlapping faults cost 95% of the commit rate.** With the slow link alone, `record` kept its 150 commits/s. It made 17 to 53 once a disk was
capped too, and 6 to 9 while a third node was down. None failed, and the rate returned when the link did. The capped disk alone, afterwards, cost nothing visible.

**Warnings about the archive outlasted its outage by 33 s.**

### Not checked

- Torn blocks and the loss of unsynced direct writes: these machines keep `O_DIRECT` writes across a power loss, so a missing fsync after one may go unnoticed.
- A read of a separate reader that is stale by less than 0.1 s. The calls on the machine of the writers have no such margin.
- The byte limits of queues: at about 1,400 calls/s, nothing was overloaded on purpose.
- A copy of a cluster with a second claim, wrong clocks at `init` or on clients, and the upgrade from format 3.
- Tenants, quotas, erasure, export, drains, corruption, failed fsyncs, the adapters and a real S3 service. The scenarios on one machine were not repeated.

## Seventh check: commits in one round, parts, trims and backups

The reader wrote none of the code. The server was an optimized build of 82f9740. **No call had a wrong answer, no write was lost,
and every shard recovered without an operator. Six of nine erasures were not confirmed in time**; see the findings.

### Method

Eleven virtual machines of 4 cores ran with TLS: seven nodes, the archive, two for the clients of `python/checks` with a tenant each, and one for
`tiermem-verify record`, splits, erasures and TTLs. The Python model now has trims. A driver that is not kept added values that are never
overwritten, on both sides of the inline limit, and active groups whose old parts age and are read again. The Python client was an earlier build of that day.

The settings made every background task run all the time: `time_scale = 1000000`, two warm copies, a `failure_timeout` and a `backup.max_age` of 15 s,
a retention of 5 s and a restart hold of 2 s. The nodes counted at least 49,000 migrations and 6,700 DELETE requests.

The faults, in 385 s:

- Power loss of one node, of two, and of the archive.
- Power loss of all nodes, twice: two disks were rolled back after the first, and two wiped after the second. The nodes lose power
  one by one, so all were first cut off from each other. That keeps the last inline payloads from being written back.
- Cuts of 2 against 5 and 3 against 4, a one-way cut, and two paused nodes.
- A link of 200 ms, 20 Mbit/s and 2% loss, overlapping with a disk of 40 operations/s and a power loss.
- All filesystems full for about 14 s, and two destroyed machines, which were not replaced.

After the final read, 16 writers ran for 32 s. The five remaining nodes then lost power and their disks, and `tiermem restore` ran on them.
The run was made once. A rehearsal of 270 s on an earlier build had 267,000 calls and no violation.

### Promises

| Promise | Evidence | Verdict |
|---|---|---|
| P1 | 129,060 acknowledged commits; a final read of 1,848 groups | Holds |
| P2 and P3; conditions, listings, holds, separate tenants | 257,470 calls | Holds |
| P4 | 3,519 explicit moves, besides the automatic ones | Holds |
| P5; a refusal has no effect | 1,054 commits with `TIER_FULL`, 3,992 conflicts, 182 unavailable | Holds |
| P6 | Two rolled-back and two wiped disks, judged by the answers only | Holds |
| The same by `record` | 59,600 answered commits and 56,238 reads | Holds |
| Failover without a client error | No read of `record` failed. Ten commits did, on full disks, two with an unknown outcome | Holds |
| A retry applies once | 820 commits resolved by request ID, and 2,005 repeated | Holds |
| A trim keeps offsets and the length, and hides its records at once | 7,456 commits with a trim; 30,885 reads of a trimmed trace | Holds |
| A partly cold group reads as one version | 1,005 of 1,134 `stat` calls found those groups partly cold | Holds |
| A slow node is evicted within about five seconds | `node_slow` 7 s after the scheduled start of the slow link, and of the capped disk | Roughly |
| No TTL ends early, and no expired group returns | 349 groups; two that were due around a power loss of all ended 5 and 7 s late | Holds |
| After `erase`, no file has the name or the bytes, backups included | Three confirmed calls, each found on six machines before | Holds for those three |
| Healthy without an operator | About 3 s after each restart of all, and 18 s after the destruction was first reported | Holds |
| A restore has each group at one version, and lacks only writes within `backup.max_age` | It took 6 s. 1,848 idle groups equal their final read, and 75 active ones a prefix of their commits. The oldest lost commit was 11.1 s old | Holds |
| The checker can fail | 15 mutations, an early expiry, a returned group and a restored group without one object | 18 of 18 rejected |

No server logged an error or exited by itself.

### Findings

**`erase` was slow to confirm.** Three calls returned after 83 to 172 s. The other six reached their `--max-wait` 45 s after the end of the load and
31 s after `declare-lost`, the oldest after 280 s. All six waited for the pack erasure of shard 1, which still reported new steps. Their markers had left
all files within 35 s. `docs/operations/erasure.md` allows minutes under load, but whether these calls would have ended was not observed. In the rehearsal, all six returned, after 53 to 170 s.

**`archive_read_failing` appeared twice for 10 s while the archive was healthy.** A GET of a pack failed eight times with `Received non-partial response when range
requested`, 11 and about 30 s after a power loss. The probable cause is a range GET of a pack that an empty tombstone has replaced. That is neither confirmed nor fixed.

**Backups were overdue for up to 27 s on a healthy cluster.** A limit of 15 s leaves 5 s for a backup. `status` warned, as documented.

**An idle node called itself overloaded.** A read of a missing pack ended with a rejection for its deadline, which hid the real cause. f4fa770 addresses that.

### Variations on one machine

These followed the documents, on builds of the hour before 82f9740.

| Variation | Result |
|---|---|
| A released original of format 3 restarts twice and erases beside a new copy | The copy reads all 8 of its new cold groups. With b42c621 as the copy, it lost 2. |
| That original erases groups that it shares with the copy | The copy loses them and names the packs, as the changelog states. |
| Two nodes of a drill replace those of the original | Both exit. The original keeps its data, and has no write of the drill. |
| A copy overwrites the directories in place, deletes and erases | The original is intact. After `forget`, no pack has data of the drill. |
| A clone deletes, erases, restarts, and tries `backup`, `take-ownership` and `forget` of its source | The three commands are refused, and both clusters keep their data. |
| `restore` on or beside a running source, or with a wrong time or ID | Each is refused with its reason. |
| `restore --at` before a deletion and a split, on seven nodes, with the command and two nodes killed | The repeated command restores that state. |
| The old cluster returns after a restore, and the restored one is then restored again | The old one counts as a copy, and nothing of the new one is lost. |
| `shard repair` of a healthy, the control or an absent shard | Refused |
| `shard repair` with one node down, after a build with a planted bug had stored a wrong garbage queue | The shard resumes, and all 40 groups are intact after a restart. |

### Not checked

- Wrong clocks, corruption, drains, quotas, export, the adapters, a real S3 service, and overload on purpose.
- One warm copy, which is the default, and the default backup intervals.
- Readers on different sides of a cut, and the loss of unsynced direct writes.
