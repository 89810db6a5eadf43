# Quorum fixes (b730099d..c493b11f), tested on the build 1150cc3e

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Paths are under `crates/`. The scripts import `_zones` and `_load`, so copy them into `python/regressions/zones`, or add
that directory to `PYTHONPATH`. None needs an earlier release. Each control exited with 0.
No run lost a commit or gave a stale read. The fixes of QUORUM-88 and STATUS-18 to 21 were not in the build.

## 1. A restart beside two hung disks stops shards until the disks resume

- **Script:** `restart_beside_hung_disks_stops_shards.py`. A race: with one immediate restart under load, it showed in 4 of 5 runs on five nodes
  (1 to 5 shards each; once also the control group). The script now restarts up to three times, and showed it in 1 of 1. It did not show in one run without load
  and with 2 s of downtime, nor in one on nine nodes.
- **Class:** hang. **Promise:** G8, if a hung disk counts as down, as it now does for the core. The rest of QUORUM-85 and QUORUM-86.
- **Trigger:** the fsyncs of two nodes (one zone) have blocked for 12 s, and all shards serve. A third node is killed and starts again at once.
  15 s later, commits to some shards that it led end with `OUTCOME_UNKNOWN`, and `status` says "node node-5 is catching up".
  They resumed only with the disks. The control kills the two nodes instead.
- **95fe88a6:** worse; all shards stop (1 of 1).
- **Cause (read; `status` does not show the core):** a new term clears `stall_start` (tiermem-consensus/src/peers.rs:89), so the new leader counts the
  hung voters as active for 5 s (replica/active_voters.rs:39). The core is then obsolete, and `has_quorum_under(None)` passes, because it counts
  heartbeats (replica/core_quorum.rs:110, :117). If `SetCore(None)` enters the log before the `Rejoin`, it needs three active voters that write.
  Only two exist, so it blocks the `Rejoin` behind it. `reconfigure` runs in each tick, and `request_rejoin` only in some (replica/mod.rs:287, :289).
- **Also (read):** full disks. Any election beside hung disks ends the core for about 7 s, in which no restart is survived.
- **Fix:** count a voter as a spare, and toward `has_quorum_under`, only if it has acknowledged an entry of this term. The same applies to `replace_outgoing_voter`.

## 2. A zone that receives nothing stays `up`

- **Script:** `zone_that_receives_nothing_stays_up.py`; 2 of 2, and once under load.
- **Class:** promise (an outage follows). **Promise:** G7, G5. The rest of QUORUM-89.
- **Trigger:** the firewall of one zone drops inbound connections from the other zones (ordinary fault). After nine times `failure_timeout`, its nodes are `up`,
  and 7 of 10 Raft groups have no fourth replica. One further failure makes 21 of 60 groups unavailable.
  In the control, which also drops the connections within the zone, the nodes are `down`, each shard has four voters, and all groups are readable.
- **95fe88a6:** the same (1 of 1).
- **Cause (verified by the control):** a call of any peer refreshes `call_time` (tiermem-node/src/peer_service.rs:44, cluster/heartbeat.rs:65), and the nodes of the
  zone call each other. Their heartbeats therefore count (heartbeat.rs:133). Two blocked nodes that reach each other suffice (read).
- **Fix:** let the control leader decide by its own calls: call each sender now and then, and ignore its heartbeats after 15 s of failures.

## 3. Blocked client ports gather all leaderships on one node (regression)

- **Script:** `blocked_client_ports_gather_leaderships_on_one_node.py`; 3 of 3, and once in a longer run.
- **Class:** regression of the balance; no client error was seen. **Promise:** none by number; the balance of leaders.
- **Trigger:** a firewall admits clients, but not nodes, to the client ports of all nodes. Within 8 s one node leads all 21 Raft groups, and keeps them.
  Its own port is as blocked as the others. A node that restarts takes 5 to 21 of them, and keeps those.
  `status` is of little use in this state on both builds (1 of 5 nodes reachable), but clients are served.
- **95fe88a6:** no; it keeps `[5, 4, 4, 4, 4]` (2 of 2).
- **Cause (read):** each node resigns as soon as it has two reports (tiermem-replica/src/lifecycle/leader_transfer.rs:67), to the nodes that have none yet.
  Afterwards `can_lead` is false for all (tiermem-member/src/peers.rs:102), so no shard returns. A node that starts counts as reachable (client_port.rs:50).
- **Fix:** as for slow nodes, ignore the condition if half of the voters have it; or let a shard return to its preferred leader if the present one is unreachable too.

## 4. A zone with blocked client ports keeps its shards

