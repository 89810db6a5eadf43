# QUORUM-6: an accepted loss lets two former members form a quorum

A model tester found it. Two replaced voters learned that their three former peers were lost with `--accept-data-loss`,
and answered reads from their old state.

**Cause.** The acceptance was a permanent attribute of the node, and applied to each configuration that ever had it.

**Fix.** It is part of the commit floor of each group that needs it, applies only to logs that reach this floor, and
ends once three voters are active.

**Test.** `accepted_loss_does_not_apply_to_former_voters`.

**Cost.** All nodes that are `up` must answer or be named. A later loss needs the command again. The fix needs cluster
version 5.
