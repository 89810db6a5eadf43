//! Fetches payloads from their fastest durable copies, hedging slow ones.

mod stalled_reads;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tiermem_admission::{Stage, UsageKind, begin_stage, record_usage};
use tiermem_control::LatencySignal;
use tiermem_control::{NodeState, ReplicaMove};
use tiermem_proto::{FileId, GroupKey, Location, NodeId, PackId, SegmentId, codec};
use tiermem_shard::{Command, PayloadRecord};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Extent, Result, StorageError};
use tiermem_transport::{Lane, PeerCall};
use tokio::time::Instant;

use crate::check::report_unreadable_segment;
use crate::hedging::{HEDGE_RETRY_INTERVAL, Transfer};
use crate::holes::report_freed_copy;
use crate::store::PayloadStore;
use crate::timeouts::{compute_hedge_delay, compute_transfer_timeout};

pub(crate) const SEGMENT_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const BACKGROUND_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// A responsive holder almost always answers before the archive would, so a read from it is hedged
/// to the archive only after this time, unless the holder is stalled; see `journal/design/recall.md`.
const ARCHIVE_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// Reads extents of the segments of the recipient. The reply has a result for each segment, in which
/// a payload that a hole has freed has no bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReadPayloads {
    reads: Vec<(SegmentId, Vec<Extent>)>,
    priority: Priority,
}

impl PeerCall for ReadPayloads {
    const NAME: &str = "ReadPayloads";
    type Reply = Vec<Result<Vec<Bytes>>>;

    fn select_lane(&self) -> Lane {
        self.priority.into()
    }

    fn estimate_reply_bytes(&self) -> usize {
        self.reads.iter().flat_map(|(_, extents)| extents).map(|extent| extent.size as usize).sum()
    }
}

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, call: ReadPayloads| async move {
        let (priority, bytes) = (call.priority, call.estimate_reply_bytes() as u64);
        let _timer = (priority == Priority::Foreground)
            .then(|| store.member.slowness.start_timer(LatencySignal::SegmentRead, None, bytes));
        let reads =
            call.reads.iter().map(|(id, extents)| read_segment(&store, *id, extents, priority));
        Ok(futures::future::join_all(reads).await)
    });
}

/// A failed read is `Unavailable` for the caller, which may record a `Corrupt` copy as lost.
async fn read_segment(
    store: &Arc<PayloadStore>,
    segment: SegmentId,
    extents: &[Extent],
    priority: Priority,
) -> Result<Vec<Bytes>> {
    match store.segments.read_unfreed(segment, extents, priority).await {
        Err(StorageError::Unreadable(cause)) => {
            store.member.tasks.spawn(report_unreadable_segment(store.clone(), segment));
            Err(StorageError::Unavailable(cause))
        }
        result => Ok(result?.into_iter().map(Option::unwrap_or_default).collect()),
    }
}

/// This many consecutive payload IDs are repaired from the same copy.
const REPAIR_STRIPE_LENGTH: u64 = 16;

/// Where one request goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Holder(NodeId),
    Pack(PackId),
}

/// The extents to read from each file, with the indexes of their payloads.
type Reads = BTreeMap<FileId, (Vec<usize>, Vec<Extent>)>;

struct Progress {
    /// The copies that have not been tried, the best one last.
    untried: Vec<Location>,
    /// The copy and the time of the latest request.
    request: Option<(Location, Instant)>,
    result: Result<Bytes>,
}

impl Progress {
    /// The holder of the latest request, while the payload is missing.
    fn get_awaited_holder(&self) -> Option<NodeId> {
        self.request.filter(|_| self.result.is_err())?.0.holder()
    }
}

/// The end of one request of a fetch.
enum Completion {
    /// The result for each file, with the indexes of its payloads.
    Read(Vec<(FileId, Vec<usize>, Result<Vec<Bytes>>)>),
    /// A further copy of each of the payloads with these indexes, if there is one.
    Search(Vec<usize>, Vec<Option<Location>>),
}

impl PayloadStore {
    /// Reads and verifies `payloads`, in order, without using DRAM. Each fails only after all its
    /// copies have. Missing or corrupt files are reported to the shard of the group for repair.
    pub async fn fetch_payloads(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
        priority: Priority,
    ) -> Vec<Result<Bytes>> {
        match payloads.iter().any(|(_, payload)| payload.is_unlocated()) {
            true => self.fetch_unlocated_payloads(payloads, priority).await,
            false => self.fetch_located_payloads(payloads, priority).await,
        }
    }

