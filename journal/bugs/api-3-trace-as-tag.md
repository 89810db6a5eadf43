# API-3: a tag listing returned a group without that tag

Found by a model tester.

## Symptom

A large tagged group was replaced by one with a trace of the name of the tag, and was still listed.

## Cause

The uncollected row of the old tag was confirmed by any object of that name.

## Fix

Only a value confirms it.

## Test

`crates/tiermem-shard/tests/shard/tags.rs`: `trace_does_not_revive_the_tag_of_a_deleted_group`.

## Cost

None.
