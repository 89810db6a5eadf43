# ACCESS-1: a late `tenant delete` destroyed the next tenant of that name

Found by a model tester.

## Symptom

The client abandoned an attempt and succeeded elsewhere. The tenant was created again, and the abandoned attempt deleted it.

## Cause

The request had only the name. The node took the incarnation from its map on arrival.

## Fix

`ListTenants` returns the incarnation. The client reads it once, and sends it with every attempt. Another incarnation is not
deleted.

## Test

`crates/tiermem-server/src/tests/late_attempts.rs`: `late_deletion_and_late_forwarded_write_spare_the_next_tenant`.

## Cost

One more call for each deletion.

## Alternatives and limits

A plain gRPC client that retries must set `incarnation` itself.
