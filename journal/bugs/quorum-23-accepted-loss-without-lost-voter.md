# QUORUM-23: no shard resumes if the configuration of its survivors has no lost node

A model tester found it while trying to break the commit floors. Two voters missed the drains of the other three, whose
successors were destroyed.

**Cause.** The quorum function learned of an accepted loss only through a lost voter, and saw three empty ones.

**Fix.** It takes the acceptance from the floor.

**Test.** `shard_resumes_in_a_configuration_without_a_lost_voter`.

**Cost.** None known.
