//! Fetches the data of large reads in steps, between which small calls run.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::{BULK_STEP_BYTES, Permit, Resource};
use tiermem_holder::{Pin, is_only_in_archive};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, PayloadId, Result};
use tiermem_shard::query::Slice;
use tiermem_shard::{GroupRecord, Slot};
use tiermem_transport::split_by_size;

use super::inline_source::InlineSource;
use super::permits::ReadPermits;
use super::{
    DataStream, Reader, WINDOW_BYTES, create_overwritten_error, measure_payloads, measure_slices,
    merge_small_parts, split_windows,
};
use crate::data::subtask::Subtask;

/// Looking a payload up takes about as long as copying this many bytes.
const MIN_PAYLOAD_COST: u32 = 4 << 10;
/// All steps of a window queue together, so that the window takes one round of the queue.
const STEPS_IN_FLIGHT: usize = (WINDOW_BYTES / BULK_STEP_BYTES) as usize;
const WINDOWS_IN_FLIGHT: usize = 3;
/// The window of a stream from the archive that has no buffer. A smaller one would take more GETs.
const MIN_ARCHIVE_WINDOW_BYTES: u64 = 4 << 20;

/// The bytes of some slices, or `None` if their version has been collected.
pub(super) type Parts = Option<Vec<Bytes>>;

/// What the fetches of one plan need beside its slices.
pub(super) struct PlanSource {
    pub record: GroupRecord,
    /// The payloads of the plan whose read the touch persists.
    pub stale_slots: Vec<Slot>,
    pub inline_source: InlineSource,
}

fn compute_slice_cost(slice: &Slice) -> u32 {
    let min_cost = if is_only_in_archive(&slice.payload) { 0 } else { MIN_PAYLOAD_COST };
    slice.payload.get_logical_size().max(min_cost)
}

pub(super) fn compute_cost(slices: &[Slice]) -> u64 {
    slices.iter().map(|slice| u64::from(compute_slice_cost(slice))).sum()
}

impl Reader {
    /// Waits until this read may run one step of bulk work.
    pub(super) async fn admit_step(&self, cost: u64) -> Permit {
        self.node.store.admission.admit_step(Resource::Bulk, self.flow, cost).await
    }

    /// Fetches the data of a response that is sent as one message.
    pub(super) async fn fetch_inline(
        &self,
        slices: Vec<Slice>,
        source: &PlanSource,
        permits: &mut ReadPermits<'_>,
    ) -> Result<Parts> {
        let max_bytes = measure_slices(&slices) + WINDOW_BYTES;
        // The admission of a fetch from the archive bounds its memory. A reservation here would let
        // the reads that wait for a slow archive keep out those of local data.
        match measure_payloads(slices.iter().filter(|slice| !is_only_in_archive(&slice.payload))) {
            0 => permits.release_call(),
            bytes => {
                permits.reserve_memory(permits.get_reserved_bytes() + bytes.min(max_bytes)).await?
            }
        }
        let payload_bytes = measure_payloads(&slices);
        let is_local = !slices.iter().any(|slice| is_only_in_archive(&slice.payload));
        let fetch = std::pin::pin!(async {
            match payload_bytes <= max_bytes {
                true => self.fetch_in_steps(slices, source).await,
                false => self.fetch_sparse_slices(slices, source).await,
            }
        });
        match is_local {
            true => permits.run_local_fetch(payload_bytes.min(max_bytes), fetch).await,
            false => fetch.await,
        }
    }

    /// As [`Reader::fetch`], for slices that are much smaller than their payloads. It fetches each
    /// payload once, and holds one window of payloads at a time.
    async fn fetch_sparse_slices(&self, slices: Vec<Slice>, source: &PlanSource) -> Result<Parts> {
        let mut parts = vec![Bytes::new(); slices.len()];
        let (mut payloads, mut selections) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (index, slice) in slices.into_iter().enumerate() {
            let ranges = selections.entry(slice.payload.id).or_default();
            ranges.push((index, slice.range.clone()));
            if ranges.len() == 1 {
                payloads.push(slice);
            }
        }
        for Slice { payload, range: covered, .. } in &mut payloads {
            for (_, range) in &selections[&payload.id] {
                *covered = covered.start.min(range.start)..covered.end.max(range.end);
            }
        }
        for window in split_windows(payloads, WINDOW_BYTES) {
            let starts: Vec<(PayloadId, u32)> =
                window.iter().map(|slice| (slice.payload.id, slice.range.start)).collect();
            let Some(values) = self.fetch_in_steps(window, source).await? else { return Ok(None) };
            for ((id, start), data) in starts.iter().zip(values) {
                for (index, range) in &selections[id] {
                    parts[*index] = Bytes::copy_from_slice(
                        &data[(range.start - start) as usize..][..range.len()],
                    );
                }
            }
        }
        Ok(Some(parts))
    }

