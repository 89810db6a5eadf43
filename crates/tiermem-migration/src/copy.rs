//! Makes the copies of an attempt. A failure affects only the payloads that it concerns.

mod trace_merging;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tiermem_admission::{FlowId, Permit, Resource};
use tiermem_holder::{Pin, is_cacheable, is_only_in_archive};
use tiermem_placement::planner::Topology;
use tiermem_placement::{CopyReport, CopyTask, PACK_BYTES, Purpose};
use tiermem_proto::{
    Epoch, Error, ErrorKind, FileId, GroupKey, Location, NodeId, PackId, PayloadId, Result, Tier,
};
use tiermem_shard::PayloadRecord;
use tiermem_storage::pack::{ArchiveOperation, PackBuilder, RequestClass};
use tiermem_storage::scheduler::{CHUNK_BYTES, Priority};
use tiermem_storage::segment::{Lifetime, SegmentWrite};
use tiermem_storage::{Extent, Payload};
use tiermem_transport::split_by_size;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::attempt::AttemptRunner;
use crate::engine::{Engine, TICK};
use crate::upload::PendingUpload;

/// The payload bytes of one peer call, which shares its connection with foreground calls.
const TRANSFER_BYTES: u64 = 1 << 20;
const TRANSFER_CONCURRENCY: usize = 3;
/// The bytes that one attempt reads, sends or reads back at a time. With fewer than four packs, the latency of
/// the archive would limit the rate of a large group.
const MAX_TRANSFER_BYTES: u64 = 4 * PACK_BYTES;
/// The least that a payload counts for in `MAX_TRANSFER_BYTES`.
const MIN_PAYLOAD_COST: u32 = 4 << 10;
/// A call to a holder that has been unresponsive for this long is given up.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);

fn get_source_tier(topology: &Topology, payload: &PayloadRecord) -> Tier {
    let is_holder_unresponsive = topology.needs_rebuild(payload);
    if is_only_in_archive(payload) || is_holder_unresponsive { Tier::Archive } else { Tier::Nvme }
}

impl AttemptRunner {
    /// Reads `payloads`, in order, from DRAM or else from their best durable copy.
    pub(crate) async fn load_payloads(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
        priority: Priority,
    ) -> Vec<Result<Bytes>> {
        let mut cached = Vec::with_capacity(payloads.len());
        for run in payloads.chunk_by(|left, right| left.0 == right.0) {
            let ids: Vec<_> = run.iter().map(|(_, payload)| payload.id).collect();
            cached.extend(self.engine.store.dram.get(run[0].0, &ids, None));
        }
        let missing = (0..payloads.len()).filter(|index| cached[*index].is_none());
        let (archived, local): (Vec<_>, Vec<_>) =
            missing.partition(|index| is_only_in_archive(payloads[*index].1));
        // One fetch of all archived payloads lets neighbors share a GET.
        let mut runs = vec![archived];
        runs.extend(split_by_size(local, TRANSFER_BYTES, |index| payloads[*index].1.size));
        let mut results: Vec<_> =
            cached.into_iter().map(|data| Ok(data.unwrap_or_default())).collect();
        let fetch_run = |indexes: Vec<usize>| async move {
            let run: Vec<_> = indexes.iter().map(|index| payloads[*index]).collect();
            match run.first() {
                Some((_, first)) if is_only_in_archive(first) => {
                    (self.salvage_payloads(&run, priority).await, indexes)
                }
                _ => (self.engine.store.fetch_payloads(&run, priority).await, indexes),
            }
        };
        let mut fetches = stream::iter(runs).map(fetch_run).buffer_unordered(TRANSFER_CONCURRENCY);
        while let Some((values, indexes)) = fetches.next().await {
            for (index, value) in indexes.into_iter().zip(values) {
                results[index] = value.map_err(Error::from);
            }
        }
        results
    }
}

