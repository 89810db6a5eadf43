//! Commits the locations of the attached and inline payloads of a led shard.
//!
//! The rows are the only state, so the next leader continues after any failure. A copy that gets no
//! location is unreferenced, and is reclaimed like those of a failed commit.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Location, NodeId, Result};
use tiermem_replica::{Shard, select_lifetime};
use tiermem_shard::{
    Command, PayloadLocations, Slot, UnlocatedPayload, create_lost_location, query,
    scan_unlocated_payloads, select_referenceable_segments,
};
use tiermem_storage::StorageError;
use tiermem_storage::scheduler::Priority;
use tiermem_transport::split_by_size;
use tokio::time::{Instant, timeout_at};

use super::collection::CollectLocations;
use super::schedule::{LocatorSchedule, POLL_INTERVAL};
use super::write_back::WriteBack;
use crate::replicate::{get_copy_count, summarize_errors};
use crate::store::PayloadStore;
use crate::timeouts::compute_transfer_timeout;

/// The payload bytes that one holder copies with one call.
const MAX_WRITE_BACK_BYTES: u64 = 1 << 20;
/// Bounds the inline bytes in memory.
const MAX_BATCH_BYTES: u64 = 4 << 20;
/// Bounds the time for which applying the locations blocks the event loop.
const MAX_BATCH_LENGTH: usize = 512;
/// A failed attempt may leave unreferenced copies, so it is not repeated at once.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Runs until the leadership ends.
pub async fn run_locator(store: Arc<PayloadStore>, shard: Arc<Shard>) {
    let mut locator = Locator { store: &store, shard: &shard, first_slot: Slot::default() };
    let (state, mut schedule) = (&shard.attachments, LocatorSchedule::default());
    // The failure that has ended the previous term may have destroyed copies.
    let mut is_requested = true;
    loop {
        let next_poll = Instant::now() + POLL_INTERVAL;
        let next_apply = state.apply_signal.notified();
        let (version, unlocated_bytes) = locator.observe_shard().unwrap_or_default();
        let is_urgent = is_requested
            || !shard.get_membership().outgoing_voters.is_empty()
            || store.member.get_map().split_requests.contains_key(&shard.id);
        let mut result = Ok(());
        if schedule.handle_poll(unlocated_bytes, is_urgent, Instant::now().into_std()) {
            result = locator.locate_through(version).await;
        }
        state.is_locating_stalled.store(result.is_err(), Ordering::Relaxed);
        if let Err(error) = result {
            tracing::debug!(shard = %shard.id, %error, "cannot commit the locations of payloads");
            tokio::time::sleep(RETRY_DELAY).await;
            is_requested = true;
            continue;
        }
        if unlocated_bytes == 0 {
            next_apply.await;
        }
        is_requested = timeout_at(next_poll, state.location_request.notified()).await.is_ok();
    }
}

/// Asks for the locations of the led `shard` without the usual delay, and waits until the shard has
/// applied any entry. The caller repeats it while its payloads have none.
pub async fn request_locations(shard: &Shard) {
    let next_apply = shard.attachments.apply_signal.notified();
    shard.attachments.location_request.notify_one();
    let _ = tokio::time::timeout(POLL_INTERVAL, next_apply).await;
}

/// A payload, and the copies of it that the shard would accept.
struct Candidate {
    payload: UnlocatedPayload,
    locations: Vec<Location>,
}

impl Candidate {
    fn is_complete(&self) -> bool {
        self.locations.len() >= get_copy_count()
    }

    fn needs_copy_on(&self, node: NodeId) -> bool {
        !self.is_complete() && self.locations.iter().all(|copy| copy.holder() != Some(node))
    }
}

struct Locator<'a> {
    store: &'a PayloadStore,
    shard: &'a Shard,
    /// No earlier payload is unlocated. A scan starts here, past the tombstones of their rows.
    first_slot: Slot,
}

