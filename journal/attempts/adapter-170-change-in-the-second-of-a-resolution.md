# ADAPTER-170: a rerun refuses a change from the second in which its conflict was resolved

**Found by** CI: `test_resolved_conflict_follows_the_source` failed once. No data is lost, and the error names the remedy.

**Cause.** SQLite has whole seconds, so the change seems older than the put in tiermem. Such an item is copied only if the run is linked to the earlier one by an item with the same `created_at`, which each put of
SQLite renews. The test therefore failed if a second began between the two puts of the resolution.

**Tests.** `test_change_in_the_second_of_a_resolution_is_copied` forces those times, and is the expected failure. The older test now waits for a second in that case only, which no model tester has reviewed.

**Fix to try.** Keep the update time of the source in the ledger entry, and compare with that. It changes the stored entries, and was found too late.
