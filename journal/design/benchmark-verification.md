# Verifying every benchmark answer without slowing the load

## Problem

With Zipf 0.9 over 20,000 groups, the hottest group takes about 6% of all turns. Its turns overlap, and the store
chooses their order. A generator that locks a group for the length of a turn can predict every answer, but at 5 ms a
turn it limits that group to 200 turns/s, and the whole run to about 3,500. The generator must also check about 29 KB a
turn.

## Options

| Option | Result |
|---|---|
| Lock the group for a turn | Rejected by the arithmetic above; not built. |
| Record a history and check it afterwards | Not built. It finds nothing more here, and its memory grows with every read. |
| Compare the group versions that tiermem returns | Not built. Other stores have no such version. |
| Derive each commit's position from the trace length | Chosen. Every store can return the length of a list. |

Each payload encodes its commit number, and the rest of it is a keyed stream that the verifier regenerates. An
acknowledgement binds one commit to a position, and a recall binds five. A second, different binding is a lost or
duplicated commit. The lock of a group is held only for those bindings.

`replay` knows the order, because the commits to a group are chained. It keeps the revisions of each object back to the
oldest read in flight, and looks for the oldest version that matches a whole answer.

## Measurements

All on a shared 32-CPU machine with a load average of 40 to 140, so only the proportions mean much.

| Measurement | Value |
|---|---|
| Generator CPU, 128 clients, 1,200 to 1,600 turns/s | 275 to 370 us a turn |
| Share of `PayloadCodec::identify` and `generate` in its profile | 1.4% and 0.8% |
| Share of the kernel | 41% |
| Generator CPU, 4,096 clients, 1,900 turns/s | 1,013 us a turn |

Verification is not the cost of the generator: the gRPC client and thread wake-ups are. The first limit of 8 generator
threads assumed a cheaper client, and is now 16. No server has yet been fast enough to show that the generator reaches
30,000 turns/s.

## Wrong guesses

- `replay` subtracted the move counts of `Stat` at time 0 from those at the end, and reported 0 DRAM moves for a trace
  of 46 simulated days. The node counted only the last day. It now keeps a total as well.
- An overloaded open loop sent no turn that was scheduled in the window, and reported latencies of 0 ms. It now reports
  `null` and `unsent_turn_count`.
