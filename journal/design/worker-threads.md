# One thread, and a pool only under load

The limits have [changed since](turn-cpu-time.md#one-thread-for-longer).

## Problem

At 300 turns/s a turn cost twice the CPU time of PostgreSQL, with 100 context switches. In a profile of that
load, 18% of the samples were Tokio workers going to sleep, and 7% were waking another thread. The rest was flat:
the log thread had 12%, the five applies 8%. A request passes through several tasks, and whenever one wakes two
others, Tokio wakes a second worker. The design proposed share-nothing workers. At the loads of real clusters, 17 to
133 turns/s a machine, those can gain no more than a single thread does, so I measured that bound first.

All figures are from `turn --groups 1500` with 3 to 4 s of measurement, five nodes on 8 vCPUs of an idle 32-vCPU
EPYC VM, two workers a node. Each cell has three runs. Such short runs never compact. Commits took two rounds.

## Switches

| 2,000 turns/s | CPU us a turn | Context switches | Turns/s at saturation |
|---|---|---|---|
| Two workers | 2,257, 2,451, 2,277 | 49, 46, 51 | 13,794, 15,109, 15,222 |
| No `yield_now` in an idle event loop or connection | 2,262, 2,338, 2,256 | 46, 47, 47 | 15,483, 13,877, 14,673 |
| And no hedge timer | 2,218, 2,303, 2,153 | 49, 47, 51 | 15,492, 15,186, 14,200 |
| A current-thread runtime | 1,700, 1,735, 1,695 | 31, 30, 30 | 13,305, 14,030, 13,004 |

I had expected the yields and the timer to matter, since each costs a system call. They do not. One thread saves a
quarter, but it would cap a machine at one core, and one long poll would stall every request.

## Tasks that move

Each task is wrapped. Before a poll it checks which runtime is in force, and spawns itself there if it is on the
other one. Two leaky buckets of poll time decide, so no thread watches the load. tonic's server always calls
`tokio::spawn`, so the gRPC port now uses hyper directly.

**First version (68ac407), not kept.** The limit was 70%, and all sockets stayed on the primary thread. On the pool,
each event then woke two threads.

| Turns/s | CPU us, before | After | Recall p99 ms, before | After |
|---|---|---|---|---|
| 2,000 | 2,262, 2,329, 2,230 | 1,778, 1,738, 1,785 | 2.2, 2.5, 2.3 | 2.6, 2.4, 2.4 |
| 4,000 | 1,505, 1,470, 1,492 | 1,456, 1,529, 1,511 | 3.8, 3.7, 3.4 | **4.6, 5.6, 5.5** |
| 7,000 | 942, 955, 951 | 896, 913, 924 | 9.0, 6.9, 8.0 | 8.4, **14.4, 10.3** |

**Second version (17d7d2a), kept.** A socket registers itself with the runtime that polls it, and the limit is 50%.
I did not measure these two changes apart.

| Turns/s | CPU us, before | After | Recall p99 ms, before | After | Commit p50 ms, before | After |
|---|---|---|---|---|---|---|
| 300 | 4,007, 4,003, 4,177 | 3,138, 3,619, 3,328 | 1.6, 1.5, 1.6 | 2.1, 2.0, 2.0 | 2.4, 2.5, 2.7 | 2.7, 3.1, 2.9 |
| 1,200 | 2,730, 2,686, 2,695 | 2,290, 2,203, 2,215 | 2.1, 1.8, 2.1 | 1.9, 2.2, 2.1 | 2.8, 2.9, 3.0 | 3.0, 3.5, 3.2 |
| 2,000 | 2,341, 2,269, 2,388 | 2,321, 2,577, 2,366 | 2.2, 2.3, 2.4 | 2.2, 2.4, 2.2 | 3.6, 3.8, 3.7 | 3.9, 4.6, 3.8 |
| 4,000 | 1,489, 1,500, 1,495 | 1,526, 1,505, 1,542 | 3.7, 4.5, 4.0 | 3.4, 4.6, 3.8 | 5.9, 7.1, 6.5 | 6.6, 7.6, 6.4 |

At saturation it ran 14,928, 13,621 and 14,389 turns/s, against 17,145, 14,504 and 15,270.

## The trade

At the loads of users it saves 17% of the CPU time. It costs 0.4 ms of recall p99 at the lowest load, about 0.2 ms of a
commit, and probably 6% of the peak. On a network whose plain exchange has a p99 of 10 ms or more, that is not visible,
and small machines there wait for cores. Share-nothing workers were not built: they could only help above 400 turns/s a
machine, three times the stress target.

## Faults on the way

- Tasks on the pool polled timers after the primary runtime had shut down, which panics. A task on the primary runtime
  now stops the pool when it is dropped.
- Planted bugs are thread-local, so the server's in-process tests use one worker.
