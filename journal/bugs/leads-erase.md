# Leads on erasure

| Lead | What was run | Result |
|---|---|---|
| `erase --max-wait 60s` timed out under load. | Five debug nodes on a busy machine. Four threads appended to, trimmed and read 200 traces, in 25,000 commits. | Three calls took 10 to 11 s and left no marker, and all reads were correct. |
| A byte search misses compressed index blocks and backup rows. | `erase_removes_text_from_compressed_index_blocks_and_backup_rows` uses markers that LZ4 hides. | The decoded search found them before the erasure, and not after it. All tests of erasure in `--test cluster` now use it. |
| Superseded backups keep a group of a dropped history. | A scenario | [ERASE-11](erase-11-dropped-writes.md) |
| A symbolic link in `quarantine` keeps its target. | A test on real processes | [ERASE-16](erase-16-link-in-quarantine.md) |
| A `.rewrite` file whose deletion has failed stays behind a gap. | `purge_deletes_a_rewrite_file_before_a_gap` puts such a file back, with and without a restart. | The next purge deleted it. |
| A second corruption drops the link of ERASE-16. | A unit test | [ERASE-23](erase-23-second-quarantine-drops-link.md) |
