# A model tester on the last fixes of TypeScript sessions and large streams (6486ea43, 4565e483 and 21336d47)

## JS-76 | loss | If a TypeScript wrapper class without `acceptsRunContext` repeats an `addItems` that has failed with `ConflictError` or `UnavailableError`, a model's compaction item is stored without a check, and hides a concurrent turn or restores a cleared history. Partly a regression.

**Promise.** TS6 and typescript.md: items that another writer has appended move behind a compacting turn, and a compaction item restores no cleared history. A failed write had no effect (CL4), so a wrapper may repeat it.

**Trigger.** A delegating wrapper repeats `addItems` once after `ConflictError`. It has no queue and rewrites nothing, and each run has its own session object. Two overlapping runs await approvals, the user rejects the call
that was stored first, and the model compacts. The run succeeds, and the acknowledged turn of the other run is no longer in the model input. If the history is cleared during an approval instead, the summary restores it.

**Cause.** `takeReplacement` (`typescript/src/openai-agents/replacement-guard.ts:183`) removes `run.replacement` before the append is decided. The repeated call is therefore a plain append, without any check.
A repetition after `UnavailableError`, while all nodes were paused, also hid a message that had been appended during an approval. That variant ran once on each build, and is not in the script.

**Earlier builds.** The hidden turn is a regression of 4565e483: on 1ef33200 that compaction succeeds at once and keeps both turns. `exceedsPendingViews` now refuses it, although the oldest call is the resumed one.
The restored history and the variant with an outage show on 1ef33200 too.

**Fix to try.** If `#insertCompaction` throws, keep the replacement for a next append with the same items. The script passes with `fix.patch`, which does that in 10 lines; it was not type-checked, and the test suite was not run with it.

Script: typescript/retried_append_stores_refused_compaction (deterministic)

## API-18 | promise | After a split, a forwarded stream of over 64 MiB with a condition on absence fails with an unknown outcome if its confirmation takes over about 200 ms and the new shard has another leader. A regression.

**Promise.** As for API-17, of which this is a remainder: the condition holds, the client is alive, no node fails, and the receiving node still leads the parent shard. The error is honest: nothing is stored.

**Trigger.** That of API-17, with a round trip of 500 ms between the client and the forwarder, or a worker that is stopped for some seconds after `End`. With a round trip of 200 ms, one run passed.

**Cause.** A forwarder with a map from before the split forwards another call for the child, and gets `NotLeader`. `record_hint` (`crates/tiermem-client/src/shard_map.rs`) stores the leader of the child for the parent, and `merge_routing` keeps it until two nodes report otherwise.
The first `check_route(Target::Shard(id))` (`crates/tiermem-client/src/call.rs:365`) only starts those probes, and ends the attempt at once. This is from reading, and the control fits it: one forwarded call for the parent makes the upload succeed.
The script of API-17 passes because its confirmation precedes `STALL_THRESHOLD`. A direct client that makes another call to the child should be affected too; that was not run.

**Earlier builds.** A regression of b62d2ec8, which 21336d47 has not fixed completely. The script passes on 1ef33200.

**Fix to try.** End such an attempt only after the initial shard has had another leader for longer than a round of probes. Alternatively, let `merge_routing` discard the presumed leader of a shard whose range has changed.

Script: splits/forwarder_ends_slowly_confirmed_stream_after_split (deterministic)

## The changed tests

Every test of 1ef33200 in `typescript/tests` is still there, with the same assertions. The only removed lines are helpers that moved to `agent-turns.ts`, where they gained an optional handoff.
`wrapper_compaction_fails_approved_run.py` now compares all stored items, which is stricter.

## What held

The random TypeScript scenarios used the sources of 4565e483, compiled over an earlier package and server. The scripts and the streams ran on 527edafd.

| Run | Count | Result |
|---|---|---|
| Random conversations on 1ef33200 and 4565e483, through 28 kinds of session, with approvals, abandoned and retried runs, clears, shared traces and concurrent writers | 18,433 | 1 new loss (JS-76). 1 new duplicate, through a trimming wrapper, in a scenario that was already wrong; it was not examined. About 180 improved. |
| Refusals in those | | 16 scenarios that had met the invariant without an error now have a refusal. The 2 that were examined had several pending calls, and later runs succeeded. |
| Streams of 67 MiB whose group moved to a child with another leader: direct and through each other node, from Python, asynchronous Python, TypeScript and the command line, also beside continuous deletions | 15 | All succeeded, also through the leader of the child. |
| The same with an existing group, or five streams for one group | 10 | The expected conflicts, and exactly one success among the five. |
| The same with a worker that was stopped before a deletion, and then resumed or killed | 25 | None was applied while its worker was stopped or dead. 15 of the 16 resumed forwarded streams failed (API-18). |
| The same with a paused or killed leader of the parent or the child | 25 | 9 succeeded. 16 had lost their leader or only forwarder, got an unknown outcome, and were not applied after a later deletion. |
| Uploads of 63 to 80 MiB beside 64,000 deletions, with 3 kills, 3 SIGTERMs, 3 pauses and 3 splits | 68 | 64 succeeded. 4 got the documented error of an interrupted upload, without effect. No panic. |
| The script of CLIENT-36 | 1 | It passes. |

## Leads

- A retry of a wrapper after `OutcomeUnknownError` was not run.
- After a split, the balancer often moved the leadership of the parent, while the receiving node still led the group. Each running stream of over 64 MiB then failed with `UnavailableError`, without effect. This was not compared with 1ef33200.
- The conversations had at most 7 steps, so a refusal that persists only in longer ones would have been missed. None was seen.
- `exceedsPendingViews` and `findUncertainIds` decode the history several times for each pending call, between the clear and the append of a wrapper. That was not measured.
