# BACKUP-14: one unrelated key made `restore` wait without a message

## Found

A model tester found it. A key with an empty segment or a tab blocked the command
(`storage/foreign_key_blocks_restore`).

## Cause

`object_store` fails a whole listing for one name that it cannot parse, and the search for clusters retried that.

## Fix

The HTTP layer reduces the reply to that listing to its valid prefixes.

## Test

`pack_store::unrelated_keys_hide_no_cluster` in `tiermem-archive`.

## Cost

None.
