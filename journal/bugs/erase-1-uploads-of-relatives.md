# ERASE-1: after a split, `erase` waited for as long as a related shard uploaded

## Found

A model tester found it. It showed "waits for running migrations" until the load ended
(`journal/erase_waits_for_uploads_of_related_shard`).

## Cause

The epochs of a relative were compared with the counter of this shard at its split. The relative has its own, lower
counter, so its new uploads seemed to precede the split.

## Fix

A pass reads the counter of such a relative once, and waits only for the attempts up to it.

## Test

`erasure::waits::erasure_does_not_wait_for_later_uploads_of_an_ancestor`.

## Cost

One call for each busy relative in a pass.

## Alternatives and limits

Under continuing deletions, one `erase` still runs two passes in each shard, and failing archive requests slow each.
That is bounded, and unchanged.
