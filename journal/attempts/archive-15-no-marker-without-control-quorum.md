# ARCHIVE-15: a recent copy of the archive is accepted

Fixed while the control leader answers. A pack becomes the only copy of a payload only after its PUT, a recorded sequence marker and its
read-back, in that order. That covers moves, repacks, and a demotion soon after an upload. An upload that keeps a local copy waits for no marker.

`copy_of_the_archive_that_is_one_second_old_takes_no_pack` and `copy_from_before_the_upload_of_a_warm_group_is_refused_after_its_demotion`
failed without the fix.

**Cost:** Such an upload takes four round trips to the archive instead of two, one more PUT on each service and a control entry. Concurrent uploads
share them. The entry no longer starts the tasks of all shards. If every upload needed its own marker, the requests of
docs/reference/scaling.md would cost 1.00% of the storage.

**Open:** No marker is recorded without a control quorum, or on a service that has begun to refuse writes since the PUT.
`outdated_copy_of_the_archive_takes_no_pack_without_a_control_quorum` is the expected failure. The packs that the copy lacks are reported when they are read
or listed, and copying its objects into the real archive restores everything.

| Option | Why it was not built |
|---|---|
| Keep the local copies until the quorum returns | It breaks the promise that migrations continue without the control group. |
| Record a marker in the log of the shard | It protects only that shard. A shard on other nodes, which may be cut off, has the same inputs as if the first had uploaded nothing, so it must use the copy. |

## Review

A second model agrees, without a new trial. A node can refuse the copy only after it has learned of an upload that the copy lacks.
Passing markers between peers would narrow the case, but needs a new message, and a partition still hides them.
