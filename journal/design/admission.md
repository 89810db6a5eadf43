# One admission control

[Tenant isolation](tenant-isolation.md) has since changed the throttles and the threads.

## Problem

A node had 512 slots for calls and eight semaphores for memory and the archive. None knew deadlines, and only the slots
knew tenants. A read returned its slot when it began to stream or to wait for the archive, so the most expensive work had
no limit. `tiermem-bench interference` reproduced each collapse, in one run of 18 s each:

| Neighbor | Recall p99 of the victim, alone and beside it | The neighbor |
|---|---|---|
| 1,000 downloads | 19 ms, 12.7 s; 17,220 errors | 603 MB/s even without the victim |
| 100 uploads | 11 ms, 3.6 s; 30,610 errors | 60 failed; 1.9 GB resident |
| 800 cold readers | 6 ms, 139 ms | 0.3 reads/s; 152 bytes fetched for each byte read |
| 64 readers of large pages | 29 ms, 505 ms | 77 pages/s |
| 5,000 clients with a deadline | 16 ms, 5.0 s | 56 commits/s, against a peak of 6,895 |
| Twice the capacity | 11 ms, 221 ms | |

All runs here had five nodes on five vCPUs of an 8-vCPU AMD EPYC VM, and both generators on the other three. The VMs
saturated at 4,300 to 16,000 turns/s, and one VM varied by 20% between runs. Unless a count is given, a figure is one run.

## Design

`tiermem-admission` has one queue type, and a table with one queue for each resource. CockroachDB was the model for fair
queues in front of a resource whose capacity follows feedback.

- **Little admitted work, not priorities.** Admitted work shares Tokio's run queue, sockets and the disk in arrival order,
  on three to five nodes. A priority in each of those queues was not tried. Instead, streams and scans run in steps of
  1 MiB, and the latency of small calls steers how many steps are in flight. Below one step, a pause follows each.
- **Fairness by usage.** The tenant that holds the least goes next. Its streams are a flow of their own.
- **Deadlines.** In arrival order, a long queue starts each call just before its deadline, so the newest goes first once
  the oldest has spent a quarter of its timeout. The others are kept until their deadline: a client that retries at once
  would turn an early rejection into more load.
- **The archive.** A read is admitted as a whole, and then runs to its promotion without its reader.

The budgets of peer connections and of the Raft inbox stay as they are. They are flow control for work that a leader has
already admitted. The I/O scheduler still paces background work: its floor of 139 MB/s for each disk would be too low for
a download.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Always admit the newest waiter | Of 1,750 admitted commits a second, 633 were in time. The clients time out together, so between their bursts even the newest call is old. | Drop a waiter that would be late, and give its slot to the next arrival. With a higher minimum limit, 11% of the peak rate became 8 to 29%, depending on the VM, so the gain is not shown. |
| Pauses of up to 50 ms after a step | Uploads got 22 MB/s on a node. 4 of 100 timed out, because their last MiB waited for over 10 s. | At most 10 ms, and none once a step has waited for 500 ms |
| Read ahead whenever a buffer is free | 128 MiB of extra steps took the queueing delay to 2.7 s, and new uploads were refused. | No buffer while the steps of the flow queue |
| Hold the permit until the work ends | Found by reading: one dead holder, or a wait for space, blocks every stream of the node. | A step returns its permit after 250 ms, and a commit before it waits for space. |

## Throttling small calls: built and removed

To protect a light tenant from a busy one, a second throttle limited the slots of busy tenants by the latency of light ones.
It is in the history, up to the parent of `bbfebb7`.

| Version | Result |
|---|---|
| Limit the total while two tenants are active | A delayed victim has over 32 calls in flight, and waited in its own queue. |
| Limit the tenants with many calls in flight | A delayed open-loop tenant looks busy. In one retry storm the roles swapped, and p99 reached 6.8 s. |
| Limit those above half of the mean arrival rate | A throttled client sends only as fast as it is served, so the throttle switched itself off and on. |
| Above 80% of the mean | The table below |

| Beside twice the capacity | Recall p50 | Recall p99 | Turns/s of the neighbor |
|---|---|---|---|
| Throttled, three runs | 15 to 29 ms | 545 to 2,183 ms | 2,473 to 3,055 |
| Not throttled, one run | 49 ms | 223 ms | 4,200 |

