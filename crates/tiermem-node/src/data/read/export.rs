//! Streams a whole group from one snapshot of the index. It is not a touch.
//!
//! Invariants:
//! - All pages describe the same version, whatever is committed while the stream runs.
//! - A page fits into one commit, and has more than [`PAGE_BYTES`] only for one value or record.
//! - Memory does not grow with the group: pages are planned as the receiver takes them.
//! - An erasure waits for the snapshot only until the remaining pages are in a [`Spool`].

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tiermem_admission::{BULK_STEP_BYTES, FlowId, Resource};
use tiermem_holder::{ExportLease, Pin, wait_for_index_purge};
use tiermem_migration::create_absent_group_error;
use tiermem_proto::api::export_part::Part;
use tiermem_proto::api::trace_read::Start;
use tiermem_proto::{Error, GroupKey, Kind, Result, api, limits};
use tiermem_replica::ShardSnapshot;
use tiermem_shard::query::{self, ReadPlan, Slice};
use tiermem_shard::{GroupRecord, OverrideAddress, Slot};
use tokio::sync::Mutex;

use super::bulk::PlanSource;
use super::export_spool::{Spool, Step};
use super::inline_source::InlineSource;
use super::{Reader, create_overwritten_error, merge_small_parts, split_windows};
use crate::data::overrides::convert_overrides;
use crate::data::relay::spawn_relay;
use crate::data::subtask::Subtask;
use crate::node::Node;

/// The version of the export format that added `ExportEntry.search_field_size`.
const SEARCH_FORMAT_VERSION: u32 = 3;
/// The version of the export format that added `ExportEntry.write_time_correction_us`.
const TIME_CORRECTION_FORMAT_VERSION: u32 = 4;
/// The version of the export format that added `ExportEntry.ttl_us`.
const TTL_FORMAT_VERSION: u32 = 5;
const PAGE_BYTES: u64 = 8 << 20;
const PAGE_ENTRY_COUNT: usize = 1000;
/// With the most metadata keys for each object, a listing still fits into one step of a read.
const MAX_LISTING_ENTRY_COUNT: usize = 100;
/// The size of the metadata is unknown before the first listing.
const FIRST_LISTING_ENTRY_COUNT: u32 = 16;
const PAGE_RECORD_COUNT: u64 = 8000;
/// A page is encoded without yielding, and each metadata key takes allocations.
const PAGE_METADATA_KEY_COUNT: usize = 100_000;
/// The metadata keys that are listed or planned without yielding. If all workers plan whole pages,
/// the node answers no probe, and the client takes it for dead.
const YIELD_METADATA_KEY_COUNT: usize = 4000;
const WINDOW_BYTES: u64 = 4 << 20;
const STEPS_IN_FLIGHT: usize = 4;
/// Planning one entry takes about as long as sending this many bytes.
const ENTRY_COST: u64 = 4 << 10;
/// The payload rows that are read without yielding to other tasks.
const PIN_BATCH_LENGTH: usize = 1000;

/// The parts of `Memory.ExportGroup`.
pub type ExportStream = BoxStream<'static, Result<Part>>;

/// Where the remaining pages of an export are.
enum PageSource {
    Snapshot(Box<Pager>),
    Spool(Spool),
}

impl PageSource {
    /// Returns the steps of the next page, or `None` after the last.
    async fn take_page(&mut self) -> Result<Option<Vec<Step>>> {
        match self {
            Self::Snapshot(pager) if pager.is_finished => Ok(None),
            Self::Snapshot(pager) => {
                let entry_count = pager.record.object_count.min(PAGE_ENTRY_COUNT as u64);
                let _permit = pager.reader.admit_step(entry_count * ENTRY_COST).await;
                pager.plan_page().await.map(Some)
            }
            Self::Spool(spool) => spool.read_page().await,
        }
    }

    /// Moves the remaining pages to a file in the data directory of `node`, and drops the snapshot.
    async fn spool_pages(&mut self, node: &Node) -> Result<()> {
        let quarantine_path = node.member.environment.quarantine_path.as_deref();
        let directory =
            quarantine_path.and_then(Path::parent).map_or_else(std::env::temp_dir, Path::to_owned);
        let mut spool = Spool::create(directory).await?;
        while let Some(steps) = self.take_page().await? {
            spool.write_page(steps).await?;
        }
        spool.rewind().await?;
        *self = Self::Spool(spool);
        Ok(())
    }
}

