# QUORUM-93: a restart beside two hung disks stops shards

**Found** by a model tester (`restart_beside_hung_disks_stops_shards`).

**Cause.** A new leader counted the voters with hung disks as active for 5 s, and proposed the end of the core. That entry could not commit, and blocked the rejoin behind it.

**Fix.** A voter outside the core ends it only after it has stored an entry of the current term. A change of the core also needs a quorum under the next core that has stored the applied entries.

**Test.** `voter_of_a_core_restarts_beside_two_stalled_logs`. Without the fix, the first election ends the core.

**Cost.** A core lasts until a returning voter has reached the current term.
