//! The index that finds the groups of a namespace by their tags.
//!
//! A tag is an object whose name starts with [`TAG_PREFIX`], so it is committed, exported, counted
//! and erased like any object. The empty tag is the marker, with which an application declares that
//! the tags of a group are complete. Invariants:
//! - A row of `Table::Tags` exists only while the row of its object does.
//! - The row of a marker exists only while the row of its group does.
//! - `Table::TagMarkerCounts` counts the marker rows of each namespace name.

use bytes::Bytes;
use tiermem_proto::tags::{TAG_PREFIX, TagCursor};
use tiermem_proto::{GroupKey, api, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::counter::Counter;
use crate::keys::{self, Key, KeyReader, Table};
use crate::rows::{self, Collector, Garbage, GarbageKind, NamespaceRow, ObjectRow, get_row};
use crate::writer::Writer;
use crate::{query, split};

/// The number of rows without a result after which a listing returns a short page.
const MAX_SKIPPED_ROW_COUNT: usize = 10_000;
/// With a longer garbage queue, a listing of unmarked groups reads the groups instead of the queue.
const MAX_INSPECTED_GARBAGE_COUNT: u64 = 256;

/// Encodes the common prefix of the rows of all tags that start with `tag`.
fn encode_tag_prefix(tenant: &str, namespace: &str, tag: &str) -> Key {
    Key::new(Table::Tags).with_bytes(&GroupKey::encode_prefix(tenant, namespace, tag))
}

/// Encodes the common prefix of the rows of `tag` for all groups that have had one name.
fn encode_tag(tenant: &str, namespace: &str, tag: &str, group_name: &str) -> Key {
    let name: Vec<u8> = group_name.bytes().map(|byte| byte + 1).collect();
    encode_tag_prefix(tenant, namespace, tag).with_bytes(&[0]).with_bytes(&name).with_bytes(&[0])
}

/// Decodes the tag and the group name in a key of `Table::Tags`.
fn decode_tag(key: &[u8]) -> [String; 2] {
    let names = key.get(1 + GroupKey::HASH_LENGTH..).unwrap_or_default();
    let mut names = names.split_inclusive(|byte| *byte == 0).skip(2);
    std::array::from_fn(|_| keys::decode_last_name(names.next().unwrap_or_default()))
}

fn encode_marker_count(tenant: &str, namespace: &str) -> Key {
    Key::new(Table::TagMarkerCounts).with_bytes(&GroupKey::encode_prefix(tenant, namespace, ""))
}

impl Writer<'_> {
    /// Creates or removes the row of `tag` for the group with `created_version`.
    pub fn set_tag(
        &mut self,
        group: &GroupKey,
        created_version: u64,
        tag: &str,
        is_present: bool,
    ) -> Result<()> {
        let [tenant, namespace, group_name] = group.decode_names();
        let key = encode_tag(&tenant, &namespace, tag, &group_name).with_integer(created_version);
        match (get_row::<bool>(&self.rows, &key)?.is_some(), is_present) {
            (false, true) => self.put(&key, &true),
            (true, false) => self.delete(&key),
            _ => return Ok(()),
        }
        if tag.is_empty() {
            let key = encode_marker_count(&tenant, &namespace);
            let mut marker_count: u64 = get_row(&self.rows, &key)?.unwrap_or_default();
            match is_present {
                true => marker_count += 1,
                false => marker_count.decrease(1)?,
            }
            if marker_count == 0 { self.delete(&key) } else { self.put(&key, &marker_count) }
        }
        Ok(())
    }

    /// Deletes the row `key` of an object or a chunk, and the row of the tag that it may be.
    pub fn delete_object_row(&mut self, key: &[u8]) -> Result<()> {
        self.delete(key);
        match decode_tag_object(key)? {
            Some((group, created_version, tag)) => {
                self.set_tag(&group, created_version, &tag, false)
            }
            None => Ok(()),
        }
    }

    /// Adds the row of each tag. Both tables of the index must be empty.
    pub fn index_all_tags(&mut self) -> Result<()> {
        let mut tags = Vec::new();
        for row in keys::RowRange::of_table(Table::Objects).scan(&self.rows) {
            let (key, value) = row?;
            let is_value = || matches!(codec::decode(&value), Ok(ObjectRow::Value { .. }));
            tags.extend(decode_tag_object(&key)?.filter(|_| is_value()));
        }
        for (group, created_version, tag) in tags {
            let record = rows::get_group_row(&self.rows, &group)?;
            if !tag.is_empty() || record.is_some_and(|r| r.created_version == created_version) {
                self.set_tag(&group, created_version, &tag, true)?;
            }
        }
        Ok(())
    }
}

/// Decodes the group, its creation version and the tag, if `key` is of an object with the name of a tag.
fn decode_tag_object(key: &[u8]) -> Result<Option<(GroupKey, u64, String)>> {
    // Few objects are tags, so a search for the prefix spares the others the decoding.
    let has_prefix = key.windows(TAG_PREFIX.len()).any(|part| part == TAG_PREFIX.as_bytes());
    if !has_prefix || key[0] != Table::Objects as u8 {
        return Ok(None);
    }
    let key = Bytes::copy_from_slice(key);
    let mut reader = KeyReader::new(&key);
    let (group, created_version) = (reader.read_group()?, reader.read_integer()?);
    let prefix_length = keys::encode_object(&group, created_version, "").len();
    let name = keys::decode_object_name(&key, prefix_length)?;
    Ok(name.strip_prefix(TAG_PREFIX).map(|tag| (group, created_version, tag.to_owned())))
}

