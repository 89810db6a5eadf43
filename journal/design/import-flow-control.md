# Imports that slow down instead of timing out

## Problem

In [the first run on 300 machines](full-size.md), ten of 24 generators failed during their import with timeouts of 10 s, at about 20 MB/s a node, in the queue `bulk`. The code shows two causes.

1. **No flow control.** An importer keeps a fixed number of commits in flight. They collect at the slowest node, here up to 768 of about 1 MB. That node refuses bulk work from a delay of 3 s on, each
   retry sends its megabyte again, and some commit stays unlucky for 10 s.
2. **The import throttled itself.** Its commits of up to 256 KiB counted as small calls, whose latency steers the throttle of bulk work. At the floor of that throttle, a node writes one step of 1 MiB and
   then pauses for 25 ms. With a step of 25 ms, that is 20 MB/s. This fits the run, but no counter of that run confirms it.

## Design

| Part | Reason |
|---|---|
| The client has a window in bytes for each shard, which follows the latency of its imports. | The backlog waits where it costs the node nothing. A fixed window would be too small for a fast node, or too large for 24 clients of a slow one. |
| The timeout starts when a commit is sent. | With 1 GB in flight to a node of 20 MB/s, no order of service meets a timeout of 10 s. |
| After a timeout without any answer, the waiters are sent beyond the window. | The first version failed them once a commit in flight had timed out. A caller that stops polling its commits in flight would then have blocked the others for ever. |
| An import never steers the throttle. | Cause 2 |

Restarting the timeout at each refusal was rejected by calculation: 700 waiting commits would send 800 MB/s of retries to the slowest node.

## Measurements

Five local nodes on a tmpfs with TLS, development builds, `scale --kind upload --timeout 10s --import-concurrency 1024`, and commits of 1.7 MB on average. Each figure is one run.

**Slow nodes:** all processes shared four cores with compilers, at a load average of 75 to 115, and imported 2 GB.

| Client and server | Commits that timed out, of about 1,200 | MB/s a node |
|---|---|---|
| Before | 89; 94; 127 | 20; 21; 17 |
| With the window | 0; 0; 0; 0 | 41; 35; 14; 26 |

The first two runs with the window also had the rejected change below. The local timeouts were calls without a reply, and not refusals of `bulk`.

**The throttle alone,** with the old client, no live turns and 18 equally busy cores: 31 MB/s a node before and 26 after for those commits at a concurrency of 32, and 14 before and 20 after for single files at 128.
That is within the noise, so **the gain of this part is not shown.** A unit test shows only that the throttle no longer starts.

**Beside 500 live turns/s,** on 14 idle cores, for 2.5 GB. The quiet recall p99 was 2 to 3 ms.

| Import | Build | MB/s a node | Recall p99 of the seconds of the import, ms: median; worst |
|---|---|---|---|
| Commits of 1.7 MB, 1,024 in flight | Before | 100 | 9; 53 |
| | With the window and the rejected change | 33 | 7; 27 |
| Single files of 167 kB, 128 in flight | Before | 42 | 6; 27 |
| | With the window and the rejected change | 26 | 6; 12 |

The node drops its pauses when its queue is long, which the window prevents. So the turns lose their worst seconds, and the import loses rate. **Beside live turns it misses 50 MB/s a node, and the recall p99
still rises two to three times.** Without live turns, [twelve local nodes](cooling-wave-benchmark.md#twelve-nodes-four-services-and-two-generators) imported single files at 59 MB/s each. Separate machines are not measured.

## Rejected: small imports as bulk work

The commit "Slow imports down instead of letting them time out" also made each small import bulk work, outside the pipeline, so that it would yield to turns. For single files, that cost over a third of the rate,
and the typical p99 of the turns did not fall. The next commit removed it. An import of only small commits is therefore still not throttled for the turns of its own tenant.

## Cost on 300 nodes

No new request. A client has at most 64 MiB in flight to a shard, and one commit once it is slow. If a shard is down, each waiting import is sent after one timeout, as all were at once before.

## Remaining work

- The turns probably wait for the receipt of the import's data, which no throttle paces. Trace them.
- Imports from a stream, through HTTP and through plain gRPC have no window. Neither have large commits without `last_access_time` or `idle_time`.
