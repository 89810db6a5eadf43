# PLACEMENT-1: uploads stop although nothing is pending

**Found by** the `lifetime` test, in about 1 of 12 runs under load. A model tester isolated the two causes.

**Causes.** A due job for a part always preceded the upload of its group. On a fast aging clock, the next part was due before that
job ended. Each such job also stored the present as the due time of its group. A change of `time_scale` sets the clock back by the
duration of its commit, and that due time was then in the future of a stopped clock.

**Fix.** An overdue upload precedes the demotion of a part in every other minute of aging time. A group with remaining work keeps
its earlier due time.

**Rejected.** Always preferring the upload would starve the parts while the archive is full. Anchoring the new scale in the future
would make a fast clock jump by weeks. The clock thus still steps back, by the latency of one commit times the old scale. That
delays only work that became due within the step.

**Tests.** `jobs_for_parts_do_not_starve_uploads` and `group_stays_due_if_the_clock_steps_back_after_a_job_for_parts`.
