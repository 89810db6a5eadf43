# TIME-31 (open): an overdue erasure after a jump of the leader

`StartArchiveWait` stores the confirmed time of the leader, which is wrong during a dispute. `measure_age` counts a time in the future as an age,
so after the dispute, `status` reports an overdue erasure and is not healthy. The pass starts early, and then waits for the retention of backups.
`consensus/jumped_leader_reports_overdue_erasure.py` shows it, also with the servers of f5579644. Storing the start of the interval would probably fix it.
