# QUORUM-38: `--accept-data-loss` destroys a healthy shard whose voters change during the command

**Found by** a model tester, with one slow link and five drains. All replicas of all groups were deleted. Without the flag, the command advised it.

**Cause.** The command compared the reports with floors that it read after them, so no voter seemed to have the newest state. The loss named the old voters as survivors,
and the new ones discarded their replicas. Reports from different moments can have the same effect.

**Fix.** The floors are read between the two rounds of reports. A loss is accepted or advised only if each node has the same applied entry and tombstone of that group in both
rounds, which then show one moment. Otherwise the call is `UNAVAILABLE`, and the client repeats it. The archive is read during the first round, so that no wait follows the second.

**Tests.** `accepted_loss_spares_a_shard_that_moves_during_the_command` failed without the fix. `no_loss_is_accepted_for_voters_that_are_replaced_between_the_reports` was
written with the fix. The script passed three times, and once with `--without-flag`.

**Cost.** The command waits while a survivor still applies its log.
