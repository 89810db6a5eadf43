# Stalled disks

## Problem

A stall of 1 s in every 5, on one disk of five, was never detected, and raised the recall p99 from 4 to 724 ms. It blocked even DRAM hits. The causes:

| Wait | Cause | Now |
|---|---|---|
| A commit for the write of its leader | raft-rs applies only stored entries, and an attachment was hedged only after that write. | Early apply |
| A read for the commit index | The same | Early apply |
| A commit that writes its payloads first | The leader was always a holder, and the budget of hedges lasted for 100 commits. | A lagging leader ranks last. |
| A read of the local copy | Its hedge waited 42 ms, and had a budget of 10 a second ([SERVER-40](../bugs/server-40-constant-read-hedge-delay.md)). | Stalled holders |
| A read of an attached payload | Its plan has only the local location. | The leader asks the members. |
| A read of the only warm copy | The archive was tried after 2 s. | After 100 ms |
| Large HTTP bodies, for a blocking thread | Stalled reads could take all 32, and abandoned ones queued without a bound. | Reads take at most 24. Found by reading; not measured. |
| A commit for a stalled follower | | The hedge and the ranking avoid it. The entry after a hedged copy is hedged at once. |
| Any request, for an index block or for standard error | Both are synchronous on the threads of the requests. | Open ([SERVER-41](../bugs/server-41-synchronous-index-reads-and-logging.md)) |

## Where the early state lives

| Option | Assessment |
|---|---|
| Pass the leadership on after some milliseconds | A transfer empties DRAM, and separates the leader from its warm copies. It stays the remedy after 2 s. |
| Apply to the index, and delay each flush until the log has caught up | It can deadlock. The log waits for a flush after a snapshot or a removal, the first attachment of a boot does too, and a full log is truncated only after one. |
| Keep the changes in memory, and write them to the index later | The stored state would then depend on the new code. |
| **Keep the rows in memory, and apply each entry again once it is stored** | Chosen. The files of a node are exactly those that the earlier code would write. It costs a second apply, only for early entries. |

Only the last option was built. It changes no message and no format, so it needs no cluster version. Builds with debug assertions compare the two outcomes of each command.

**All commands qualify, not only commits.** In a wave, entries of migrations, touches and locations lie between the commits, and the first of them would end the early apply. They are as
safe: each is on three other disks. What a node deletes from its own disk still follows its stored state, so that even after a loss of those three, its rows refer to no deleted segment.

**A lagging leader attaches nothing.** I first planned a fourth copy of each attachment, outside the budget of copies. But the write queue of the stalled disk would have grown with each commit.
Two rounds among three other nodes need no exception, and their entries are small.

## Checks

`model early-apply` has one term, and every mix of commands and barriers. With five entries it has 6,126,920 states, and all properties hold. The one-round model already counted a write as
acknowledged from its commit, with or without the leader.

| `--without` | Counterexample | Planted bug, or scenario |
|---|---|---|
| `own-write-before-count` | An answered entry has two copies. | `leader-counted-before-write` |
| `stop-at-barrier` | A command has another outcome in the index. | `early-apply-past-rejoin`, `early-apply-past-split` |
| `index-after-log` | The flushed index is ahead of the log. | `early_commit_survives_a_crash_of_its_leader_and_the_loss_of_two_followers` |
| `atomic-removal` | An early row hides a later one. | `stale-early-rows`. The simulation has one thread, so it does not check the lock. |
| `rows-outlast-term` | The published state goes back. | `leader_with_a_hung_disk_passes_its_role_on_and_loses_no_early_commit` |
| `stored-flush-position` | The log does not continue the index. | `truncation-through-early-commands` |
| `early-key-log` | An incremental backup lacks a commit. | `unrecorded-early-keys` |
| `budget` | The memory has no bound. | `commits_wait_for_the_disk_once_the_early_commands_have_used_their_memory` |

