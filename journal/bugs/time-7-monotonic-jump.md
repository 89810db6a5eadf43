# TIME-7: a forward jump of one monotonic clock expires groups

**Found by** a model tester. Both clocks of a node jumped by an hour, and groups with a TTL of 10 minutes were gone within 10 s.

**Cause.** Deletions extrapolated the confirmed time on the monotonic clock.

**Fix.** Before `Expire`, the leader runs a round of heartbeats, and the messages of two peers must have reached its time.
Otherwise it takes the lowest time of a round of samples that is at most 1 s old. The request floor, the retention
of backups and the records of removed packs use the lowest time of a round that is at most 15 s old.

**Failed attempt.** Samples alone stopped all expiry while calls were cut and Raft messages passed, which
`unconfirmed_ttl_delays_no_other_expiry` showed.

**Cost.** One round of heartbeats for each page of expired groups. While two nodes are down, a third whose clocks are behind
delays these deletions by its error.

**Not covered.** Holds and timeouts that count only monotonic time, such as the fallback of the loss hold, still end
early after such a jump. This is from reading.

**Test.** `jump_of_a_monotonic_clock_deletes_no_group_and_no_request_result`. It was seen to fail without the fix.
