# TIME-18: a read on a resumed machine expires a live item

**Found by** a model tester. With one node down, two machines were paused for 15 s. A `get` from one of them ended a TTL of 12 s.

**Cause.** The clock of the worker decided the tie among four nodes, although it was the clock of one of them. The refresh then
restarted the TTL in the past, and a put did the same.

**Fix.** A node without a majority reports how far its peers are behind and ahead. A TTL starts at the latest of those times, and a
refresh never lowers an expiry time. Two agreeing nodes among the first three samples of a round are no longer a majority while more
nodes are reachable.

**Cost.** If the two machines have jumped forward instead, the TTL ends late, as that of a group does (TIME-14).

**Tests.** `test_refresh_keeps_a_later_expiry_time`, `test_disputed_time_starts_no_ttl_in_the_past` and
`bounds_of_a_disputed_time_include_the_correct_time` were seen to fail without the fix.
