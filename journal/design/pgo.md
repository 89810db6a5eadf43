# Profile-guided optimization

## Problem

At normal load, a turn costs the code that each wake-up runs, and not its system calls. An experiment on acfe92bb, trained on the
workload that it then measured, needed 0.68 to 0.72 times the CPU time with PGO, and 0.88 times at saturation.

## Design

`cargo xtask release` builds an instrumented server, trains it, merges the profiles and builds again.

- **Training** uses `tiermem-bench`, so it needs no workload of its own, and every answer is verified. It has two open loops, because a
  node under normal load runs on one thread and commits in one round, and a saturated node does neither. It also has a wave, cold reads,
  searches and large objects, because LLVM optimizes code without a count for size.
- **No profile is committed.** It is tied to the symbol names of one compiler and one set of dependencies, and would decay unnoticed.
- **The servers must exit by themselves** to write their counters, so the benchmark sends SIGTERM if `LLVM_PROFILE_FILE` is set. The
  continuous mode (`%c`) survives SIGKILL, but has no value profiles, which promote indirect calls. It was not tried.
- **The flags go through `build.rustflags` with an explicit `--target`,** so that build scripts and procedural macros are not instrumented.
- The clients for Python and TypeScript are not trained.

## Gain by itself

One commit (acfe92bb with boxed futures and service IDs), both builds on one idle VM with 32 vCPUs, 8 of them for the servers.
`turn --groups 3000 --duration 10s` with new seeds, alternately, and the same generator. The saturated runs are on a tmpfs. No run had an
error or a wrong answer.

| Load | Figure | `--release` | PGO | Ratio of the medians |
|---|---|---|---|---|
| 300 turns/s | CPU, us | 3,292; 3,056; 3,549 | 2,316; 2,684; 2,481 | 0.75 |
| | Recall p99, ms | 2.46; 2.18; 3.10 | 1.67; 1.79; 1.79 | 0.73 |
| 2,000 turns/s | CPU, us | 1,713; 1,693; 1,710 | 1,366; 1,457; 1,382 | 0.81 |
| | Recall p50, ms | 0.94; 0.93; 0.95 | 0.73; 0.80; 0.73 | 0.78 |
| | Recall p99, ms | 3.27; 2.70; 2.76 | 2.09; 2.23; 2.09 | 0.76 |
| | Commit p50, ms | 2.07; 2.12; 2.12 | 1.64; 1.84; 1.58 | 0.78 |
| Saturation | Turns/s | 12,800; 16,287; 18,458 | 18,813; 18,430; 19,899 | 1.16; the ranges overlap |
| | CPU, us | 611; 472; 422 | 408; 418; 387 | 0.86 |
| | Machine code, MB | 84 | 70 | |
| | Build, s | 292 | 893 | |

The gain is below the 0.68 to 0.72 of the experiment. That one ran on a tmpfs and a Xeon. The runs at fixed rates here use a real
disk, whose kernel time PGO cannot change. I did not separate the causes. The measured build trained with the upload wave, and the
present one trains with the cooling wave.