    /// Asks `holder` which of `segments` it lacks. It reads no bytes.
    pub async fn find_missing_segments(
        &self,
        holder: NodeId,
        segments: BTreeSet<SegmentId>,
    ) -> tiermem_proto::Result<BTreeSet<SegmentId>> {
        let reads = segments.iter().map(|segment| (*segment, Vec::new())).collect();
        let call = ReadPayloads { reads, priority: Priority::Repair };
        let results = self.member.call(holder, call, SEGMENT_CHECK_TIMEOUT).await?;
        Ok(segments.into_iter().zip(results).filter_map(|(id, r)| r.err().map(|_| id)).collect())
    }

    /// Whether the holder of the copy of `payload` at `location` answers that it cannot read it now.
    pub async fn has_read_error(
        &self,
        payload: &PayloadRecord,
        location: Location,
        priority: Priority,
    ) -> bool {
        let Some(segment) = location.segment() else { return false };
        let PayloadRecord { size, checksum, .. } = *payload;
        let reads = vec![(segment, vec![Extent { offset: location.offset, size, checksum }])];
        let timeout = compute_transfer_timeout(size.into(), priority);
        let reply = self.member.call(segment.node, ReadPayloads { reads, priority }, timeout).await;
        matches!(reply.as_deref(), Ok([Err(StorageError::Unavailable(_))]))
    }

    /// As [`Self::fetch_payloads`], but a payload without a location is `NotFound`.
    pub(crate) async fn fetch_located_payloads(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
        priority: Priority,
    ) -> Vec<Result<Bytes>> {
        let mut progress: Vec<Progress> = (payloads.iter())
            .map(|(_, payload)| {
                let mut untried = payload.locations.clone();
                let source = self.select_repair_source(payload, priority);
                untried.sort_by_key(|location| {
                    (
                        Some(*location) == source,
                        std::cmp::Reverse(self.rank_location(location, priority)),
                    )
                });
                Progress {
                    untried,
                    request: None,
                    result: Err(StorageError::NotFound(String::new())),
                }
            })
            .collect();
        let total_bytes = payloads.iter().map(|(_, payload)| u64::from(payload.size)).sum();
        let is_local = |progress: &Progress| {
            progress.untried.last().and_then(Location::holder) == Some(self.member.id)
        };
        let transfer =
            if progress.iter().all(is_local) { Transfer::LocalRead } else { Transfer::RemoteRead };
        let mut hedge_delay = match priority {
            Priority::Foreground => self.hedging.get_delay(transfer, total_bytes),
            _ => compute_hedge_delay(BACKGROUND_HEDGE_DELAY, total_bytes),
        };
        let start_time = Instant::now();
        let archive_hedge_time = start_time + compute_hedge_delay(ARCHIVE_HEDGE_DELAY, total_bytes);
        let mut requests = FuturesUnordered::new();
        let mut to_request: Vec<usize> = (0..payloads.len()).collect();
        let mut missing_count = payloads.len();
        let is_foreground = priority == Priority::Foreground;
        let (mut has_searched, mut archive_permit) = (false, None);
        while missing_count > 0 {
            // A request to a stalled holder is late from its start.
            let (now, mut timeout) = (Instant::now(), hedge_delay);
            let mut sources: BTreeMap<Source, Reads> = BTreeMap::new();
            for index in to_request.drain(..) {
                let Progress { untried, request, result: Err(_) } = &mut progress[index] else {
                    continue;
                };
                let Some(location @ Location { file, offset }) = untried.pop() else { continue };
                *request = Some((location, now));
                let source = match file {
                    FileId::Segment(segment) => Source::Holder(segment.node),
                    FileId::Pack(pack) => Source::Pack(pack),
                };
                let (indexes, extents) =
                    sources.entry(source).or_default().entry(file).or_default();
                let PayloadRecord { size, checksum, .. } = *payloads[index].1;
                indexes.push(index);
                extents.push(Extent { offset, size, checksum });
            }
            for (source, reads) in sources {
                if is_foreground
                    && matches!(source, Source::Holder(id) if self.stalls.is_stalled(id))
                {
                    timeout = Duration::ZERO;
                }
                let read = self.read_source(source, reads, priority).map(Completion::Read);
                requests.push(read.left_future());
            }
            let results = match tokio::time::timeout(timeout, requests.next()).await {
                Ok(Some(Completion::Read(results))) => results,
                Ok(Some(Completion::Search(indexes, locations))) => {
                    for (&index, location) in indexes.iter().zip(locations) {
                        progress[index].untried.extend(location);
                    }
                    to_request = indexes;
                    continue;
                }
                Ok(None) => break,
                Err(_) => {
                    if is_foreground {
                        self.detect_stalls(payloads, &progress, hedge_delay);
                        to_request =
                            self.select_stalled_reads(&progress, total_bytes, &mut archive_permit);
                        let search = self.search_past_stalls(payloads, &progress);
                        let search = search.filter(|_| !std::mem::replace(&mut has_searched, true));
                        requests.extend(search.map(FutureExt::right_future));
                    }
                    if to_request.is_empty() && !timeout.is_zero() {
                        let is_overdue = Instant::now() >= archive_hedge_time;
                        to_request = self.select_hedged_reads(&progress, is_overdue);
                    }
                    hedge_delay = match to_request.is_empty() {
                        true => hedge_delay.max(HEDGE_RETRY_INTERVAL),
                        false => hedge_delay * 2,
                    };
                    continue;
                }
            };
            for (file, indexes, result) in results {
                match result {
                    Ok(values) => {
                        let mut freed = Vec::new();
                        for (index, data) in indexes.into_iter().zip(values) {
                            if data.is_empty() {
                                freed.push(index);
                                continue;
                            }
                            missing_count -= usize::from(progress[index].result.is_err());
                            progress[index].result = Ok(data);
                        }
                        self.record_freed_copies(payloads, &mut progress, file, &freed);
                        to_request.extend(freed);
                    }
                    Err(error) => {
                        if matches!(error, StorageError::Corrupt(_) | StorageError::NotFound(_)) {
                            self.report_damage(payloads[indexes[0]].0, file, &error);
                        }
                        for &index in &indexes {
                            if let Err(last_error) = &mut progress[index].result {
                                *last_error = error.clone();
                            }
                        }
                        to_request.extend(indexes);
                    }
                }
            }
        }
        let is_from_holder = |Progress { request, result, .. }: &Progress| {
            result.is_ok() && request.is_some_and(|(location, _)| location.pack().is_none())
        };
        if is_foreground && !progress.is_empty() && progress.iter().all(is_from_holder) {
            self.hedging.record_latency(transfer, total_bytes, start_time.elapsed());
        }
        progress.into_iter().map(|progress| progress.result).collect()
    }

