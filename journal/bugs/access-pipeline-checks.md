# The pipeline lacked two checks of the unary calls

Found by comparing both paths for `data-service.md`.

## Symptoms

1. The pipeline checked the token and the tenant again only after a read that had succeeded. The error of a delayed read could state
   the existence and the kind of an object after its tenant had been deleted, and so of an object of the next tenant of that name.
2. A commit on the pipeline ignored `tiermem-forwarded-map-version`, and was applied to the next tenant. No node forwards through the
   pipeline, so only another client that sends that entry was affected.

## Fix

Both transports use `DataService::run_call`.

## Test

`crates/tiermem-server/src/tests/pipeline_checks.rs`. Before the fix, the read returned "which has kind state and is not a trace", and the
commit succeeded. A refused read never reaches `Read.after_snapshot`, so the first test uses the new failpoint `Read.after_refusal`.
