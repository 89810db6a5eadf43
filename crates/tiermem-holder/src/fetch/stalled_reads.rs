//! The steps with which a foreground fetch gets past a stalled holder.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tiermem_proto::GroupKey;
use tiermem_shard::PayloadRecord;
use tiermem_storage::Extent;
use tiermem_storage::scheduler::Priority;
use tokio::sync::SemaphorePermit;

use super::{Completion, Progress, ReadPayloads};
use crate::store::PayloadStore;
use crate::timeouts::compute_transfer_timeout;

impl PayloadStore {
    /// Starts a probe for each holder that has stalled, judging by the requests older than `hedge_delay`.
    pub(super) fn detect_stalls(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
        progress: &[Progress],
        hedge_delay: Duration,
    ) {
        for ((_, payload), Progress { request, result, .. }) in payloads.iter().zip(progress) {
            if let (Some((location, request_time)), Err(_)) = (*request, result)
                && request_time.elapsed() >= hedge_delay
                && let Some(segment) = location.segment()
                && let Some(guard) = self.stalls.record_late_read(segment.node, request_time)
            {
                let PayloadRecord { size, checksum, .. } = **payload;
                let reads =
                    vec![(segment, vec![Extent { offset: location.offset, size, checksum }])];
                let (member, priority) = (self.member.clone(), Priority::Foreground);
                self.member.tasks.spawn(async move {
                    let timeout = compute_transfer_timeout(size.into(), priority);
                    let _ =
                        member.call(segment.node, ReadPayloads { reads, priority }, timeout).await;
                    drop(guard);
                });
            }
        }
    }

    /// Returns the indexes of the payloads that wait for a stalled holder, and whose next copy is requested
    /// now. That needs no budget, because the stalled holder does no work. All payloads of a fetch, which
    /// has `total_bytes`, share one `archive_permit`.
    pub(super) fn select_stalled_reads<'a>(
        &'a self,
        progress: &[Progress],
        total_bytes: u64,
        archive_permit: &mut Option<SemaphorePermit<'a>>,
    ) -> Vec<usize> {
        let is_replaced = |index: &usize| {
            let (holder, next) =
                (progress[*index].get_awaited_holder(), progress[*index].untried.last());
            let Some((holder, next)) = holder.zip(next) else { return false };
            if let Some(next_holder) = next.holder() {
                return self.stalls.is_stalled(holder) && !self.stalls.is_stalled(next_holder);
            }
            let is_due = self.stalls.is_slower_than_archive(holder)
                && next.pack().is_some_and(|pack| self.packs.accepts_hedge(pack));
            if is_due && archive_permit.is_none() {
                *archive_permit = self.stalls.try_reserve_archive_read(total_bytes);
            }
            is_due && archive_permit.is_some()
        };
        (0..progress.len()).filter(is_replaced).collect()
    }

    /// Searches further copies of the payloads whose only known copy is on a stalled holder. An attached
    /// payload has such copies until the index has its locations.
    pub(super) fn search_past_stalls<'a>(
        &'a self,
        payloads: &[(&'a GroupKey, &PayloadRecord)],
        progress: &[Progress],
    ) -> Option<BoxFuture<'a, Completion>> {
        let indexes = Vec::from_iter((0..payloads.len()).filter(|&index| {
            let holder = progress[index].get_awaited_holder();
            payloads[index].1.locations.len() == 1
                && holder.is_some_and(|id| self.stalls.is_stalled(id))
        }));
        let ids = Vec::from_iter(indexes.iter().map(|&i| (payloads[i].0, payloads[i].1.id)));
        (!ids.is_empty()).then(|| {
            self.find_unstalled_copies(ids)
                .map(|copies| Completion::Search(indexes, copies))
                .boxed()
        })
    }
}
