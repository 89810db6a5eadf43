# Long polls and the p99 of recalls

## Problem

At 2,000 turns/s, recall p99 [had risen](turn-cpu-time.md#on-an-idle-machine) from 2.7 to 3.5 ms. A node now serves that load on one thread, so
whatever stalls this thread stalls all its recalls.

## Page faults

`perf record -e page-faults -c 1 -d` beside `turn --rate 2000 --groups 1500` counted the faults in the arenas of mimalloc, on five nodes in 11 s. Each maps a huge page,
and took 1 to 5 ms in this VM. The heap grows for as long as the DRAM tier and the row cache fill.

| Variant | Faults on the request threads | On the prefault threads |
|---|---|---|
| No prefault thread | 71; 76; 72 | |
| It takes a pass of over 1 ms for growth, and sleeps for up to 2 s | 11 | 102 |
| **It counts its own faults, and sleeps for up to 1 s** | 0; 5 | 102; 102 |

The reserve adds 8 MiB to a node.
