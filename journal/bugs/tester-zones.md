# Independent test: zone outages, planned stops and session deletions

A model tester that wrote none of this code ran a debug build of c1b94ec9, with one later fix of JSON numbers, as separate processes on saturated CPUs.
That build lacks `node can-stop` and `node restart`, so three runs used a development build from before 19842863. Neither has the Raft log of b5962a5a.

## Bugs

The scripts are in `python/regressions`. The three new ones exit with 1, and with 0 under `--control`. In order, the rows became ADAPTER-126 (fixed), QUORUM-78, QUORUM-77 and ADAPTER-127.

| Class | Bug | Script |
|---|---|---|
| loss | ADAPTER-92 remains if a class flushes its deferred writes within its own `pop_item`. The flush replays the clear of a finished compaction, which deletes another writer's item. `check_deletion_call` accepts either deletion method among the callers. Matching the names would not cover a flush within `clear_session`, or replayed pops. | `adapters/flush_within_pop_replays_compaction` |
| hang | The script of QUORUM-57 failed in 1 of 10 runs. After `declare-lost` of one of three halted voters, four calls of `shard repair` ended with "has been repaired, but has not resumed". `status` showed only "no leader" and the lost node. The cause is unknown, and the node logs were not kept. | `backup/shard_repair_refused_after_loss_of_halted_node` |
| promise | A shard does not always survive a restart after two members have been down for three seconds. In an idle cluster, all 11 groups stayed without a leader after pauses of 3.1 and 4 s, and none after 6 and 15 s. Under load, 3 of 4 outages of two nodes for 3.1 s stopped shards until those nodes returned. The delay of the core starts only once a leader counts three active voters. | `quorums/restart_after_outage_stops_idle_shards` |
| refusal | A class's own `clear_session` is refused if it awaits a nested function through `asyncio.shield`, even in a process without any compaction. The error advises deleting within that method. | `adapters/own_deletion_in_task_is_refused` |

ERASE-35 also stalls `node restart`, which waits for health. With `erasure.deadline` of 90 s, 2 of 23 restarts exceeded 120 s. `status` showed overdue erasures during one, and was not recorded during the other.
One more run missed a health timeout of 80 s for that reason.

## Recorded histories

Nine runs had 5 to 9 nodes in three zones. A zone or two nodes were killed, paused or cut off, while other nodes restarted (40 times), were rolled back (29) or wiped (18), and the absent ones returned.
All 102,861 acknowledged commits and 128,273 answered reads agree with the model of the history checker. All probed groups answered after 7 restarts that followed an outage of 7 s,
after 6 declarations of lost nodes, and after 19 stops that `can-stop` had allowed.

In one run, two paused nodes ended with SIGHUP when the shell that had started the harness exited. That points to the harness, and was not investigated further.

Of 74 scripts of fixed bugs that use `declare-lost`, 62 passed and that of QUORUM-57 failed. Those of QUORUM-24 and -28 need an earlier release, and were skipped.
Nine did not finish in the available time: BACKUP-42 and -47, ERASE-14, -25, -28 (two) and -33, and STATUS-3 and -4.

## Replaced tests

| Test | Review |
|---|---|
| `former_voters_with_one_rolled_back_disk_and_...` (two tests) | Stricter on the refusal. The case of one lost node no longer checks that a declaration which takes effect gives no quorum; it could with `assume_no_other_quorum`. |
| `start_hold_names_one_command_...`, `identical_snapshot_without_a_control_quorum_...`, `node_that_missed_a_revocation_...` | As strict |
| The operators of `simulate` and `chaos` | The checks are unchanged. That of `chaos` still matches only advice with a single name, so it never runs the combined command. |
| `new_leader_does_not_refer_to_a_pack_...` | Unchanged at version 5. Weaker at version 6, where nothing checks that the former partition gives no stale answer. It should keep that partition, expect unavailability, and then reconnect the second voter. |
| The tests of 9c8ee170 | As strict or stricter |
