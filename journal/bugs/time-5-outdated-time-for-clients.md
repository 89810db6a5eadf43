# TIME-5: a resumed node reports its outdated time to clients

**Found by** a model tester. A worker fetched the time from a node that had just resumed, and then put items that had already expired.

**Cause.** The routing reported a time as confirmed however old its samples were, and whatever the peers had answered.

**Fix.** It reports only a verified time: most nodes of a round agree with it, and that round is at most 15 s old and follows
the latest sign of a suspension. A node has no sign right after a pause of both clocks. A client whose own clock
contradicts the answer therefore repeats the call with `verify_time`, which waits for a new round.

**Cost.** A client with a wrong clock makes a second call each minute. A node that reaches no quorum reports an
unconfirmed time after 15 s.

**Not covered.** Two machines that were paused together are the majority while two other nodes are down. This is from reading.

**Tests.** `resumed_machine_reports_no_past_time_as_confirmed`,
`only_the_resumed_one_of_three_machines_reports_its_time_as_unconfirmed` and
`time_that_contradicts_the_local_clock_is_verified`. All were seen to fail without the fix.
