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
use tiermem_proto::boundary::{
    compute_namespace_end, compute_scan_end, decode_group_name, resolve_in_namespace,
};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{GroupKey, KeyRange, Membership, api};
use tiermem_storage::index::{IndexRead, Rows};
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
/// counters describe one range, or while its voters change. Nor can it while payloads have no location,
/// because only the replicas of this shard know their copies.
pub fn can_split(index: &dyn IndexRead, membership: &Membership, key: &[u8]) -> Result<bool> {
    let row = rows::get_shard_row(index)?;
    let may_have_attachments = row.extension.unlocated_bytes > 0
        && row.extension.cluster_version.supports(Feature::ATTACHED_PAYLOADS)
        && !is_planted(Bug::SplitBeforeLocations);
    Ok(row.record.range.can_split_at(key)
        && !may_have_attachments
        && row.collector.trimmed_range.is_none()
        && membership.outgoing_voters.is_empty())
}

/// Whether the shard may still have rows of groups that it lost in a split.
pub fn is_trimming(index: &dyn IndexRead) -> Result<bool> {
    Ok(rows::get_shard_row(index)?.collector.trimmed_range.is_some())
}

/// The rows of the groups in `range` whose key starts with `prefix`. If `prefix` is empty, it
/// includes the whole of a namespace that `range` has a part of.
fn select_groups(range: &KeyRange, prefix: &[u8]) -> RowRange {
    let encode = |key: &[u8]| Key::new(Table::Groups).with_bytes(key);
    let start = resolve_in_namespace(&range.start, prefix).unwrap_or(range.start.to_vec());
    let end = resolve_in_namespace(&range.end, prefix).unwrap_or(compute_scan_end(&range.end));
    let rows = encode(prefix).into_prefix_range().starting_at(encode(&start));
    if end.is_empty() { rows } else { rows.ending_before(encode(&end)) }
}

/// Scans the rows of the groups in `range` whose key starts with `prefix`, from the row `start` on.
pub(crate) fn scan_groups<'a>(
    index: &'a dyn IndexRead,
    range: KeyRange,
    prefix: &[u8],
    start: Key,
) -> Rows<'a> {
    let selection = select_groups(&range, prefix).starting_at(start);
    let mut rows = selection.scan(index);
    Box::new(std::iter::from_fn(move || {
        loop {
            let row = rows.next()?;
            let foreign = row.as_ref().ok().filter(|(key, _)| !range.contains(&key[1..]));
            let Some((key, _)) = foreign else { return Some(row) };
            // Skips to the part of this namespace that is in the range, or to the next namespace.
            let group = &key[1..];
            let next = resolve_in_namespace(&range.start, group).filter(|start| **start > *group);
            let next = next.unwrap_or_else(|| compute_namespace_end(group));
            let next = Key::new(Table::Groups).with_bytes(&next);
            rows = selection.clone().starting_at(next).scan(index);
        }
    }))
}

/// The cursor with which a listing of the groups with the encoded `prefix` continues in the shard
/// after `range`; empty if there is none.
pub(crate) fn find_next_shard_cursor(range: &KeyRange, prefix: &[u8]) -> String {
    let end = resolve_in_namespace(&range.end, prefix).filter(|end| end.starts_with(prefix));
    end.and_then(|end| decode_group_name(&end)).unwrap_or_default()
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
    /// Keeps one half of the range. `key` must be strictly inside it.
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
            self.leave_backups_to_parent()?;
        }
        self.shard.range = kept.clone();
        let mut rows = select_groups(&lost, &[]);
        if self.collector.trimmed_range.replace(kept).is_some() {
            self.cancel_queued_trim()?;
            rows = RowRange::of_table(Table::Groups);
        }
        self.discard(Garbage { kind: GarbageKind::ForeignGroups, rows })?;
        let rows = RowRange::of_table(Table::Namespaces);
        self.discard(Garbage { kind: GarbageKind::ForeignNamespaces, rows }).map(drop)
    }

    /// Empties the queue entries of an earlier split, whose end would reveal the groups of a later one.
    fn cancel_queued_trim(&mut self) -> Result<()> {
        for (key, value) in self.read_rows(&RowRange::of_table(Table::Garbage), usize::MAX)? {
            let Garbage { kind, rows } = tiermem_proto::codec::decode(&value)?;
            if matches!(kind, GarbageKind::ForeignGroups | GarbageKind::ForeignNamespaces) {
                let rows = RowRange { end: rows.start.clone(), ..rows };
                self.put(&Key::from(&key), &Garbage { kind: GarbageKind::GroupRows, rows });
            }
        }
        Ok(())
    }

    /// Reads up to `limit` groups of the other half, from the row `start` on.
    pub fn read_foreign_groups(&self, start: &Key, limit: usize) -> Result<Vec<(Bytes, Bytes)>> {
        let owned = self.shard.range.clone();
        let lower = KeyRange { start: Bytes::new(), end: owned.start };
        let upper = KeyRange { start: owned.end, end: Bytes::new() };
        let ranges = [lower, upper].into_iter().filter(|range| *range != KeyRange::default());
        let rows =
            ranges.flat_map(|range| scan_groups(&self.rows, range, &[], start.clone()).take(limit));
        let mut rows = rows.collect::<Result<Vec<_>>>()?;
        rows.sort();
        rows.truncate(limit);
        Ok(rows)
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
            StorageError::undecodable(format!("the namespace key {key:?} is invalid"))
        })?;
        if !self.shard.range.overlaps_prefix(&GroupKey::encode_prefix(&tenant, &namespace, "")) {
            self.delete(key);
        }
        Ok(())
    }
}
