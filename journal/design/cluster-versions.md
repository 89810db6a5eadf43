# Format 4 and cluster versions

## Problem

Format 3 encodes everything by position, compares one version in the handshake, and closes a connection on a
frame that does not decode. Each new field therefore stopped the whole cluster. The index has no journal, so a
crashed directory also holds log entries that the next build must apply with their old effect.

## Encoding

| Option | Cost | Decision |
|---|---|---|
| Protobuf or MessagePack for all rows | A tag for each field of billions of rows, and a conversion that must survive a crash at any row | Rejected, not built |
| A frozen copy of each type for each version | Two decoders for every command | Rejected |
| A self-describing last field | One byte if unused; two bytes and the named fields otherwise | Chosen |

The end of the input decodes as the default, so every record of format 3 is a record of format 4, and the upgrade
is one atomic rename of `identity`. One row did not fit: the node's copy of the cluster map has a field after the
map. Its new form starts with a zero byte, which no node ID does.

## Activation

A version in the cluster map alone is not enough: replicas learn of a map at different log positions, and would
apply one entry in different ways. The control log therefore records the decision, and each shard's log repeats it.

Activating automatically once all nodes are upgraded was rejected, because it would end the rollback exactly when
the new build first takes the full load. Version 4 is the exception: format 3 cannot connect to it, so there is no
mixed cluster, and its fixes must not wait for an operator.

`finalize` asks the nodes for their ranges instead of reading them from the map, where they would be stale after a
rollback. A node that is rolled back between its answer and the entry exits when it meets the new version. It must
not store that map first: it would drop the unknown fields, and keep the incomplete copy after its next upgrade.

## Limits of the test

In `tiermem-verify upgrade`, a debug build acts as version 5, which differs only in its number. That covers the
handshake, the rollback, the activation and the refusals. Unknown calls and fields are covered by a transport test
with two sets of types. Whether a real version 5 withholds its new records has to be tested with `--new-binary`.

## Builds of version 4

Data of formats 3 and 4 opens at cluster version 4, so every check that guards a stored format stays. Activating version 5 at the first start would remove those too. That was not built:
an accepted loss of version 4 must be replaced before any activation, so such a cluster has to run at version 4 anyway.

Ten other checks only spared a node of 86a5a7f from calls that it lacks. They are deleted with two peer calls and the restore check by map, and the handshake now refuses that build.

A model tester opened plain, restored and degraded clusters of 86a5a7f after a stop of all nodes, and finalized them. Against the changelog, it also tried two rolling upgrades, and neither lost data:

- From 86a5a7f, the cluster is unavailable from the third node to the fifth.
- From f5579644 at version 4, the prefetch of a split namespace can time out until the upgrade ends.

## Unreleased builds of version 6

b910d3fa added two fields to `ArchivePass`. The tester found that the row of ec69b736 then failed to decode, and stopped erasure while `status` was healthy. The row therefore has a new key.
A `RecordArchivePass` entry of such a build that is still in a log does not decode. No release has written one.
