# ACCESS-7: `up` turned authentication off

Found by a model tester.

## Symptom

`up` without `--credentials` reopened a secured cluster without TLS and tokens.

## Cause

`layout.json` did not store the directory.

## Fix

It does, and a start without the option uses it. If it cannot be loaded, `up` fails.

## Test

`reopened_cluster_keeps_its_credentials` in `crates/tiermem/tests/cluster/access/credentials.rs`.

## Cost

None.

## Alternatives and limits

A directory of the previous release has no trace of its credentials, so its first start must name them.
