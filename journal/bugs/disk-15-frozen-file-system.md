# DISK-15: a frozen file system paused a whole node

- **Found by:** The set-ups of the scripts of QUORUM-2 and QUORUM-63, which stall one disk with `fsfreeze`. It is a regression of [AIO](../design/disk-path.md).
- **Cause:** `io_submit` of a write waits for the thaw in spite of `RWF_NOWAIT`, and it ran on a thread that serves requests.
- **Fix:** Overwrites run on blocking threads, like all other writes. Small reads keep AIO. The six `fsfreeze` scripts no longer turn AIO off.
- **Tests:** `overwrite_runs_only_on_a_blocking_thread`; `storage/frozen_file_system_pauses_node`.
- **Cost:** One hand-off for each write. It was not measured again. In the rows `pad` and `aio` of the design note, AIO for reads and writes together saved 3% of the CPU time
  and 0.3 ms of the median commit at 2,000 turns/s.
- **Rejected:** Detecting the freeze before each write, because it can begin after the check.
