# STATUS-10: one member without its metadata makes the health `unavailable`

**Found by** a model, from reading the code.

**Cause.** A node that has lost its index and log reports `no_cluster`, and any condition with that code counted as an outage.

**Fix.** Only a status without a cluster map is unavailable for that reason. The shards report their own outages.

**Test.** `one_member_without_its_metadata_leaves_the_cluster_available`. It was not run without the fix.