impl Locator<'_> {
    /// Returns the latest version of the shard, and the total size of its unlocated payloads.
    fn observe_shard(&self) -> Result<(u64, u64)> {
        let (member, rows) = (&self.store.member, self.shard.take_snapshot().rows);
        let version = member.check_index(query::get_shard(&rows))?.counter;
        Ok((version, member.check_index(query::get_shard_extension(&rows))?.unlocated_bytes))
    }

    async fn locate_through(&mut self, version: u64) -> Result<()> {
        let node = self.store.member.id;
        let mut batch = self.load_batch(self.first_slot, version)?;
        self.first_slot = batch.first().map_or(Slot { version, ordinal: 0 }, |c| c.payload.slot);
        while let Some(last) = batch.last().map(|candidate| candidate.payload.slot) {
            reach_failpoint(node, "WriteBack.before_copies").await;
            self.collect_copies(&mut batch).await?;
            let errors = self.write_missing_copies(&mut batch).await?;
            self.mark_lost_copies(&mut batch).await;
            reach_failpoint(node, "WriteBack.after_copies").await;
            let is_complete = batch.iter().all(Candidate::is_complete);
            self.commit_locations(batch).await?;
            reach_failpoint(node, "WriteBack.after_apply").await;
            if !is_complete {
                return Err(summarize_errors(self.shard, errors));
            }
            batch = self.load_batch(Slot { ordinal: last.ordinal + 1, ..last }, version)?;
        }
        Ok(())
    }

    /// Reads the first unlocated payloads from the slot `start` through `version`.
    fn load_batch(&self, start: Slot, version: u64) -> Result<Vec<Candidate>> {
        let rows = self.shard.take_snapshot().rows;
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        for payload in scan_unlocated_payloads(&rows, start).take(MAX_BATCH_LENGTH) {
            let payload = self.store.member.check_index(payload)?;
            if payload.slot.version > version || size_bytes >= MAX_BATCH_BYTES {
                break;
            }
            size_bytes += u64::from(payload.record.size);
            batch.push(Candidate { payload, locations: Vec::new() });
        }
        Ok(batch)
    }

    /// Adds the copies that the replicas have written with the entries. Usually there are three.
    async fn collect_copies(&self, batch: &mut [Candidate]) -> Result<()> {
        let Self { store, shard, .. } = *self;
        // A build of cluster version 5 does not serve the call.
        if batch.iter().all(|candidate| candidate.payload.inline_data.is_some()) {
            return Ok(());
        }
        let ids = Vec::from_iter(batch.iter().map(|candidate| candidate.payload.record.id));
        let mut holders = store.list_commit_holders(shard);
        holders.retain(|holder| store.member.get_peer_health(*holder).is_responsive);
        let call = CollectLocations { shard: shard.id, ids };
        let timeout = compute_transfer_timeout(MAX_WRITE_BACK_BYTES, Priority::Foreground);
        let (mut replies, mut received) = (FuturesUnordered::new(), Vec::new());
        let mut awaits_own_reply = holders.contains(&store.member.id);
        for holder in holders {
            replies.push(
                store.member.call(holder, call.clone(), timeout).map(move |reply| (holder, reply)),
            );
        }
        while !batch.iter().all(Candidate::is_complete)
            && let Some((holder, reply)) = replies.next().await
        {
            received.push(reply.unwrap_or_default());
            // After a hedge, the three selected copies must include that of the leader, for its reads.
            awaits_own_reply &= holder != store.member.id;
            while !awaits_own_reply && let Some(locations) = received.pop() {
                self.add_locations(batch.iter_mut(), locations)?;
            }
        }
        Ok(())
    }

    /// Gives each of `candidates` its element of `locations`, if the shard accepts that.
    fn add_locations<'c>(
        &self,
        candidates: impl IntoIterator<Item = &'c mut Candidate>,
        locations: Vec<Option<Location>>,
    ) -> Result<()> {
        let snapshot = self.shard.take_snapshot();
        let segments = locations.iter().flatten().filter_map(Location::segment).collect();
        let segments =
            select_referenceable_segments(&snapshot.rows, &snapshot.applied.membership, segments);
        let segments = self.store.member.check_index(segments)?;
        let is_accepted = |copy: &Location| copy.segment().is_some_and(|id| segments.contains(&id));
        for (candidate, location) in candidates.into_iter().zip(locations) {
            if !candidate.is_complete() {
                candidate.locations.extend(location.filter(is_accepted));
            }
        }
        Ok(())
    }

    /// Has further holders copy the payloads whose holders have restarted or are absent, and those that
    /// are inline. Drops the payloads that have been deleted. Returns the errors of the holders.
    async fn write_missing_copies(&self, batch: &mut Vec<Candidate>) -> Result<Vec<Error>> {
        let (Self { store, shard, .. }, mut errors) = (self, Vec::new());
        for holder in store.sort_holders(store.list_commit_holders(shard), MAX_WRITE_BACK_BYTES) {
            self.remove_deleted_payloads(batch)?;
            let missing = batch.iter_mut().filter(|c| c.needs_copy_on(holder)).collect();
            for run in split_by_size(missing, MAX_WRITE_BACK_BYTES, |c| c.payload.record.size) {
                let payloads = run.iter().map(|Candidate { payload, .. }| {
                    (payload.slot, payload.record.id, select_lifetime(payload.record.kind))
                });
                let call = WriteBack { shard: shard.id, payloads: payloads.collect() };
                let timeout = compute_transfer_timeout(MAX_WRITE_BACK_BYTES, Priority::Foreground);
                match store.member.call(holder, call, timeout).await {
                    Ok(locations) => self.add_locations(run, locations)?,
                    Err(error) => {
                        errors.push(error);
                        break;
                    }
                }
            }
        }
        self.remove_deleted_payloads(batch).map(|()| errors)
    }

    fn remove_deleted_payloads(&self, batch: &mut Vec<Candidate>) -> Result<()> {
        let rows = self.shard.take_snapshot().rows;
        for candidate in std::mem::take(batch) {
            let UnlocatedPayload { group, slot, .. } = &candidate.payload;
            if candidate.is_complete()
                || self.store.member.check_index(query::get_payload(&rows, group, *slot))?.is_some()
            {
                batch.push(candidate);
            }
        }
        Ok(())
    }

    /// Completes the attached payloads that can never have three copies, as after an accepted loss:
    /// no copy is left, or each surviving member has one. They would block splits and replacements.
    async fn mark_lost_copies(&self, batch: &mut [Candidate]) {
        let survivors = self.store.list_surviving_members(self.shard);
        for candidate in batch {
            let UnlocatedPayload { group, record, inline_data, .. } = &candidate.payload;
            if candidate.is_complete() || inline_data.is_some() {
                continue;
            }
            let is_lost = candidate.locations.is_empty() && {
                let results = self.store.fetch_payloads(&[(group, record)], Priority::Repair).await;
                matches!(results[..], [Err(StorageError::NotFound(_))])
            };
            if is_lost || !survivors.iter().any(|node| candidate.needs_copy_on(*node)) {
                for node in self.shard.get_membership().members.keys() {
                    if candidate.needs_copy_on(*node) {
                        candidate.locations.push(create_lost_location(*node));
                    }
                }
            }
        }
    }

    async fn commit_locations(&self, batch: Vec<Candidate>) -> Result<()> {
        let complete = batch.into_iter().filter(Candidate::is_complete);
        let payloads = Vec::from_iter(complete.map(|Candidate { payload, locations }| {
            PayloadLocations { slot: payload.slot, id: payload.record.id, locations }
        }));
        for chunk in payloads.chunks(tiermem_storage::read_switch!("X_LOCATE", 512)) {
            self.shard.propose(&Command::LocatePayloads(chunk.to_vec())).await?;
        }
        Ok(())
    }
}
