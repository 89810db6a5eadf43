# Mechanisms of the I/O scheduler

These are the rules behind [the keys of `[scheduler]`](../../docs/reference/configuration.md#background-work).

## The mode

`feedback` runs at `rate` on average: it waits up to a second while reads or syncs are slower than usual, and then catches up. Work other than uploads runs faster while their latency does not rise. Uploads yield while the disk stalls, until they are 6 s behind `rate`, and otherwise run at up to 1.5 times `rate`, until they are 6 s ahead. All work goes below `rate` while that rate stalls the disk, down to 16 MiB/s. `fixed` runs at `rate`. `off` does not pace, and is for measurements only.

The load of a touched group into DRAM ranks with eviction, below the promotions to NVMe.

## The rate

Background bytes each second on one disk, with charges for CPU work. Uploads, read-backs, file deletion, the index changes of compaction and all other index changes each follow the same rate with their own budget. A log entry is [charged](../design/background-charges.md) for itself, for each group and for each payload row. At least 1 MB. Higher finishes sooner and raises recall p99.

## The reserve of compaction

Each byte of a foreground write earns compaction two bytes of credit, up to 128 MiB. While uploads run, its disk requests and steps spend that credit at up to the floor of the rate, beside the shared queue. Without credit, they rank below uploads.
