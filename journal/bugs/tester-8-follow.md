# Test of followers, appenders, waits and signed tokens

A model tester used separate processes on one machine, with five or seven nodes. The builds were a release build of 6b3d134c, and a development build of 4c4d0f47, which also merges trace records.

## What failed

| Finding | State |
|---|---|
| [JS-79](js-79-follower-ends-after-an-error.md): a TypeScript follower reported its end after an error. | Fixed |
| [ACCESS-24](access-24-accepted-loss-revives-signed-tokens.md): an accepted loss of the control group revived revoked signed tokens. | Fixed |
| The same loss revives a revoked stored token. | A revocation is one of the writes whose loss the operator accepts. The runbook now says what to check. |
| An appender that stays open across a restore continues after the restored records. Its `close` succeeds, although the trace lacks records in the middle. | The guide now says so. A commit has no condition on the identity of the cluster or of the trace. |

## What held

| Trial | Result |
|---|---|
| Two runs of 120 s and 150 s, with 32 kills, stops or pauses of one or two nodes, and with splits, moves, trims and backups | Four appenders wrote 114,000 records. Each of 14 followers in Python, asyncio with cancelled waits, TypeScript, server-sent events and `tail` got all records of its trace once and in order. So did 3,000 resumptions at old cursors, and 16,000 waits returned no old version. The second run merged at least 5,700 payloads. |
| The rolling upgrade from acfe92bb, with a rollback of two nodes | 16,800 records arrived once at Python and HTTP followers. Old nodes refused each new call. |
| A busy or idle leader that is paused, or cut off from its peers only | Followers and waits had the commit of the next leader within 2 s. An HTTP wait at the cut-off node failed as unavailable. |
| Deletions, replacements, expiries and trims of a trace, its group or its namespace | Open followers and cursors got `Conflict`, and waits returned. |
| A restore, two restores with `--at`, and an accepted loss of a shard | Open followers and cursors got `Conflict`, and no old version counted as unchanged. Each restore ended all signed tokens. |
| An appender with 20 forks, a full quota, an unknown outcome, an oversized record and 100 MiB of records | The trace had a prefix of the records, each once. |
| A follower that reads nothing while 200 MB are appended | The memory of its process grew by 2 MiB. |
| Five signed tokens (writable, two read-only, revoked, expired) in three namespaces, with each HTTP route of a namespace, and 27 Python calls, 11 TypeScript calls and 15 commands | No call exceeded the rights. Listings showed only the readable namespaces. |
| The expiry, the revocation of an ancestor's namespace or of the signer, and the deletion of the tenant | Open followers, waits and downloads ended. A token stayed invalid in a new tenant of the same name. |
| 150 revocations, each between two signatures | The earlier token was refused, and the later one accepted. |

## The changed tests

`test_token_limits.py` is as strict: each route of another namespace must still return 403, and `test_signed_tokens.py` opens a permitted event stream.
`test_http_schema.py` is as strict for the earlier routes, but generates no input for `follow` or `timeout_us`. 17 requests with malformed or extreme values got the expected answers.

## Not checked

A completed erasure during a follow, slow disks, wrong clocks, the limit of waiting calls, the list of 20,000 revocations, copies of directories, and plain gRPC clients.
The TypeScript addon preceded b995049f.
