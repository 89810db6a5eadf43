# CLIENT-42: a client with an unreachable target probes the whole cluster

While a zone of 100 machines hung, eight load generators saturated their four CPUs. Each had 12 or 13 clients whose only seed was a hung node, and asked that node for its status.

**Cause,** from the code and the choice of those eight. While no replica of a target is reachable, `probe_target` probes four random other nodes. Each finished probe wakes the waiting call, which probes four more.
So the client probes every node once in `PROBE_INTERVAL`: up to 6,000 probes a second on 300 nodes. A call to a seed has no replicas, and gains nothing from other nodes.

**Fix.** The sample changes only with the time, which bounds it at 80 probes a second, and a call to a seed has none.
`unreachable_target_causes_a_bounded_number_of_probes_in_a_large_cluster` counts the probed nodes. The fix has not run on separate machines.
