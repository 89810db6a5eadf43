# NAMESPACE-9: a restored cluster removed a new TTL

Found by a model tester.

## Symptom

The clocks of the source were an hour ahead. In the restored cluster, `set_ttl` on a namespace in two shards succeeded and left no
TTL. The fix of NAMESPACE-8 caused this.

## Cause

Each TTL that started before the time of the backup counted as restored, so the longer one of a later shard replaced it.

## Fix

A client's change of the TTL stores the restore ID of the cluster in the namespace row. `ExtendRestoredTtl` is now a command, which
has no effect if the row has that ID or another TTL. That also ends the race with a `set_ttl` in flight that NAMESPACE-8 had left. The
next restore has another ID, so the TTL then counts as restored again.

## Failed attempt

The leader of the first shard kept the start times of clients' TTLs in memory. An election between the entry of the first shard and the
retry of the call lost them.

## Tests

- `namespace_overrides::new_ttl_of_a_restored_cluster_survives_an_election_during_its_call` failed with that attempt.
- `ttl_is_extended_only_if_no_client_has_set_it_since_the_restore` in `tiermem-shard` covers the command.

## Cost

One byte in each namespace row. In a cluster that the previous release has restored, a namespace whose shards disagree expires
no groups by the shorter TTL until the upgrade is finalized.
