//! Merges the small payloads of a trace that an upload has read; see `journal/design/trace-merging.md`.
//!
//! Invariants:
//! - A merged payload is proposed only after its local copies are fsynced and its pack has been read back.
//! - A source whose merge fails or is refused is uploaded unmerged by the same attempt, so that no writer can
//!   keep it from the archive.
//! - The attempt learns nothing of a merge. Its cutover finds the merged row, which needs no further change.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tiermem_placement::planner::{Additions, Goal, Topology, plan_additions};
use tiermem_placement::{CopyReport, CopyTask, Purpose};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{Error, FileId, Location, PackId, PayloadId, Result, Tier};
use tiermem_shard::query::{self, Slice};
use tiermem_shard::trace_merging::{
    MAX_SOURCE_COUNT, MergeBatch, MergeCandidates, TraceMerge, TraceRun, plan_runs,
};
use tiermem_shard::{Command, DurableTier, Outcome, PayloadRecord};
use tiermem_storage::Payload;
use tiermem_storage::scheduler::{CHUNK_BYTES, Priority};
use tiermem_transport::split_by_size;

use super::{Copier, Item};
use crate::charges::EntrySize;
use crate::engine::STEP_GROUP_COUNT;

/// Changing the rows of a group and a trace takes about as long as removing this many payload rows.
const MERGE_ROW_COUNT: u32 = 8;

/// A merged payload that awaits the verification of its pack.
struct PendingMerge {
    run: TraceRun,
    id: PayloadId,
    sources: Vec<CopyTask>,
    /// Its stored bytes, if DRAM has its newest source.
    cached_data: Option<Bytes>,
}

/// The merges of one pack.
#[derive(Default)]
pub(super) struct Merges {
    pending: Vec<PendingMerge>,
    /// The local copies of each.
    local_items: Vec<Item>,
}

fn create_item(task: &CopyTask, data: &Bytes, additions: Additions) -> Item {
    // The merge drops all copies of the sources, so the pack is read back.
    let task = CopyTask { additions, uploads_only_copy: true, ..task.clone() };
    Item { task, data: Some(data.clone()), added: Vec::new(), can_defer: true, is_rebuild: false }
}

fn select_whole_payload(task: &CopyTask) -> Slice {
    let range = 0..task.payload.get_logical_size();
    Slice { slot: task.slot, payload: task.payload.clone(), range }
}

/// The local copies of a new warm payload like that of `task`. `None` unless all holders have ample space.
fn plan_warm_copies(task: &CopyTask, topology: &Topology) -> Option<Additions> {
    let (shard, epoch, boot) = Default::default();
    let file = FileId::Pack(PackId { shard, epoch, boot, ordinal: 0 });
    let payload =
        PayloadRecord { locations: vec![Location { file, offset: 0 }], ..task.payload.clone() };
    let goal = Goal {
        tier: DurableTier::Nvme,
        upload_until: None,
        repack: false,
        restore: true,
        relocate: false,
        is_archive_durable: true,
        compacted: &BTreeSet::new(),
    };
    let additions = plan_additions(&task.group, &payload, &goal, topology);
    let is_usable = |node| !topology.full.contains(node) && !topology.unresponsive.contains(node);
    (!additions.lacks_holders && additions.holders.iter().all(is_usable)).then_some(additions)
}

