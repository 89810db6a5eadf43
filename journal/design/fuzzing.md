# Fuzzing the decoders

## Problem

A checksum stops a flipped bit, but not a defect in a writer or a hand-edited file. No test gave a
decoder bytes that pass the checksum and are wrong. Most decoders are private, and only stable Rust
is available.

## Options

| Option | Result |
|---|---|
| bolero 0.13 | Tried first, because one test serves both modes. Adding it made Cargo select older versions of `toml` and `indexmap`, which the product uses. Dropped before it was compiled. |
| cargo-fuzz | Not tried. Its targets are separate binaries, so each decoder would have to be public. |
| libFuzzer inside the test binary (`libfuzzer-sys`, `LLVMFuzzerRunDriver`) | Chosen. Coverage counters work on stable Rust, a target is a unit test next to its decoder, and the default build gains no dependency. It costs one `unsafe` call, and a small mutator for `cargo test`. |

Seeds are encoded by the test, so they follow format changes, and the harness fails if a target
rejects a seed. Targets recompute the checksums of segments, packs, object files and export data
files. Those of the Raft log and the export manifest are not recomputed, so there the fuzzer explores
the parsing before the checksum only. There is no address sanitizer; the decoders have no `unsafe` code.

## Findings

| Decoder | Defect | Found by | Fix |
|---|---|---|---|
| Trace chunk rows | A chunk without records was its own predecessor. A read looped until libFuzzer stopped it at 2 GiB. | Reading, then libFuzzer within 20 s | `Corrupt` error |
| Placement history | A large `reversal_count` overflowed a shift. | Fixed mutations | `Corrupt` error |
| Pack directory | Sizes could put extents beyond the payloads. | Fixed mutations | `Corrupt` error unless they add up |
| Raft append | Entry indexes overflowed near `u64::MAX`. | Reading; the fixed mutations missed it | Saturation, and a seed at the boundary |
| Archive object file | A time after the year 9999 has no HTTP date. | Reading; the fixed mutations missed it | The file is invalid; a seed is near the boundary |

## Not fixed, and not covered

- `apply` trusts that no counter is near `u64::MAX`, and that the version counter is right. The first
  version of `fuzz_index_row` also applied commands to the changed index, and overflowed at once: a
  payload row larger than the usage of its group, and, with `verify_invariants` as a filter, a version
  counter of `u64::MAX`. The target now runs queries only. The first case is fixed: every subtraction
  from a stored counter goes through `Counter::decrease`, and fails as a damaged index.
- A peer frame reserves its announced length, at most 256 MiB, and an export frame at most 64 MiB.
  The length prefix is read by `tokio-util`; the peer targets start after it.
- Raft envelopes are converted, but not stepped into a replica. The records of the Python adapters
  are JSON and MessagePack, which libraries parse; they are not fuzzed.

## Executions

One core for each target, on a machine that was shared and overloaded. A first run of 20 s found the
trace chunk. The table is the second run, of 60 s, after the fixes. Edges are libFuzzer's `cov`, and
include libraries. These runs are short: the corpora of the large targets were still growing.

| Target | Executions | Edges |
|---|---|---|
| `fuzz_address` | 377,142 | 271 |
| `fuzz_aws_chunked` | 431,494 | 275 |
| `fuzz_configuration` | 304,372 | 3,466 |
| `fuzz_error` | 3,416,247 | 698 |
| `fuzz_export_data_file` | 120,626 | 1,466 |
| `fuzz_export_manifest` | 205,170 | 1,189 |
| `fuzz_group_key` | 852,428 | 217 |
| `fuzz_host` | 3,801,933 | 100 |
| `fuzz_index_row` | 74,248 | 3,672 |
| `fuzz_log_file` | 676,435 | 78 |
| `fuzz_object_file` | 315,019 | 1,272 |
| `fuzz_pack` | 413,571 | 417 |
| `fuzz_pack_path` | 462,263 | 233 |
| `fuzz_peer_caller_frame` | 159,956 | 4,761 |
| `fuzz_peer_handshake` | 190,965 | 119 |
| `fuzz_peer_response_frame` | 159,073 | 3,550 |
| `fuzz_placement_history` | 5,678,120 | 213 |
| `fuzz_raft_envelope` | 3,642,754 | 439 |
| `fuzz_replay_trace` | 619,783 | 2,391 |
| `fuzz_request_id` | 890,537 | 87 |
| `fuzz_segment_batch` | 469,007 | 233 |
| `fuzz_segment_directory` | 465,225 | 296 |
| `fuzz_shard_commands` | 116,178 | 6,696 |
| `fuzz_split_key` | 9,006,291 | 102 |
| `fuzz_token` | 2,886,867 | 239 |
| Total, with no failure | 35,735,704 | |
