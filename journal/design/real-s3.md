# An S3 service that we did not write

Nodes had only talked to our archive service, and that service only to `object_store`. A mistake shared
by both sides could not show. `cargo xtask test-s3` now runs nodes against SeaweedFS 4.18, and one list of
boto3 checks (`python/tests/s3_contract.py`) runs against SeaweedFS and against our service, with and
without TLS. Nothing ran against Amazon S3.

## What was wrong

| Finding | How we knew | Change |
|---|---|---|
| The upload of a pack had no checksum that a service verifies. The body is unsigned to save SHA-256, with the comment that a pack has its own checksums. But a new pack is not read back, so those are first checked when the local copies may be gone. | Reading `with_payload` of `object_store` beside `pack-verification.md` | Each PUT carries CRC-64/NVME. Its cost in a demotion wave is not measured. |
| We expected SeaweedFS to verify that header. It refuses a wrong `Content-MD5`, but accepts a wrong CRC-64/NVME. | The new check failed | The check runs only against our service, and the manual asks for TLS to such a service. |
| `object_store` reports every 404 as `NotFound`. We excluded only `NoSuchBucket`, so the 404 page of a proxy meant "the pack is lost" for a GET and success for a DELETE. | Reading our mapping | Only `NoSuchKey` means that. Any other 404 makes the archive unavailable. |
| Our service answered an unknown key ID with `NotSignedUp`, the default of `s3s`. | boto3 | `InvalidAccessKeyId` |

## What held

| Assumption | Evidence |
|---|---|
| Of eight concurrent PUTs with `If-None-Match: *`, one wins; a later one gets 412 | Both services |
| A conflict during an upload is 409, and calls for a retry | [The S3 user guide](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-writes.html) and the SDK reference. A node reads the footer, and retries if the object is absent. |
| A range past the end is clamped, a suffix may exceed the object, and a range that starts past the end is 416 | Both services |
| An object is readable and listed right after its PUT. DELETE is idempotent. | Both services |
| A listing has pages of 1,000 keys, and `shard-1/` does not match `shard-10/` | Both services, both list versions |
| An absent key is 404 only with `s3:ListBucket`, and otherwise 403 | The GetObject reference. The manual requires the permission. |
| A pack in an offline storage class gives `InvalidObjectState`, which is not `NoSuchKey` | The botocore reference. It is not taken for a lost pack. |
| 503 `SlowDown` calls for exponential backoff, above about 3,500 writes or 5,500 reads a second for a prefix | The AWS knowledge center. Nodes back off from 25 to 800 ms over 8 attempts, and each shard has its own prefix. |

The AWS SDKs also add jitter to their backoff. Ours has none, so requests that fail together retry
together. That is left open: it was not observed, and the pack store has no seeded random source.

## Runs

Development profile, on a shared and loaded 32-core machine.

| Run | Result |
|---|---|
| Demo | 43 s, 599 migrations, 92 packs left; all 366 conversations verified |
| Chaos, seed 0, first run | Round 2 never became healthy: a node kept an empty replica after its removal from a shard. The archive was not involved. Commit 74c8636 had just fixed that defect, after these binaries were built. |
| Chaos, seed 0, with that commit | 4 rounds in 221 s passed: 83 faults of 22 kinds, 30,691 commits, 30,429 reads, 3,696 moves |

The faults of the archive itself still run only against our service, which has an API for them.
SeaweedFS was never killed, so these runs say nothing about its durability.
