# Clients and connectors

A model tester tested 1ef33200. The models in the scripts are mocks; the Claude scripts run the CLI that `claude-agent-sdk` 0.2.207 bundles. `_openai.py` is an unchanged copy of the project's helper.

## ADAPTER-163 | wrong answer | If a Claude session was resumed after a dropped batch, or resumed and compacted, `import_session_to_store` makes the next resume omit the acknowledged turns since then.

**Promise.** CHANGELOG.md: "a dropped or imported batch hides no turn". claude-agent-sdk.md advises the import after a `MirrorErrorMessage`, and says that `load` does not repeat the imported entries. CA1.

**Trigger 1.** Three nodes are down during turn 2, so the SDK drops its batch. The session is resumed for turns 3 and 4, and the application then imports it, as the guide advises. The next resume has only turns 1 and 2. Turn 3 is a sibling of turn 2, so the store has to select a branch, and it selects the older, unacknowledged one.

**Trigger 2.** One host, no fault. A `query` writes the local transcript. Later calls with `resume` use temporary directories, so that file stays old. The first of them compacts, and two more add turns. The application imports the session. Each later resume sends the model the first turn without the two others, and continues that branch. They stay stored. If another turn precedes the compaction, or nothing compacts, the resume was correct, but `summary` of the session was still the old prompt.

**Cause.** `merge_batches` (python/tiermem/_claude_transcript.py:63 to 65) recognizes the repeated entries without a `uuid`, but moves all of them to their last copy whenever a later one is not repeated. The old `last-prompt` entry, whose `leafUuid` the CLI follows, thus comes after those of the later turns. In trigger 1, that entry is new, and nothing moves it to the position of its turn. `_fold_summary` also folds the repeated entries.

**Earlier builds.** The package of 95fe88a6 and the modules of 3da70ed5 have it too; they append the duplicates. The SDK's `InMemorySessionStore` also hides turns after an import, but it promises no deduplication.

**Fix to try.** Keep a repeated entry at its first position, unless a new entry of the same import precedes it, and never move it behind an entry that the import does not have. Without lines 64 and 65, the script of trigger 2 passes, but the title after a filled gap needs them. For trigger 1, insert the new entries of an import behind the repeated entry that precedes them, so that later turns stay last (untested). At least, the guide must say to import only before the next resume.

Script: clients/import_after_outage_hides_resumed_turns (deterministic)
Script: clients/import_hides_turns_of_resumed_session (deterministic)

## ADAPTER-164 | wrong answer | `load` reorders the fork of a compacted Claude session, so `get_session_info_from_store` returns `None` or an old prompt for it.

**Promise.** CA3 and claude-agent-sdk.md: "The appends of one store keep their order". CA1.

**Trigger.** Plain use, one writer. A session compacts, and is then resumed with `fork_session=True`. From then on, `load` of the fork returns all entries without a `uuid` first, and then all messages, also those of later turns, and not even each after its parent. The SDK looks for the title, the tag and the last prompt in the first and last 64 KiB. It returned an old prompt after one or two more turns, and `None` for a renamed and tagged session after a prompt of 84 kB. `InMemorySessionStore` with the same appends is correct. The model inputs of resumes and forks were correct in 10 such histories.

**Cause.** In that transcript, the CLI gives the `compact_boundary` a `logicalParentUuid` that is its own descendant, the preserved reply. `sort_after_parents` (python/tiermem/_claude_transcript.py:75 to 88) sees a cycle, and appends the boundary and all its descendants at the end, grouped by parent.

**Earlier builds.** A regression of 7ecbb23f (ADAPTER-150). The modules of 3da70ed5 have it; the package of 95fe88a6 passes.

**Fix to try.** Ignore a `logicalParentUuid` that descends from the entry through `parentUuid`. With that change, the script passes. Also keep the stored positions for any other cycle.

Script: clients/fork_of_compacted_session_is_reordered (deterministic)

## ADAPTER-165 | wrong answer | In Python, if an agent has an output guardrail and `StopAtTools`, a model's compaction item before an approval restores a cleared history, or hides another client's turn.

**Promise.** openai-agents.md: the item "is stored only if no other writer has changed the history since the read of the run". CHANGELOG.md: "also after a retry, a nested run, an approval or a guardrail". A gap in the fix of ADAPTER-160.

**Trigger.** A plain `TiermemSession`, no fault. The model compacts, and calls a tool that needs an approval and is not in `stop_at_tool_names`. Another client clears the session, or completes a turn, at any time until the approval. The resumed run stores the item: the summary of the cleared history is back, or the other turn precedes a summary that lacks it. Live and serialized states, with and without streaming, behave alike.

**Cause.** The SDK holds that response back, and later passes it to `save_result_to_session` as `original_input`, with `settling_held_batch=True`. `find_run_append` (python/tiermem/_session_callers.py:233) exempts every compaction item of `original_input` from the check.

**Earlier builds.** The package of 95fe88a6 and the modules of 3da70ed5 have it too (ADAPTER-160).

**Fix to try.** Use no `run_input` if `settling_held_batch` is true. With that change, the script passes. It makes ADAPTER-166 reachable in this path, because a held batch is always a pending write.

