//! Moves the inline payloads of a led shard to segments.
//!
//! The rows are the only state, so the next leader continues after any failure. The copies of a
//! failed write-back are unreferenced, and are reclaimed like those of a failed commit.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Location, Result};
use tiermem_replica::Shard;
use tiermem_shard::{Command, PayloadLocations, Slot, query, scan_inline_payloads};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::SegmentWrite;
use tokio::time::{Instant, timeout_at};

use super::copies::{WriteBack, create_write};
use super::schedule::{POLL_INTERVAL, WriteBackSchedule};
use crate::replicate::{assign_lifetimes, get_copy_count, measure_writes, summarize_errors};
use crate::store::PayloadStore;
use crate::timeouts::compute_transfer_timeout;

const MAX_BATCH_BYTES: usize = 1 << 20;
/// Bounds the time for which applying the locations blocks the event loop.
const MAX_BATCH_LENGTH: usize = 512;
/// A failed write-back may leave unreferenced copies, so it is not repeated at once.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Runs until the leadership ends.
pub async fn run_write_backs(store: Arc<PayloadStore>, shard: Arc<Shard>) {
    let mut writer = Writer { store: &store, shard: &shard, first_slot: Slot::default() };
    let mut schedule = WriteBackSchedule::default();
    let mut is_requested = false;
    loop {
        let next_poll = Instant::now() + POLL_INTERVAL;
        let next_apply = shard.inline.apply_signal.notified();
        let (version, inline_bytes) = writer.observe_shard().unwrap_or_default();
        if schedule.handle_poll(inline_bytes, is_requested, Instant::now().into_std())
            && let Err(error) = writer.write_back_through(version).await
        {
            tracing::debug!(shard = %shard.id, %error, "cannot write the inline payloads back");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        if inline_bytes == 0 {
            next_apply.await;
        }
        is_requested =
            timeout_at(next_poll, shard.inline.write_back_request.notified()).await.is_ok();
    }
}

/// Asks for a write-back of the led `shard` without the usual delay, and waits until the shard has
/// applied any entry. The caller repeats it while its payloads are inline.
pub async fn request_write_back(shard: &Shard) {
    let next_apply = shard.inline.apply_signal.notified();
    shard.inline.write_back_request.notify_one();
    let _ = tokio::time::timeout(POLL_INTERVAL, next_apply).await;
}

struct Writer<'a> {
    store: &'a PayloadStore,
    shard: &'a Shard,
    /// No earlier payload is inline. A scan starts here, past the tombstones of their rows.
    first_slot: Slot,
}

impl Writer<'_> {
    /// Returns the latest version of the shard, and the total size of its inline payloads.
    fn observe_shard(&self) -> Result<(u64, u64)> {
        let (member, rows) = (&self.store.member, self.shard.take_snapshot().rows);
        let version = member.check_index(query::get_shard(&rows))?.counter;
        Ok((version, member.check_index(query::get_shard_extension(&rows))?.inline_bytes))
    }

    async fn write_back_through(&mut self, version: u64) -> Result<()> {
        let (mut slots, mut writes) = self.load_batch(self.first_slot, version)?;
        self.first_slot = slots.first().copied().unwrap_or(Slot { version, ordinal: 0 });
        while let Some(&last) = slots.last() {
            let copies = self.write_copies(&slots, &writes).await?;
            self.commit_locations(slots, writes, copies).await?;
            (slots, writes) =
                self.load_batch(Slot { ordinal: last.ordinal + 1, ..last }, version)?;
        }
        Ok(())
    }

    /// Reads the first inline payloads from the slot `start` through `version`.
    fn load_batch(&self, start: Slot, version: u64) -> Result<(Vec<Slot>, Vec<SegmentWrite>)> {
        let rows = self.shard.take_snapshot().rows;
        let (mut slots, mut writes, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        for payload in scan_inline_payloads(&rows, start).take(MAX_BATCH_LENGTH) {
            let payload = self.store.member.check_index(payload)?;
            if payload.slot.version > version || size_bytes >= MAX_BATCH_BYTES {
                break;
            }
            size_bytes += payload.data.len();
            slots.push(payload.slot);
            writes.push(create_write(payload));
        }
        Ok((slots, writes))
    }

    /// Returns the replies of three holders. No client waits for them, so none is hedged.
    async fn write_copies(
        &self,
        slots: &[Slot],
        writes: &[SegmentWrite],
    ) -> Result<Vec<Vec<Option<Location>>>> {
        let Self { store, shard, .. } = *self;
        let (size_bytes, copy_count) = (measure_writes(writes), get_copy_count());
        let holders = store.sort_holders(store.list_commit_holders(shard), size_bytes);
        let first_holders = &holders[..copy_count.min(holders.len())];
        let warm_holder = store.find_warm_holder(shard);
        let timeout = compute_transfer_timeout(size_bytes, Priority::Foreground);
        let write_copy = |holder| {
            let writes = assign_lifetimes(writes, holder, first_holders, warm_holder);
            let payloads =
                slots.iter().zip(writes).map(|(slot, w)| (*slot, w.payload.id, w.lifetime));
            store.member.call(
                holder,
                WriteBack { shard: shard.id, payloads: payloads.collect() },
                timeout,
            )
        };
        reach_failpoint(store.member.id, "WriteBack.before_copies").await;
        let (mut copies, mut errors, mut untried) = (Vec::new(), Vec::new(), &holders[..]);
        while copies.len() < copy_count {
            let Some(selected) = untried.split_off(..copy_count - copies.len()) else {
                return Err(summarize_errors(shard, errors));
            };
            for result in join_all(selected.iter().copied().map(write_copy)).await {
                result.map_or_else(|error| errors.push(error), |reply| copies.push(reply));
            }
        }
        Ok(copies)
    }

    async fn commit_locations(
        &self,
        slots: Vec<Slot>,
        writes: Vec<SegmentWrite>,
        copies: Vec<Vec<Option<Location>>>,
    ) -> Result<()> {
        let payloads =
            slots.into_iter().zip(writes).enumerate().filter_map(|(index, (slot, write))| {
                let locations =
                    copies.iter().map(|reply| *reply.get(index)?).collect::<Option<_>>()?;
                Some(PayloadLocations { slot, id: write.payload.id, locations })
            });
        let command = Command::LocatePayloads(payloads.collect());
        reach_failpoint(self.store.member.id, "WriteBack.after_copies").await;
        self.shard.propose(&command).await?;
        reach_failpoint(self.store.member.id, "WriteBack.after_apply").await;
        Ok(())
    }
}
