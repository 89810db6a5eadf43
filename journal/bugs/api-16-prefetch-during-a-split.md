# API-16: a prefetch during a split skipped its group

Found by a model tester.

## Cause

The prefetch of a group checked the ownership for its first snapshot, but selected and touched the group in later ones, which can follow a split.

## Fix

It checks the ownership again at its end, and otherwise fails with `NotLeader`, so the client calls the child.

The other calls of `tiermem-node/src/data` and `split` that take a second snapshot were read for the same mistake, and none was found: `explain`, `move` and the calls to an owner
check the range afterwards, a namespace call continues at the end of the remaining range, and reads use a later snapshot only to find other copies or to record a touch.

## Test

`prefetch_follows_a_group_that_a_split_moves` in `tiermem-server`.

## Cost

None.
