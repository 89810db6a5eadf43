//! The DRAM of the pins that have passed their check on this node, and have no reservation yet.

use std::collections::BTreeMap;
use std::time::Duration;

use tiermem_proto::GroupKey;
use tiermem_shard::OverrideAddress;
use tiermem_storage::dram::DramTier;
use tokio::time::Instant;

use crate::migrator::Migrator;

/// Ends a pending pin whose call was interrupted.
const PENDING_TIMEOUT: Duration = Duration::from_secs(60);

/// By the encoded prefix of each pin, the time of its last check and the bytes of its groups.
#[derive(Default)]
pub(crate) struct PendingPins(BTreeMap<Vec<u8>, (Instant, BTreeMap<GroupKey, u64>)>);

impl PendingPins {
    /// Sums the bytes that the pins of other addresses than `address` will add to the reservations in
    /// `dram`, apart from those of `groups`.
    pub fn sum_other_bytes(
        &mut self,
        dram: &DramTier,
        address: &OverrideAddress,
        groups: &BTreeMap<GroupKey, u64>,
    ) -> u64 {
        self.0.retain(|_, (time, _)| time.elapsed() < PENDING_TIMEOUT);
        let own_prefix = address.encode_prefix();
        let others = self.0.iter().filter(|(prefix, _)| **prefix != own_prefix);
        (others.flat_map(|(_, (_, groups))| groups))
            .filter(|(group, _)| !groups.contains_key(group))
            .map(|(group, bytes)| bytes.saturating_sub(dram.get_reservation(group)))
            .sum()
    }

    /// Adds the `groups` of one shard to the pin at `address`.
    pub fn add_groups(&mut self, address: &OverrideAddress, groups: BTreeMap<GroupKey, u64>) {
        let prefix = address.encode_prefix();
        let mut all_groups = self.0.remove(&prefix).map(|(_, groups)| groups).unwrap_or_default();
        all_groups.extend(groups);
        self.0.insert(prefix, (Instant::now(), all_groups));
    }
}

/// Ends the pending pin at an address when it is dropped.
pub struct PendingPinGuard<'a>(pub &'a Migrator, pub &'a OverrideAddress);

impl Drop for PendingPinGuard<'_> {
    fn drop(&mut self) {
        self.0.end_pending_pin(self.1);
    }
}

impl Migrator {
    /// Frees the DRAM of the pin at `address`, which has been refused or has its reservations.
    pub fn end_pending_pin(&self, address: &OverrideAddress) {
        self.pending_pins.lock().0.remove(&address.encode_prefix());
    }
}
