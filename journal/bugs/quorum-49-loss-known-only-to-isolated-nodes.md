# QUORUM-49: a loss that only isolated nodes have stored takes effect at their return

**Found by** a model, as the remainder of QUORUM-48. A survivor stored an accepted loss, and was cut off with the coordinator. The named nodes
ran again and served, and the return of the survivor dropped that history.

**Cause.** A loss was irrevocable on the first node that stored it, while no other node knew of it.

**Fix.** A new loss is a two-phase commit.

- Every node that has reported its replicas durably prepares the loss. Only then does the coordinator store it. Otherwise the command fails without an effect.
- A prepared node drops the Raft messages of the affected groups, and asks the others for the outcome. It aborts if one has not prepared, which
  then never does, or if the coordinator and all others that are not lost answer without the loss.
- Until then, it passes the prepared loss on to all other nodes. The named nodes thus stop serving, but do not exit.

**Tests.** `membership/prepared_losses.rs`. `survivor_that_is_isolated_with_the_coordinator_stores_no_accepted_loss`,
`named_nodes_do_not_serve_while_only_isolated_nodes_know_the_commit` and `unprepared_participant_aborts_a_loss_without_the_coordinator` failed without the fix.
Three more cover the ways out of a prepared loss. There is no script; that of QUORUM-48 passes.

**Cost.** Two more index flushes in sequence, which must succeed within 4 s each, on every answering node. If the coordinator fails between the phases, the affected
groups and the named nodes wait with the problem `loss_undecided`, until it returns or the command is repeated.

**Limit.** As after a completed command, named nodes that are a quorum by themselves serve until a participant reaches them. The fix needs cluster version 5.
