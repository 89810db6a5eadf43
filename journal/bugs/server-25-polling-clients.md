# SERVER-25: at its connection limit, a node with polling clients accepted no connection

Found by a model tester.

## Cause

A listener closed only connections without a call for 1 s. The lower limit of SERVER-20 exposed that.

## Fix

If there is no such connection, it closes the least recently used ones that have had a call and have none in progress.
With only that, 7 of 33,000 reads still timed out among the reconnections, so connections also got half of the budget in place of a quarter: at least 4,096.

## Test

`connections_with_frequent_calls_do_not_keep_a_new_one_out` in `tiermem-security`.

## Cost

Beyond the limit, polling clients reconnect often, and a request that is under way can lose its connection. Some of their calls can then still time out (`stress/polling_clients_beyond_limit_time_out`).

## The backlog

The listeners had the default backlog of 128 connections. A client that finds it full repeats its SYN only after 1, 3 and 7 s. They now take `net.core.somaxconn` (`listener_queues_a_burst_of_connections`).
That has not ended the timeouts. On the overloaded machine of the trial, the control of the script failed too. A random choice among the recently used connections made no difference there, and was not kept.
With 1,200 clients and a limit of 512 connections, 15% of the reads failed with either backlog, and 0.1% without that limit. The bug is therefore still open.
