# ADAPTER-38: concurrent reads made an update a direct put

Found by a model, in a review of earlier fixes.

## Symptom

Under clock skew, an `update_state` as `__copy__` or `__input__` was not the latest checkpoint if the saver read
over 10,000 others meanwhile.

## Cause

Its first read was remembered only in a bounded table that all callers share.

## Fix

Each thread or task also keeps its own last four reads in a context variable.

## Test

`test_update_is_the_latest_after_many_concurrent_reads`.

## Cost

None. A wrapper that moves each call to another thread or task still relies on the shared table.
