# TIME-17: store calls with a TTL wait for a slow node

**Found by** a model tester. They took 181 ms instead of 5 ms while the first endpoint was evicted as slow.

**Cause.** The fix of TIME-11 fetched the time from the first connected node.

**Fix, cost and tests.** Those of [TIME-16](time-16-worker-resumes-with-its-node.md): the leader of the group reports the time.
