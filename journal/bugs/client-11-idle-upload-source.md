# CLIENT-11: an upload with an idle source is not retried

**Found by** a model tester. A pipe was idle for 11 s, the leader restarted, and the commit failed without a second attempt.

**Cause.** The wait for the source extended the deadline of an attempt, but not that of its call.

**Fix.** It extends both.

**Test.** `upload_is_retried_after_its_source_was_idle_for_the_timeout`.