    /// Records that holes have freed the copies in `file` of the payloads at `indexes`. Unlike any other
    /// error, that says nothing about their neighbors.
    fn record_freed_copies(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
        progress: &mut [Progress],
        file: FileId,
        indexes: &[usize],
    ) {
        let FileId::Segment(segment) = file else { return };
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &index in indexes {
            let (group, &PayloadRecord { id, size, checksum, ref locations, .. }) = payloads[index];
            let copies = locations.iter().filter(|copy| copy.file == file);
            groups.entry(group).or_default().extend(copies.map(|copy| Extent {
                offset: copy.offset,
                size,
                checksum,
            }));
            if let Err(error) = &mut progress[index].result {
                *error = StorageError::NotFound(format!(
                    "the copy of {id:?} in {segment:?} has been freed"
                ));
            }
        }
        groups
            .into_iter()
            .for_each(|(group, extents)| report_freed_copy(self, group, segment, extents));
    }

    /// Returns the indexes of the late payloads whose next copy is requested now. Only a hedge past a
    /// fast holder needs the budget, unless the read `is_overdue`. It never goes to the archive.
    fn select_hedged_reads(&self, progress: &[Progress], is_overdue: bool) -> Vec<usize> {
        let has_budget = LazyCell::new(|| self.hedging.try_spend_hedge());
        let is_hedged = |index: &usize| {
            let Progress { untried, result, .. } = &progress[*index];
            let holder = progress[*index].get_awaited_holder();
            let Some(next) = untried.last().filter(|_| result.is_err()) else { return false };
            let is_fast =
                holder.is_some_and(|holder| self.member.get_peer_health(holder).is_fast());
            is_overdue || !is_fast || (next.pack().is_none() && *has_budget)
        };
        (0..progress.len()).filter(is_hedged).collect()
    }

    /// Spreads the reads that replace a copy on a lost node over the surviving copies. A new member
    /// hears only from the leader of its shard, which would otherwise serve them all.
    fn select_repair_source(
        &self,
        payload: &PayloadRecord,
        priority: Priority,
    ) -> Option<Location> {
        if !priority.replaces_copies() {
            return None;
        }
        let (map, lost_nodes) = (self.member.get_map(), self.member.cluster.get_lost_nodes());
        let (mut has_lost_copy, mut sources) = (false, Vec::new());
        for (holder, copy) in
            payload.locations.iter().filter_map(|copy| Some((copy.holder()?, *copy)))
        {
            let is_down = map.nodes.get(&holder).is_some_and(|node| node.state == NodeState::Down);
            if is_down || lost_nodes.contains_key(&holder) {
                has_lost_copy = true;
            } else if map.is_up(holder) && !self.member.get_peer_health(holder).is_slow {
                sources.push(copy);
            }
        }
        // Payloads that were written together have the same source, so that they share a disk read.
        let index =
            ((payload.id.sequence / REPAIR_STRIPE_LENGTH) as usize).checked_rem(sources.len())?;
        has_lost_copy.then_some(sources[index])
    }

