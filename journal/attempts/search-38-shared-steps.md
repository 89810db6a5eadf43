# SEARCH-38: shared steps for small groups did not end the timeouts

[Fixed later](../bugs/search-38-search-46.md). This change was built and measured, but not merged. The script is `search/throttle_times_out_namespace_search`; the [report](../bugs/tester-9-core.md) has the cause.

**Attempt.** Each search had a queue for the jobs of groups with at most 32 documents and 16 KiB of search fields: the layout, the list of documents and the page. A step ran queued jobs for up to 2 ms.
One variant had four such steps at a time. The other began with one, and added one whenever a step left jobs in the queue. A simulated search of 200 groups took under 200 steps in place of 601.

**Results,** on development builds and 32 shared cores:

| Load average | Unchanged | Four steps | Adaptive |
|---|---|---|---|
| About 60, in separate runs | Failed 1 of 1 | Passed 3 of 3; the slowest search took 4.9 s | Passed 3 of 3; the slowest took 8.9 s |
| Up to 88, side by side | Failed 3 of 3 | Failed 3 of 3 | Failed 2 of 3 |

So the change helps, but the bug remains, and it would have added a scheduler to every search. The cause of the remaining delay was not measured. By the code, both the 2 ms and the pause after a step
follow wall time, so a node that waits for CPUs runs few jobs in a step and then pauses for long.

**To try.** Bound a shared step by its number of jobs, and compute the pause from the CPU time of a step.

**Rejected without a trial.** Small jobs on the request workers would be outside the share of their tenant, which was the cause of SEARCH-36.
