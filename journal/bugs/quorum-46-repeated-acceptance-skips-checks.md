# QUORUM-46: a repeated acceptance skips the checks for other quorums

**Found by** a model tester. Two isolated nodes ran on disks from just after an accepted loss. The repeated command succeeded, and they served old values.

**Cause.** Since QUORUM-40, a repeated command resumes groups, but only a new loss required answers from the other nodes and the archive.

**Fix.** Both checks apply to each command with `--accept-data-loss` while any group is resuming. A repetition that names nodes which only the archive lists
is a new accepted loss.

**Tests.** `repeated_command_needs_answers_from_nodes_that_only_the_archive_lists` and `repeated_command_can_name_nodes_that_only_the_archive_lists` failed
without the fix. The script passed three times.

**Cost.** Without a control quorum, the repetition needs the archive too.
