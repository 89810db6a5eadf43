# A model tester: the fixes of restores, cancellations, searches, erasure warnings and session input

## ADAPTER-168 | wrong answer | If a Python run resumes after an approval, and one response has a model's compaction item and a handoff with `nest_handoff_history`, that item is stored unchecked, so it restores a cleared history or hides a concurrent message. A regression.

**Promise.** openai-agents.md: a model's compaction item "is stored only if no other writer, such as a tool, has changed the history since the read of the run".

**Trigger.** A run with `RunConfig(nest_handoff_history=True)` resumes from a `RunState`, serialized or not. One response has a compaction item and a handoff, and another writer clears the session or appends meanwhile.
After the clear, the next run sends the summary of the cleared history to its model. After the append, the message stands before a summary that lacks it. A `handoff_history_mapper`, or an `input_filter` that
moves new items to `input_history`, does the same. So does a response that output guardrails have held back until its approval.

**Cause.** `python/tiermem/_session_callers.py:251` counts all of `state._original_input` as input of the application. A handoff replaces that field by the nested history, which has the model's compaction item
(`agents/run_internal/session_persistence.py:1080`), before the turn is appended.

**Earlier builds.** A regression of aa272c1d (ADAPTER-167). The script passes on a build from before it. Of 720 combinations, 96 store the item wrongly with that commit, and none without it.

**Fix to try.** In `_list_input_items`, omit each item whose `encrypted_content` is that of a compaction item in `state._model_responses` (`response.output`). With that change patched in at run time,
none of the 720 combinations stored the item wrongly, and each still stored the compaction item of the application's input.

Script: python/nested_handoff_stores_unchecked_compaction_item (deterministic)

## SEARCH-46 | hang | If over about 24 vector searches of an archived group with 5,000 similar embeddings and values of 30 kB start at once, the further ones time out. A regression.

**Promise.** S3 and CL2. The release completes 80 such searches in 4.8 s. The journal entry of SEARCH-44 names this cost, but the known issues do not.

**Trigger.** Plain use: 48 searches at once, with `touch=False`. In four rounds, 24 to 32 failed with "the deadline of the call does not cover the queueing delay (resource "search_steps")". With 8, all took 3.7 s.

**Cause.** From reading: `second_pass.rs:62` gets a buffer of 16 MiB for only eight searches at a time, and the others fetch 1 MiB in each round trip. The durations rose in steps, from 3.9 s for 4 searches
over 6.4 s for 16 to 8.5 s for 24.

**Earlier builds.** A regression of 06393bb7: all 48 passed in 7.4 s with daf8de03, and in 4.0 s with 95fe88a6. With the build from before the fixes of SEARCH-41, all 48 failed. The machine was busy in all runs.

**Fix to try.** None is small. Intermediate sizes, such as 4 MiB while `stream_buffers` is over half full, would serve more searches. Otherwise list it as a known issue.

Script: search/concurrent_second_passes_time_out (race)

## CLIENT-38 | hang | On a slow link, small calls can time out behind the responses of cancelled reads of under 1 MiB each.

**Promise.** CL2 and PY13. It is the remainder of CLIENT-35, whose journal entry does not name it.

**Trigger.** At 2 Mbit/s, a client cancels six reads of 900 kB after 1 s. Its next commit ends with `OutcomeUnknownError` after 10 s, with and without TLS. With values of 1.1 MB, that commit takes 0.5 s.

**Cause.** Such reads share the pipeline stream, which is never abandoned. `channel.rs:186` counts each of its frames as activity, so the probe keeps the connection.

**Earlier builds.** No regression: 95fe88a6 fails in the same way.

**Fix to try.** Count no frame or byte of the pipeline as activity while its oldest pending call has a closed `Reply`. That was not tested; listing it is safer.

Script: clients/cancelled_small_reads_block_later_calls (deterministic)

## CLIENT-39 | promise | On a slow link, a cancelled download can end a forwarded upload of the same client with an unknown outcome, if that upload has passed 64 MiB and its source is slow.

**Promise.** CL9: an upload may be silent for 10 minutes. No node and no connection has failed.

**Trigger.** The client cannot reach the leader, and responses have 2 Mbit/s. An upload has passed 64 MiB, and its source yields 2 kB/s. The client cancels a download, and sends a small commit.
The upload fails with "stopped responding" in 3 of 3 runs. It succeeded without the download, and in two runs with direct access to the leader.

**Cause.** From reading: `socket_monitor.rs:53` ignores received bytes while `is_discarding`, and the upload queues under 16 KiB. The probe thus breaks the connection after 0.5 s, with all its calls.

**Earlier builds.** b53440ee has brought it back: the script passes with daf8de03, and fails with 95fe88a6.

**Fix to try.** Let `is_discarding` be false while a call outside the pipeline has an unfinished request body. That was not tested, and small calls would then wait again.

Script: clients/cancelled_download_interrupts_upload (deterministic)

## What held

- **Restores.** Six restores of two shards that share a pack, each with a cluster ID in upper case. The groups had compressed, empty and large values, traces and embeddings. One bit changed in a live payload
  of one shard or of both, a dead payload, a payload that was deleted later, the directory, or the footer. Only live damage was refused, and `skip` rolled back exactly the damaged shards. All values were
  correct, and `erase` then left no deleted value in the archive. In three of the runs, `backup` succeeded, so the source had probably repaired the pack already.
- **Cancellations.** Six patterns at 2 Mbit/s with and without TLS, and four with forwarding: a cancelled download, repeated seeks, a paused reader, a second download, an upload, and a read of 900 kB. No call
  failed, and no data was wrong. Beside a slow direct upload, the next commit still took 8.3 s, against 2.8 s with 95fe88a6.
- **Searches.** Over 300 searches of warm and archived groups matched a brute-force ranking, among them 80 at once with values of 3 kB, and single ones beside 20 open downloads.
- **Write times.** On real processes, two of three clocks were 2 h behind, and then all three jumped. The documents from before and after the jump got correct times (one run).
- **Erasure.** The command line, Python and TypeScript warned through nodes of 95fe88a6 and through upgraded ones, and did not warn without a boundary inside a namespace.
- **Session input.** In 720 combinations of serialization, handoffs, guardrails and concurrent writers, each compaction item of the application's input was stored.
- **Faults.** 100 s with nine kills, pauses and partitions of one or two nodes: 3,774 commits, 7,864 reads and 2,985 cancellations, without a lost record, a stale version or a mixed group.

## Leads

- Streamed runs with a model's compaction item were not tested, because the scripted model refuses them. They probably have ADAPTER-168 too.
- From reading: a shard reports its marked packs only if its own load is incomplete, so its mark does not reveal the damage of a relative that has not marked that pack yet.
- From reading: a damaged search index page in a pack with other payloads still makes a backup incomplete, although such pages can be rebuilt.
- Cancellations on links with packet loss, and `erase --tenant` through an old node.