Script: python/held_compaction_item_restores_history (deterministic)

## ADAPTER-166 | promise | In Python, if the append of a run that resumed a deserialized `RunState` omits the model's compaction item and is interrupted, that state can never be resumed.

**Promise.** openai-agents.md and CHANGELOG.md: in such a run, "the session stores the turn without that item", with no other effect. `SQLiteSession` completes the run.

**Trigger.** One writer. After an approval, the model of a deserialized run compacts and calls another tool. The run is cancelled during that append, which is applied. Every later `Runner.run` with the state raises the SDK's `UserError` "Cannot reconcile the pending Session write", after the tool has run. From the code, an applied append that ends in `OutcomeUnknownError` has the same effect.

**Cause.** The SDK records the batch in `_pending_session_write`, and on a retry compares it with the newest stored items. `append_values` (python/tiermem/_session_items.py:153) has dropped one item of the batch, so the history is neither the old nor the expected one.

**Earlier builds.** A regression of bf6dd2ef (ADAPTER-160): the script passes with the modules of 3da70ed5 and the package of 95fe88a6.

**Fix to try.** If the history is unknown, remove the items before the commit also from `pending["items"]` in the frame of `resume_pending_session_write`, as the SDK's `omit_stale_markers` does. Or name the limit in the guide.

Script: python/omitted_compaction_item_blocks_resumption (deterministic)

## CLIENT-35 | hang | On a slow link, a closed download or a cancelled large read makes the next small calls of that client time out. A regression.

**Promise.** CL2 and errors.md: a client resends a call if its node stops responding. PY13: a cancellation ends a call at once.

**Trigger.** No node fails. The link to a client slows to 2 Mbit/s after a download at full speed. The client reads the first 100 kB of a value of 20 MB and closes the reader. Its next commit of 6 bytes ends in `OutcomeUnknownError` after 10 s, in three of three runs. A `get` of that value that `asyncio.wait_for` cancels makes the next small `get` raise `UnavailableError`. On a link of 1 Mbit/s from the start, the commit took 5.6 s.

**Cause.** The node has written up to 4 MiB (`tcp_wmem`) to its socket, and the reset of the stream cannot recall them. `has_advanced_since` (crates/tiermem-client/src/socket_monitor.rs:42) counts these discarded bytes as activity, so `wait_for_inactivity` (peer.rs:309) keeps the connection, and each reply waits behind them. Earlier, the probe replaced the connection, which dropped them.

**Earlier builds.** A regression of d703f041 (CLIENT-33). With the package of 95fe88a6, the call takes 0.6 s in both cases. So does the commit of this build if `getsockopt(TCP_INFO)` is made to fail.

**Fix to try.** Count received bytes only while a response body of that channel is awaited that is not a probe or the pipeline. Or set `TCP_NOTSENT_LOWAT`, such as 128 KiB, on the accepted sockets of the client port, which also helps small calls beside a running download.

Script: clients/closed_download_blocks_later_calls (deterministic)

## What held

- **Two histories of 60 s and 130 s, with 24,891 calls** of 19 processes and 31 faults on up to three nodes: SIGKILL, SIGTERM, pauses, partitions, dropped requests or replies, and 30% packet loss. They used Python (also cancelled commits, first reads of new clients, and values of up to 6.4 MB), TypeScript, HTTP with request IDs, MCP, both OpenAI sessions, the Claude store, and the Python checkpointer and store. No acknowledged write was lost, repeated or reordered, no refused one was applied, and no read was stale.
- **1,368 Python runs with a model's compaction item** beside a clear or another turn: plain, encrypted and compaction sessions, streaming, handoffs, guardrails, approvals, rejections, and serialized states. They showed only ADAPTER-165.
- **The Claude CLI:** 30 histories of tools, compactions, forks, `resume_session_at`, renames and imports, compared with `InMemorySessionStore`, showed only ADAPTER-163 and 164. In 39 histories of one process, a subclass refused random batches, also those of compactions; reads, resumes and forks had every acknowledged turn, and all turns after an import.
- **API-16:** during 30 splits, 3,000 prefetches, 124 listings, 421 `read_many` calls and 564 first reads were correct. **ERASE-53:** two erasures, by `Client` and `AsyncClient`, both warned.
- **CLIENT-33 and 34:** at 4 Mbit/s with a timeout of 4 s, first reads of 3 MB through 1, 3 and 5 seeds, and uploads of 1.9 to 6 MB, succeeded.

## Leads

- At 4 Mbit/s, with the leader paused 2 s into the call, 2 of 5 `open` calls of 3 MB timed out after 10 s. In the one that was monitored, the link was full throughout. Presumably the retry waited behind an abandoned attempt, as in CLIENT-35 (seen, not analyzed).
- With one seed, a first read of 3 MB on that link took 12 to 15 s, against 6.3 s with three seeds. CLIENT-34 names the second transfer.
- From the code, CLIENT-35 also applies to the connection over which a node forwards HTTP downloads, which several clients share.
- NETWORK-12, SERVER-28, ADAPTER-161 and the reissue of a token creation were only read. Not run: the Rust client directly, LangGraph.js, TLS, Claude subagents, and SDK 0.30 and 0.31.
