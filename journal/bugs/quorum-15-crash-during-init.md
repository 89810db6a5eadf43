# QUORUM-15: a crash during `init` leaves an unusable cluster

A model tester found it. The first founder was killed after it had stored the cluster. The others joined it with empty
replicas, so no shard ever had a quorum.

**Cause.** The genesis, from which the other founders create their replicas, existed only in memory.

**Fix.** Each founder stores it with its first rows. It still gives state only to the boots that it names.

**Test.** `cluster_starts_after_its_first_founder_crashes_during_init`.

**Cost.** One row with the first map. If three founders restart before they have stored the cluster, all directories
must still be emptied.
