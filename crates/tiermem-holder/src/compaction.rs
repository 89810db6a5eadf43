//! Measures the garbage of segments, and asks the shard leaders to move the live payloads out of
//! those that `tiermem_placement::compaction` selects. Only garbage that holes leave counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_placement::compaction::{Candidate, HolderSpace, select_segments};
use tiermem_proto::{FileId, GroupKey, NodeId, SegmentId, ShardId};
use tiermem_storage::DirectoryEntry;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{CompactionSize, LARGE_PAYLOAD_BYTES, Lifetime, SegmentSummary};
use tiermem_transport::{Lane, PeerCall};
use tokio::time::Instant;

use crate::device_reports::DeviceReports;
use crate::erasure::CompactForErasure;
use crate::former_references::FormerReferences;
use crate::pins::HOLD_PERIOD;
use crate::reclaim::{References, is_quiescent};
use crate::store::PayloadStore;

/// An upper estimate of what a segment stores for each payload, beside its bytes and group key.
const ENTRY_OVERHEAD_BYTES: u64 = 64;
const MAX_RUNNING_COUNT: usize = 16;
/// No compaction starts while the running ones need this long at the rate of the scheduler. A
/// leader serves its requests together, so dense segments would delay the sparse ones that follow.
const MAX_BACKLOG_SECONDS: u64 = 4;
/// What the scheduler charges for moving one payload, beside reading and writing its bytes.
const PAYLOAD_CHARGE_BYTES: u64 = 24 << 10;
const RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// A segment is stable while it keeps this share of its live bytes.
const STABLE_LIVE_RATIO: f64 = 0.98;
/// The copies of held segments take at most the capacity divided by this, or those of one segment.
const HELD_COPY_DIVISOR: u64 = 32;
/// The urgency of a late erasure, at which no congestion lowers the background rate below `scheduler.rate`.
const ERASURE_URGENCY: f64 = 1.0 / 3.0;

/// Asks the leader of `shard` to move the live payloads of `groups` out of `file`.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compact {
    pub shard: ShardId,
    pub file: FileId,
    pub groups: Vec<GroupKey>,
}

