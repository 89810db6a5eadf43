//! The DRAM of the pins that have passed their check on this node, and have no reservation yet.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::GroupKey;
use tiermem_shard::OverrideAddress;
use tiermem_storage::dram::DramTier;
use tokio::time::Instant;

use crate::migrator::Migrator;

/// Ends a pending pin whose call was interrupted.
const PENDING_TIMEOUT: Duration = Duration::from_secs(60);

/// A random number that identifies one attempt to set a pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PendingPinId(u64);

struct PendingPin {
    /// The encoded prefix of its address.
    prefix: Vec<u8>,
    check_time: Instant,
    group_bytes: BTreeMap<GroupKey, u64>,
}

#[derive(Default)]
pub(crate) struct PendingPins(BTreeMap<PendingPinId, PendingPin>);

impl PendingPins {
    /// Sums the bytes that the pins of other addresses than `address` will add to the reservations in
    /// `dram`, apart from those of `groups`.
    pub fn sum_other_bytes(
        &mut self,
        dram: &DramTier,
        address: &OverrideAddress,
        groups: &BTreeMap<GroupKey, u64>,
    ) -> u64 {
        self.0.retain(|_, pin| pin.check_time.elapsed() < PENDING_TIMEOUT);
        let (own_prefix, mut other_groups) = (address.encode_prefix(), BTreeMap::new());
        let others = self.0.values().filter(|pin| pin.prefix != own_prefix);
        for (group, &bytes) in others.flat_map(|pin| &pin.group_bytes) {
            let max_bytes = other_groups.entry(group).or_insert(bytes);
            *max_bytes = bytes.max(*max_bytes);
        }
        (other_groups.into_iter())
            .filter(|(group, _)| !groups.contains_key(group))
            .map(|(group, bytes)| bytes.saturating_sub(dram.get_reservation(group)))
            .sum()
    }

    /// Adds the `groups` of one shard to the pin `id` at `address`.
    pub fn add_groups(
        &mut self,
        id: PendingPinId,
        address: &OverrideAddress,
        groups: BTreeMap<GroupKey, u64>,
    ) {
        let mut group_bytes = self.0.remove(&id).map(|pin| pin.group_bytes).unwrap_or_default();
        group_bytes.extend(groups);
        let (prefix, check_time) = (address.encode_prefix(), Instant::now());
        self.0.insert(id, PendingPin { prefix, check_time, group_bytes });
    }
}

/// Ends a pending pin on this node when it is dropped.
pub struct PendingPinGuard<'a> {
    migrator: &'a Migrator,
    /// The pin.
    pub id: PendingPinId,
}

impl Drop for PendingPinGuard<'_> {
    fn drop(&mut self) {
        self.migrator.end_pending_pin(self.id);
    }
}

impl Migrator {
    /// Draws the ID of a pin that is about to be checked.
    pub fn begin_pending_pin(&self) -> PendingPinGuard<'_> {
        PendingPinGuard { migrator: self, id: PendingPinId(self.member.draw_random()) }
    }

    /// Frees the DRAM of the pin `id`, which has been refused or has its reservations.
    pub fn end_pending_pin(&self, id: PendingPinId) {
        self.pending_pins.lock().0.remove(&id);
    }
}
