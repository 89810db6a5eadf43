# QUORUM-68: a refused loss suspends a serving cluster

**Found by** a model tester. The coordinator refuses an accepted loss and fails before any peer learns of that. A prepared participant returns later, and suspends the other nodes.

**Why it is open.** The participant cannot distinguish this from a commit, after which serving would lose writes (QUORUM-49).
`status` shows `loss_undecided`, whose remedy is to start the coordinator or to repeat the command.

`refused_loss_suspends_no_shard_if_only_its_coordinator_knows_the_abort` is an expected failure.

**Review.** A second model found no safe fix, and tried no change. If the reply of the participant arrives, the coordinator commits; if it is lost, the coordinator aborts.
All other nodes have the same state in both executions.

| Rule | Result if the coordinator has committed |
|---|---|
| Abort after a timeout, or if a named node answers or the shard has progressed | Its return drops the later writes (QUORUM-63). |
| The participant suspends only itself | The same (QUORUM-49). |
| The coordinator revokes its commit at its return | It may already have resumed a shard of which it is the only survivor, so there are two histories. |

A decision without the coordinator needs a third phase on a majority of the participants. That is a new message, and one of two participants is no majority.
