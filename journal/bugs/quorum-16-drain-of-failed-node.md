# QUORUM-16: `node drain` never returns if its node dies

A model tester found it. The command printed "holds 0 replicas and 0 B" and waited for ever, and `status` had no
condition.

**Cause.** Only the node itself reports `drained`, and a draining node is never marked as down.

**Fix.** The command fails, with the remedies, once the node has been unreachable for 20 s. `node_down` also covers
draining nodes.

**Test.** `replaced_node_is_reported_until_it_is_declared_lost` covers the warning, and the script
`drain_of_failed_node_hangs` the command.

**Cost.** A drained node that was stopped causes the warning until it is declared lost.
