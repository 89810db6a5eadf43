# SERVER-21: one valid commit took 1.5 GiB

Found by a model tester.

## Cause

A message of 64 MiB holds 8 million metadata keys, and each takes about 160 bytes once decoded.

## Fix

A commit has at most 2,500,000 keys. The clients check that, and a node counts them before it decodes the message. Any 1,000 objects fit, and so does each page of an export.

## Test

`commit_with_too_many_metadata_keys_is_refused_before_it_is_decoded` in `tiermem-server`.

## Cost

It is a new limit. A larger commit, which needs over 1,180 objects with on average over 250 keys, must be split.

## Limits

Metadata that stays encoded would need no limit, but the maps are fields of the public Rust types. Concurrent reads of such objects still stall a node.
