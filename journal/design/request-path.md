# Hand-offs, socket writes and read rounds

## Problem

At 300 turns/s, a turn made about 100 system calls. In a profile of that load, socket writes took 16% of the CPU time, `epoll_wait` 7%, socket reads 5%, the log
thread 10%, apply 7% and the rest of the event loop 7%. Allocation, within all of these, took 9%. At 2,000 turns/s the worker pool runs, and made
nearly as many `futex` calls as socket writes. At saturation, copies took 11% and allocation 13%, with no caller above 2%.

## Method

Consecutive runs of one binary differed by up to 25% on a shared VM. So the variants ran **at the same time**, as separate clusters on the same 14 vCPUs,
with one seed: `turn --groups 1000 --duration 8 --server-cpus 0` on a tmpfs. Their differences in CPU time then repeated within 3 percentage points. At 300 turns/s
each node had one worker thread, because noise alone can start the pool. The commit "Add experimental switches for the steps of the request path" has the switches.

## Each step

Each cell has the change in two runs at 300 turns/s.

| Step | CPU a turn | Recall p50 | Recall p99 | Kept |
|---|---|---|---|---|
| No `yield_now` in the event loop or before a socket write | -1.2%, -0.7% | -3%, -2% | +7%, +8% | Yes |
| And the event loop writes to the socket itself | -3.1%, -3.3% | -7%, -7% | -2%, +36% | Yes |
| A read sends its heartbeats before it plans, on top of those | +0.7%, +0.4% | -7%, -7% | +4%, -33% | Yes |
| Read rounds to two peers | -6.6%, -6.4% | +3%, +8% | +14%, +11% | No |
| Read rounds to three peers | -4.4%, -2.6% | +1%, +1% | +4%, -5% | Yes |
| One write for each poll of a client connection | +3.6%, +1.0% | +1%, 0% | -3%, -22% | Yes |
| All kept steps | -4.0%, -5.6% | -12%, -12% | -11%, -19% | |

- Two peers lost on latency for the [third time](preferred-quorum.md). With three, one late voter delays no read. A round still goes to all four
  while the 95th percentile of the confirmations exceeds 3 ms. That limit is a guess; no run used separate machines.
- One write for each poll is for saturation, where it gave 16,483, 19,019 and 19,909 turns/s against 15,233, 14,687 and 17,059 in consecutive runs.
- At 2,000 turns/s, direct writes saved 3.0% in one run, and all kept steps 1.1 to 3.6% in six runs, with 5 to 9% less recall p50 and the same p99. The yield of the event loop made no difference by itself.
- Small blocks no longer ask mimalloc for an alignment. That has no switch. With all switches off, the binary took 10% less CPU time than 363c8d7d in both
  runs, but it also has the other commits since then.

## Against the earlier build

`turn --groups 1500 --duration 4` on a tmpfs, on an idle 32-vCPU EPYC VM, alternating with 363c8d7d. The VM became faster from run to run. No answer was wrong.

| Figure | 363c8d7d | All kept steps |
|---|---|---|
| Turns/s on 8 cores | 12,336; 15,860; 18,803 | 16,483; 19,019; 19,909 |
| CPU us at 300 turns/s | 2,740; 2,517; 2,861 | 3,107; 2,485; 2,390 |
| Recall p50 and p99 there, ms | 1.03, 0.93, 1.06; 2.4, 2.5, 2.4 | 1.15, 0.86, 0.82; 3.6, 2.7, 2.4 |
| CPU us at 2,000 turns/s | 2,530; 2,391; 2,292 | 2,549; 2,292; 2,476 |
| Recall p50 and p99 there, ms | 1.02, 0.91, 0.85; 2.5, 2.0, 1.9 | 1.03, 0.83, 0.92; **2.9, 2.4, 3.5** |

All ranges overlap, and no target of the data path is met. The host delayed the vCPUs in the first run of the new build. Its p99 at 2,000 turns/s was higher in each
pair of runs. The simultaneous runs did not show that, but their p99 was 9 ms or more. This is open.

## Threads

The same VM and command, with the kept steps. The commit "Try fixed threads for clients and event loops" has the second row: client connections
have one thread, event loops have their own if there are more than two, and all other tasks share the first.

| Variant | CPU us at 2,000 turns/s | Recall p99 there, ms | Turns/s on 8 cores | On 20 cores, two loops |
|---|---|---|---|---|
| Work stealing above 50% of a thread (kept) | 2,549; 2,292; 2,476 | 2.9, 2.4, 3.5 | 16,483; 19,019; 19,909 | 20,392; 24,328; 23,134 |
| Fixed threads | 2,174; 1,819; 2,130 | 3.1, 2.3, 3.5 | 16,040; 18,118; 18,878 | 20,943; 21,562; 18,187 |
| Work stealing above 75% | 1,817; 2,148; 2,032 | 2.2, 2.6, 3.1 | | |

Both alternatives save about a sixth at 2,000 turns/s. Fixed threads lose 5 to 10% of the peak, and would confine repairs and peer TLS to one core. The higher
limit is the next thing to try, but 70% once [raised the p99](worker-threads.md), so it needs runs of `wave` first. One thread without any pool
saved 35% in simultaneous runs, doubled the median commit, and raised recall p99 by 60%.

## Not built

- **Workers that share nothing, with a client connection for each.** A node leads two shards in this benchmark, so only two workers could serve requests.
- **Payloads by reference.** All copies of the peer transport took 3.1% at saturation. A received slice would keep its whole read buffer of 256 KiB alive
  for as long as the log keeps the entry, which breaks the memory bound. A Raft message is now copied once when it is sent, instead of twice.
- **Downloads and listings on threads of a lower priority.**

## Checks

300 new seeds and two rounds of `chaos` passed. A cluster with four loops a node also ran `record` beside `turn --concurrency 512` for 100 s on overloaded CPUs, with five
pauses, five splits and one killed node. Its history was valid, and no turn failed.

Of the [scenarios that depend on their seed](test-changes.md#scenarios-that-depend-on-their-seed), that of packet loss passed again, and
`node_with_a_slow_link_is_evicted_and_returns` failed with "a leader has changed after the eviction". It fails at 2 of 12 other offsets, and at 1 of 12 without these steps.
