# QUORUM-68: an aborted loss was reported as having no effect

The suspension is not fixed: a two-phase commit blocks without its coordinator. It is now a limit in `docs/reference/guarantees.md`.

**Change (Q2).** After a failed preparation, the coordinator sends the abort to all participants, and reports `OUTCOME_UNKNOWN` unless all have stored it within 500 ms.
The client retries that error, and reported a later refusal as definite. With `Semantics::TwoPhase`, the outcome stays unknown.

**Tests.** `abort_prepared_loss` checks the error kind for three scenarios, two of which run the remedies. `definitely_refused_loss_suspends_no_shard_without_its_coordinator`
covers the definite refusal.
