# TIME-28: a jump of the leader ended its wait for a stamp

During a dispute, the leader stamps with the latest time once it has waited as long as the clocks differ. It measured that wait with its
monotonic clock. A jump of its clocks widened the interval and the wait by the same amount, so it stamped at once, in the future.
Two runs of one seed of random faults left 7 and 14 groups; in the second, a TTL of 4 s had 40 days left. No release had stamps.

Each attempt now counts as at most 2 s of waiting. `consensus/leader_jump_during_dispute_delays_ttl.py` fails without that.
The simulation cannot show the bug, because its skew of a monotonic clock does not reach `Instant::now()`.
