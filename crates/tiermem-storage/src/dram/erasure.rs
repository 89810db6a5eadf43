//! Removes all state of a group from the tier.

use tiermem_proto::GroupKey;

use super::DramTier;

impl DramTier {
    /// The groups with payloads or with a move history. A group may appear twice.
    pub fn list_known_groups(&self) -> Vec<GroupKey> {
        let mut keys: Vec<_> = self.history.lock().list_groups().cloned().collect();
        for partition in &self.partitions {
            keys.extend(partition.state.lock().groups.keys().cloned());
        }
        keys
    }

    /// Drops the payloads and the move history of `group`.
    pub fn forget_group(&self, group: &GroupKey) {
        self.evict_group(group);
        self.update_history(|history| history.remove_group(group));
    }
}
