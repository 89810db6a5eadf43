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

`turn --groups 3000 --rate 2000 --warmup 25s --duration 12s`, one run each, with `COMMIT_SWITCHES` of the commit "Add switches that measure
variants of the attachment write", but before the corrections below and with raft-engine. No run had an error or a wrong answer.
**The machine had a load average of about 200.** Its delays increase batching, so the times prove nothing, and the bytes are too low.

| Variant | KiB that the servers write for a turn | Commit p50 ms | Recall p50 ms |
|---|---|---|---|
| 363c8d7d | 100; 91 in an earlier run | 6.1; 15.2 | 1.5; 2.9 |
| Attached | 86 | 54.7 | 23.4 |
| `merge`: small trace records share the segment of the state | 76 | 4.9 | 1.9 |
| `merge,overlap`: also three overwrites in flight | 87 | 15.3 | 6.2 |
| `nopad`: no zeros | 74 | 11.1 | 4.1 |

No switch is kept. Without `merge`, a turn makes two parallel writes on each holder; with it, each trace record needs a compaction.

## Mistakes

- **Hedges multiplied the copies on slow disks.** A leader now hedges an attachment only after its own write, and attaches nothing
  while its writes take 0.5 s. A write of 1 s moves to the log, because a backlog otherwise stalled the shard.
- A read that was suspended between its plan and its fetch lost the copy of an overwritten payload. The plan now has the local location.
- The counter of unlocated bytes took the size from the bytes in the row, which an attached payload lacks.

## What is verified

These runs precede the core quorum, the own log, search and the last commit. With the first three, the code and the scenarios compile, but have not run.

| Check | Result |
|---|---|
| Seeds 7100000 to 7100299; after the corrections, 7200000 to 7200299 | All pass. |
| All scenarios but the 16 of `planted_bugs::random` | 663 of 673 pass. Eight of the others pass after the corrections and [test changes](../bugs/replaced-tests-commit.md); only 34 scenarios were repeated. |
| `queue_on_all_disks_does_not_multiply_the_copies` | Fails with 3.70 copies, where the limit is 3.6. The last commit is meant to fix it, and has not run. |
| `node_with_packet_loss_is_evicted_and_returns` | Fails at its own seed, because a leader changes after 5 s. It passes at eight other offsets. The cause is unknown. |
| Seven new planted bugs | `attached_commits` catches each. |

## What remains

1. Run clippy, all scenarios, `planted_bugs::random`, the unit, cluster and Python tests, chaos at saturation, and a real upgrade and rollback.
   The unit tests of the changed crates have never run. Neither has a power loss with real files.
2. Check search over attached payloads, and a log without space on the own log.
3. Measure 300 and 2,000 turns/s and saturation on an idle machine, with the bytes between nodes. Then decide `merge`, `overlap`, the padding,
   and `MAX_PROPOSED_BYTES`, which may send part of a saturated load through two rounds.
4. After an accepted loss, `copy_to_child` gives a child the unlocated rows of an outdated parent, but not its copies. The child records
   those payloads as lost even if the node has them. Share the pins and copies with the child. This is from reading; it has no test.
5. With one loss more than the guarantee, up to 1.5 s of commits are now only on their three holders, where inline bytes were on five nodes.
6. `recover_pins` and `replica/attachments.rs` have no unit tests, although the model's journal counts on them. No planted bug covers
   `pin-until-logged`, `log-copy-retention` or `erasure-after-writes`.
7. Closing a reused segment truncates up to 38 MB in one request, which stalls other syncs. Shrink it in steps.
8. `is_inline`, `InlinePayload`, `inline_bytes` and the two modules `inline_payloads` now mean *unlocated*. Rename them, and mark
   [the earlier design](one-round-commit.md) as replaced.
