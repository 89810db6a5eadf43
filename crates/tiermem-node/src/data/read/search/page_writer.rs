//! Stores the pages of documents in the background, so that a first search need not read them all.
//!
//! The schedule is in memory. After a change of the leader, the next commit or search renews it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_admission::{FlowId, Resource};
use tiermem_holder::{Pin, get_copy_count, is_only_in_archive};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{GroupKey, Result};
use tiermem_replica::Shard;
use tiermem_search::{
    MAX_ROW_COUNT, PageBuilder, PageFormat, PagePlan, is_sparse, plan_stored_page,
};
use tiermem_shard::search::{NewPage, PageWrite, SearchState};
use tiermem_shard::{Command, DurableTier, GroupRecord, NewPayload, Slot, query};
use tiermem_storage::Payload;
use tiermem_storage::index::Keyspace;
use tiermem_storage::segment::{Lifetime, SegmentWrite};
use tokio::sync::Semaphore;

use super::super::Reader;
use super::run_step;
use crate::node::Node;
use crate::quota::CommitQuota;

/// A search reads fewer documents than this about as fast as one page.
const MIN_UNPAGED_COUNT: u64 = 64;
/// The time for which new documents are collected.
const WRITE_DELAY: Duration = Duration::from_secs(2);
/// The same in a group with removals at cluster version 7, where each drops a page.
const REWRITE_DELAY: Duration = Duration::from_secs(300);
const EAGER_DELAY: Duration = Duration::from_millis(50);
/// The most pages that are built for one entry. An erasure waits for them.
pub(super) const ENTRY_PAGE_COUNT: usize = 16;
const MIGRATION_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SCHEDULED_COUNT: usize = 1 << 16;
const CONCURRENT_GROUP_COUNT: usize = 4;

/// An encoded page, and the slots of its documents, of which there is at least one.
pub(super) type BuiltPage = (Bytes, Vec<Slot>);

/// Whether `pages` fill one entry. After a removal, each replica looks up all their rows.
pub(super) fn is_entry_full(pages: &[BuiltPage]) -> bool {
    pages.len() >= ENTRY_PAGE_COUNT
        || pages.iter().map(|(_, slots)| slots.len()).sum::<usize>() >= MAX_ROW_COUNT
}

/// The state of a group from which pages are built.
pub(super) struct PageSource {
    pub record: GroupRecord,
    /// Whether the shard had [`Feature::REMOVED_PAGE_ROWS`], so that it has marked all later deletions.
    keeps_removed_rows: bool,
}

/// Schedules and writes the pages of the groups that a node leads.
pub struct PageWriter {
    scheduled: Mutex<BTreeSet<GroupKey>>,
    /// The stored pages of another format that are being dropped.
    outdated_pages: Mutex<BTreeSet<(GroupKey, Slot)>>,
    /// The archived pages of another format that wait for a replacement. Each group has one task.
    archived_pages: Mutex<BTreeMap<GroupKey, BTreeSet<Slot>>>,
    running: Semaphore,
    /// Separate from `running`, so that a slow archive does not delay the pages of other groups.
    pub(super) rebuilding: Semaphore,
    /// The erasure passes of all members ask for the same replacements.
    pub(super) erasing: Semaphore,
    is_eager: AtomicBool,
}

impl Default for PageWriter {
    fn default() -> Self {
        let (scheduled, outdated_pages, archived_pages, is_eager) = Default::default();
        Self {
            scheduled,
            outdated_pages,
            archived_pages,
            running: Semaphore::new(CONCURRENT_GROUP_COUNT),
            rebuilding: Semaphore::new(1),
            erasing: Semaphore::new(1),
            is_eager,
        }
    }
}

impl PageWriter {
    /// Stores a page soon after each change, so that the small groups of a simulation have pages.
    pub fn enable_eager_writes(&self) {
        self.is_eager.store(true, Ordering::Relaxed);
    }

    /// The number of documents or removed rows that are worth an entry.
    fn get_min_row_count(&self) -> u64 {
        if self.is_eager.load(Ordering::Relaxed) { 1 } else { MIN_UNPAGED_COUNT }
    }

    fn needs_new_pages(&self, state: &SearchState) -> bool {
        state.document_count >= state.paged_count + self.get_min_row_count()
    }

