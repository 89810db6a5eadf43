# SPACE-4: relief stops after a policy change

**Found by** a model tester. All commits failed beside a healthy archive.

**Cause.** A changed rule requests the restoration of a group's cold parts, which waits until NVMe is below 80%. Relief skipped
groups with such a request, so each waited for the other.

**Fix.** Relief ignores a request for a restoration by idle time.

**Test.** `eviction_continues_while_a_restoration_waits_for_space`.
