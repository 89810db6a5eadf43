# QUORUM-21: `upgrade finalize` is refused because of a drained node

A model tester found it. A drained node that still ran the old build prevented the activation, against the manual.

**Cause.** A drained node was exempt only if it did not answer.

**Fix.** It is exempt once its moves have finished.

**Test.** `activation_waits_for_the_replacement_of_draining_and_lost_nodes`.

**Cost.** None known.
