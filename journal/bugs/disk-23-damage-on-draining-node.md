# DISK-23: the damage on a draining node reaches no shard

**Found by** a model tester, with `zones/scrub_of_draining_node_reports_no_damage.py`. `survives` was too high, and `can-stop` approved a stop that made values unreadable.

**Cause.** A scrub reports only to the local replicas. The leaders asked a former member for its damaged segments only if it was up, the source of a move, and a member lacked space.

**Fix.** A leader verifies every former holder that answers its check. `list_deferred_sources` decides only whether the shard is healthy meanwhile.

**Test.** `corrupt_copy_on_a_draining_node_lowers_the_copy_count`.

**Cost.** One more call a second for each former holder of a shard. That node reads the directory of each referenced segment of an earlier boot once. A node that runs 95fe88a6 refuses the call.
The scrub counter of damaged files still covers only the local replicas.
