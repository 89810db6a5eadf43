# API-7: an upload failed after followers had restarted

Found by a model tester.

## Symptom

On a slow link, the commit ended with "the holders of shard 1 keep changing".

## Cause

The copies that replace those of a restarted holder were not pinned. Their holders released them while the other payloads were
still being copied.

## Fix

The commit pins its old and its new copies until it ends.

## Test

`commit_holds_the_copies_that_replace_those_of_a_restarted_node` in `crates/tiermem-verify/tests/scenarios/stalled_streams.rs`.

## Cost

None.
