# The time of a build and of CI

## Problem

CI of acfe92bb took 24 minutes from a fresh clone, and 11 with a warm build. `cargo test --workspace --no-run` alone took 7 min 18 s on
32 vCPUs, beside a release build for most of that time. `--timings` showed that most cores were idle: the last 280 s were two compilations in
sequence, `tiermem-server` (113 s, 91 of them before its metadata) and the scenarios (171 s), which waited for it because of one import.

## Causes

- **An `async fn` is compiled in each crate that awaits it.** `perf` on the compiler showed the server in the selection of auto traits: it
  proved again that the whole future of a commit is `Send`, for gRPC, HTTP and the pipeline. The scenarios had 12 copies of
  `commit_values`.
- **The frame of a scenario was generic** in its script. The executable had 720 copies of Tokio's `block_on`, and of the final checks.

## Steps

| Step | Gain by itself; one run each, on a busy machine |
|---|---|
| `NodeService` returns boxed futures | Clippy of the server: about 90 s to 23 s. Its compilation: 113 s to 64 s. |
| The frame of a scenario is not generic | The scenarios: 171 s to 87 s, together with the step above |
| The summary of the status moves to `tiermem-node` | The scenarios no longer wait for the server. |
| `Client` returns boxed futures | Not measured by itself |
| The profile `quick`, without LTO and debug information | Not measured by itself. LTO and the link of the program took 101 of the 340 s of a release build. |

A boxed call costs one allocation. The pipeline, which carries the small calls, already had it.

## Not done

- **A target directory outside the clone.** It saves only the dependencies, about 80 s, and only on a machine that has run CI before. Cargo
  compares modification times, so two checkouts that share the directory could test each other's code.
- **Moving the tests of the benchmarks out of the `tiermem` package.** `tiermem-bench` compiles beside the node, not on the critical path.
