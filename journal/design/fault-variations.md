# Variations of the repaired faults

A tester who wrote none of the fixes varied each fault as an operator would. All runs used real processes
of an unoptimized build on one overloaded machine, with five nodes unless stated. Each variation ran once
unless stated. The findings describe the build that was tested, before any repair that they caused.

## Findings

| Variation | Result | Probable cause |
|---|---|---|
| A drill runs on the backup directories. Later, one or two nodes of the original are restored from them. | In 5 of 5 runs, shards stopped serving; at worst 0 of 24 groups were readable. Three runs then wiped the restored nodes. Two still had groups of the drill, one of them had **lost 2 of 16 groups** that only the drill had deleted, and all three counted as copies. | The node has the right IDs and address, but a diverged log, which can win an election. |
| A copy at new addresses keeps the `--join` of its original, of which two nodes are down. The manual forbids this. | `rm` through the endpoints of the copy deleted 8 of 8 groups of the original. Neither side warned of a copy. | The two copied nodes look like moved nodes. |
| The bundled service beyond loopback is named by `archive.endpoint`. | It counted as durable, and 12 of 24 groups were unreadable after the loss of its disk. | The default follows the option, not the service. |
| The three survivors of `declare-lost` restart, two of them 90 days ahead. | All 16 hot groups went to the archive, and `explain` showed 7-day TTLs as due. None expired. After the correction, erasure counted as behind. TTLs that had started 90 days late were repaired after ten minutes, as documented. | The aging clock uses the provisional time. |
| An off-by-one stores a wrong end of the garbage queue. | The replicas halted and kept their files. They halted again on a build without the bug. | A fixed build must also tolerate the stored row. |
| A copy is upgraded and started before its format 3 original is upgraded. | Nothing was lost, but both counted as copies, so `archive forget` was refused and erasure was held. | The original finds only a foreign claim. |

## Repair: provisional time

The first repair selected due groups by the lower bound of the time. Three further scenarios in
`scenarios/clocks.rs` failed on it, and pass now.

| Scenario | Before | Repair |
|---|---|---|
| A group becomes due while two clocks are 90 days ahead | It was evaluated as idle for 90 days, and archived. | The aging clock itself uses the lower bound, which also covers DRAM eviction and `stat`. |
| A write while two clocks are 90 days behind | It was stamped with the origin of the aging clock, and archived after the confirmation. | Writes use the upper bound. They record a TTL start, so the existing pass lowers them if they are in the future. |
| The clocks are corrected | The last erasure pass seemed 90 days old. | The start of a pass under a provisional time stays in memory, on the monotonic clock. |

Reads first used the lower bound, so a group that was read under a late clock still counted as idle for 30 days. They now
use the upper bound, and a `RecordTimeBound` entry makes the existing pass lower a time in the future.

Suspending erasure was rejected, because a provisional time can outlast the deadline. A shard's wait for archive erasure
first stored the median, and the confirmation started that erasure early. Each leader now measures the wait on its monotonic clock,
which it keeps across elections, and stores its start only under a confirmed time. A pack scrub may still start early.

## Repair: halted replicas

A halted replica published the state of a recovering one, so `status` printed "no leader" and five times "catching up",
which both suggest waiting. `ReplicaStatus.is_halted` now excludes it from the quorum. `violated-invariants.md` has the
recovery from a stored wrong row.

## Variations that passed

| Fault | Variations |
|---|---|
| Wrong clocks, with libfaketime | +10 and -20 years at `init`, then two correct nodes down, and a staggered restart. Each of five pairs at +90 days while a third node restarts. A wiped and a joining node at +90 days, then a drain and two failures. Time scales of 1,000,000 and 0, then export, import and restart. Format 3 founded with two clocks at +90 or -90 days, and upgraded with two others at +400 days. |
| Copies | `rsync -a` beside the original, with deletions and `erase` on both, and a restart of the copy after `archive forget`. `tar` to the same path and addresses. `rsync` into the existing directories, and back. `rsync -r` of format 3. Five of seven nodes, with the others declared lost. Two nodes restored from a copy that never ran. |
| Tenant deletion, seven nodes | Six rounds with 15 open streams and 12 writers of commits and overrides, through any node. Two nodes were paused, four rounds requested a split, and one killed all nodes. The new tenant was always empty. |
| Request IDs | 14 small changes of a commit, unary and streamed, were refused, and true retries through each node returned the first result. This held after a split, an erasure and a kill. All 49 pairs of seven calls, and 40 races of five contents with one ID, behaved as documented. |
| Bundled archive beyond loopback | A new cluster with pins and targets. An upgrade with cold data, also with the archive down at first. `archive.durable` set and reset. Each then lost the archive and two nodes, and read 24 of 24 groups. |
| Off-by-one in apply | An object size (seven nodes), a truncated row, and a panic in the control group: no file was discarded, also after a restart, and the correct build resumed. With the bug on one node, the documented rebuild worked. |
| Unsynced files | A first start was killed at each of its first ten `fsync` calls. Where that call was for a file, the file was emptied, zeroed or halved. All 30 restarts ran for 4 s and set nothing aside. These nodes joined no cluster, so no scrub ran. |
| Upgrade | Format 3 was killed during appends, soon after a split and a namespace deletion. The new build was killed 11 times, 10 ms to 2 s after its start. Variants had two lagging nodes, two wiped nodes, or a stopped aging clock. Each append appeared once; cold data, TTLs, tokens and an old export were intact. A rolling upgrade, which is unsupported, refused commits while two or three nodes were new, and lost nothing. |