    /// As [`Reader::fetch`], for slices that are large or only in the archive.
    pub(super) async fn fetch_in_steps(
        &self,
        slices: Vec<Slice>,
        source: &PlanSource,
    ) -> Result<Parts> {
        let is_archived = |slice: &Slice| is_only_in_archive(&slice.payload);
        let sources: Vec<bool> = slices.iter().map(is_archived).collect();
        if !sources.contains(&true) {
            return self.fetch_local_slices(slices, source).await;
        }
        let (archived, local) = slices.into_iter().partition(is_archived);
        let (archived, local) = futures::try_join!(
            self.fetch_archived_slices(archived, source),
            self.fetch_local_slices(local, source)
        )?;
        let Some(parts) = local.zip(archived) else { return Ok(None) };
        let mut parts = <[_; 2]>::from(parts).map(Vec::into_iter);
        Ok(sources.into_iter().map(|is_archived| parts[usize::from(is_archived)].next()).collect())
    }

    pub(super) async fn fetch_local_slices(
        &self,
        slices: Vec<Slice>,
        source: &PlanSource,
    ) -> Result<Parts> {
        let mut parts = Vec::with_capacity(slices.len());
        let run_step = |slices: Vec<Slice>| async move {
            let permit = self.admit_step(compute_cost(&slices)).await;
            // A step that finds its payloads in DRAM would otherwise not let another task run.
            tokio::task::yield_now().await;
            permit.run_work(self.fetch(slices, &source.inline_source)).await
        };
        let steps = stream::iter(split_by_size(slices, BULK_STEP_BYTES, compute_slice_cost));
        let mut results = steps.map(run_step).buffered(STEPS_IN_FLIGHT);
        while let Some(step_parts) = results.try_next().await? {
            let Some(step_parts) = step_parts else { return Ok(None) };
            parts.extend(step_parts);
        }
        Ok(Some(parts))
    }

    /// Streams `slices`, and holds `plan_permit` until the stream ends.
    pub(super) fn stream(
        self,
        slices: Vec<Slice>,
        source: PlanSource,
        plan_permit: Option<Permit>,
    ) -> DataStream {
        let windows = WindowReader {
            _pin: Pin::new(
                &self.node.store,
                slices.iter().flat_map(|slice| &slice.payload.locations),
            ),
            _plan_permit: plan_permit,
            source: Arc::new((self, source)),
            pending: split_by_size(slices, WINDOW_BYTES, compute_slice_cost).into(),
            running: VecDeque::new(),
            has_touched: false,
        };
        let windows = stream::try_unfold(windows, |mut windows| async {
            let Some((parts, buffer)) = windows.read_window().await? else { return Ok(None) };
            let parts = stream::iter(merge_small_parts(parts)).map(move |part| {
                let _held_until_the_last_part = &buffer;
                Ok(part)
            });
            Ok::<_, Error>(Some((parts, windows)))
        });
        windows.try_flatten().boxed()
    }
}

/// Reads ahead of a stream while the node has buffers for that, and otherwise fetches one step at a time.
struct WindowReader {
    source: Arc<(Reader, PlanSource)>,
    pending: VecDeque<Vec<Slice>>,
    running: VecDeque<(Subtask<Result<Parts>>, Option<Permit>)>,
    has_touched: bool,
    _pin: Pin,
    _plan_permit: Option<Permit>,
}

impl WindowReader {
    /// Returns the data of the next window with its buffer, or `None` after the last window.
    async fn read_window(&mut self) -> Result<Option<(Vec<Bytes>, Option<Permit>)>> {
        while self.running.len() < WINDOWS_IN_FLIGHT && self.start_window().is_some() {}
        let Some((fetch, buffer)) = self.running.pop_front() else { return Ok(None) };
        let mut parts = fetch.join().await??.ok_or_else(create_overwritten_error)?;
        if is_planted(Bug::ReorderedDownload) {
            parts.reverse();
        }
        if !std::mem::replace(&mut self.has_touched, true) {
            self.source.0.record_touch(&self.source.1.record, &self.source.1.stale_slots);
        }
        Ok(Some((parts, buffer)))
    }

    /// Returns `None` if no window can start now.
    fn start_window(&mut self) -> Option<()> {
        let (Reader { node, flow, .. }, _) = &*self.source;
        let cost = compute_cost(self.pending.front()?);
        let buffer = node.store.admission.try_admit_buffer(*flow, cost);
        let mut window =
            self.pending.pop_front_if(|_| buffer.is_some() || self.running.is_empty())?;
        if buffer.is_none() {
            let is_archived = is_only_in_archive(&window[0].payload);
            let bytes = if is_archived { MIN_ARCHIVE_WINDOW_BYTES } else { BULK_STEP_BYTES };
            let mut runs = split_by_size(window, bytes, compute_slice_cost).into_iter();
            window = runs.next()?;
            if runs.len() > 0 {
                self.pending.push_front(runs.flatten().collect());
            }
        }
        let source = self.source.clone();
        let fetch = async move { source.0.fetch_in_steps(window, &source.1).await };
        self.running.push_back((Subtask::spawn(&node.member.tasks, fetch), buffer));
        Some(())
    }
}