impl PeerCall for Compact {
    const NAME: &str = "Compact";
    type Reply = ();

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

#[derive(Default)]
pub(crate) struct Compactor {
    /// When each running compaction was requested.
    request_times: BTreeMap<SegmentId, Instant>,
    /// The applied term of each shard in the last round. A leader drops its requests with its term.
    terms: BTreeMap<ShardId, u64>,
    /// The segments whose directory has been read.
    layouts: BTreeMap<SegmentId, Layout>,
    /// The live bytes of each sealed segment after their latest notable decrease, and its time.
    stable_levels: BTreeMap<SegmentId, (u64, Instant)>,
    /// The compactions that began under a hold, until they have been abandoned or have freed their
    /// segment.
    held_copies: BTreeMap<SegmentId, HeldCopies>,
    /// The segments for which a search for holes has been requested since they became worth compacting.
    searched_segments: BTreeSet<SegmentId>,
    device_reports: DeviceReports,
    former_references: FormerReferences,
}

/// The copies of a held segment, which a long read keeps from returning their space.
struct HeldCopies {
    rewritten_bytes: u64,
    /// It applies while the segment has references, because an upload may still commit its payloads.
    max_bytes: u64,
}

/// What one payload byte of a segment amounts to, on average.
#[derive(Clone, Copy)]
struct Layout {
    /// Segment bytes after a rewrite.
    expansion: f64,
    payloads_per_byte: f64,
    /// The share of the payload bytes that were not known to be dropped when the directory was read.
    undropped_ratio: f64,
    /// The size of the large payloads, also of the freed ones.
    large_bytes: u64,
}

impl Layout {
    fn new(entries: &[DirectoryEntry], store: &PayloadStore) -> Self {
        let undropped = entries.iter().filter(|entry| !store.dropped_payloads.contains(entry.id));
        let undropped_bytes: u64 = undropped.map(|entry| u64::from(entry.extent.size)).sum();
        let payload_bytes: u64 = entries.iter().map(|entry| u64::from(entry.extent.size)).sum();
        let key_bytes: usize = entries.iter().map(|entry| entry.group.as_bytes().len()).sum();
        // Each entry is stored in its batch and in the directory.
        let overhead_bytes = 2 * (key_bytes as u64 + entries.len() as u64 * ENTRY_OVERHEAD_BYTES);
        Self {
            expansion: 1.0 + overhead_bytes as f64 / payload_bytes.max(1) as f64,
            undropped_ratio: undropped_bytes as f64 / payload_bytes.max(1) as f64,
            large_bytes: (entries
                .iter()
                .map(|entry| entry.extent.size)
                .filter(|size| *size >= LARGE_PAYLOAD_BYTES))
            .map(u64::from)
            .sum(),
            payloads_per_byte: entries.len() as f64 / payload_bytes.max(1) as f64,
        }
    }
}

/// What the scheduler charges for the rest of the compaction of `candidate`.
fn estimate_charge_bytes(candidate: &Candidate) -> u64 {
    let rewritten_bytes = candidate.physical_bytes - candidate.garbage_bytes;
    2 * rewritten_bytes + candidate.live_payload_count * PAYLOAD_CHARGE_BYTES
}

/// Lists the other nodes whose index and log the compaction of `candidate` grows by a notable amount.
fn list_affected_members(
    store: &PayloadStore,
    candidate: &Candidate,
    references: &References,
) -> BTreeSet<NodeId> {
    if candidate.has_low_metadata_cost() {
        return BTreeSet::new();
    }
    let shards = references[&candidate.id].keys().filter_map(|id| store.replicas.get_shard(*id));
    let mut members = BTreeSet::new();
    shards.for_each(|shard| members.extend(shard.get_membership().members.keys()));
    members.remove(&store.member.id);
    members
}

/// Whether a responsive one of `members` has reported that it has no space for commits.
fn has_full_member(store: &PayloadStore, members: &BTreeSet<NodeId>) -> bool {
    let spaces = store.measure_spaces(&Vec::from_iter(members.iter().copied()));
    spaces.values().any(|space| space.available_bytes == 0)
}

impl Compactor {
    pub async fn run_round(
        &mut self,
        store: &Arc<PayloadStore>,
        segments: &[SegmentSummary],
        local_references: &References,
    ) {
        self.former_references.refresh_references(store).await;
        let merged_references = self.former_references.merge_references(local_references);
        let references = merged_references.as_ref().unwrap_or(local_references);
        self.layouts.retain(|id, _| references.contains_key(id));
        self.stable_levels.retain(|id, _| references.contains_key(id));
        self.searched_segments.retain(|id| references.contains_key(id));
        self.remove_ended_requests(store, references);
        self.held_copies.retain(|id, _| match references.contains_key(id) {
            true => store.segments.is_compacting(*id),
            false => segments.iter().any(|segment| segment.id == *id),
        });
        // Repeated reads hold a segment for as long as it has their payloads.
        let is_sealed = |segment: &&SegmentSummary| {
            !segment.is_open && !segment.is_pinned && segment.write_idle_time >= HOLD_PERIOD
        };
        let sealed: BTreeMap<_, _> = segments.iter().filter(is_sealed).map(|s| (s.id, s)).collect();
        let available_bytes = store.segments.available_bytes();
        let space = HolderSpace {
            capacity_bytes: match store.segments.is_limited_by_device() {
                true => (store.segments.used_bytes() + available_bytes).max(1),
                false => store.member.config.nvme.capacity.as_u64(),
            },
            available_bytes,
            pending_bytes: 0,
        };
        let (mut candidates, mut pending_hole_bytes) = (Vec::new(), 0);
        for id in sealed.keys() {
            let Some((candidate, hole_bytes)) = self.assess_segment(store, *id, references, space)
            else {
                continue;
            };
            if hole_bytes == 0 && !candidate.is_worth_compacting(space) {
                self.searched_segments.remove(id);
            }
            pending_hole_bytes += hole_bytes;
            candidates.push(candidate);
        }
        store.segments.update_compactions(|id| {
            let Some(shards) = local_references.get(&id) else { return Some(0) };
            Some((shards.values().sum::<u64>() as f64 * self.layouts.get(&id)?.expansion) as u64)
        });
        let (running, mut candidates): (Vec<_>, Vec<_>) = candidates
            .into_iter()
            .partition(|segment| self.request_times.contains_key(&segment.id));
        candidates.retain(|segment| self.former_references.allows_compaction(segment.id));
        let min_urgency = if store.erasure.is_urgent() { ERASURE_URGENCY } else { 0.0 };
        store.segments.scheduler().set_space_urgency(space.compute_urgency().max(min_urgency));
        // The directories are read in sequence, so when space is short they must not each wait
        // behind the queued reads of the running compactions.
        let priority = if space.is_short() { Priority::Repair } else { Priority::Compaction };
        let rate = store.segments.scheduler().get_status().rate_bytes_per_second;
        let mut backlog_bytes: u64 = running.iter().map(estimate_charge_bytes).sum();
        let free_count = MAX_RUNNING_COUNT.saturating_sub(self.request_times.len());
        let (mut requests, mut former_requests) = (Vec::new(), Vec::new());
        // Each relocation grows the index and the log of all members, and may use up the headroom of a
        // full one. A holder that is short of space must compact to accept commits, so it waits only for
        // a full device.
        let is_deferred = |compactor: &Self, candidate: &Candidate| {
            let members = list_affected_members(store, candidate, references);
            let own_device = store.segments.get_device_space();
            let is_tier_full = space.compute_urgency() >= 1.0;
            !space.is_short() && has_full_member(store, &members)
                || compactor.device_reports.has_member_to_wait_for(
                    &members,
                    own_device,
                    is_tier_full,
                )
        };
        // An admitted compaction keeps others from starting, so its request is repeated first.
        let (mut selected, mut candidates): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|candidate| {
                store.segments.is_compacting(candidate.id) && candidate.is_worth_compacting(space)
            });
        // The copies of a compaction that cannot finish would take the space of one that can.
        let can_finish = |candidate: &Candidate| {
            candidate.physical_bytes - candidate.garbage_bytes
                <= store.segments.get_max_compaction_bytes(candidate.live_payload_count)
        };
        let can_start = |compactor: &Self, candidate: &Candidate| {
            can_finish(candidate) && !is_deferred(compactor, candidate)
        };
        let members = (candidates.iter())
            .filter(|candidate| candidate.is_worth_compacting(space))
            .flat_map(|candidate| list_affected_members(store, candidate, references))
            .collect();
        self.device_reports.refresh_reports(store, &members).await;
        candidates.retain(|candidate| can_start(self, candidate));
        let has_copy_budget = |compactor: &Self, candidate: &Candidate| {
            is_quiescent(sealed[&candidate.id])
                || compactor.can_copy_held_segment(candidate, references, space)
        };
        candidates.retain(|candidate| has_copy_budget(self, candidate));
        let garbage_bytes: u64 = running.iter().chain(&selected).map(|c| c.garbage_bytes).sum();
        let pending_bytes = garbage_bytes + pending_hole_bytes;
        selected.extend(select_segments(candidates, HolderSpace { pending_bytes, ..space }));
        for Candidate { id, .. } in selected.into_iter().take(free_count) {
            if backlog_bytes > rate * MAX_BACKLOG_SECONDS {
                break;
            }
            // Without a directory, the scrub reports the segment, and repair empties it.
            let entries = store.segments.read_directory(id, priority).await.unwrap_or_default();
            self.layouts.insert(id, Layout::new(&entries, store));
            self.former_references.record_directory(store, id, &entries);
            if !self.former_references.allows_compaction(id) {
                continue;
            }
            let candidate = self.assess_segment(store, id, references, space);
            let Some((candidate, _)) =
                candidate.filter(|(candidate, _)| candidate.is_worth_compacting(space))
            else {
                continue;
            };
            if self.wait_for_holes(store, sealed[&id], &candidate, space) {
                continue;
            }
            // The payload count is unknown until the directory has been read.
            let members = list_affected_members(store, &candidate, references);
            self.device_reports.refresh_reports(store, &members).await;
            let is_eligible = can_start(self, &candidate) && has_copy_budget(self, &candidate);
            if !is_eligible && !store.segments.is_compacting(id) {
                continue;
            }
            let size = CompactionSize {
                rewritten_bytes: candidate.physical_bytes - candidate.garbage_bytes,
                payload_count: candidate.live_payload_count,
            };
            let former_shards = self.former_references.list_shards(id);
            let is_admitted = match former_shards.is_empty() {
                true => store.segments.admit_compaction(id, Some(size)),
                false => store.segments.admit_full_rewrite(id),
            };
            if !is_admitted {
                break;
            }
            if !is_quiescent(sealed[&id]) {
                let max_bytes = self.estimate_max_copy_bytes(&candidate);
                let copies = HeldCopies { rewritten_bytes: size.rewritten_bytes, max_bytes };
                self.held_copies.entry(id).or_insert(copies);
            }
            tracing::debug!(?candidate, "compacting a segment");
            backlog_bytes += estimate_charge_bytes(&candidate);
            self.request_times.insert(id, Instant::now());
            let is_dropped = |id| store.dropped_payloads.contains(id);
            let live_entries = entries.into_iter().filter(|entry| !is_dropped(entry.id));
            let groups: BTreeSet<GroupKey> = live_entries.map(|entry| entry.group).collect();
            for shard in references[&id].keys().filter_map(|shard| store.replicas.get_shard(*shard))
            {
                let groups = groups.iter().filter(|group| shard.owns(group.as_bytes()));
                let (shard, file, groups) =
                    (shard.id, FileId::Segment(id), groups.cloned().collect());
                requests.push(store.replicas.call_leader(shard, Compact { shard, file, groups }));
            }
            let map = store.member.get_map();
            for shard in former_shards {
                let groups = groups.iter().filter(|g| map.find_shard(g.as_bytes()) == shard);
                let request =
                    Compact { shard, file: FileId::Segment(id), groups: groups.cloned().collect() };
                let call = CompactForErasure { request, allows_local_rewrite: true };
                former_requests.push(store.replicas.call_leader(shard, call));
            }
        }
        futures::join!(join_all(requests), join_all(former_requests));
    }

