# SEARCH-40: a write time was corrected without the only correct node

- **Found by:** A model tester ([report](tester-9-search-fixes.md)). Two paused or restarted machines outvoted the correct one, which was partitioned for some seconds.
- **Cause:** The leader stopped asking after any converted time, even one that confirmed no reading, or after 10 attempts. The plurality then decided for good.
- **Fix:** While a node of a range has not answered, the range is resolved only if a converted time confirms the selected reading, or if all other readings are in the future or precede the last agreement.
  Otherwise it stays unresolved until that node answers, is declared lost or is removed. The leader probes such nodes each second, and scans its groups again only after an answer or a new disputed commit.
- **Tests:** `correction_waits_for_the_only_node_that_can_confirm_a_time`, `correction_stops_waiting_for_a_node_that_is_declared_lost` and `supported_correction_is_confirmed_or_the_only_possible_one`;
  `consensus/correction_ignores_late_correct_node`, also with `--restart` and `--no-partition`.
- **Cost:** While such a node is down, exports of the group and time filters that separate the readings stay `UNAVAILABLE`. That can follow a single wrong clock too, if its node is down and the others have restarted.
- **Limits:** If every node has restarted, paused or is lost, the plurality decides ([SEARCH-10](search-10-wrong-clock-misdates-documents.md)). By the code, a machine whose monotonic clock has
  a second error of the opposite sign, without a new epoch, still confirms its own wrong time.
