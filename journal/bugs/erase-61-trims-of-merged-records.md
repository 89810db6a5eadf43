# ERASE-61: trims of merged records kept an erasure from completing

Found by a model tester. A regression of fd0fcb4e, which was never released.

## Symptom

While 32 traces with merged records were each trimmed ten times a second, `tiermem erase` did not complete in 38 s. The nodes reported
`cannot rewrite a payload with trimmed records: shard 1 has no reachable leader`. Without merges, it took 18 s.

## Cause

After it has replaced a trimmed payload, the leader reads the first payload of the trace again. If that is another replacement with trimmed records, it may be that of an interrupted call,
so the call fails. It recognized a replacement by the ordinal of its slot, but a merged payload has such an ordinal too. Each concurrent trim into a later merged payload thus failed the whole batch.

## Fix

A replacement keeps the version of its slot, so the check compares that too. A later merged payload has only records that were trimmed after the call began.

## Test

`python/regressions/storage/trims_of_merged_records_block_erasure.py`.

## Cost

None.
