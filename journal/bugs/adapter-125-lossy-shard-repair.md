# ADAPTER-125: a rerun of the migration after a lossy repair

`shard repair --accept-data-loss` deleted groups without a gap in the versions. A rerun of the migration took them for deletions of the
application, printed a warning, and exited with 0. `backup/migration_rerun_after_lossy_repair.py` shows that with the servers of f5579644 and f6f89e33.

A repair that deletes groups now skips 2^32 versions, as `Resume` does, and the existing check of the ledger fails the rerun. The skip precedes the
failed entry, so the child of a split inherits it. All replicas must agree on it, so it applies only to the repairs in `complete_row_repairs`: those that
a map of version 6 has authorized. A repair at version 5 stays undetected, with the warning.
