# API-6: a read failed at a quarter of the documented limit

Found by a model tester.

## Symptom

A read with over 64 MiB of metadata raised `LimitExceeded`.

## Cause

The header of a read stream has all metadata, and the client decoded at most 64 MiB.

## Fix

The client also accepts the 256 MiB of the read limit.

## Test

`read_returns_more_metadata_than_fits_in_a_request` in `crates/tiermem/tests/cluster/grpc.rs`.

## Cost

None.
