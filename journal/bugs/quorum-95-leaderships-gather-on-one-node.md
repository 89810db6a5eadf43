# QUORUM-95: blocked client ports gather all leaderships on one node

**Found** by a model tester (`blocked_client_ports_gather_leaderships_on_one_node`). A regression of QUORUM-87.

**Cause.** Each node resigned in favor of those that had not noticed their blocked ports yet. Afterwards no node could take a leadership back.

**Fix.** A leader whose own port is unreachable returns a shard to its preferred leader, unless that one is slow or unresponsive.

**Test.** `leaderships_stay_balanced_if_all_client_ports_are_blocked`.

**Cost.** The leaderships still move away and back once.