impl Copier<'_> {
    /// Replaces each run of loaded `items` with one item, which is only uploaded.
    pub(super) async fn merge_traces(&self, items: &mut Vec<Item>, topology: &Topology) -> Merges {
        let mut merges = Merges::default();
        let runs = self.plan_trace_runs(items, topology).await.unwrap_or_else(|error| {
            self.record_error(error);
            Vec::new()
        });
        if runs.is_empty() {
            return merges;
        }
        let indexes = BTreeMap::from_iter(items.iter().map(|item| item.task.payload.id).zip(0..));
        let mut remaining = Vec::from_iter(std::mem::take(items).into_iter().map(Some));
        let mut step_bytes = 0;
        for run in runs {
            let source_indexes = Vec::from_iter(run.source_ids.iter().map(|id| indexes[id]));
            let sources =
                Vec::from_iter(source_indexes.iter().flat_map(|i: &usize| &remaining[*i]));
            let Some(additions) = plan_warm_copies(&sources[0].task, topology) else { continue };
            let result = self.join_sources(&sources).await;
            let Ok((task, data)) = result.map_err(|error| self.record_error(error)) else {
                continue;
            };
            let (id, newest_id) = (task.payload.id, &run.source_ids[run.source_ids.len() - 1..]);
            step_bytes += u64::from(task.payload.get_logical_size());
            let is_cached = self.engine.store.dram.get(&run.group, newest_id, None)[0].is_some();
            let cached_data = is_cached.then(|| data.clone());
            let sources = source_indexes.iter().filter_map(|index| remaining[*index].take());
            let sources = sources.map(|source| source.task).collect();
            merges.pending.push(PendingMerge { run, id, sources, cached_data });
            merges.local_items.push(create_item(&task, &data, additions));
            // The index of the first source keeps each group contiguous in the pack.
            let upload = Additions { upload: true, ..Additions::default() };
            remaining[source_indexes[0]] = Some(create_item(&task, &data, upload));
            if step_bytes >= CHUNK_BYTES {
                step_bytes = 0;
                self.engine.pace_step(self.purpose).await;
            }
        }
        items.extend(remaining.into_iter().flatten());
        merges
    }

    /// It follows the PUT, so that the retries during an outage of the archive write nothing.
    pub(super) async fn write_merged_copies(&self, merges: &mut Merges, priority: Priority) {
        self.write_local_copies(&mut merges.local_items, priority).await;
        for Item { task, data, added, .. } in &mut merges.local_items {
            *data = None;
            let bytes = task.payload.size * added.len() as u32;
            self.engine.migrator.counters.record_flow(Tier::Nvme, Tier::Nvme, bytes);
        }
    }

    async fn plan_trace_runs(&self, items: &[Item], topology: &Topology) -> Result<Vec<TraceRun>> {
        let (engine, mut runs, mut group_count) = (self.engine, Vec::new(), 0);
        let version = engine.member.check_index(engine.shard.get_cluster_version())?;
        // A client or a full tier waits for the other uploads.
        if self.purpose != Purpose::Demotion || !version.supports(Feature::TRACE_MERGES) {
            return Ok(runs);
        }
        for group_items in items.chunk_by(|left, right| left.task.group == right.task.group) {
            let mut candidates = MergeCandidates::default();
            for Item { task, data, .. } in group_items {
                let becomes_warm = task.additions.upload
                    && !task.uploads_only_copy
                    && !topology.is_backed(&task.payload);
                candidates.add_payload(task.slot, &task.payload, becomes_warm && data.is_some());
            }
            if !candidates.may_have_runs() {
                continue;
            }
            let (group, rows) = (&group_items[0].task.group, engine.shard.take_snapshot().rows);
            if let Some(record) = engine.get_group(&rows, group)? {
                let planned = plan_runs(&rows, (group, &record), &candidates);
                runs.extend(engine.member.check_index(planned)?);
            }
            drop(rows);
            group_count += 1;
            if group_count % STEP_GROUP_COUNT == 0 {
                engine.pace_step(self.purpose).await;
            }
        }
        Ok(runs)
    }

    /// The new checksum covers whatever the buffer has, so the sources are compared with that buffer afterwards.
    async fn join_sources(&self, sources: &[&Item]) -> Result<(CopyTask, Bytes)> {
        let store = &self.engine.store;
        let values = Vec::from_iter(sources.iter().filter_map(|source| source.data.clone()));
        let slices = sources.iter().map(|source| select_whole_payload(&source.task)).collect();
        let mut parts = store.extract_slices(slices, values.clone().into_iter()).await?;
        if is_planted(Bug::ReorderedMergeSources) {
            parts.reverse();
        }
        let data = Bytes::from(parts.concat());
        let (id, checksum) = (store.allocate_payload_id(), compute_checksum(&data));
        let mut merged = Payload { id, checksum, data };
        let uncompressed_size = store.compress_payloads(vec![&mut merged]).await?[0];

        let mut task = sources[0].task.clone();
        let payload = &mut task.payload;
        (payload.id, payload.size, payload.checksum) =
            (id, merged.data.len() as u32, merged.checksum);
        payload.extension.uncompressed_size = uncompressed_size;
        let slices = vec![select_whole_payload(&task)];
        let mut restored = store.extract_slices(slices, [merged.data.clone()].into_iter()).await?;
        let is_restored = |part: &Bytes| restored[0].split_to(part.len()) == *part;
        let is_intact = |(source, data): (&&Item, &Bytes)| {
            compute_checksum(data) == source.task.payload.checksum
        };
        if !parts.iter().all(is_restored) || !sources.iter().zip(&values).all(is_intact) {
            let source_id = sources[0].task.payload.id;
            return Err(Error::internal(format!(
                "the merge from {source_id:?} failed its checksums"
            )));
        }
        Ok((task, merged.data))
    }

    /// Commits `merges`, if the report has their verified pack. Their items leave the report, and their sources
    /// enter it as failed if the pack or the entry has failed. Returns the live sources of the refused merges.
    pub(super) async fn commit_merges(
        &self,
        Merges { pending: merges, local_items }: Merges,
        CopyReport { copies, pack_sizes }: &mut CopyReport,
    ) -> Vec<CopyTask> {
        let local_copies = local_items.into_iter().map(|i| (i.task.payload.id, (i.task, i.added)));
        let mut merged = BTreeMap::from_iter(local_copies);
        copies.retain(|(task, added)| {
            merged.get_mut(&task.payload.id).map(|(_, locations)| locations.extend(added)).is_none()
        });
        let count_rows = |merge: &PendingMerge| MERGE_ROW_COUNT + merge.sources.len() as u32;
        let (mut pack_size, mut refused) = (pack_sizes.first().copied(), Vec::new());
        for merges in split_by_size(merges, MAX_SOURCE_COUNT as u64, count_rows) {
            // An attempt that has discarded a stalled pack proposes no further entry.
            if let Some(size) = pack_size.filter(|_| self.stall_error.get().is_none()) {
                match self.propose_merges(&merges, &merged, size).await {
                    Ok(sources) => {
                        refused.extend(sources);
                        continue;
                    }
                    Err(error) => self.record_error(error),
                }
            }
            pack_size = None;
            copies
                .extend(merges.into_iter().flat_map(|m| m.sources).map(|task| (task, Vec::new())));
        }
        refused
    }

    /// Returns the sources of the refused `merges` that the attempt can still upload.
    async fn propose_merges(
        &self,
        merges: &[PendingMerge],
        merged: &BTreeMap<PayloadId, (CopyTask, Vec<Location>)>,
        pack_size: (PackId, u64),
    ) -> Result<Vec<CopyTask>> {
        let engine = self.engine;
        let describe_merge = |merge: &PendingMerge| {
            let (CopyTask { payload, .. }, locations) = &merged[&merge.id];
            TraceMerge {
                run: merge.run.clone(),
                id: merge.id,
                size: payload.size,
                checksum: payload.checksum,
                uncompressed_size: payload.extension.uncompressed_size,
                locations: locations.clone(),
            }
        };
        let (epoch, described) = (self.epoch, merges.iter().map(describe_merge).collect());
        let command =
            Command::MergeTracePayloads(MergeBatch { epoch, pack_size, merges: described });
        reach_failpoint(engine.member.id, "Demotion.before_merge").await;
        let Outcome::Merged(results) = engine.shard.propose(&command).await? else {
            return Err(Error::internal("MergeTracePayloads did not yield Merged"));
        };
        reach_failpoint(engine.member.id, "Demotion.after_merge").await;
        let (rows, mut refused) = (engine.shard.take_snapshot().rows, Vec::new());
        for (PendingMerge { run, id, sources, cached_data }, is_applied) in
            merges.iter().zip(results)
        {
            if is_applied {
                let copy = cached_data.as_ref().map(|data| (*id, data));
                engine.store.dram.replace_payloads(&run.group, &run.source_ids, copy);
                engine.migrator.counters.record_merge(sources.len());
            } else if engine
                .get_group(&rows, &run.group)?
                .is_some_and(|r| r.placement.epoch == epoch)
            {
                for task in sources {
                    let current = query::get_payload(&rows, &task.group, task.slot);
                    refused.extend(engine.member.check_index(current)?.map(|_| task.clone()));
                }
            }
        }
        drop(rows);
        let change_count = merges.iter().map(|merge| merge.sources.len() + 1).sum();
        let size = EntrySize { group_count: merges.len(), change_count };
        engine.pace_entry(self.purpose, size).await;
        Ok(refused)
    }
}
