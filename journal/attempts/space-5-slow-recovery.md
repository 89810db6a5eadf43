# SPACE-5: the tier stays 94% full after a burst of uploads

94% is the capacity without the reserve. These runs of `tiermem-bench interference --case uploads --server-cpus 0 --rate RATE --recovery DURATION` had
100 uploads, on a tmpfs, while other work kept the 32 cores at a load average of 40 to 140.

| Build | Turns a second | Recovery | Result |
|---|---|---|---|
| 57d4f0c | 800 | 50 s | At most 76% full, and 35% after a further 40 s. No sample had an error. |
| 57d4f0c | 1,600 | 70 s | Over 92% for about 10 s, then 74%. No sample had an error. |
| 57d4f0c | 1,500 | 30 s | 93 to 94% for the last 30 s. Errors fell from 1,250 a second to none. |
| 86a5a7f | 1,900 | 100 s | 90 to 93% for 80 s, and errors for two minutes. Then 80 to 86%, without errors. |

**Cause.** No run hung. In the last one, commits took seconds before the tier was full. Relief had uploaded the burst after about 25 s, and live data then filled about a third of the
tier. But compaction mostly copied 3 to 25 MB/s, against up to 140 in the first two runs. It competes with the commits for the CPU, and each of 49 changes of leader dropped its
queued requests. The waiting commits took the space as fast as it returned.

**Open.** Nothing was changed. Commits would have to yield CPU time to compaction while the tier is full. The simulation has no limit of CPU time, so no test shows this.
`commits_resume_after_concurrent_uploads_have_filled_the_tier` checks the recovery without such a limit, and passed with eight seeds.

**The two leads** in `open-leads.md` were only compared with the code. A stuck evacuation needs a shard without a leader or an unreadable payload. A write-back loses its copies only if
it takes over 4 s, and is then repeated.

## On four CPUs

Runs with 16 uploads and tiers of 420 MiB shared four CPUs of a machine at a load average of about 40.

| Build | Turns a second | Result |
|---|---|---|
| Before the fix of SPACE-14 | 1,500 | 208, 1,311 and 20,338 errors. The last run stayed full for 90 s. |
| After it | 1,500 | 0, 63, 1,273, 2,123 and 3,454 errors. The four runs with a timeline fell below 80% within about 30 s; one filled up again a minute later. |
| After it | 2,200 | Over 50,000 errors in two runs, which were full again a minute after the uploads. |

SPACE-14 thus removes one cause at most. `storage/saturated_cpus_keep_tier_full.py` has the last workload. Its one run showed the bug with only 2 errors, and its control passed.
