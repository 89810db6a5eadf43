# Regressions of the network fixes and the new bounds

A model tester read 572d5d9d, 7e336c04, 1a05a5ad and 1866e332, and tested 15596fbd against 95fe88a6.

## ACCESS-23 | hang | While one node is paused, `create_token` times out at 25 calls a second, many times with an unknown outcome.

- **Promise:** G4: a paused or cut-off node causes no error. The journal of ACCESS-21 says that calls beyond the rate fail as `Unavailable`.
- **Trigger:** SIGSTOP of one of five nodes, and 25 calls a second for 20 s. 54 and 64 of 500 calls failed after 10 s; 25 and 46 of them had an unknown outcome.
- **Cause:** `create_token` and `put_tenant` hold one of 8 permits of `AccessChanges` (`tiermem-server/src/access_service.rs:54` and `:128`) through `broadcast_map`, which waits 0.6 to 1.6 s for the silent node
  until it is no longer `Up`. A node thus serves 5 to 13 calls a second. While calls queue, over 128 later ones pass, so their request IDs expire ("below the floor") and they queue again.
- **95fe88a6:** no. It creates all 500 tokens, each within 1.5 s. A regression of 1866e332.
- **Fix to try:** release the permit once `submit` returns or a majority has the map, or let concurrent changes share one broadcast.

Script: stress/paused_node_throttles_token_creation (deterministic)

## SERVER-25 | hang | With the memory budget of a node of 2 GiB, 2,400 clients that poll get timeouts of 10 s, because the node accepts no further connection.

- **Promise:** L6 and `overload.md`: beyond the limit, a node closes idle connections; the journal of SERVER-20 adds that their clients reconnect.
- **Trigger:** a memory budget below 1 GiB, and 2,400 clients that each read one byte every 0.6 s. 138, 140 and over 280 reads failed in three runs, some after 12 s. With a period of 3 s none failed, but the slowest took 5.7 s. 1,800 clients have no error, and take at most 0.1 s.
- **Cause:** `compute_connection_capacity` lowers the limit to 2,048 (5,120 in a container of 4 GiB). `LimitedListener::accept` (`tiermem-security/src/listener.rs`) evicts only connections that
  have had no call for `MIN_IDLE_DURATION` (1 s), and accepts nothing meanwhile. The sixteenth that `try_begin_call` keeps free does not help, because it counts only running calls. New connections wait in the backlog without a refusal.
- **95fe88a6:** no, with a limit of 20,000 open files. A regression of 1866e332.
- **Fix to try:** apply `MIN_IDLE_DURATION` only to connections that have had no call, and evict with GOAWAY; or raise the minimum, since 2,048 connections take only 200 MB.

Script: stress/polling_clients_lock_out_small_node (deterministic)

## NETWORK-11 | hang | With a name in `--archive`, an outage of the name server makes cold reads fail, from its first second on.

- **Promise:** R2: cold reads fail only while the archive is down. `architecture.md` says that the last addresses bridge an outage.
- **Trigger:** the nodes have `--archive NAME:PORT`, the name server drops queries, and 128 reads of archived values run at once. About 88 fail in the first round, and all in the second. `status` lists no problem. It shows
  310 s into an outage, and also at the very start of one (`--late`) if the node has opened no archive connection in the previous 310 s. All reads succeed before and after the outage.
- **Cause:** `ArchiveResolver` (`tiermem-storage/src/pack/connect.rs:30`) resolves the name for each connection, and `Resolver` drops addresses older than `MAX_ADDRESS_AGE` (`tiermem-security/src/resolver.rs:20`).
  Only a new connection refreshes them, so a node that lives on its kept connection has no fallback. The address from the start is not used. 32 reads succeeded, but took 3.9 s in place of 0.3 s.
- **95fe88a6:** no; it needs no name server after its start. A regression of 1a05a5ad (NETWORK-9).
- **Fix to try:** let the archive resolver fall back on the last address of any age, seeded with the one from the start. The marker already detects a wrong archive.

