# SERVER-11: valid commits with many metadata keys exhausted the memory

Found by a model tester.

## Symptom

Five commits of 61 MiB with 8 million keys each took over 2 GiB.

## Cause

A decoded map takes about 20 times its encoded size, and only that size was charged.

## Fix

The keys of each request above 4 KiB are counted before it is decoded. Above 400 keys, each takes 160 bytes of
`metadata_memory` until the call ends.

## Test

`crates/tiermem-server/src/tests/slow_clients.rs`: `many_metadata_keys_are_admitted_before_they_are_decoded`.

## Cost

A tenant runs one commit with millions of keys at a time on a node.

## Alternatives and limits

One such commit is within the limits, and still takes about 1.4 GiB; two tenants can run one each. A charge to
`request_memory` would have let it keep all other requests out.
