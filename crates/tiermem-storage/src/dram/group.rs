//! The copies of one group, and their charge against the budget.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_proto::{AgingTime, GroupKey, PayloadId};

/// A slot in a half-full B-tree node, and the reference count of the `Bytes`.
const PAYLOAD_OVERHEAD_BYTES: u64 = 160;
/// Slots in both group maps, and the first node of the group's own map.
const GROUP_OVERHEAD_BYTES: u64 = 1024;

/// The time of a use, and a counter that orders uses at the same time.
pub(super) type Recency = (AgingTime, u64);

/// The eviction order that a group is in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    /// It has had one burst of uses, as in a scan.
    Probation,
    /// It has been used again.
    Protected,
}

pub(super) struct Group {
    /// Each copy, with the counter of its last use.
    copies: BTreeMap<PayloadId, (Bytes, u64)>,
    /// With its charge in bytes.
    pub attachment: Option<(super::attachment::Attachment, u64)>,
    pub recency: Recency,
    pub charged_bytes: u64,
    pub payload_bytes: u64,
    pub is_resident: bool,
    /// The time of the use that brought the group into DRAM.
    pub entry_time: AgingTime,
    pub queue: Queue,
    /// `evict_idle` treats the group as used until this time.
    pub retention_time: AgingTime,
    /// Positive while the group is pinned. The time of its `recency` is then `AgingTime::NEVER`.
    pub reserved_bytes: u64,
    /// The use counter at the previous sweep.
    sweep_use: u64,
    /// The charge at which the next sweep is due.
    sweep_bytes: u64,
}

impl Group {
    pub fn new(key: &GroupKey, recency: Recency) -> Self {
        let charged_bytes = compute_group_charge(key);
        Self {
            copies: BTreeMap::new(),
            attachment: None,
            recency,
            charged_bytes,
            payload_bytes: 0,
            is_resident: false,
            entry_time: recency.0,
            queue: Queue::Probation,
            retention_time: AgingTime::default(),
            reserved_bytes: 0,
            sweep_use: 0,
            sweep_bytes: 0,
        }
    }

    /// Whether a group with only `data` fits `share_bytes`.
    pub fn can_hold(key: &GroupKey, data: &Bytes, share_bytes: u64) -> bool {
        compute_group_charge(key) + compute_copy_charge(data) <= share_bytes
    }

    pub fn get_copy(&mut self, id: &PayloadId, is_touch: bool) -> Option<Bytes> {
        let (data, last_use) = self.copies.get_mut(id)?;
        if is_touch {
            *last_use = self.recency.1;
        }
        Some(data.clone())
    }

    pub fn is_unused(&self) -> bool {
        self.copies.is_empty()
            && self.attachment.is_none()
            && !self.is_resident
            && self.reserved_bytes == 0
    }

    pub fn insert_copy(&mut self, id: PayloadId, data: Bytes) {
        self.remove_copy(&id);
        self.charged_bytes += compute_copy_charge(&data);
        self.payload_bytes += data.len() as u64;
        self.copies.insert(id, (data, self.recency.1));
    }

    pub fn remove_copy(&mut self, id: &PayloadId) {
        if let Some((data, _)) = self.copies.remove(id) {
            self.charged_bytes -= compute_copy_charge(&data);
            self.payload_bytes -= data.len() as u64;
        }
    }

    /// Whether the group has grown by a quarter since its previous sweep. A pinned one is not swept.
    pub fn is_sweep_due(&self) -> bool {
        self.charged_bytes >= self.sweep_bytes && self.reserved_bytes == 0
    }

    /// Drops the copies whose last use precedes both the previous sweep and `min_use`.
    pub fn sweep_copies(&mut self, min_use: u64) {
        let min_use = min_use.min(self.sweep_use);
        for (_, (data, _)) in self.copies.extract_if(.., |_, (_, last_use)| *last_use < min_use) {
            self.charged_bytes -= compute_copy_charge(&data);
            self.payload_bytes -= data.len() as u64;
        }
        self.sweep_use = self.recency.1;
        self.sweep_bytes = self.charged_bytes + self.charged_bytes / 4;
    }

    /// Trims an oversized group to 7/8 of its share, which amortizes the sort over many inserts.
    pub fn trim_copies(&mut self, share_bytes: u64) {
        if self.charged_bytes <= share_bytes {
            return;
        }
        let mut order: Vec<_> = self.copies.iter().map(|(id, (_, used))| (*used, *id)).collect();
        order.sort_unstable();
        order.pop(); // The newest copy fits the share by itself.
        for (_, id) in order {
            if self.charged_bytes <= share_bytes - share_bytes / 8 {
                break;
            }
            self.remove_copy(&id);
        }
    }
}

/// Rounds the length as an allocator with four size classes for each power of two does.
fn compute_copy_charge(data: &Bytes) -> u64 {
    let length = data.len() as u64;
    length.next_multiple_of((length.next_power_of_two() / 8).max(16)) + PAYLOAD_OVERHEAD_BYTES
}

fn compute_group_charge(key: &GroupKey) -> u64 {
    key.as_bytes().len() as u64 + GROUP_OVERHEAD_BYTES
}
