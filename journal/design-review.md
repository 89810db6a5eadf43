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
