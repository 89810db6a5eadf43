# CLIENT-21: repeatedly dropped connections make calls time out

**Found by** a model tester. Behind a firewall that dropped idle connections, commits took 0.7, 1.2, 2.2 and 4.2 s, and the fifth
timed out. It was a regression of CLIENT-3.

**Cause.** Each connection that silence ended doubled the silence timeout for five minutes, as if the link were slow.

**Fix.** The doublings end when the last call that the replacement has interrupted succeeds within the base timeout. A small call
thus does not end them while a large one is still being retried. Calls that take over 500 ms by themselves still look like a slow
link. The fix has no cost.

**Test.** `repeatedly_dropped_connections_are_replaced_within_the_timeout`, seen to fail without the fix.
