# Baseline

Commit `960ba95210e4273e7cae36d0030c4b81ea27eeb7`, tagged `baseline`, is the first complete system:
five processes, real fsync, three tiers, migration, and no speed work.

## `turn`

`cargo build --release && target/release/tiermem-bench turn`: 20,000 groups, 128 clients in a closed
loop, 15 s, a new seed for each run. The machine is an otherwise idle 32-vCPU AMD EPYC VM with one
virtio disk; the servers share 8 vCPUs, and the generator has the other 24.

| Run | Turns/s | Recall p50, p99 | Commit p50, p99 | Server CPU a turn | Written a turn: servers, device |
|---|---|---|---|---|---|
| 1 | 3,669 | 9.9, 41.2 ms | 20.6, 57.6 ms | 1,746 us | 69.0, 85.5 KiB |
| 2 | 3,798 | 9.4, 36.6 ms | 20.8, 52.7 ms | 1,685 us | 67.9, 83.1 KiB |
| 3 | 3,698 | 10.2, 32.9 ms | 21.6, 48.4 ms | 1,852 us | 68.6, 84.3 KiB |
| **Median** | **3,698** | 9.9, 36.6 ms | 20.8, 52.7 ms | 1,746 us | 68.6, 84.3 KiB |

No run had an error or a wrong answer. The latencies are those of a saturated cluster.

On an 8-vCPU VM that the servers share with the generator, the same server code gave 2,661, 2,782 and
2,503 turns/s, at 2,051 to 2,193 us.

## Comparing with it

Alternate the two builds on one machine, at least three times each. Each benchmark starts its own
cluster. The rows of the index changed after this commit and before the first release, so later builds
do not open a data directory that it wrote.