A third of the seeds stall disks. In 62 seeds, leaders applied entries early in 138 stalls, and 11 of those leaders lost power. The chaos run stalls no disk.

## Measurements

Five nodes on 6 vCPUs of a busy machine, each with its own ext4 on a loop device in memory; 800 turns/s, 200 month-old reads/s and a wave of uploads, with 9 MB of DRAM tier. The archive takes 100 ms.
A cgroup limits one disk to 1 IOPS for the stall. Each row is one run of 20 s, and every answer was verified. Cells are p99 in ms. The new build has no LTO, and predates the limiter of archive
requests and the first 32 samples of the hedge delays.

| Fault | acfe92bb: recall; commit; month-old | Now |
|---|---|---|
| None | 5.8; 9.1; 6.5 | 3.8; 6.1; 3.8 |
| 0.2 s in every 5 | 12; 16; 10 | 5.3; 8.3; 7.3 |
| The slowest request of that run | 192; 209; 205 | 13; 19; 204 |
| **1 s in every 5** | 724; 745; 815 | **4.8; 8.5; 145** |
| The slowest request of that run | 1,051; 1,052; 999 | 30; 33; 239 |
| The same, with two warm copies | | 3.3; 5.9; 4.0 |
| The same, with acfe92bb on three of the other nodes | | 4.4; 7.6; 135 |
| 100 IOPS | 392; 341; 1,250 | 5.0; 7.3; 162 |

The difference in the first row is noise of the machine. The four stalls of 1 s caused 160 GETs, one for each month-old read of that disk.

Each step by itself, with temporary switches in one build, at 1 s in every 5:

| Steps | Recall; commit; month-old |
|---|---|
| None | 771; 669; 767 |
| Early apply alone | 44; 6.4; 750 |
| Stalled holders alone, with the delay that follows the reads | 754; 671; 729 |
| Both, but with the constant delay of 42 ms | 3.3; 5.9; 148 |
| Both | 4.8; 8.5; 145 |

Without the early apply, a read still waits for the commit index, wherever its bytes come from. The delay that follows the reads gains nothing at p99; the slowest recall took 30 ms instead of 46.

Without a fault, the five nodes used 2.57 CPUs with no step, 2.46 with the early apply, and 2.15 with all. Those are single runs, which vary by 20%,
so they exclude only a large rise.

## On 300 nodes

- Nothing goes to the control group, and an undisturbed commit sends no further message.
- A lagging leader sends each entry at once to three followers instead of two. Payloads still have three copies, except those in flight when the stall began.
- A node has at most one probe in flight to each holder. If all holders stall, a read goes to one of them, and only the budget of hedges adds requests.
- A node has at most 64 reads of the archive in flight for stalled holders, and starts none while the limiter reports congestion. They are requests of clients, one for each read.
- Hedges of reads can now reach their budget of 5%, where the constant delay allowed almost none.

## Mistakes

- My first scenarios ended within the stall, so the second apply never ran, and a planted bug passed.
- The simulated index flushed the state at the end of its latency, which hid a truncation beyond the flush. A stalled flush now returns after the log has caught up.
- A stall of a follower right after one of the leader cost commits 72 ms. The leader wrote its payloads first then, and its hedge delay was still near the initial 102 ms.
  Starting from 32 samples gave 56 ms. The rest was two hedges in sequence. I raised the bound of the scenario to 80 ms, which was wrong: it is 50 again ([SERVER-43](../bugs/server-43-two-hedges-in-one-commit.md)).
- Several early commands shared one transaction, whose writes are not valid on top of a part of those commands ([SERVER-42](../bugs/server-42-early-rows-omit-restored-rows.md)).

## Open

- A `Rejoin`, a split or a change of members during a stall delays the later requests of that shard, until the stall ends or for about 2 s.
- Backups and migrations wait for the stalled copy, for up to 3 s.
- A holder that stalls beside another node is found by each reader separately, with one late read.