    /// Returns whether the compaction of `candidate` must wait, and then requests a search for holes.
    fn wait_for_holes(
        &mut self,
        store: &PayloadStore,
        segment: &SegmentSummary,
        candidate: &Candidate,
        space: HolderSpace,
    ) -> bool {
        let large_bytes = self.layouts[&segment.id].large_bytes.saturating_sub(segment.hole_bytes);
        if !candidate.prefers_holes(large_bytes)
            || !store.can_punch_holes()
            || store.segments.is_compacting(segment.id)
            || self.searched_segments.contains(&segment.id)
        {
            return false;
        }
        // Running uploads empty such a segment, and its file can then be reused.
        let is_emptying = segment.lifetime == Some(Lifetime::UntilUpload) && !candidate.is_stable();
        if !is_emptying || space.is_short() {
            self.searched_segments.insert(segment.id);
            store.holes.request_search(segment.id);
        }
        true
    }

    /// Includes the payloads that an upload may still commit, once the directory has been read.
    fn estimate_max_copy_bytes(&self, candidate: &Candidate) -> u64 {
        let ratio = self.layouts.get(&candidate.id).map_or(0.0, |layout| layout.undropped_ratio);
        let undropped_bytes = (candidate.physical_bytes as f64 * ratio) as u64;
        undropped_bytes.max(candidate.physical_bytes - candidate.garbage_bytes)
    }

