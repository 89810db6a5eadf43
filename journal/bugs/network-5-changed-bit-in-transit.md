# NETWORK-5: without TLS, a changed bit in transit was stored or served

Found by a model tester.

## Symptom

One changed bit between nodes renamed an object on one replica, or halted the replica. One between a client and a node was acknowledged or returned.

## Cause

The first checksum was computed after the receipt.

## Fix

- Between nodes, a frame has a CRC-32C and the complement of its length, if both builds support version 7. A mismatch closes the connection.
- The Rust client, and so Python, TypeScript, the command line and forwarding, adds a checksum to each gRPC message and to the metadata. A node verifies them, and adds them to its
  response (`checksum.rs`). The checksum is a protobuf field that older builds skip, so it covers each field of each call without a negotiation. After a mismatch, the connection
  is replaced, and the call is retried with its request ID.

Connections with TLS are unchanged.

## Test

`changed_bit_in_transit_is_neither_stored_nor_served` in `tiermem-server`; `fault_tests.rs` and `framing.rs` in `tiermem-transport`; `checksum.rs` in `tiermem-client`.

## Cost

Only without TLS: 8 bytes for a peer frame, 10 for a gRPC message, one CRC-32C at each end, and one more copy of each gRPC message at its sender. The effect on speed was not measured.

## Alternatives and limits

A checksum in each put and record would leave out names, conditions and versions. One below HTTP/2 would need a second connection attempt for older nodes and for proxies.

HTTP, plain gRPC clients and older builds have no checksums without TLS. Nothing detects a bit that changes in memory before the first checksum.
