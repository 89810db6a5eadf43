# Mechanisms for slow nodes

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/slow-nodes.md).

## Detection

Each node compares itself with four peers, so detection needs no control group. It probes them 20 times a second,
or once while it is idle, and scores these latencies:

| Latency | Shows |
|---|---|
| An empty probe | Delay, packet loss, a process without CPU time |
| A probe of 32 KiB, sent only by a slow node and its four peers | A lack of bandwidth, after the load has left |
| Payload copies and Raft appends | A link that is too slow for the load |
| Log fsyncs and segment reads | A slow disk |

A score is the mean latency that four of the last ten windows of 500 ms reach, with most peers. A node is slow if a score exceeds three
times the median of its peers, plus [`cluster.slow_node_margin`](../../docs/reference/configuration.md#replication).
It takes ten times the median while spare capacity is in doubt: if one of those peers is slow, if the node leads shards for a slow
or failed node, or if it serves over 1,000 requests a second. These cases evict no node:

- A single stall. An fsync that still runs after about 3 s counts as a hung disk.
- A latency that the peers also have to other zones, unless the node has it within its own zone too. Outside a zone that has most nodes, this excuses only the
  lowest round trip to that zone since the start of the node. If none of the four peers of such a node is in its zone, it also probes its two neighbors in that zone.
- A cluster in which half or more of the peers are as slow.
- A node that serves over 1,000 requests a second and over twice as many as its peers. Splits and the balancer relieve it.

A node returns once all its scores have been below twice the median, plus the margin, for 10 s. That delay triples, up
to 10 minutes, each time the node is slow again soon after a return.

## Leaderships

Each leadership of a slow node goes to the voter with the least load, and clients follow the redirect.

The leaderships of a node that has failed also spread by load, within two seconds of their elections. They return
once all its replicas have caught up.

## Hedges

A write or read of payloads is also sent to another holder after twice the 95th percentile of recent ones, plus
2 ms and 10 ms a MB. Writes, local reads and remote reads each have their own percentile, which starts from their first 32 samples. A node hedges at most 5% of its transfers plus 10 a second, after a burst of 100. Replacing an
unresponsive holder, or a slow one for a read, does not count. A holder of a write that a hedge replaces ranks last, for copies and for entries, until it acknowledges an append.

## Stalled holders

For one node, a holder is *stalled* once a foreground read is late, and the holder has answered no other since that read began. The holder may be the node itself. One probe
repeats the read, and the stall ends with the probe.

- A stalled holder ranks after the other responsive holders, and before the archive.
- A read that waits for it goes to a holder that is not stalled, outside the budget of hedges. For an attached payload, the leader asks the members for such a copy.
- From 100 ms after the start of the stall, a read without another holder goes to the archive. A node has at most 64 such reads, or 32 MiB, in flight,
  and starts none while the reads of that archive service are congested, unanswered or queued.
