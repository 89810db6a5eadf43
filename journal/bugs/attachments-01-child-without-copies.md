# A resumed child recorded attached payloads as lost

Found by reading, before the release. Two holders of an unlocated payload missed its locations and a later split. All other voters
of the child were destroyed. After `--accept-data-loss`, the child started from the outdated parent, asked its own replicas for copies,
found none, and recorded the payload as lost. Both survivors still had it.

**Fix.** After an accepted loss, a replica that gets its first state shares the copies and pins of the local replica that still has
its keys. That covers a copy of the parent and a download from another survivor. It keeps them until it has applied an entry of the
resumed shard and the locations.

**Test.** `lost_child_finds_the_attached_copies_of_its_outdated_parent`, with the planted bug `uninherited-attachments`.

## A related deadlock

A voter whose log had the only local copy of an attachment installed no snapshot. With a full tier it could neither write that copy
nor learn that it was no longer needed. It now installs a snapshot in which those payloads have their locations or are deleted.

**Test.** `voter_with_a_full_tier_installs_a_snapshot_that_has_the_locations_of_its_log_copies`.
