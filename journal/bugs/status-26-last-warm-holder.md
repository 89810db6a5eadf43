# STATUS-26: `can-stop` approves the last holder of warm copies

**Found** by a model tester (`can_stop_approves_last_warm_holder`).

**Cause.** The check for a failing archive covered only members, and a draining node keeps its copies for longer than its replicas.

**Fix.** It covers all of `possible_holder_ids`, and every node if an older leader with a pending repair reports none.

**Test.** `former_member_with_warm_copies_cannot_stop_while_the_archive_fails`.

**Cost.** None.
