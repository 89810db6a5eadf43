# TIME-17: store calls with a TTL wait for a slow node

**Found by** a model tester. They took 181 ms instead of 5 ms while the first endpoint was evicted as slow. It was a regression
of TIME-11.

**Cause.** Each such call fetched the time from the first connected node.

**Fix.** It asks the leader of the group that it writes. This has no cost.

**Test.** `time_for_a_group_comes_from_its_leader` uses the new argument, so it cannot run without the fix. The script failed
without it.
