# Metrics and the dashboard

All figures are from development builds on a shared 32-core machine with a load average of 30 to 200.

## Problem

Operators had only `tiermem status`. It has no history and no latencies, returns a row for each
replica, and wakes every idle shard. A page that polls it would make idle nodes work, in proportion to
the number of replicas.

## Where the history lives

| Option | Result |
|---|---|
| The page polls `GetStatus` | Measured below: 0.6 to 0.7% of a core more on each node. The history would start when the tab opens. |
| Each node collects from all nodes | Not built: nodes² messages, with or without a viewer. |
| The control leader collects | Not built: it works without a viewer, and one election loses all history. The dashboard would also depend on the control group just when that is down. |
| **Each node samples itself, and the serving node merges on request** | Chosen. No traffic without a viewer, and one request of about 2 kB to each node with one. |

A node sums its replicas before it answers, so neither a report nor the merge depends on the number of
shards. Samples are taken at multiples of 5 s in Unix time, so the merge is a sum by key. Histograms
are summed and percentiles computed last, because percentiles of nodes cannot be averaged.

The price is that a restart loses one node's share of the past. Each point therefore carries the number
of nodes in it, the page shades the incomplete ones, and the serving node never replaces a cached point
with one that covers less. A long history is the job of Prometheus.

CPU time of idle nodes in percent of a core, over 30 s, with one call every 5 s. Sampling runs in all
rows. Node 1 serves the dashboard, and is the busiest node also without it.

| Caller | 5 nodes: mean | node 1 | 25 nodes: mean | node 1 |
|---|---|---|---|---|
| None | 2.12 | 2.80 | 1.70 | 3.95 |
| Dashboard | 2.09 | 2.81 | 1.74 | 4.20 |
| Scrape of all nodes | 1.87 | 2.40 | 1.55 | 3.63 |
| None, again | 1.96 | 2.53 | 1.62 | 3.84 |
| `tiermem status` | 2.69 | 3.30 | 2.31 | 4.64 |

The dashboard and the scrape are within the noise, so they were also timed in a loop of 300 calls. A
report takes 0.29 ms of CPU and a scrape 1.2 ms, in both clusters. A scrape includes a sample, so
sampling costs at most 0.025% of a core. Not measured: a sample during a wave, when it counts up to
65,536 due groups in each led shard. It runs on a blocking thread for that reason.

## Recording a request

The histograms are those of the `prometheus` crate, which `raft-engine` already links. Each is resolved
from its labels once, so a success costs two clock reads and one `observe`: 85 ns in a loop on one
thread, against a budget of 300 µs for a turn. Four threads that do nothing else on one histogram take
810 ns for each call, at 4.7 million calls a second. A node is far below that rate, so there are no
per-thread histograms.

The timer is in the gRPC services and not in `data/`. It thus sees refusals by the rate limit, survives a
new boot, and stays out of the simulation. It counts a cancellation when it is dropped; otherwise a
request that hangs until the client gives up would appear nowhere.

The first buckets went from 100 ms straight to 250 ms, and the archive p99 was a flat line at 249 ms.
The bounds 150, 200 and 300 ms made it visible.

## Port and access

The launcher held the third port of each block as its reservation. A UDP socket on the first port number
now does that. Serving the page on the gRPC port was rejected: that port is safe from web pages because it
speaks only HTTP/2.

The token travels in a header from `sessionStorage`. A cookie would be sent to every port of the host.
The page builds only text nodes, and its content security policy makes `innerHTML` throw. The health
checks need no token, so that the configuration of a load balancer holds no admin secret.

Readiness latches for each boot. "Every replica has a leader" would remove all five members of one
failed shard from a load balancer, though they serve the other shards.

## Checks

`python/tests/test_monitoring.py` drives Chromium against real processes. A Prometheus server scraped five
nodes over TLS with the configuration of the manual, got 423 series from each, and accepted its queries.

The first screenshots showed colliding time labels, a table that overflowed a phone screen, and legends
in the reverse order of the tiers. The screenshot in the manual shows DRAM reads missing their 1 ms
target, with a p50 of 0.7 ms. It was taken on the loaded machine, and is left as measured.
