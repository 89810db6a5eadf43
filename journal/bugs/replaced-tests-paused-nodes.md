# `paused_nodes_cause_no_stale_read` demanded more than the guarantees

It failed once on a machine with a load of 140: a read found no leader for 120 s while the third pair was paused. The test paused each pair as soon as
commits had resumed after the previous one. If the previous pair had been away for two seconds and had not caught up, a shard still had its core, and
guarantees.md lets it wait for the new pair. That cause comes from reading, because the logs do not show cores.

The test keeps its sequence. Only if the agents make no progress for 30 s does it resume the pair, wait for health, and pause the same pair again,
which the cluster must then survive as before. No call may fail or read a stale value in either case.
