# QUORUM-85: leaders with hung disks pass their role to each other

**Found** by a model tester (`hung_disks_of_a_zone_stop_shards`). The fsyncs of the three nodes of one zone blocked. After 70 s they still led a third of the shards and the control
group, and 31 of 90 commits ended with `OUTCOME_UNKNOWN`.

**Cause.** A leader whose log write was 2 s old transferred its role to the ready voter with the lowest ID. A voter with a hung disk answers heartbeats, so it stayed ready. It never stored
the last entry, so the transfer timed out, and each retry chose it again.

**Fix** (`replica/active_voters.rs`, `replica/transfer.rs`).

- The successor is a voter with the highest acknowledged index. Among those, each attempt makes a random choice.
- A voter is active only while its *responses* arrive, and not once it has lacked entries for 5 s without acknowledging any. Successors, lazy voters, the core and `active_voter_count` all use
  that definition, so a zone with hung disks also gets a core.

| Rejected option | Reason |
|---|---|
| Step down if no voter works | An election needs three voters that write, and with three the transfer succeeds. Without them, the leader can still serve reads, as on full disks. |
| Treat `log_stalled` as slow | The transfer suffices, and full disks would make all nodes slow. |

**Test.** `leader_with_a_stalled_log_passes_its_role_to_a_voter_that_writes`. Without the fix, its commit times out.

**Cost.** A shard on such a node pauses for 2 s at its first write. A voter whose fsyncs take over 5 s makes the cluster unhealthy. A node with a hung disk stays `up`, so it is not replaced.
