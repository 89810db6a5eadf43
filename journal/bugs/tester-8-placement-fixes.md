# Placement after the fixes of PLACEMENT-17 to 21

A model tester read 1f6c8c9c, and tested c43940f1. No find loses data or gives a wrong value.

## PLACEMENT-23 | promise | A large archived group that once had an archive pin returns without its working set.

- Promise: P4. A touch of an archived group of over 16 MiB also promotes up to 4 MiB of its newest states, vectors and records.
- Trigger (plain use): a group enters the archive under a pin. The pin is removed when the group is past `recall_window`, so it stays there. A read of a photo then promotes only that photo, and the next read of the state goes to the archive (110 ms, against 1 ms in the control).
- Cause: `crates/tiermem-placement/src/attempt/progress.rs:314` leaves a restoration request, which outlives the pin. `parts/mod.rs:56` then rules out the selective return, and `Restoration::ByIdleTime` has no working set. By reading, `estimate_return_bytes` then also estimates all cold bytes of the group.
- 95fe88a6 does not have it: **a regression of the fix of PLACEMENT-18**.
- Fix to try: for a touched group, do the selective return first without serving the request, which the next job then serves by idle time.
- Script: history/former_archive_pin_omits_working_set (deterministic)

## PLACEMENT-24 | promise | A read just after the removal of the archive pin of a large namespace promotes nothing.

- Promises: P7, P3, P4. It is what remains of PLACEMENT-19, for reads.
- Trigger (plain use): `set_target(namespace, None)` on 10,000 groups, and at once a read of a cold object in a late group, which is over 16 MiB or has a cold part. The object stays in the archive until it is read again. A prefetch in its place works.
- Cause: `crates/tiermem-placement/src/parts/touches.rs:32` drops the touch of the payload, because the group row still has the previous pin. Neither the read path nor `flush_touches` calls `inherit_namespace_target`.
- 95fe88a6 has it too.
- Fix to try: the fix of PLACEMENT-25 covers it. Otherwise inherit the target in both places if the row has an inherited archive pin.
- Script: history/read_uses_removed_namespace_pin (race, with a wide window)

## PLACEMENT-25 | promise | An old object that was read under an archive pin stays in the archive after the removal of that pin.

- Promises: P1, P3, P7. It is what remains of PLACEMENT-17 and 18: the journal of the latter names "a commit or a read under the pin", but only commits count.
- Trigger (plain use): an object that was written 100 days ago is read under its own archive pin, or under that of its group of over 16 MiB. One second later, the pin is removed. The object stays cold, and `explain` calls it `idle`.
- Cause: `crates/tiermem-placement/src/parts/touches.rs:32` persists no read under the pin, so the restoration by idle time sees only the write time.
- 95fe88a6 has it too.
- Fix to try: persist the access time once in each granularity, without a request for a promotion. Or say in placement.md that a read under an archive pin is no use of the payload.
- Script: history/read_under_archive_pin_is_forgotten (deterministic)

## PLACEMENT-26 | promise | A target that was set on a long trace before a move ends the hold of that move afterwards.

- Promises: P10, P7.
- Trigger (plain use): `set_target` on a trace of 300 commits and then `move`, while the shard collects garbage (here a deleted group of another namespace). The move succeeds, and the group then leaves its tier without a touch. Seen for moves to all three tiers.
- Cause: beyond 128 rows, the target reaches the payloads through the garbage queue, and `crates/tiermem-shard/src/payload_targets.rs:126` then clears `hold_time`. `refresh_targets` waits for range deletions, but not for `StaleChunkTargets` or `StaleObjectTargets`.
- 95fe88a6 has it too.
- Fix to try: let `move` wait for the earlier entries of the garbage queue if the group has or had targets of objects. Keeping a hold that is later than the entry's `time` changes the effect of a log entry, so it needs a cluster version.
- Script: history/earlier_trace_target_ends_move (race, with a wide window)

## What held

- The five scripts of PLACEMENT-17 to 21 passed three times each.
- Two runs of about 3,200 random calls (targets of objects, groups and namespaces, commits, reads, large range deletions, `explain`) with a namespace TTL of an hour, three splits and one killed node. In the second, two of five nodes ran 95fe88a6. After the removal of all targets, nothing was cold, changed or absent.
- Recent data returned after the removal of the archive pin of a trace, of the 5 s target of an object, and of the pin of a group that had been moved.
- `run_history.py`: no violation with `--profile pressure --probes pressure --control`, or with `--profile placement --probes "aging parts" --control --operations "split backup export placement namespace_ttl"`.

Three placement runs with all operations exited with 1. None reported a loss or a wrong value.

- With faults: a pinned group was cold in one sample after nodes had been wiped, and warm again 0.4 s later. `explain` also gave the reason `archive_not_durable`, which the table in placement.md lacks (P16).
- Without faults: missing uploads and demotions in a run that set `archive.durable=false` for 6 s. The probes do not seem to allow for that setting; the violations were not checked one by one.
- Without faults: one "unused object is archived" just after a drain, on an overloaded machine. Its cause is unknown. In that run, one `erase --max-wait 60s` also timed out; the next succeeded.

## Leads

- The wait of the fix of PLACEMENT-20 includes the garbage of other namespaces. After the deletion of 900,000 objects, `explain` and `set_target` took 3.4 s for a group with a pinned object and a large range deletion. After 4 million, they took 9.8 s, and `stat` 0.04 s. No call timed out, but a larger shard should get there.
- Seen once on each build, without a script: a 20 MiB group that is 20 days old and archived by a 5 s target gets an archive pin, a read, and then no target. Its unread data stays cold. It had no cutover under the pin, so the fix of PLACEMENT-18 leaves no request.
- Not run: whether the restoration of PLACEMENT-17 brings back evicted parts at 50 to 80%, against P14; a cancelled move that returns its touches during a second move; TTLs that end during a refresh, beyond the TTL load of `run_history.py`.