/// Divides one version of a group into pages.
struct Pager {
    reader: Arc<Reader>,
    snapshot: ShardSnapshot,
    /// The local copies of the payloads that have no location in `snapshot`.
    attached_copies: tiermem_replica::AttachedCopies,
    record: GroupRecord,
    /// Listed objects that no page has completed.
    pending: VecDeque<api::Object>,
    /// The exported records of the first pending object, if that is a trace.
    exported_record_count: u64,
    /// The cursor of the next listing; `None` after the last.
    cursor: Option<String>,
    /// The limit of the next listing.
    listing_entry_count: u32,
    is_finished: bool,
    /// As in the request.
    format_version: u32,
}

pub(crate) async fn export_group(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ExportGroupRequest,
) -> Result<ExportStream> {
    limits::validate_group(&request.namespace, &request.group)?;
    let group = GroupKey::new(tenant, &request.namespace, &request.group);
    let shard = node.replicas.find_led_shard(&group)?;
    let flow = FlowId::of_tenant(tenant).to_stream_flow();
    node.store.admission.check_delay(Resource::Bulk, flow)?;
    let mut permit =
        node.store.admission.admit(Resource::CallMemory, flow, BULK_STEP_BYTES).await?;
    let lease = ExportLease::acquire(&node.store, group.clone());
    let snapshot = shard.take_owning_snapshot(group.as_bytes()).await?;
    let record = node.member.check_index(query::get_group(&snapshot.rows, &group))?;
    let record = record.ok_or_else(|| create_absent_group_error(&group))?;
    permit.grow(record.logical_bytes.min(STEPS_IN_FLIGHT as u64 * WINDOW_BYTES));
    let last_access_time =
        node.migrator.get_leadership(&shard)?.get_last_access_time(&group, &record);
    // No access is later than the upper bound, so the subtraction of `idle_time` loses nothing.
    let now_us = node.member.clock.estimate_bounds()?.latest_us;
    let idle_time = node.member.get_map().clock.convert(now_us).duration_since(last_access_time);
    let header = api::ExportHeader {
        namespace: request.namespace.clone(),
        group: request.group.clone(),
        version: record.version,
        last_access_time_us: now_us.saturating_sub(idle_time.as_micros() as u64),
        overrides: Some(convert_overrides(record.overrides.own)),
    };
    let reader = Arc::new(Reader { node: node.clone(), shard, group, touch_time: None, flow });
    let pager = Pager {
        reader: reader.clone(),
        snapshot,
        attached_copies: reader.shard.attachments.copies.lock().clone(),
        record,
        pending: VecDeque::new(),
        exported_record_count: 0,
        cursor: Some(String::new()),
        listing_entry_count: FIRST_LISTING_ENTRY_COUNT,
        is_finished: false,
        format_version: request.format_version,
    };
    let is_large = pager.record.logical_bytes > WINDOW_BYTES
        || pager.record.object_count > PAGE_ENTRY_COUNT as u64
        || pager.record.estimate_max_record_count() > PAGE_RECORD_COUNT;
    let pin = if is_large { Some(pager.pin_files().await?) } else { None };
    let state = Arc::new((reader, pager.record.clone(), pin, permit));
    let run_step = move |step| {
        let state = state.clone();
        async move {
            let parts = match step {
                Step::Describe(page) => vec![Part::Page(page)],
                Step::Fetch(slices, inline_payloads) => {
                    let source = PlanSource {
                        record: state.1.clone(),
                        stale_slots: Vec::new(),
                        inline_source: InlineSource::Copies(inline_payloads),
                    };
                    let tasks = state.0.node.member.tasks.clone();
                    let fetch = async move { state.0.fetch_in_steps(slices, &source).await };
                    let data = Subtask::spawn(&tasks, fetch).join().await??;
                    let data = data.ok_or_else(create_overwritten_error)?;
                    merge_small_parts(data).into_iter().map(Part::Data).collect()
                }
            };
            Ok::<_, Error>(stream::iter(parts).map(Ok))
        }
    };
    let (source, tasks) =
        (Arc::new(Mutex::new(PageSource::Snapshot(pager.into()))), node.member.tasks.clone());
    let steps = stream::try_unfold(source.clone(), move |source| {
        let take_page = async move {
            let steps = source.lock().await.take_page().await?;
            Result::<_>::Ok(steps.map(|steps| (stream::iter(steps).map(Ok), source)))
        };
        // A task releases the lock even if the stream is not polled.
        let subtask = Subtask::spawn(&tasks, take_page);
        async { subtask.join().await? }
    });
    let parts = steps.try_flatten().map_ok(run_step).try_buffered(STEPS_IN_FLIGHT).try_flatten();
    let spooling_node = node.clone();
    let cancellation = async move {
        let release_snapshot = async {
            wait_for_index_purge(&spooling_node.store).await;
            source.lock().await.spool_pages(&spooling_node).await
        };
        tokio::select! {
            biased;
            () = lease.wait_for_expiry() => Error::unavailable(
                "the export has delayed the erasure of deleted data of its group for an eighth of \
                 erasure.deadline; repeat it, read it faster, or raise that deadline",
            ),
            Err(error) = release_snapshot => error,
        }
    };
    Ok(spawn_relay(
        &node.member.tasks,
        stream::iter([Ok(Part::Header(header))]).chain(parts).boxed(),
        // An export holds a snapshot or a file, so it has the shortest timeout.
        |_| 0,
        cancellation,
    ))
}

