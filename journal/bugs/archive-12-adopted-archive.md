# ARCHIVE-12: an adopted archive got no warm payloads

- **Found by:** A model tester, with `operations/adopted_archive_gets_no_warm_payloads.py`.
- **Symptom:** With backups off, the cluster was healthy after `take-ownership` of an emptied archive, and one lost disk lost 20 values.
- **Cause:** Only a backup or the daily listing of the scrub looked for missing packs.
- **Fix:** The map records the adoption before the archive is changed. The control leader then has each shard mark its missing packs,
  outside the budget of the scrub, and repair replaces them. The cluster is unhealthy meanwhile, also across restarts. The sweep
  after every `take-ownership` makes the same check, which covers cluster version 4, without the problem in the status.
- **Test:** `adopted_archive_gets_the_warm_payloads_again`, which failed without the fix.
- **Cost:** Two more listings for each shard, and a HEAD and a log entry for each missing pack.
