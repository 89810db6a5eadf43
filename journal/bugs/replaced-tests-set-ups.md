# Scripts of fixed bugs whose set-up no longer worked

A run of all scripts of fixed bugs found these. No check, limit or workload has changed.

| Script | Cause | Change |
|---|---|---|
| `quorums/finalize_ends_accepted_loss`, `quorums/rolled_back_survivors_repeat_accepted_loss` | Since the fix of QUORUM-36, their accepted loss is refused: one precedes `upgrade finalize`, and the other the first claim of its cluster. | They pass `--assume-no-other-quorum`, which is true in both. |
| `storage/restart_after_failed_fsync_trusts_page_cache` | It shrinks a tmpfs to its usage, which fails if a node has written in between. | It measures and shrinks again. |

`scrub_replaces_a_truncated_segment` failed once in CI under load, because the segment that it had chosen before a restart no longer existed. The likely cause is a surplus copy on a slow
disk (ATTACHMENTS-2), which the node then deletes. The test now chooses its segment after the restart. Its checks are unchanged.
A model tester found that slightly weaker: it may truncate a surplus copy, whose deletion needs no scrub.
It now also requires `damaged_file_count` of the scrub to rise, which 95fe88a6 did not check. If the truncated file goes without that, it truncates another copy, but never while the previous one exists. It ignores spare files.

`restore_drill_keeps_the_packs_of_the_original` failed once on a saturated disk, with four objects in place of three. One of six further runs there had an empty object with the key of an
earlier upload attempt, and eight runs on a tmpfs passed. Such a tombstone stays by design, so the test no longer counts empty objects. It still requires the deletion of the pack of the copy.
A second model has reviewed that change, and finds it as strict for the purpose of the test. An empty object has no payload, the pack of the copy is not empty and so still counts, and the final reads
without a cache prove that the two remaining packs are those of the original. The test would no longer notice a tombstone in place of a DELETE, which it never claimed to check.
