# One limiter for archive requests

## Problem

On 300 machines, a wave of uploads used 35 to 43% of a saturated archive, and a rebuild of warm copies took month-old reads to 27 s at p99. The machines were mostly idle. The causes in the client of the archive:

- A PUT was aborted after 5 s without an answer to its liveness HEAD, so a stall or a queue discarded finished work.
- Each second of a stall added an attempt and a connection for every request. A cancelled HTTP/1 request closes its connection.
- [The limit on uploads](archive-overload.md) was for the whole node, fell to an eighth of one upload, and took 10 s to double.
- GETs had only two classes, and a rebuild was as urgent as a read of a client.

## Design

`pack/limiter/` is a synchronous state machine for each node and service, and `pack/retry.rs` runs the attempts of a request through it. [The mechanisms](../mechanisms/archive.md#requests-of-a-node) list the values.

| Rule | Reason |
|---|---|
| Reads of clients, control requests, background reads and background writes have separate connections. | A service that stalls only its writes blocks no read. |
| Background requests share a window of bytes, in which each request also counts as 256 KiB. | One number covers services that are bound by bandwidth and by requests. |
| The signal is the latency over that of the fastest request of the same size. The reads of clients steer both windows. | It needs no knowledge of the service. A baseline that is too high costs latency, not throughput. |
| Only a whole round trip of slow requests is congestion. | The tail of S3 is not, and neither is the end of a stall, after which all requests are late at once. |
| Below one request, the window becomes a pause, which needs a new signal about every second. | With 300 nodes, one pack each is already seconds of queue. A pause without new evidence would idle a service that has recovered. |
| Refusals without a success for 2 s are undone by the first success. | An outage says nothing about the capacity. |
| No attempt is aborted for another one, and a stalled request is repeated at once only if a later one has been answered. | That tells a dead connection from a stalled service. |

The body of a PUT now reports its progress (`pack/upload_body.rs`). It still follows the I/O scheduler, which protects the recalls of the node and not the archive, and that wait does not count as a delay of the service.
Only a PUT for which a client, a repair or a backup waits uses a liveness HEAD: one at a time for each service, and only while nothing else is answered.

## Simulation

`cargo test -p tiermem-storage --lib limiter -- --nocapture` runs the real limiter and retries in virtual time. Each client has six packs of 16 MiB to send, and reads 16 KiB once a second.
The service takes 100 to 200 ms and then serves in arrival order, which is the worst case for reads. Each row is one deterministic run of about a minute.

| Clients; capacity | Used | Read p50; p99 |
|---|---|---|
| 300; 10 GB/s | 99.7% | 356; 432 ms |
| The same, a wave of 2 GB for each client, to its last pack | 94% | 200; 581 ms |
| 300; 2.2 GB/s | 91% | 0.7; 2 s |
| The same without reads | 99.8% | |
| 300; 0.2 GB/s, without reads | 99.7% | |
| 4; 0.2 GB/s, ten reads a second | 96% | 336; 672 ms |
| 300; 2.2 GB/s, which refuses its overload with 503 | 99.6%, with 2.2 PUTs for each pack; 17 of about 8,000 uploads were refused for 60 s and failed | 302; 364 ms |

After 8 s of a stall or of 503, the rate from 5 to 10 s later is above 90% of the earlier one in all six cases, and no PUT fails. A stall adds no attempt.

## Real processes

24 nodes on one machine, and one service behind a proxy that injects a fault for 8 s into a wave of 480 MB in 96 packs. Each cell is one run, on a busy machine. "Before" is a release build of acfe92bb, and "after" a development build.
The latter also has service IDs for packs, which do nothing with one service, but not yet the markers for each service.

| | Stall: before | After | 503 `SlowDown` for all writes: before | After |
|---|---|---|---|---|
| Uploaded over kept bytes | 1.114 | 1.001 | 1.001 | 1.001 |
| PUTs of packs | 373 | 96 | 864 | 288 |
| Liveness HEADs | 709 | 0 | 420 | 0 |
| New connections | 3,242 | 19 | 73 | 12 |
| Failed migration attempts | 96 | 0 | 96 | 0 |
| Done after the fault | 10.9 s | 7.9 s | 13.7 s | 5.9 s |
| The limit, from the bandwidth | 7.2 s | 7.2 s | 0.5 s | 0.5 s |

Each PUT takes at least 1 s there, so the slow start of four packs takes 3 s of the last figure. On MinIO, five nodes uploaded 300 MB in 3.5 s without a failure, and a pack still completes over a link of 2.5 MB/s.

## What failed

- **A timeout of 30 s for background PUTs.** With 300 clients on 0.2 GB/s, one pack each is a queue of 25 s. PUTs timed out, and the service did 67% of useful work. The timeout is now 60 s, and a latency above 6 s counts as congestion even if no request was ever faster.
- **Doubling and halving the pause.** Some clients sent 60 times as much as others, and at 2.2 GB/s the reads took 1 s at p50 and 3 s at p99. The pause now scales the rate by at most 0.7 a round trip, and a long one shrinks faster.
  A factor of 0.5 gave better reads (p50 445 ms), but a longer tail: 90% instead of 94% for the wave.
- **Hedges until congestion is proved.** When the reads of 16 nodes alone saturated 8 services, a quarter of the GETs were cancelled. Each limiter saw about one read a second, and its proof expired. One slow read now ends the hedges.
  That gained little, in one run each: 19% were still cancelled, 14% instead of 18% of the reads took over 1 s, and their p99 rose from 2.8 to 4.0 s. Late answers also caused duplicates ([ARCHIVE-65](../bugs/archive-65-duplicates-in-a-standing-queue.md)).
- **No second attempt of a background PUT.** `retried_upload_does_not_restore_an_erased_group` showed that a dead connection then costs the whole minute.

Rejected by reasoning: a fixed expected bandwidth of a connection (a slow link would count as congested for good), probes during a pause (a saturated service would get more requests), and a rate that the control group assigns (a central step).

## Limits

- Shares are not fair. Clients whose baselines differ by the noise of the latency differ up to 70-fold in their rate at 10 GB/s. The service stays busy and a wave ends on time, because the others speed up when the fast ones finish.
- If a service needs seconds for one pack of each node, its reads are that slow in bursts (third row). The signals arrive a round trip late, and the pauses of the nodes end together.
- A link on which a pack takes over 6 s carries one background upload at a time.

## Cost on 300 nodes

Nothing goes to the control group or to peers, and nothing to another service. Without a fault, the limiter adds no request. A stalled service gets at most 10 tests from each node and kind of request in a minute, and no node
opens a connection beyond the 16th of a kind after 2 s. A service that fails all requests gets 50 retries from each node, and then one a second: 300 a second in all. New reads of clients always get their first attempt.
