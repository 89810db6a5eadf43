# STATUS-13: `node drain` hangs for a node that is cut off from its peers

**Found by** a model tester. The drain also ended the `node_down` of the node, so the cluster was `healthy`.

**Cause.** A draining node is never marked as down, and both the condition and the command looked only at its API port.

**Fix.** A node reports `is_disconnected` once no peer has answered its heartbeats for 15 s. Both then treat it as
unreachable. Comparing its own state with the map would have missed a cut that begins during the drain.

**Cost.** One field in the status of a node.

**Tests.** `down_node_is_reported_although_its_api_port_answers` and `drain_fails_for_a_node_that_cannot_finish_it` were seen
to fail without the checks. `node_is_disconnected_only_while_no_peer_answers_it` covers the new field.
