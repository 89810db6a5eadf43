# ACCESS-15: concurrent uploads exceeded the quota of bytes

Found by a model tester.

## Symptom

Forty uploads that ended together stored 120 MiB under a quota of 4 MiB.

## Cause

Each passed the check before any was counted.

## Fix

The last check of a commit reserves its bytes on the node until the commit has been counted.

## Test

`crates/tiermem-verify/tests/scenarios/tenants.rs`: `concurrent_commits_share_the_quota`.

## Cost

Near the limit, concurrent overwrites are refused sooner.

## Alternatives and limits

Reservations are local to a node, so leaders on different nodes can each use the free bytes within the documented second.
