# MCP-2: a cancelled change replaced a later save

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** In a failover, a cancelled `save_memory` or `delete_memory` got a conflict, read the new version and committed again.
- **Cause:** The tools ignored the cancellation.
- **Fix:** It drops the change. A commit that has been sent is conditional on the old version.
- **Tests:** `test_cancelled_change_spares_a_later_save`; `http/cancelled_mcp_call_replaces_later_save`.
- **Cost:** None.
- **Second pass:** A model tester found that a cancelled save could land after the deletion of its still absent name, which sent no commit. The deletion now commits, which fences the save from cluster version 7 on (`test_deletion_fences_a_cancelled_save`).
