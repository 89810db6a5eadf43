# Varying the traffic of each seed

## Problem

Every seed had three writers with pauses, unary calls and values up to 80 KB. No seed streamed, read a byte range, called
`read_small`, dropped a handler or upgraded. A rewrite of the request path could have broken any of those unnoticed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Many writers | 64 clients for the whole run would make about 120,000 calls (computed from 8 ms a call), against 650 today. | Four bursts of eight calls each. The nemesis announces a fault up to 60 ms ahead, and three bursts wait for that. |
| Checking 64 concurrent calls | The search is exponential in the calls whose order is open. A checker of our own would need its own checks. | `history/ordering.rs` fixes the order that versions imply, and Porcupine only interleaves four sequences. It can add false alarms, but cannot hide a violation. |
| Byte ranges | A new kind of event, with digests in the model | One range of each object holds its write ID, so the client verifies the others and records an ordinary read. |
| Cancellation | A timeout reaches only the suspension points at which time passes. | Count polls. The handler is dropped when it suspends, or when it is woken. |
| Cancelled commits | Recording all as unknown checks little, and each one multiplies the search. | A retry with the same ID resolves most. A stream without its end is a refusal. One commit for each group is abandoned. |
| Large values | A second workload would be outside the backups and the copies of the cluster. | They go into the coldest group of the one history. |
| TTLs in an upgrade | Skipping their audit | Every TTL must end. "Not early" counts only for restarts after all nodes have applied version 6. |

Two checks are new. Before, a failed read was ignored and any refusal was legal, so `INTERNAL` or `INVALID_ARGUMENT` for a valid
request now fails the run. And no node may keep a permit of a call after the last client has returned.

The scripted scenarios draw the same random numbers as before, because a client without a `CallMix` is unchanged. No test pins a
seed of `run_seed` to an old bug: the tests of planted bugs search for one. Seeds that older journal files name now run differently.

## Planted bugs

Nine are new, one or two for each addition. Each test finds a seed that fails with the bug, passes without it, and passes with the
bug under the basic workload.

## What failed

- `reversed-batch-replies` first applied to batches of more than 8 proposals. Seed 12 reached that without a burst, so the bug
  proved nothing about bursts. It now needs 16.
- The generator of large commits could put and delete the same name. The check of valid requests found that, first in seed 93.

## Measurements

Debug builds on a busy machine, one run each. Seeds 0 to 59 took 111 s of CPU time before, and 107 s after; other changes lie between
those builds. Over 393 seeds, the mean elapsed time was 2.6 s without a rare addition, 3.0 s with bursts, 3.9 s with large values and
9.1 s with the real log. The overall mean, 3.1 s, is 19% above the first.

Those 393 seeds from 1,000, and 107 from 10,000, passed on builds before the fix in `bugs/torn-log-rewrite.md`. Seeds 0 to 59 passed
before and after it.
