# ERASE-51: the log of a split had the name of a group

Found while resolving the contradiction between diagnosis.md and erasure.md about names in logs. Class: leak. 95fe88a6 has it too.

## Cause

`request_split` logged the boundary key at the level `info`. Within a namespace, that key has the namespace and the start of a group name, or the whole name of `shard split --at`. Each byte is increased by 1, which hides nothing. No erasure reaches a log.

## Fix

The line names only the shard. A search of all other log lines at `info` and above found group names only in the reports of an inconsistent index, which erasure.md states.

## Test

`test_log_of_a_split_has_no_group_name` in python/tests/test_monitoring.py.

## Cost

None. `tiermem status` shows the boundaries.
