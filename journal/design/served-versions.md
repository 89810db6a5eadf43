# Serving only at cluster versions 7 and 8

## Problem

acfe92bb served at four cluster versions. 61 features had about 130 checks in 88 files, each log write could go to two logs, and each commit
computed two digests. The old paths had open bugs that no fix could reach (TIME-21), and every new feature had to be tested with each of them.

## Who activates version 7

| Option | Dead node | Decision |
|---|---|---|
| The control leader activates it once all nodes have answered, and the shards follow | Needs `declare-lost`, failure detection and registration at version 4, so the old paths would stay | Rejected, not built |
| Each node rewrites the version in its rows before it starts | Replicas would change at different log positions, and apply the same entry differently | Rejected, not built |
| The leader of each Raft group puts `ActivateVersion(7)` before its first proposal | As after any stop of all nodes | Chosen |

The chosen rule reuses the commands that precede the proposals after an accepted loss. It needs no coordination, because no build below 7 can connect.
Its invariant is: **no entry of this build is applied below version 7.** So all code outside the two state machines may assume every feature of 7.
A shard may reach 7 before the map. That equals the state right after `finalize`, because an activation changes only the number in the map.

A cluster still waits for all nodes in practice: after a stop of all nodes, a group has no active voter, and elects a leader only with all voters that are not lost.

Two guards make the invariant visible. The tasks of a leader start only once its shard has applied 7, and clients are refused until the map has it.

## What runs before the activation

`declare-lost` must work without a control leader, so it can meet a map of version 4. It now always uses the two phases and the commit floors.
One check stays for it: below version 6 the archive has no join markers, so their absence proves nothing, and the command demands `--assume-no-other-quorum`.
I deleted that check first, and found the mistake while I wrote the test with a dead node.

An accepted loss of version 4 has no floors. `finalize` used to refuse until those nodes were replaced. Now such nodes count as lost without
acceptance, so their shards wait until the operator repeats the command. That only demands larger quorums than before, and adds no code.

## Old nodes that still run

The handshake refuses the releases before format 7. A node of acfe92bb connects, also if it serves at version 6, and this build would then activate 7
behind the operator's back. So a node with old data asks its stored peers and its seeds first, and exits if one is an older release, or serves below 7.
A node with data of version 7 does not ask: one forgotten old process must not block restarts.

The file `identity` tells formats 3 to 5. It is the same for versions 6 and 7, so there the node opens its index before it asks.
An old node that is paused or cut off goes unnoticed. It is then a partitioned member that never connects again, which Raft tolerates.

## The log

The conversion ran while the node served, with each write in both logs. It is now part of opening the log, with the same completion rule: the last copied
frame completes the chain. A new node no longer creates a log of raft-engine only to convert it.

The reader gives raft-engine copies of the files in memory. That replaces the deferred truncations, the rewriting of cached pages and the waits for descriptors,
which all protected a log that was written again. Its cost is the size of the old files in memory, once: about 128 MiB at their purge threshold.

## What it costs

- No rolling upgrade from version 6 or older, except through acfe92bb.
- A node with old data and a full disk does not start until it has space for one copy of its live entries. The old build served meanwhile.
- A retry across the conversion from version 4 has another digest if its operations are not sorted by name. It is refused, and never applied twice.
- On 300 nodes: one `Describe` from each node to each peer at the first start (twice for formats 3 to 5), with no retry, and one entry for each shard.
  Without a leader nothing is proposed. A leader repeats its proposal at most once a second. The archive gets no request.

## Result

| | acfe92bb | Now |
|---|---|---|
| Calls of `supports(Feature::...)` in `src/` | 112 | 42, of which 9 are new ones of version 8 |
| Features of versions 5 to 7 | 61 | 30 |

The three commits that delete code remove 5,173 lines and add 1,868, with tests and regression scripts. Outside test files, they remove 2,851 and add 979.

Each of these ran once from acfe92bb to a development build, and passed: `tiermem-verify upgrade` (4,527 commits, no error), and a recorded history with
33 faults, a rollback and four restores (13,684 acknowledged commits, no violation). A new node beside four of acfe92bb at version 6 exited, and acfe92bb then reopened its directory.

## What stays, and what no test covers now

- The order of the terms in the statistics of a text search is that of version 6, because acfe92bb sends it. It can go with version 7.
- The clients still check the version of a node before they send search fields, since an old node would drop them.
- The simulation can no longer create a cluster that serves at version 4. The restores of BACKUP-36 therefore use the fixture `release-4`.
- No scenario splits a shard that has inline rows, which only version 5 permits; a test of the state machine does. Their write-back, snapshots, power cuts and reads are tested with entries that the scenario proposes itself.
- No fixture has an unfinished accepted loss of version 4. A scenario stores the same declarations in a cluster of the present version.
- ADAPTER-139 stays open for clusters that an earlier release has repaired at version 5, since that repair left no trace.

## Mistakes

- The first `log-7.bin` lacked the entries that the generator's helpers had applied. Its test failed on entry 17, before the file was committed.
- The node wrote the file `inode` before it asked its peers. The test that compares all files of the directory found that.
