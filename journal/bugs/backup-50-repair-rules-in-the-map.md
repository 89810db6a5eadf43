# BACKUP-50: a repair of a shard of version 4 deletes groups incompletely

**Fix (V1).** From cluster version 6, the first authorization of a repair also enters `complete_row_repairs`, which selects the complete rules whatever the
version of the shard is. Version 5 of the map does not suffice, because a replica of f5579644 reads only the shard version, and would diverge. A lossy repair is
refused unless the map has version 6 or a halted replica reports version 5. An earlier authorization keeps its rules.

**Earlier repairs.** The rule left their inline rows. The activation of version 6 now deletes them and records the deletion. It reads only the inline table
and the rows that it names. Packs that such a repair has unpinned cannot be brought back.

**Tests.** `lossy_repair_of_a_shard_of_version_4_needs_a_finalized_map`, `complete_rules_leave_nothing_of_a_deleted_group_in_a_shard_of_version_4`, and the
former expected failure `activation_deletes_the_inline_payloads_that_a_repair_at_version_4_has_left`.
