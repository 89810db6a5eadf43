# The client's commit path and the Python adapters, 7887914b..07f7c209

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Tested on 597ddfde (597ddfde), five nodes. Every `--control` passed. No script needs an earlier release. `_openai.py` is an unchanged copy.

## 1. An abandoned `delete_namespace` deletes data written after its successful repetition

- **Script:** `abandoned_namespace_deletion_follows_the_next_one.py`. **Loss** of an acknowledged write. B1, and errors.md: "never applied after a later write of the same client to ... its whole namespace".
- **Trigger:** a namespace spans two shards. The message from the first leader to the second is delayed for under a second, the call times out, and the first leader crashes (or pauses).
  The client calls `delete_namespace` again, without the old request ID, and succeeds. Another client commits to the second shard. The delayed message deletes that commit.
- **Frequency:** 5 of 5 (4 kills, 1 pause). One run that dropped all packets between the two leaders did not show it. **95fe88a6 has it too.**
- **Cause:** `crates/tiermem-client/src/late_commits.rs:225`. A write to a namespace cancels only in the groups that are keys of `abandoned_calls`. An abandoned namespace call is under `"\0"`,
  so only the first shard cancels it, although that shard has applied it and `write_to_later_shards` is under way. The control shows that a group write does fence its own shard.
- **Fix:** carry the cancelled calls in the namespace command, so that each later shard records them. Or repeat the abandoned deletion under its own ID before the next namespace write.

## 2. Deletions starve each commit that requires an absence (regression, no fault)

- **Script:** `deletions_starve_commit_that_requires_absence.py`. **Hang**, and refusal of valid writes. PY1, CL2.
- **Trigger:** (a) four workers take a lock with `if_object_versions={"lock": 0}` and delete it, in a loop. Three of them block for 10 s and get `UnavailableError` instead of the lock or a `ConflictError`.
  (b) One writer uses `delete_ranges` in a loop, and another creates objects with **unrelated names** in that group: 1 or 2 commits in 15 s and two timeouts, against 5,009 commits on 95fe88a6.
- **Frequency:** 3 of 3, both cases. The deleter must be continuous: with a pause of 10 ms, (b) had no delay. Three store workers that put and delete one key saw calls of up to 1.3 s, but no error. **95fe88a6 passes.**
- **Cause:** `late_commits.rs:280` turns the refusal into `NotSent`, so the retry sleeps for up to 50 ms (`retry.rs`, `compute_backoff`) and then sends a `shard_version` that is that old. After two or three misses it hardly ever catches up.
  `crates/tiermem-shard/src/commit.rs:46` and `crates/tiermem-node/src/data/commit/fences.rs:40` refuse before they evaluate the conditions, so even a held lock gives no conflict.
  `deletion_filter.rs`, `list_for_operations`, widens any range, or over 32 names, to the whole group.
- **Fix:** evaluate the conditions first, and retry without a backoff. That still leaves a race in each round trip, so also narrow a range to the names that it covers, or to a commit that has really removed something under the condition's name.

## 3. A late first write survives the deletion of its session, thread or item (rest of ADAPTER-135 and CLIENT-25)

- **Script:** `late_write_survives_deletion_of_absent_data.py`, also with `--killed`. **Wrong answer and leak.** errors.md, "Delayed commits"; CA3, LC9.
- **Trigger:** the first write times out, or its worker is killed. The user deletes the session, thread or item, which succeeds. The write then arrives, and the data stays. Unlike in the original script, nobody has written in between.
- **Frequency:** same client: the Claude store, the OpenAI session and the LangGraph store in 3 of 3; the checkpointer in none. `--killed`: the Claude store and the OpenAI session in 3 of 3,
  the checkpointer in 2 of 2 with the default durability, the LangGraph store in 1 of 3. **95fe88a6 has it too.**
- **Cause:** the adapters send no commit if they read an absence, so nothing cancels the abandoned call or enters the deletion filter: `claude_agent_sdk.py:214`, `_session_items.py:275`, `langgraph/_maintenance.py:125`,
  `langgraph/_store_writes.py:57`. The shard does record the deletion of an absent group; the control uses that.
- **Fix:** send the deletion anyway, with `if_version=0` or the object version 0, and repeat on a conflict. I did not check the TypeScript adapters.

## 4. A cancelled or timed-out append still follows the next one (rest of CLIENT-25)

- **Script:** `cancelled_append_follows_the_next_one.py`, also with `--close`. **Wrong answer.** B3, PY13, errors.md.
- **Trigger:** a delayed append, and then (a) `task.cancel()` followed by `await group.commit(...)`, without awaiting the cancelled task, or (b) a timeout, `client.close()`, and a commit on the same client, which is documented to reconnect.
- **Frequency:** (a) 5 of 9 trials, in 3 of 3 runs; (b) 3 of 3 trials in one run. Not run on 95fe88a6, which has CLIENT-25 as a whole.
- **Cause:** (a) `python/tiermem/_operation.py`, `_await_call`: `call.cancel()` runs only in the next iteration of the loop, when the next commit has already looked at `abandoned_calls`.
  (b) `python/src/client.rs:208`: `close` drops the Rust client with its `WriteHistory`.
