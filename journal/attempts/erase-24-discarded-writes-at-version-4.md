# ERASE-24: before `upgrade finalize`, `erase` does not wait for discarded writes

This bug is open. It is the remainder of ERASE-11 and ERASE-14 at cluster version 4, which a model tester found.
`older_copy_erases_the_later_writes_of_its_original_at_version_4` shows it. The designs below were examined, and none was built.

| Design | Why it fails |
|---|---|
| Record the deletion as version 5 does. | A node of the previous release cannot apply that command. |
| Record it with a released command. | None records the deletion of an absent group or namespace. |
| Run an unrecorded pass within the sweep. | The pass waits for `backup.retention`, but each new claim restarts the sweep, and each new leader the pass. |
| Refuse `erase` in such a cluster. | Its map does not show whether the sweep is recent, so each cluster that was ever moved would lose the command. |

## Review

A second model agrees, without a new trial. `FinishForeignSweep` resets `last_foreign_shard`, so nothing stored shows that discarded writes remain.
A flag in memory would be lost at a restart or an election, and `erased` would still be unreliable.
