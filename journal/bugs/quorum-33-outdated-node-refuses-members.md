# QUORUM-33: nodes whose known peers are all gone refuse the running members

**Found by** a model tester, once, with the script of QUORUM-29 and `--outage --control`.

**Cause.** A node fetched the map of an unknown node only if `--join` named it. It refused the heartbeats of all others.

**Fix.** A node without a control leader adopts the map of an unknown sender if that map lists the node at its address, and has the same identity and
the same starts. A copy has a further start, so a drill at a reused address has no effect.

**Test.** `nodes_without_a_running_seed_follow_the_heartbeats_of_unknown_peers` failed without the fix. That variant of the script passed three times.

**Cost.** None known. A node that has also missed a start of the whole cluster still needs a running node in `--join`.
