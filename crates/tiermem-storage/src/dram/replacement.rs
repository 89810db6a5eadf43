//! Exchanges the copies of payloads that a merge has replaced.

use bytes::Bytes;
use tiermem_proto::{GroupKey, PayloadId};

use super::group::Group;
use super::{DramTier, GROUP_SHARE_DIVISOR};

impl DramTier {
    /// Drops the copies of `old_ids`, and adds `new` if the last of them had a copy. It is no use of the group.
    pub fn replace_payloads(
        &self,
        group: &GroupKey,
        old_ids: &[PayloadId],
        new: Option<(PayloadId, &Bytes)>,
    ) {
        let share_bytes = self.capacity_bytes / GROUP_SHARE_DIVISOR;
        self.get_partition(group).update(|state| {
            let entry = state.groups.get_mut(group)?;
            let (old_bytes, had_copy) =
                (entry.charged_bytes, entry.get_copy(old_ids.last()?, false).is_some());
            old_ids.iter().for_each(|id| entry.remove_copy(id));
            if let Some((id, data)) = new
                && had_copy
                && Group::can_hold(group, data, share_bytes)
            {
                entry.insert_copy(id, Bytes::copy_from_slice(data));
                entry.trim_copies(share_bytes);
            }
            self.update_charge(state, group, old_bytes)
        });
        self.evict_to_capacity();
    }
}
