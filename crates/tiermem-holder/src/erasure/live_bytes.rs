//! Selects the files of a group that still exists after a deletion: those with a dead payload of it.
//!
//! The deletion of one object thus does not rewrite every file of a large group.

use std::collections::BTreeMap;

use tiermem_proto::{FileId, GroupKey, Result};
use tiermem_shard::{Slot, query};
use tiermem_storage::DirectoryEntry;

use crate::store::PayloadStore;

pub(super) const PAYLOAD_PAGE_LENGTH: usize = 1024;

/// The live bytes of groups in each file. It is valid for the deletions that the replicas of the
/// node had applied when it was created.
#[derive(Default)]
pub struct LiveBytes(BTreeMap<GroupKey, BTreeMap<FileId, u64>>);

impl LiveBytes {
    /// Whether `file`, whose directory is `entries`, has a payload of `groups` to which no replica
    /// on this node refers there.
    pub async fn has_dead_payload(
        &mut self,
        store: &PayloadStore,
        file: FileId,
        entries: &[DirectoryEntry],
        groups: impl IntoIterator<Item = &GroupKey>,
    ) -> Result<bool> {
        let mut stored_bytes = BTreeMap::from_iter(groups.into_iter().map(|group| (group, 0)));
        for entry in entries {
            if let Some(size) = stored_bytes.get_mut(&entry.group) {
                *size += u64::from(entry.extent.size);
            }
        }
        for (group, size) in stored_bytes {
            if !self.0.contains_key(group) {
                let Some(files) = measure_group(store, group).await? else { return Ok(true) };
                self.0.insert(group.clone(), files);
            }
            if self.0[group].get(&file) != Some(&size) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns the bytes of `group` in each file, or `None` if no replica on this node has the group.
async fn measure_group(
    store: &PayloadStore,
    group: &GroupKey,
) -> Result<Option<BTreeMap<FileId, u64>>> {
    for rows in store.replicas.list_data_shards().iter().map(|shard| shard.take_snapshot().rows) {
        if !store.member.check_index(query::get_shard(&rows))?.range.contains(group.as_bytes()) {
            continue;
        }
        let Some(record) = store.member.check_index(query::get_group(&rows, group))? else { break };
        let mut files = BTreeMap::new();
        let mut start = Slot { version: record.created_version, ordinal: 0 };
        loop {
            let page = query::list_payloads(&rows, group, start, PAYLOAD_PAGE_LENGTH);
            let page = store.member.check_index(page)?;
            let Some((last, _)) = page.last() else { return Ok(Some(files)) };
            start = Slot { ordinal: last.ordinal + 1, ..*last };
            for (_, payload) in page {
                for location in &payload.locations {
                    *files.entry(location.file).or_default() += u64::from(payload.size);
                }
            }
            store.segments.scheduler().acquire_cpu_step().await;
            tokio::task::yield_now().await;
        }
    }
    Ok(None)
}
