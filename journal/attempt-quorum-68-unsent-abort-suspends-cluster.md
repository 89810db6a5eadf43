# QUORUM-68: a refused loss suspends a serving cluster

**Found by** a model tester. The coordinator refuses an accepted loss and fails before any peer learns of that. A prepared participant returns later, and suspends the other nodes.

**Why it is open.** The participant cannot distinguish this from a commit, after which serving would lose writes (QUORUM-49). No change was tried.
`status` shows `loss_undecided`, whose remedy is to start the coordinator or to repeat the command.
