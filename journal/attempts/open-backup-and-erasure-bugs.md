# Open bugs of backups, erasure and exports

None of these designs was built.

| Bug | Script | Why it stays open |
|---|---|---|
| ERASE-41 | `migration/repeated_upload_restores_erased_pack` | Only a tombstone refuses a repeated PUT. One for each deleted pack would have to stay for ever, because the delay of a proxy has no bound, and would slow every listing. |
| BACKUP-58 | `consensus/two_wrong_clocks_misdate_backup` | Two of three machines with one wrong time look like one wrong machine. Either bound is as wrong after a jump in its direction. A fix must store both bounds, and correct them after the dispute. |
| BACKUP-57 | `backup/splits_under_archive_faults_delay_first_backup` | The script splits six times while a fifth of the requests fail. It passed its only run, so the bug is still not reproduced. It kills no node, unlike the run that showed it. |
| ARCHIVE-39 | `tiers/starved_archive_leaves_clients_waiting` | 480 of 600 clients had no response after a minute. A fix must limit the connections that a node opens to a slow service. The script imitates those clients, so it must then use real nodes. |
| EXPORT-23 | `backup/old_forwarder_drops_export_format_version` | After an old forwarder, the request equals that of f5579644, which would corrupt the values (EXPORT-21). No other field survives the forwarding. |
| ERASE-34 | `clients/erasure_in_shared_segment_fails_export` | The export would have to copy the overwritten payloads out of a segment before its hold ends. |

Two further designs for BACKUP-58 were rejected without an implementation:

- A refusal of `restore --at` between the stored bounds would also follow a single wrong clock. With an error of a day, no time of that day could be restored.
- A median without the nodes that have seen their monotonic clock jump would pass the script. It misses paused machines, and lets one of them outvote two correct nodes that were only stalled.
