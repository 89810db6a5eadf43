# Mechanisms of the OpenAI Agents session

These are the exact rules behind [the manual's page](../../docs/guide/openai-agents.md).

## Delegating classes

Each read through a compaction session that wraps a delegating class is refused, even if no compaction is due. If the class reads from a preloaded cache, or in another task or thread,
the compaction is refused at the latest when it deletes.

Through a delegating class, the SDK calls `clear_session` and then `add_items`. The session detects that from the running calls of its process, which has these limits:

- While the SDK replaces the items of any class of yours, even one with another store, each `clear_session` and `pop_item` of a `TiermemSession` in that process is
  refused. After such a refusal, so are the appends to that session. Repeat the call when the replacement has ended.
- If the class has emptied its cache or another store before its deletion is refused, the SDK may fail to refill it. Reload it from the `TiermemSession`.
- A delegating class may call `clear_session` only while its own `clear_session` runs, and `pop_item` only then or once for each call of its own `pop_item`. Any other call, such as a flush of deferred writes,
  may belong to a compaction that has ended, and is refused. The refusal of a second pop undoes the first, by a commit that is conditional on the version of that pop. Use `replace_items` there.
- Outside a session class, `clear_session` and `pop_item` delete what they are asked to. Code that replays them, for example for another process, must use `replace_items` for a compaction.

## Manual compaction

The SDK skips it, even with `force`, if the items change between its two reads before the model call.

After each run, the SDK reads the session to decide on a compaction. That read records the response ID, the digests of the items in the exchange, and the tail ID: the version and the index of the
newest item, if no other writer came between the run's read and its appends. A compaction by response ID replaces the items up to that tail ID, if they are a subsequence of the exchange.
If a compaction through the same object replaces only items of the exchange, up to the tail ID, its summary counts as part of the exchange, and the tail ID moves to its last item.
