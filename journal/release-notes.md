# Full release notes

These are the detailed notes behind the [changelog](../CHANGELOG.md), with the IDs of the bugs. They describe each release as it was.

## Format 6

### Upgrade from format 5

Upgrade the nodes [one zone at a time](../docs/operations/upgrade.md), with the new `tiermem node restart` or `node can-stop`, and run `tiermem upgrade finalize` while `status` is healthy.
That activates cluster version 6. Until then, you can roll back. Then upgrade the clients and the command line.

| If you | Then |
|---|---|
| Run f5579644 at cluster version 4, as `upgrade status` shows | Run `tiermem upgrade finalize` before this upgrade. |
| Run 86a5a7f | Upgrade to f5579644 and finalize first, or stop all nodes and start them with this release. Nodes of 86a5a7f cannot connect to it. |
| Change the advertised address of a node | Pass [`--moved-from`](../docs/operations/copies.md#change-addresses), unless all nodes move at once or its directory is empty. An empty node may restart before it has rejoined (COPY-22). |
| Run nodes more than 90% full, or rely on the full repair of a zone after `cluster.failure_timeout` | Add capacity, because repairs and drains now stop at that level. Run `declare-lost` to replace a zone at once. |
| Start all nodes without a member of the control group | No shard serves until you start that node or declare it lost. `status` names the command. |
| Rely on a full archive to end the hold on deletions after a start of all nodes, a restore or an accepted loss | Alert on the warning `archive_space_held`, and run `tiermem erase` or raise the capacity (BACKUP-52). |
| Rely on demotions without a control quorum, or while an archive service refuses empty objects | Leave room on NVMe for such an outage, because [they now wait](../docs/operations/archive.md#the-wrong-archive). So do all uploads of a node that has restarted without a control quorum (ARCHIVE-17). |
| Have a session class that delegates to a `TiermemSession`, and clears or pops it outside its own `clear_session` and `pop_item`, for example to flush or trim, or pops several items in one `pop_item` | Call [`replace_items`](../docs/guide/openai-agents.md#replacing-the-history), which is atomic. Such a deletion now raises `CompactionRefusedError` (ADAPTER-92). |
| Call `copy_thread` with a target that has its own writes, or that an earlier release has copied | Pass `overwrite=True` to replace it, or catch `ConflictError` to keep it. Two histories are no longer merged, so a draft always needs that argument to replace its original (ADAPTER-123). |
| Have migrated threads, threads of adapter format 1 or 2, or call `put_writes` without a run ID | Two warnings are now a `ConflictError` that [asks for a decision](../docs/guide/langgraph-checkpointer.md#old-and-migrated-threads) (ADAPTER-39). What those formats never recorded remains a [limit](../docs/reference/guarantees.md#limits-of-old-langgraph-data). |
| Use `ClusterTime::deletion_time` or `is_confirmed_by_nodes` in Rust | Delete by `min_time`. `get_cluster_time` now needs a quorum of clocks each second; for timestamps, call `estimate_cluster_time`. |
| Read LangGraph store items with a TTL | Expect `UnavailableError` for an item that expires [between the clocks](../docs/operations/clocks.md#clients) of three or four reachable nodes. |
| Run `erase ADDRESS` in a namespace that spans shards | Expect exit code 1 in place of the warning that a [boundary](../docs/operations/erasure.md#limits) keeps a prefix. |
| Use a bucket that allows neither `s3:GetBucketVersioning` nor `s3:ListBucketVersions` | Allow the former. Otherwise each deletion costs three more requests, and fails with SSE-C. |
| Need a LangGraph store batch to be atomic | Keep it to 4,000 puts and 48 MiB of embeddings and values for each namespace; the limit was 5,000 puts. |
| Use the LangGraph store | Finalize the upgrade first, and upgrade all its workers together: earlier ones cannot read new items. Then run `build_indexes()`, or else the first search of each namespace [converts its items](../docs/guide/langgraph-store.md), and fails over a quota. |
| Import an export with an earlier release | Create the export with that release too. This one writes version 3. |
| Fill a tier with constant bytes in a test, or search its files for a value | Use random bytes, or set `compression.enabled = false`. |
| Build `api::Put` or `api::ObjectRead` in Rust | Add `..Default::default()` for their new fields. |
| Filter a LangGraph store by a top-level field whose name starts with `$` | Rename the field, since such a key is now an operator. |
| Compact an OpenAI Agents session through a class that delegates to `TiermemSession`, overrides `add_items` or `clear_session`, or changes items in `get_items` | That raises `CompactionRefusedError`, for a delegating class already at the first read through the compaction session. Move the transformation into a [codec](../docs/guide/openai-agents.md#transforming-items), or compact with `replace_items`. Do the same for a class with a preloaded cache or a remote session: its compaction [may go undetected](../docs/guide/openai-agents.md#compaction), and the undo log no longer protects it. |
| Call `run_compaction()` without a `response_id`, and rely on that of the last turn | Pass it. Otherwise the SDK sends the stored items, only up to the session's default limit, or raises `ValueError` in the mode `previous_response_id`. |
| Run `restore --accept-data-loss` on nodes of both releases | Use this release on all of them. Otherwise a backup with damaged rows can fail the command instead of being skipped. |
| Run `policy set` with a value that [another key limits](../docs/reference/configuration.md#dependent-keys), such as `backup.retention=7d` | Set both keys in one command. |
| Publish the dashboard port of a cluster without credentials through a proxy | Block the paths below `/v1/`, which now read and change data. |
| Parse the table of `token list`, or name every field of `CreateTokenRequest` in Rust | Use `--json`, because the table has two more columns. Add `..Default::default()`. |
| Run `node run` in a cgroup with a memory limit, without `dram.capacity` | Set it to `"256 MiB"` to keep the old size; the default is now an eighth of the limit. A capacity that is not below the limit, or the memory of the machine, is refused. |
| Rely on a second `tiermem init` to fail | It now succeeds if all endpoints belong to one cluster. Use `tiermem status` to detect that. |
| Set `ClientCredentials::ca_certificate` in Rust | Wrap the text in `TrustStore::from_pem`, or use `TrustStore::watch(path)`. |
| Restore a backup of format 4 | Pass `--archive-service-count`: the number of archive services of the source, or 1 for a bucket. |
| Run `erase`, or `shard repair --accept-data-loss`, at cluster version 4 | Run `tiermem upgrade finalize` first. After it, each shard runs one erasure pass in the archive. |
| Add a node while a durable archive refuses even empty objects | Restore write access. The node waits, and `status` shows `join_blocked`. |
| Run `declare-lost` while the control group has no leader, as after a power cut | Restore access to the archive first, and start or name all but two of the unreachable nodes; `status` names that command. Otherwise, pass [`--assume-no-other-quorum`](../docs/reference/guarantees.md#limits-of-quorums). In Rust, `DeclareLostRequest` has that new field. |
| Handle the errors of `declare-lost --accept-data-loss` | Expect `OUTCOME_UNKNOWN`. Keep the named nodes stopped, and repeat the command. |
| Finalize the upgrade on a nearly full disk | Leave room for two copies of the live Raft log and 16 MiB. Each node [converts its log](../docs/internals/formats.md#raft-log) while it serves, and keeps the slower old format until it has that room. |
| Accept a loss of the control group while a member of a data shard is down | Start that node first, or name it in the command. |

### New

- From cluster version 6, values and trace records are [compressed](../docs/reference/compression.md) with zstd. `status`, `explain`, `stat` and the dashboard show logical and stored bytes.
- Large transfers, searches and the calls of an overloading tenant [yield to other tenants](../docs/reference/overload.md). The memory limits follow that of the cgroup.
- A slow-request log, the usage of each tenant and the busiest groups help to [diagnose slow requests](../docs/operations/diagnosis.md). Metrics now have the names of up to 20 tenants.
- Every node serves the data API over [HTTP and JSON](../docs/guide/http.md), with an OpenAPI document.
- The npm package `tiermem` has a [TypeScript client](../docs/guide/typescript.md), a LangGraph.js checkpointer and store, and an OpenAI Agents session.
- [`tiermem mcp`](../docs/guide/mcp.md) serves memory tools to any MCP host.
- Python has a [session store for the Claude Agent SDK](../docs/guide/claude-agent-sdk.md).
- A Dockerfile and a [Helm chart](../docs/operations/kubernetes.md). Servers accept a Kubernetes Secret with mode 0644, and `--tls-name` adds names to their certificates.
- Certificates can come from [your own CA](../docs/operations/security.md#your-own-ca). They and the CA reload without a restart.
- From cluster version 6, a token can be [limited to a namespace and expire](../docs/operations/security.md#limits-of-a-stored-token). Python has `Client.create_token`.
- Nodes write an [audit log](../docs/operations/security.md#audit-log) of operator calls and denials.
### Search

- A put can store an embedding, a text and attributes. [`search`](../docs/guide/search.md) ranks them on the server by cosine similarity, BM25 or both,
  under a filter, in a group or a namespace. The LangGraph store uses it, and no longer downloads vectors.
- `read_many` reads many groups in one call.
### Data path

- After `upgrade finalize`, a small commit takes [one round](../docs/internals/architecture.md#commit) at every rate, and each byte is written once on three nodes.
  Until then, every commit that an upgraded node leads takes two rounds.
- A node stays on one thread until that is 65% busy, which saves up to a fifth of its CPU time at medium loads.
  Its followers apply their entries on another thread, so that recalls seldom wait for them.

### Fixes

- Background work follows the bandwidth quota of a throttled disk sooner, and frees segment files and index tables in paced steps. A backlog of repairs no longer makes snapshots time out.
- A demotion wave makes a quarter of the archive requests, and reads no pack back from a service that [proves that it verifies checksums](../docs/operations/archive.md).
- A wave returns to its rate within seconds after disk stalls, instead of a minute or more, and makes up for lost time. Beside requests, uploads now stay within 1.5 times [`scheduler.rate`](../docs/reference/configuration.md), unless the tier is almost full.
  The bundled archive can enforce [S3's request limits](../docs/reference/configuration.md).
- The repair after the loss of a zone filled the other nodes, refused commits, and left a majority of each shard in one zone while `status` was healthy (ZONE-1, ZONE-2).
  Repairs now have [limits](../docs/operations/repairs.md#limits-of-a-repair), a [failed zone is awaited](../docs/operations/repairs.md#zone-outages), and `status` says which failures the cluster survives.
- Saturated CPUs, as after the loss of a zone with many shards, no longer cause constant elections (QUORUM-81). A node that lacks CPU time extends its Raft timeouts.
- Waits for a CPU that all nodes have mark fewer nodes as slow or unreachable (QUORUM-82).
- A shard could stay without a leader after `shard repair` (QUORUM-78).
- Probes of clients, `status` and the outage of a node no longer wake all idle shards, and a change of the cluster map costs nodes and clients only its delta.
  An idle shard fails over after four seconds without any request, and shards resume sooner after a start of all nodes. `tiermem-bench control-plane` measures these.
- A cluster may have 32,768 shards instead of 4,096. The warm copies of a failed node are [rebuilt first](../docs/reference/placement.md#repair) for recent and active users.
- A read of many ranges no longer blocks a worker for seconds after many writes, and a read ends at its deadline (SERVER-16).
- A power loss while a node rewrites its Raft log, as an erasure makes it do, no longer leaves that log unreadable.
- A late PUT of an old claim no longer holds the deletion of packs, from cluster version 6 on (COPY-21).
- The new `tiermem archive hold` keeps the packs of a copy that has not run. Without it, such a copy still loses them, which is
  a [limit](../docs/reference/guarantees.md#copies-of-node-directories); it then names `tiermem restore`.
- A cluster no longer accepts a node of an identical snapshot that has its `--join`, and a snapshot without a control quorum accepts
  no write (COPY-8). The conditions `address_refused` and `start_unconfirmed` replace `foreign_directory`.
- A stalled log or a paused leader could shorten the TTL of a group, and a jump of clocks could extend it (TIME-14, TIME-21, TIME-22). After
  `upgrade finalize`, a TTL [starts after its commit has taken effect](../docs/reference/placement.md#ttl), and a commit under a TTL saves a round trip.
- The error of a read on the pipeline could describe an object although the token or the tenant had been deleted during the read. A commit
  on the pipeline ignored `tiermem-forwarded-map-version`.
- A concurrent refresh or sweep with an older time no longer cancels the refresh of a LangGraph store item, and a read no longer returns an item that has expired before its refresh (TIME-30).
- After a restore, a namespace gets the longest TTL of its shards also if a shorter one was set during a jump of clocks (NAMESPACE-14).
- From cluster version 6 on, `shard repair --accept-data-loss` skips versions, so a rerun of the migration fails for the copies that it has deleted (ADAPTER-125).
- A slow deletion under a TTL no longer writes the name of the group to the Raft log again.
- A full archive, a jump of one monotonic clock and a slow restore no longer shorten a hold on deletions in the archive.
- A damaged duplicate of a pack on one archive service no longer hides the intact pack on another (ARCHIVE-36).
- An outdated copy of the archive could be accepted although it lacked the only copy of a payload (ARCHIVE-15).
- The cluster time is an [interval](../docs/operations/clocks.md). Jumps of two clocks no longer make the LangGraph store hide live items, keep expired ones, or lose
  items in a migration (TIME-24 to TIME-27).
- Under load, an erasure could take ever longer, and `status` stayed unhealthy (ERASE-30). A pass now continues after an error or a change of
  the leader, and does not send a request for each pack of the last 17 hours. A late pass is no longer reported once it has erased everything (ERASE-32).
- The compaction of segments no longer queues behind the upload with which an erasure rewrites the pack of other groups.
- Splits and changes of the leader no longer add packs or backups to a running erasure (ERASE-36). From half of `erasure.deadline` on, congestion no longer slows its work.
- Continuous moves of a group no longer keep its deleted objects in the archive beyond `erasure.deadline` (ERASE-37).
- A drain no longer copies the payloads of a running compaction twice (PLACEMENT-15).
- A change of the policy that is reverted within seconds no longer keeps idle groups from being uploaded (PLACEMENT-16).
- A bundled archive service with TLS and little CPU time serves its newest connection first (ARCHIVE-38). It can still stall a cluster (ARCHIVE-39).
- An `erase` that had returned up to 10 s before an accepted loss no longer ends the hold that keeps the dropped writes (ERASE-33).
- An export neither delays nor fails at the erasure of groups that share no file with its own (ERASE-29). A resumed export names the incomplete groups that it keeps (EXPORT-19).
- Without the permissions for versions, a restarted node could leave a version of an erased pack in a bucket (ERASE-31).
- A LangGraph store filter with `$or`, `$and` or `$not` matched nothing. Those operators work, as do `$in`, `$nin`, `$contains` and `$exists`; any other is refused.
- Writes to other keys no longer make a large store batch raise `ConflictError` (ADAPTER-116, ADAPTER-124).
- `copy_thread` no longer hides turns of its target (ADAPTER-121, ADAPTER-122).
- A change of a list item that a node reverts during a background put no longer stays in later checkpoints (ADAPTER-117).
- A rerun of the migration notices an accepted data loss, and a restore of which its ledger has no entry. If a quota prevents that check, it fails (ADAPTER-125).
- A session compaction is one conditional commit, or it is refused (ADAPTER-50, 60, 74, 91, 102, 103, 105 and 107), except for the classes of the known issue ADAPTER-92. The session has `codec`, `get_snapshot` and `replace_items`,
  and no longer patches the SDK.
- `add_items` of a session raises `TypeError` for a string, a single item or a list with `None`. It used to store characters or keys, or an item that reads skip.
- Compaction works with openai-agents 0.32, where it raised `ValueError`. The extra excludes later versions.
- From cluster version 6 on, a node that restarts during the outage of another zone [no longer stops its shards](../docs/reference/guarantees.md#what-faults-cost) until that zone returns.
- `shard repair` is no longer refused once after some halted replicas have restarted (QUORUM-75).
- `declare-lost` no longer gives a quorum to retired voters, which then served old values (QUORUM-76).
- From cluster version 6 on, the archive records each new node before it joins, so an accepted loss behind a partition forms no second quorum (QUORUM-36).
- An accepted loss no longer loses the keys of a split that only a stopped survivor knows; that node must answer or be named.
  Once all nodes are upgraded, the same holds for a split that the survivors have only as an unapplied log entry (QUORUM-74).
- `archive take-ownership` replaces the claim also in a full archive, so a stopped snapshot cannot reverse it.
  A restore directly after it no longer keeps the claim of its source (BACKUP-53).
- `declare-lost --accept-data-loss` reports that it had no effect only if every participant has stored the abort.
- `restore` no longer takes older backups of format 4 because an archive service is missing (BACKUP-36). It uses the backups
  of the children of dropped splits (BACKUP-51), and names the shards that `--accept-data-loss` starts empty.
- `shard repair --accept-data-loss` deletes groups completely also in a shard that has halted at cluster version 4, and the
  upgrade deletes the inline payloads that earlier repairs have left (BACKUP-50).
- `erase` waits for the writes that were discarded at cluster version 4 (ERASE-24).
- Concurrent moves of a group to the same tier share one migration.
- The compaction of tiny values waits for a node whose disk is fuller, instead of filling it with index and log writes (SPACE-18).
- An export of objects with many metadata keys no longer blocks other requests of their leader, or fails with "stopped responding" on a busy machine (EXPORT-20).
- A write in flight no longer takes effect after later writes if its token has been revoked (SERVER-1).
- `policy show` has the effective value of a key that another key limits, and `status` warns of it.
- S3 credentials may end with a newline, and the files of a credentials directory may start with a byte order mark.

## Format 5 (f5579644)

This release has only fixes. [journal/](../journal) has a file for each bug, and the manual lists the [open ones](../docs/reference/known-issues.md).

### Upgrade from format 4

1. Upgrade the nodes [one at a time](../docs/operations/upgrade.md), and run `tiermem upgrade finalize` while `status` is
   healthy. Several fixes of quorums, operator calls, namespaces, TTLs, erasure, placement and the archive need cluster version 5. Until then, `tenant delete` needs
   `--recursive`, and expiry in a namespace that spans shards may wait. A cluster that has ever accepted a loss deletes no pack
   for `backup.retention` after each start of a node, and after `finalize`.
2. Upgrade the clients and the command line. Restore backups with the new build; a restored cluster starts at version 5.
3. Stop all LangGraph workers before the first upgraded one starts. A thread gets format 3 at its next write, which earlier
   workers refuse.

| If you | Then |
|---|---|
| Use an S3 bucket | Allow `s3:GetBucketVersioning`. Set `archive.endpoint` to the final URL, since redirects are errors. With versioning, expire the noncurrent versions below `claims/` once. |
| Run a drill, a clone, or a moved cluster before `take-ownership` | More than half of the endpoints of a client, and of the `--join` list of an empty node, must belong to it. |
| Use plain gRPC streams | Send the header of `CommitStream` within 60 s, and data every 10 minutes. One tenant gets about 128 large downloads at a time from a node. |
| Restore backups of format 4 | List every archive service of the source, because the restore cannot check that. |
| Move an archive | Copy `claims/`, `sequence/` and `services/` with the packs. Make the last pass while the service or the cluster is stopped. |
| Move all nodes under a running client | Run `take-ownership`, or restart the client. |
| Start a node at a new address from a snapshot of its volume | Pass `--moved-from`, unless all nodes move so. |
| Gave the LangGraph store a string as `fields`, or only `text_fields` | Put the items again to embed those fields. |
| Use `tiermem up --credentials` | Pass that option once more; it is then remembered. |
| Have an interrupted export | Start it again in a new directory. |
| Repeat a LangGraph migration | Stop the TTL sweepers of the earlier release. The first repetition names the copies of what the source has deleted; delete them. Later ones apply the deletions of the source, and do not restore what tiermem has deleted. |
| Export a group for longer than an eighth of `erasure.deadline` | Raise that deadline. A node ends an export that delays an erasure. |
| Repeat `copy_thread` after both threads have continued, or copy a pruned thread back to its original | Catch `ConflictError`, or delete the target first. |
| Check for exit code 1 after an address of the wrong form | Expect 2. |
| Read the history of a LangGraph checkpoint that may be deleted | Catch `ConflictError`. |
| Have an unresolved Python commit with a set of deletions | Retry it before you upgrade the package, which now sorts that set. |
| Call `get`, `open` or `download` on a trace | Use `read`. They fail with `InvalidArgument` instead of returning no bytes. |
| Build API messages in Rust | End struct literals with `..Default::default()`. Several have new fields, and `commit_part::Part` a new variant. |

### Fixes

- **Disks.** A full disk, a failed read, a thread limit or a stray file no longer makes a node discard its index and log. A node
  keeps every quarantine until it has caught up, and `init`, `--join` and `restore` refuse the segments of another cluster.
- **Quorums.** Former members form no second quorum, unless three of their disks are rolled back or wiped (QUORUM-37).
  Two failures during a split lose nothing. Elections succeed on slow disks,
  and all voters of a shard can be drained at once. `declare-lost` counts the actual voters and holders, and `--accept-data-loss`
  applies only to the shards that need it at that moment. It accounts for the joins, splits and claims that the survivors have missed, so
  without a control quorum it needs the archive. It takes effect only after every answering node has stored it; after an
  interruption, `status` may show `loss_undecided`. A split that it has dropped no longer makes a shard discard keys.
  `shard repair` rebuilds the tag index, can be repeated, and works after the loss of a halted voter. It succeeds only with a leader.
  In a shard that has activated cluster version 5, it leaves no rows that survive `erase`; in one of version 4, it still does (BACKUP-50).
- **Reads.** The leader confirms each read itself and ignores `ReadConfirmation`, because a reused nonce gave stale reads. That costs
  one network hop.
- **Namespaces.** Their shards agree on overrides, and no group expires by a TTL that `get_overrides` does not show. Overrides of
  groups, pins and prefetches work across shards.
- **Tenants and tokens.** A late attempt of an operator call has no effect. Such calls need a control quorum, and report
  `OutcomeUnknown` if they may have been applied. `token revoke` fails if unreached nodes can serve a shard. Trimmed records and
  commits in flight count against `--max-bytes`.
- **Archive.** Each new pack is read back. A cluster refuses an archive without its claim, such as an unmounted volume, and an
  outdated copy. `take-ownership` uploads missing packs again. A restarted node uploads without a control quorum.
  The versions of deleted claims are deleted too. Reads, backups and `erase` work on several slow services.
  The default `--timeout` of `archive claims`, `forget` and `take-ownership` is 60 s.
- **Copies.** Clients and empty nodes no longer follow a drill or a clone, and a restored cluster refuses the nodes of its source.
  The warning `foreign_node` names such a node. A healthy node no longer exits with "has run in a copy".
- **Backups.** `tiermem backup` confirms only a backup that a restore selects and can read, and a full archive keeps the last one.
  `restore` returns after the first backup of the new cluster. `--at` uses the tenants and tokens of its time. After an accepted
  loss or a restore, the archive keeps all objects for `backup.retention`, so a clone can recover the dropped writes. An unavailable
  shard no longer stops the backups of others, and `restore` refuses an archive that lacks one of its services.
  Without a control quorum, `tiermem backup` with `admin.token` backs up the data shards before it fails.
  `restore --accept-data-loss` skips backups with damaged rows.
- **Erasure.** `erase` no longer waits for unrelated uploads, drained nodes, blocked replica moves or slow clients. It covers restored clusters, suspended
  versioning, interrupted uploads, dropped writes, and trimmed records beside a remaining one.
- **Full tiers.** Erasure and compaction no longer fill a tier. A full tier also refuses commits of only names and metadata.
  A backfill or a scan evicts no other data, and a node above a lowered `nvme.capacity` compacts. Repeated reads do not stop compaction.
  Each node allocates 32 MiB for its Raft log
  in advance.
- **Placement.** Latency targets follow the measured latency of the archive. A read promotes a small group also if a sibling has a
  target, and imported data is demoted by its own age. Pins to the archive and `warm_copy_count` apply at once. Splits keep holds in DRAM.
- **Servers.** Unread responses, idle streams and large messages are counted and time out, so one client cannot exhaust a node.
- **Clients.** They survive forks, slow links, wiped leaders and the wrong clock of one node. No download or `tail` drops data
  silently. Quiet shards refuse expired request IDs. A retry may list its names in
  any order, and an upload survives repeated failovers.
- **Clocks.** A paused machine or a jump of one monotonic clock no longer expires groups early (except for TIME-22), backdates backups or gives
  clients a past time. For that, a commit to a group with a TTL and a put with a TTL in the LangGraph store take one more round trip.
  A follower restart during an upload no longer shortens a TTL. A store sweep deletes by the earliest time of the nodes.
- **Export and import.** An export omits no group, and resumes only against its source, without shortening a TTL.
  An import keeps concurrent commits and deletions, and
  exits with 1 for an incomplete group or a refused pin. Every exported trace offset can be imported.
- **Adapters.** Late commits, prunes, deletions, imports and clock skew no longer lose or hide LangGraph turns. The history of a
  deleted checkpoint raises `ConflictError`. A store search sees one version of each namespace. The migration works through
  PgBouncer and with custom serializers. Its repetition copies rewritten checkpoints, and names each difference that it
  cannot explain. It keeps items that have changed only in tiermem. A worker that outlives a restore no longer damages a thread. A session compaction keeps concurrent items in more cases, but through a session class it can still
  delete some, such as those of a task that the class has started (ADAPTER-91). Importing
  `tiermem.openai_agents` wraps private methods of the compaction session of the SDK.
- **Status.** The new conditions `log_stalled` and `backup_incomplete` report a full or hung disk and a backup that lacks data.
  With `archive_unverified` or `claim_unverified`, a cluster is unhealthy until it has checked its archive, as after a start of all nodes.
  A node without a cluster raises an alert, calls without a leader count as failures, and the cost metric includes `tier="backups"`.
  One stall evicts no node. `node drain` fails after 20 s for a node that reaches no control leader or whose log is stalled.

## Format 4 (86a5a7f)

### Upgrades and invariants

- **Upgrade step, from format 3:** stop all nodes, replace the executable, and start them. Their directories,
  the archive and exports need no conversion, and an interrupted upgrade continues at the next start. The
  earlier build then refuses the directories, so there is no rollback.
- Later upgrades are [rolling](../docs/operations/upgrade.md), with `tiermem upgrade status`,
  `tiermem upgrade finalize` and the gRPC calls `GetVersions` and `FinalizeUpgrade`.
- A [violated invariant](../docs/operations/runbooks.md#violated-invariants) halts one replica or fails one query. It no
  longer makes nodes discard their index and log. `tiermem shard repair` resumes a shard with a wrong stored row.

### Admission control

- One [admission control](../docs/reference/overload.md) shares a node among tenants, runs small calls before streams and large
  pages, and drops calls whose deadline has passed. A burst now waits for up to 1 s before it is refused.
- A saturated archive completes reads in turn, and a fetch whose reader has timed out still promotes its data.
- `Pipeline` answers `streamed` also for a read of many hundreds of objects, and takes `timeout_ms`.
- The metrics `tiermem_admission_*` report queueing delays and rejections.

### Slow and unequal nodes

- A [slow node](../docs/operations/slow-nodes.md) gives up its leaderships, leaves quorums and the choice of holders, and gets the
  warning `node_slow`. `cluster.slow_node_margin = "1h"` turns that off for a node.
- The leaderships of a failed node spread by load, and return only after it has caught up.
- Hedges follow measured latency and share a budget. Snapshots, joins and drains follow foreground latency.
- Nodes get shards and copies in proportion to `nvme.capacity`. A cluster with unequal nodes rebalances after the upgrade.

### Full NVMe tiers

- A commit that finds NVMe full waits up to 8 s for space while the archive works, instead of failing at once.
- Relief uploads all fresh payloads before it evicts any data, and can evict old parts of an active group.
- Data that a scan has promoted is evicted before other data, and promotions leave the last 5% to commits.
- `tiermem-bench interference` measures a tenant beside slow nodes, lost nodes and other tenants.

### Backups

- A cluster [backs itself up](../docs/operations/backup.md) to its archive, and `tiermem restore` rebuilds it from the bucket alone,
  or creates a clone for a drill. `tiermem backup` forces a backup. `status`, the metrics and an alert show its age.
- Backups are on by default. Data thus reaches the bucket within 15 minutes instead of after `policy.upload_delay`, and
  the packs of deleted data stay for up to 75 minutes longer. `erasure.deadline` and `tiermem erase` cover the backups.
  **Upgrade step** to keep the earlier behavior: set `backup.enabled = false`.
- `monthly_cost` in `status --json` includes the backups, which the new key `backups` lists separately.

### Placement and traces

- Objects and trace records [age within their group](../docs/reference/placement.md#aging-within-a-group). **Changed:** one that nobody has read
  for `recall_window` goes to the archive even if its group is active, and a touch of a cold group over 16 MiB promotes only a part
  of it. **Upgrade step** to keep all of a group fast: give it a latency target such as 50 ms, or prefetch it. After the upgrade,
  every object counts as read when its group last was.
- **Changed:** the target or pin of an object, and a target of a kind other than DRAM, move only those objects. An object target from format 3 keeps applying
  to its whole group until the target of any object in that group is set again.
- `explain` lists the parts of a group by tier and reason.
- `policy.warm_copy_count = 2` keeps [two warm copies](../docs/reference/placement.md#two-warm-copies) in distinct zones.
- Commits and `tiermem trim` [trim a trace](../docs/reference/api.md#trimming-a-trace) and keep its offsets. Exports have format version 2,
  which earlier builds refuse.

### Health and policy

- `status`, the dashboard and the metric `tiermem_condition` report failing archive reads, writes, deletions
  and listings, full disks and evictions that miss the 50 ms target, each with its cause and its remedy.
- `status` says "needs attention" in place of "healthy, with a warning", and "not healthy (unavailable)" without a quorum.
  `--json` adds `health` and `conditions`; its key `healthy` keeps its meaning. `/health/archive` fails for
  every kind of failing request.
- Placement, prices, erasure, splits and failure handling follow a
  [cluster policy](../docs/reference/configuration.md#the-cluster-policy). A changed file takes effect when the last node
  restarts with it, not node by node. `tiermem policy` prints the policy and changes it without a restart.
- The dashboard keeps its history across restarts.
- `tiermem token create --metrics` creates a token that can only read `/metrics`.
- `deploy/` has a systemd unit and Prometheus alert rules.
- The dashboard counts streamed commits, and shows compaction apart from promotion.

### Archive and power loss

- Beyond loopback, the bundled archive no longer counts as [durable](../docs/operations/archive.md#durability), and data in it
  returns to three copies on NVMe. **Upgrade step:** if its disk survives the loss of its machine, set
  `archive.durable = true` on all nodes.
- A power cut soon after the first start no longer makes the scrub discard the index and the log. New
  directories, `get --output`, `token create --output` and the deletions of an erasure are synced.
- Checksum, encryption, role, TLS and proxy [variables](../docs/operations/archive.md#environment-variables) work, also with
  `archive.endpoint`. **Upgrade step:** unset those that a node cannot apply, such as `AWS_TIMEOUT`, or
  `AWS_PROFILE` without keys. It now exits with an error that names them.
- Deleting a pack deletes its versions. **Upgrade step** for a versioned bucket: allow `s3:ListBucketVersions`
  and `s3:DeleteObjectVersion`, and expire the noncurrent versions that earlier deletions left.
- Erasure and the collection of orphans use committed records instead of listings. A refused PUT leaves no
  tombstone. `status` reports the cost of archive requests.

### Background work

- An idle shard runs no background task, and an unrepairable pack is retried with a backoff and without a scan.
- A repair replaces fresh copies before warm ones, and all members of a shard rebuild the warm ones. In a new cluster,
  a node shares its shards with up to 40 peers instead of 8.
- A shard with little traffic delays small uploads by up to a twelfth of `policy.upload_delay`, to write fewer packs.
- A pack that a repeated PUT restores after its deletion is [found and removed](../docs/operations/erasure.md#late-uploads).
- The JSON status has `task_runs`, `head_requests` and `claim_write_requests`. The cost of requests includes those for claims.

### Clocks

- Up to two wrong clocks no longer expire TTLs, fail commits or delay erasure. `status` reports skew, and a
  cluster that has stored times in the future [repairs them](../docs/operations/clocks.md#times-in-the-future).
- **Changed:** `time_scale` no longer scales or stops TTLs. A stored TTL keeps its remaining time, which now
  passes in real time. A test that relied on the scale must set a shorter TTL.
- `Routing.cluster_time_us` is ahead of Unix time in a repaired cluster. Use it only for request IDs.
  `Routing.unix_time_us` is the time of the cluster, which the LangGraph store now uses for the TTLs of items.
- Certificates and the signatures of the bundled archive are accepted under any clock. Requests to an external
  S3 service are signed with its time if the local clock is wrong.

### Tenants and request IDs

- **Upgrade step:** `--max-bytes` also [counts](../docs/operations/security.md#quotas) names, metadata and a constant for each
  item. Check `tiermem tenant list` after the upgrade, and raise the quotas that are nearly used.
- A request ID that is reused for other content fails with `InvalidArgument`. An invalid ID is refused before
  the upload of a stream.
- `tenant delete` refuses the writes in flight and finishes after an interruption, so nothing reaches a new
  tenant of that name. `Access.DeleteTenant` has the field `recursive`.
- Operator calls use the current tokens. While fewer than three replicas of the control group answer, they
  accept only `admin.token`.
- The replacement of several replicas at once no longer puts three voters in one zone.

### Resource limits

- A node on a slow link no longer exhausts the memory of its peers.
- A read whose names, metadata and locations take more than 256 MiB fails with `LIMIT_EXCEEDED`. Read such
  ranges and traces in pages.
- Servers limit their connections and close idle ones, instead of exiting at the limit of open files.

### Data path

- A recall takes [three network hops](../docs/internals/architecture.md#read), and fetches its payloads meanwhile. The warm copy of a
  payload is on the leader of its shard; existing ones move there in the background after the upgrade.
- A node runs on one thread until that is half busy, which saves a sixth of its CPU time at usual loads.
- Peak throughput is about 17% lower than with format 3, for a cause that is not known; see [Benchmarks](../docs/reference/benchmarks.md#turn).
- A gRPC call whose `grpc-timeout` expires on the node ends with `DEADLINE_EXCEEDED` instead of `CANCELLED`.
- `init` no longer fails if its first reply is lost.
- In Rust, `PipelineRequest`, `PipelineResponse` and `Routing` have new fields; build them with `..Default::default()`.
- `tiermem-bench wave` compares with plain TCP, and divides by the lower of two quiet periods. `tiermem-bench delay` adds
  a round trip to loopback.
- Commits no longer wait for a timer before their syncs, and small writes [overwrite allocated blocks](../docs/internals/architecture.md#writing-segments)
  through Linux AIO. At 2,000 turns/s the median commit takes half as long, for 18% more CPU time and 74% more bytes written.

### Copies of a cluster

- A copy of a cluster and its original no longer delete each other's packs or accept each other's messages;
  see [Run a restore drill](../docs/operations/copies.md#run-a-restore-drill) and `tiermem archive claims`.
- **Upgrade step:** if `status` asks for it, run `tiermem archive take-ownership`; until then no pack is
  deleted. That happens after a move or a restore of the whole cluster, and after this upgrade if the
  directories were ever copied or their file system has no birth times.
- A node at a new address needs a `--join` that leads to its cluster. If its files were copied, it
  [also needs `--moved-from`](../docs/operations/copies.md#change-addresses), unless the whole cluster moves in that way.
- **Changed:** after a start of all nodes, no pack is deleted for `erasure.restart_hold` (8 hours), or until `tiermem erase`.
- A format 3 cluster knows no claims, so it can delete packs that it shares with a copy on which you rehearse the
  upgrade. The copy warns of that, and reports each missing pack.
- `status` no longer takes the view of a cut-off node, and finds running nodes after a partial change of addresses.

### Framework adapters

- **Upgrade step:** upgrade the Python package in all processes that share a thread or a store at once.
  Existing data needs no conversion, but the earlier package refuses the new format 2 with an error.
- A run whose thread is deleted raises `ConflictError` instead of storing the thread again.
- `clear_session` keeps the TTL and the target of the session. `stop_ttl_sweeper` waits for the current
  sweep, unless it gets a `timeout`.
- The checkpointer supports `TranscriptChannel` and threads copied from other savers. It keeps the turn of
  a worker with a wrong clock, stores encrypted objects once, and does not touch threads in `list(None)`.
- The session keeps concurrent appends during automatic compaction, and its items after a pop with a wrong
  key. It skips undecodable items, and a limit no longer separates a tool output from its call.
- The store refuses NaN and infinite embeddings, compares filter values without converting them, and
  answers reads whose TTL refresh is refused.
- Threads stay linear in size with subgraphs, `Send` and growing dicts, and a long one is recalled from few objects.
- Semantic search reads a compact index, a quarter of the bytes, with the same results. Call
  `store.build_indexes()` once to index existing items before their next put.
- A namespace with over 1,000 groups spreads over one shard for each node; see `split.spread_group_count`.
  The deletion of such a namespace is applied shard by shard.
- `python -m tiermem.langgraph.migration` [copies](../docs/guide/langgraph-migration.md)
  threads and store items from PostgreSQL and SQLite.
- `delete_for_runs` and `sweep_ttl` read only the groups that they may change, by the new
  [tags](../docs/reference/api.md#tags). In Rust, `ListGroupsRequest` has two new fields; build it with `..Default::default()`.
- Optimistic retries back off, and end with `ConflictError` after 100 attempts.

### Upgrade steps

1. **From 0.1.0, create a new cluster.** Nodes refuse data directories before format version 3, for
   which there is no migration. Start the nodes with empty directories. To keep data, read it from the
   old cluster and commit it to the new one through the API; 0.1.0 has no `tiermem export`.
2. **Replace `--insecure-allow-remote`**, which is removed. Run `tiermem init --credentials DIR` once,
   copy `DIR` to each machine, and start all servers with `--credentials DIR`. Set
   `TIERMEM_CREDENTIALS=DIR` for operators, and `TIERMEM_TOKEN` and `TIERMEM_CA_CERTIFICATE` for
   applications.
3. **Open one more port.** A node also listens on the port of `--listen` plus 2, and the other nodes
   must reach it.
4. **gRPC:** a page of `ListGroups` may be short or empty at the end of a shard. Continue until
   `next_cursor` is empty.
5. **Rust:** `ClientOptions` has the new field `credentials` and is no longer `Copy`; build it with
   `..ClientOptions::default()`. `NamePage` has the new field `next_shard_id`.
6. **Tests:** `cargo xtask test` needs Python 3.11 and Chromium.

### Added

- A checkpointer and a store for LangGraph, and a session for the OpenAI Agents SDK; see
  [Agent frameworks](../docs/guide/frameworks.md).
- Tenants, revocable tokens, quotas, TLS for clients and mutual TLS between nodes; see
  [Security](../docs/operations/security.md).
- [Erasure](../docs/operations/erasure.md): deleted objects, groups and namespaces leave all files within
  `erasure.deadline`, and `tiermem erase` forces that.
- `tiermem export`, `tiermem import` and the gRPC call `ExportGroup`; see
  [Export and import](../docs/operations/export.md).
- A dashboard, Prometheus metrics, health checks and `--log-format json`; see
  [Monitoring](../docs/operations/monitoring.md).
- Online splits of shards: by size, by load, as the cluster grows, and with `tiermem shard split`. With
  them come `tiermem shard list`, the `[split]` settings and shard counts in the status.
- A balancer: nodes that join take over replicas, payloads and leaderships; see
  [Operations](../docs/operations/runbooks.md). `node run --archive` takes several addresses.
- All nodes may [change their addresses](../docs/operations/copies.md#change-addresses) at once.
- Background [scrubs](../docs/reference/guarantees.md#scrub) of the index, the Raft log and packs. The pack scrub
  downloads up to `scrub.archive_bytes_per_day` on each node.
- [Installation](../docs/guide/installation.md) from packages and from a git URL.
- The `tiermem-bench` commands `methods`, `churn`, `density`, `operations` and `scale`, and
  `wave --endpoints`.
- The checks `cargo xtask test-s3`, `test-packages` and `fuzz`, `tiermem demo --config`, and
  `tiermem-verify chaos --archive-url`.

### Changed

- A commit of up to `nvme.max_inline_commit_size` (256 KiB) takes [one round](../docs/internals/architecture.md#commit) instead of two.
  Its data passes through the Raft logs of five nodes, and reaches segments up to 2 s later.
- The warm copy of a payload is on its shard's leader and follows a leadership that moves, so month-old reads
  cross the network once. Existing warm copies move in the background after the upgrade.
- The first read of a client with fewer than five endpoints takes three round trips less.
- Small commits and reads share one `Pipeline` stream for each node.
- An overloaded node [sheds requests](../docs/reference/overload.md) with a retryable error, and clients then send it less.
- Applying a commit takes a fifth of the CPU time.
- A large range deletion no longer stalls its shard. Its objects disappear at once, but count in the
  group's object count and size until they are collected. A range read skips them.
- `tiermem ls` and `tail` are faster on long output.
- A node passes its leaderships on at SIGTERM.
- Streamed reads share 128 MiB on a node, and fetch 1 MiB at a time beyond that.
- A server keeps freed memory for reuse, so its resident size stays at its peak.
- A read from a responsive NVMe holder is hedged to the archive after 2 s instead of 40 ms.
- Promotions from the archive wait at 80% NVMe utilization instead of 95%.
- The I/O scheduler paces uploads and file deletion, and slows down on a disk with a bandwidth quota.
- A wave of small objects is paced by its object count, and uploads back off from an overloaded archive.
- A node with little data closes its segments earlier, and compaction skips segments with little gain for each payload.
- The warm copies of a silent node are rebuilt after a sixth of `cluster.failure_timeout`.
- The upload of a pack carries a CRC-64/NVME checksum, and a failed one is logged as a warning.
- The bundled archive writes with `O_DIRECT`, and the ETag of a pack is no longer its MD5. It answers an
  unknown access key with `InvalidAccessKeyId`.

### Fixed

- The bundled archive service recovers from a lack of file descriptors without a restart, and a node
  limits its concurrent requests to the archive.
- An archive that refuses uploads appears as a warning in `tiermem status`, on the dashboard, in the
  metric `upload_failing` and at `/health/archive`.
- A shard whose counters disagree with its rows has a [violated invariant](../docs/operations/runbooks.md#violated-invariants). Its counters used to wrap.
- A TTL counts from an import, and from the removal of the TTL of a group. Both could delete a group at once.
- A failed or interrupted `tiermem get --output` keeps the previous file.
- A node refuses an `archive.url` that differs from that of its cluster, or from that of its last start.
- Servers create the directories of their data with mode 0700.
- A move to DRAM and the DRAM move budget survive a change of leader.
- `tiermem erase` no longer returns while a deleted segment is still being freed in steps.
- A download or upload that stays open but idle no longer blocks compaction and erasure.
- The bundled archive service removes the file of a deleted object even if that file is damaged.
- A 404 without `NoSuchKey` no longer counts as a lost pack.
- `tiermem explain` no longer reports an upload as due now for each group with 512 or more fresh payloads.

## 0.1.0

The first release: a replicated store with three tiers and live migration, a gRPC API, Rust and
Python clients, a command line, benchmarks, and the checkers of its guarantees. All stored formats
have version 1.