impl Pager {
    /// Holds the files of all pages, so that a writer or a merge does not make a slow export fail.
    async fn pin_files(&self) -> Result<Pin> {
        let Reader { node, group, .. } = &*self.reader;
        let pin = Pin::new(&node.store, []);
        let mut start = Slot { version: self.record.created_version, ordinal: 0 };
        loop {
            let rows = query::list_payloads(&self.snapshot.rows, group, start, PIN_BATCH_LENGTH);
            let mut rows = node.member.check_index(rows)?;
            rows.iter_mut().for_each(|(_, payload)| self.attached_copies.add_location(payload));
            pin.add(rows.iter().flat_map(|(_, payload)| &payload.locations));
            let Some((slot, _)) = rows.get(PIN_BATCH_LENGTH - 1) else { return Ok(pin) };
            start = *slot;
            tokio::task::yield_now().await;
        }
    }

    fn plan_read(&self, request: api::ReadRequest) -> Result<ReadPlan> {
        let Reader { node, group, .. } = &*self.reader;
        node.member.check_index(tiermem_storage::catch_violation(|| {
            query::plan_read(&self.snapshot.rows, group, &request)
        }))?
    }

    /// Refills `pending` if it is empty, unless the listing has ended.
    fn list_objects(&mut self) -> Result<()> {
        let Some(cursor) = self.cursor.take_if(|_| self.pending.is_empty()) else { return Ok(()) };
        let ranges = vec![api::RangeRead {
            cursor,
            limit: self.listing_entry_count,
            metadata_only: true,
            ..Default::default()
        }];
        let mut plan = self.plan_read(api::ReadRequest { ranges, ..Default::default() })?;
        let api::RangeResult { objects, next_cursor } = plan.response.ranges.remove(0);
        let max_key_count = objects.iter().map(|object| object.metadata.len()).fold(1, usize::max);
        self.listing_entry_count =
            (YIELD_METADATA_KEY_COUNT / max_key_count).clamp(1, MAX_LISTING_ENTRY_COUNT) as u32;
        self.pending = objects.into();
        self.cursor = Some(next_cursor).filter(|cursor| !cursor.is_empty());
        Ok(())
    }

    /// Returns the steps of the next page.
    async fn plan_page(&mut self) -> Result<Vec<Step>> {
        let (mut entries, mut slices) = (Vec::new(), Vec::new());
        let (mut free_bytes, mut free_record_count) = (PAGE_BYTES, PAGE_RECORD_COUNT);
        let (mut free_key_count, mut unyielded_key_count) = (PAGE_METADATA_KEY_COUNT, 0);
        self.list_objects()?;
        while let Some(object) = self.pending.front()
            && entries.len() < PAGE_ENTRY_COUNT
            && free_record_count > 0
            && object.metadata.len() <= free_key_count
        {
            let (entry, entry_slices) = self.plan_entry(object, free_bytes, free_record_count)?;
            if entry.size > free_bytes && !entries.is_empty() {
                break;
            }
            let is_oversized = entry.size > free_bytes;
            free_bytes = free_bytes.saturating_sub(entry.size);
            free_key_count -= entry.metadata.len();
            unyielded_key_count += entry.metadata.len();
            free_record_count -= entry.record_sizes.len() as u64;
            self.exported_record_count += entry.record_sizes.len() as u64;
            entries.push(entry);
            slices.extend(entry_slices);
            // A commit names a trace once, so its remaining records start the next page.
            if object.trace_start_offset + self.exported_record_count < object.trace_length {
                break;
            }
            self.exported_record_count = 0;
            self.pending.pop_front();
            if unyielded_key_count >= YIELD_METADATA_KEY_COUNT {
                unyielded_key_count = 0;
                tokio::task::yield_now().await;
            }
            self.list_objects()?;
            if is_oversized {
                break;
            }
        }
        self.is_finished = self.pending.is_empty();
        let page = api::ExportPage { entries, is_last: self.is_finished };
        let mut steps = vec![Step::Describe(page)];
        slices.iter_mut().for_each(|slice| self.attached_copies.add_location(&mut slice.payload));
        for window in split_windows(slices, WINDOW_BYTES) {
            let payloads = InlineSource::new(&self.snapshot.rows, &window).copy_payloads(&window);
            steps.push(Step::Fetch(window, self.reader.node.member.check_index(payloads)?));
        }
        Ok(steps)
    }

