# ATTACHMENTS-3: unlocated payloads pile up, and block `declare-lost`

- **Found by:** A model tester, with `writepath/unlocated_backlog_blocks_declare_lost.py`.
- **Symptom:** After a bulk load of tiny values and a power cut with one dead machine, every `declare-lost` timed out.
- **Cause:** Only the bytes of the unlocated payloads had a bound, which permitted 8 million. The report of each node lists them all.
- **Fix:** A leader has at most 4,096 unlocated payloads in a shard, and 16,384 in all its shards. Further commits write their payloads first.
  The locator starts a round as soon as it has a full batch.
- **Test:** `count_of_unlocated_payloads_is_bounded` and `shards_share_the_limits_of_their_node`.
- **Cost:** A bulk load that outruns the locator takes two rounds for some commits. A new leader does not count the payloads of its
  predecessor, which it locates first. The report still has no pages, so a backlog that an older build has left can exceed its timeout.
