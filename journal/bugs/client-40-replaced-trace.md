# CLIENT-40: a resumed reader joined two different traces

- **Cause:** Only gRPC and Rust returned the `created_version` of a trace. In Python, TypeScript and HTTP, nothing showed that a trace had been deleted and created again between two reads.
- **Fix:** All three return it.
- **Tests:** `test_created_version_reveals_a_replaced_trace`, and the read tests of HTTP and TypeScript.
