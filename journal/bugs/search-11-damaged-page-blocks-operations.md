# SEARCH-11: a damaged index page blocked backups, moves and erasure for good

Two model testers found it in 95fe88a6. After one changed byte in an archived page, every object was readable, but `move`, `erase`, `backup` and `restore` failed, and `status` stayed degraded.

**Cause.** Repair treated a page like the data of a user, and no command removed one.

**Fix.** The shard command `DropSearchPages` removes pages. Repair proposes it for each page that it has left with copies only in damaged files or on lost nodes. Reads, migrations, erasure and the scrub all mark such files.
The bytes are then a dead payload of the group, which erasure removes like any other. A backup and a restore do not need a pack whose live payloads are all pages.

**Test.** `damaged_archived_page_blocks_no_move_erasure_or_backup` and `restore_needs_no_pack_that_has_only_pages`.

**Cost.** It needs cluster version 7. An archived group gets a new page only after its promotion. As after any damage, a backup is incomplete until repair has moved the other payloads of the pack.
