//! Finds the segments that are marked as damaged, and are intact, for a declaration of lost nodes.
//!
//! One failed read marks a segment, and only a repair ends that. A shard that waits for the declaration
//! cannot repair, so its marks would refuse that declaration for ever.
//!
//! Invariant: a holder stops counting as damaged only if it has read all its marked segments of the shard,
//! up to their last referenced byte, during this command.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{RESUME_STEP, ReplicaReports, ReplicaSummary};
use tiermem_proto::{Error, NodeId, Result, SegmentId, ShardId, VOTER_COUNT};
use tiermem_shard::query;
use tiermem_storage::scheduler::Priority;
use tiermem_transport::PeerCall;
use tokio::time::{Instant, timeout, timeout_at};

use crate::node::Node;

/// For all reads of one command. With a round of reports, it stays below `PENDING_TIMEOUT`.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the size of a report. A holder with more marked segments in one shard counts as damaged.
const MAX_SEGMENT_COUNT: usize = 64;

/// For each segment, the end of its last referenced or intact payload.
pub(super) type SegmentLengths = BTreeMap<SegmentId, u64>;

/// For each replica of a node and each holder, either all or none of the marked segments with live payloads.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DamageReport(BTreeMap<ShardId, BTreeMap<NodeId, SegmentLengths>>);

/// Has a holder read one of its closed segments. The reply is the end of its last intact payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct VerifySegment(SegmentId);

impl PeerCall for VerifySegment {
    const NAME: &str = "VerifySegment";
    type Reply = u64;
}

pub(super) fn register_calls(node: &Arc<Node>) {
    node.member.calls.register(node, |node, VerifySegment(segment)| async move {
        let verification = node.store.segments.verify(segment, Priority::Repair);
        let entries = timeout(VERIFICATION_TIMEOUT, verification).await.map_err(|_| {
            Error::unavailable(format!("{segment:?} was not read within {VERIFICATION_TIMEOUT:?}"))
        })??;
        let ends = entries.iter().map(|entry| entry.extent.offset + u64::from(entry.extent.size));
        Ok(ends.max().unwrap_or(0))
    });
}

impl DamageReport {
    pub async fn collect(
        node: &Node,
        replicas: &BTreeMap<ShardId, ReplicaSummary>,
    ) -> Result<Self> {
        let mut report = Self::default();
        for shard in node.replicas.list_data_shards() {
            let snapshot = shard.take_snapshot();
            // After an accepted loss, the rows may refer to the holes of an intact segment.
            let summary = replicas.get(&shard.id).filter(|_| snapshot.applied.term < RESUME_STEP);
            for (holder, is_damaged) in summary.iter().flat_map(|summary| &summary.holders) {
                // A former member may delete its intact segments.
                if !is_damaged || !snapshot.applied.membership.members.contains_key(holder) {
                    continue;
                }
                let files =
                    node.member.check_index(query::list_segments(&snapshot.rows, *holder))?;
                let files = files.iter().filter(|(_, file)| file.is_damaged && file.live_bytes > 0);
                let lengths = SegmentLengths::from_iter(files.map(|(id, file)| (*id, file.length)));
                if (1..=MAX_SEGMENT_COUNT).contains(&lengths.len()) {
                    report.0.entry(shard.id).or_default().insert(*holder, lengths);
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(report)
    }

    /// Clears the damage of those holders in `replicas` whose marked segments `valid_lengths` covers.
    pub fn clear_intact_holders(
        &self,
        replicas: &mut BTreeMap<ShardId, ReplicaSummary>,
        valid_lengths: &SegmentLengths,
    ) {
        for (shard, replica) in replicas {
            for (holder, lengths) in self.0.get(shard).into_iter().flatten() {
                if lengths.iter().all(|(id, length)| valid_lengths.get(id) >= Some(length)) {
                    replica.holders.entry(*holder).and_modify(|is_damaged| *is_damaged = false);
                }
            }
        }
    }
}

/// Has the holders read the marked segments of the shards whose holders would refuse the loss of `named`.
/// The result omits each segment that was not read without an error.
pub(super) async fn verify_marked_segments(
    node: &Node,
    reports: &ReplicaReports,
    damage_reports: &BTreeMap<NodeId, DamageReport>,
    named: &BTreeSet<NodeId>,
) -> SegmentLengths {
    let lost = node.member.cluster.get_lost_nodes();
    let mut segments = BTreeMap::<NodeId, BTreeSet<SegmentId>>::new();
    for (peer, report) in damage_reports {
        for (shard, marked) in &report.0 {
            let holders = &reports[peer][shard].holders;
            let missing = holders.iter().filter(|(holder, is_damaged)| {
                **is_damaged || named.contains(holder) || lost.contains_key(holder)
            });
            if missing.count() > VOTER_COUNT / 2 && named.iter().any(|id| holders.contains_key(id))
            {
                for (holder, lengths) in marked.iter().filter(|(id, _)| reports.contains_key(id)) {
                    segments.entry(*holder).or_default().extend(lengths.keys());
                }
            }
        }
    }
    let deadline = Instant::now() + VERIFICATION_TIMEOUT;
    let verifications = segments.into_iter().map(|(holder, ids)| async move {
        let mut valid_lengths = Vec::new();
        for id in ids {
            let reply = node.member.call(holder, VerifySegment(id), VERIFICATION_TIMEOUT);
            let Ok(result) = timeout_at(deadline, reply).await else { break };
            valid_lengths.extend(result.ok().map(|length| (id, length)));
        }
        valid_lengths
    });
    join_all(Vec::from_iter(verifications)).await.into_iter().flatten().collect()
}