A stream with the admin role that opens before the deletion of a tenant, and sends its header after the name has been
created again, writes to the new tenant. The same stream with the old tenant's token is refused.

## Retest of the repairs

A second tester repeated the cases with optimized builds, and then ran legitimate operations against the new
guards. The results again precede any repair that they caused. Below, an *unowned* cluster is one that has been moved
or restored without `archive take-ownership`. The procedures of format 3 leave every such cluster in that state.

| Variation | Result | Cause, from reading the code |
|---|---|---|
| An unowned cluster restarts. One node is then restored from a backup that precedes the move by 70 claims, or about six hours. | **The four other nodes exited**, also after a restart, and their errors advised an empty directory. Wiping the restored node recovered all data. The same restore passed after 20 claims, without the move, and after `take-ownership`. | Only 65 claims are inherited, so an earlier claim counts as a later one. |
| A cluster is restored in place, stays unowned and restarts. A drill runs on a newer backup, at new addresses. | **All five nodes of the cluster exited**, with the same advice. | The drill calls its previous addresses, and the history is compared before the sender's address. |
| After a drill, the original moves and takes ownership. One node is restored from the drill, which the manual forbids. | The node did not exit. 1 of 16 groups was lost, and 2 groups of the drill appeared. | Both histories have generation 1. |
| The same restore, after a drill of an unowned cluster. | 2 of 16 groups were lost, and 5 groups of the drill appeared. | A copy of a copy keeps its generation. |
| A copy keeps the `--join` of an unowned original, of which two nodes are down. | `rm` through the copy deleted 8 of 8 groups of the original. | A known copy accepts copied nodes at new addresses. |

These cases passed:

- The earlier findings. One node from a drill exited, at the same or other addresses, and so did two. The copy with the
  original's `--join` deleted nothing. The bundled service at `archive.endpoint` did not count as durable. The original of
  a rehearsed upgrade stayed the owner and erased. A provisional time, 90 days ahead or behind, archived nothing.
- Nodes restored from plain backups, including one of format 3; files rolled back in place; a wiped node; a renamed
  directory at a new address; a change of all addresses with zero, two, three or five copied directories.
- `take-ownership` while one node is down; `erase` after an upgrade in place, from SIGTERM and from SIGKILL.
- `up` on a renamed or copied directory. Erasure in the archive is held until `take-ownership`, and a rename
  alone raises that warning. Another base port is refused, as in format 3.

If four of five nodes start at new addresses, `status` reports one reachable node and suggests `declare-lost` for the
three others that run. Format 3 does the same. Starting the fifth node, or declaring it lost, resumes the cluster.

## Retest of the history IDs

A third tester, who wrote none of the repairs, repeated the cases on an optimized build with history IDs. No run
lost data of the original or returned a wrong answer. One new variation of legitimate operations failed:

| Variation | Result | Cause, from reading the code |
|---|---|---|
| One of six nodes is down while the other five move to new disks and take ownership. They move again, and the sixth starts with them. | In 2 of 2 runs, **all five exited**, also after a restart, and their errors advised an empty directory. Starting the sixth node last recovered the cluster. If only one node moved again, it exited once. The case passed without the second move, and on the build before history IDs. | An unchanged directory of an earlier history counts as the original of each changed one, and one message from it causes the exit. |

A node now exits only after three unchanged peers have contradicted it. The author of that fix repeated this case and two
restores from a drill, which pass; it has had no independent retest. The case is now
`node_that_was_down_during_two_moves_stops_no_other_node`.

These cases passed, once each:

- One or two nodes restored from a drill exited, and the original kept its data. One node did so too after a drill at the
  same addresses, and when the original had moved before or after the drill.
- A copy with the `--join` of its original deleted nothing, whether or not the original was unowned.
- A backup that precedes a move by 70 claims, and a drill on a newer backup, stopped no node.
- The original of a rehearsed upgrade stayed the owner and erased. The copy could not read 2 of 16 groups; the
  changelog warns that format 3 deletes the packs of a copy.
- Up to three nodes restored from plain backups, one also after a move and from format 3; a rollback in place; a wiped node;
  a moved disk; a change of all addresses with zero, two, three or five copied directories.
- `take-ownership` directly after the start, and while a node is down; `erase` after an upgrade in place, from SIGTERM and
  from SIGKILL. A cluster that format 3 had restored holds erasure after the upgrade, and advises `take-ownership`.

Two results are unchanged. A restart of all nodes finds no quorum while a drilled node keeps exiting, until that node is
wiped. With four of five nodes at new addresses, `status` still suggested `declare-lost` for three running nodes; it now asks
them at their announced addresses.

## Not tried

Block-level snapshots, copies of running nodes, real power cuts, an external S3 service, cold data that
exceeds the NVMe tier, adapter data across the upgrade, and new scenarios of the simulation.
