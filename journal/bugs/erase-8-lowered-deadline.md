# ERASE-8: a lowered deadline was missed

## Found

A model tester found it. After `policy set erasure.deadline=90s`, files had a value for over 100 s
(`tiers/lowered_erasure_deadline_is_missed`).

## Cause

A node slept up to 10 minutes before it read the policy again.

## Fix

It reads it every 5 s.

## Test

`erasure::waits::lowered_deadline_is_met`.

## Cost

One read of an index row every 5 s.
