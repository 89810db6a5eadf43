# Finds: the fixes of NETWORK-1 to 5, CLIENT-27, ACCESS-20 and SERVER-20

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Tested on 1150cc3e, which has f238f61e. Run a script as `run_isolated python SCRIPT.py`; with `--control` it exits with 0.
`_dns.py` is an unchanged copy of that in `assumptions/`. Causes are from reading. No find is a regression.

## 1. One changed bit drops a part of an acknowledged upload (rest of NETWORK-5)

- **Script:** `changed_frame_type_drops_upload_part.py`. **Class:** loss. **Promises:** B1, B2, G1, and the new sentence on checksums in guarantees.md.
- **Trigger (rare):** No TLS. One bit changes the type of an HTTP/2 DATA frame to an unassigned one, which the node skips. The frame holds one whole part, as with a source that returns short reads.
- **Result:** The commit of `debit 100;debit 200;debit 300;` succeeds, and stores `debit 100;debit 300;`.
- **Runs:** 4 of 4; the control passes. 95fe88a6 has it too.
- **Cause:** Each message has an independent checksum (`crates/tiermem-client/src/checksum.rs:105` and `:199`), and `CommitPart.End` has no total. Nothing detects a missing message.
- **Elsewhere (read):** `AppendRecords` parts, and the parts of `ExportGroup`. Downloads check their length.
- **Fix:** Include the index of the message, or the previous checksum, in each digest, and the message count in the trailers.

## 2. With the first name server down, `status` reports an outage and suggests `declare-lost` (rest of NETWORK-4)

- **Script:** `dead_first_name_server_makes_status_report_outage.py`. **Class:** wrong answer for operators. **Promises:** O1, M4.
- **Trigger (ordinary fault):** That of NETWORK-4. Its script restores the name server before it asks for the status.
- **Result:** All nodes are ready and commits succeed, but each `status` says "no quorum", lists running nodes as unreachable, and suggests `declare-lost`. `can-stop` fails.
  In a further run, that lasted for all of 60 s.
- **Runs:** 3 of 3; the control passes. On 95fe88a6 the set-up fails, because a commit fails (NETWORK-4).
- **Cause:** `probe_node_status` (`crates/tiermem-client/src/status.rs:100`) creates a `ChannelFactory`, and thus an empty `Resolver`, for each probe. Its timeout is about 1.1 s (`crates/tiermem-server/src/admin_service.rs:264`).
- **Elsewhere (read):** Everything that uses that status, such as the dashboard and `node restart`. Each probe also starts its own thread, so "one lookup in flight for each name" does not hold.
- **Fix:** One resolver for each node, shared by the transport, the forwarder and these probes.

## 3. With slow lookups, `restore` replaces a running source

