# The cost of a turn at saturation

## Problem

At saturation, c8bf7d13 [served 12,084 turns/s](final-measurements.md), and the previous release, f5579644, served 14,460.

I suspected the commits after ec69b736. But ec69b736 and c8bf7d13 both took about 600 us a turn on a busy machine, and the row table of the index had
17% of the samples of c8bf7d13 (`write`, `get_or_load`, `prefetch` and `memcmp`), against 9% in f5579644. With [attached payloads](attached-payloads.md), each of
five replicas creates and deletes a row for each payload, and rewrites its record with the locations. In the large batches of a saturated node, the second round that this avoids is cheap.

## Method

Each of four series had its own idle 32-vCPU AMD EPYC VM, with the servers on 8 vCPUs and builds without LTO. Saturation is `turn --groups 3000 --warmup 2 --duration 8`.
From series 2 on, the variants of one column share a seed, and their order rotates. No run was discarded, and none had an error or a wrong answer.
One build varies by 15% or more, so only ratios within a column count. The unmerged commits f9734353 (series 2) and 34fc71e2 (3 and 4) have the switches.

## Options

| Series 1 | Turns/s | CPU us a turn |
|---|---|---|
| f5579644 | 12,940; 12,875; 13,412 | 560; 495; 551 |
| ec69b736 | 15,270; 12,962; 10,282 | 479; 516; 554 |
| c8bf7d13 | 13,708; 11,858; 14,183 | 540; 573; 509 |
| c8bf7d13 with `nvme.max_inline_commit_size = "0B"` | 16,294; 14,668; 15,285 | 456; 506; 451 |

| Series 2 | Turns/s | Median ratio to f5579644 | Median CPU us | Kept |
|---|---|---|---|---|
| f5579644 | 12,074; 14,924; 15,580; 15,088; 14,523; 15,006 | | 476 | |
| c8bf7d13 | 11,594; 13,161; 13,746; 13,614; 14,146; 13,668 | 0.91 | 547 | |
| Payloads first above 800 led commits/s | 13,897; 14,888; 16,158; 14,914; 15,000; 16,299 | 1.03 | 475 | Yes, from 1,600 |
| That, and no apply thread on the pool | 14,678; 16,545; 15,558; 16,383; 15,406; 15,292 | 1.07 | 461 | Yes, from the same rate |
| That first change, and follower batches of 128 instead of 32 | 14,511; 16,922; 15,185; 15,993; 14,866; 16,611 | 1.08 | 483 | No |

The first change won in all six columns. Each of the other two added to it in only four, so their gains are not established. I kept the one that lowered the
CPU time: the event loop otherwise writes rows that another core has read. Larger batches would lengthen the polls.

## The limit

| Load | Variant | CPU us a turn | Recall p99, ms | Commit p50, ms |
|---|---|---|---|---|
| 4,000 turns/s | Attached | 1,460; 1,423 | 4.7; 4.3 | 2.8; 2.8 |
| | Payloads first | 1,548; 1,488 | 3.4; 3.1 | 4.9; 4.4 |
| 7,000 | Attached | 947; 971 | 8.2; 8.2 | 5.0; 5.8 |
| | Payloads first | 982; 1,002 | 5.5; 6.3 | 7.3; 7.6 |
| 10,000 | Attached | 700; 715 | 14.8; 19.0 | 9.5; 10.7 |
| | Payloads first | 711; 737 | 8.7; 12.7 | 10.5; 14.4 |

Below saturation, payloads first save no CPU time, and trade commit latency for recall p99. The limit is 1,600 led commits/s, which is 8,000 turns/s on five nodes.
A higher one would probably exclude the less busy nodes of a saturated cluster. The node must also run on its pool, so a node with spare CPU time keeps the one round.
**The simulation has no pool, and never reaches this switch.** It does mix both kinds of commits through the other limits.

