# Retry storms, and why connections are not suspended

The design below is in c8bf7d13. It was [removed](#the-removal), because it made grpcio fail calls.

## Problem

Beside 5,000 plain gRPC clients with a deadline of 200 ms, the p99 of the victim was 30 to 85 times its quiet one. There were two causes:

- [The victim itself was throttled](../bugs/overload-stall-throttles-light-tenant.md) after a stall.
- With that fixed, its queueing delay was 0, but 4,500 calls a second expired at each node. Each had cost its transfer, a stream, a task and its decoding, about 90 us by the profile.
  The nodes used 6.8 of their 8 vCPUs, a third of that on those connections.

## Design

A node suspends a connection with `SETTINGS_MAX_CONCURRENT_STREAMS = 0`, and the connections of a tenant take turns. It does so once a queued call of that tenant has spent a quarter of its timeout, for at most 4 s.
hyper cannot change that setting, so the listener inserts the frame and hides its acknowledgement. These alternatives were rejected by calculation, and not built:

| Alternative | Reason |
|---|---|
| A low limit above 0 | A client queues in arrival order, so it would still send every call, just before its deadline. |
| Not reading the socket | Megabytes of expired calls would wait in its buffers, and look new afterwards. |
| A random pause for each connection | A tenant with one connection would idle for most of the time. |

## Measurements

Each row is one run of 8 s, with the command of `docs/reference/interference.md`. Builds used the other CPUs and the disk. The quiet p99s were 7 to 10 and 12 to 18 ms.

| Build | Recall p50; p99 in ms | Commit p99 in ms | Share of the peak rate |
|---|---|---|---|
| ec69b736 | 197; 803 | 800 | 17% |
| The victim is exempt; two runs | 25; 344 and 19; 150 | 446 and 192 | 17% |
| That, without bulk threads | 46; 647 | 867 | 16% |
| That, with a throttled socket read only every 30 ms; dropped | 18; 355 | 280 | 18% |
| That, with the throttle held at one slot; dropped | 73; 461 | 535 | 15% |
| Exemption and suspension | 5.6; 157 | 144 | 19% |
| Those, without bulk threads | 9.2; 74 | 111 | 41%, of a low peak |
| The same with a guaranteed rate of 100 in place of 500; dropped, because the storm ran above both | 3.3; 193 | 50 | 19% |

With suspension, 60 to 210 calls a second expired at a node; on a much busier machine, 170 to 1,200 did. The storm still held up to 50 slots, probably because it no longer looked backlogged.
Suspended connections therefore count as a backlog. That change and the throttling of the first burst were not measured by themselves.

Five runs of the final build, 15c30631, had recall p99 ratios of 3.7, 8.8, 10.6, 24 and 49, commit ratios of 4.3 to 28, and 19 to 27% of the peak rate. One of ec69b736 between them had 66, 47 and 11%.
The load average of the machine was mostly above 100, so this shows a direction only.

## What still misses

- **The first second.** All 5,000 calls arrive before any has waited long enough to suspend its connection. In the quietest run, that second had a recall p99 of 295 ms, and the others 11 to 22 ms.
  A suspension by the length of the queue was not tried.
- **Resumption overshoots** if the calls of a connection take more than 2 ms to arrive. In one run, 37 of 38 connections resumed within a second. The interval could follow the acknowledgement.
- **The rate.** The throttle holds the storm near its floor of 500 calls a second for each node. The victim takes a quarter of the saturation rate, so 80% would need more CPU time than there is.

## Check

Two tenants with 1,200 grpcio clients each, and one with five, appended unique records for 25 s, while one node was killed and restarted. In two runs, all 191,660 acknowledged records were at their offsets,
none existed twice, and none that was refused as `Unavailable` existed. There were 385 suspensions, and every connection completed at least 129 commits.
In a separate check of 98,000 calls, grpcio failed 8 by itself with `RESOURCE_EXHAUSTED`, probably because of the limit of 0.

## The first acknowledgement

A model tester suspended a new connection before it had acknowledged the initial settings. The filter hid that acknowledgement, so h2 kept the default window, and refused a valid commit of 200 KB with `FLOW_CONTROL_ERROR`.
The first one now always passes, which `only_expected_acknowledgements_change_at_any_read_size` requires.

## The removal

Any decrease of the limit can [fail a call inside grpcio](../bugs/server-17-suspension-fails-grpc-calls.md). The options were:

| Option | Verdict |
|---|---|
| Spare the connections that have sent a large request | The first large request still fails, and so does any request of a channel without retries. |
| Spare clients by their `user-agent` | It guesses the behavior of other programs. The gain would remain only for clients of which just one was tested: that of the benchmark. |
| Lower `SETTINGS_INITIAL_WINDOW_SIZE` instead | Not built. Each call would still cost a stream and a task, and running uploads would stall. |
| Remove the suspension and its frame filter | Chosen. No simpler design with the same protection was found. |

The removal has a real cost. These are medians and ranges of alternating runs, with the command of `docs/reference/interference.md`, on 14 vCPUs of a machine with a load average of 60 to 210:

| Build | Runs | Recall p50, ms | Recall p99, ms | Commit p99, ms | Commits/s of the storm |
|---|---|---|---|---|---|
| c8bf7d13 | 6 | 11 (4.8 to 30) | 240 (33 to 520) | 156 (49 to 510) | 2,215 (1,341 to 3,228) |
| That, without suspension | 6 | 50 (20 to 72) | 386 (281 to 477) | 477 (311 to 625) | 1,516 (1,118 to 2,271) |
| f5579644 | 3 | 74 (40 to 81) | 580 (344 to 625) | 711 (339 to 762) | 1,009 (793 to 2,153) |

No run met the target for recalls. The bulk threads, which were removed because the suspension had replaced them, were not tried again.
