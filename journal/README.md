# Journal

The journal records how each decision was reached, with the options that failed. An entry describes the build of its time,
so read the [manual](../docs/README.md) for the current behavior and figures. *The brief* is the original statement of the
requirements, and a *model tester* is a language model that tested code which it had not written.

| Location | Content |
|---|---|
| [design/](design) | One file for each design decision or measurement, listed below |
| [mechanisms/](mechanisms) | The current internal rules and thresholds that the manual leaves out, listed below |
| [bugs/](bugs) | One file for each fixed bug, named after its ID. `tester-*`, `leads-*` and `replaced-tests-*` are the reports of model testers. |
| [attempts/](attempts) | Fixes that failed or were rejected, named after the ID of their bug |
| [release-notes.md](release-notes.md) | The detailed changes of each release, which the changelog summarizes |
| [open-leads.md](open-leads.md) | Suspected bugs that nobody has reproduced |

## Mechanisms

- [The archive tier](mechanisms/archive.md)
- [Backups](mechanisms/backup.md)
- [The clients](mechanisms/clients.md)
- [The cluster time](mechanisms/clocks.md)
- [The content of each cluster version](mechanisms/cluster-versions.md)
- [Moves and copies](mechanisms/copies.md)
- [Connection limits](mechanisms/deploy.md)
- [Erasure](mechanisms/erasure.md)
- [Export and import](mechanisms/export.md)
- [The LangGraph checkpointer](mechanisms/langgraph-checkpointer.md)
- [The LangGraph migration](mechanisms/langgraph-migration.md)
- [The OpenAI Agents session](mechanisms/openai-agents.md)
- [Admission](mechanisms/overload.md)
- [Placement and migration](mechanisms/placement.md)
- [Commits and reads](mechanisms/replication.md)
- [Growth and balancing](mechanisms/resize.md)
- [The restart rule](mechanisms/restart-rule.md)
- [The recovery commands](mechanisms/runbooks.md)
- [Threads, background work and membership](mechanisms/runtime.md)
- [The I/O scheduler](mechanisms/scheduler.md)
- [Search](mechanisms/search.md)
- [Tokens and quotas](mechanisms/security.md)
- [Segments](mechanisms/segments.md)
- [Slow nodes](mechanisms/slow-nodes.md)
- [Splits](mechanisms/splits.md)

## Commits and reads

- [Replication: metadata through Raft, payloads beside it](design/replication.md)
- [The commit in one round](design/one-round-commit.md)
- [Attached payloads: one round and one write of each byte](design/attached-payloads.md)
- [Small payloads in the Raft entry, io_uring, and one hot group](design/inline-payloads.md)
- [One tagged commit entry](design/tagged-commit-entry.md)
- [The preferred quorum and the recall in three hops](design/preferred-quorum.md)
- [Hand-offs, socket writes and read rounds](design/request-path.md)
- [Several event loops on a node](design/event-loops.md)
- [One thread, and a pool only under load](design/worker-threads.md)
- [Long polls and the p99 of recalls](design/long-polls.md)
- [The CPU cost of apply](design/apply-cost.md)
- [The CPU time of a turn at the load of a wave](design/turn-cpu-time.md)
- [The cost of a turn at saturation](design/saturation.md)
- [Profile-guided optimization](design/pgo.md)
- [Turn throughput](design/turn-throughput.md)
- [The memory of a read](design/read-budget.md)
- [Request IDs that are reused for other content](design/request-digests.md)
- [The first read of a new client](design/first-call.md)
- [Follow, append and wait](design/watches.md)
- [How a client leaves a silent leader](design/client-failover.md)

## Storage

- [Holes in segments](design/segment-holes.md)
- [Segment store](design/segment-store.md)
- [The disk path: batching, padding and asynchronous I/O](design/disk-path.md)
- [Files that a power loss could undo](design/file-durability.md)
- [The index and the Raft log](design/index-and-log.md)
- [An own Raft log](design/raft-log.md)
- [The schema of a shard](design/shard-schema.md)
- [Compression](design/compression.md)
- [Search](design/search.md)
- [Searches of many small groups](design/search-many-groups.md)
- [A clustered index, not built](attempts/clustered-index.md)
- [Index pages that outlive removals](design/search-removed-rows.md)
- [Scrubbing the index, the Raft log and packs](design/scrub.md)
- [Density: 50 million entries on a node](design/density.md)
- [The block size of the index](design/index-block-size.md)
- [Commits on a nearly full NVMe tier](design/space-pressure.md)
- [Format 4 and cluster versions](design/cluster-versions.md)
- [Serving only at cluster versions 7 and 8](design/served-versions.md)

