# BACKUP-52: a full archive refuses backups until the hold ends

Not fixed: it is now the documented behavior for every full archive; see `deletion-holds.md`. `status` shows `archive_space_held`, and `tiermem erase`
ends the hold. The test is `refused_backups_name_the_hold_and_erasure_ends_it`.
