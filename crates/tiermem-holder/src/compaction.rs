//! Chooses sparse segments, and asks the shard leaders to move the live payloads out of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_proto::{FileId, GroupKey, SegmentId, ShardId};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::SegmentSummary;
use tiermem_transport::{Lane, PeerCall};
use tokio::time::Instant;

use crate::reclaim::{References, is_settled};
use crate::store::PayloadStore;

/// Most overwritten payloads die within this time, so compacting sooner copies more.
const MIN_IDLE_TIME: Duration = Duration::from_secs(10);
/// The share of garbage that is tolerated in the settled segments, and in any one of them.
const TOLERATED_GARBAGE_RATIO: f64 = 0.08;
/// A rewrite adds padding, so a smaller gain may be none.
const MIN_GAIN_BYTES: u64 = 32 << 10;
/// Moving a payload costs index work on all replicas, so each must free this much, unless half of
/// the segment is garbage or space is short. See `journal/wave.md`.
const MIN_GAIN_BYTES_PER_PAYLOAD: u64 = 4 << 10;
/// An upper estimate of what a segment stores for each payload, beside its bytes and group key.
const ENTRY_OVERHEAD_BYTES: u64 = 64;
const MAX_RUNNING_COUNT: usize = 16;
/// No compaction starts while the running ones need this long at the rate of the scheduler. A leader
/// serves its requests together, so dense segments would delay the sparse ones that follow.
const MAX_BACKLOG_SECONDS: u64 = 4;
/// What the scheduler charges for moving one payload, beside reading and writing its bytes.
const PAYLOAD_CHARGE_BYTES: u64 = 24 << 10;
const RETRY_INTERVAL: Duration = Duration::from_secs(15);

/// Asks the leader of `shard` to move the live payloads of `groups` out of `file`.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evacuate {
    pub shard: ShardId,
    pub file: FileId,
    pub groups: Vec<GroupKey>,
}

impl PeerCall for Evacuate {
    const NAME: &str = "Evacuate";
    type Reply = ();

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

#[derive(Default)]
pub(crate) struct Compactor {
    /// When each running compaction was requested.
    request_times: BTreeMap<SegmentId, Instant>,
    /// The segments whose directory has been read.
    layouts: BTreeMap<SegmentId, Layout>,
}

/// What one payload byte of a segment amounts to, on average.
#[derive(Clone, Copy)]
struct Layout {
    /// Segment bytes after a rewrite.
    expansion: f64,
    payloads_per_byte: f64,
}

/// A settled segment with references.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Candidate {
    id: SegmentId,
    physical_bytes: u64,
    garbage_bytes: u64,
    /// An estimate; 0 until the directory has been read.
    live_payload_count: u64,
}

impl Candidate {
    fn compute_garbage_ratio(&self) -> f64 {
        self.garbage_bytes as f64 / self.physical_bytes as f64
    }

    fn estimate_charge_bytes(&self) -> u64 {
        let rewritten_bytes = self.physical_bytes - self.garbage_bytes;
        2 * rewritten_bytes + self.live_payload_count * PAYLOAD_CHARGE_BYTES
    }

    fn is_worth_compacting(&self, is_nearly_full: bool) -> bool {
        let cost_bytes = self.live_payload_count * MIN_GAIN_BYTES_PER_PAYLOAD;
        (is_nearly_full || self.garbage_bytes >= cost_bytes.min(self.physical_bytes / 2))
            && self.garbage_bytes >= MIN_GAIN_BYTES
            && self.compute_garbage_ratio() > TOLERATED_GARBAGE_RATIO
    }
}

/// Selects the sparsest segments until the remaining garbage is tolerable.
fn select_segments(mut candidates: Vec<Candidate>, is_nearly_full: bool) -> Vec<Candidate> {
    let physical_bytes: u64 = candidates.iter().map(|candidate| candidate.physical_bytes).sum();
    let tolerated_bytes = match is_nearly_full {
        true => 0,
        false => (physical_bytes as f64 * TOLERATED_GARBAGE_RATIO) as u64,
    };
    let mut garbage_bytes: u64 = candidates.iter().map(|candidate| candidate.garbage_bytes).sum();
    candidates.retain(|candidate| candidate.is_worth_compacting(is_nearly_full));
    candidates.sort_by(|a, b| b.compute_garbage_ratio().total_cmp(&a.compute_garbage_ratio()));
    candidates.retain(|candidate| {
        let is_needed = garbage_bytes > tolerated_bytes;
        garbage_bytes -= candidate.garbage_bytes;
        is_needed
    });
    candidates
}

