# SERVER-25: at its connection limit, a node with polling clients accepted no connection

Found by a model tester.

## Cause

A listener closed only connections without a call for 1 s. The lower limit of SERVER-20 exposed that.

## Fix

If there is no such connection, it closes the least recently used ones that have had a call and have none in progress.

## Test

`connections_with_frequent_calls_do_not_keep_a_new_one_out` in `tiermem-security`.

## Cost

Beyond the limit, polling clients reconnect often, and a request that is under way can lose its connection.
