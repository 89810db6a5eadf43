# NETWORK-9: the name in `--archive` was resolved only at the start

Found by a model tester.

## Cause

The option was parsed into socket addresses.

## Fix

The node keeps the name, and its HTTP client resolves it for each connection. While lookups fail, it uses the latest address, however old. The address at the start still removes duplicates from the list, and decides the default of `archive.durable`.

## Test

`archive_name_is_resolved_for_each_connection` in `tiermem-server`.

## Cost

One lookup for each connection. Without credentials, error messages show `localhost` in the URL of a named service, because the service accepts no other name in `Host`.

## Limits

A node still does not start while the name cannot be resolved.
