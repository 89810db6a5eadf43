//! State that derives from a group, and leaves the tier with it.

use std::any::Any;
use std::sync::Arc;

use tiermem_proto::{AgingTime, GroupKey};

use super::DramTier;

pub(super) type Attachment = Arc<dyn Any + Send + Sync>;

impl DramTier {
    /// The latest attachment of `group` since it entered the tier.
    pub fn get_attachment(&self, group: &GroupKey) -> Option<Attachment> {
        let state = self.get_partition(group).state.lock();
        Some(state.groups.get(group)?.attachment.as_ref()?.0.clone())
    }

    /// Replaces the attachment of `group`, charges `bytes` for it, and touches the group.
    pub fn set_attachment(&self, group: &GroupKey, value: Attachment, bytes: u64, now: AgingTime) {
        self.update_group(group, now, |entry| {
            let old_bytes = entry.attachment.replace((value, bytes)).map_or(0, |(_, bytes)| bytes);
            entry.charged_bytes = entry.charged_bytes - old_bytes + bytes;
        });
    }
}
