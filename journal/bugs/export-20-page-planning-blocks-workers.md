# EXPORT-20: the planning of export pages blocks all workers of a leader

**Found by** the script of [EXPORT-14](export-14-pages-with-millions-of-metadata-keys.md). One of its three exports failed with "stopped responding" at a load average of 140 on 18 cores,
and all three failed on c8bf7d13 at about 190.

**Cause.** A page of 100,000 metadata keys took about 95 ms of CPU time, and was planned without a yield. Four exports occupied all three workers of their leader,
and another request waited for several pages. A client replaces a connection that is silent for 500 ms during a probe, and an export gives up after five attempts.

**Fix.** The planning yields after 4,000 keys. The first listing has 16 objects, and each later one as many as have 4,000 keys, up to 100.

| Three exports on 14 idle cores | Before | After |
|---|---|---|
| Slowest concurrent small read of each export | 921, 230 and 1,338 ms | 26, 28 and 26 ms |
| Duration | 2.8 to 3.4 s | 3.1 to 3.3 s |

**Rejected.** Smaller pages would import more groups in several commits.

**Failed experiment.** With 140 busy loops on 14 cores, two exports of the old build took 33 and 37 s, but succeeded. So the CPU shortage alone does not always exhaust the attempts.

**Test.** `export_yields_while_it_plans_a_page_with_many_metadata_keys` counted 2 yields without the fix, and needs 20. The script of EXPORT-14 passed 2 of 2 runs with the fix, at load averages of 70 to 110.
It was not run again at 190.
