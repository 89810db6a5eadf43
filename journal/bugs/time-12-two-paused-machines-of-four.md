# TIME-12: store calls with a TTL fail after a pause of two machines of four

**Found by** a model tester. With one node down, two machines were paused for 3 s with both clocks. Each put with a TTL then
failed, and `status` showed no clock warning. The fix of TIME-5 had caused this.

**Cause.** Neither half of the nodes had a majority, and four samples correct neither.

**Fix.** A node with one agreeing peer sets `Routing.is_time_verifiable`. A client whose own clock agrees is the third clock,
and accepts that time. A node without a majority warns with `cluster_time_unconfirmed`.

**Cost.** Earlier clients, and those whose clock matches neither half, still get an unconfirmed time.

**Not covered.** A worker on one of the two paused machines accepts their time until NTP has set its clock. This is from
reading.

**Test.** `two_paused_machines_of_four_leave_the_confirmation_to_clients`, whose check of the warning was seen to fail
without the fix. Its check of the routing and `verifiable_time_is_confirmed_only_by_a_matching_local_clock` need the new
field, and ran only with the fix.
