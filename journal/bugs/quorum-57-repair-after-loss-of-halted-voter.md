# QUORUM-57: `shard repair` is refused after the loss of a halted voter

**Found by** a model tester. Three replicas had halted, and one of their nodes was then lost or wiped. The command said "2 of the 4 replicas have halted", and the shard stayed down.

**Cause.** It required a halted majority of the voters that are not lost, although fewer already prevent a quorum.

**Fix.** Lost and empty voters count like halted ones. The halted replicas must outnumber the silent voters, which may have applied the entry.

**Test.** `shard_is_repaired_after_one_of_three_halted_voters_is_lost_or_wiped` failed without the fix. The script passed three times, also with `--wipe`.

**Cost.** Beside two lost or empty voters, one halted replica suffices, if no other one has applied the entry.
