# MCP-2: a cancelled change replaced a later save

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** In a failover, a cancelled `save_memory` or `delete_memory` got a conflict, read the new version and committed again.
- **Cause:** The tools ignored the cancellation.
- **Fix:** It drops the change. A commit that has been sent is conditional on the old version.
- **Tests:** `test_cancelled_change_spares_a_later_save`; `http/cancelled_mcp_call_replaces_later_save`.
- **Cost:** None.
