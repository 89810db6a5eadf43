# The marker rule does not slow a wave

**Problem.** On a quiet machine, three alternating runs of `tiermem-bench wave --wave-percent 50 --rate 2500` gave these figures. The gate is 139 MB/s.

| Commit | MB/s | Duration in s |
|---|---|---|
| f5579644 | 149, 162, 135 | 56, 51, 62 |
| 83ba8b60 | 153, 119, 122 | 55, 70, 68 |

The two slow runs ended with 27.47 GB of segments instead of 26.9 GB. The suspect was rule A1, under which a failed or slow call for a sequence marker fails or delays an upload.

**Result.** No upload of this benchmark waits for a marker, and waves of 3 GB show no regression. No code was changed. The two slow runs were not reproduced and
remain unexplained: their logs were not available, and the disk had no space for the full size.

## Counts

The wave makes files warm, so each keeps one local copy, and A1 does not apply. Temporary log lines in `start_upload` and `require_marker` confirmed that in the two waves
with `--wave-percent 50` below. The other counts come from the logs and from one `status --json` a second, in all runs of the next table.

| Count during a wave | Before A1 | With A1 |
|---|---|---|
| Uploads with `is_only_copy` | Not measured | 0 of 406 |
| Calls of `require_marker` | | 0 |
| Longest authorization of an upload | Not measured | 22 µs |
| Failed copies, incomplete migrations, abandoned attempts | 0 | 0 |
| PUTs of packs | 199 to 210 | 200 to 212 |
| PUTs of markers and claims | 3 or 4 | 3 or 4 |

Some logs of both builds have failed segment compactions, all after the wave and with a closed or refused connection, as at the shutdown of the cluster.

## Rates

All runs had `--wave-size 3GB --warmup 2s --quiet 3s --reclamation-timeout 1s`, the generator of f5579644, and 14 reserved vCPUs. Other work shared the disk.
The builds alternated, and each pair had the same seed. No run had an error or a wrong answer. The builds with A1 (f7b8069a, and 9917916e with the log lines in the last row)
and f37acf34 had the development profile.

| `--wave-percent`, `--rate`, `--groups` | Seeds | Baseline | Baseline, MB/s | With A1, MB/s |
|---|---|---|---|---|
| 100, 1000, 2000 | 1, 2, 3 | f5579644, release profile | 165, 155, 152 | 156, 141, 165 |
| 100, 2500, 20000 | 4, 5 | f37acf34 | 155, 159 | 159, 164 |
| 50, 2500, 20000 | 12, 13 | f37acf34 | 164, 174 | 179, 175 |

Three runs have no pair: f7b8069a had 157 MB/s (2 GB at 500 turns a second) and 168 MB/s (second row, seed 6), and f37acf34 had 171 MB/s (4 GB at 35%).

## What varies in both builds

- **Congestion.** The steady rate is about 200 MB/s, near `scheduler.rate`. After disk stalls, one node lowered its floor from 45 MB/s to between 22 and 33 MB/s in three runs,
  one each of f5579644, f37acf34 and f7b8069a. A recurrence divides the growth of that limit by 12, and a wave ends with its slowest node. A wave of 60 s
  has more time for a recurrence, so this is the first hypothesis for the slow runs. The scheduler has not changed.
- **The end of the wave.** In the run with 141 MB/s, two nodes uploaded nothing for 2 s before their last packs, while segment compactions had begun. f5579644 had such gaps of 1 s.
  Their cause was not isolated.

The larger segments are probably an effect of the longer run. The turns add 11.6 MB/s of payloads, with three copies, so 13 s more add 0.45 GB of the 0.57 GB.

**Next step.** Repeat the full size with equal `--seed` values and `--data-dir`, and search `logs/` there for `congestion limits background work`. If `--scheduler fixed` removes the
difference, the congestion limit is the cause.
