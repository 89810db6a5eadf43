//! Deletion of groups whose TTL has ended.
//!
//! No read or commit looks at a TTL. A group exists until an `Expire` entry deletes it, so expiry is
//! one more write in the order of the log, and a wrong clock only changes when it happens.

use tiermem_proto::{AgingTime, GroupKey, TtlTime};
use tiermem_storage::Result;

use crate::Command;
use crate::deletion_filter::DeletionScope;
use crate::keys;
use crate::writer::Writer;

impl Command {
    /// Applies the overrides of its namespace to `group` ahead of the garbage queue. A changed target
    /// makes the group due at `time`.
    pub fn for_group_refresh(group: &GroupKey, time: AgingTime) -> Self {
        // `Expire` refreshes each group first. No group has version 0, so it deletes nothing.
        Self::Expire { groups: vec![(group.clone(), 0)], time: TtlTime(time.0) }
    }
}

impl Writer<'_> {
    pub fn expire_groups(&mut self, groups: &[(GroupKey, u64)], time: TtlTime) -> Result<()> {
        // The command has no aging time, so a changed requirement is due at the same numeric value.
        let due_time = AgingTime(time.0);
        for (group, version) in groups.iter().filter(|(group, _)| keys::is_well_formed(group)) {
            // The namespace may have a longer TTL than the group has inherited so far.
            self.refresh_group(group, due_time)?;
            if let Some(record) = self.get_group(group)?
                && record.version == *version
                && record.get_expiry_time() < time
            {
                self.delete_group(group, &record)?;
                self.add_to_deletion_filter_at_new_version(&[DeletionScope::for_group(group)]);
            }
        }
        self.advance_expiry_cursor()
    }
}
