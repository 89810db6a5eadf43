# ADAPTER-37: the write of a dead worker survived all prunes

Found by a model, in a review of earlier fixes.

## Symptom

A write whose worker died before it stored the checkpoint stayed until its run or thread was deleted.

## Cause

A prune cannot tell a dead worker from a slow one, so it kept the write.

## Fix

The prune deletes it. A live run sees the new fence, and stores the missing writes in the commit of their
checkpoint, or before `put_writes` returns if that commit came first. Writes of a direct `put_writes` stay,
because any process may store their checkpoint later.

## Test

`test_prune_between_a_write_and_its_checkpoint`.

## Cost

After a conflict, a run takes one more read for each checkpoint that its writes precede.
