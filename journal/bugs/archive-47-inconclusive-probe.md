# ARCHIVE-47: an inconclusive probe permitted uploads to a service that ignores `If-None-Match`

**Found by** a model tester, with a mock of a service that ignores the header and accepts one write to a key each second. The second PUT of the probe got 429.

**Cause.** The probe had no retries, and its state was one flag, "is ignored", so a missing result counted as a pass.

**Fix.** Each service has its own result, which begins as unknown. The PUTs of the probe are retried like any request. Without a conflict, the verification of an upload fails with the error
of the probe, `status` warns, and later uploads repeat the probe before they send a pack. An inconclusive renewal leaves the earlier proof. A restore skips its first backup only after a proof that the header is ignored.

**Test.** `only_a_conflict_of_the_probe_permits_uploads`.

**Cost.** One PUT of a node in 10 minutes, to each service that it uploads to. The probes of preconditions and checksums used to go to all services.
