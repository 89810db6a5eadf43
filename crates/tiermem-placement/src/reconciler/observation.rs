//! Derives events from the state that all shards of a node share.
//!
//! The inactivity of a peer and the drift of its free space arrive as no message. The node
//! therefore compares one observation with the previous one, at a cost that does not depend on its
//! shards.

use std::collections::BTreeMap;

use tiermem_proto::NodeId;

use super::Event;

/// A smaller change of the cluster time is the jitter of its samples.
const MIN_CLOCK_STEP_US: u64 = 200_000;
/// A change of used or free bytes counts from this fraction of their sum, which is half a point of
/// utilization.
const SPACE_RESOLUTION: u64 = 200;

/// What a node knows about itself or a peer as a holder of copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HolderObservation {
    /// The holder has been heard from lately.
    pub is_responsive: bool,
    /// The space for foreground writes on its NVMe tier.
    pub available_bytes: u64,
}

/// The inputs of the tasks that are not in the index of their shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeObservation {
    /// A fingerprint of the policy, the lost nodes and the state of the cluster time.
    pub cluster_fingerprint: u64,
    /// The offset of the cluster time from the monotonic clock.
    pub clock_offset_us: u64,
    /// This node and the peers from which it has heard.
    pub holders: BTreeMap<NodeId, HolderObservation>,
    /// The bytes on the NVMe tier of this node.
    pub used_bytes: u64,
    /// Some kind of archive request fails.
    pub is_archive_failing: bool,
    /// A fingerprint of the contents of the DRAM tier.
    pub dram_fingerprint: u64,
}

impl NodeObservation {
    /// Returns the events by which `current` differs. Only the parts with an event are adopted, so
    /// changes below a threshold add up until they exceed it.
    pub fn adopt_changes(&mut self, current: Self) -> Vec<Event> {
        let mut events = Vec::new();
        if self.cluster_fingerprint != current.cluster_fingerprint
            || self.clock_offset_us.abs_diff(current.clock_offset_us) >= MIN_CLOCK_STEP_US
        {
            self.cluster_fingerprint = current.cluster_fingerprint;
            self.clock_offset_us = current.clock_offset_us;
            events.push(Event::Cluster);
        }
        if self.is_archive_failing != current.is_archive_failing {
            self.is_archive_failing = current.is_archive_failing;
            events.push(Event::Archive);
        }
        if self.dram_fingerprint != current.dram_fingerprint {
            self.dram_fingerprint = current.dram_fingerprint;
            events.push(Event::Dram);
        }
        if self.have_holders_changed(&current) {
            (self.holders, self.used_bytes) = (current.holders, current.used_bytes);
            events.push(Event::Holders);
        }
        events
    }

    fn have_holders_changed(&self, current: &Self) -> bool {
        let used_change_bytes = self.used_bytes.abs_diff(current.used_bytes);
        !self.holders.keys().eq(current.holders.keys())
            || self.holders.values().zip(current.holders.values()).any(|(old, new)| {
                let change_bytes = old.available_bytes.abs_diff(new.available_bytes);
                let total_bytes = current.used_bytes.saturating_add(new.available_bytes);
                old.is_responsive != new.is_responsive
                    || change_bytes.max(used_change_bytes) > total_bytes / SPACE_RESOLUTION
            })
    }
}