| The kept design, 670173a2 | Turns/s | CPU us a turn |
|---|---|---|
| Series 3: f5579644 | 12,384; 13,772; 12,926; 13,160; 13,084; 12,981 | 583; 527; 553; 557; 542; 551 |
| With the switch | 14,046; 13,841; 13,763; **7,082; 5,731**; 14,766 | 523; 538; 524; 679; 749; 496 |
| Without it, in columns 2, 4 and 6 | 11,132; **6,555**; 11,764 | 655; 742; 636 |
| With a limit of 1,000, in columns 1, 3 and 5 | 14,066; **6,748; 7,775** | 518; 648; 651 |
| Series 4: f5579644 | 15,276; 13,492; 11,567; 11,998; 12,294; 13,689 | 473; 519; 596; 599; 559; 511 |
| With the switch | 16,428; 14,278; 12,278; 10,884; 12,427; 13,819 | 421; 528; 569; 666; 592; 485 |
| Without it | 12,359; 12,801; 11,798; 8,384; 12,174; 11,355 | 608; 579; 638; 853; 594; 656 |

In series 4, the switch gains 17% (2 to 33%), and the ratio to f5579644 is 1.03 (0.91 to 1.08). In series 3, the median ratio is 1.03 (0.44 to 1.14).

**The five bold runs are unexplained.** They fell within three minutes, left the CPUs half idle, and had a median commit of 82 to 138 ms, with and without the switch.
That resembles a throttled disk, but the three runs of f5579644 between them were normal. Series 4 recorded the disk statistics, and had no such run.

The switch costs a closed loop near the limit up to 7%. Turns/s in series 3, for 3 s each:

| Clients | With the switch | Without it |
|---|---|---|
| 64 | 6,135; 5,779 | 6,468; 5,777 |
| 128 | 8,222; 9,004 | 8,881; 9,275 |
| 256 | 10,297; 9,012 | 10,174; 9,254 |

At 2,000 turns/s, a node leads about 400 commits/s, so nothing changes by design. Series 4 had 1,433, 1,797 and 1,754 us a turn there, and a commit p99 of 4.6, 8.5 and 6.4 ms,
without a control. That VM was slower for f5579644 too in the last two of those columns.

## Recall p99 at 300 turns/s: not fixed

In series 1, it was 2.60, 2.44 and 2.63 ms for f5579644, and 2.95, 3.16 and 3.43 ms for c8bf7d13. Without attachments, c8bf7d13 had 2.08, 2.57 and 2.94 ms, but a
commit p50 of 2.3 to 2.9 ms instead of 1.5 to 1.7. So this is also a cost of attachments. In a profile, many of the longest busy periods of the request threads began at a tick,
with the applies of followers and the index reads of `AttachmentTracker::run_tick`.

| `turn --groups 500 --rate 300 --warmup 2 --duration 10` | Recall p99, ms | Control, ms |
|---|---|---|
| The apply thread takes batches of any size | 3.00; 2.46; 3.04; 3.26; 3.19; 2.90 | 2.83; 3.23; 3.83; 3.12; 3.19; 2.58 |
| Each replica searches for its first unlocated payload in every fifth tick | 2.83; 3.07; 3.43; 2.73; 3.26; 3.17 | The same |
| Both | 2.23; 2.69; 2.62; 2.45; 2.84; 2.57 | 2.73; 2.89; 2.88; 2.72; 3.20; 2.52 |

Neither has a gain by itself. Together they gain about 0.26 ms in five of six pairs. They are not kept, because they change when pins and log entries are released,
and the scenarios have not run with them. They are the next thing to try.

## Search: no lower rates

`search --duration 2s --seed 1` in series 1. The order alternated.

| Search | ec69b736, queries/s | c8bf7d13 | ec69b736, p50 in ms | c8bf7d13 |
|---|---|---|---|---|
| Exact | 2,028; 1,641; 1,668 | 2,009; 1,820; 1,764 | 4.25; 4.51; 5.03 | 4.79; 4.63; 4.54 |
| Approximate | 5,895; 5,676; 5,412 | 6,560; 6,354; 5,640 | 1.62; 1.44; 2.10 | 2.03; 1.61; 2.15 |
| Filter | 8,335; 7,710; 7,065 | 7,417; 7,675; 7,836 | 1.25; 1.28; 1.22 | 1.60; 1.39; 1.49 |
| Keywords | 6,442; 5,213; 5,317 | 5,759; 6,074; 5,349 | 1.47; 2.01; 1.83 | 2.18; 1.93; 2.53 |

The [lower rates on a busy machine](search.md#a-second-attempt-at-the-approximate-rate) did not recur. The median of one caller was 0.05 to 0.4 ms higher for approximate and filtered
searches in all three pairs; I did not look for the cause.
