# SERVER-42: a leader with a slow disk showed rows that a later command had deleted or restored

Found by reading, and confirmed in the simulation. No release has it.

**Cause.** The commands that a quorum committed in one step were applied early in one transaction. A transaction omits a row that is created and deleted again, and a file row that returns to
its first value. The log may store only the first of those commands. The index then had the intermediate row, and no early row hid it. Migrations, backups and later early commands read that state.
A missing file row could thus have released a segment that is in use. That consequence was not reproduced, and neither was a wrong answer to a client. The model missed it, because it has no rows.

**Fix.** Each early command has its own transaction, so the index always stops between two of them.

**Test.** `early_rows_are_exact_while_the_log_stores_a_part_of_their_commands`.

**Cost.** Early commits no longer share the write of the shard row. It was not measured. Other commits are unchanged.
