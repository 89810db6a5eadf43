# Simulating whole nodes

## Problem

The guarantees depend on code in five places: the Raft wrapper, the state machine, the commit and read
paths, the migration engine and the clean-up of files. The faults that other tiered stores shipped were
mostly between such parts, not inside one.

## Options

| Option | Covers | Cost | Verdict |
|---|---|---|---|
| Simulate the synchronous state machines with a hand-written driver | Decisions only | A second driver, which can differ from the real one | Rejected: hedging, retries, pins and deletion would be untested |
| Write the drivers as state machines too | Everything | Several times the code of `async` | Rejected |
| Run the real `async` node on one thread with paused Tokio time, over simulated devices | Everything above six device traits, the segment format included | Rules for the code: no unseeded randomness, no threads, `biased` selects | Chosen |

Only the last one was built. Decisions still live in synchronous crates, which the model checks and the
table tests call directly.

Two things needed care. raft-rs draws election timeouts from an unseeded generator, so the replica sets
its own before each tick. A pause must stop timers too, so `Tasks` has a gate in builds with debug
assertions. With those, seeds 500 to 523 gave one history hash on eight machines and at two thread counts.

A step is the work between two advances of simulated time. The auditor runs in the park hook of the
runtime. It keeps the live payloads of the highest applied index of each shard, and reads their copies
from the durable state of the disks. It counts three copies by its own constant. A copy may be missing
only if the nemesis damaged that file or that boot, and none may be missing at the end.

A seed takes about 0.5 s of CPU for 23 simulated seconds, 215 commits, 30 moves and 10 faults.

## What it found

No seed has shown a wrong answer or a lost write. Every finding was a panic or a cluster that did not
recover, so the liveness check (full redundancy within 120 s after the faults end) earned the most.

| Failing seeds | Cause | Fix |
|---|---|---|
| 14 of 16 | raft-rs panics when the applied index passes a snapshot that the log has not recorded | Set the index directly |
| 21 of 1,600 | After a power cut, the members were back in a joint configuration, and the removed node vetoed every election | See [replication.md](replication.md) |
| 1 of 4,800 | A rolled-back node knew the control leader's ID but not its address, and sent all heartbeats there | Ask the next node after a failure |
| 2 of 32,000 | A removed learner never campaigns, so it named a destroyed leader for ever, and clients went in a circle | Forget a silent leader |
| 1 of 32,000 | The harness: an armed fsync fault fired after the recovery, and stopped three nodes that nobody restarted | Healing disarms it |

The first 24,000 seeds after the third fix all passed, and the fourth bug was still there.

Random seeds missed two safety holes, which came from reading the code for the model check. A holder
could delete a segment without the release of a shard of which it had no replica yet. A deposed leader
could give snapshots to three wiped voters. Both now have directed scenarios that fail without the fix.
The first needs a window of a few milliseconds, and the second more damage than the nemesis allows.

## Final runs

Seeds 10,000,000 to 10,099,999 passed at commit 501355e, and 20,000,000 to 20,099,999 at 8c33e26. Each
set took under ten minutes on 160 cores.

## Not covered

The LSM index, raft-engine, the TCP transport, gRPC and the real client are replaced by simulated ones.
The chaos runs cover those. Values are at most 80 KB, so streaming is also left to them. Random seeds set no
latency targets or TTLs; only scripted scenarios do.
