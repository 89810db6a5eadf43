//! Writes durable local copies of payloads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tiermem_control::{LatencySignal, NodeState};
use tiermem_member::PeerHealth;
use tiermem_placement::holder_space::{HolderSpace, find_overfilled_holders, select_warm_holder};
use tiermem_placement::planner::rank_holder;
use tiermem_placement::space::MAX_REPAIR_UTILIZATION;
use tiermem_placement::zones::HolderZones;
use tiermem_proto::codec::Extension;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{Error, ErrorKind, GroupKey, Location, NodeId, Result};
use tiermem_replica::{MIN_SEPARATED_BYTES, Shard};
use tiermem_shard::{LOCAL_COPY_COUNT, PayloadRecord};
use tiermem_storage::Payload;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{Lifetime, SegmentWrite};
use tiermem_transport::{Lane, PeerCall};
use tokio::time::Instant;

use crate::hedging::{HEDGE_RETRY_INTERVAL, Transfer};
use crate::store::PayloadStore;
use crate::timeouts::compute_transfer_timeout;

/// Writes payloads to the segments of the recipient, which replies after their fsync.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct WritePayloads {
    writes: Vec<SegmentWrite>,
    priority: Priority,
}

impl PeerCall for WritePayloads {
    const NAME: &str = "WritePayloads";
    type Reply = Vec<Location>;

    fn select_lane(&self) -> Lane {
        self.priority.into()
    }
}

/// As [`WritePayloads`], for payloads that the recipient fetches from their copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CopyPayloads {
    payloads: Vec<(GroupKey, PayloadRecord)>,
    priority: Priority,
    extension: Extension<CopyOptions>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct CopyOptions {
    /// The recipient refuses the copies from `MAX_REPAIR_UTILIZATION` on. Many leaders write to it at
    /// once, so their own knowledge of its space is outdated.
    can_defer: bool,
}

impl PeerCall for CopyPayloads {
    const NAME: &str = "CopyPayloads";
    type Reply = Vec<Location>;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, WritePayloads { writes, priority }| async move {
        let locations = store.segments.write(writes, priority).await?;
        reach_failpoint(store.member.id, "Holder.after_write").await;
        Ok(locations)
    });
    store.member.calls.register(store, |store, call: CopyPayloads| async move {
        let locations = store.store_copies(call).await?;
        reach_failpoint(store.member.id, "Holder.after_copy").await;
        Ok(locations)
    });
}

impl PayloadStore {
    /// The members of `shard` that may take new copies, in ID order. Some may be unresponsive or
    /// full; see `Member::get_peer_health`.
    pub fn list_holders(&self, shard: &Shard) -> Vec<NodeId> {
        let mut holders = self.list_commit_holders(shard);
        holders.retain(|holder| !self.is_draining(*holder));
        holders
    }

    fn is_draining(&self, node: NodeId) -> bool {
        self.member.get_map().nodes.get(&node).is_some_and(|node| node.state == NodeState::Draining)
    }

    /// As [`Self::list_holders`], with the draining members. Until their successors have caught up,
    /// a commit may need them for its three copies.
    pub(crate) fn list_commit_holders(&self, shard: &Shard) -> Vec<NodeId> {
        let (map, lost) = (self.member.get_map(), self.member.cluster.get_lost_nodes());
        let is_usable = |id: &NodeId| match map.nodes.get(id).map(|node| node.state) {
            Some(NodeState::Up | NodeState::Draining) => !lost.contains_key(id),
            // The control group may be unable to record that the node is back.
            Some(NodeState::Down) => self.member.get_peer_health(*id).is_responsive,
            _ => false,
        };
        let membership = shard.get_membership();
        let rejoined = membership.members.iter().filter(|(_, member)| member.boot.is_some());
        rejoined.map(|(id, _)| *id).filter(is_usable).collect()
    }

    /// The node that should keep the only local copy of the uploaded payloads of `shard`.
    pub fn find_warm_holder(&self, shard: &Shard) -> Option<NodeId> {
        let preferred_leader = *self.member.get_map().shards.get(&shard.id)?.replicas.first()?;
        select_warm_holder(preferred_leader, &self.measure_spaces(&self.list_holders(shard)))
            .filter(|holder| !self.member.get_peer_health(*holder).is_slow)
    }