/// A task, its bytes if the leader has loaded them, and its new copies.
struct Item {
    task: CopyTask,
    data: Option<Bytes>,
    added: Vec<Location>,
    /// Its local copies leave the last space of their holders to commits.
    can_defer: bool,
    /// It replaces the warm copy of an unresponsive holder. The leader reads all of those in large ranges.
    /// The new holders read those of a lost node themselves, so that its repair uses all their links.
    is_rebuild: bool,
}

impl Item {
    /// Holders copy the other payloads among themselves.
    fn passes_through_leader(&self) -> bool {
        self.task.additions.upload || self.is_rebuild || is_only_in_archive(&self.task.payload)
    }

    /// The payload with the copies from which the leader may read it.
    fn select_sources(&self) -> Cow<'_, PayloadRecord> {
        let mut payload = Cow::Borrowed(&self.task.payload);
        if self.is_rebuild {
            payload.to_mut().locations.retain(|copy| copy.pack().is_some());
        }
        payload
    }

    fn get_payload(&self) -> Option<Payload> {
        let PayloadRecord { id, checksum, .. } = self.task.payload;
        self.data.clone().map(|data| Payload { id, checksum, data })
    }
}

/// The I/O of one attempt.
pub(crate) struct Copier<'a> {
    engine: &'a Engine,
    runner: &'a AttemptRunner,
    pub epoch: Epoch,
    pub purpose: Purpose,
    pack_count: AtomicU32,
    /// Keeps the holders from fencing the new segments before an entry refers to them.
    pin: OnceLock<Pin>,
    first_error: OnceLock<Error>,
    /// Why the attempt has discarded a pack after a stall.
    stall_error: OnceLock<Error>,
    pending_uploads: Mutex<Vec<PendingUpload>>,
    /// Payloads that a read may have left in DRAM only for this promotion.
    transient_copies: Mutex<Vec<(GroupKey, PayloadId)>>,
    /// It is released after the first PUT, so that the next attempt need not wait for the verification.
    copy_slot: Mutex<Option<OwnedSemaphorePermit>>,
    /// Has a permit for each of `MAX_TRANSFER_BYTES`. A pack that only waits for its marker holds none.
    transfer_bytes: Semaphore,
}

impl<'a> Copier<'a> {
    pub fn new(
        runner: &'a AttemptRunner,
        epoch: Epoch,
        purpose: Purpose,
        copy_slot: Option<OwnedSemaphorePermit>,
    ) -> Self {
        let (pack_count, pin, first_error, pending_uploads, transient_copies) = Default::default();
        Self {
            engine: &runner.engine,
            runner,
            epoch,
            purpose,
            pack_count,
            pin,
            first_error,
            stall_error: OnceLock::new(),
            pending_uploads,
            transient_copies,
            copy_slot: Mutex::new(copy_slot),
            transfer_bytes: Semaphore::new(MAX_TRANSFER_BYTES as usize),
        }
    }

    /// Must succeed before an entry refers to the copies that have been reported.
    pub async fn finish_uploads(&self) -> Result<()> {
        if let Some(error) = self.stall_error.get() {
            return Err(error.clone());
        }
        let uploads = std::mem::take(&mut *self.pending_uploads.lock());
        join_all(uploads.into_iter().map(|upload| self.runner.uploader.finish_upload(upload)))
            .await
            .into_iter()
            .collect()
    }

    /// Ends the attempt, and returns the first failure of a copy.
    pub fn finish(self) -> Option<Error> {
        for (group, id) in self.transient_copies.into_inner() {
            self.engine.store.dram.remove_payloads(&group, &[id]);
        }
        self.first_error.into_inner()
    }

    fn record_error(&self, error: Error) {
        let (shard, purpose) = (self.engine.shard.id, self.purpose);
        if self.first_error.set(error.clone()).is_ok() {
            tracing::info!(%shard, ?purpose, %error, "a migration cannot copy a payload");
        }
    }

    /// A copy that needs no memory on this node, such as a repair, does not wait for those that do.
    async fn reserve_memory(&self, resource: Resource, bytes: u32) -> Option<Permit> {
        let admission = &self.engine.store.admission;
        Some((bytes > 0).then(|| admission.admit_step(resource, FlowId::NODE, bytes.into()))?.await)
    }

