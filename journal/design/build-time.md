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

Together, `cargo test --workspace --no-run` after a change of `tiermem-proto` takes 205 s instead of 318 s, and 39 minutes of CPU time instead of
46. That is one run each, without the incremental cache, on 14 vCPUs of a busy machine, and the new build has more tests. It **misses** the target of one half.
The critical path is still the server (47 s before its metadata), then the scenarios (92 s). In `-Ztime-passes` before the change of `Client`, the type
check and the collection of generic instances took 54 and 43 of the server's 155 s on an overloaded machine, and the ThinLTO between its codegen units 24 s.
So the next steps are boxed futures in `DataService`, and `lto = "off"` in the development profile. Neither was tried.

## CI

- The linters and the build of the Python package run beside the build of the tests, each in its own target directory.
- `cargo xtask test` runs one suite, and one pytest process, for each 4 cores instead of 8. The oldest frameworks are a suite of their own.
- Of the scripts of open bugs, only the deterministic ones run in it. The others could not fail it, and ran alone for 156 s at its end.
  `cargo xtask regressions` runs all.

Before the last step, a run without any cache took 1,200 s while other work kept the load average between 100 and 400: 453 s to lint and build, 591 s
for the suites, of which the Python tests were the longest, and 156 s for the scripts. No test failed because of that load.

With all steps, built dependencies and a rebuild from `tiermem-storage` up, a run took 600 s beside some other work: 186 s to lint and build, 399 s for the suites, and 15 s for
the scripts. The Python tests ran alone for the last 113 s. On an idle machine with a warm build, it takes 420 s, of which the Python tests need 380 and all others under 300, so
their slowest files are the next step. A run without a cache on an idle machine is not measured.

`cargo build --release` without a cache takes 262 s instead of 343 s on an idle VM with 32 vCPUs (one run each).

## Not done

- **A target directory outside the clone.** It saves only the dependencies, about 80 s, and only on a machine that has run CI before. Cargo
  compares modification times, so two checkouts that share the directory could test each other's code.
- **Moving the tests of the benchmarks out of the `tiermem` package.** `tiermem-bench` compiles beside the node, not on the critical path.
