# QUORUM-58: `shard repair` reports success if the halted replicas stop answering

**Found by** a model tester, who paused the halted nodes after the authorization.

**Cause.** A poll took the absence of halted replicas among the answers for the end of the repair.

**Fix.** It fails with `Unavailable` unless an answering replica has applied the failed entry.

**Test.** `repair_is_not_confirmed_while_no_answering_replica_has_passed_the_entry` failed without the fix. The script passed three times.

**Cost.** None known.
