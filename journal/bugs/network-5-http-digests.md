# NETWORK-5, second part: HTTP ignored digests

Found by a model tester. [The first part](network-5-changed-bit-in-transit.md) covers the nodes and the client libraries.

## Cause

The HTTP port ignored `Content-Digest`, and sent none. The dashboard and its collector use that port.

## Fix

- `http/digest.rs` verifies `Content-Digest` and `Repr-Digest` in headers and trailers, before a commit or the `End` of an upload. Any digest that
  it cannot verify is refused, also by gRPC.
- `Want-Content-Digest` adds a digest to the headers of the response. A trailer would save the second read of a streamed value, but `fetch` and `urllib` cannot read one.
- The dashboard, its collector and `examples/http_agent.py` request and verify digests. MCP and the command line use the Rust client.

## Test

`python/tests/test_digests.py`, `test_dashboard_refuses_a_changed_response` and `test_digest_of_http_is_refused`.

## Cost

Only with digests: one hash of each body, and two reads of a streamed value. A request with `Content-MD5` or `Digest`, which were ignored, now fails.

## What remains

A request without redundancy is as valid after a change as before it, so no node can tell them apart. Requiring a digest would refuse every existing caller. Without TLS, that leaves:

- a body without a digest (`stress/changed_byte_without_digest_is_stored`), and a response whose caller requests none;
- the path, the query, the status and the headers, which RFC 9530 does not cover, and the static files of the dashboard;
- generated gRPC clients. gRPC has no standard checksum, and its libraries may skip the optional gzip with its CRC-32.

A node without TLS listens only on loopback, so these bytes leave the machine only through a proxy of the operator.

No change of the nodes can close this. Let R be a valid request, and R' the same with one changed byte of its value or name. R' is valid too, and a caller may have sent it on purpose. A node receives the same bytes in both cases, so it
stores both or refuses both. Returning a digest of what was received helps only a caller that compares it, after the write, and that caller could have sent the digest.
