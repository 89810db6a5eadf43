# Write times and export format 4 at d93b8714 (commit abfa0fcc)

The report of a model tester. Paths are under `crates/`. The cause was read in the code, and the control agrees with it.

## SEARCH-40 | wrong answer | A write time is corrected without the answer of the only correct node, so documents stay misdated although that node never stopped

- **Promise:** S8. clocks.md lets a write time stay wrong only if "all nodes that were reachable restart or pause". A rest of SEARCH-10.
- **Trigger:** combined faults. Two nodes are down. The machines of two others pause for 10 s before some commits, and for 4 s after them, as for two snapshots of their host. NTP then sets their wall clocks.
  The fifth node is correct, and runs throughout. If it is partitioned for 8 s at that time, all 48 documents stay 10 s early, and `written_after` misses them. With `--no-partition` it is always
  reachable, and 4 to 36 documents stayed wrong in 3 of 5 runs. With the partition it showed in 3 of 3, and the control, which omits only the second pause, passed twice. With `--restart` (110 s), the two
  nodes restart in place of the second pause, and the partition lasts 45 s: all 48 stayed wrong in 2 of 2 runs, and its control passed. By the code, the error is the length of the first pause, which has no limit.
- **Cause:** `fetch_corrected_times` (tiermem-migration/src/write_times.rs:109) stops asking once each time has any converted value, even one that confirms no reading. A pause stops the monotonic clock without a new epoch, so a
  paused node returns such a value. The correct node has not answered, or has answered `Unavailable`, because `convert_monotonic_times` (tiermem-member/src/cluster_time/mod.rs:191) reuses a disputed round of under 1 s.
  The plurality of the wrong clocks then decides for good. `min_correction_us` does not help, because the time of a paused machine never precedes the last agreement.
  With `--restart`, no node returns a value, and line 108 gives up after 10 attempts. That needs a fix of its own.
- **95fe88a6:** It has no correction. The build before abfa0fcc has the bug with the second pause too. It passed `--restart` twice, probably because a restarted node there also converted
  readings of the 15 s before its start, so that case is a narrow regression.
- **Fix to try:** keep asking while a node has not answered and no converted value confirms a reading of that time. Leave such a range unresolved until that node answers, is declared lost or is removed,
  in place of the limit of 10 attempts. Let `convert_monotonic_times` take a new round before it refuses.
- Script: consensus/correction_ignores_late_correct_node (deterministic; a race with `--no-partition`)

## Are the changed tests as strict?

Yes, with one gap in a unit test. The Rust tests were only read.

| Test | Judgment |
|---|---|
| `write_time_is_corrected_after_all_nodes_of_the_dispute_have_restarted` | Stricter. It has the same steps and check, and must now pass. |
| `..._of_a_long_dispute_have_restarted` | It has the same expected panic, and keeps the open case. The passing test needs clocks that jump back. With paused machines, the wrong time never precedes the last agreement, so the open case needs no long dispute. |
| `correction_follows_the_corrected_times_and_then_the_plurality` | Stricter. The new bound excludes no value of the five earlier cases, and a sixth is added. |
| `damaged_export_is_refused_before_any_write` | Equal. 5 is now the first unknown version. |
| `only_times_of_a_dispute_without_a_later_jump_are_found`, deleted | **Slightly weaker.** It checked that a conversion after a jump returns nothing. `jump_or_restart_starts_a_new_epoch` checks only that the epoch changes. No test of this commit asserts that `convert_monotonic_times` rejects another epoch. |
| `tiermem-search/src/tests.rs`, `fuzzing.rs`, `estimate.rs` | Equal. They only set new arguments and fields. |
| `search/mixed_releases_refuse_hiragana_search`, new | It shows its bug (1 of 1). At d93b8714 it is not in `bugs.toml`: it needs entries under `[remainders]` and `[releases]`. |

The commit changes no existing script. The scenario of SEARCH-31 keeps the correct node reachable and pauses no machine, so it cannot show SEARCH-40.

## What held

The load average was about 100 on 32 cores. The first runs used this server with the Python client of the previous build.

- **The scripts** of SEARCH-31, SEARCH-32 and EXPORT-24 pass (once each).
- **Write times against a model,** with two clocks an hour ahead, and in a second run an hour behind: 7,272 documents, with commits that mix `write_time_us` and cluster times, overwrites, skipped `if_absent` puts,
  range deletions, values of over 1 MiB, and a split during the dispute. Hits, time filters and reads of search fields were right after the dispute, in the archive, after a restart of all nodes and after a restore.
  Text scores did not change. On the previous build, the same checker found 3,177 wrong times.
- **Exports:** One during the dispute fails and names the clocks. It resumes afterwards, with version 4, which 95fe88a6 refuses. The export of an imported copy has version 3, and 95fe88a6 imports it with the right times.
  So does this command line into a cluster of 95fe88a6. Exports of that cluster by both command lines import correctly into this build.
- **Upgrade, rollback, second upgrade and `finalize`** (one run), with searchable commits at each step and four disputes: no commit failed, no node exited, and exports at version 6 imported with the other command line.
  In the two disputes with one wrong clock in which nodes of 95fe88a6 ran, 7 and 16 of 24 documents stayed off by half the error. That fits SEARCH-10 on old leaders, but the leaders were not recorded.
  With only new nodes, none was wrong.

## Outdated documents at d93b8714

- CHANGELOG.md says to set `format_version = 3`, which is refused for a corrected time. It does not say that an export fails during a dispute, or that 95fe88a6 refuses version 4.
- The known issues still list SEARCH-31, SEARCH-32 and EXPORT-24, the earlier scope of SEARCH-10, and "No test" for SEARCH-24.

## Leads

All were only read.

- A machine whose monotonic clock catches up after a pause of under 15 s keeps its epoch, and so confirms its own wrong time. Two such nodes outvote the correct one.
- `merge_readings` adopts the readings of the commit that applies last. Those of a long streamed put can be from an earlier epoch, and then replace readings that could still be converted.
- All pages of a shard share the 10 attempts, so later pages get only one.
- Corrections that an earlier unreleased build of version 7 has stored no longer apply, because its documents lack the new flag. No release is affected.
- Not tried: a mixed cluster with f5579644, over five nodes, and the limit of 256 ranges.
