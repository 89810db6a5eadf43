# SERVER-21: one valid commit took 1.5 GiB, and reads of many metadata keys stalled a node

Found by a model tester.

## Cause

A message of 64 MiB holds 8 million metadata keys, and each takes about 160 bytes once decoded.
One step of a range read decoded 256 objects, and so half a million keys, without a yield.

## Fix

A commit has at most 2,500,000 keys. The clients check that, and a node counts them before it decodes the message. Any 1,000 objects fit, and so does each page of an export.
A step of a scan ends after 2,048 keys.

## Test

`commit_with_too_many_metadata_keys_is_refused_before_it_is_decoded` in `tiermem-server`, `read_decodes_many_metadata_keys_in_short_steps` in `tiermem-shard`, and `python/tests/test_memory.py`.

## Cost

It is a new limit. A larger commit, which needs over 1,180 objects with on average over 250 keys, must be split.

## Limits

Metadata that stays encoded would need no limit, but the maps are fields of the public Rust types.
A response is still encoded and dropped in one step, and a commit is decoded and applied in one. With a million keys, that stalls other commits for seconds, and on a busy
machine its leader can count as slow and lose its role in each attempt (`stress/commit_of_metadata_keys_stalls_shard`).