/// Whether `group` exists and has `tag`. A trace with the name of a tag is none.
pub fn has_tag(index: &dyn IndexRead, group: &GroupKey, tag: &str) -> Result<bool> {
    let Some(record) = query::get_group(index, group)? else { return Ok(false) };
    let object = rows::get_object(index, group, &record, &format!("{TAG_PREFIX}{tag}"))?;
    Ok(matches!(object, Some(ObjectRow::Value { .. })))
}

/// Whether a queued range deletion may hide a marker of a group with the encoded `prefix`.
fn may_hide_marker(index: &dyn IndexRead, collector: &Collector, prefix: &[u8]) -> Result<bool> {
    if collector.queue_tail - collector.queue_head > MAX_INSPECTED_GARBAGE_COUNT {
        return Ok(true);
    }
    for sequence in collector.queue_head..collector.queue_tail {
        if let Some(Garbage { kind: GarbageKind::Objects { group, .. }, .. }) =
            get_row(index, &keys::encode_garbage(sequence))?
            && group.as_bytes().starts_with(prefix)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Lists up to `limit` groups that have a tag in `tags`, in the order of their tags.
pub fn list_tagged_groups(
    index: &dyn IndexRead,
    tenant: &str,
    request: &api::ListGroupsRequest,
    tags: &api::NameRange,
    limit: usize,
) -> Result<api::NamePage> {
    let (namespace, owned) = (&request.namespace, query::get_shard(index)?.range);
    let mut cursor = TagCursor::decode(&request.cursor).unwrap_or_default();
    let encode = |tag| encode_tag_prefix(tenant, namespace, tag);
    let previous = encode_tag(tenant, namespace, &cursor.tag, &cursor.group).into_prefix_range();
    let mut range = encode(&tags.prefix).into_prefix_range();
    range = range.starting_at(encode(&tags.start)).starting_at(previous.end);
    if !tags.end.is_empty() {
        range = range.ending_before(encode(&tags.end));
    }
    let mut page = api::NamePage::default();
    for (row_count, row) in range.scan(index).enumerate() {
        if page.names.len() == limit || row_count - page.names.len() == MAX_SKIPPED_ROW_COUNT {
            return Ok(api::NamePage { next_cursor: cursor.encode(), ..page });
        }
        [cursor.tag, cursor.group] = decode_tag(&row?.0);
        // The row may await collection after a deletion or a split.
        let group = GroupKey::new(tenant, namespace, &cursor.group);
        if cursor.group.starts_with(&request.prefix)
            && page.names.last() != Some(&cursor.group)
            && owned.contains(group.as_bytes())
            && has_tag(index, &group, &cursor.tag)?
        {
            page.names.push(cursor.group.clone());
        }
    }
    let prefix = GroupKey::encode_prefix(tenant, namespace, &request.prefix);
    let shard_cursor = split::find_next_shard_cursor(&owned, &prefix);
    if !shard_cursor.is_empty() {
        page.next_cursor = TagCursor { shard_cursor, ..TagCursor::default() }.encode();
    }
    Ok(page)
}

/// Lists up to `limit` groups without the marker. If every group has it, this reads no group.
pub fn list_unmarked_groups(
    index: &dyn IndexRead,
    tenant: &str,
    request: &api::ListGroupsRequest,
    limit: usize,
) -> Result<api::NamePage> {
    let api::ListGroupsRequest { namespace, prefix, cursor, .. } = request;
    let rows::ShardRow { record: shard, collector, .. } = rows::get_shard_row(index)?;
    let key_prefix = GroupKey::encode_prefix(tenant, namespace, prefix);
    let marker_count = get_row::<u64>(index, &encode_marker_count(tenant, namespace))?;
    let row = get_row::<NamespaceRow>(index, &keys::encode_namespace(&key_prefix))?;
    // The count includes the groups of a deleted namespace of this name until they are collected.
    if collector.deleted_namespace_count == 0
        && marker_count == row.map(|row| row.group_count)
        && !may_hide_marker(index, &collector, &key_prefix)?
    {
        let next_cursor = split::find_next_shard_cursor(&shard.range, &key_prefix);
        return Ok(api::NamePage { next_cursor, ..Default::default() });
    }
    let mut page = query::list_groups(index, tenant, namespace, prefix, cursor, limit)?;
    for name in std::mem::take(&mut page.names) {
        let group = GroupKey::new(tenant, namespace, &name);
        let Some(record) = rows::get_group_row(index, &group)? else { continue };
        let marker = encode_tag(tenant, namespace, "", &name).with_integer(record.created_version);
        if get_row::<bool>(index, &marker)?.is_none()
            || (!record.range_deletions.is_empty() && !has_tag(index, &group, "")?)
        {
            page.names.push(name);
        }
    }
    Ok(page)
}
