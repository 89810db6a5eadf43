# Leads that nobody has tried

Model testers and the authors of the fixes reported these from reading the code, unless a run is named. The reports `bugs/tester-7-*.md` end with further leads.

| Section | Lead |
|---|---|
| ERASE | A pass waits for the backups of every relative that has just split, and a node that restarts repeats its pass. Before half of the deadline, moves can preempt the rewrite of a pack without a limit, also during `tiermem erase`. See [the measurements](design/erasure-duration.md). |
| SERVER | One valid commit with 8 million metadata keys takes 1.5 GiB. HTTP/2 state is bounded for each connection, not for the node. |
| SERVER | One range deletion, listing page or export page crosses all its tombstones in one step. |
| ERASE | ERASE-15 may remain if the bucket refuses both calls about versions and the probe; see [ERASE-31](bugs/erase-31-new-process-hides-versions.md). |
| PLACEMENT | After a decrease of `recall_window`, imports that were never promoted stayed on NVMe with the reason `minimum_residency`. Once, a group that was pinned to the archive stayed on NVMe after an upgrade. |
| TIME | In one run with a tie of four clocks and a hung fifth node, a forwarded client made 165 store puts in 12 s, against 3,073 before the fix of TIME-16. |
| PLACEMENT | Continuous reads may delay the placement of a group. After a split, a commit replaces stale copies on the holders of the parent. |
| SPACE | In one run, a slow download beside repeated trace reads kept a tier full, as SPACE-19 did. |
| TIME | A backup that gets the future time of two jumped machines starts the retention of its predecessor in the future. Whether that delays an erasure past its deadline is untested. |
| TIME | New nodes set `is_time_verifiable` whenever they have bounds. A client of format 5 on the one wrong machine of three then accepts the time of that machine for its request IDs. |
| CLIENT | In one run against nodes of format 5, a Python worker whose clocks jumped and paused did not exit within 40 s. No stack was taken, and a rerun of the seed did not repeat it. See tester-ttl.md. |
| TIME | Under random faults, two store items were absent 0.13 s and 0.17 s after a put or a refresh, one with nodes of format 5. The second cause of TIME-30 would explain both, but the runs did not record which call it was. |
