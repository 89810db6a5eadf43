# An independent test of the log, the commit path and compression

A model tester ran the programs as separate processes on 18 shared cores, mostly at a load average of 60 to 200. f78f88b9 and one build of
the compression branch used the release profile, and the others the development profile.

A *power loss* here drops the page cache of ext4, and 10, 50 or 100% of the unflushed device writes.
`history/power_loss_drops_acknowledged_commits.py` keeps a short form of it, which fails if the syncs of segments are skipped.
A *cycle* is one fault under load, followed by a comparison of all groups with their acknowledged commits. The faults were power losses of all
nodes, two destroyed machines, and old, full, hung or damaged disks, with pauses and partitions.

| Build | Runs |
|---|---|
| f78f88b9 | Two rolling upgrades from f5579644; six conversions of the log, each with five kills or power losses; a history with TLS and 6 to 12 workers; uploads to empty, outdated and failing archives; 2,761 searches against a model; limited and expiring tokens on gRPC and HTTP |
| The branch of attached payloads | 73 cycles, 15 of them with 500 unpaced writers; a history on a full tier |
| 91696c0b | An upgrade, a conversion, 17 cycles, and 1,697 searches |
| The branch of compression | A history and two upgrades with compressible values; byte ranges, quotas, and erasure with decoded frames |
| c2adc7e7; a3b12ae2; the branch of staged records | 29; 16; 22 cycles |
| 373b655b | An upgrade, a conversion, 38 cycles (16 with 500 writers), a history of seven nodes, 36 failovers of idle shards, 3,754 searches, tokens and compression |

No run lost an acknowledged write within two failed machines, or showed data to another token.

| Failure | Cause |
|---|---|
| SEARCH-1, SEARCH-2, QUORUM-79, QUORUM-80, STATUS-17 | See their files. Each script passed after its fix. |
| CLIENT-23 | Open |
| Two upgrades and one history, which were all runs with faults and `erasure.deadline = "90s"`, did not become healthy. | ERASE-35. Later runs used 10 minutes. Without faults, `erase` took 26 to 56 s on f5579644, and 27 to 54 s on the branch of compression. |
| One conversion ended with two nodes that refused to start. | The harness had not synced a restored directory before the next power loss. |
| A commit of 27 MB timed out after 40 s. | Probably the load, since that run had a lower priority. It passed at the normal one. |
| On 373b655b, one scan of the files of running nodes did not find all live records. | Unknown; the scan is not atomic. All records were then read after two wiped disks. |
| Of the 24 cases of other systems' users, that of daily searches had one of 60 above 100 ms. | Probably the load. With an archive latency of 800 ms, none took that long. |

Not tried: other file systems, torn sectors, wrong clocks, accepted losses, zones, separate machines, more than nine members, the isolation of tenants
under overload, and the TypeScript and MCP clients.
