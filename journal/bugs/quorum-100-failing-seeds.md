# QUORUM-100: about one seed in 60 does not recover

CI runs only the first seeds. A longer run ends with "not healthy" for some:

| Build | Seeds | Failed |
|---|---|---|
| acfe92bb | 200 to 599 | 237, 298, 299, 371, 402, 438, 499, 549 |
| b0796d11 | 200 to 359 | 269, 287 |

In both failures of the newer build, injected read errors had marked copies on several nodes as damaged. A machine was then destroyed, and the
control group lost its quorum before the repair had ended. `declare-lost` refuses with "has not repaired its copies on N lost or damaged nodes", because
`check_holders` counts the nodes with any damaged copy, and not the copies of one payload. The simulated operator never accepts a loss, so the run
times out before its history is checked. The failures of acfe92bb were not traced.

Nothing was fixed. A seed changes with the code, so the expected failure needs a scenario, which has not been written.
