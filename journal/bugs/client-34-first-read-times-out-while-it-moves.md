# CLIENT-34: the first read of a client timed out while its bytes arrived

Found by `message_that_keeps_moving_outlasts_the_timeout`, which failed in 5 of 24 runs on a busy machine.

## Cause

If the read through the seed shows no progress for 200 ms, the client also starts the regular call. On a slow link, that call waits behind the first response and times out, and its error ended both.

## Fix

After an `Unavailable` of the regular call, the read through the seed continues while it makes progress. The older test then passed 32 of 32 runs.

## Test

`first_read_that_makes_progress_outlasts_the_regular_call`.

## Cost

None. The value can still be transferred twice.
