# ADAPTER-110: a prune emptied a delta channel without counters

Found by a model tester.

## Symptom

After `update_state` of LangGraph 1.2.2, also in a migrated thread, two prunes emptied a delta channel. One sufficed
if no checkpoint had `counters_since_delta_snapshot`.

## Cause

Only those counters identified a delta channel, and the first prune deleted the last record that had them.

## Fix

A channel also counts as a delta channel if a record has no value for it, although its parent has a write to it or a value of the
same version. The retained ancestors always include that pair, so nothing new is stored. A checkpoint of a superstep with
neither a value nor a counter proves the opposite, which excludes ephemeral and untracked channels. `delete_for_runs` and
`copy_thread` use the same rule.

## Test

`python/tests/test_langgraph_retention.py`. `test_deletions_keep_a_delta_channel_without_counters` was seen to fail without the fix.

## Cost

For such a channel, a deletion deserializes the metadata of the records. If its serializer cannot, or the thread has no such
superstep, it keeps the ancestors even for an ephemeral or untracked channel.
