# The CPU time of a turn at the load of a wave

## Problem

At 2,500 turns/s, five nodes kept 5 of 8 CPUs busy before any wave: 1,970 us a turn, against 590 at saturation. With
[attached payloads](attached-payloads.md), `perf stat` counted these for each turn:

| | On the pool | On one thread |
|---|---|---|
| Context switches of the nodes | 14.9 | 2.7 |
| `epoll_wait`; `futex`; writes to an eventfd | 15.0; 6.3; 6.7 | 4.1; 0.6; 0.1 |
| Writes to peers | 9.3 | 8.6 |
| `io_submit` | 3.8 | 1.9 |

A read round has six of the peer messages, and a commit four, before batching. Commit indexes already travel only with other messages, and
lazy voters get one append in 50 ms.

The profile is flat: peer sends 10%, apply on five replicas 11%, segment writes 8%, allocation 9%, parking and unparking 13%, copies 5%. The same apply costs
1.6 times as much as at saturation, because each wake-up finds cold caches. That includes the instruction cache: with a private copy of the code
in huge pages, a turn took 13% *more* time, probably because the nodes no longer shared its cache lines.

## Method

Builds kept the other vCPUs of the VM at a load of 100 to 200, and 1% of the wake-ups took over 1.2 ms. CPU times come from
[simultaneous clusters](request-path.md#method) unless a row says otherwise. **No p99 here separates two variants.** The commit "Add switches that measure steps
toward a cheaper turn" has the switches, in `PATH_SWITCHES`.

## Each step

| Step | Load | CPU a turn | Recall p50 | Kept |
|---|---|---|---|---|
| A stack of freed blocks for each size and thread, in front of mimalloc | 500 turns/s | -6%, -5% | +1%, -3% | Yes |
| The same | 2,000 | -3%, -1% | | |
| One AIO collector for each runtime, instead of one on the first thread | 2,500, pool | +2%, -2% | -21%, -9% | Yes |
| Followers apply 1 KiB of commands in a round, instead of all that are due | 500 | -1%, -6% | 0%, +2% | [No](#the-apply-steps) |
| The same | 2,000 | 0%, -1% | -1%, +4% | |
| The same, in consecutive runs | 2,500, pool | 0%, -1%, -1% | -9%, -6%, -4% | |
| Appends of up to 2 MiB are encoded into the socket buffer | Saturation | Not resolved; the copy was 1.2% of the profile | | Yes |
| The search for the first unlocated payload tries its last result first | | No switch; the scan was 3.3% of the profile at 300 turns/s | | Yes |
| Proposals wait up to 1.5 ms for the batch in flight | 2,000 | +3%, +1% | | No |
| Read rounds to two peers | 500 | 0%, 0% | +8%, +3% | No |
| The kernel gives request threads a time slice of 0.3 ms | 2,000 | -2%, +4% | +13%, -5% | No |
| Tokio polls the sockets after 2 tasks instead of 61 | 2,000 | +2%, +2% | +2%, +6% | No |
| The same after 6 tasks | 2,000 | -2%, +1% | +6%, -1% | No |

I expected 10% of the thread cache, and 6% of the paced proposals. The segment writers already merge what arrives during a write.

## One thread for longer

The pool started at 50% of a thread, and ended at the same limit. But the same requests take a third longer on it, and a poll that the kernel
suspends counts in full. So a limit of 80% changed nothing: 2,034, 1,989 and 2,116 us against 2,095, 2,015 and 2,125. Without any limit, polls of 3 ms
probably still started the pool in two of three runs: 1,580, 1,851 and 2,146 us.

`wave --rate 2500 --groups 1500 --wave-percent 100 --wave-size 800MB --warmup 3 --quiet 3`, in alternating runs with the steps above:

| In the wave | Cores of all nodes | Recall p50, ms | Recall p99, ms |
|---|---|---|---|
| The pool | 5.1; 4.9; 5.1; 4.7; 5.1; 5.0 | 1.23; 0.98; 3.3; 8.5; 1.3; 3.5 | 6.2; 3.8; 18; 212; 6.2; 17 |
| One thread | 4.1; 3.9; 4.1; 4.2; 4.2 | 1.36; 1.08; 10; 2.1; 2.1 | 6.7; 4.2; 49; 24; 22 |
| One thread with a time slice of 0.3 ms | 4.0; 4.0 | 1.19; 1.13 | 4.9; 5.3 |

The pool now starts at 65%, or with polls of 10 ms, and ends below 85%. Between those limits the tasks try one thread every 2 s,
and leave it after 5 ms of excess. I first chose 85% and 120%. But one thread, at about 70%, had the higher p99 in most of these runs,
and no slack when the host became slower, as in the last three or four of the first two rows.

## On an idle machine

[The manual](../../docs/reference/benchmarks.md#turn) has the method. These runs also include the one-round commit with its single segment write, so they do not
isolate any step. At 2,000 turns/s:

| Build | CPU us a turn | Recall p50, ms | Recall p99, ms |
|---|---|---|---|
| f5579644 | 2,518; 2,577; 2,561 | 0.98; 1.02; 1.01 | 2.72; 2.73; 2.79 |
| 363c8d7d | 2,637; 2,601; 2,545 | 1.13; 1.06; 1.00 | 3.00; 2.91; 2.66 |
| All kept steps | 1,522; 1,479; 1,386 | 1.00; 0.95; 0.85 | **3.86; 3.50; 3.14** |

**Recall p99 has regressed by a quarter.** The likely cause is that the nodes now stay on one thread at this load. The other suspect is the entry with the
locations of 250 ms of commits. A run with both limits at 50% would tell them apart. [Long polls](long-polls.md) has that run and the fix.

Saturation has not changed. 20 vCPUs serve 1.2 to 1.4 times what 8 do, and use 16 of them, because a turn then costs 700 to 750 us instead of 400 to 480. The generator uses under 3 of
its 12 vCPUs. The cause is still unknown; two separate clusters on 8 vCPUs each would show whether it is the host.

## The apply steps

With the steps, `erasure::duration::deadline_is_met_under_writes_deletions_splits_and_restarts` failed at its own seed: at 181 s, a shard still waited for the
deletion of 18 packs, past the deadline of 90 s. It passed at two other offsets, and without the steps at four. 321 other scenarios and 30 new seeds passed.
The steps take no simulated time, so they may only have selected a history that the erasure handles too slowly, but **the cause is unknown**. They are reverted.
The commit "Keep the thread cache, the AIO collectors and the apply steps" has them; on top of 7e8b9a0f, the failure replays.

Steps cannot divide one entry. In a longer `wave`, polls of the event loops above 2 ms took 120 to 130 ms a second on five nodes once segment compaction
and the collection of request results ran, against 9 to 32 ms before. Smaller entries for those two are the next thing to try for recall p99.

## The Python package

In a development build, a blocking `get` of 4 KiB took 516 us, with 204 us of CPU time in the client, 86 of them on the calling thread, and four context
switches. An asynchronous one took 346 us of CPU time, and 62 us with 64 at once. One runtime thread instead of two saved one switch, but had the higher
median in 14 of 15 comparisons. It is reverted; the commit "Run the calls of the Python package on one thread" has it.

## Not built

| Design | Why not |
|---|---|
| Followers keep a transaction open for a second, so that unlocated rows cancel out | About 6% at saturation by the profile, but one index write of 2 ms, and longer pins. |
| Followers compute their changes on another thread | It needs two more wake-ups for each batch. |
| The connection answers heartbeats without the event loop | At most 4% by the profile, and a second place that must know of each vote. |
| Appends confirm reads | A leader sends an append every 2 ms at this load, and a read cannot wait for it. |