    /// The NVMe tiers of those `holders` that are responsive.
    pub fn measure_spaces(&self, holders: &[NodeId]) -> BTreeMap<NodeId, HolderSpace> {
        let measure_space = |holder: &NodeId| {
            let PeerHealth { is_responsive, used_bytes, available_bytes, .. } =
                self.member.get_peer_health(*holder);
            is_responsive.then_some((*holder, HolderSpace { used_bytes, available_bytes }))
        };
        holders.iter().filter_map(measure_space).collect()
    }

    /// Makes `holder` fetch `payloads` from their copies and write them to its own segments.
    /// Returns the fsynced locations in order, which stay usable for `HOLD_PERIOD`. With `can_defer`, the
    /// copies leave the last space of `holder` to commits.
    pub async fn copy_payloads(
        &self,
        holder: NodeId,
        payloads: Vec<(GroupKey, PayloadRecord)>,
        priority: Priority,
        can_defer: bool,
    ) -> Result<Vec<Location>> {
        let bytes = payloads.iter().map(|(_, payload)| u64::from(payload.size)).sum();
        let request =
            CopyPayloads { payloads, priority, extension: CopyOptions { can_defer }.into() };
        self.member.call(holder, request, compute_transfer_timeout(bytes, priority)).await
    }

    /// As [`Self::copy_payloads`], for bytes that this node has at hand.
    pub async fn write_payloads(
        &self,
        holder: NodeId,
        writes: Vec<SegmentWrite>,
        priority: Priority,
    ) -> Result<Vec<Location>> {
        let timeout = compute_transfer_timeout(measure_writes(&writes), priority);
        self.member.call(holder, WritePayloads { writes, priority }, timeout).await
    }

    /// Whether this node has reached `MAX_REPAIR_UTILIZATION`, with its running writes.
    pub fn is_repair_space_exhausted(&self) -> bool {
        let min_free_bytes = (1.0 - MAX_REPAIR_UTILIZATION) * self.segments.usable_bytes() as f64;
        self.segments.available_bytes() as f64 <= min_free_bytes
    }

    /// Serves [`Self::copy_payloads`].
    async fn store_copies(&self, call: CopyPayloads) -> Result<Vec<Location>> {
        let CopyPayloads { payloads, priority, extension } = call;
        let bytes = payloads.iter().map(|(_, payload)| u64::from(payload.size)).sum();
        let _permit = match priority {
            Priority::Repair | Priority::Rebalance => Some(self.reserve_repair_bytes(bytes).await),
            _ => None,
        };
        let references: Vec<_> = payloads.iter().map(|(group, record)| (group, record)).collect();
        let values = self.fetch_payloads(&references, priority).await;
        let mut writes = Vec::with_capacity(payloads.len());
        for ((group, record), data) in payloads.into_iter().zip(values) {
            let payload = Payload { id: record.id, checksum: record.checksum, data: data? };
            writes.push(SegmentWrite { group, lifetime: Lifetime::Long, payload });
        }
        if extension.can_defer && self.is_repair_space_exhausted() {
            let message = format!(
                "the NVMe tier of node {} keeps its last free_bytes={} for commits",
                self.member.id,
                self.segments.available_bytes()
            );
            return Err(Error::new(ErrorKind::TierFull, message));
        }
        Ok(self.segments.write(writes, priority).await?)
    }

    /// The zones of the members of `shard`, of the future ones, and of those whose copies have to move.
    pub fn get_holder_zones(&self, shard: &Shard) -> HolderZones {
        let (map, membership) = (self.member.get_map(), shard.get_membership());
        let mut nodes = BTreeSet::from_iter(membership.members.keys().copied());
        if let Some(assignment) = map.shards.get(&shard.id) {
            nodes.extend(&assignment.replicas);
            nodes.extend(assignment.moves.iter().map(|change| change.source));
        }
        let zones =
            nodes.into_iter().filter_map(|id| Some((id, map.nodes.get(&id)?.info.zone.clone())));
        let is_lost = |node| self.member.cluster.get_lost_nodes().contains_key(&node);
        HolderZones::from_iter(zones).limit_zones(&membership, is_lost)
    }

    /// Whether a copy of `bytes` on `holder` is expected to succeed in the usual time.
    pub(crate) fn is_holder_ready(&self, holder: NodeId, bytes: u64) -> bool {
        let health = self.member.get_peer_health(holder);
        health.is_fast() && health.available_bytes >= bytes
    }

