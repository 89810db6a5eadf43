# SPACE-24: at 90%, the return of a failed node leaves the cluster unhealthy

**Found by** a model tester, with `zones/returned_node_leaves_copies_on_substitute.py`.

**Cause.** The returned node gets its replicas back, so the copies that its substitutes have got meanwhile must move. No member at 90% takes them, and they counted as pending repairs although none was missing.

**Fix.** The copies stay on the substitute, and the leader verifies them there. While a member is at 90%, it sends the referenced segments of each source of a move that is up to that node, 1,024 a second, with `FindDamagedSegments`.
The node answers with the missing ones, those that its scrub or a read has found damaged, and those of earlier boots that are too short. The leader marks them as damaged. Once one boot has answered for all segments,
and nothing else awaits a repair, the leader reports `has_only_deferred_moves`, and `status` and the metric `pending_repairs` ignore the move. The move stays in the map, so `can-stop`, `declare-lost` and a drain still count that node.

**Test.** `return_of_a_node_above_ninety_percent_restores_health_without_copies` requires health, an erasure, no new copy on any node, and the report of a corrupt copy on the substitute.

**Cost.** It needs cluster version 7 (ERASE-54). The move ends only when there is space. The copies of a draining node still make the cluster unhealthy. So do those on a substitute that runs 95fe88a6, which refuses the call.

**Withdrawn.** The first fix let the successor take the copies above 90%. That broke the limit of G6.
