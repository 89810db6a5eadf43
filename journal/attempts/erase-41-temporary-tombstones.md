# ERASE-41: temporary tombstones

Open. This design was only read against the code.

Every deletion would set `PackDeletion::keeps_name`, and the last check of the removal, after 17 hours, would delete the tombstone. That closes the bug for Amazon S3, which refuses a signature after 15 minutes.
The bundled service accepts any date, so the leak would only need a longer delay there. The design needs these further parts:

- The last check must not delete the tombstone of a fenced upload. After a split, another shard may hold that record.
- The objects of backups have no record of their removal, so nothing would delete their tombstones.
- A restore or an accepted loss drops records of removals, and would leave their tombstones for ever.
- With several services, a read reports a tombstone as a truncated pack, and skips the identity check that follows a 404.

It costs a PUT on each service for each deleted pack, and longer listings.

A second reading could not show that the design spares live packs. A tombstone on each service makes a read of a pack that a restore or a merge of services has brought back fail as truncated, and the merge itself can
replace a pack with it (ARCHIVE-42). Deleting a tombstone without knowing all records of fenced uploads would admit the late upload that E4 excludes. It was not built.
