# ERASE-12: a shard boundary keeps the common prefix of erased names

This bug is open. It was a part of [ERASE-9](../bugs/erase-9-trimmed-records.md).
`erasure::erase_removes_the_common_prefix_of_the_groups_beside_a_boundary` shows it. The designs below were examined, and none was built.

| Design | Why it fails |
|---|---|
| Choose a boundary without that text. | Every key between two names has their common prefix; see [Boundaries](../design/erasure.md#boundaries). |
| Hash or encrypt it. | Each node must compare it with any name, so a binary search recovers it from the files of one node. |
| Refuse a split with a long prefix. | Such a namespace would grow without bound in one shard, and existing boundaries would stay. |
| Shorten it after the erasure. | See below. |

A shorter boundary hands an empty range from one shard to its neighbor. The system relies on ranges that only shrink:

| Mechanism | Effect of a range that grows |
|---|---|
| Request results | The receiver lacks them, so a retried commit would be applied again, and bring the erased group back. |
| Version counters | The receiver's may be lower, so a condition on a deleted group could hold for its successor. |
| Releases of segments | A release is permanent for its range. The receiver could refer to a segment that the giver has released for those keys, which is a loss. |
| Backups | A restore narrows the range of a manifest, and cannot widen it. The backups of two neighbors are from different times. |
| Walks over shards | A namespace deletion or a listing continues at the end of a range, and would skip keys that moved behind it. |

Each needs a protocol across two logs and the map, which is a merge of shards. A mistake there loses data, while this leak is limited to a prefix
that several group names shared. `tiermem erase ADDRESS` warns of it, and `split.automatic = false` avoids it.

## Review

A second model agrees, without a new trial. Routing needs the boundary, and no log command moves one. The warning is printed only by
`tiermem erase ADDRESS`; a call without an address does not know the erased names.

## Decision

The leak is a documented limit, and is not fixed. `tiermem erase ADDRESS` now fails in place of the warning, and does not print `erased`. It does so for
a prefix of one character too, because a minimum length would be a guess about what identifies a person.

## `erase` without an address

It printed `erased` in spite of such a boundary. The last poll now asks the nodes for the boundaries with which a remaining group begins, and returns the others in
`retaining_shard_ids`. The command then warns, and does not print `erased`. `erase_without_an_address_is_not_confirmed_once_only_a_boundary_has_a_name` tests that.

The cluster keeps no erased name, so it cannot tell such a boundary from one that an operator has typed with a name that no group ever had. The exit code therefore stays 0:
with 1, each `erase` would fail for ever after a split at `users/m`.

The whole fix was examined again, and not built. Any replacement of the boundary hands keys to a neighbor, with the five effects above. The old text would also have to leave the
ranges of manifests, lineages, releases and the backups of the map. The name therefore stays in the files.
