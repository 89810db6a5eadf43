# QUORUM-68: only the coordinator knows of an abort

**Found** by a model tester (`unsent_abort_suspends_serving_cluster`).

**Cause.** A prepared participant could learn the outcome of an accepted loss only from a node. It suspended a serving cluster if the coordinator had failed before it reached one.

**Fix.** From cluster version 7, the coordinator writes an empty marker to the archive if a participant has not confirmed the abort. An undecided node that finds it aborts. An absent marker proves nothing,
so a rolled-back archive cannot cause a wrong decision.

**Test.** `late_participant_learns_of_an_abort_from_the_archive`. Three scenarios of the other remedies delete the marker first.

**Cost.** One empty object for each such abort, which is never deleted.

**Open.** The shards still wait if the coordinator fails before it decides, or cannot write the marker; `abort_that_only_its_coordinator_knows_suspends_no_shard` is an expected failure.
A conditional PUT as the commit point would end that wait. It was rejected without a prototype, because an archive that loses that object would let a node abort a committed loss.
