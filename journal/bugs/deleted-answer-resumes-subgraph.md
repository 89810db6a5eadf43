# `unattributed_writes="delete"` kept the answer to an interrupt of a subgraph

- **Cause:** LangGraph stores the answer also on the checkpoints of the enclosing graphs, which get no child while the subgraph is interrupted.
  Only the parents of a run's records counted as continued, so the next `invoke(None)` used the deleted answer.
- **Rule:** A run has also continued the checkpoints in `parents` of its metadata. Without the serializer, all checkpoints of a lower depth count.
- **Test:** `test_langgraph_unattributed_writes.py`; all 8 cases were seen to fail without the fix.
