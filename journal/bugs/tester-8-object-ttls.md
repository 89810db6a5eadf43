# Test of the TTL of an object

A model tester read 52196ca4, b7ade3da and 6d673bb9, and ran a development build as five separate nodes on a busy machine. Each case ran once, unless noted.

## Findings

- [CLI-13](cli-13-expire-succeeds-for-expired-trace.md), fixed: `expire` succeeded for a trace that had just expired.
- **The histories cannot detect a lost TTL.** A `Snapshot` has no TTLs, and `wait_for_expiries` waits only for the objects that still report a short one.
  An object whose TTL a split or a restore had dropped would pass both. The histories also give no trace a TTL. To close the gap, record `ttl_us` in each read,
  and compare it in the model. The first two cases below made that comparison.

## What held

| Case | Result |
|---|---|
| Four writers of values and traces, during four splits, killed and paused leaders, a restart of all nodes, moves to the archive and an erasure | 6,575 commits and 26,681 expiries. No object expired early, returned or had a wrong TTL, and none with a short TTL remained. |
| The same writers and splits, with one or two clocks an hour ahead, one an hour behind, and all set back by 20 s | 7,076 commits and 26,776 expiries, with the same result |
| Restart without traffic; two nodes down; no quorum for 12 s; a paused leader whose successor removes the TTL | Each object expired once a leader could act, and the last one stayed. |
| Retries | A request ID with another TTL is refused. A retry after the expiry returns the first result, and writes nothing. |
| Names that are written again after the deletion of a range, a group or a namespace with 9,000 TTLs | The new objects stay. |
| Trims, replaced traces, tags, object targets, archived groups, the three kinds of search, and TTLs of groups and namespaces | As documented |
| Commits that require an absent object, of 1 byte to 40 MiB, while 100,000 objects of their group expire | All 825 succeeded. |
| Full tier without an archive service | `ttls` was accepted, and the expiries made room for a write. |
| Erasure after the deletion of a namespace, a group or a range with running TTLs | No file has their names. |
| Restore of two shards | TTLs that changed between two backups are right, and end at their original times. |
| Restore from a cluster whose clocks were three days ahead | The TTLs restart after the documented 10 minutes, and then end. |
| Import that is killed, then split, backed up, restored and resumed | The deferred TTLs start with the next commit of the group. An export during an expiry succeeds. |
| An expiry that halts its shard at a damaged object | `shard repair --accept-data-loss` resumes it, and the other TTLs end on time. |
| Nodes of acfe92bb, mixed nodes, and new nodes before `finalize`, each through every node (two runs) | Python, HTTP and the command line refuse, and write nothing. The rollback works. |
| Command line of acfe92bb | It refuses to export a TTL, and to import format 5. The new one resumes its export. |
| A client that has seen version 8, after acfe92bb restores an earlier backup at the same addresses | The put is refused, and is not applied. |
| Invalid and misspelled TTLs in Python, TypeScript, HTTP and the command line | All are refused. |

## Changed tests

- transfer.rs and command_line.rs are as strict as before. `read_contents` ignores only the expiry time, and still compares the TTL.
- Without TTLs, `expiry_times` of the model stays empty, so `allow_expiries` is false, and `resolve_expiries` rejects only what `reveal_version` already rejects.
  `RESTORED_VERSION` is assigned only in runs with TTLs. The model is thus as strict as before for other histories.

## Minor observations

- `ls --expiry` of a namespace ignores that option.
- A 304 response has no `Tiermem-Expiry-Time-Us`, and `ttls` keeps the entity tag, so an HTTP cache keeps an outdated expiry time.
- Quotas were not tested beyond the existing test.
