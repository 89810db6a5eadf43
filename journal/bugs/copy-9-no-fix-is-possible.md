# COPY-9: a copy that has not run loses packs

Open. No fix is possible, and no refusal keeps the data. See also the [attempt](../attempts/copy-9-unstarted-copy-loses-packs.md) and the [rule of `archive hold`](../design/limit-copy-9-copies-that-have-not-run.md).

**Cause.** The original deletes a released pack that a copy of its directories still refers to.

**Why no fix is possible.** Take two runs with the same requests, in one of which someone reads the five directories. Reading changes no input of a node or of the archive, so any rule acts alike in both.
In the run without the copy, `erase` and `erasure.deadline` require that the bytes of the pack are destroyed. So they are destroyed in the other run too.

| Refusal | Result |
|---|---|
| The original refuses to delete while a copy may exist. | A copy may always exist, so nothing would ever be erased. |
| It refuses only after a start of all nodes, until the operator confirms. | Each power cut would stop erasure without a limit. A snapshot of running nodes needs no restart, and would still lose packs. |
| The copy refuses to serve. | The pack is gone by then. The copy already reports it from its start, and fails the reads of its payloads. |

Only the operator can add the missing input, which is `archive hold`. The original loses nothing, unless it is the stopped one beside an identical snapshot.

**Test.** `copy_that_has_not_run_keeps_its_packs_after_the_restart_hold` is an expected failure.
