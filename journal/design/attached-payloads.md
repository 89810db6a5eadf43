# Attached payloads: one round and one write of each byte

## Problem

[Inline payloads](one-round-commit.md) were written eight times and crossed the network four times, so above 4 MiB/s a leader
took two rounds instead.

## Options

| Design | Why not |
|---|---|
| The payload in three logs, and a local write-back | Each byte is written twice on each holder. |
| The log and a segment in parallel | Two or three durable writes on each holder, and every crash can tear an entry from its payload. |
| Lazy voters get an entry only after its locations | Every leader would have the bytes. But a hedge would send all unlocated payloads, and snapshots would have to carry them. |
| **The payload and a record of its entry in a segment; the log follows** | Chosen. [The model](one-round-model.md) has its rules. |

The first three were rejected by reasoning, and not built.

## Measurements

The commit "Add switches and counters that measure variants of the commit path" has the variants, and `measure_commit.py`, which runs `turn`.
Five nodes had 8 vCPUs and the one disk of an idle VM. Each figure is one run of 8 to 10 s, and no run had an error or a wrong answer.
A turn commits 17 KiB, so three copies take 50 KiB. *Network* is all bytes between the nodes for each byte that the client sends.

| 2,000 turns/s | Commit p50 ms | Commit p99 ms | Segment writes a turn | Device KiB a turn | Of those, zeros | Network |
|---|---|---|---|---|---|---|
| One write for each lifetime (`nostage`) | 2.48; 2.45 | 6.6; 6.7 | 4.5 | 148; 153 | 58 | 2.28 |
| **Staged trace records** | 1.98; 2.38 | 6.6; 7.3 | 2.6 | 142; 142 | 52 | 2.28 |
| Staged, three overwrites in flight (`overlap`) | 1.87; 2.03 | 5.7; 6.4 | 2.9 | 141; 143 | 52 | 2.30 |
| Staged, no zeros (`nopad`) | 2.79; 2.93 | 6.4; 6.7 | 2.3 | 97; 103 | 0 | 2.29 |
| Staged, no early hedge (`nohedge`) | 2.03 | 6.1 | 2.5 | 134 | 51 | 2.18 |
| PostgreSQL, in the runs of the second row | 2.53; 2.31 | 8.6; 5.6 | | 73; 73 | | |

| 300 turns/s | Commit p50 ms | Commit p99 ms | Segment writes a turn | Network |
|---|---|---|---|---|
| `nostage` | 1.65; 2.03 | 5.2; 6.6 | 5.8 | 2.24 |
| **Staged** | 1.46; 1.92 | 5.4; 6.7 | 3.3 | 2.25 |
| `nopad` | 2.35 | 6.4 | 3.3 | 2.24 |
| PostgreSQL, in the first staged run | 1.62 | 3.9 | | |

In these short runs no segment is reused, so zeros precede nearly every byte. After 35 s at 2,000 turns/s, some are reused:

| Variant | Device KiB a turn | Short-lived; long-lived; compaction; zeros; log | Server CPU us | Commit p50, p99 ms |
|---|---|---|---|---|
| `nostage` | 108 | 45; 19; 13; 19; 5 | 2,491 | 2.89, 37 |
| **Staged** | 101 | 48; 16; 3; 21; 7 | 2,306 | 2.53, 33 |
| Trace records stay beside the state until a compaction (`merge`) | 86 | 49; 8; 7; 1; 9 | 2,448 | 2.42, 10 |

- **Staging is kept.** The trace records fit into the last block of the state, and their second write is dense.
- **`merge` is not kept,** although this run had the fewest bytes. Each trace record then needs three relocations in all five indexes. Most of its
  lead is the supply of reusable files, which one run of 10 s does not establish.
- **`overlap` is not kept.** Its ranges overlap with those of one write in flight. It deserves more runs.
- **The zeros stay.** Without them, the median is above that of PostgreSQL.

### Saturation

| 1,024 clients, before the copy budget | Turns/s | Share in one round | Device KiB a turn | Network |
|---|---|---|---|---|
| Staged | 4,949; 4,715 | 0.84; 0.87 | 97; 97 | 3.6; 3.6 |
| `nostage` | 8,644 | 0.96 | 93 | 3.1 |
| Without `MAX_PROPOSED_BYTES` (`unlimited`) | 4,671 | 0.99 | 98 | 3.8 |
| Also a window of 16 MiB (`wide`) | 9,701; 4,010 | 1.0; 0.82 | 95; 109 | 3.4; 3.6 |
| Also no early hedge | 6,980 | 0.27 | 71 | 2.4 |
| Payloads first (`tworounds`) | 8,408 | 0 | 67 | 2.2 |

**Nearly every attachment went to all four followers.** A commit takes 100 ms there. That exceeds the longest hedge delay, and the preferred
voters rotate every 250 ms; a new one needs all uncommitted attachments. The further copies slow the disks, which causes more of them.
`copy_budget.rs` now limits both causes. Wider limits showed no gain, so a shard with 2 MiB in flight still writes further payloads first.

| Development builds on a shared machine, 3,000 groups | Turns/s | Network |
|---|---|---|
| Without staging and the budget | 5,552; 4,719 | 3.60; 3.64 |
| **With both** | 5,772; 5,034 | 2.23; 2.24 |

## Mistakes

- **Hedges multiplied the copies on slow disks.** A leader now hedges an attachment only after its own write, and attaches nothing
  while its writes take 0.5 s. A write of 1 s moves to the log, because a backlog otherwise stalled the shard.
- A read that was suspended between its plan and its fetch lost the copy of an overwritten payload. The plan now has the local location.
- The counter of unlocated bytes took the size from the bytes in the row, which an attached payload lacks.

## What remains

1. The target of 70 KiB a turn is missed. Without any zeros, compaction or index, the segments and the log take 68 KiB, because a batch takes whole blocks.
   Reusable files appear only after 20 s of load, and irregularly after that.
2. At 300 turns/s, the p99 is above that of PostgreSQL, with and without zeros. The cause is unknown.
3. Measure the throughput at saturation with the copy budget on an idle machine, against payloads first.
4. With one loss more than the guarantee, up to 1.5 s of commits are only on their three holders, where inline bytes were on five nodes.
5. A shard below cluster version 6 takes two rounds. The code for inline rows stays for its stored entries, snapshots and backups.
6. A locator runs one batch of 512 payloads at a time. By calculation, that is near its limit at saturation. Applying one may also block
   an event loop for 3 ms. Smaller batches in a pipeline would solve both.
7. `warm_files_fill_nodes_in_proportion_to_their_capacity` fails at its third seed, by one point. It attaches no payload. Of further seeds, 3 of 23
   fail with this design, and 1 of 27 without. Preferred voters now avoid overfilled nodes; whether that matters is unknown.
8. With 90 ms for each disk operation, 16 writers still cause 3.87 copies (ATTACHMENTS-2). Probably 200 ms without a commit are then normal, and lift
   the budget; that limit should grow with the duration of a write. Multiplying it by the ticks of the latest log write only gave 3.60 copies in place of 3.78, and was dropped.
9. `deadline_is_met_under_writes_deletions_splits_and_restarts` failed with staging at one of four seeds, in the pass over the archive. The shard came from
    two splits within 10 s. It began the pass of its parent again, and a restart then delayed it. A child should resume that pass.
