# TIME-11: a resumed worker starts TTLs at its cached time

**Found by** a model tester. The machine of a worker was paused for 15 s with both clocks. An item with a TTL of 12 s that it
then put had already expired.

**Cause.** The client extrapolated a sample for 60 s of local time, and such a pause has no local sign.

**Fix.** The LangGraph store fetches the time for each commit that starts or restarts a TTL, and for each sweep.

**Cost.** One more round trip for each of these commits. It was not benchmarked.

**Not covered.** Reads and the migration still use the cached time, so a resumed worker can read an expired item for up to 60
s. This is from reading.

**Test.** `test_wrong_cached_time_deletes_no_item`. It was seen to fail without the fix.