    /// Orders `holders` by preference for new copies of `bytes`, of which `existing` have one each.
    pub fn sort_holders(
        &self,
        shard: &Shard,
        existing: &[NodeId],
        mut holders: Vec<NodeId>,
        bytes: u64,
    ) -> Vec<NodeId> {
        self.member.rank_holders(&mut holders);
        let overfilled_holders = find_overfilled_holders(&self.measure_spaces(&holders));
        // The leader keeps a copy for its reads, unless the write would wait for its disk.
        let lagging_leader = shard.is_ahead_of_disk().then_some(self.member.id);
        let is_lagging = |holder| lagging_leader == Some(holder);
        holders.sort_by_cached_key(|holder| {
            let health = self.member.get_peer_health(*holder);
            let is_full = health.available_bytes < bytes;
            let is_remote = *holder != self.member.id;
            (
                !health.is_responsive,
                is_full,
                self.is_draining(*holder),
                is_lagging(*holder),
                // Of several slow nodes, the one with the quickest appends may lack the bandwidth.
                (is_remote && health.is_slow)
                    .then(|| self.member.slowness.estimate_copy_latency(*holder)),
                overfilled_holders.contains(holder),
                is_remote,
            )
        });
        let is_ready = |holder| self.is_holder_ready(holder, bytes) && !is_lagging(holder);
        self.get_holder_zones(shard).spread_candidates(existing, &mut holders, is_ready);
        holders
    }

    /// Fails with `TierFull` if, for lack of space, fewer than `copy_count` of `holders` can take `bytes`.
    pub(crate) fn check_space(
        &self,
        shard: &Shard,
        holders: &[NodeId],
        bytes: u64,
        copy_count: usize,
    ) -> Result<()> {
        let has_space =
            |holder: &&NodeId| self.member.get_peer_health(**holder).available_bytes >= bytes;
        let eligible = holders.iter().filter(has_space).copied();
        let mut eligible_count = eligible.clone().count();
        if eligible_count < holders.len() && self.get_holder_zones(shard).is_forbidden(eligible) {
            eligible_count = LOCAL_COPY_COUNT - 1;
        }
        if eligible_count < copy_count && holders.len() >= copy_count {
            let message = format!(
                "the NVMe tier is full: {eligible_count} nodes of shard {} have \
                 required_bytes={bytes}, but the write needs {copy_count}",
                shard.id
            );
            return Err(Error::new(ErrorKind::TierFull, message));
        }
        Ok(())
    }

    /// Writes all of `writes` to `copy_count` holders other than `excluded`, and returns the
    /// locations of each write. A slow or failed holder is replaced by the next one.
    pub async fn replicate(
        &self,
        shard: &Shard,
        writes: &[SegmentWrite],
        copy_count: usize,
        excluded: &[NodeId],
    ) -> Result<Vec<Vec<Location>>> {
        let bytes = measure_writes(writes);
        let mut holders = self.list_commit_holders(shard);
        holders.retain(|holder| !excluded.contains(holder));
        // The copies of a commit that is then refused would take the space that eviction frees.
        self.check_space(shard, &holders, bytes, copy_count)?;
        let holders = self.sort_holders(shard, excluded, holders, bytes);
        let first_holders = &holders[..copy_count.min(holders.len())];
        let mut holders = holders.iter().copied();
        let warm_holder =
            (bytes >= MIN_SEPARATED_BYTES as u64).then(|| self.find_warm_holder(shard)).flatten();
        let write_copy = |holder| async move {
            let writes = assign_lifetimes(writes, holder, first_holders, warm_holder);
            let _timer = (holder != self.member.id).then(|| {
                self.member.slowness.start_timer(LatencySignal::Copy, Some(holder), bytes)
            });
            let locations = self.write_payloads(holder, writes, Priority::Foreground).await?;
            let membership = shard.get_membership();
            let mut segments = locations.iter().filter_map(Location::segment);
            match segments.all(|segment| membership.has_rejoined(holder, segment.boot)) {
                true => Ok(locations),
                false => Err(Error::unavailable(format!("node {holder} has not rejoined yet"))),
            }
        };
        let start_copy = |holder| write_copy(holder).map(move |result| (holder, result));
        let mut pending_holders: Vec<_> = holders.by_ref().take(copy_count).collect();
        let mut requests: FuturesUnordered<_> =
            pending_holders.iter().copied().map(start_copy).collect();
        let mut locations = vec![Vec::with_capacity(copy_count); writes.len()];
        let (mut written_count, mut errors) = (0, Vec::new());
        let (zones, mut copy_holders) = (self.get_holder_zones(shard), excluded.to_vec());
        let (start_time, mut hedge_delay) =
            (Instant::now(), self.hedging.get_delay(Transfer::Write, bytes));
        while written_count < copy_count {
            if written_count + requests.len() < copy_count {
                return Err(summarize_errors(shard, errors));
            }
            if let Ok(Some((holder, result))) =
                tokio::time::timeout(hedge_delay, requests.next()).await
            {
                pending_holders.retain(|other| *other != holder);
                match result {
                    Ok(_) if zones.is_forbidden(copy_holders.iter().copied().chain([holder])) => {
                        let message = format!("node {holder} is in the zone of both other copies");
                        errors.push(Error::unavailable(message));
                    }
                    Ok(copies) => {
                        copy_holders.push(holder);
                        written_count += 1;
                        locations.iter_mut().zip(copies).for_each(|(all, copy)| all.push(copy));
                        continue;
                    }
                    Err(error) => errors.push(error),
                }
            } else if holders.len() == 0
                || !self.may_hedge_write(&pending_holders, copy_count - written_count)
            {
                hedge_delay = hedge_delay.max(HEDGE_RETRY_INTERVAL);
                continue;
            } else {
                self.record_late_holders(shard, first_holders, &pending_holders);
            }
            let next_holder = holders.next();
            pending_holders.extend(next_holder);
            requests.extend(next_holder.map(start_copy));
        }
        self.hedging.record_latency(Transfer::Write, bytes, start_time.elapsed());
        Ok(locations)
    }

