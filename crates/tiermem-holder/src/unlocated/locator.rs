//! Commits the locations of the attached and inline payloads of a led shard.
//!
//! The rows are the only state, so the next leader continues after any failure. A copy that gets no
//! location is unreferenced, and is reclaimed like those of a failed commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tiermem_placement::zones::HolderZones;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Location, NodeId, PayloadId, Result};
use tiermem_replica::{Shard, select_lifetime};
use tiermem_shard::{
    Command, PayloadLocations, Slot, UnlocatedPayload, create_lost_location, query,
    scan_unlocated_payloads, select_referenceable_segments,
};
use tiermem_storage::StorageError;
use tiermem_storage::scheduler::Priority;
use tiermem_transport::split_by_size;
use tokio::time::{Instant, timeout_at};

use super::backlog::PayloadPermits;
use super::collection::CollectLocations;
use super::schedule::{LocatorSchedule, POLL_INTERVAL};
use super::unreadable::UnreadablePayloads;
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
    let (first_slot, zones) = (Slot::default(), HolderZones::default());
    let mut locator = Locator {
        store: &store,
        shard: &shard,
        first_slot,
        zones,
        unreadable: UnreadablePayloads::default(),
    };
    let backlog = store.attachment_backlog.get_shard_backlog(shard.id);
    let mut permits = PayloadPermits::default();
    let (state, mut schedule) = (&shard.attachments, LocatorSchedule::default());
    // The failure that has ended the previous term may have destroyed copies.
    let mut is_requested = true;
    loop {
        let next_poll = Instant::now() + POLL_INTERVAL;
        let next_apply = state.apply_signal.notified();
        backlog.take_applied_permits(&mut permits);
        let (version, unlocated_bytes) = locator.observe_shard().unwrap_or_default();
        let is_urgent = is_requested
            || permits.count_payloads() >= MAX_BATCH_LENGTH
            || !shard.get_membership().outgoing_voters.is_empty()
            || store.member.get_map().split_requests.contains_key(&shard.id);
        let mut result = Ok(());
        let is_due = schedule.handle_poll(unlocated_bytes, is_urgent, Instant::now().into_std());
        if is_due {
            result = locator.locate_through(version).await;
        }
        state.is_locating_stalled.store(result.is_err(), Ordering::Relaxed);
        if let Err(error) = result {
            tracing::debug!(shard = %shard.id, %error, "cannot commit the locations of payloads");
            tokio::time::sleep(RETRY_DELAY).await;
            is_requested = true;
            continue;
        }
        if is_due || unlocated_bytes == 0 {
            permits = PayloadPermits::default();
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
    fn list_holders(&self) -> impl Iterator<Item = NodeId> {
        self.locations.iter().filter_map(Location::holder)
    }

    fn has_copy_count(&self) -> bool {
        self.locations.len() >= get_copy_count()
    }

    fn lacks_copy_on(&self, node: NodeId) -> bool {
        !self.has_copy_count() && self.list_holders().all(|holder| holder != node)
    }
}

struct Locator<'a> {
    store: &'a PayloadStore,
    shard: &'a Shard,
    /// No earlier payload is unlocated. A scan starts here, past the tombstones of their rows.
    first_slot: Slot,
    /// As of the start of the current batch.
    zones: HolderZones,
    unreadable: UnreadablePayloads,
}

