# STATUS-21: `survives` counts voters that are cut off from their peers

**Found** by a model tester (`status_counts_cut_off_voters_as_survivors`). With the peer ports of two nodes cut, `status` said "3 of 5 voters are active" and "any 2 nodes". One more failure stopped all shards.

**Cause.** `survives` used only what each voter said of itself.

**Fix.** A leader reports `inactive_voter_ids`, which the definition of [STATUS-20](status-20-voter-with-hung-disk.md) uses. For a leader of cluster version 6, it uses the count of active voters.

**Test.** Cases of `only_working_voters_and_readable_copies_are_tolerated_to_fail`.

**Cost.** `survives` falls for a moment when a busy leader misses the responses of a voter, as the health already did.
