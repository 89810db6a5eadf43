# TIME-15: a worker on a machine with a wrong clock sweeps live items

**Found by** a model tester. With one node down and two machines an hour ahead, a sweep from one of them deleted all items with a
TTL of 10 minutes.

**Cause.** The fix of TIME-12 let the clock of the client decide a tie among four nodes, although it can be the clock of one of
them.

**Fix.** A sweep needs `ClusterTime::is_confirmed_by_nodes`. As a cost, it deletes nothing during such a tie.

**Test.** `verifiable_time_is_confirmed_only_by_a_matching_local_clock` checks the new field, so it cannot run without the fix.
The script failed without it.
