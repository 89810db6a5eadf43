# QUORUM-65: a late replica of a dropped child makes the parent discard keys

**Found by** a model tester. A stopped node had a replica of a child whose split an accepted loss then dropped. After its return, the next `declare-lost` lost 4 of 10 groups.

**Cause.** Nothing removed that replica, and the declaration added its shard to the map.

**Fix.** `ClusterMap::is_split_dropped` holds if the map neither has nor requests the shard with that start key, the replica precedes the loss, and the owner of the key
has a later floor. The node removes such a replica, and nobody learns a shard from it. The empty replicas that its vote requests created are closed.

**Test.** `late_replica_of_a_dropped_child_is_removed` failed without the fix.

**Cost.** None known.

**Not tested.** A return of that node before the control group has resumed, or after a new split has reused both the ID and the key.
