# An archive with one copy

## Problem

The copy rule lets one archive copy replace three local ones, as if every archive were S3. The bundled service keeps one copy
on one disk. On its own machine, the loss of that machine lost all cold data, which breaks the promise to survive any two failures.

## Options

These were weighed from the code, not measured.

| Option | Result |
|---|---|
| Upload as before, and keep three local copies too | Moves and pins keep working. But a fourth copy only costs, and the accounting of space assumes that a payload with an archive copy has at most one local copy. |
| Refuse to start without a declaration | Safe, but a cluster of the released version would not come back after its upgrade. |
| **Make "fresh" the only desired state** | Apply already enforces three copies for it. Warm and cold bytes are then exactly the bytes at risk, so the warning needs no scan. |

Data in the archive returns only while NVMe is under 70% full, because nothing could free that space again. The price of the
chosen option is a download and a later upload if an operator forgets `archive.durable = true` at the upgrade.

## What I missed

- The default first depended on `--archive`. An independent test named the same service through `archive.url`, and lost
  12 of 24 groups. A node now recognizes the service by its key, which works while it is down. With other credentials it still
  counted as durable, so the service now adds a metadata entry to each claim that it returns. The control leader records that in the
  map, and the default of each node follows. A probe at the start of a node would fail open while the service is down.
- The rebuild of warm copies restored three copies up to 80%, not 70%. A review found it.
