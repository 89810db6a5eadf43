# ATTACHMENTS-4: nodes that lose their index in turn lose unlocated payloads

- **Found by:** A model tester, with `migration/index_losses_in_turn_lose_unlocated_payloads.py`.
- **Symptom:** After the third node had started without its index, values were lost whose segments were intact.
- **Cause:** The pin checkpoint is a row of the index. Without it, a node listed no copy and released the segments, and the leader took three
  empty answers for a loss. The audit of the simulation excused those copies.
- **Fix:** Two rules that hold after every boot, and store nothing. A node deletes no segment of an earlier boot whose directory names an
  unlocated payload. Before a leader records a loss, each surviving member searches those segments with the peer call `SearchSegments`.
  [ATTACHMENTS-3](attachments-3-unlocated-backlog.md) also shortens the window.
- **Test:** `unlocated_payloads_survive_the_loss_of_each_index_in_turn`. The audit no longer has the excuse.
- **Rejected:** Pins on all segments would be lost again with the next checkpoint, or make a boot load every directory into memory.
- **Cost:** After a start, old segments are deleted only once the node has rejoined the shards of their keys. If no member lists a copy, its
  reads fail until the search has read the directories. While a member runs an older build, no payload is recorded as lost.
