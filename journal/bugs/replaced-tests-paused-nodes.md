# `paused_nodes_cause_no_stale_read` demanded more than the guarantees

It failed once on a machine with a load of 140: a read found no leader for 120 s while the third pair was paused. The test paused each pair as soon as
commits had resumed after the previous one. If the previous pair had been away for two seconds and had not caught up, a shard still had its core, and
guarantees.md lets it wait for the new pair. That cause comes from reading, because the logs do not show cores.

The test keeps the sequence of 95fe88a6, and repeats no pair: any stall fails it. Before each pause, it waits under load until no data shard has a core and each leader has four active voters, which is the
condition of that guarantee. It does not wait for health, so one node of the previous pair may still lag. The wait must end too, so a core that outlasts the return of its pair fails the test.
