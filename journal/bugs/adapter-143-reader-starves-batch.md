# ADAPTER-143: a reader starved a batch that updated its item

**Found by** a model tester.

**Cause.** Each TTL refresh changes the version on which the put is conditional, and a large batch takes longer than the interval between two reads.

**Fix.** A batch that has lost to a refresh stores the object `w`, and deletes it in its commit. A refresh requires its absence. Otherwise it waits for four times the duration of the failed attempt (1 to 30 s), but at most half the remaining TTL, and then deletes the object itself.

**Test.** `test_reader_does_not_starve_a_batch` and `test_refresh_follows_the_priority_of_a_crashed_writer`. The TypeScript store has no TTLs.

**Cost.** One more condition in each refresh, and reads that wait for a contended batch. Readers of 95fe88a6 do not wait. Skipping recent refreshes was rejected, because it shortens TTLs, and so was dropping the condition, which guards against delayed commits.
