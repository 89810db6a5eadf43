# Design review

## Clients and tools

A reviewer who wrote none of this code read the command line, the launcher, the client, the protocol,
the configuration, the security crate, the archive service, the benchmarks, the checkers, the fuzzing
helpers, the Python package, `xtask`, the examples and the CI scripts, with their tests. Scans looked
for repeated code, unused dependencies and public items, and long functions. All dependencies between
these crates point downward, and no file of product code exceeds 500 lines.

### Bugs

Each has a test that failed before the fix.

| Bug | Cause | Fix |
|---|---|---|
| `erase()` in a forked Python process could report completion without erasing. | The token came from a thread-local generator, whose state a fork copies. Nodes remember a token for ten minutes, so they answered with the result of the other process's erasure. | The token comes from the operating system, as request IDs do. |
| The bundled archive answered a DELETE with 204 and kept the file. | A file with a damaged record is not in the index, and the deletion looked only there. | It removes the file in either case. |

### Changes of structure

- Five benchmarks declared `--seed` and `--json` again, and several had their own control of the
  aging clock. They share `RunArguments` and `aging.rs`, so `churn` and `density` gained `--timeout`.
- The client's attempt loop computed its backoff between I/O calls. That is now a tested function
  beside the other retry decisions.
- The command line had two equal argument structures, its default address twice, and hand-written
  `Error` implementations. The archive had a second hexadecimal library, and three manifests
  each named the versions of the HTTP libraries.
- Chaos runs repeated the launcher's node names and the archive's faults path, and the `chaos` command
  held the helpers of two other commands.
- The cluster tests had five directory walks, and the Python tests four polling loops. Each suite
  now shares one.

### Left as it is

| Finding | Reason |
|---|---|
| The launcher, the export, the archive and the node each replace a file atomically. | Their modes and errors differ, and no crate below all four does I/O. |
| The checkers and the benchmarks' verifiers repeat rules of the product. | A checker that shared that code would share its bugs. |
| The two `inject` functions of the fault injection have about 100 lines. | Each is a flat `match` with one arm for each fault. |
| `replay` declares its own `--seed`. | Its default comes from the trace. |
| `up` and `node run` both refuse `archive.endpoint` without `archive.url`. | Each does so beside its own choice of the archive, and moving the rule into `Config::validate` would also refuse files that other commands accept. |
| The archive service validates its emulator options again. | It is a library with its own entry point and a tighter limit. |
| Duration parsing, the signal loop and a saturating conversion to microseconds each exist twice. | Each is a few lines, in crates that would need a new public item to share it. |
| Python has a blocking and an asynchronous driver loop. | The language needs both. Every operation is written once, above them. |
| `scenarios/splits.rs` has 580 lines. | It is 17 scenarios on one subject. |

## Server crates

`tiermem-node`, `-consensus`, `-shard`, `-storage`, `-placement` and `-control`, from commit 729cd0c.

### What was read

All Rust source of the six crates, their test files and their two examples. Not read: the test modules
inside source files, the dashboard's scripts, and most of what changed during the review. Scripts listed
repeated lines, repeated constants, unused dependencies, public items without a caller, and functions
above 62 lines.

The layout holds. No crate depends upward, the four decision crates perform no I/O, no file exceeds 450
lines, and no switch in these crates is off by default.

### Bugs

Each got a test that failed before its fix.

| Bug | Cause | Fix |
|---|---|---|
| `erase` could return while a file still held erased bytes | A segment above 2 MiB that is not reused leaves the catalog at once, and a paced task frees its file later. The pass waited for the catalog and the spare files, but not for that task. | The pass waits for the bytes that were pending when it asked. Later deletions cannot prolong the wait. |
| An open download that was not read pinned its segments without a limit | Only exports had a stall timeout. Compaction, and the erasure of every other group in those segments, waited for as long as the connection lived. | Downloads pass through the same relay, which ends them after 60 s. The clients resume a download. |
| An upload that stopped sending did the same | The pin had no limit. | It lapses after 10 minutes without data, and the commit then fails without effect. The limit is longer than for a download, because a client cannot resume an upload. |

A fixed lifetime for every pin was rejected: it would fail a long export that makes progress.

### Changes without a change of behavior

| Finding | Change |
|---|---|
| `repair.rs` had three loops, and `promotion.rs` two | `repair`, `evacuation`, `relief`, `promotion`, `dram_promotion` |
| The view of a leader was built in two files, with decisions between reads of the node | `view.rs`, with a pure and tested `classify_holders` |
| The DRAM limits were decided in the node, and the fifth for one group was written twice | They are in `tiermem_placement::dram` |
| The planner had its own copy of the rule by which the shard merges locations | It calls `tiermem_shard::merge_locations` |
| Four callers built the highest segment ID to find rows in the file table | `query::list_packs` and `query::list_segments` |
| The index rows of the node had keys and encodings in four modules | `node_rows.rs` |
| Three scans repeated the limits on collected jobs | `job_limits.rs` |
| Seven gRPC methods repeated one dispatch, and three services one type alias | `dispatch_query`, and one `Reply` |
| The voter count and the hash length were defined twice | Both come from `tiermem-proto` |
| Two inputs of the cost model were always true, and one option of prefetch always set | Removed, with their branches and two test cases |
| `plan_tier` had 76 lines for two unrelated rules | One function for each direction |
| Three shard tests had their own wrapper that counts reads | `RecordingIndex` |
| The node depended on `raft` without using it | Removed |
| Names such as `room`, `sound`, and `Job::demote` for a constructor | `free_bytes`, `intact`, `Job::plan_demotion` |

One change has a small effect: the eviction of a key range from DRAM now lowers the published size of the
move history at once, instead of at the next move.

### Left

| Finding | Why it stays |
|---|---|
| `ClusterMap::find_shard` scans all shards, several times for each commit | It matters only with hundreds of shards, and was not measured. An ordered index would have to be rebuilt with each map. |
| The copy count of the planted bug is computed in the node and in the shard. `fetch_payloads` has 86 lines. | The first is one expression. The second is one loop over shared state. |
| The compactor resembles `request_evacuation`. | It takes the shards from the references of its replicas, and erasure takes them from the map. |
| Three functions run blocking work | They differ in what a panic or a shutdown means. |
| Erasure deletes the quarantine directory with `tokio::fs`, outside `Environment` | A simulated node has no such directory, and real processes test it. |
| Hand-written: a token bucket, an LRU of file descriptors, a router for six HTTP paths | Each has under 60 lines, and a library would not shorten them. |
| `Command::KeepHalf` is never in a log | Removing it from the enum changes the stored format. |

Fixed after the review: a request ID more than 30 days ahead is refused, `split_windows` uses `split_by_size`, the payload
helpers moved from `migration` to `data`, peer calls have their own file, and `holder::State` holds only its own state.
