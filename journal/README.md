# Journal

The journal records how each decision was reached, with the options that failed. Its figures are of the build that each entry names.

| Location | Content |
|---|---|
| [design/](design) | One file for each design decision or measurement, listed below |
| [mechanisms/](mechanisms) | The internal rules and thresholds behind the manual's page of the same name |
| [bugs/](bugs) | One file for each fixed bug, named after its ID. `tester-*`, `leads-*` and `replaced-tests-*` are the reports of independent model testers. |
| [attempts/](attempts) | Fixes that failed or were rejected, named after the ID of their bug |
| [open-leads.md](open-leads.md) | Suspected bugs that nobody has reproduced |

## Design

- [Access control](design/access-control.md)
- [Storage, recall and maintenance costs of the LangGraph adapters](design/adapter-costs.md)
- [Faults that users found in the framework adapters](design/adapter-faults.md)
- [Changes of all peer addresses at once](design/address-changes.md)
- [One admission control](design/admission.md)
- [Tenant isolation](design/tenant-isolation.md)
- [A retry storm waits in its clients](design/retry-storm.md)
- [Aging within a group](design/aging-within-groups.md)
- [The CPU cost of apply](design/apply-cost.md)
- [The cost of archive requests](design/archive-bill.md)
- [An archive with one copy](design/archive-durability.md)
- [Uploads to an overloaded archive](design/archive-overload.md)
- [Copies of a cluster on one archive](design/archive-ownership.md)
- [Timeouts, retries and hedging of archive requests](design/archive-requests.md)
- [Backups in the bucket](design/backups.md)
- [The balancer](design/balancer.md)
- [Baseline](design/baseline.md)
- [Verifying every benchmark answer without slowing the load](design/benchmark-verification.md)
- [Review of the caveats](design/caveat-review.md)
- [Chaos runs on real processes](design/chaos.md)
- [How a client leaves a silent leader](design/client-failover.md)
- [The closing check](design/closing-check.md)
- [Copies that nothing identifies](design/cluster-copies.md)
- [The core quorum](design/core-quorum.md)
- [Stopping and restarting a zone](design/planned-stops.md)
- [The cluster policy](design/cluster-policy.md)
- [Cluster time](design/cluster-time.md)
- [Format 4 and cluster versions](design/cluster-versions.md)
- [Compression](design/compression.md)
- [Concurrent moves of one group share a migration](design/concurrent-moves.md)
- [Connection limits](design/connection-limits.md)
- [Contradictions between the brief and the documents](design/contradictions.md)
- [What the fixes cost](design/cost-of-the-fixes.md)
- [Splitting the node into crates](design/crate-split.md)
- [Metrics and the dashboard](design/dashboard.md)
- [Measurements of the data path](design/data-path-measurements.md)
- [One `DataService` for all transports](design/data-service.md)
- [Only its time or an operator ends a hold (rule A2)](design/deletion-holds.md)
- [One validating queue for all deletions of packs](design/deletion-queue.md)
- [Density: 50 million entries on a node](design/density.md)
- [Containers, certificates and Kubernetes](design/deployment.md)
- [Design review](design/design-review.md)
- [The disk path: batching, padding and asynchronous I/O](design/disk-path.md)
- [The duration of an erasure](design/erasure-duration.md)
- [Erasure](design/erasure.md)
- [Errors are matched by kind](design/error-kinds.md)
- [Export and import](design/export.md)
- [Variations of the repaired faults](design/fault-variations.md)
- [Files that a power loss could undo](design/file-durability.md)
- [Final measurements of `wave` and `turn`](design/final-measurements.md)
- [Earlier and further figures](design/earlier-figures.md)
- [The first read of a new client](design/first-call.md)
- [Framework adapters](design/framework-adapters.md)
- [Fuzzing the decoders](design/fuzzing.md)
- [Health conditions](design/health-conditions.md)
- [The HTTP and JSON API](design/http-api.md)
- [One owner of the identity of a cluster](design/identity-crate.md)
- [An independent check of the guarantees](design/independent-check.md)
- [The index and the Raft log](design/index-and-log.md)
- [Small payloads in the Raft entry, io_uring, and one hot group](design/inline-payloads.md)
- [I/O scheduler](design/io-scheduler.md)
- [Maps with 10,000 shards](design/large-maps.md)
- [Sentinel groups](design/sentinel-groups.md)
- [A faster start of all nodes](design/faster-start.md)
- [COPY-9 and COPY-10 are limits of the fault model](design/limit-copy-9-copies-that-have-not-run.md)
- [The local cluster launcher](design/local-cluster.md)
- [How a group migrates while it is written](design/migration-method.md)
- [Model checks](design/model-checks.md)
- [A trial from the docs alone](design/new-user-trial.md)
- [The commit in one round](design/one-round-commit.md)
- [A model of the commit in one round](design/one-round-model.md)
- [Attached payloads: one round and one write of each byte](design/attached-payloads.md)
- [The cost of single operations](design/operation-costs.md)
- [Oscillation, scans and capacity pressure](design/oscillation.md)
- [Overload, tenants and the slowest calls](design/overload.md)
- [Explanations, prefetch, targets and TTL](design/overrides.md)
- [Finding packs without listings](design/pack-inventory.md)
- [Verifying a pack before the last local copy is dropped](design/pack-verification.md)
- [Repairing a lost node](design/parallel-repair.md)
- [Planted bugs and scripted scenarios](design/planted-bugs.md)
- [The preferred quorum and the recall in three hops](design/preferred-quorum.md)
- [Bounding queues in bytes](design/queue-bounds.md)
- [What a quota counts](design/quota-accounting.md)
- [The memory of a read](design/read-budget.md)
- [An S3 service that we did not write](design/real-s3.md)
- [First reads, and what the archive costs](design/recall.md)
- [One reconciler, and the cost of an idle node](design/reconciler.md)
- [Replication: metadata through Raft, payloads beside it](design/replication.md)
- [Request IDs that are reused for other content](design/request-digests.md)
- [No last local copy is dropped without a recorded marker (rule A1)](design/required-markers.md)
- [S3 settings and refusals](design/s3-settings.md)
- [Scale](design/scale.md)
- [Scrubbing the index, the Raft log and packs](design/scrub.md)
- [Search](design/search.md)
- [Segment store](design/segment-store.md)
- [A session compaction is one commit, or it is refused](design/session-atomic-compaction.md)
- [The compaction that a session cannot detect (ADAPTER-92)](design/session-undetectable-compaction.md)
- [The undo log of a compaction through a session class](design/session-undo-log.md)
- [The schema of a shard](design/shard-schema.md)
- [An own Raft log](design/raft-log.md)
- [The real Raft log in the simulation](design/simulated-raft-log.md)
- [Varying the traffic of each seed](design/simulation-shapes.md)
- [Simulating whole nodes](design/simulation.md)
- [The scenario of a slow link and its seeds](design/slow-link-scenario.md)
- [Slow nodes](design/slow-nodes.md)
- [Commits on a nearly full NVMe tier](design/space-pressure.md)
- [`status` shortly after a split](design/split-status-race.md)
- [Splitting shards online](design/splits.md)
- [One tagged commit entry](design/tagged-commit-entry.md)
- [Deleting a tenant](design/tenant-deletion.md)
- [Review of fault tests that were changed after a failure](design/test-changes.md)
- [The cluster time as an interval](design/time-bounds.md)
- [Tokens for one namespace, their expiry, and the audit log](design/token-limits.md)
- [A TTL starts with a later log entry](design/ttl-stamps.md)
- [Turn throughput](design/turn-throughput.md)
- [Violated invariants](design/violated-invariants.md)
- [A second warm copy](design/warm-copy-count.md)
- [The node that keeps the warm copy](design/warm-copy-location.md)
- [The marker rule does not slow a wave](design/wave-after-marker-rule.md)
- [Demotion waves with the earlier data path](design/wave-with-earlier-data-path.md)
- [Demotion waves](design/wave.md)
- [What slow commits wait for in a wave](design/wave-stalls.md)
- [A wave on a disk that stalls in episodes](design/wave-write-cache.md)
- [The TypeScript package](design/typescript-package.md)
- [The MCP server and the Claude session store](design/mcp-and-claude-store.md)
- [A trial as a new user](design/new-user-trial.md)
- [The requests of an upload](design/upload-requests.md)
- [One thread, and a pool only under load](design/worker-threads.md)
- [Zone outages and the limits of a repair](design/zone-outages.md)
- [Several event loops on a node](design/event-loops.md)
- [Hand-offs, socket writes and read rounds](design/request-path.md)
- [The CPU time of a turn at the load of a wave](design/turn-cpu-time.md)
- [Long polls and the p99 of recalls](design/long-polls.md)
