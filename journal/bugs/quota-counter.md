# The test for a bandwidth quota counted the reads of all earlier windows

**Symptom.** Waves ran below the rate gate on a disk without a quota. No answer was wrong.

**Cause.** A window counts as throttled if a background request and 5% of its reads take 10 ms. The controller reset each counter of a window by name, and
omitted that of the delayed reads. After any earlier stall, one slow background request therefore sufficed. The model of a quota could not show it, because both conditions hold together there.

**Fix.** The counters of a window are one struct, which is replaced as a whole. That alone [did not restore the rate](../design/wave-write-cache.md).

**Test.** `delayed_reads_of_earlier_windows_do_not_indicate_a_quota`. Without the fix, the floor falls from 200 to 135 MiB/s.
