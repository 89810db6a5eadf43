# Independent test of the commit entry, the data service, the log, moves and erasure

The unchanged build 363c8d7d ran as five processes on saturated CPUs, with its data on a tmpfs. No run lost data or gave a wrong answer.

| Test | Count | Result |
|---|---|---|
| Ten writers with an exact model of their group. Each commit draws from all options: three kinds of conditions, group and range deletions, `if_absent`, metadata, initial offsets above 2^62, both trims and imports. A tenth is repeated with its ID. | 3 runs; 34,808 commits, 7,163 conflicts, 10,497 whole reads | All equal the model |
| Twelve callers that move six of those groups at once, a third with a timeout of 0.1 s | 2,977 moves; 500 checked by the writer | See below |
| Kill of all nodes as soon as a `.rewrite` file of the log changes | 11 | Healthy |
| Kill of all nodes up to 2 s after a partition has ended, while logs are truncated | 10 | Healthy |
| Two wiped nodes, killed four times within 0.02 to 1.5 s of their start; alone, or with all others | 12; 10 | They rejoined without an operator |
| Erasure of one object in each of eight archived groups, during all those faults | 7 | Every sibling is intact. Six calls exceeded `--max-wait 60s`. The one with 400 s succeeded, and no file had the secret. |
| The history check, with 40% plain gRPC, rollbacks, wipes, splits, tokens and backups; a development and an optimized build | 88,412 calls | Only ERASE-35, in both |
| The rolling upgrade from f5579644 with seed 1, optimized, on 14 idle cores | 62,323 calls, 31 faults, 138,288 checks | No violation, with the deadline of 90 s |

## Findings

- **One move left 900 fresh bytes.** That is the size of one trace record, and an erasure was running, whose rewrite of a trimmed payload starts on NVMe, as the manual says.
  Without trims in those groups, 216 of 216 moves left none. This explanation is likely, but not proven.
- **ERASE-35 stays open for saturated CPUs.** [Its entry](../attempts/erase-35-segments-wait-for-uploads.md) has the duration of each step.
- **"The scrub found a damaged pack" in the simulation is true, and comes from a restore drill.** The original deletes a pack before its copy has written a claim,
  which is the documented limit of a copy without `archive hold`. Three seeds with the message were replayed: in each it follows the start of a copy, and in two that copy then warns that it lacks data.
  The auditor excuses only the inherited packs of a copy, so a pack that the original lacks would fail the seed. Seeds 600000 to 600500 log no such message with this build.
  Each log line of `simulate` now names its seed.

Not tried: a power loss that drops unsynced writes, which only the simulation has, and TLS.