- **Script:** `slow_lookups_let_restore_replace_running_source.py`. **Class:** promise; two clusters then accept writes. **Promise:** K3 ("fails if an old node answers").
- **Trigger (ordinary fault and an operator's mistake):** `restore` without `--clone` while the source runs, and each lookup succeeds only after timeouts.
- **Result:** `restore` exits with 0. The source still acknowledges commits, which the restored cluster lacks, and `backup` on the source fails: "it is a copy or a clone of another cluster".
  No loss of packs was seen: `erase` in the restored cluster did not complete in 20 s, and an archived value of the source stayed readable.
- **Runs:** 3 of 3 with two of three name servers down, and 1 of 3 with one of two, where the second check can come after the lookup. The control passes. 95fe88a6 has it too (2 of 2).
- **Cause:** `check_source_stopped` (`crates/tiermem-node/src/restore.rs:357`) allows 2 s, including the lookup, and takes a timeout for a stopped node.
- **Elsewhere (one run, with a passing control):** With the first name server down, a second process with the name of a running node and an empty directory starts as that node,
  instead of exiting with "already running" (`join_through` in `crates/tiermem-node/src/cluster/join.rs`). `check_own_address` has the same pattern (read).
- **Fix:** Resolve the names before the timeout starts. Treat a lookup without a definite answer as a handshake failure is treated, so that a recent claim refuses the restore.

## 4. A name server that refuses queries prevents all reconnections (rest of NETWORK-3 and 4)

- **Script:** `refusing_name_server_prevents_reconnection.py`. **Class:** hang. **Promises:** G4, and "A name server is slow or down" in architecture.md.
- **Trigger (two ordinary faults):** The port of the name server is closed, as after a crash of its process. Three nodes pause for 3 s. No address changes.
- **Result:** Every commit fails for the 30 s of the test, with "Temporary failure in name resolution". The cluster recovers once DNS does. If the queries are dropped instead, no commit fails.
- **Runs:** 4 of 4; the control passes (2 of 2). 95fe88a6 has it too. A control must not drop queries in the chain OUTPUT, because `sendto` then fails at once.
- **Cause:** `crates/tiermem-security/src/resolver.rs:93` uses the previous addresses only after a timeout, and returns an immediate error as it is. SERVFAIL should have the same effect (not run).
- **Fix:** Also use the previous addresses after a failed lookup, at least for `EAI_AGAIN`.

## 5. The name in `--archive` is resolved only at the start (variant of NETWORK-1)

- **Script:** `archive_name_is_resolved_only_at_start.py`; it takes 75 s. **Class:** hang. **Promise:** R2; cli.md has `--archive HOST:PORT`.
- **Trigger (ordinary fault):** The bundled service restarts with a new IP address behind its name. DNS is correct at once.
- **Result:** Cold reads still fail after 65 s, and work after a restart of each node.
- **Runs:** 2 of 2; the control passes. 95fe88a6 has it too.
- **Cause:** `crates/tiermem/src/server.rs:98` parses the option into socket addresses, so the new resolver never sees the name.
- **Elsewhere (read):** A stale record at the start of a node binds it for good, and a DNS outage prevents its start.
- **Fix:** Keep the name, and resolve it for each connection. Or document the limit.

## 6. Peers never try the second address of a name if the first is unresponsive

- **Script:** `dead_first_address_prevents_peer_connections.py`. **Class:** hang. **Promises:** G3, G4.
- **Trigger (ordinary fault):** The name of a node has two addresses, as on a dual-stack or multi-homed machine, and packets to the first are dropped. The node restarts.
- **Result:** It is still "catching up" after 30 s, although Python connects to its peer port by that name.
- **Runs:** 2 of 2; the control, in which the first address refuses, passes. 95fe88a6 has it too.
- **Cause:** `crates/tiermem-security/src/tls.rs:58` tries the addresses in order, and the first takes the whole `HANDSHAKE_TIMEOUT` of each attempt.
- **Fix:** Start the next address after 250 ms, or rotate the first address between attempts.

## 7. Calls without a request message exhaust the memory of a node (rest of SERVER-20)

- **Script:** `calls_without_message_exhaust_memory.py`. **Class:** crash under a memory limit. **Promise:** L4.
- **Trigger (a faulty client or proxy, not plain use):** Six connections each open 16,000 `Read` calls without `grpc-timeout`, and send no message.
- **Result:** The node grows from 85 to 1,938 MiB, and is still there after 25 s. That is 20 KB for each call. `GetRouting` and `GetStatus` take as much.
- **Runs:** 2 of 2; the control passes. 95fe88a6 has it too.
- **Cause:** Only `Pipeline.Run` is charged. `crates/tiermem-server/src/grpc/listener.rs:59` allows 16,384 streams of any other method for each connection.
- **Fix:** Charge each stream in `serve_call`, or limit the wait for the first message.

## What held

- Upgrade from 95fe88a6, rollback, a second upgrade by SIGKILL with one wiped node, and `finalize`, with and without TLS. In both upgrades, each node got a new address, mostly that of the previous node, with DNS stale for 2 s.
  Old and new Python clients, each also forked, made about 10,000 commits of 0 to 3 MiB in each run: no error, no wrong value, no gap in a trace, and at most 0.6 s for a round.
- nginx as a gRPC load balancer that is the only route to the nodes, and as a proxy in front of each node, with kills and pauses: no error and no checksum mismatch for old and new clients.
- Plain gRPC commits and reads of 64 MiB, and of slightly less, at the leader and forwarded.
- CLIENT-27 with the cut-off follower as the only endpoint: commits, uploads, reads, listings, search, TTL, prefetch and `delete_namespace` took at most 1.9 s.
- 30,000 idle pipelines on three connections: 548 MiB.
- With the first name server down: `init`, a wiped node at a new address, a lost index, `--moved-from`, a restart of all nodes and a join. All nodes were ready within 15 s.

## Leads

- With the first name server down, the first commit of a new client with one named endpoint failed at the default timeout (2 of 2). Probably two lookups of 5 s run in sequence.
- If a stale record leads `archive.endpoint` to another MinIO, cold reads recover only 29 s and 40 s after DNS is correct (two runs). Nothing closes the pooled connections, so more traffic may keep them.
- An idle connection with one pipeline takes 110 KB. With a limit of 20,000 descriptors, the node stayed at 661 MiB. The 65,536 connections of a higher limit would take 7 GiB; that was not run.
- ACCESS-20 was only read. A root that rustls cannot parse as a leaf, such as one of X.509 version 1, seems to be left out of the metric.
- Not tried: changed bits between nodes, a fork during a lookup, the TypeScript client, and a DNS outage beyond the 5 minutes of the cache.
