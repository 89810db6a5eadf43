# A model tester's check of the fixes from 3da70ed5 to d93b8714

No run lost a write or gave a wrong answer. Three of the four finds are consequences of these fixes. Every control passes.
Most runs used the server of d93b8714 with the Python client of 3da70ed5. The last token burst, CLIENT-33, CLI-12 and ERASE-52 used the new client.

## ERASE-52 | leak | The audit log of `tiermem backup` has the group names of shard boundaries

- Promise: erasure.md (logs "name a group only when they report an inconsistent index"), and security.md (no event has "a name from a data call"). The rest of ERASE-51.
- Trigger (plain use): a shard splits inside a namespace, and the operator runs `tiermem backup`. The log gets `CreateBackupRequest { cursor: b"...qbujfou.csvop..." }`, which is `patient-bruno` with each byte increased by 1. No erasure reaches a log. 2 of 2 runs, and one run under load with automatic and manual splits.
- Cause: `crates/tiermem-server/src/audit.rs:133` records each request except `SplitShard`, and the cursor of `CreateBackupRequest` (`backup.proto:24`) has boundary keys.
- 95fe88a6 has it too (run).
- Fix: omit the request of `CreateBackup`, or its cursor. That also lets `POLLED_CALLS` merge its events. Add a backup to `test_log_of_a_split_has_no_group_name`.

Script: operations/audit_log_of_backup_has_group_name (deterministic)

## SERVER-28 | crash | Overwrites bypass the bound on long names, and a node of 2 GiB exceeds its memory

- Promise: L4, and the bound of SERVER-22.
- Trigger: about 155,000 empty objects in a group whose namespace and name have 1,024 bytes, until `TierFull`. Then each is overwritten with a small searchable value. The peak was 2,055 and 2,150 MiB in 2 of 2 runs, each of which stopped at the first excess; no node was killed. An earlier run of 70 s with smaller commits reached 1,924 MiB. With plain values, the index grew from 149 to 503 MB, against a hard limit of 268 MB.
- Cause: `crates/tiermem-shard/src/key_growth.rs:43` credits an overwrite in full, although it adds payload rows with the key of the group, and leaves tombstones of the old ones. `crates/tiermem-node/src/data/long_names.rs:96` admits a growth of 0 before it checks the hard limit.
- A regression of the fix of SERVER-26: 3da70ed5 refuses the overwrites, and stays at 742 MiB. 95fe88a6 was not run.
- Fix: count the payload rows that a put adds and releases. Above the hard limit, charge overwrites to the tenant that has used its allowance, or refuse them for it.

Script: stress/overwrites_with_long_names_exhaust_memory (race; the margin is small, and a pass takes up to 150 s)

## SERVER-29 | promise | The long names of a neighbor refuse commits that append one record and trim one

- Promise: L2, and overload.md: "commits that delete as much as they add, continue".
- Trigger: one tenant fills the index. Another has ten traces in a group with a name of 1,000 bytes, and each of its commits appends one record to each, with `trim_to_last=1`. Its data does not grow, but commit 207 fails with `TierFull`. 2 of 2 runs.
- Cause: `key_growth.rs:35` charges each append, and nothing credits `trims`. `long_names.rs:106` never refunds, so (read) creations that a later commit deletes, conflicts and retries use up the allowance too.
- The rest of SERVER-26. 95fe88a6 was not run; it has no such bound.
- Fix: credit a trim that removes payloads, and refund deletions. Or state in overload.md that trims do not count.

Script: stress/long_names_of_neighbor_refuse_bounded_writes (deterministic)

## QUORUM-99 | promise | Two of five nodes behind a congested link are no longer detected if they form the second zone

- Promise: G14. The journal of QUORUM-98 names this as a cost, but slow-nodes.md has no such exception, and the README does not list it.
- Trigger (ordinary fault): zones of three and two nodes without a distance. Their link then gets 100 ms in each direction. No node counts as slow, in 3 of 3 runs. Under load, the median call took 67 ms, against 8 ms with 3da70ed5 (one run each).
- Cause: `crates/tiermem-control/src/slowness/mod.rs:295` and `:307` take the current latency between the zones as the floor, so the fault raises its own limit.
- A regression: 95fe88a6 and 3da70ed5 detect both nodes (run).
- Fix: take the floor from the lowest latency between the zones over a long period. Or add the exception to slow-nodes.md.

Script: zones/congested_link_of_smaller_zone_is_not_detected (deterministic)

## The changed tests

This judgment is from reading; no mutation was run.

| Test | Judgment |
|---|---|
| `long_names_exhaust_memory_of_replicas`, `test_long_names_are_refused_once_...` | Stricter. The test checks the deletions only with one tenant that has used its allowance, which is the harder case. It overwrites only one object, so it misses SERVER-28. |
| `token_creation_that_cannot_start_has_no_effect` | Stricter: its burst of 300 is back. |
| `calls_without_a_recipient_..._continue` | As strict. Its calls may now overlap, and a second test forces that. |
| `slow_export_delays_an_erasure_...` | As strict. Only the set-up changes the policy through a client, which retries. |
| `test_log_of_a_split_has_no_group_name` | Stricter. Its first form could not fail. It still misses ERASE-52. |
| `erase_reports_used_boundary_during_upgrade` | Stricter. |
| `finish_restore` | Stricter: the 60 s now include the calls. |
| `repeated_restore_keeps_no_result_of_the_earlier_command` | As strict. It has lost the check that the restore is incomplete, but needs a second plan that skips shard 1 within 60 s. |
| The model of the slowness tests | As strict: a map without zones has no distance. The new tests have no fault of the link of a zone. |
| The thread limit of the tests of `tiermem-server` | The assertions are unchanged. They run under less accidental load. |

## What held

- Restores: 4 clones with `skip` under random kills and pauses took the earlier backup, with both warnings. 4 clones on nodes that changed between 95fe88a6 and this build at each restart, with both command lines, took the newest one. In each pair of overlapping restores, one finished with the right data.
- ACCESS-21: 8,624 creations by 200 threads under kills and pauses all succeeded, with exactly one token each. 600 sampled tokens worked. The runs do not show whether a request ID was reissued.
- API-16: 26,790 prefetches of groups and 2,525 of a namespace were right during splits to 28 shards, kills, pauses, cuts and archive outages. The checker of a concurrent load of 6,632 calls found no violation. That run passes on 3da70ed5 too, so it does not confirm the fix.
- ERASE-51: the logs of that run had names only in the events of ERASE-52. On 3da70ed5, the same search finds the lines of the splits.
- QUORUM-98: single slow nodes of both builds were detected and recovered in a mixed cluster with three zones. Two unequally slow nodes of one zone were detected too.
- The scripts `output_closes_during_restart_command` and `upload_times_out_on_slow_link` pass.
- SERVER-25 and NETWORK-12 were only read.

## Leads

- A repeated `restore --accept-data-loss` on another coordinator plans while the first command starts the nodes. The later command then fails, contrary to backup.md, and a second claim appears. The running cluster removes it. When that cluster was killed within seconds, the claim stayed, and the next restored cluster showed `archive_shared`.
- The warning "lack payloads" is only in the response that starts the nodes, so it can be lost as that of BACKUP-69 was (read).
- A creation that is reissued keeps its secret, so the hash of a revoked token becomes valid again under a new ID (read).
- Concurrent commits that delete the same long names each get the credit for them (read).
- The failover from a paused node during an upload on a slow link was not measured.