    /// Selects a whole value, or the next records of a trace: those that fit, but at least one.
    fn plan_entry(
        &self,
        object: &api::Object,
        free_bytes: u64,
        free_record_count: u64,
    ) -> Result<(api::ExportEntry, Vec<Slice>)> {
        let mut entry = api::ExportEntry {
            name: object.name.clone(),
            kind: object.kind,
            metadata: object.metadata.clone(),
            target: self.get_target(&object.name)?,
            size: object.size,
            record_sizes: Vec::new(),
            start_offset: object.trace_start_offset,
            search_field_size: 0,
            write_time_correction_us: 0,
            ttl_us: object.ttl_us,
        };
        if entry.ttl_us != 0 && self.format_version < TTL_FORMAT_VERSION {
            return Err(Error::invalid_argument(format!(
                "object {:?} has a TTL, which the caller would drop; export with the command line \
                 of the release that the nodes run, or set format_version of the request to \
                 {TTL_FORMAT_VERSION} (it is {})",
                object.name, self.format_version
            )));
        }
        if object.kind() != Kind::Trace {
            let value = api::ObjectRead { name: object.name.clone(), ..Default::default() };
            let objects = vec![api::ObjectRead { search_fields: true, ..value.clone() }, value];
            let plan = self.plan_read(api::ReadRequest { objects, ..Default::default() })?;
            entry.search_field_size = plan.response.objects[0].data_length as u32;
            entry.write_time_correction_us = plan.response.objects[0].write_time_correction_us;
            if entry.search_field_size > 0 && self.format_version < SEARCH_FORMAT_VERSION {
                return Err(Error::invalid_argument(format!(
                    "object {:?} has search fields, which the caller would store as a part of its \
                     value; export with the command line of the release that the nodes run, or \
                     set format_version of the request to {SEARCH_FORMAT_VERSION} (it is {})",
                    object.name, self.format_version
                )));
            }
            self.check_write_time(&plan.response.objects[0])?;
            entry.size += u64::from(entry.search_field_size);
            return Ok((entry, plan.slices));
        }
        let record_count = object.trace_length - object.trace_start_offset;
        let offset = object.trace_start_offset + self.exported_record_count;
        let mean_size = object.size.div_ceil(record_count.max(1)).max(1);
        let mut limit = (free_bytes / mean_size).clamp(1, free_record_count);
        loop {
            let (name, start) = (object.name.clone(), Some(Start::Offset(offset)));
            let traces = vec![api::TraceRead { name, start, limit: Some(limit) }];
            let mut plan = self.plan_read(api::ReadRequest { traces, ..Default::default() })?;
            entry.record_sizes = plan.response.traces.remove(0).record_sizes;
            entry.size = 0;
            let mut fitting_count = 0;
            for size in &entry.record_sizes {
                entry.size += u64::from(*size);
                fitting_count += u64::from(entry.size <= free_bytes);
            }
            if entry.size <= free_bytes || limit == 1 {
                return Ok((entry, plan.slices));
            }
            limit = fitting_count.max(1);
        }
    }

    /// Fails if an import would store a wrong write time for the search fields `fields`.
    fn check_write_time(&self, fields: &api::Object) -> Result<()> {
        if fields.has_provisional_write_time {
            return Err(Error::unavailable(format!(
                "object {:?} has a provisional write time, because the clocks of the nodes \
                 disagree; synchronize them, or start the nodes that are down",
                fields.name
            )));
        }
        if fields.write_time_correction_us != 0
            && self.format_version < TIME_CORRECTION_FORMAT_VERSION
        {
            return Err(Error::invalid_argument(format!(
                "object {:?} has a write_time_correction_us, which the caller would ignore; set \
                 format_version of the request to {TIME_CORRECTION_FORMAT_VERSION} (it is {})",
                fields.name, self.format_version
            )));
        }
        Ok(())
    }

    fn get_target(&self, name: &str) -> Result<Option<api::Target>> {
        if self.record.overrides.target_counts.is_empty() {
            return Ok(None);
        }
        let address = OverrideAddress::Object(self.reader.group.clone(), name.to_owned());
        let overrides = query::get_overrides(&self.snapshot.rows, &address);
        let overrides = self.reader.node.member.check_index(overrides)?;
        Ok(overrides.and_then(|overrides| overrides.target).map(Into::into))
    }
}