    /// Lower is faster. A slow holder often still answers before the archive, but background reads
    /// leave its bandwidth to those of clients.
    fn rank_location(&self, location: &Location, priority: Priority) -> u8 {
        let Some(holder) = location.holder() else { return 4 };
        let is_stalled = priority == Priority::Foreground && self.stalls.is_stalled(holder);
        if holder == self.member.id {
            return if is_stalled { 3 } else { 0 };
        }
        let health = self.member.get_peer_health(holder);
        match priority {
            _ if is_stalled && health.is_responsive => 3,
            _ if health.is_fast() => 1,
            _ if priority.replaces_copies() && !health.is_slow && self.is_successor_of(holder) => 1,
            Priority::Foreground if health.is_responsive => 2,
            _ => 5,
        }
    }

    /// Whether this node replaces `holder` in a shard, and `holder` is running. Followers do not
    /// hear from each other, so its copies would otherwise be read from the archive.
    fn is_successor_of(&self, holder: NodeId) -> bool {
        let (map, change) =
            (self.member.get_map(), ReplicaMove { source: holder, target: self.member.id });
        let state = map.nodes.get(&holder).map(|node| node.state);
        matches!(state, Some(NodeState::Up | NodeState::Draining))
            && (self.replicas.list_shards().iter())
                .any(|shard| map.shards.get(&shard.id).is_some_and(|s| s.moves.contains(&change)))
    }

    async fn read_source(
        &self,
        source: Source,
        reads: Reads,
        priority: Priority,
    ) -> Vec<(FileId, Vec<usize>, Result<Vec<Bytes>>)> {
        let (stage, usage_kind) = match source {
            Source::Pack(_) => (Stage::Archive, UsageKind::ArchiveReadBytes),
            Source::Holder(_) => (Stage::Nvme, UsageKind::NvmeReadBytes),
        };
        let extents = reads.values().flat_map(|(_, extents)| extents);
        record_usage(usage_kind, extents.map(|extent| u64::from(extent.size)).sum());
        let _timer = begin_stage(stage);
        let results = match source {
            Source::Pack(pack) => {
                vec![self.packs.read(pack, &reads[&FileId::Pack(pack)].1, priority).await]
            }
            Source::Holder(holder) => self.read_holder(holder, &reads, priority).await,
        };
        let files = reads.into_iter().zip(results);
        files.map(|((file, (indexes, _)), result)| (file, indexes, result)).collect()
    }

    async fn read_holder(
        &self,
        holder: NodeId,
        reads: &Reads,
        priority: Priority,
    ) -> Vec<Result<Vec<Bytes>>> {
        let segment_reads: Vec<(SegmentId, Vec<Extent>)> = (reads.iter())
            .filter_map(|(file, (_, extents))| match file {
                FileId::Segment(segment) => Some((*segment, extents.clone())),
                FileId::Pack(_) => None,
            })
            .collect();
        let extents = reads.values().flat_map(|(_, extents)| extents);
        let timeout = compute_transfer_timeout(extents.map(|e| u64::from(e.size)).sum(), priority);
        let request = ReadPayloads { reads: segment_reads, priority };
        let mut results: Vec<Result<Vec<Bytes>>> =
            match self.member.call(holder, request, timeout).await {
                Ok(results) => results,
                Err(error) => {
                    return vec![Err(StorageError::Unavailable(error.message)); reads.len()];
                }
            };
        if priority == Priority::Foreground {
            self.stalls.record_reply(holder);
        }
        // The holder has verified its disk; this check covers the network.
        for (result, (_, extents)) in results.iter_mut().zip(reads.values()) {
            let is_intact = |values: &Vec<Bytes>| {
                let is_expected = |(data, extent): (&Bytes, &Extent)| {
                    data.is_empty() || codec::compute_checksum(data) == extent.checksum
                };
                values.len() == extents.len() && values.iter().zip(extents).all(is_expected)
            };
            if holder != self.member.id && result.as_ref().is_ok_and(|values| !is_intact(values)) {
                let message = format!("payloads from node {holder} failed their checksum");
                *result = Err(StorageError::Unavailable(message));
            }
        }
        results
    }

    /// Has no effect if the shard has released the file in the meantime.
    fn report_damage(&self, group: &GroupKey, file: FileId, error: &StorageError) {
        tracing::debug!(?file, %error, "cannot read a copy");
        let (replicas, shard) =
            (self.replicas.clone(), self.member.get_map().find_shard(group.as_bytes()));
        self.member.tasks.spawn(async move {
            let _ = replicas.propose(shard, Command::MarkDamaged(vec![file])).await;
        });
    }
}
