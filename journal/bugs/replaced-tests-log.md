# Tests that the own Raft log has replaced

Only the last two had failed. See [the design](../design/raft-log.md).

| Test | Why | Replacement |
|---|---|---|
| `engine_recovers_a_prefix_after_each_power_loss`, `engine_recovers_from_a_power_loss_during_a_large_purge`, `engine_recovers_from_a_power_loss_after_unsynced_appends` | They needed `SimulatedEngine`. | `log_recovers_a_prefix_after_each_power_loss`, for the new log. The files of raft-engine are no longer torn by any test; their writer is unchanged. |
| `memory_log_meets_contract`, `power_loss_keeps_a_prefix_with_all_synced_batches` | `MemoryLog` is only a model now. | `log_meets_contract_before_and_after_its_conversion`, and the planted bug `skipped-log-sync` |
| The shape `has_real_log`, in 1 of 17 seeds | Every seed has the real log. | `has_log_audit`, in 1 of 3 |
| `storage/read_error_at_start_truncates_raft_log.py` | A file is read with one call, so it had no second read. | The fault applies to all log files, and the script checks that it has occurred. |
| `storage/restart_after_failed_fsync_trusts_page_cache.py` | An overwrite takes no space from a thin pool, so no sync failed. | The zeros of the log files are first returned to the pool. |
| The chaos faults that damage a file | They skipped the fault if the chosen file had only zeros. | They choose another file. |
| `_slow_fsync.c` and `_blocked_fsync.py` | A synced AIO write calls no `fdatasync`. | They also refuse `io_setup`, so the node syncs on a thread. |
| `random_runs_catch_skipped_log_sync` | It required that a seed without its shape misses the bug. Every seed now has the real log. | The same check among all seeds |
| `slow_pack_rewrite_does_not_delay_the_erasure_of_other_segments` | Its set-up reached no rewrite of a pack in 7 of 20 seeds, its own included, and in 6 of 20 before the change. | It repeats its first writes until both groups share one pack. The checks are unchanged. |
