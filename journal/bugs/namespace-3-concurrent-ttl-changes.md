# NAMESPACE-3: concurrent TTL changes left a hidden TTL

Found by a model tester.

## Symptom

After a concurrent setting and removal of a TTL, `get_overrides` showed none, and groups in later shards expired.

## Cause

Each call carried its own change to the later shards, which applied them in any order. `get_overrides` reads only the first shard.

## Fix

The first shard is authoritative. The leader of a later shard reads its overrides linearizably and commits them, one read at a
time and within one term (`override_copies.rs`). It does so when a change or a deletion reaches it, at the start of its term,
every 30 s, and before each `Expire` entry for groups that inherit the TTL. If the first shard does not answer, those groups stay,
and all others still expire.

## Test

In `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`: `overtaken_change_leaves_no_ttl_in_a_later_shard`,
`overtaken_deletion_keeps_the_next_ttl_in_a_later_shard` and the tests after them. A quarter of the random runs now splits a
namespace at the start, and each run with overrides ends with a comparison of every group with its namespace.

## Cost

A later shard reads the first one every 30 s and for each page of expired groups. Expiry by a namespace TTL waits while the first
shard has no leader, or a leader of the previous release.

## Alternatives and limits

A sequence number in each namespace row would need a new format, and would not repair a restore or the copies that already differ.
The copy uses the existing `SetOverridesAt` command.

Before cluster version 5, a call still carries its own change. The copies can then differ until the next refresh, but delete
nothing.
