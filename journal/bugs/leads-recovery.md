# Leads on backups and accepted losses

| Lead | What was done | Result |
|---|---|---|
| `restore` misses a dropped split if only the child has a later backup. | Read, simulation | Fixed with BACKUP-51 |
| `--accept-data-loss` does not name the shards that it starts empty. | Read | True. The command that selects the backups now prints them. |
| QUORUM-50 remains in a full archive. | Simulation | QUORUM-72 |
| The coordinator of an accepted loss has a rolled-back disk. | `rolled_back_coordinator_aborts_no_loss_that_a_participant_has_committed` | It passed without a change. |
| A survivor that is `down` brings a dropped split into its parent. | Simulation | QUORUM-71 |
| A late node keeps the floor of a dropped child. | Simulation | QUORUM-73 |
| An accepted loss drops a trimmed payload that a rewrite has taken out of the archive. | Read; `rewritten_cold_payload_stays_in_the_archive_at_all_times` | Until its next upload, the new payload has three local copies, so it takes three failures to lose it. A clone had the trace at each of eight times after the rewrite. Without backups, no such copy exists. Nothing was changed. |
