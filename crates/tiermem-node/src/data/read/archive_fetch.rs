//! Fetches the payloads of a read that are only in the archive. Invariants:
//! - A fetch is admitted as a whole, so a saturated archive completes some reads instead of
//!   starting all of them.
//! - A fetch that waits for its admission ends with its last reader. Once a touching fetch has been
//!   admitted, it runs until its payloads are in DRAM and their promotion is queued, so a retry
//!   finds them.
//! - Readers of the same slices share one fetch and one position in the queue.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tiermem_admission::{Resource, Stage, begin_stage};
use tiermem_proto::{PayloadId, Result};
use tiermem_shard::query::{self, Slice};
use tiermem_shard::{GroupRecord, Slot};

use super::Reader;
use super::bulk::{Parts, PlanSource};
use super::inline_source::InlineSource;

/// With this cost, small fetches reach the capacity for bytes and that for requests together.
pub(super) const MIN_FETCH_COST: u64 = 512 << 10;

type Fetch = BoxFuture<'static, Result<Parts>>;
/// Whether the read is a touch, and the payload and the byte range of each slice.
type FetchKey = (bool, Arc<[(PayloadId, u32, u32)]>);

/// The fetches of one node that wait or run.
#[derive(Clone, Default)]
pub(crate) struct ArchiveFetches(Arc<Mutex<BTreeMap<FetchKey, WeakShared<Fetch>>>>);

/// Removes a fetch from the table when the fetch ends or is dropped.
struct FetchGuard(ArchiveFetches, FetchKey);

impl Drop for FetchGuard {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl FetchGuard {
    fn get_fetch(&self) -> Option<Shared<Fetch>> {
        self.0.0.lock().get(&self.1)?.upgrade()
    }
}

impl ArchiveFetches {
    fn join_or_start(
        &self,
        key: FetchKey,
        start: impl FnOnce(FetchGuard) -> Fetch,
    ) -> Shared<Fetch> {
        let mut fetches = self.0.lock();
        fetches.get(&key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let fetch = start(FetchGuard(self.clone(), key.clone())).shared();
            fetches.insert(key, fetch.downgrade().expect("the fetch has not been polled"));
            fetch
        })
    }
}

impl Reader {
    /// As [`Reader::fetch`], for slices that were only in the archive when the read was planned.
    pub(super) async fn fetch_archived_slices(
        &self,
        mut slices: Vec<Slice>,
        source: &PlanSource,
    ) -> Result<Parts> {
        let record = &source.record;
        let missing_bytes = self.update_locations(&mut slices, record)?;
        if missing_bytes == 0 {
            return self.fetch_local_slices(slices, source).await;
        }
        let ranges =
            slices.iter().map(|slice| (slice.payload.id, slice.range.start, slice.range.end));
        let key = (self.touch_time.is_some(), ranges.collect());
        let start = |guard| {
            self.clone()
                .run_fetch(slices, missing_bytes, record.clone(), source.stale_slots.clone(), guard)
                .boxed()
        };
        // Another task may run the shared fetch.
        let _timer = begin_stage(Stage::Archive);
        self.node.archive_fetches.join_or_start(key, start).await
    }

    async fn run_fetch(
        self,
        mut slices: Vec<Slice>,
        missing_bytes: u64,
        record: GroupRecord,
        stale_slots: Vec<Slot>,
        guard: FetchGuard,
    ) -> Result<Parts> {
        let cost = missing_bytes.max(MIN_FETCH_COST);
        let _permit =
            self.node.store.admission.admit(Resource::ArchiveReads, self.flow, cost).await?;
        if let (Some(_), Some(fetch)) = (self.touch_time, guard.get_fetch()) {
            self.node.member.tasks.spawn_subtask(fetch.map(drop));
        }
        self.update_locations(&mut slices, &record)?;
        let inline_source = InlineSource::new(&self.shard.take_snapshot().rows, &slices);
        let parts = self.fetch(slices, &inline_source).await?;
        Ok(parts.inspect(|_| self.record_touch(&record, &stale_slots)))
    }

    /// Adds the copies that a promotion has made since the read was planned. Returns the logical
    /// bytes that must still come from the archive.
    fn update_locations(&self, slices: &mut [Slice], record: &GroupRecord) -> Result<u64> {
        let Self { node, shard, group, .. } = self;
        let ids: Vec<_> = slices.iter().map(|slice| slice.payload.id).collect();
        let cached = node.store.dram.get(group, &ids, None);
        let (rows, mut missing_bytes) = (shard.take_snapshot().rows, 0);
        let has_changed =
            node.member.check_index(query::get_group(&rows, group))?.as_ref() != Some(record);
        for (slice, _) in slices.iter_mut().zip(cached).filter(|(_, data)| data.is_none()) {
            if has_changed
                && let Some(current) =
                    node.member.check_index(query::get_payload(&rows, group, slice.slot))?
                && current.id == slice.payload.id
            {
                slice.payload = current;
            }
            if super::is_only_in_archive(&slice.payload) {
                missing_bytes += u64::from(slice.payload.get_logical_size());
            }
        }
        Ok(missing_bytes)
    }
}