## Placement and migration

- [How a group migrates while it is written](design/migration-method.md)
- [Aging within a group](design/aging-within-groups.md)
- [Explanations, prefetch, targets and TTL](design/overrides.md)
- [Concurrent moves of one group share a migration](design/concurrent-moves.md)
- [Oscillation, scans and capacity pressure](design/oscillation.md)
- [First reads, and what the archive costs](design/recall.md)
- [A second warm copy](design/warm-copy-count.md)
- [The node that keeps the warm copy](design/warm-copy-location.md)
- [One reconciler, and the cost of an idle node](design/reconciler.md)
- [I/O scheduler](design/io-scheduler.md)
- [The charges of background entries, and the reserve of compaction](design/background-charges.md)
- [Where the time goes](design/where-the-time-goes.md)
- [The benchmark of a cooling wave, and its baseline](design/cooling-wave-benchmark.md)
- [Pipelined read-backs, large groups and promotions](design/pipelined-migration.md)
- [Demotion waves](design/wave.md)
- [What slow commits wait for in a wave](design/wave-stalls.md)
- [A wave on a disk that stalls in episodes](design/wave-write-cache.md)
- [The cost of a wave after the loss of a node](design/wave-cost-after-node-loss.md)
- [The marker rule does not slow a wave](design/wave-after-marker-rule.md)
- [Demotion waves with the earlier data path](design/wave-with-earlier-data-path.md)

## The archive, backups and copies

- [Timeouts, retries and hedging of archive requests](design/archive-requests.md)
- [Uploads to an overloaded archive](design/archive-overload.md)
- [The service of a pack](design/archive-services.md)
- [One limiter for archive requests](design/archive-limiter.md)
- [Rebuilding warm copies beside the reads of clients](design/rebuild-by-pack.md)
- [The cost of archive requests](design/archive-bill.md)
- [An archive with one copy](design/archive-durability.md)
- [The requests of an upload](design/upload-requests.md)
- [Finding packs without listings](design/pack-inventory.md)
- [Verifying a pack before the last local copy is dropped](design/pack-verification.md)
- [An S3 service that we did not write](design/real-s3.md)
- [S3 settings and refusals](design/s3-settings.md)
- [Merging the records of a trace at their upload](design/trace-merging.md)
- [Backups in the bucket](design/backups.md)
- [Export and import](design/export.md)
- [Copies of a cluster on one archive](design/archive-ownership.md)
- [Copies that nothing identifies](design/cluster-copies.md)
- [One owner of the identity of a cluster](design/identity-crate.md)
- [COPY-9 and COPY-10 are limits of the fault model](design/limit-copy-9-copies-that-have-not-run.md)
- [Only its time or an operator ends a hold](design/deletion-holds.md)
- [One validating queue for all deletions of packs](design/deletion-queue.md)
- [No last local copy is dropped without a recorded marker](design/required-markers.md)
- [Uploads without a central step](design/stored-packs.md)

## Membership, failures and scale

- [The core quorum](design/core-quorum.md)
- [Zone outages and the limits of a repair](design/zone-outages.md)
- [Stopping and restarting a zone](design/planned-stops.md)
- [Repairing a lost node](design/parallel-repair.md)
- [Slow nodes](design/slow-nodes.md)
- [Stalled disks](design/stalled-disks.md)
- [A read in one round trip](design/one-round-trip-reads.md)
- [The balancer](design/balancer.md)
- [Splitting shards online](design/splits.md)
- [`status` shortly after a split](design/split-status-race.md)
- [Changes of all peer addresses at once](design/address-changes.md)
- [A faster start of all nodes](design/faster-start.md)
- [The packets of a turn, and the detection of failures](design/packets-of-a-turn.md)
- [Sentinel groups](design/sentinel-groups.md)
- [Maps with 10,000 shards](design/large-maps.md)
- [Scale](design/scale.md)
- [Violated invariants](design/violated-invariants.md)

## Time and erasure

