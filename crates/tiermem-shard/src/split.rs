//! Splits of a shard.
//!
//! Both halves start as the whole state of the parent, so they inherit its counter, its request
//! results and floor, its fences and its garbage queue. Each then narrows its range, which hides the
//! groups of the other half at once, and queues them for `CollectGarbage`. A split therefore reads
//! and writes a constant number of rows.
//!
//! Until a half has been trimmed, its group count, usage and file rows include the other half. That
//! can only delay a release.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{GroupKey, KeyRange, Membership, api};
use tiermem_storage::index::IndexRead;
use tiermem_storage::{Result, StorageError};

use crate::keys::{self, Key, RowRange, Table};
use crate::rows::{self, Garbage, GarbageKind};
use crate::writer::Writer;
use crate::{GroupRecord, query};

/// One result of a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Half {
    /// The parent, which keeps the keys below the split key and its open attempts.
    Lower,
    /// The child.
    Upper,
}

/// What a shard shares with the other descendants of its oldest ancestor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The range of that ancestor before its first split.
    pub root_range: KeyRange,
    /// The counter at the latest split. Other shards may refer to the packs of epochs up to it.
    pub split_counter: u64,
}

/// Whether the shard can split at `key` now. It cannot while it is being trimmed, so that its
/// counters describe one range, or while its voters change.
pub fn can_split(index: &dyn IndexRead, membership: &Membership, key: &[u8]) -> Result<bool> {
    let row = rows::get_shard_row(index)?;
    Ok(row.record.range.can_split_at(key)
        && row.collector.trimmed_range.is_none()
        && membership.outgoing_voters.is_empty())
}

/// Whether the shard may still have rows of groups that it lost in a split.
pub fn is_trimming(index: &dyn IndexRead) -> Result<bool> {
    Ok(rows::get_shard_row(index)?.collector.trimmed_range.is_some())
}

/// The split key that leaves `group` as the last one of the lower half. A split key inside a
/// namespace always has this form, so that the cursor of a listing can name it.
pub fn encode_key_after(group: &GroupKey) -> Bytes {
    let [tenant, namespace, name] = group.decode_names();
    GroupKey::encode_prefix(&tenant, &namespace, &format!("{name}\0")).into()
}

/// The last group of the lower half, if `key` is a result of [`encode_key_after`].
pub fn decode_key_after(key: &[u8]) -> Option<GroupKey> {
    let group = Bytes::from([key.strip_suffix(&[1])?, &[0]].concat());
    GroupKey::split_from(&group).filter(|(_, rest)| rest.is_empty()).map(|(group, _)| group)
}

/// The rows of the groups in `range`.
pub(crate) fn select_groups(range: &KeyRange) -> RowRange {
    let encode = |key: &[u8]| Key::new(Table::Groups).with_bytes(key);
    let rows = RowRange::of_table(Table::Groups).starting_at(encode(&range.start));
    if range.end.is_empty() { rows } else { rows.ending_before(encode(&range.end)) }
}

/// The cursor with which a listing of the groups with the encoded `prefix` continues in the shard
/// after `range`; empty if there is none.
pub(crate) fn find_next_shard_cursor(range: &KeyRange, prefix: &[u8]) -> String {
    let last_group = decode_key_after(&range.end).filter(|_| range.end.starts_with(prefix));
    last_group.map(|group| keys::decode_last_name(group.as_bytes())).unwrap_or_default()
}

/// Removes the namespaces that only the other half of a split has groups in.
pub(crate) fn retain_owned_namespaces(
    index: &dyn IndexRead,
    tenant: &str,
    mut page: api::NamePage,
) -> Result<api::NamePage> {
    if is_trimming(index)? {
        for namespace in std::mem::take(&mut page.names) {
            let prefix = GroupKey::encode_prefix(tenant, &namespace, "");
            if !query::list_groups_with_prefix(index, &prefix, None, 1)?.is_empty() {
                page.names.push(namespace);
            }
        }
    }
    Ok(page)
}

impl Writer<'_> {
    /// Keeps one half of the range. [`can_split`] must hold.
    pub fn keep_half(&mut self, half: Half, key: Bytes) -> Result<()> {
        let whole = self.shard.range.clone();
        let root_range = self.shard.lineage.take().map_or(whole.clone(), |old| old.root_range);
        self.shard.lineage = Some(Lineage { root_range, split_counter: self.shard.counter });
        let lower = KeyRange { start: whole.start, end: key.clone() };
        let upper = KeyRange { start: key, end: whole.end };
        let (kept, lost) = if half == Half::Lower { (lower, upper) } else { (upper, lower) };
        if half == Half::Upper {
            self.shard.open_attempts.clear();
            self.leave_uploads_to_parent()?;
        }
        self.shard.range = kept.clone();
        self.collector.trimmed_range = Some(kept);
        self.discard(Garbage { kind: GarbageKind::ForeignGroups, rows: select_groups(&lost) })?;
        let rows = RowRange::of_table(Table::Namespaces);
        self.discard(Garbage { kind: GarbageKind::ForeignNamespaces, rows }).map(drop)
    }

    /// Removes a group of the other half.
    pub fn trim_group(&mut self, group: &GroupKey, record: &GroupRecord) -> Result<()> {
        match rows::is_namespace_deleted(&self.rows, group, record.created_version)? {
            true => self.discard_group(group, record),
            false => self.delete_group(group, record),
        }
    }

    /// Removes the namespace row `key` if all groups of the namespace belong to other shards.
    pub fn trim_namespace(&mut self, key: &[u8]) -> Result<()> {
        let [tenant, namespace] = keys::decode_namespace(key).ok_or_else(|| {
            StorageError::Corrupt(format!("cannot decode the namespace key {key:?}"))
        })?;
        if !self.shard.range.overlaps_prefix(&GroupKey::encode_prefix(&tenant, &namespace, "")) {
            self.delete(key);
        }
        Ok(())
    }
}
