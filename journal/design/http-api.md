# The HTTP and JSON API

Only gRPC served data, so an agent outside Python and Rust needed generated code, and nobody could try a cluster with `curl`.

| Question | Options | Choice and reason |
|---|---|---|
| Port | A new one; that of gRPC; that of monitoring | Monitoring. A node has three consecutive ports, and a fourth would collide in existing deployments. HTTP/1.1 on the gRPC port would let browsers reach it. |
| Checks | Copy those of the gRPC layer; share them | Shared: the Origin and identity checks, the stream account, the stall timers and the charged response body. Each handler only calls `DataService`. |
| JSON types | The JSON mapping of protobuf; own types | Own types. That mapping has integers as strings, `KIND_BLOB` and internal fields, and no schema with limits. |
| OpenAPI document | Written; generated | Generated with schemars from the types that decode the requests, so it cannot drift. |
| Bytes in JSON | Base64; text or Base64 by a mode or a union | Base64 only. A text mode needs an answer for values that are not UTF-8, and raw objects already serve `curl`. |
| `If-Match: *` or a list in a write | Read, then commit on that version; refuse | Refuse. A retry would read another version, and no longer match its request ID. |
| Conditions of a `GET` | A metadata read, then the data; evaluate on the data read | On the data read, so the tag and the bytes have one version. Only a suffix range or a failed `If-Range` reads twice. |

## Traps

- Serde fills a struct from an array. `"delete_ranges": [[]]` would have deleted every object, so each struct must be a JSON object.
- HTTP frameworks ignore unknown query parameters and headers. `DELETE GROUP?if_version=1`, or `If-Match` on it, would have been unconditional. Both are refused.
- A node that answers and closes while the client still sends a body resets the connection, and the client sees a broken pipe in place of the error.
  It now discards the body for up to 10 s.
- Every `LimitExceeded` was first a 413. Schemathesis reported that for long names and page limits in 17 cases, its only finding in 2,595. Now only the size of a body is a 413.
- Its check that valid data is accepted needs 400 and 410 as accepted statuses: no schema states that a request ID is recent, or that names are distinct.
- By default, serde_json parses some floats of 17 digits one unit in the last place off, which changed stored attributes. The workspace now enables `float_roundtrip`.

## Latency in a development build

Medians in ms for one caller, from `python python/benchmarks/http_latency.py DIR/cluster.json`. The five nodes of a development build ran without TLS on 14 cores of a
busy machine, so compare the columns and not the absolute values. An HTTP cell has the fastest node, and then the median one, which forwards.

| Value | Python commit | `PUT` | JSON commit | Python read | `GET` | JSON read |
|---|---|---|---|---|---|---|
| 1 KiB | 1.2 | 1.3; 1.7 | 1.7; 2.1 | 0.5 | 0.5; 1.0 | 0.8; 1.2 |
| 1 MiB | 13 | 12; 12 | 14; 16 | 2.2 | 2.6; 5.0 | 6.1; 7.4 |
| 32 MiB | 196 | 99; 103 | 174; 221 | 85 | 33; 55 | 198; 222 |