    /// The delay of the next pages of the group with `record`; `None` if it needs none.
    fn compute_delay(&self, node: &Node, record: &GroupRecord) -> Option<Duration> {
        let state = record.get_search_state();
        let has_sparse_pages = state.removed_row_count >= self.get_min_row_count()
            && is_sparse(state.paged_count, state.removed_row_count);
        let is_needed = self.needs_new_pages(state) || has_sparse_pages;
        let keeps_removed_rows =
            || node.member.get_map().extension.cluster_version.supports(Feature::REMOVED_PAGE_ROWS);
        (is_needed && record.placement.tier == DurableTier::Nvme).then(|| {
            match state.removal_count {
                _ if self.is_eager.load(Ordering::Relaxed) => EAGER_DELAY,
                1.. if !keeps_removed_rows() => REWRITE_DELAY,
                _ => WRITE_DELAY,
            }
        })
    }

    /// Must follow each commit that has search fields or deletions.
    pub(crate) fn record_commit(&self, node: &Arc<Node>, shard: &Shard, group: &GroupKey) {
        if let Ok(Some(record)) = query::get_group(&shard.take_snapshot().rows, group) {
            self.schedule_group(node, group, &record);
        }
    }

    pub(super) fn schedule_group(&self, node: &Arc<Node>, group: &GroupKey, record: &GroupRecord) {
        let Some(delay) = self.compute_delay(node, record) else { return };
        let mut scheduled = self.scheduled.lock();
        if scheduled.len() < MAX_SCHEDULED_COUNT && scheduled.insert(group.clone()) {
            let (tasks, node, group) = (&node.member.tasks, node.clone(), group.clone());
            tasks.spawn_background(async move {
                tokio::time::sleep(delay).await;
                let result = Box::pin(write_group(&node, &group)).await;
                node.page_writer.scheduled.lock().remove(&group);
                match result {
                    Ok((reader, version)) => reader.schedule_if_changed(version),
                    Err(error) => tracing::debug!(kind = ?error.kind(), "cannot store index pages"),
                }
            });
        }
    }

    /// Drops the stored page in `slot`, which has another format, and schedules its documents.
    pub(super) fn replace_page(&self, reader: &Reader, slot: Slot) {
        let (key, mut pages) = ((reader.group.clone(), slot), self.outdated_pages.lock());
        if pages.len() < MAX_SCHEDULED_COUNT && pages.insert(key.clone()) {
            let (tasks, reader) = (&reader.node.member.tasks, reader.clone());
            tasks.spawn_background(async move {
                let Reader { node, shard, group, .. } = &reader;
                let _permit = node.page_writer.running.acquire().await;
                let command = Command::DropSearchPages { group: group.clone(), slots: vec![slot] };
                // After an error, the next load of the page repeats this.
                if shard.propose(&command).await.is_ok() {
                    node.page_writer.record_commit(node, shard, group);
                }
                node.page_writer.outdated_pages.lock().remove(&key);
            });
        }
    }

    /// Replaces the archived page in `slot`, which has another format. It is not dropped first, because
    /// it still serves some searches, and [`Self::schedule_group`] skips archived documents.
    pub(super) fn schedule_archived_page(&self, reader: &Reader, slot: Slot) {
        let mut groups = self.archived_pages.lock();
        if let Some(slots) = groups.get_mut(&reader.group) {
            slots.insert(slot);
        } else if groups.len() < MAX_SCHEDULED_COUNT {
            groups.insert(reader.group.clone(), [slot].into());
            let reader = Reader { flow: select_flow(&reader.group), ..reader.clone() };
            reader.node.member.tasks.clone().spawn_background(async move {
                while let Some(slots) = reader.node.page_writer.take_archived_pages(&reader.group) {
                    // After an error, the next load of those pages schedules them again.
                    if let Err(error) = Box::pin(reader.replace_archived_pages(slots)).await {
                        tracing::debug!(kind = ?error.kind(), "cannot replace index pages");
                    }
                }
            });
        }
    }

    /// Returns the slots for one entry, or `None` if the task of `group` must end.
    fn take_archived_pages(&self, group: &GroupKey) -> Option<Vec<Slot>> {
        let mut groups = self.archived_pages.lock();
        let pending = groups.get_mut(group)?;
        let slots = std::iter::from_fn(|| pending.pop_first()).take(ENTRY_PAGE_COUNT);
        let slots = Vec::from_iter(slots);
        if slots.is_empty() {
            groups.remove(group);
            return None;
        }
        Some(slots)
    }
}

