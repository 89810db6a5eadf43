//! Commits the locations of attached payloads that have lost copies, and whose others are unreadable.
//!
//! Such a payload cannot be copied, and without locations it blocks the backups, erasures and splits of
//! its shard. It gets the state that it would have if it had been located before the faults: its copies
//! are in damaged files, which stay on their disks, and repair copies them once a read succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use tiermem_proto::{Location, PayloadId, Result};
use tiermem_replica::{AttachedCopy, Shard};
use tiermem_shard::{Command, PayloadLocations, UnlocatedPayload, create_lost_location};
use tiermem_storage::scheduler::Priority;
use tokio::time::Instant;

use crate::replicate::get_copy_count;
use crate::store::PayloadStore;

/// Shorter read errors only delay the usual write-back.
const MIN_ERROR_DURATION: Duration = Duration::from_secs(5);

/// The payloads that the locator of one shard has failed to copy.
#[derive(Default)]
pub(super) struct UnreadablePayloads {
    first_failure_times: BTreeMap<PayloadId, Instant>,
}

impl UnreadablePayloads {
    /// Locates those of `payloads` that have had no usable copy for `MIN_ERROR_DURATION`.
    pub async fn locate_payloads(
        &mut self,
        store: &PayloadStore,
        shard: &Shard,
        payloads: Vec<UnlocatedPayload>,
    ) -> Result<()> {
        let mut located = Vec::new();
        for UnlocatedPayload { group, slot, record, .. } in payloads {
            let results = store.fetch_payloads(&[(&group, &record)], Priority::Repair).await;
            if results[0].is_ok() {
                self.first_failure_times.remove(&record.id);
                continue;
            }
            if self.first_failure_times.entry(record.id).or_insert_with(Instant::now).elapsed()
                >= MIN_ERROR_DURATION
                && let Some(locations) = find_remaining_copies(store, shard, record.id).await?
            {
                located.push(PayloadLocations { slot, id: record.id, locations });
            }
        }
        if !located.is_empty() {
            tracing::warn!(shard = %shard.id, count = located.len(), "payloads have no readable copy");
            shard.propose(&Command::LocateUnreadablePayloads(located)).await?;
        }
        Ok(())
    }
}

/// Returns the copies of `id` and the locations that stand for the lost ones, if any is lost. Fails
/// unless each surviving member has either listed a copy or searched its segments.
async fn find_remaining_copies(
    store: &PayloadStore,
    shard: &Shard,
    id: PayloadId,
) -> Result<Option<Vec<Location>>> {
    let members = store.list_surviving_members(shard);
    let replies: Vec<_> =
        store.find_attached_copies(shard.id, &[id], &members).try_collect().await?;
    let mut locations = Vec::new();
    for copy in replies.into_iter().flatten().flatten() {
        let AttachedCopy::Segment(location) = copy else { return Ok(None) };
        locations.push(location);
    }
    if !(1..get_copy_count()).contains(&locations.len()) {
        return Ok(None);
    }
    let holders = BTreeSet::from_iter(locations.iter().filter_map(Location::holder));
    for node in members.into_iter().filter(|node| !holders.contains(node)) {
        if store.search_member(node, shard.id, &BTreeSet::from([id])).await?.is_empty() {
            return Ok(None);
        }
    }
    let membership = shard.get_membership();
    let others = membership.members.keys().filter(|node| !holders.contains(node));
    locations.extend(others.map(|node| create_lost_location(*node)));
    locations.truncate(get_copy_count());
    Ok(Some(locations))
}
