# ADAPTER-129: a compaction by response ID deleted another worker's turn

**Found by** a model tester. Worker A compacted by the ID of its last response after worker B had added a turn. That turn was neither stored nor summarized.

**Cause.** The session replaced all items of a fresh snapshot, although the summary ends at the response.

**Fix.** The session records where the items of its latest response end, and replaces only that prefix. It refuses any other response ID, and a response with fewer items than the prefix. See [the rules](../mechanisms/openai-agents.md). The record uses the existing lookup of the running compaction; if that finds nothing, the result is a refusal.

**Tests.** The three tests `test_compaction_of_a_response_*`.

**Cost.** A response ID from another process or session object is refused. Each `get_items` walks the call stack once more.
