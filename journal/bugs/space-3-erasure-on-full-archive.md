# SPACE-3: `erase` stalled on an archive with room for several packs

## Found

A model tester found it. Ten packs "must be rewritten" without an end (`tiers/erase_stalls_on_nearly_full_archive`).

## Cause

Erasure requested 128 packs at once, and the engine moved their payloads by group. Its uploads were larger than the free
space, or used it up without emptying any pack. Emptied packs were deleted only at the end.

## Fix

The live payloads of the requested packs fit one new pack. After a refusal for space, erasure empties one pack at a
time, the sparsest first, and has it deleted before the next; replaced backups then expire early. The engine no longer
repeats a failed request for packs by itself, which would keep the large one alive.

## Test

`capacity::erasure_needs_archive_space_for_only_one_pack`.

## Cost

A shard rewrites one new pack at a time for erasure, so a pass over many full packs takes longer. That was not measured.
