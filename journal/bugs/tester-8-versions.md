# Test of serving only at cluster versions 7 and 8

A model that did not write the change ran five nodes of a development build as separate processes. It found no loss and no wrong answer. Each case ran once.

## Conversions

Each run compared all objects, versions, tags and overrides, and from format 6 on the hits of three searches. It then split shards, moved groups between the tiers,
finalized, erased a group, killed all nodes, backed up, and restored on empty nodes, with the same comparison between those steps.

| Fixture | Before or during the conversion | Result |
|---|---|---|
| `release-4`, `-5`, `-7` | Ten starts of all nodes, each killed at a random time | Equal |
| `release-5` | Two nodes wiped | Equal |
| `release-5` | All disks full | Four nodes exit with the cause, and convert once they have space. Equal |
| `release-6` | One node missing and declared lost; it returns later | Equal up to the erasure, after which the script ended. The node exits |
| `format-3`, `release-4`, `-5`, `-6` | acfe92bb serves the old version, writes, splits, sets a TTL of 40 s, and is killed | Equal. A retry returns its first result. No group expires early, or over 1 s late |
| `release-5` | A new node starts beside four of acfe92bb | It exits, and acfe92bb reopens its directory |

## Rollbacks

acfe92bb ran with three archive services, while a client appended and moved groups. Each phase wrote, uploaded, deleted, searched and backed up.

- A rolling upgrade with a mixed phase, a split, a rolling rollback, an erasure, a second upgrade and `finalize` lost none of 484 appends.
- The same with kills of all nodes, and a fourth service that this build had added, lost none of 251. acfe92bb then restored a backup of this build.

## Deleted and changed tests

| Test | Finding | Now |
|---|---|---|
| Three scenarios of BACKUP-36 | The bug exists: a count of 1 restores `release-4` without its last namespace. The refusal of an unmounted volume had no test. | Two tests in `test_release_formats.py` |
| `new_leader_resumes_the_pass_at_version_5` | That cause of ERASE-35 is gone. The script for an old leader passes with acfe92bb, so it showed nothing. A restarted node still repeats its pass. | `restarted_follower_resumes_its_pass`, with a control; the script is deleted |
| `both_halves_of_a_split_write_their_payloads_back` | A stored log can have such a split. | `each_half_of_a_split_at_version_5_keeps_its_inline_payloads` |
| `older_copy_at_version_4_erases_…` | The activation still records those deletions. | `conversion_from_version_4_records_…` checks the records, but not the erasure of such packs |
| Three tests of the file headers and gaps of format 5 | The reader still has that code. The other deleted log tests used the deleted writer. | Restored for the reader |
| `loss_at_version_4_keeps_the_dropped_backups_…`, `child_of_a_split_at_version_4_…` | No loss is accepted by the rules of version 4 any more, but converted data can have the state of one. | Not replaced |

### `script_catches_migrated_inline_payload`

It hid no bug. The planted bug lets a migration copy a payload without locations. That succeeds for an attached payload, whose bytes are in segments. The bytes of an inline
payload are only in its row, so the copy fails, the write-back ends meanwhile, and the next attempt is right.

The attached variant raced with the write-back too, which decided which invariant the audit reported, and it had begun to fail. The script now suspends the write-back,
and catches the bug with both kinds. `relocation_skips_an_inline_payload` covers the check in the state machine.

## Leads

- An archive service was appended by a rolling restart, within seconds of a restart of all nodes. In 2 of 12 such runs of this build, and in none of 8 of acfe92bb, the first node stayed unhealthy with `copy_unverified`
  until the leaders of the shards had the new list, because their listings failed. `node restart` would wait there.