- **Fix:** (a) use a waiter whose `cancel()` calls `call.cancel()` at once, or document that the task must be awaited. (b) Keep the history across `close`.

## 5. A compaction by `response_id` deletes turns that the response never saw (rest of ADAPTER-129 and 130)

- **Script:** `compaction_by_response_id_deletes_filtered_turns.py`. **Loss.** openai-agents.md: it "replaces only the items that its summary covers".
- **Trigger:** no fault. The run has a history limit, and `call_model_input_filter` adds as many items as the limit hides, such as retrieved documents. A filter that trims and adds, or that masks old items, loses them too.
- **Frequency:** 2 of 2, and in 3 of 3 exploratory variants. **95fe88a6 has it too,** and so has `SQLiteSession`.
- **Cause:** `openai_agents.py:303` compares only the number of items.
- **Fix:** keep the digests of `model_exchange`, and match the stored prefix against them, as the SDK's `_match_model_suffix` does.

## 6. The advised compaction by `response_id` raises `ConflictError` with a single writer (regression)

- **Script:** `compaction_by_response_id_fails_after_automatic_one.py`. **Promise;** nothing is lost. OA6, and the table of openai-agents.md, none of whose reasons applies.
- **Trigger:** default settings. The last run has ended with an automatic compaction, here in the tenth turn. The program then follows the advice of CHANGELOG.md.
- **Frequency:** 3 of 3. **95fe88a6 and `SQLiteSession` pass.**
- **Cause:** `openai_agents.py:298`. The automatic compaction has replaced the item `exchange.tail_id`, and `_latest_exchange` is not updated.
- **Fix:** after its own compaction, point `_latest_exchange` at the last item of the summary, or return without a change.

## 7. An item whose migration conflict was resolved fails at each later change of the source (regression)

- **Script:** `resolved_migration_conflict_fails_later_reruns.py`. **Promise;** nothing is lost. LM5.
- **Trigger:** put the valid value on both sides, as the guide and the error say. The rerun exits with 0. The next change, in the source only, is reported as "changed both in the source and in tiermem", and is not copied.
- **Frequency:** 3 of 3, in either order of the two puts. **95fe88a6 passes.**
- **Cause:** `langgraph/migration/_store_items.py:190`. With equal values, the ledger gets the digest of the source, but tiermem keeps its own times and thus another digest.
- **Fix:** with equal values, copy the item of the source, or record the stored digest too.

## The edited tests

I read their diffs and ran none. None looks weakened to hide a failure.

- The Rust tests only gain the new fields. The Claude retry test and `test_pop_does_not_flush_the_pops_of_a_compaction` are stricter.
- The deleted `test_imported_branches_of_format_1_are_ordered_by_id` pinned the old limit; its case is now a parameter of the test that demands a refusal.
- Two ledger tests now expect exit code 1, and the recovery test expects `OutcomeUnknownError`. Both follow the changed contract.
- `test_interrupted_update_of_a_copy_has_only_correct_states` now demands refusals in place of "the partial history is a subset". So it no longer checks the content of a partial copy, which `_copies.py` still promises, and which a released worker would read.

## What held

- **Load with my own checker** (60 s; kills, pauses, 50% packet loss, nine splits; 18,831 acknowledged, 2,525 cancelled and 83 unknown appends, with retries by ID; 457 rounds of namespace deletions): no loss, duplicate or reordering.
- **The new package in a rolling upgrade** from 95fe88a6: no violation after `finalize`. Before it, two writes were deleted by a cancelled `delete_namespace`, which errors.md excludes below version 7.
- **The package of 95fe88a6 on new nodes:** it works, and shows only the late writes that this change fixes (13), which also validates the checker.
- Cancellation with a namespace token, beyond the byte quota, after the deduplication window, after an expired ID, and after 3,000 cancelled calls. Conditions on absence after a split and a restore.
- 240 races of `copy_thread` with first runs in all durabilities and with `update_state`; interrupts, subgraphs, replays and forks on copied threads; concurrent first runs with `durability="exit"`; 100 turns beside a pruner.
- Automatic and manual compactions with tools, limits, both orders of `EncryptedSession`, and resumed runs after a clear; pops through those stacks.
- The original scripts of ADAPTER-132, 133, 134 and 141, and both Claude scripts of tester-7-clients.md, pass (one run each).

## Leads, not run

- An abandoned `delete_namespace` may also remove, in later shards, a TTL or pin that the same client sets afterwards (the cause of 1).
- After one abandoned namespace write, the first write to each group costs a cancellation for an hour, and again whenever `fenced_groups` is cleared at 4,096.
- A large commit with a condition on absence uploads again after each range deletion during its upload. 8 MiB on loopback was not affected; a slow link may never finish.
- A client with an abandoned write, against a cluster restored at the same addresses. My restore used other ports.
- `replace_items` advises a codec, but `_is_encrypted` also refuses a session with a codec while the newest item is an envelope.
- `link_across_gaps` picks the wrong branch if the dropped batch began with a rewind.
- ADAPTER-39 on real threads of formats 1 and 2; `prune` on an incomplete copy; a released worker on an incomplete copy.