fn select_flow(group: &GroupKey) -> FlowId {
    FlowId::of_tenant(&group.decode_names()[0]).to_stream_flow()
}

/// Returns the version that the group had at the start.
async fn write_group(node: &Arc<Node>, group: &GroupKey) -> Result<(Reader, Option<u64>)> {
    let reader = Reader::create_for_pages(node, node.replicas.find_led_shard(group)?, group);
    let Some((_, PageSource { record, .. })) = reader.read_current_state()? else {
        return Ok((reader, None));
    };
    let mut cursor =
        node.page_writer.needs_new_pages(record.get_search_state()).then(Slot::default);
    while cursor.is_some() {
        let _entry = reader.begin_entry().await?;
        reader.write_pages(&mut cursor).await?;
    }
    reader.replace_sparse_pages().await?;
    Ok((reader, Some(record.version)))
}

impl Reader {
    pub(super) fn create_for_pages(node: &Arc<Node>, shard: Arc<Shard>, group: &GroupKey) -> Self {
        let flow = select_flow(group);
        Self { node: node.clone(), shard, group: group.clone(), touch_time: None, flow }
    }

    /// Waits until the pages of one entry may be built. The result must be kept until they are stored.
    pub(super) async fn begin_entry(&self) -> Result<impl Send> {
        self.wait_for_migration().await?;
        let permit = self.node.page_writer.running.acquire().await;
        // Erasure waits for the attempt, so it finds the copies of pages that the shard refuses.
        Ok((permit, self.node.migrator.get_leadership(&self.shard)?.begin_payload_write().await?))
    }

    /// The newest format that the shard may store.
    pub(super) fn select_page_format(&self) -> PageFormat {
        match self.node.member.check_index(self.shard.get_cluster_version()) {
            Ok(version) if version.supports(Feature::SEARCH_PAGE_FORMAT_5) => PageFormat::V5,
            _ => PageFormat::V4,
        }
    }

    /// An entry with pages would fence the migration, so frequent ones would starve it.
    fn is_migrating(&self) -> Result<bool> {
        Ok(self.node.migrator.get_leadership(&self.shard)?.is_migrating(&self.group))
    }

