# NETWORK-11: with a name in `--archive`, an outage of the name server made cold reads fail

Found by a model tester.

## Cause

A regression of NETWORK-9. Each connection resolved the name, and previous addresses counted only for 5 minutes.

## Fix

The resolver of a bundled service starts with the address from the start of the node, and uses the latest address at any age while lookups fail.

## Test

The second half of `archive_name_is_resolved_for_each_connection` in `tiermem-server`.

## Cost

While the name server drops queries, each new connection waits 0.5 s.