impl Compactor {
    pub async fn run_round(
        &mut self,
        store: &Arc<PayloadStore>,
        segments: &[SegmentSummary],
        references: &References,
    ) {
        self.layouts.retain(|id, _| references.contains_key(id));
        self.request_times
            .retain(|id, time| references.contains_key(id) && time.elapsed() < RETRY_INTERVAL);
        let is_nearly_full =
            store.segments.available_bytes() < store.member.config.nvme.capacity.as_u64() / 4;
        let candidates = (segments.iter())
            .filter(|s| is_settled(s) && (is_nearly_full || s.idle_time >= MIN_IDLE_TIME))
            .filter(|segment| !self.request_times.contains_key(&segment.id))
            .filter_map(|segment| self.assess(segment.id, segment.physical_bytes, references));
        let selected = select_segments(candidates.collect(), is_nearly_full);
        let free_count = MAX_RUNNING_COUNT.saturating_sub(self.request_times.len());
        let priority = if is_nearly_full { Priority::SpaceRelief } else { Priority::Compaction };
        let rate = store.segments.scheduler().get_status().rate_bytes_per_second;
        let mut requests = Vec::new();
        for Candidate { id, physical_bytes, .. } in selected.into_iter().take(free_count) {
            let backlog_bytes = self.estimate_backlog_bytes(segments, references);
            if !is_nearly_full && backlog_bytes > rate * MAX_BACKLOG_SECONDS {
                break;
            }
            // Without a directory, the scrub reports the segment, and repair empties it.
            let entries = store.segments.read_directory(id, priority).await.unwrap_or_default();
            let payload_bytes: u64 = entries.iter().map(|entry| u64::from(entry.extent.size)).sum();
            let key_bytes: usize = entries.iter().map(|entry| entry.group.as_bytes().len()).sum();
            // Each entry is stored in its batch and in the directory.
            let overhead_bytes =
                2 * (key_bytes as u64 + entries.len() as u64 * ENTRY_OVERHEAD_BYTES);
            let expansion = 1.0 + overhead_bytes as f64 / payload_bytes.max(1) as f64;
            let payloads_per_byte = entries.len() as f64 / payload_bytes.max(1) as f64;
            self.layouts.insert(id, Layout { expansion, payloads_per_byte });
            let candidate = self.assess(id, physical_bytes, references);
            if !candidate.is_some_and(|candidate| candidate.is_worth_compacting(is_nearly_full)) {
                continue;
            }
            self.request_times.insert(id, Instant::now());
            let is_dropped = |id| store.dropped_payloads.contains(id);
            let live_entries = entries.into_iter().filter(|entry| !is_dropped(entry.id));
            let groups: BTreeSet<GroupKey> = live_entries.map(|entry| entry.group).collect();
            for shard in references[&id].keys().filter_map(|shard| store.replicas.get_shard(*shard))
            {
                let groups = groups.iter().filter(|group| shard.owns(group.as_bytes()));
                let (shard, file, groups) =
                    (shard.id, FileId::Segment(id), groups.cloned().collect());
                let request = Evacuate { shard, file, groups };
                requests.push(store.replicas.call_leader(shard, request));
            }
        }
        join_all(requests).await;
    }

    /// The remaining charge for the running compactions.
    fn estimate_backlog_bytes(&self, segments: &[SegmentSummary], references: &References) -> u64 {
        (segments.iter())
            .filter(|segment| self.request_times.contains_key(&segment.id))
            .filter_map(|segment| self.assess(segment.id, segment.physical_bytes, references))
            .map(|candidate| candidate.estimate_charge_bytes())
            .sum()
    }

    fn assess(
        &self,
        id: SegmentId,
        physical_bytes: u64,
        references: &References,
    ) -> Option<Candidate> {
        let live_bytes: u64 = references.get(&id)?.values().sum();
        let layout = self.layouts.get(&id);
        let rewritten_bytes = live_bytes as f64 * layout.map_or(1.0, |layout| layout.expansion);
        let live_payload_count =
            layout.map_or(0, |layout| (live_bytes as f64 * layout.payloads_per_byte) as u64);
        let garbage_bytes = physical_bytes.saturating_sub(rewritten_bytes as u64);
        Some(Candidate { id, physical_bytes, garbage_bytes, live_payload_count })
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, NodeId};

    use super::*;

    #[test]
    fn selects_the_sparsest_segments_until_garbage_is_tolerable() {
        let cases: [(&str, &[u64], bool, &[u64]); 6] = [
            ("dense", &[5, 5, 5, 5], false, &[]),
            ("one sparse segment suffices", &[15, 90, 0, 10], false, &[1]),
            ("sparsest first", &[50, 90, 70, 0], false, &[1, 2, 0]),
            ("small payloads", &[30, 90, 55, 45], false, &[1, 2]),
            ("small payloads, nearly full", &[30, 90, 55, 45], true, &[1, 2, 3, 0]),
            ("nearly full", &[15, 90, 0, 10], true, &[1, 0, 3]),
        ];
        for (name, garbage_percents, is_nearly_full, expected) in cases {
            let candidates = (0..).zip(garbage_percents).map(|(sequence, percent)| Candidate {
                id: SegmentId { node: NodeId(1), boot: BootId::default(), sequence },
                physical_bytes: 100 << 20,
                garbage_bytes: percent << 20,
                live_payload_count: if name.starts_with("small") { 20_000 } else { 100 },
            });
            let selected = select_segments(candidates.collect(), is_nearly_full);
            let sequences: Vec<u64> = selected.iter().map(|segment| segment.id.sequence).collect();
            assert_eq!(sequences, expected, "case: {name}");
        }
    }
}
