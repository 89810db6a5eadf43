# TIME-16: a worker that resumes together with its node puts expired items

**Found by** a model tester. After a pause of 8 s with both clocks, items with a TTL of 6 s had expired when their puts returned.

**Cause.** The worker fetched the time from the node on its own machine, which had not received a message since the pause.

**Fix.** A put or refresh already reads its group. The store now fetches the time after that read, and from the leader, to which the
responses of a quorum have just brought their times. A node that answers instead of the leader first samples its peers. So does one
whose time is behind the upper bound of an unconfirmed leader.

**Rejected.** Asking the leader before the read extends the bug to each worker on the machine of that leader.

**Cost.** A round of clock samples for each TTL start of a client whose calls are forwarded. One more round trip lies between the
read and the commit of a put, so concurrent puts conflict more often.

**Tests.** `time_after_a_read_includes_a_pause_of_the_client_and_its_seed` and
`test_ttl_starts_at_the_time_of_the_leader_after_a_read` were seen to fail without the fix.
`resumed_leader_reports_no_past_time_after_a_read` checks the existing behaviour on which it relies.
