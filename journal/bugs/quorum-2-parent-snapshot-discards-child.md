# QUORUM-2: a snapshot of a parent discards the upper half

A model tester found it. Three voters skipped a `Split` entry through snapshots. The other two failed before any had
downloaded the child, and its ten values were lost.

**Cause.** A replica installed a snapshot with a narrower range, and deleted its old rows, without the child.

**Fix.** The snapshot waits until the node has state or a tombstone for each shard that took keys. The node downloads
them from any replica; a state in which it is no member becomes a tombstone. The removal of a replica waits in the same
way.

**Tests.** `parent_installs_a_snapshot_only_after_the_node_has_the_child`; `model membership --without
child-before-snapshot`.

**Cost.** A lagging voter of the parent catches up only after the child, and not at all while no replica of the child
answers.