    fn can_copy_held_segment(
        &self,
        candidate: &Candidate,
        references: &References,
        space: HolderSpace,
    ) -> bool {
        let held_bytes =
            self.held_copies.iter().map(|(id, copies)| match references.contains_key(id) {
                true => copies.max_bytes,
                false => copies.rewritten_bytes,
            });
        let total_bytes = held_bytes.sum::<u64>() + self.estimate_max_copy_bytes(candidate);
        self.held_copies.is_empty() || total_bytes <= space.capacity_bytes / HELD_COPY_DIVISOR
    }

    fn remove_ended_requests(&mut self, store: &PayloadStore, references: &References) {
        let shards = store.replicas.list_data_shards();
        let terms = shards.iter().map(|shard| (shard.id, shard.get_view().applied.term)).collect();
        let old_terms = std::mem::replace(&mut self.terms, terms);
        let has_same_term = |shard| old_terms.get(shard) == self.terms.get(shard);
        self.request_times.retain(|id, time| {
            time.elapsed() < RETRY_INTERVAL
                && references.get(id).is_some_and(|shards| shards.keys().all(has_same_term))
        });
    }

    /// Returns the segment as its pending holes will leave it, and their size. Returns `None` for a segment
    /// without references.
    fn assess_segment(
        &mut self,
        store: &PayloadStore,
        id: SegmentId,
        references: &References,
        space: HolderSpace,
    ) -> Option<(Candidate, u64)> {
        // In this order, a hole that is punched in between counts at least once.
        let pending_bytes = store.holes.get_pending_bytes(id);
        let segment = store.segments.find_segment(id)?;
        let SegmentSummary { physical_bytes, write_idle_time: idle_time, .. } = segment;
        let live_bytes: u64 = references.get(&id)?.values().sum();
        let level = self.stable_levels.entry(id).or_insert_with(|| (live_bytes, Instant::now()));
        if (live_bytes as f64) < level.0 as f64 * STABLE_LIVE_RATIO {
            *level = (live_bytes, Instant::now());
        }
        let layout = self.layouts.get(&id);
        let rewritten_bytes = live_bytes as f64 * layout.map_or(1.0, |layout| layout.expansion);
        let garbage_bytes = physical_bytes.saturating_sub(rewritten_bytes as u64);
        // A hold delays the holes, which a holder that is short of space cannot wait for.
        let can_wait =
            (is_quiescent(&segment) || !space.is_short()) && !store.segments.is_compacting(id);
        let hole_bytes = if can_wait { pending_bytes.min(garbage_bytes) } else { 0 };
        let candidate = Candidate {
            id,
            physical_bytes: physical_bytes - hole_bytes,
            hole_bytes: segment.hole_bytes + hole_bytes,
            garbage_bytes: garbage_bytes - hole_bytes,
            live_payload_count: layout
                .map_or(0, |layout| (live_bytes as f64 * layout.payloads_per_byte) as u64),
            idle_time,
            stable_time: level.1.elapsed(),
        };
        Some((candidate, hole_bytes))
    }
}
