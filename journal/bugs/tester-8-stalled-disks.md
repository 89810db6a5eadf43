# Test of the early apply, and of reads past stalled holders

A model tester read the changes, and ran a development build as separate processes on a heavily loaded machine.

## Finds

| ID | Subject | State |
|---|---|---|
| [SERVER-42](server-42-early-rows-omit-restored-rows.md) | Early rows were wrong while the index had a part of their commands. | Fixed |
| [SERVER-43](server-43-two-hedges-in-one-commit.md) | Two hedges in sequence, which a raised bound had hidden | Fixed |
| [SERVER-41](server-41-synchronous-index-reads-and-logging.md) | An uncached index block on a stalled disk blocks the node. | Open, and now reproduced |

## What held

Each node had an ext4 on a device with a volatile write cache. One or two devices stalled for 0.3 to 3 s at a time. Half of the stalls were combined with a kill of that node or of another, or with a
power cut of the stalled nodes, of two more, or of all. Splits, backups and erasure ran meanwhile. These runs precede the fixes.

| Run | Stalls | Acknowledged commits | Violations |
|---|---|---|---|
| Five new nodes, also with exports, moves and TTLs | 18 | 3,521 | 0 |
| Three new nodes, whose disks stalled, beside two of acfe92bb | 18 | 5,946 | 0 |
| Three zones, with joins, drains and a final restore, and no erasure under faults | 12 | 6,853 | 0 |

In a further run, 24 threads overwrote, deleted, moved and read two groups, while each fsync of one node in turn took 150 ms. All 4,002 results of `stat` were possible, and no node failed the comparison of
early and stored outcomes. No metric counts early commands, so the number in these runs is unknown.

## Commands other than commits

An early command is committed and on three disks, like any other. An effect on the archive, on a backup or on another node is therefore as safe as before, provided that the early rows are exact.
What differs is the state to which this node restarts. By reading:

| Consumer | Why it holds |
|---|---|
| Deletion of segments | The candidates come from the stored rows, and each needs a committed release. |
| Pins of attachments, truncation of the log, snapshots for peers, repairs of rows | They use the stored state. |
| Erasure | It takes its floor from the early state, and waits until the log is truncated beyond it. That needs a flushed index. |
| Backups | The key log gets the keys of both applies. |
| Compaction | It learns of dropped payloads only from the second apply, which costs a scan. |

Deletions of packs, expiry, migrations, placement and search pages read the early rows of the leader. They were covered by that argument and by the histories, and not traced line by line.

## Changed tests

- `leader_with_a_stalled_log_passes_its_role_to_a_voter_that_writes` is stricter than before. It keeps its checks, requires the first commit within the old term, and bounds the transfer to 5 s.
- `stalls_of_a_leader_or_a_follower_delay_no_turn` was weakened to 80 ms. It requires 50 ms again.

## Not checked

An accepted loss or a restore during a stall, stalls by blkio limits, and the latency targets on real processes. The two fixes ran only in the simulation.

## Leads

- `model early-apply` has no rows, and the random simulation does not compare the early rows with those of a follower at the same index. That comparison would have found SERVER-42.
