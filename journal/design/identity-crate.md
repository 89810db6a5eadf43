# One owner of the identity of a cluster

## Problem

The design review counted 32 files in 7 crates for copies, claims and holds. Most decisions were closures inside async functions, or read five
atomics and locks. Only whole clusters could test them, and several COPY bugs came from two of those rules disagreeing.

## Options

| Option | Decision |
|---|---|
| One `step(event) -> actions` machine for everything | Not built. The replicated state, a boot and the control leader have different lifetimes. One reconciliation of the claims has about ten dependent requests, each of which would become a state. |
| A crate above `tiermem-control` | No. The replicated types and their `apply` would stay in another crate. |
| A crate below it, with one machine for each lifetime | Chosen. It depends only on `tiermem-proto`, so it cannot do I/O. |

`BootIdentity` replaces `StartHold`, `ServedGenerations`, the state of `DirectoryHistory`, and the conditions in `senders.rs`, `client_identity.rs`,
`address_exchange.rs` and `foreign_directory.rs`. `FingerprintComparison`, `ClaimPlanner` and `ClaimChallenge` have the decisions of the control leader.
No row, command or message has changed.

## Cost

One lock replaces the atomics. A Raft batch takes it twice, and a client call that names its cluster takes it for reading. That was not measured.
The adoption of a map takes the same lock, so `judge_sender` reads the lost nodes first.

## What remains outside

- `reconcile_claims` still orders the requests, and with them decides about a superseded claim and a replaced archive.
- `seeds.rs` selects the cluster for an empty node, and `RestoreChecks` serves peers of version 4.
- The restart hold, the hold after a loss and the sequence markers belong to the deletion of packs.
