# Test of the archive limiter, the rebuild by pack and the flow control of imports

A model tester ran development builds as separate processes, on a machine with a load average of 50 to 420. So only counts are meaningful. Each new figure is from one run.
It found no loss and no wrong answer, and one bug: [ARCHIVE-65](archive-65-duplicates-in-a-standing-queue.md).

## The two reproductions, with all parts together

They have 24 nodes, and all runs but the last precede the fix of ARCHIVE-65. The figures of acfe92bb are from release builds.

**A wave of 480 MB in 96 packs, with a fault of 25 s.** Both runs completed, without a failed read.

| | 16 services, one stalls its writes: acfe92bb | Now | One service refuses markers with 503: acfe92bb, for 8 s | Now |
|---|---|---|---|---|
| Done after the fault; the limit is 7.2 s | 44%; 31% after 120 s | 12.2 s | 2 to 3 s | 13.1 s |
| Uploaded over live bytes | 1.75; 1.95 | 1.001 | 1.09 to 1.16 | 1.001 |
| Requests for each pack | 896; 795 | 17.4 | | 12.5 |
| Writer IDs | 38; 35 | 5 | 29 to 34 | 7 |
| Listed markers | 85,000; 92,000 | 155 | | 17 |
| Peak connections | 7,487; 6,911 | 739 | | 214 |
| Failed migration attempts | | 3 | | 32 |

**A zone hangs for 55 s, with 8 services.** Each run rebuilt all 422 MB, without a failed read. The GETs include those of clients and the probes.

| | acfe92bb, 540 reads/s | First run, 540 reads/s | Second, 100 reads/s | Third, 540 reads/s |
|---|---|---|---|---|
| GETs for each rebuilt MB | 342; 308 | 8.3 | 5.0 | 8.5 |
| Cancelled requests | 133,016 | 136 | 17 | 139 |
| New connections | 134,000; 120,000 | 399 | 243 | 237 |
| Refused calls | 829; 1,054 | 0 | 0 | 0 |
| Most `archive_requests` of a node | 128 | 12 | 5 | 8 |
| Month-old reads over 1 s, before the fault | | **92%** | 0 | 0 |
| The same during the rebuild | 16%; 14% | **100%** | 0.16% | 0 |
| Their p99 | 10.8; 10.0 s | **38 s** | 0.57 s | 0.16 s |
| Recall p99 | 1.9; 2.1 s | 0.59 s | 0.32 s | 0.05 s |

**The first run failed the latency criterion of its script.** Its reads were late before the fault, and no archive request was queued at a node, so the probable cause is the CPU of the generator.
The third run had a less busy machine, at a load average of about 65, and also the fix of ARCHIVE-65. Its counts of GETs and of cancelled requests are nearly those of the first.

## Faults that held

Five nodes ran imports, moves, reads of random ranges, deletions and `tiermem erase`, behind a proxy for each service. Every read was compared with the written bytes.
Each run ended with a read of all live groups, a search for erased values in the files of the archive, and the admission gauges, which were all 0. No node exceeded 260 MB.

| Archive | Faults |
|---|---|
| Three bundled services, one faulty for 6 s at a time | 503 for half or all requests, 500, stall, write stall, delays of up to 3 s, dead connections, 507, restart; status 200 with an error or HTML; truncated, changed or shifted bodies; an ignored `Range`; PUTs that get 504 and arrive 25 s later |
| One bundled service | A write stall and 503 for 75 s each, which exceeds the timeout of 60 s |
| Two bundled services, and a paused node whose copies are rebuilt | 503, stall, changed or shifted bodies |
| MinIO | 503, stall, delays, dead connections, truncated bodies, status 200 with an error or HTML, restart, late PUTs |
| One bundled service, with the fix of ARCHIVE-65 | Stall, dead connections, delays, restart |

The first search on MinIO found erased values. It included `.minio.sys/tmp/.trash`, where MinIO keeps deleted objects until it purges them. A second, shorter run without that directory found none.

300 concurrent imports of 300 kB: cancelling half of them while they waited applied none of those and blocked no other. With one paused node all succeeded. With three, all failed within 22 s, and later ones succeeded.

## Review of the tests

| Test | Verdict |
|---|---|
| `hedges_are_a_tenth_of_the_requests` | Deleted without a replacement. Restored as `hedges_are_a_tenth_of_the_answers_and_leave_tokens_for_retries`. |
| `urgency_suspends_the_limit`, `uploads_follow_the_capacity_of_the_archive` | Nothing covered the urgency of an erasure, a slow tail or a lasting change of the latency. Restored as `uploads_yield_to_slow_reads_unless_an_erasure_waits_or_the_latency_lasts`. Urgency now guarantees four uploads for each service, and no longer all six. |
| `refused_uploads_lengthen_the_pause_up_to_a_limit` | The simulations with 503 cover the pause. No test asserts `MAX_PAUSE`. |
| `slow_archive_gets_a_bounded_number_of_requests` | Its upper bound is that of the initial window, but it is now a range instead of an exact count. |
| `service_that_refuses_its_overload_stays_busy` | It does not bound the failed PUTs, of which the design records 17. |

## Unconfirmed leads, from reading

- A DELETE waits for the limiter without a bound while its lane has no failure, so its validation can be over a minute old. Its pack was released before that validation, so a hold is not affected.
- A throttled automatic upload has no deadline while the service answers other writes, against the invariant that every request ends.
- The retry budget has no priority: failing background requests can take the tokens that the read of a client needs.
- If the erasure of many nodes is late during a wave, each runs four PUTs for each service whatever the congestion is.
- A service with widely varying delays of over 1 s overtakes many requests, and each of those still gets a duplicate.
- `run_local_fetch` fails a read that `archive_reads` refuses, although its slow holder might still answer.

Not tested: TLS, real S3, a rolling upgrade, splits, a restore, a throttled probe of preconditions in isolation, and the timing of the permits that a read releases.
