# Replaced tests of erasure

| Old test | What it asserted | Rule | Replacement |
|---|---|---|---|
| `erase_removes_the_common_prefix_of_the_groups_beside_a_boundary` | As an expected failure: `erase` succeeds, and no file has the prefix. | ERASE-12: `erase ADDRESS` fails if a boundary keeps its prefix. | `erase_fails_if_a_boundary_keeps_the_common_prefix_of_erased_groups`: it fails, names the prefix, and leaves no other marker. |
| `erase_leaves_no_name_in_the_boundaries_of_shards` | `erase` exits with 0, and no file has a name. | The same; the boundary keeps one character. | The same test expects that failure, and still finds no name. |
| `slow_export_delays_an_erasure_only_for_a_part_of_the_deadline` | A pass without any deletion ends an export. | ERASE-29: only a deletion in its group ends an export. | The same test deletes an object of the group first. A new one covers another group. |

## Verdict of the independent tester

The three entries match their diffs, the replacements are as strict, and the commits weaken no unlisted test.
`slow_export_neither_delays_nor_fails_at_the_erasure_of_another_group` covers less than its name says: the other group has only
a value of 5 bytes. With larger values in a shared segment, the export delays the erasure, and can fail (ERASE-34).

## A test that the change of ERASE-12 had missed

| Old test | What it asserted | Rule | Replacement |
|---|---|---|---|
| `erase_reports_a_prefix_that_only_a_boundary_keeps` | Both calls exit with 0, and only the second names the prefix. | ERASE-12 | The same test expects exit code 0 of the first call, and 1 of the second. |

Verdict of an independent reviewer, who read the diff and `erase.rs` but did not run the test: it is as strict. Both exit codes are exact, and the assertion
on the message is unchanged. That message follows only a complete erasure, so a timeout with the same exit code cannot pass.