Most seconds of the throttled runs had a p99 of 40 to 100 ms. But all nodes slowed down after 26 s in each run, for a reason
that I did not find. The rate of the neighbor fell, the victim became the busy tenant, and 32 slots no longer carried its
rate. Latency does not tell whose fault it is, and a lower limit also shrinks the batches, and so the capacity. Any slowdown
would starve the largest tenant in this way. Bulk work has the same weakness, but no turn waits for it.

## The start of 100 uploads

With admission, the uploads still stalled recalls for 2.3 s as they began. I suspected the disk. About 1.5 s was the
benchmark, which generated 1.6 GB at that moment, and now does so in advance. For the rest, a profile of the first 0.6 s had
52% of the server CPU in the kernel's allocation of pages. Each stream fills its HTTP/2 window before the node can admit
anything, and new memory is very slow in these VMs.

| Stream window | Recall p99 in the first second | Recall and commit p99 ratios |
|---|---|---|
| 4 MiB | 691 ms | 31, 17 |
| 1 MiB, chosen | 93 ms | 3.1, 3.1 |
| 256 KiB | 39 ms | 2.5, 2.1 |

256 KiB would limit one upload, and the pipeline of one client, to 50 MB/s at a round trip of 5 ms. That cost is computed,
not measured.

## Bytes fetched twice

A hedged GET downloaded both bodies. The second response is now dropped while the first one makes progress.

Beside a busy victim, 11 to 14% of the bytes are still fetched twice: paced promotions fall behind the archive, and DRAM evicts
their bytes. Each of three single runs had no second fetch, and 97 to 99% of the bandwidth reached the readers: with 1 GiB of DRAM,
with the I/O scheduler off, and with a victim of 300 turns/s. Twice the background rate for the writes of promotions gained nothing,
and was reverted. Making readers wait for promotions would cap them near the floor of the scheduler, 70% of that archive.

## Results and misses

`docs/reference/interference.md` has the table. An admission and its release take 0.37 us without contention, in a loop on one thread.
What the throttle of bulk work gains by itself, as the recall p99 ratio and the rate of the neighbor:

| Neighbor | Before, one run | Queues and steps alone, one run | With the throttle, median of three |
|---|---|---|---|
| Downloads | 759; 762 MB/s | 21; 2,033 MB/s | 3.8; 591 MB/s |
| Uploads | 650; 11 MB/s | 14; 349 MB/s | 13; 179 MB/s |
| Large pages | 490; 107 pages/s | 5.6; 58 pages/s | 2.7; 16 pages/s |

These builds still had the throttle of small calls, except in the middle column, and the doubled rate of promotions.

Every row misses a target. One cause is common: the victim alone kept the five server CPUs about 80% busy in an early
build, because a quarter of the saturation rate makes small batches. Its latency rises steeply with any CPU time that it loses.

| Row | Cause |
|---|---|
| Downloads | They are bound by the CPU, so half of their solo rate needs far more than is idle. The throttle is at its floor, which the timeouts of 1,000 streams set. Small calls also wait behind steps of 1 MiB: a victim of 300 turns/s had a ratio of 5.4, with 81% of the solo rate. |
| Uploads | The first second of nine has a p99 of 217 to 475 ms, and the others mostly 30 to 70 ms. That is probably the page faults above; the final build was not profiled. Earlier builds wrote 3.0 to 3.1 copies, and I did not find the cause of 3.45. In one of three runs, and in the run without the throttle, the victim got errors; in the former the tier stayed 94% full after the uploads. |
| Cold readers | Bytes fetched twice, as above. Their CPU time is not throttled, and they raise the p99 of the victim 17-fold. |
| Large pages | The throttle is near its floor. The encoding of a page is one poll outside the steps, which is the likely rest. At 16 pages/s, about a tenth of the reads time out. |
| Retry storm | About 17,000 attempts a second each cost an HTTP/2 stream before any admission. Their profile is flat. With a victim of 300 turns/s, the commits still reached only 17% of the peak. Only flow control of whole connections would avoid that cost; it was not built. |
| Twice the capacity | Not improved: the neighbor has up to 256 calls in each node's queues. The earlier build had a ratio of 11 and gave the neighbor 7,035 turns/s, against 16 and 4,200 now. Each is one run, and the builds differ in the commit path and the threads too, so the cause of that loss is open. |
