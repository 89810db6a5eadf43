# COPY-2: a production node with a new disk joined the drill

Found by a model tester.

## Symptom

A node was down when the directories were copied. It then started empty, before the other nodes of the original, and joined the drill.
Clients followed it.

## Cause

The drill sends heartbeats to the nodes that it lacks. An empty node preferred such a caller to its seeds, and took the first seed
that answered, also a clone at a retired address.

## Fix

`cluster/seeds.rs` asks up to eight seeds together, and groups them by identity. It joins a cluster that is a copy, or does not know
yet, only if more than half of the other seeds answer from it. Stored addresses come second, under the same rule. A caller comes last,
and is never followed into a copy.

A member that the drill lacks could enter it in the same way, through the address exchange. That now needs most seeds too.

## Test

In `crates/tiermem-verify/tests/scenarios/cluster_copies/identities.rs`: `wiped_node_does_not_join_a_drill_that_calls_it`,
`wiped_node_does_not_join_a_clone_at_one_of_its_seeds` and `node_that_a_drill_lacks_does_not_follow_it_through_one_seed`.

## Cost

In a drill, a clone, or a moved cluster before `take-ownership`, an empty node needs a `--join` whose nodes mostly run. Its log says so.

## Changed tests

`full_tier_refuses_a_commit_of_only_names` failed on three of six seeds without this change, and on its default seed with it. It passed
its checks, but left the tier too full for the last commit of every scenario. It now deletes all groups in place of one.
