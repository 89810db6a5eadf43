# Tests that the commit with attached payloads has replaced

Cluster version 6 proposes no inline payload. The simulation still does below that version, as the released builds do.

| Test | Change | Reason |
|---|---|---|
| `inline_commits::*`, and the planted bugs that use their scripts | They run at version 5. Three also run at version 6, and `attached_commits` has the counterparts of the others. `overwrite_during_stream` also waits 20 s. | They assert that payloads are rows. |
| `logs_retain_inline_bytes_only_for_an_absent_member_and_within_a_limit` | Deleted. `each_byte_is_written_once_on_three_nodes` asserts that no log has payload bytes. | The limit on the lag of a member is gone. |
| `group_that_is_deleted_during_its_write_back_is_erased` | Unchanged at version 5. At version 6 it asserts that the erasure waits, and then erases. | A pass now waits for the locations, which the test suspends. |
| `commit_with_stalled_logs` | It also stalls the write of attachments. | A stalled log no longer delays a small commit, so the TTL rightly began 8 s earlier. |
| The two tests of the one-round model | They check the new model. | The earlier one described designs that were not built. |
