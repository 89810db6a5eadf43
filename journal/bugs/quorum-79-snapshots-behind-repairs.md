# QUORUM-79: snapshots time out behind the repair of payloads

**Found by** a model tester, with the default configuration, saturated CPUs and slow disks. All five nodes lost power, and two returned empty.
Eleven data shards rejoined and began their repairs. The twelfth had a leader and 0.5 MB of payloads, but its empty voters got no snapshot.
It served no call in the remaining 3.5 minutes of the run. The repairs had then completed no group, and abandoned 942.

**Cause.** Each step of a snapshot waits in the queue of `Priority::Repair`, behind all chunks of the running repairs. That exceeds the
3 s of `FetchSnapshot`, and the download starts again. The same queue can exceed the 30 s of a copy.

**Test.** `history/snapshots_time_out_behind_repairs.py` lowers `scheduler.rate`. The second node had 0 of 11 active replicas after 91 s.
A single wiped node had 2 after 90 s, because its first shards start the repairs.

**Fix.** `Scheduler::acquire_step` ranks a step directly behind the first queued chunk. Snapshots, rewrites of the log, deletions and steps of CPU work use it.
The script then had 11 active replicas after 4 s. `steps_alternate_with_a_backlog_of_repairs` is the unit test. The queue of repair reads itself is not bounded.
