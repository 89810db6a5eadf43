# SEARCH-39: two wrong clocks count as agreed while the correct node restarts

Open; no code was changed. A model tester found it, with `consensus/two_wrong_clocks_agree_on_write_time`.

**Cause.** Without a quorum of samples, `State::record_samples` takes two equal clocks for undisputed, so the commit stores no readings. The fixes of SEARCH-31 and SEARCH-32 do not change that path.
The script was run only on builds without them.

**Fix to try.** Keep the time disputed in a round without a quorum if the last round with one was disputed. The correction must then accept a converted monotonic time that equals none of the recorded times,
or the commit must wait for a quorum. Waiting in every such round would stop the two voters of a core (`two_voters_of_a_core_commit_documents`).
