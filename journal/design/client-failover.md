# How a client leaves a silent leader

## Problem

A paused or partitioned leader keeps its TCP connections open and never answers. Calls must succeed
within 1 s, and elections take 300-600 ms. Yet a cold read takes 200 ms or more and a move takes
seconds at a healthy leader, so the duration of a call says nothing about its node.

## Options

Only the last option was built, so the others have no numbers.

| Option | Why not |
|---|---|
| A short timeout for each attempt | It duplicates every slow call, and each duplicate of a commit turns a later `TIER_FULL` into an unknown outcome. |
| HTTP/2 keep-alive pings | A leader that is cut off from its peers still answers pings, and idle clients would send traffic. |
| Ask the replicas who leads once a call has stalled for 200 ms | Chosen. It costs nothing while calls are fast, and all calls share one probe for each node. |

Two agreeing reports replace a known leader, so one lagging replica cannot interrupt calls. A call
uses a connection only after a probe has been answered on it, so a node that was never reachable
causes no unknown outcome.

The first version ignored reports of "no leader". Without a quorum it would have kept the dead
leader, taken it for unreachable from the client alone, and forwarded the commit, which ends as an
unknown outcome. Such reports from replicas now clear the leader. With three of five nodes killed, a
commit fails with `Unavailable`.

## Measurements

Five release nodes on loopback, on a shared 32-core machine with a load average of 120-160. 24 Python
threads, each with its own namespace, alternated an append with a read that checked the trace length.
Each fault was observed for 2.5 s. No call failed.

| Fault | Slowest call |
|---|---|
| None | 177 ms |
| SIGSTOP, each of the five nodes in turn | 591, 591, 566, 596, 572 ms |
| SIGCONT of that node | 328, 124, 162, 279, 224 ms |
| SIGKILL of one node, then a second | 591, 530 ms |

Median latency of one caller under the same load, from one run:

| Value | Calls | Rust put | Python put | Rust read | Python read | Async Python read |
|---|---|---|---|---|---|---|
| 100 B | 1,000 | 11.0 ms | 9.7 ms | 1.62 ms | 2.20 ms | 2.17 ms |
| 100 KB | 300 | 13.2 ms | 10.6 ms | 2.31 ms | 2.37 ms | 2.30 ms |
| 100 MB | 5 | 767 ms | 404 ms | 372 ms | 396 ms | 523 ms |

Python puts cannot be faster than the Rust puts that they wrap, so the noise exceeds the cost of the
binding, and nothing was tuned on these figures. A large Python read copies its value once more than
Rust does; that is the first candidate on an idle machine.

Small reads use `ReadStream` too. In alternating calls, unary `Read` took 1.56 ms against 1.62 ms at
100 B, and 2.27 ms against 2.31 ms at 100 KB, which does not pay for a second path with a fallback.

## A larger sample

At 7e6097b, a run of 25 trials had one kill of 1,069 ms among 60 samples, which made that its p99. I added 100 trials and pooled both
runs: p99 is 605 ms over 320 kills, 659 ms over 280 pauses and 658 ms over 316 cuts. Four samples took 968 to 1,115 ms, and the next
longest 665 ms. That gap is about one election timeout, so I assume split votes; I did not read their logs.
