//! Detects that the peers of a node cannot connect to its client port.
//!
//! Elections use only the peer port, but clients and forwarded calls reach a leader through the client
//! port. Each node therefore connects to the client ports of its probe peers in turn, and tells a peer of
//! each failure through the peer port. A node that two peers cannot reach leads no group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_proto::NodeId;
use tiermem_transport::PeerCall;
use tokio::time::Instant;

use crate::{Member, Warning};

const WARNING_CODE: &str = "client_port_unreachable";
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The limit for one connection, and for one report.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a round of an idle peer, in which a connection and a report time out.
const REPORT_LIFETIME: Duration = Duration::from_secs(6);
/// The first failure may be that of a connection from before a restart, or the end of a partition.
const MIN_FAILURE_COUNT: u32 = 2;
/// The failures of a single peer may have their cause on that peer.
const MIN_REPORTER_COUNT: usize = 2;

/// Tells a node whether `from` has failed to connect to its client port. A success is reported only
/// after a failure.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReportClientPort {
    from: NodeId,
    is_unreachable: bool,
}

impl PeerCall for ReportClientPort {
    const NAME: &str = "ReportClientPort";
    type Reply = ();
}

/// What the peers of a node have reported about its client port.
#[derive(Default)]
pub struct ClientPortMonitor {
    /// For each peer, the number of its consecutive failures, and the time of the latest.
    failures: Mutex<BTreeMap<NodeId, (u32, Instant)>>,
    is_unreachable: AtomicBool,
}

impl ClientPortMonitor {
    /// Whether several peers cannot connect to the client port of this node.
    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Ordering::Relaxed)
    }
}

/// Serves the reports of other nodes, and checks the client ports of the peers of `member`.
pub(crate) fn start_port_checks(member: &Arc<Member>) {
    member.calls.register(member, |member, report| async move {
        record_report(&member, report);
        Ok(())
    });
    member.tasks.spawn(run_checks(member.clone()));
}

fn record_report(member: &Member, ReportClientPort { from, is_unreachable }: ReportClientPort) {
    let mut failures = member.client_port.failures.lock();
    let previous_count = failures.remove(&from).map_or(0, |(count, _)| count);
    if is_unreachable {
        failures.insert(from, (previous_count.saturating_add(1), Instant::now()));
    }
    drop(failures);
    update_reachability(member);
}

fn update_reachability(member: &Member) {
    let mut failures = member.client_port.failures.lock();
    failures.retain(|_, (_, time)| time.elapsed() < REPORT_LIFETIME);
    let reporters = failures.values().filter(|(count, _)| *count >= MIN_FAILURE_COUNT);
    let is_unreachable = reporters.count() >= MIN_REPORTER_COUNT;
    if member.client_port.is_unreachable.swap(is_unreachable, Ordering::Relaxed) == is_unreachable {
        return;
    }
    // Idle replicas would tell their peers, and pass on their leaderships, a second later.
    member.activity.record_demand();
    if !is_unreachable {
        return member.warnings.clear(WARNING_CODE);
    }
    let cause = format!(
        "other nodes cannot connect to {}, so this node passes its leaderships to them",
        member.info.endpoint
    );
    member.warnings.set(Warning::new(
        WARNING_CODE,
        cause,
        "check its firewall and --advertise-host",
    ));
}

/// Each round checks the next peer, and all that have failed in the previous round.
async fn run_checks(member: Arc<Member>) {
    let mut failed_peers = BTreeSet::new();
    for round in 0.. {
        member.activity.sleep_for_period(CHECK_INTERVAL, IDLE_CHECK_INTERVAL).await;
        update_reachability(&member);
        let peers = member.get_map().list_probe_peers(member.id);
        let next_peer = peers.get(round % peers.len().max(1));
        let due =
            peers.iter().filter(|peer| Some(*peer) == next_peer || failed_peers.contains(*peer));
        let checks = due.map(|peer| check_peer(&member, *peer, failed_peers.contains(peer)));
        let results = join_all(Vec::from_iter(checks)).await;
        failed_peers = results.into_iter().flatten().collect();
    }
}

/// Returns `peer` if its client port is unreachable.
async fn check_peer(member: &Member, peer: NodeId, has_failed: bool) -> Option<NodeId> {
    let endpoint = member.get_map().nodes.get(&peer)?.info.endpoint.clone();
    let is_unreachable =
        member.environment.network.is_port_unreachable(&endpoint, CHECK_TIMEOUT).await;
    if is_unreachable || has_failed {
        // The next round repeats a lost failure, and a failure expires without the report of a success.
        let _ = member
            .call(peer, ReportClientPort { from: member.id, is_unreachable }, CHECK_TIMEOUT)
            .await;
    }
    is_unreachable.then_some(peer)
}