- [Cluster time](design/cluster-time.md)
- [The cluster time as an interval](design/time-bounds.md)
- [A TTL starts with a later log entry](design/ttl-stamps.md)
- [The TTL of an object](design/object-ttls.md)
- [Sessions that destroy no item](design/session-removals.md)
- [One namespace for each user](design/user-namespaces.md)
- [Erasure](design/erasure.md)
- [The duration of an erasure](design/erasure-duration.md)

## Tenants and overload

- [Access control](design/access-control.md)
- [Tokens for one namespace, their expiry, and the audit log](design/token-limits.md)
- [Signed tokens](design/signed-tokens.md)
- [What a quota counts](design/quota-accounting.md)
- [Deleting a tenant](design/tenant-deletion.md)
- [One admission control](design/admission.md)
- [Overload, tenants and the slowest calls](design/overload.md)
- [Bounding queues in bytes](design/queue-bounds.md)
- [Connection limits](design/connection-limits.md)
- [Tenant isolation](design/tenant-isolation.md)
- [Imports that slow down instead of timing out](design/import-flow-control.md)
- [Retry storms, and why connections are not suspended](design/retry-storm.md)

## Interfaces and adapters

- [One `DataService` for all transports](design/data-service.md)
- [The HTTP and JSON API](design/http-api.md)
- [Errors are matched by kind](design/error-kinds.md)
- [The TypeScript package](design/typescript-package.md)
- [The MCP server and the Claude session store](design/mcp-and-claude-store.md)
- [Framework adapters](design/framework-adapters.md)
- [An adapter owns objects, not groups](design/own-objects.md)
- [Storage, recall and maintenance costs of the LangGraph adapters](design/adapter-costs.md)
- [Faults that users found in the framework adapters](design/adapter-faults.md)
- [A session compaction is one commit, or it is refused](design/session-atomic-compaction.md)
- [The compaction that a session cannot detect (ADAPTER-92)](design/session-undetectable-compaction.md)
- [The undo log of a compaction through a session class](design/session-undo-log.md)

## Operations

- [The cluster policy](design/cluster-policy.md)
- [The local cluster launcher](design/local-cluster.md)
- [Containers, certificates and Kubernetes](design/deployment.md)
- [Metrics and the dashboard](design/dashboard.md)
- [Health conditions](design/health-conditions.md)

## Testing

- [Simulating whole nodes](design/simulation.md)
- [Varying the traffic of each seed](design/simulation-shapes.md)
- [The real Raft log in the simulation](design/simulated-raft-log.md)
- [The scenario of a slow link and its seeds](design/slow-link-scenario.md)
- [Planted bugs and scripted scenarios](design/planted-bugs.md)
- [Model checks](design/model-checks.md)
- [A model of the commit in one round](design/one-round-model.md)
- [Chaos runs on real processes](design/chaos.md)
- [Variations of the repaired faults](design/fault-variations.md)
- [Fuzzing the decoders](design/fuzzing.md)
- [An independent check of the guarantees](design/independent-check.md)
- [A full run of the regression scripts](design/regression-run.md)
- [The closing check](design/closing-check.md)
- [Review of fault tests that were changed after a failure](design/test-changes.md)
- [A trial as a new user](design/new-user-trial.md)

## Measurements

- [Final measurements of `wave` and `turn`](design/final-measurements.md)
- [Earlier and further figures](design/earlier-figures.md)
- [Baseline](design/baseline.md)
- [Verifying every benchmark answer without slowing the load](design/benchmark-verification.md)
- [Measurements of the data path](design/data-path-measurements.md)
- [The cost of single operations](design/operation-costs.md)
- [What the fixes cost](design/cost-of-the-fixes.md)
- [Runs on separate machines](design/separate-machines.md)
- [The main job on 300 machines](design/full-size.md)
- [The time of a build and of CI](design/build-time.md)
- [The redesigned archive path on 60 machines](design/sixty-machines.md)
- [The cooling wave on 300 machines](design/cooling-on-300-machines.md)
- [Month-old reads of 1 MiB on separate machines](design/large-reads.md)

## Reviews of the code and the documents

- [Design review](design/design-review.md)
- [Splitting the node into crates](design/crate-split.md)
- [Review of the caveats](design/caveat-review.md)
- [Contradictions between the brief and the documents](design/contradictions.md)