    /// Keeps later copies and entries from waiting for the `first_holders` that a hedge is replacing.
    fn record_late_holders(&self, shard: &Shard, first_holders: &[NodeId], pending: &[NodeId]) {
        for holder in first_holders.iter().filter(|holder| pending.contains(holder)) {
            self.member.peer_latencies.record_late_write(*holder);
            shard.has_late_holder.store(true, Ordering::Relaxed);
        }
    }

    /// A write that replaces one to an unresponsive holder needs no budget, because it adds no
    /// copy.
    fn may_hedge_write(&self, pending_holders: &[NodeId], missing_count: usize) -> bool {
        let is_responsive = |holder: &&NodeId| self.member.get_peer_health(**holder).is_responsive;
        pending_holders.iter().filter(is_responsive).count() < missing_count
            || self.hedging.try_spend_hedge()
    }
}

/// Returns `writes` for `holder`, with the copies marked that the upload is expected to drop. A
/// wrong prediction costs only a compaction.
fn assign_lifetimes(
    writes: &[SegmentWrite],
    holder: NodeId,
    holders: &[NodeId],
    warm_holder: Option<NodeId>,
) -> Vec<SegmentWrite> {
    let mut writes = writes.to_vec();
    let is_long = |write: &&mut SegmentWrite| write.lifetime == Lifetime::Long;
    for run in writes.chunk_by_mut(|left, right| left.group == right.group) {
        let long_bytes: usize = run.iter_mut().filter(is_long).map(|w| w.payload.data.len()).sum();
        if long_bytes < MIN_SEPARATED_BYTES {
            continue;
        }
        for SegmentWrite { group, lifetime, payload } in run.iter_mut().filter(is_long) {
            let get_rank =
                |node| rank_holder(group, payload.id, payload.data.len() as u32, node, warm_holder);
            if holders.iter().any(|other| get_rank(*other) < get_rank(holder)) {
                *lifetime = Lifetime::UntilUpload;
            }
        }
    }
    writes
}

pub(crate) fn measure_writes(writes: &[SegmentWrite]) -> u64 {
    writes.iter().map(|write| write.payload.data.len() as u64).sum()
}

pub(crate) fn summarize_errors(shard: &Shard, errors: Vec<Error>) -> Error {
    if let Some(full) = errors.iter().find(|error| error.kind() == ErrorKind::TierFull) {
        return full.clone();
    }
    let causes: Vec<String> = errors.into_iter().map(|error| error.message).collect();
    Error::unavailable(format!("shard {} cannot write three copies: {causes:?}", shard.id))
}

/// The number of local copies with which a commit is acknowledged.
pub fn get_copy_count() -> usize {
    LOCAL_COPY_COUNT - usize::from(is_planted(Bug::TwoCopies))
}
