# CLIENT-9: `tail` fails when the leader is killed

**Found by** a model tester. It printed at most 450 of 9,000 records.

**Cause.** It did not resume an interrupted stream.

**Fix.** It reads again from the first record that it has not printed.

**Test.** `test_tail_continues_after_its_leader_is_killed`.
