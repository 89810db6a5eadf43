# SEARCH-31: a node confirmed its own wrong write time

- **Found by:** A model tester ([report](tester-8-search-fixes.md)).
- **Cause:** A node identified its reading by the Unix time that it had reported. After its clock was set, or after a restart, that time also fitted a later, correct period.
- **Fix:** A reading has the monotonic time of its node and an epoch, which changes at a restart and at a detected jump. The group row stores both. After the dispute, a node converts
  a monotonic time of its current epoch, and abstains otherwise. It keeps no history of disputes, so a correct node that did not see the dispute now votes too.
- **Test:** `node_whose_clock_is_set_during_a_dispute_confirms_no_wrong_time`; `consensus/corrected_clock_confirms_wrong_write_time`.
- **Cost:** About 80 bytes in each answer to `ReadClocks`, which a node of 95fe88a6 ignores, and about 30 for each node in an unresolved range.
- **Rejected:** Abstaining if two periods fit. A restarted node has only the later one.