    pub(super) async fn wait_for_migration(&self) -> Result<()> {
        while self.is_migrating()? {
            tokio::time::sleep(MIGRATION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub(super) fn read_current_state(&self) -> Result<Option<(Keyspace, PageSource)>> {
        let rows = self.shard.take_snapshot().rows;
        let record = self.node.member.check_index(query::get_group(&rows, &self.group))?;
        let extension = self.node.member.check_index(query::get_shard_extension(&rows))?;
        let keeps_removed_rows = extension.cluster_version.supports(Feature::REMOVED_PAGE_ROWS);
        Ok(record.map(|record| (rows, PageSource { record, keeps_removed_rows })))
    }

    /// A commit during the write could not schedule the group.
    fn schedule_if_changed(&self, version: Option<u64>) {
        if let Ok(Some((_, PageSource { record, .. }))) = self.read_current_state()
            && Some(record.version) != version
        {
            self.node.page_writer.schedule_group(&self.node, &self.group, &record);
        }
    }

    /// Proposes the pages of one entry, and advances `cursor`, which is `None` at the end.
    async fn write_pages(&self, cursor: &mut Option<Slot>) -> Result<()> {
        let is_on_nvme =
            |(_, source): &(_, PageSource)| source.record.placement.tier == DurableTier::Nvme;
        let Some((rows, source)) = self.read_current_state()?.filter(is_on_nvme) else {
            *cursor = None;
            return Ok(());
        };
        let (initial_cursor, mut pages) = (*cursor, Vec::new());
        // A migration may run between two entries, so a group without removals gets few and large ones.
        let has_removals = source.record.get_search_state().removal_count > 0;
        for _ in 0..ENTRY_PAGE_COUNT {
            let Some(start) = cursor.filter(|_| !has_removals || !is_entry_full(&pages)) else {
                break;
            };
            let (data, slots);
            (data, slots, *cursor) = self.build_page(&rows, &source.record, start).await?;
            pages.extend((!slots.is_empty()).then_some((data, slots)));
        }
        drop(rows);
        if !self.store_pages(&source, pages).await? {
            *cursor = initial_cursor;
        }
        Ok(())
    }

    /// Proposes `built_pages`, which stem from `source`. Returns `false` if a migration prevents that.
    pub(super) async fn store_pages(
        &self,
        source: &PageSource,
        built_pages: Vec<BuiltPage>,
    ) -> Result<bool> {
        let Self { node, shard, group, .. } = self;
        let quota = CommitQuota::find(node, &group.decode_names()[0]);
        let (pin, mut pages, mut bytes) = (Pin::new(&node.store, []), Vec::new(), 0);
        let (PageSource { record, keeps_removed_rows }, mut row_slots) = (source, Vec::new());
        for (data, slots) in built_pages {
            let (first_slot, last_slot) = (slots[0], slots[slots.len() - 1]);
            bytes += data.len() as u64;
            quota.iter().try_for_each(|quota| quota.check_space(node, bytes))?;
            let payload = self.write_copies(data).await?;
            pin.add(&payload.locations);
            pages.push(NewPage {
                first_slot,
                last_slot,
                document_count: slots.len() as u32,
                payload,
            });
            row_slots.push(slots);
        }
        if pages.is_empty() {
            return Ok(true);
        }
        reach_failpoint(node.member.id, "SearchPages.after_copies").await;
        if self.is_migrating()? {
            return Ok(false);
        }
        let write = PageWrite {
            group: group.clone(),
            created_version: record.created_version,
            removal_count: record.get_search_state().removal_count,
            pages,
            time: node.member.get_aging_time(),
        };
        let command = match keeps_removed_rows {
            true => Command::ReplaceSearchPages { write, row_slots },
            false => Command::StoreSearchPages(write),
        };
        match quota {
            Some(quota) => {
                quota.count_commit(node, shard, (group, bytes), shard.propose(&command)).await
            }
            None => shard.propose(&command).await,
        }
        .map(|_| true)
    }

    /// Returns the next page from `start`, the slots of its documents, and the start of the page after
    /// it. It skips documents that are only in the archive, or too large for a page. The result passes at
    /// least one document without a page, so the caller ends.
    async fn build_page(
        &self,
        rows: &Keyspace,
        record: &GroupRecord,
        start: Slot,
    ) -> Result<(Bytes, Vec<Slot>, Option<Slot>)> {
        let (reader, state) = (self.clone(), (rows.clone(), record.clone()));
        let plan = move || {
            reader.node.member.check_index(plan_stored_page(
                &state.0,
                (&reader.group, &state.1),
                start,
            ))
        };
        let Some(PagePlan { merged_documents: mut slices, documents }) =
            run_step(&self.node, self.flow, plan).await?
        else {
            return Ok(Default::default());
        };
        let first_new_slot = documents[0].slot;
        slices.extend(documents);
        let end = slices.last().map(|slice| slice.slot.get_successor());
        let cold_index = slices.iter().rposition(|slice| is_only_in_archive(&slice.payload));
        slices.drain(..cold_index.map_or(0, |index| index + 1));
        let mut documents = self.fetch_documents(rows, record, slices).await?.unwrap_or_default();
        let format = self.select_page_format();
        let build = move || {
            let (mut data, mut count) =
                PageBuilder::new(&documents, format)?.build_prefix(MAX_PAYLOAD_BYTES);
            let merged_count = documents.partition_point(|(slot, _)| *slot < first_new_slot);
            if merged_count >= count.max(1) {
                documents.drain(..merged_count);
                (data, count) =
                    PageBuilder::new(&documents, format)?.build_prefix(MAX_PAYLOAD_BYTES);
            }
            let next = documents.get(count.max(1)).map(|(slot, _)| *slot);
            Ok((data, documents[..count].iter().map(|(slot, _)| *slot).collect(), next.or(end)))
        };
        run_step(&self.node, self.flow, build).await
    }

    async fn write_copies(&self, data: Bytes) -> Result<NewPayload> {
        let Self { node, shard, group, .. } = self;
        let (id, size, checksum) =
            (node.store.allocate_payload_id(), data.len() as u32, compute_checksum(&data));
        let payload = Payload { id, checksum, data };
        let writes = [SegmentWrite { group: group.clone(), lifetime: Lifetime::Long, payload }];
        let permit = node.store.admission.admit_step(Resource::Bulk, self.flow, size.into()).await;
        let mut copies =
            permit.run_work(node.store.replicate(shard, &writes, get_copy_count(), &[])).await?;
        Ok(NewPayload {
            id,
            size,
            checksum,
            locations: copies.remove(0),
            inline_data: None,
            uncompressed_size: None,
        })
    }
}