Script: assumptions/name_server_outage_stops_cold_reads (deterministic; it takes 6 minutes, because the age has no setting)

## CLIENT-33 | hang | The fix of CLIENT-28 misses uploads: at 1 Mbit/s, a commit of 1.8 MB still ends with an unknown outcome after 10 s.

- **Promise:** CL3, and `errors.md`: "An upload makes progress with each MiB". One MiB takes under 9 s on this link.
- **Trigger:** `tc` limits the traffic to the client ports to 1 Mbit/s. The project's own `clients/steady_transfer_times_out_on_slow_link --upload` fails too, but `bugs.toml` does not pass that option. At 2 Mbit/s, the commit takes 15.8 s in place of 7.5 s.
- **Cause:** the first 1.25 MiB of a request count as no activity (`tiermem-client/src/progress_body.rs:15`). The probe waits behind them, so `INACTIVITY_TIMEOUT` (`peer.rs:23`, 0.5 s) ends the connection. `ss` shows
  the upload start again on other connections, while the link carries 129 kB each second. No attempt lives long enough to report progress.
- **95fe88a6:** yes.
- **Fix to try:** count bytes that the socket accepts or the peer acknowledges as activity of the connection, but not as progress of the call.

Script: clients/steady_upload_times_out_on_slow_link (deterministic)

## An incompatibility that the changelog lacks

A `PUT` with a correct `Content-MD5` or `Digest` gets 200 from 95fe88a6, and now 400. That is intended, and `http.md` says so, but `CHANGELOG.md` of 15596fbd names neither it nor the limit of 2,500,000 metadata keys.
A correct `sha-256` beside an unknown algorithm is refused too, although RFC 9530 lets a recipient ignore the latter.

## The new tests

They were read, not run or mutated.

- `message_that_keeps_moving_outlasts_the_timeout` only reads. No test covers the request half of `ProgressBody`, which does not fix its case (CLIENT-33).
- `token_creation_that_cannot_start_has_no_effect` has no silent node (ACCESS-23). No assertion checks the time that an expiry now reports.
- `connections_are_limited_by_the_memory_budget` opens only silent sockets (SERVER-25), and none on the HTTP port.
- `archive_name_is_resolved_for_each_connection` makes one request with a constant resolver, so one lookup at the first use would pass. Its script does cover a move.
- `peaks_of_the_two_allocators_do_not_add_up` calls the policy itself, so only the script covers the call in the prefault thread.
- `slow_lookups_make_no_node_unreachable` covers `status`, but not the dashboard. The test of forwarding covers reads, but not uploads.

## What held

- Digests at the leader and a follower: hot, cold and compressed values of up to 30 MiB, ranges, 304, errors, admission timeouts, and uploads of up to 70 MiB. No wrong body was stored.
- Forwarded HTTP calls with three nodes paused or killed, blocked fsyncs, a paused archive, and a paused or cut-off leader ended within 12 s. The exception is an upload of 5 MiB under blocked fsyncs, which had no answer after 24 s, as before these commits.
- With a DRAM tier of 1 GiB and alternating value sizes, the leader stayed at 1,499 MiB (before: 2,311). The p99 of reads was 11 to 16 ms (before: 11 to 12), in one run on a shared machine.
- 12,000 concurrent `stat` calls on a node with the smallest budget all succeeded.

## Leads

- The forwarded upload under blocked fsyncs: three extensions of the deadline may hold it for 40 s or more.
- At the connection limit, the forwarders and status probes of other nodes share the backlog with clients.
- A node that reports its peers as unreachable because its probes get `call_streams` refusals.
- `malloc_trim` with a DRAM tier of tens of GiB, the limit of metadata keys during an upgrade, and names with several addresses.
- A `status` takes up to 6 s for a name that was never resolved, which exceeds a short `--timeout`.
