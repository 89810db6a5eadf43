# One `DataService` for all transports

## Problem

`Gateway::dispatch` took a `tonic::Request`, so the pipeline had its own copy of the checks, and an HTTP API would have needed a
third. The two copies had already diverged (`bugs/access-pipeline-checks.md`).

## Design

`DataService` holds the gateway, one boot and one principal. The `Memory` service creates one for each call, and the pipeline one for
each stream. `run_call` has authorization, metering, the deadline, metrics and the check after a read. `dispatch` adds forwarding and
the watch for the end of the boot.

## Options

They were compared by reading the code. Nothing was timed.

| Option | Result |
|---|---|
| The pipeline calls `dispatch` with forwarding off | Rejected. Each small call would clone the cancellation token of the node and register with it, and carry the state of forwarding. The task of a pipeline already ends with the boot. |
| One service for the process, with the principal as an argument | Rejected. Each small call would take the lock of the current boot and clone its `Arc`. |
| One service for each principal and boot; the pipeline uses `run_call` directly | Chosen. A small call has one `Box`, as before, and clones nothing: `authorize` returns a borrowed `Caller` instead of a copy of the principal. |

## Side effects

- The metrics now count a failure to confirm an absent tenant on the pipeline, and every refusal of `ReadStream` and `ExportGroup` for access.
- They no longer count a call whose boot stops between its headers and its message. A call that arrives after the stop was never counted.
- `ExportGroup` reserves its buffer before it authorizes the call instead of between two authorizations.

## Not changed

`CommitStream`, `GetRouting` and a `ListNamespaces` without a shard ignore the deadline, as before. The checks of the `Origin` header and of
the cluster identity stay in `authentication.rs`, in front of the transports. An HTTP API needs them too.
