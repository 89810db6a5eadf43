# The clients and adapters, a9589c6a..ac203d84

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Tested on 77bfcafb (77bfcafb), five nodes. Every `--control` passed (one run each). No script needs an earlier release. `_openai.py` is an unchanged copy from python/regressions/python.

## 1. After a resolved conflict, a rerun ignores a TTL refresh, and the copy expires early (regression)

- **Script:** `resolved_migration_conflict_ignores_ttl_refresh.py`. **Loss** of an item in tiermem that is live in the source. LM2, LM5.
- **Trigger:** no fault. An item with a TTL gets the valid value on both sides, as the guide says. The application then reads it in the source (`refresh_on_read`). The next rerun reports "unchanged" and exits with 0, and the copy expires at its old time.
- **Frequency:** 2 of 2, with SQLite. **95fe88a6 passes.**
- **Cause:** `python/tiermem/langgraph/migration/_store_items.py:194` (and 213) sets `is_outdated = False` whatever the expiry times. The digest `content` omits `expires`, so a refresh counts as "neither side has changed".
- **Fix:** in both branches, `is_outdated = version.expires > stored.expires`. The copy then replaces an equal value, and `pending` is not needed for it.

## 2. A compaction decodes each stored value twice (regression)

- **Script:** `compaction_decodes_stored_item_twice.py`. **Promise;** no loss was seen, but each run fails. OA3, OA5.
- **Trigger:** no fault, default settings. The codec's `decode` changes its argument and returns it (`value["content"] = decrypt(value["content"])`), which neither the guide's section on codecs nor `ItemCodec` forbids.
  From the tenth turn on, each `Runner.run` raises the codec's error, and the session is never compacted.
- **Frequency:** 2 of 2 (turns 10 to 13 of 13). **95fe88a6 passes.**
- **Cause:** `python/tiermem/openai_agents.py:260` decodes `tail.items`, and the new `_matches_latest_exchange` (line 304, from 281) decodes the same parsed objects again. By reading, it does so after the paid call of the compaction model.
- **Fix:** pass the decoded `items` of line 260 to `_matches_latest_exchange`.

## 3. The deletion of an absent store item restarts the TTL of its group, and promotes it (regression)

- **Script:** `deletion_of_absent_item_restarts_ttl.py`. **Data that stays;** low priority. CL11, PY14, if a deletion that changes nothing is not a "write".
- **Trigger:** no fault. `store.delete` of a key that never existed, in a store namespace with other items. One call moved the group from the archive to DRAM. Repeated every 2 s, it kept the items for 25 s under a namespace TTL of 5 s.
- **Frequency:** 2 of 2. **95fe88a6 passes,** and leaves the group in the archive.
- **Cause:** `python/tiermem/langgraph/_store_writes.py:57` now sends an ordinary commit, which touches an existing group. `typescript/src/langgraph/store.ts:222` reads the same; not run.
- **Fix:** if all changes delete absent items, commit through `preserve_age` (I did not check that it keeps the TTL start). Or let the shard only update its deletion filter. Or document it.

## 4. An append that is cancelled through `asyncio.wait_for` still follows the next one (rest of CLIENT-31)

- **Script:** `append_cancelled_through_wait_for_follows_the_next_one.py`. **Wrong answer;** a rarer variant. PY13, errors.md, "Delayed commits".
- **Trigger:** Python 3.11. A delayed append runs in a task as `wait_for(group.commit(...), 30)`. The program calls `task.cancel()`, and commits again without awaiting the task.
- **Frequency:** 8 of 10 trials, in 2 of 2 runs; 0 of 5 without `wait_for`. Not run on 95fe88a6, which has CLIENT-25 as a whole.
- **Cause:** `_Waiter` (`python/tiermem/_operation.py:152`) works only if `Task.cancel` reaches it at once. Before Python 3.12, `wait_for` has an inner task, which it cancels in the next iteration of the loop.
- **Fix:** the client cannot see that cancellation. State in errors.md that a cancelled task must be awaited before the next write.

## The edited tests

- `test_interrupted_update_of_a_copy_has_only_correct_states` is at least as strict as at 95fe88a6: it has the same subset assertion, with the fence check patched out, and the refusals too. Read only.
- `typescript/tests/late-commits.test.ts` keeps its assertions, and adds the cases of absent data. Its proxy now forwards the headers before the withheld body, so I checked that the late commit still arrives:
  a port of its proxy and seven cases to plain Node.js shows the late write in all seven on 95fe88a6, and in none on the new build (two runs each). The proxy strips the checksum header, so these cases run without checksums.

## What held

- **Load** (40 s; the previous tester's script and checker, extended by `close()` between appends, and by writes of another client after a cancelled and a repeated `delete_namespace`; random kills, pauses and packet loss, with splits):
  12,333 acknowledged, 1,556 cancelled and 41 unknown appends, and 283 namespace rounds with 92 cancelled deletions. No loss, duplicate or reordering.
- **Compaction by `response_id`,** 84 cases: tools, approvals, reasoning IDs, handoffs, limits, later turns, repeated calls, after automatic compactions, and both orders of `EncryptedSession`. No fact was lost.
  It now refuses with `stop_on_first_tool` (95fe88a6 lost the tool output), and also with `nest_handoff_history` or a redacting codec, where 95fe88a6 compacted. The guide's table names neither a codec nor a final tool output.
- **Deletions of absent data** in the Python and TypeScript adapters, on new nodes and on those of 95fe88a6: no error, and no empty group in Python. Batches of 12,000 absent keys, and 300 random batches against a model, in both languages.
- **No starvation** of locks, of creations beside range deletions, or of puts and appends beside deletions; the longest call took 0.8 s. Beside a continuous deletion of a range without a common prefix, creations are slow: 176 in 4 s beside 2,288 deletions (95fe88a6: 4,635 beside 4,614).
- Cancellations in a split namespace, with a namespace token and a boundary name of 1,024 bytes; beyond the quota; after the deduplication window; and after 3,000 cancelled calls.

## Leads, not run

- A cancellation stops an abandoned `set_ttl` of a namespace in its later shards after the first has applied it, so the shards may keep different TTLs until the call is repeated.
- `_have_equal_values` uses Python's `==`, so `true` and `1` count as a resolved conflict.
- A resolved item keeps the vectors that it has in tiermem, possibly none, although the source has some.
- A rolling upgrade under load, PostgreSQL as the source, and streamed runs before a compaction.
