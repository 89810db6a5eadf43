# TIME-2: clients used the unconfirmed time of one node

Found by a model tester.

## Symptom

With one cut-off node whose clock was a day off, the store and the migration lost items, and commits failed.

## Cause

The client took the time of the first node that answered, and the adapters discarded the flag that it was
unconfirmed.

## Fix

`Client::fetch_best_time` asks further nodes until one has a confirmed time;
`unconfirmed_time_of_the_seed_is_not_used` tests that. If none has, the store and the migration raise
`UnavailableError` for an item with a TTL, and refresh nothing. Other items keep working.

## Test

In `python/tests/test_langgraph_clocks.py` and `test_langgraph_migration_reruns.py`:
`test_unconfirmed_time_decides_no_ttl`, `test_unconfirmed_time_omits_no_item`.

## Cost

The client waits up to 2 s. Items with a TTL are unavailable while the time is provisional.