- **Script:** `zone_with_blocked_client_ports_keeps_shards.py`; 2 of 2 (20 of 60 groups unavailable after 30 s, and no warning).
- **Class:** hang. **Promise:** G4, G7. The rest of QUORUM-87; it shares its cause with QUORUM-90.
- **Trigger:** 15 nodes with three zones assigned in turn. The client ports of one zone are blocked for clients and for the other zones (ordinary fault).
  With five adjacent nodes in each zone (the control), all five get `client_port_unreachable`, and all groups are readable.
- **95fe88a6:** the same (1 of 1).
- **Cause (verified by the control):** the checks use `list_probe_peers` (tiermem-member/src/client_port.rs:110). Its stride is a multiple of 3
  (tiermem-control/src/slowness/mod.rs:310), so all four peers are in the zone of the node. By the formula, that also holds for 30, 45 and 300 nodes.
- **Fix:** take at least two peers from other zones, or also count the failures of forwarded calls as reports.

## 5. Leaders with very slow disks pass their role back and forth

- **Script:** `slow_disks_of_a_zone_exchange_leaderships.py`; 3 of 3 (18 to 24 elections in 25 s, in 10 Raft groups, without any client).
- **Class:** promise. **Promise:** G14. It follows from QUORUM-90, and is a rest of QUORUM-85.
- **Trigger:** the fsyncs of three adjacent nodes take 2.5 s, and none gets `node_slow`. With 0.5 s (the control), there is no election.
  Under steady load only the control group alternated, but p99 stayed at 0.23 to 0.30 s against 0.01 s with hung disks, probably from failed transfers. No call failed.
  With nodes 1, 4 and 7, which are detected, 11 elections followed when the idle nodes counted as recovered (1 run).
- **95fe88a6:** the same (1 of 1; 18 elections).
- **Cause (read):** a leader hands over after a write of 2 s (tiermem-consensus/src/replica/mod.rs:47, :416), but a voter is ready until it has stalled for 5 s
  (replica/active_voters.rs:14). The role returns to the preferred leader (configuration.rs, end of `plan_step`), whose first entry is the next slow write.
- **Fix:** a node that has handed over for a stalled log reports that it cannot lead, until its writes have been fast for some time.

## Edited tests

Only read; nothing was built.

- `backups/discarded_histories.rs` and `membership/declarations.rs` now pass `assume_no_other_quorum`, and only below cluster version 6, where the fix demands it. Their assertions are unchanged.
- The restart model allows more actions than before, except that it forbids `LeaveJoint` with the outgoing voter in the core, as the code does. No existing bound was reduced.
- The new `core_is_safe_during_a_replacement` does not use `assert_safe`, so it does not check that any property is reached. It has one entry, and no data loss in the case that changes the core.
- The new test of stalled logs restarts no node, so it misses find 1. The simulated `is_port_unreachable` ignores the caller, so it cannot show find 4.

## What held

About 140,000 commits and reads were checked with `_load.py`, without a violation.

- 20 restarts (plain, wiped, rolled back) of a third node while two nodes or a zone were down; 12 at the sight of a joint configuration; one run with two joins and a drain. No client error.
  In the run with `scheduler.rate = "4 MB"`, the cluster was twice not healthy 60 s after the two nodes had returned. That was not traced; the first time, it became healthy later.
- Hung disks in one zone (9 and 5 nodes) with values of up to 300 kB: no client error before a further fault, no call over 2.3 s, and stable leaders.
- A rolling upgrade from 95fe88a6 under load, with idle periods and zones with white space, and `finalize`: no error or warning, and all nodes `up` after each step.
- A node that restarts behind a closed firewall, and one that joins behind it: both became `down`, warm reads were fast, and both returned.
- The drain of a node with a blocked client port (2 runs).
- QUORUM-36: its script passes, also with `--emptied`.

## Leads

- During a rolling upgrade, a zone `"a "` is two zones, `"a"` and `"a "` (seen). A repair in that time may put three voters into it (not tested).
- Nodes with hung disks stay `up`, so their shards get no fourth replica (seen for three times `failure_timeout`; an earlier lead).
- `is_port_unreachable` resolves the name outside its timeout (tiermem-transport/src/network.rs). A hung DNS server delays all checks and the end of the warning.
- A node with a blocked client port counts as reachable after each start, and takes its leaderships back for a moment.
- Draining nodes are not probed. In an idle cluster, they may get no call for 15 s, and then count as disconnected for a moment.
- Not tested: splits and `declare-lost` in a joint configuration with a core, TLS, and the commits for QUORUM-88 and STATUS-18 to 21 (the latter skimmed).
