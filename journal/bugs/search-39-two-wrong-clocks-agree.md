# SEARCH-39: two wrong clocks counted as agreed while the correct node restarted

- **Found by:** A model tester ([report](tester-9-core.md)). Documents that were committed while the third of three running nodes restarted stayed an hour ahead.
- **Cause:** In a round without a quorum, two equal clocks gave an undisputed write time, so the commit stored no readings. That exception was meant for the two voters of a core.
  They cannot complete a commit: a quorum is two voters of the core *and* any third voter.
- **Fix:** The exception is deleted. A write time needs a round with a quorum, as the start of a TTL does. That also covers clocks that jump after the third node has stopped.
- **Test:** `commit_during_the_restart_of_a_third_voter_has_the_correct_write_time`; `consensus/two_wrong_clocks_agree_on_write_time`.
- **Replaced test:** `two_voters_of_a_core_commit_documents` asserted that the clock returns a time with two nodes, which is the cause, and committed only after all nodes had started.
  The new test begins the commit with two voters. It requires that the commit succeeds once the third has started and not before, and checks the stored time, with correct and with wrong clocks.
- **Cost:** While only two nodes answer, a commit with search fields waits for the third before its proposal, and is `UNAVAILABLE` without an effect after 4 s, which clients retry.
  After `declare-lost --accept-data-loss`, a shard with two voters also refuses it while its leader has further peers and none of them answers.
