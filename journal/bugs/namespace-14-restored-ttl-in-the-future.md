# NAMESPACE-14: a restored TTL with a start in the future

A shard took a namespace TTL for a restored one only if its start preceded the time of the backup. During a dispute, that start is the latest
of the clocks. After a restore, the longer TTL of a later shard then did not replace it, and groups expired.
`restore_extends_a_ttl_that_was_set_during_a_jump_of_clocks` failed with the old condition: the group `g000` was gone.

The fix uses no time. A TTL is restored unless its row has the ID of the current restore, which the first shard already stored for each change by a
client. A later shard now stores that ID too, when it copies such a change. Without the ID, it asks all shards of the namespace before an expiry, which can only delay it.
The field exists since version 5, so the format is unchanged. A cluster that version 4 has restored, or that still runs it, has no IDs and keeps the comparison of times.
