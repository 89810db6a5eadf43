# BACKUP-28: `tiermem backup` failed at `--timeout` on a slow archive

- **Found by:** A model tester, with two services at 2 s of latency.
- **Cause:** The first `CreateBackup` call waited for the backup of the cluster map. With the checks of the archive's identity, that takes five or more requests in sequence.
  The call to the control leader had a limit of 15 s too.
- **Fix:** The control leader runs that backup as a task, and callers poll it by a request ID, which the cursor carries. A new leader starts an unknown request again.
  An error repeats until a retry succeeds, so the command still reports an outage after `--timeout`. Below cluster version 5, the old call remains.
- **Tests:** `no_poll_of_a_backup_times_out_on_slow_services` was seen to fail without the fix. The two other scenarios in `slow_archive.rs` passed before it too.
  `operations/backup_times_out_on_slow_archive.py` passed three times.
- **Cost:** Two peer calls a second for each waiting caller.

## The lead with 3 s of latency

| Two services, real processes | Before, with `--timeout 120s` | After, with the default timeout |
|---|---|---|
| A later backup | 79 to 82 s in four runs | 55 s in two runs |
| The first backup of the cluster | Unfinished when the run ended after 120 s | 80 s |

In three of those four runs, nodes also reported that reads from the archive fail. A read of an absent, empty or moved object asked the services in sequence, within one
timeout of 5 s. It now asks all others together, after a miss or after 500 ms without an answer, and no run had that warning. This costs a further GET to each other service for a slow read.
From 4.5 s of latency, such a read still times out. `latencies_of_slow_services_do_not_add_up` checks the change, and was not run without it.
