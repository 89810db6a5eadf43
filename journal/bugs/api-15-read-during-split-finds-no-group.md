# API-15: a read during a split could report an existing group as absent

- **Found by:** One failure of `busy_namespace_spreads_over_several_nodes_without_a_client_error` in CI, at a load average above 100: a read returned 0 of 17 turns, 60 ms after a split.
- **Cause:** A read fetches from an unconfirmed snapshot while its leadership is confirmed. If its thread was descheduled after the confirmation, that snapshot could follow a split, and lack the group.
  Only a snapshot that was older than the confirmed one was compared with it. The code of 95fe88a6 is the same.
- **Fix:** The early fetch ends if the shard no longer owns the group after the snapshot. A split narrows the range before it publishes the new rows.
- **Elsewhere:** By reading, the other unconfirmed snapshots of the data path decide no answer: they serve estimates, touches, or a check that the log entry repeats.
- **Test:** `read_that_is_confirmed_before_a_split_does_not_use_the_rows_after_it`, with a new failpoint. The failed run had no trace that proves this cause.
- **Cost:** One comparison of keys for each read.
