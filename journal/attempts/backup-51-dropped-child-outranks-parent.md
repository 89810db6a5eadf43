# BACKUP-51: the backup of a dropped child prevents a restore

Open; no code was changed. A model found this remainder of BACKUP-41 by reading, and reproduced it only in the simulation, with a
copied backup of the map in place of an accepted loss. `restore` adopts all dropped splits or none, and none if the backup of a dropped
child would replace the current one of its parent. It then refuses, and its error names `--at` and `--accept-data-loss`.

| Option | Why not |
|---|---|
| Prefer the child | If the parent's backup follows the loss, discarded writes would replace acknowledged ones without an error. |
| Prefer the parent | If its backup precedes the split, the restore would omit backed-up writes without an error. |
| Compare the times of the manifests | A wrong clock would select the wrong history. |

`restore_adopts_a_dropped_split_beside_one_with_a_backup_of_its_child` shows it.
