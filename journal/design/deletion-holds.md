# Only its time or an operator ends a hold (rule A2)

## Problem

The holds after a start of all nodes and after a loss protect packs and backups that no row names. These inputs ended them early, and each
permitted an irreversible deletion. Five fixes (BACKUP-32, 35, 42, 47, 48) had tuned the guess of whether an archive is "really" full.

| Input | Now |
|---|---|
| One 507 (restart hold), or 90 s of them (loss hold) | The warning `archive_space_held` names the hold and `tiermem erase`. The capacity probes are deleted. |
| The monotonic clock of one node | A hold starts at `latest_us` of the time bounds, and ends when a recent round has `earliest_us` after its end. |
| The time that a restore spent loading | The first control leader records a new start. |
| An unfinished `erase` from before the start, whose `forced_count` a snapshot inherits | Only a running call counts. Found by reading; it has no test of its own. |

`erase` now also ends the restart hold if no deletion is pending, because the garbage in a full archive may be only expired backups.

The rule accepted that a start in the future needs `erase`. `deletion_under_a_provisional_time_is_erased_neither_early_nor_late` then failed: a start
with clocks that were 90 days ahead held erasure for that long. The control leader therefore lowers such a start, in its memory, to the `latest_us` of a new
round. The hold began before that round, so this cannot shorten it.

## The start of the hold of a restore

| Option | Decision |
|---|---|
| Count from the first observation of each control leader | No. Frequent elections would extend the hold without a limit. |
| A new command of version 6 | No. A cluster that is restored from a backup of version 5 runs at that version. |
| Record the hold again with the term sum 2 | Chosen. The plan has the sum 1, and every real loss adds at least 2^20. f5579644 applies the entry with the same effect. |

## Cost

A full archive stays full for up to `backup.retention` or `erasure.restart_hold` without an operator.
Before all nodes are upgraded, a node of f5579644 can still end a hold by its old rules.
