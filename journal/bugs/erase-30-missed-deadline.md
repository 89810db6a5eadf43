# ERASE-30: under load, erasure missed its deadline, and `status` stayed unhealthy

- **Found by:** A model tester, in 4 of 4 upgrade runs with a deadline of 90 s. Round 11 of `chaos --seed 41` showed the same step.
- **Causes and fix:** See [The duration of an erasure](../design/erasure-duration.md).
- **Tests:** `erasure::duration` in the scenarios.
