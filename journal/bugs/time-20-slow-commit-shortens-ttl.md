# TIME-20: a follower restart during an upload shortens its TTL

**Found by** a model tester. After a rolling restart of the followers, a group with a TTL of 15 s lived for 0.3 s.

**Cause.** The leader read the start of the TTL once, before it replaced the copies of the restarted holders.

**Fix.** It reads the start again for each further proposal. If a commit under a TTL is applied over 1 s after that, it also raises
the start before it answers.

**Cost.** One more log entry for such a slow commit.

**Not covered.** TIME-21: the duration of the last proposal still counts at cluster version 4, if the call ends without an
answer, or if it exceeds the whole TTL.

**Tests.** `replacement_of_copies_does_not_shorten_the_ttl` and `delay_after_the_proposal_does_not_shorten_the_ttl` were seen to fail
without the fix.