impl Locator<'_> {
    fn is_complete(&self, candidate: &Candidate) -> bool {
        let is_stored = |node: &NodeId| !candidate.locations.contains(&create_lost_location(*node));
        candidate.has_copy_count()
            && !self.zones.is_forbidden(candidate.list_holders().filter(is_stored))
    }

    /// Whether a copy on `node` is missing, or would replace one of three in a single zone.
    fn needs_copy_on(&self, candidate: &Candidate, node: NodeId) -> bool {
        if !self.zones.is_single_zone(candidate.list_holders()) {
            return candidate.lacks_copy_on(node);
        }
        let is_ready = self.store.is_holder_ready(node, MAX_WRITE_BACK_BYTES);
        self.zones.needs_copy_on(&Vec::from_iter(candidate.list_holders()), node, is_ready)
    }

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
        let mut result = Ok(());
        while let Some(last) = batch.last().map(|candidate| candidate.payload.slot) {
            reach_failpoint(node, "WriteBack.before_copies").await;
            self.zones = self.store.get_holder_zones(self.shard);
            self.collect_copies(&mut batch).await?;
            let errors = self.write_missing_copies(&mut batch).await?;
            self.mark_lost_copies(&mut batch).await;
            reach_failpoint(node, "WriteBack.after_copies").await;
            let is_complete = batch.iter().all(|candidate| self.is_complete(candidate));
            let uncopied =
                batch.iter().filter(|c| !self.is_complete(c) && c.payload.inline_data.is_none());
            let uncopied = Vec::from_iter(uncopied.map(|candidate| candidate.payload.clone()));
            self.commit_locations(batch).await?;
            reach_failpoint(node, "WriteBack.after_apply").await;
            if !is_complete {
                // Unless a holder has failed, a payload is unreadable, which must not block later ones.
                let has_failed_holder = !errors.is_empty();
                result = Err(summarize_errors(self.shard, errors));
                if has_failed_holder {
                    break;
                }
                if let Err(error) =
                    self.unreadable.locate_payloads(self.store, self.shard, uncopied).await
                {
                    tracing::debug!(shard = %self.shard.id, %error, "cannot locate unreadable payloads");
                }
            }
            batch = self.load_batch(Slot { ordinal: last.ordinal + 1, ..last }, version)?;
        }
        result.inspect(|()| self.unreadable = UnreadablePayloads::default())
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
        // No replica has written a copy of an inline payload.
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
        for &holder in &holders {
            replies.push(
                store.member.call(holder, call.clone(), timeout).map(move |reply| (holder, reply)),
            );
        }
        while batch.iter().any(|c| holders.iter().any(|holder| self.needs_copy_on(c, *holder)))
            && let Some((holder, reply)) = replies.next().await
        {
            holders.retain(|other| *other != holder);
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
            if let Some(location) = location.filter(is_accepted)
                && location.holder().is_some_and(|node| self.needs_copy_on(candidate, node))
            {
                candidate.locations.truncate(get_copy_count() - 1);
                candidate.locations.push(location);
            }
        }
        Ok(())
    }

    /// Has further holders copy the payloads whose holders have restarted or are absent, and those that
    /// are inline. Drops the payloads that have been deleted. Returns the errors of the holders.
    async fn write_missing_copies(&self, batch: &mut Vec<Candidate>) -> Result<Vec<Error>> {
        let (Self { store, shard, .. }, mut errors) = (self, Vec::new());
        let holders = store.list_commit_holders(shard);
        for holder in store.sort_holders(shard, &[], holders, MAX_WRITE_BACK_BYTES) {
            self.remove_deleted_payloads(batch)?;
            let missing = batch.iter_mut().filter(|c| self.needs_copy_on(c, holder)).collect();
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
            if self.is_complete(&candidate)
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
        let lost_ids = self.find_lost_payloads(batch).await;
        let survivors = self.store.list_surviving_members(self.shard);
        for candidate in batch.iter_mut().filter(|c| c.payload.inline_data.is_none()) {
            if lost_ids.contains(&candidate.payload.record.id)
                || !survivors.iter().any(|node| candidate.lacks_copy_on(*node))
            {
                for node in self.shard.get_membership().members.keys() {
                    if candidate.lacks_copy_on(*node) {
                        candidate.locations.push(create_lost_location(*node));
                    }
                }
            }
        }
    }

    /// Returns the attached payloads that are proven to have no intact copy on a surviving member.
    async fn find_lost_payloads(&self, batch: &[Candidate]) -> BTreeSet<PayloadId> {
        let Self { store, shard, .. } = *self;
        let mut checks = Vec::new();
        for Candidate { payload, .. } in batch.iter().filter(|c| c.locations.is_empty()) {
            let UnlocatedPayload { group, record, inline_data: None, .. } = payload else {
                continue;
            };
            checks.push(async move {
                let results = store.fetch_payloads(&[(group, record)], Priority::Repair).await;
                matches!(results[..], [Err(StorageError::NotFound(_))]).then_some(record.id)
            });
        }
        let unlisted_ids = join_all(checks).await.into_iter().flatten().collect();
        store.select_absent_payloads(shard, unlisted_ids).await.unwrap_or_else(|error| {
            tracing::warn!(shard = %shard.id, %error, "cannot search the segments for payloads");
            BTreeSet::new()
        })
    }

    async fn commit_locations(&self, batch: Vec<Candidate>) -> Result<()> {
        let complete = batch.into_iter().filter(|candidate| self.is_complete(candidate));
        let payloads = Vec::from_iter(complete.map(|Candidate { payload, locations }| {
            PayloadLocations { slot: payload.slot, id: payload.record.id, locations }
        }));
        if !payloads.is_empty() {
            self.shard.propose(&Command::LocatePayloads(payloads)).await?;
        }
        Ok(())
    }
}
