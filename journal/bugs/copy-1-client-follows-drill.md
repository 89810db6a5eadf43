# COPY-1: a production client wrote to a drill at a retired address

Found by two model testers.

## Symptom

A drill or a clone used the address of a retired node. A client of the original, which did not list that address, sent its later
writes there, and they vanished with the drill.

## Cause

The routing listed lost nodes for ever, the client probed every address that it had learned, and it adopted any answer.

## Fix

The routing has an identity: a hash of the cluster ID, the restore ID and the history ID. Each call of our clients names it, and a
node with another one answers `UNAVAILABLE`. A node with a copied directory or a new address has a provisional identity until it
knows whether it runs in a copy, so it forwards no call of the original meanwhile.

Only the answer of a configured endpoint changes the identity of a client. Those endpoints may include the retired address too, so:

- A new client selects a copy only if most of its endpoints belong to it. Its first read names the identity 0, which a copy refuses.
- A running client changes if most of its endpoints, or most nodes of its routing, report the new identity. One endpoint suffices
  if that process has itself served the old identity, as an unmoved node in a partial move has.

The routing omits lost nodes, and the client forgets endpoints that have left it. `status` counts a node of another identity as unreachable.

## Test

`crates/tiermem-server/src/tests/client_identity.rs`.

## Cost

One header in each call and each `Pipeline` stream. Between a move and `take-ownership`, a new client with mostly outdated endpoints
is refused. Clients and nodes of 86a5a7f send no identity, and stay unprotected.
