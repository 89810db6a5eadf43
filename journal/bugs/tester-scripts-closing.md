# The scripts of all fixed bugs, after the one-round commit and compression

A model tester ran 11 to 18 scripts at a time on 18 shared cores, with release builds. No script of a fixed bug showed a loss or a wrong answer.

| Commit | Load average | Scripts | Passed | Failed | Cases from users of other systems |
|---|---|---|---|---|---|
| ec69b736 | Up to about 180 | 456 | 448 | 8 | 24 of 24 passed |
| 15c30631 | Up to about 400 | 459 | 452 | 7 | 24 of 24 passed |

## Failures on 15c30631

The repeats serve only the diagnosis, and do not replace the first results.

| Bug | Failure | Afterwards |
|---|---|---|
| SPACE-16 | One disk of five stayed full. The script also shows the open SPACE-18, [as it did on f5579644](tester-scripts.md). | It still fails `cargo xtask regressions`. |
| SERVER-13 | At a load of 235, 33 of 40 commits of the other tenant exceeded 8 s. | Passed 6 of 6 at loads of 51 to 112. The cause was not traced. |
| QUORUM-5 | At a load of 363, 4 of 10 reads with a timeout of 2 s were unavailable. The shard had all 10 groups, and a new ID. | Passed 3 of 3 at about 110 |
| QUORUM-54 | At a load of 388, the `declare-lost` of the set-up was refused, because the survivors knew of the join of node-9 but not of its declaration. The script waits a fixed 6 s for the claim that records it. | Passed 3 of 3 at about 100 |
| CLIENT-2, CLIENT-12 | The native module came from `cargo build --workspace`, which enables Tokio's features `parking_lot` and `signal`. | Passed with the module that pip builds |
| QUORUM-21 | The development build that it needs was missing. | Passed with it |

Nine of the ten scripts of open bugs and limits showed theirs. That of SPACE-7 passed in 3 of 3 runs on the two commits, with all 40 commits accepted.
Whether that bug is gone, or the script no longer fills the reserve of the log, was not traced.

## Failures on ec69b736

| Bug | Cause |
|---|---|
| STATUS-7 | A regression, now fixed: concurrent fsyncs made one stall count as several. |
| QUORUM-2, QUORUM-63 | Their set-ups met the new [DISK-15](disk-15-frozen-file-system.md). |
| EXPORT-14 | At a load of 140, one of three exports ended with "stopped responding", and asked to be resumed. The cause was not traced. It passed on 15c30631. |
| ERASE-14 | An error in its [conversion to the shared harness](replaced-tests-scripts.md), now corrected |
| SPACE-16, CLIENT-2, CLIENT-12 | As above |

## Checks of the harness

- With the nodes of f5579644, the converted scripts of BACKUP-36, COPY-8, TIME-24, TIME-25 and QUORUM-68 showed their bugs.
  That of TIME-26 passed, and the set-up of TIME-27 failed. All seven used the current Python package, which has a part of the fixes of the clock.
- A marker in a compressible value was in 4 files according to `find_files`, and in none of them as plain bytes. After `erase`, it was in no file.

## Follow-up

SPACE-16 failed through [SPACE-18](space-18-compaction-beside-full-disk.md), and EXPORT-14 through [EXPORT-20](export-20-page-planning-blocks-workers.md). [SPACE-7](../attempts/space-7-sudden-full-disk.md) is still open.

`cargo xtask regressions --binary PATH` passed 7 selected scripts with the release build of c8bf7d13, among them CLIENT-2, CLIENT-12 and QUORUM-21.
With both fixes, it passed 39 more, ten at a time. Thirty of those were a random sample, and took a mean of 37 s (standard error 6 s) at a load average of about 75.
The 461 scripts therefore take about 290 minutes in sequence.