    fn select_priority(&self, tasks: &[CopyTask], topology: &Topology) -> Priority {
        let has_lost_copy = |task: &CopyTask| topology.has_lost_copy(&task.payload);
        match self.purpose {
            Purpose::Repair if !tasks.iter().any(has_lost_copy) => Priority::Rebalance,
            Purpose::Repair => Priority::Repair,
            Purpose::Move | Purpose::Promotion => Priority::Promotion,
            Purpose::Eviction => Priority::Eviction,
            Purpose::SegmentCompaction if !topology.full.is_empty() => Priority::Eviction,
            Purpose::Demotion => Priority::Demotion,
            Purpose::SegmentCompaction | Purpose::PackCompaction => Priority::Compaction,
        }
    }

    /// Waits for the transfers that have been requested earlier, until there is room for those of `tasks`.
    pub async fn admit_transfer(&self, tasks: &[CopyTask]) -> SemaphorePermit<'_> {
        let costs = tasks.iter().map(|task| u64::from(task.payload.size.max(MIN_PAYLOAD_COST)));
        let cost = costs.sum::<u64>().clamp(1, MAX_TRANSFER_BYTES) as u32;
        self.transfer_bytes.acquire_many(cost).await.expect("the semaphore is never closed")
    }

    /// `topology` is the one for which `tasks` were planned.
    pub async fn copy_payloads(&self, tasks: Vec<CopyTask>, topology: &Topology) -> CopyReport {
        let (read_backs, tasks): (Vec<_>, Vec<_>) =
            tasks.into_iter().partition(|task| task.verifies_pack);
        let (mut report, other_report) = futures::join!(
            self.copy_chunks(tasks, topology),
            self.verify_archive_copies(read_backs, topology)
        );
        report.merge(other_report);
        report
    }

    async fn copy_chunks(&self, tasks: Vec<CopyTask>, topology: &Topology) -> CopyReport {
        let chunks = split_by_size(tasks, PACK_BYTES, |task| task.payload.size);
        let mut total = CopyReport::default();
        for report in join_all(chunks.into_iter().map(|c| self.copy_chunk(c, topology, true))).await
        {
            total.merge(report);
        }
        total
    }

    /// Reads back the archive copies of `tasks`, and uploads a new one for each that is corrupt or unreadable.
    async fn verify_archive_copies(&self, tasks: Vec<CopyTask>, topology: &Topology) -> CopyReport {
        // The timeouts of the archive must not delay the payloads that have lost their redundancy.
        let health = self.engine.store.packs.get_health();
        if self.purpose == Purpose::Repair && health.get_failure(ArchiveOperation::Read).is_some() {
            return CopyReport::default();
        }
        let priority = self.select_priority(&tasks, topology);
        let mut packs = BTreeMap::<PackId, (Vec<CopyTask>, Vec<Extent>)>::new();
        let mut failed_tasks = Vec::new();
        for task in tasks {
            let PayloadRecord { size, checksum, ref locations, .. } = task.payload;
            match locations.iter().find_map(|copy| Some((copy.pack()?, copy.offset))) {
                Some((pack, offset)) => packs
                    .entry(pack)
                    .or_default()
                    .extend([(task, Extent { offset, size, checksum })]),
                None => failed_tasks.push(task),
            }
        }
        let read_back = |(pack, (tasks, extents)): (PackId, (Vec<CopyTask>, Vec<Extent>))| async move {
            let _permit = self.admit_transfer(&tasks).await;
            (self.runner.read_back_pack(pack, &extents, self.purpose, priority).await, tasks)
        };
        let (mut verified_tasks, mut uploads) = (Vec::new(), Vec::new());
        for (result, tasks) in join_all(packs.into_iter().map(read_back)).await {
            match result {
                Ok(true) => verified_tasks.extend(tasks),
                Ok(false) => uploads.extend(tasks),
                // A new upload would fail for the same reason, so it is reported as failed without a request.
                Err(error) => {
                    self.record_error(error);
                    failed_tasks.extend(tasks);
                }
            }
        }
        uploads.iter_mut().chain(&mut failed_tasks).for_each(|task| task.additions.upload = true);
        uploads.sort_by(|left, right| (&left.group, left.slot).cmp(&(&right.group, right.slot)));
        let mut report = self.copy_chunks(uploads, topology).await;
        let other_tasks = verified_tasks.into_iter().chain(failed_tasks);
        report.copies.extend(other_tasks.map(|task| (task, Vec::new())));
        report
    }

    /// Copies at most one pack of payloads, and a second one with the sources of refused merges.
    async fn copy_chunk(
        &self,
        tasks: Vec<CopyTask>,
        topology: &Topology,
        allows_merges: bool,
    ) -> CopyReport {
        let (migrator, priority) = (&self.engine.migrator, self.select_priority(&tasks, topology));
        let transfer_permit = self.admit_transfer(&tasks).await;
        let create_item = |task: CopyTask| {
            // A compaction frees more space than it takes.
            let can_defer = self.purpose != Purpose::SegmentCompaction
                && topology.can_defer_copy(&task.payload);
            let is_rebuild = self.purpose == Purpose::Promotion
                && !task.additions.upload
                && !task.additions.holders.is_empty()
                && topology.needs_rebuild(&task.payload)
                && !topology.has_lost_copy(&task.payload);
            Item { task, data: None, added: Vec::new(), can_defer, is_rebuild }
        };
        let mut items: Vec<Item> = tasks.into_iter().map(create_item).collect();
        let loaded = || items.iter().filter(|item| item.passes_through_leader());
        let has_upload = loaded().any(|item| item.task.additions.upload);
        // Before the memory is reserved, so that urgent uploads do not wait for these.
        let upload_permit = match has_upload && priority >= Priority::Demotion {
            true => Some(migrator.store.packs.acquire_upload_permit().await),
            false => None,
        };
        let resource = match RequestClass::Promotion.apply_scope() {
            _ if has_upload => Resource::UploadMemory,
            RequestClass::Rebuild => Resource::RebuildMemory,
            _ => Resource::PromotionMemory,
        };
        let loaded_bytes = loaded().map(|item| item.task.payload.size).sum();
        let memory_permit = self.reserve_memory(resource, loaded_bytes).await;
        let sources = Vec::from_iter(loaded().map(Item::select_sources));
        let payloads: Vec<_> =
            loaded().zip(&sources).map(|(item, payload)| (&item.task.group, &**payload)).collect();
        let is_local = !payloads.is_empty() && !payloads.iter().any(|(_, p)| is_only_in_archive(p));
        let read_guard = match is_local && self.purpose == Purpose::Demotion {
            true => Some(migrator.pack_read_lock.lock().await),
            false => None,
        };
        let values = self.runner.load_payloads(&payloads, priority).await;
        drop((read_guard, sources));
        for (item, value) in
            items.iter_mut().filter(|item| item.passes_through_leader()).zip(values)
        {
            item.data = value.map_err(|error| self.record_error(error)).ok();
        }
        let mut merges = match allows_merges {
            true => self.merge_traces(&mut items, topology).await,
            false => Default::default(),
        };
        self.write_local_copies(&mut items, priority).await;
        let permits = (upload_permit, memory_permit, transfer_permit);
        let after_put = self.write_merged_copies(&mut merges, priority);
        let pack_sizes = Vec::from_iter(
            RequestClass::from(priority)
                .run_requests(self.upload_pack(&mut items, after_put, permits))
                .await,
        );
        for Item { task: CopyTask { group, payload, .. }, added, .. } in &items {
            for location in added {
                let target = if location.pack().is_some() { Tier::Archive } else { Tier::Nvme };
                migrator.counters.record_flow(
                    get_source_tier(topology, payload),
                    target,
                    payload.size,
                );
            }
            // A compaction on a node that is being replaced writes to its successor.
            let is_relocated = |location: &&Location| {
                let is_new_holder =
                    payload.locations.iter().all(|l| l.holder() != location.holder());
                self.purpose == Purpose::Repair
                    || self.purpose == Purpose::SegmentCompaction && is_new_holder
            };
            let relocated_count = added.iter().filter(is_relocated).count() as u64;
            migrator.counters.record_relocation(relocated_count * u64::from(payload.size));
            if self.purpose == Purpose::Promotion && !is_cacheable(payload.kind, payload.size) {
                self.transient_copies.lock().push((group.clone(), payload.id));
            }
        }
        let copies = items.into_iter().map(|item| (item.task, item.added)).collect();
        let mut report = CopyReport { copies, pack_sizes };
        let refused = self.commit_merges(merges, &mut report).await;
        if !refused.is_empty() {
            report.merge(Box::pin(self.copy_chunk(refused, topology, false)).await);
        }
        report
    }

    /// Runs `after_put` if the PUT succeeds, and then drops the data of `items` and `permits`.
    async fn upload_pack(
        &self,
        items: &mut [Item],
        after_put: impl Future<Output = ()>,
        permits: impl Sized,
    ) -> Option<(PackId, u64)> {
        let Engine { migrator, shard, upload_backoff, .. } = self.engine;
        let (mut builder, mut offsets, mut yield_offset) = (PackBuilder::default(), Vec::new(), 0);
        for (index, item) in items.iter_mut().enumerate().filter(|(_, i)| i.task.additions.upload) {
            let Some(payload) = item.get_payload() else { continue };
            item.data = None;
            match builder.add(&item.task.group, payload) {
                Ok(offset) => offsets.push((index, offset)),
                Err(error) => self.record_error(error.into()),
            }
            if builder.payload_bytes() > yield_offset + CHUNK_BYTES {
                yield_offset = builder.payload_bytes();
                self.engine.pace_step(self.purpose).await;
            }
        }
        if offsets.is_empty() {
            return None;
        }
        let is_copy = tiermem_member::get_ownership(&migrator.member.get_map()).is_copy;
        let first_ordinal = if is_copy { PackId::FIRST_COPY_ORDINAL } else { 0 };
        let ordinal = first_ordinal + self.pack_count.fetch_add(1, Ordering::Relaxed);
        let pack =
            PackId { shard: shard.id, epoch: self.epoch, boot: migrator.member.boot, ordinal };
        let version = migrator.member.check_index(shard.get_cluster_version());
        let version = version.map_err(|error| self.record_error(error)).ok()?;
        let pack = migrator.store.packs.assign_service(pack, version);
        let is_only_copy = offsets.iter().any(|(index, _)| items[*index].task.uploads_only_copy);
        let result =
            self.runner.uploader.start_upload(pack, builder, is_only_copy, self.purpose).await;
        if result.is_ok() {
            after_put.await;
        }
        items.iter_mut().for_each(|item| item.data = None);
        drop((permits, self.copy_slot.lock().take()));
        let result = result.inspect_err(|_| upload_backoff.record_upload(false));
        let upload = result.map_err(|error| self.record_error(error)).ok()?;
        let size = upload.sent.size;
        match self.purpose {
            // A client waits, so the packs of all rounds are verified together.
            Purpose::Move => self.pending_uploads.lock().push(upload),
            _ => {
                if let Err(error) = self.runner.uploader.finish_upload(upload).await {
                    if self.engine.stored_packs.is_stalled(self.epoch) {
                        self.stall_error.get_or_init(|| error.clone());
                    }
                    self.record_error(error);
                    return None;
                }
            }
        }
        for (index, offset) in offsets {
            items[index].added.push(Location { file: FileId::Pack(pack), offset });
        }
        Some((pack, size))
    }

    async fn write_local_copies(&self, items: &mut [Item], priority: Priority) {
        let mut targets: BTreeMap<(NodeId, bool), Vec<usize>> = BTreeMap::new();
        for (index, item) in items.iter().enumerate() {
            if item.data.is_some() || !item.passes_through_leader() {
                for holder in &item.task.additions.holders {
                    targets.entry((*holder, item.data.is_some())).or_default().push(index);
                }
            }
        }
        let shared: &[Item] = items;
        let write_to_holder = |((holder, _), indexes): ((NodeId, bool), Vec<usize>)| async move {
            let runs =
                split_by_size(indexes, TRANSFER_BYTES, |index| shared[*index].task.payload.size);
            let writes =
                stream::iter(runs).map(|run| self.write_run(holder, shared, run, priority));
            writes.buffer_unordered(TRANSFER_CONCURRENCY).concat().await
        };
        let written = join_all(targets.into_iter().map(write_to_holder)).await;
        for (index, location) in written.into_iter().flatten() {
            items[index].added.push(location);
        }
    }

    /// A repair retries a failed run in halves, so that an unreadable payload blocks no other.
    async fn write_run(
        &self,
        holder: NodeId,
        items: &[Item],
        indexes: Vec<usize>,
        priority: Priority,
    ) -> Vec<(usize, Location)> {
        let (mut runs, mut written) = (vec![&indexes[..]], Vec::new());
        let mut retry_budget = if self.purpose == Purpose::Repair { 32 } else { 0 };
        while let Some(run) = runs.pop() {
            let run_items: Vec<&Item> = run.iter().map(|index| &items[*index]).collect();
            match self.call_holder(holder, &run_items, priority).await {
                Ok(locations) => {
                    self.pin.get_or_init(|| Pin::new(&self.engine.store, [])).add(&locations);
                    written.extend(run.iter().copied().zip(locations));
                }
                Err(error) => {
                    let is_responsive = self.engine.member.get_peer_health(holder).is_responsive;
                    let may_succeed = is_responsive && error.kind() != ErrorKind::TierFull;
                    if may_succeed && retry_budget > 0 && run.len() > 1 {
                        retry_budget -= 1;
                        runs.extend(run.chunks(run.len().div_ceil(2)));
                    }
                    self.record_error(error);
                }
            }
        }
        written
    }

    /// Either all of `items` have their bytes, or none has.
    async fn call_holder(
        &self,
        holder: NodeId,
        items: &[&Item],
        priority: Priority,
    ) -> Result<Vec<Location>> {
        let migrator = &self.engine.migrator;
        let build_write = |item: &&Item| {
            let (group, payload) = (item.task.group.clone(), item.get_payload()?);
            Some(SegmentWrite { group, lifetime: Lifetime::Long, payload })
        };
        let writes: Option<Vec<_>> = items.iter().map(build_write).collect();
        let payloads = match writes {
            Some(_) => Vec::new(),
            None => items.iter().map(|i| (i.task.group.clone(), i.task.payload.clone())).collect(),
        };
        let can_defer = items.iter().all(|item| item.can_defer);
        let call = async {
            match writes {
                Some(writes) => migrator.store.write_payloads(holder, writes, priority).await,
                None => migrator.store.copy_payloads(holder, payloads, priority, can_defer).await,
            }
        };
        let wait_for_inactivity = async {
            let mut contact_time = Instant::now();
            while contact_time.elapsed() < INACTIVITY_TIMEOUT {
                tokio::time::sleep(TICK).await;
                // A former member sends no Raft messages.
                if migrator.member.get_peer_health(holder).is_responsive
                    || self.engine.former_holders.is_confirmed(holder)
                {
                    contact_time = Instant::now();
                }
            }
        };
        tokio::select! {
            biased;
            result = call => result.inspect_err(|error| {
                // A promotion has a lower limit than a repair, so its refusal says nothing about that.
                if error.kind() == ErrorKind::TierFull && !can_defer && priority != Priority::Promotion {
                    self.engine.refusing_holders.insert(holder);
                }
            }),
            () = wait_for_inactivity => {
                Err(Error::unavailable(format!("node {holder} was unresponsive for {INACTIVITY_TIMEOUT:?}")))
            }
        }
    }
}
