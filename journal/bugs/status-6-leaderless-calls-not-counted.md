# STATUS-6: calls that find no leader are not counted as failures

**Found by** a model tester. With three of five nodes down, all commits failed and the counter stayed at 0.

**Cause.** `NotLeader` always counted as a redirect.

**Fix.** It is a failure if the node names no leader and does not forward the call. A forwarded call does not count at the first
node, which in a large cluster often has no replica and so knows no leader. As for the other kinds, each retry counts.

**Test.** `not_leader_is_a_failure_only_without_a_leader_and_without_forwarding`. It needs the new field, so only the script was
seen to fail without the fix.
