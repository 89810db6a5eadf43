# PLACEMENT-3: a latency target ignores the measured archive latency

**Found by** a model tester. A group with a target of 300 ms went to an archive that answers in 650 ms.

**Causes.** A measured p99 was adopted only if it crossed a default target, 50 ms or 1 s. The rule that promotes data for its target
assumed at most 200 ms.

**Fix.** The p99 is rounded up to one of 21 steps in each power of ten. A leader adopts a higher step at once, and after ten minutes one that is a fifth
lower or crosses a default target. The step is part of the policy fingerprint, from which the next leader recovers it. Data whose target it misses returns, up to a p99 of 979 ms.
An object whose own target is missed is checked every two days, so that it leaves again for a faster archive.

**Cost.** Each adoption scans the groups of the shard, and the payloads of those with a latency target. An archive that is slow in half of the recent windows
promotes the data with targets between 200 ms and 1 s. Until the first adoption, which took 8.5 minutes in the simulation of an idle node with an archive of 650 ms, 200 ms still applies.

**Tests.** `latency_target_follows_the_measured_archive_latency`, seen to fail without the fix, and `latency_filter_keeps_the_higher_of_two_close_values`.

**Changed tests.** The script waited for no measurement, or for 12 minutes with `--wait`. It now always waits for 12. A first fix adopted every value after ten
minutes, which that script showed to be too late. `fingerprint_changes_only_with_thresholds` required that 350 ms has the fingerprint of 200 ms, which was the bug. It now requires that only for data without a target.
