//! The bytes that count against the quota of a tenant, besides values and records.
//!
//! The index repeats the names of the tenant, the namespace and the group in the rows of each
//! object. Every item is therefore charged its whole path and a constant for its rows.
//!
//! Each group row has the sum for its objects. A group that format 3 created has none until
//! `CountMetadata` entries have read its objects in key order. The sum covers exactly the objects
//! that have been read, so the deletion of an object never subtracts what was not added.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiermem_proto::GroupKey;
use tiermem_proto::codec::{self, is_default};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::counter::Counter;
use crate::keys::{self, Key};
use crate::rows::ObjectRow;
use crate::writer::Writer;
use crate::{GroupRecord, query};

/// The charge for a namespace, a group or an object, besides its path.
const ITEM_BYTES: u64 = 64;
/// The charge for a record of a trace, besides its data.
const RECORD_BYTES: u64 = 16;
/// The number of objects that one `CountMetadata` reads.
const OBJECT_BUDGET: usize = 1024;

/// The fields that a group row has gained since format 3. The stored names are short, because every
/// commit rewrites the row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GroupExtension {
    /// The charge for the counted objects; `None` if counting has not begun.
    #[serde(rename = "m", skip_serializing_if = "is_default")]
    pub(crate) metadata_bytes: Option<u64>,
    /// The key of the first object that has not been counted, while counting is in progress.
    #[serde(rename = "c", skip_serializing_if = "is_default")]
    pub(crate) count_cursor: Option<Key>,
    /// The placement of single payloads.
    #[serde(rename = "p", skip_serializing_if = "is_default")]
    pub parts: crate::parts::PartState,
    /// Present once the group has had an object with search fields.
    #[serde(rename = "s", skip_serializing_if = "is_default")]
    pub(crate) search: Option<Box<crate::search::SearchState>>,
    /// The number of payloads that no commit has added: index pages, and replacements of trimmed ones.
    #[serde(rename = "r", skip_serializing_if = "is_default")]
    pub(crate) replacement_count: u64,
    /// Present if the group has a TTL that has restarted at cluster version 6 or later.
    #[serde(rename = "t", skip_serializing_if = "is_default")]
    pub(crate) ttl_mark: Option<crate::ttl_stamps::TtlMark>,
    /// The version of the latest commit, if an expiry of objects has followed it.
    #[serde(rename = "v", skip_serializing_if = "is_default")]
    pub(crate) commit_version: Option<u64>,
    /// The latest commit had `Commit::defers_ttls`.
    #[serde(rename = "d", skip_serializing_if = "is_default")]
    pub(crate) has_deferred_ttls: bool,
    /// What compression saves in the payloads that `usage` counts.
    #[serde(rename = "z", skip_serializing_if = "is_default")]
    pub(crate) savings: crate::Savings,
}

/// The charge for a namespace, without its groups.
pub fn measure_namespace(tenant: &str, namespace: &str) -> u64 {
    ITEM_BYTES + (tenant.len() + namespace.len()) as u64
}

/// The charge for a group, without its objects.
pub fn measure_empty_group(group: &GroupKey) -> u64 {
    let terminator_count = 3;
    ITEM_BYTES + (group.as_bytes().len() - GroupKey::HASH_LENGTH - terminator_count) as u64
}

/// The charge for an object that is not a trace, without its data.
pub fn measure_value(
    group: &GroupKey,
    name_bytes: usize,
    metadata: &BTreeMap<String, String>,
) -> u64 {
    let entry_bytes: usize = metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
    measure_empty_group(group) + (name_bytes + entry_bytes) as u64
}

/// The charge for a trace, without the data of its records.
pub fn measure_trace(group: &GroupKey, name_bytes: usize, record_count: u64) -> u64 {
    measure_empty_group(group) + name_bytes as u64 + record_count * RECORD_BYTES
}

/// Whether the namespace of the encoded group key or prefix `target` has a row in this shard.
pub fn has_namespace(index: &dyn IndexRead, target: &[u8]) -> Result<bool> {
    Ok(index.get(&keys::encode_namespace(target))?.is_some())
}

/// The charge for `group` and for its namespace, as far as they exist.
pub fn measure_group_and_namespace(index: &dyn IndexRead, group: &GroupKey) -> Result<u64> {
    let [tenant, namespace, _] = group.decode_names();
    let namespace_bytes = measure_namespace(&tenant, &namespace);
    Ok(match query::get_group(index, group)? {
        Some(record) => namespace_bytes + record.sum_charged_bytes(group),
        None if has_namespace(index, group.as_bytes())? => namespace_bytes,
        None => 0,
    })
}

/// The charge for creating `group` and its namespace, as far as they are absent.
pub fn measure_creation(index: &dyn IndexRead, group: &GroupKey) -> Result<u64> {
    let [tenant, namespace, _] = group.decode_names();
    let bytes = measure_namespace(&tenant, &namespace) + measure_empty_group(group);
    Ok(bytes.saturating_sub(measure_group_and_namespace(index, group)?))
}

impl GroupRecord {
    /// Whether [`Self::sum_charged_bytes`] covers the names and metadata of all objects.
    pub fn is_metadata_counted(&self) -> bool {
        self.extension.metadata_bytes.is_some() && self.extension.count_cursor.is_none()
    }

    /// What this record of `group` counts against the quota of its tenant.
    pub fn sum_charged_bytes(&self, group: &GroupKey) -> u64 {
        // A payload can hold trimmed records beside a remaining one.
        let payload_bytes = self.get_logical_usage().sum_bytes();
        measure_empty_group(group)
            + self.logical_bytes.max(payload_bytes)
            + self.extension.metadata_bytes.unwrap_or(0)
    }

    /// An upper bound of the number of records in its traces, once the metadata is counted.
    pub fn estimate_max_record_count(&self) -> u64 {
        self.extension.metadata_bytes.unwrap_or(0) / RECORD_BYTES
    }

    /// What `object`, which is stored under `key`, contributes to `metadata_bytes`.
    pub(crate) fn measure_object(&self, group: &GroupKey, key: &[u8], object: &ObjectRow) -> u64 {
        let GroupExtension { metadata_bytes, count_cursor, .. } = &self.extension.0;
        if metadata_bytes.is_none() || count_cursor.as_deref().is_some_and(|cursor| key >= cursor) {
            return 0;
        }
        // The table byte and the group are followed by a version that starts with its byte count.
        let version_and_name = &key[1 + group.as_bytes().len()..];
        let name_bytes = version_and_name.len() - 1 - usize::from(version_and_name[0]);
        match object {
            ObjectRow::Value { metadata, .. } => measure_value(group, name_bytes, metadata),
            ObjectRow::Trace(trace) => {
                let record_count = trace.length.saturating_sub(trace.extension.start_offset);
                measure_trace(group, name_bytes, record_count)
            }
        }
    }

    pub(crate) fn charge_object(&mut self, group: &GroupKey, key: &[u8], object: &ObjectRow) {
        let bytes = self.measure_object(group, key, object);
        self.extension.metadata_bytes = self.extension.metadata_bytes.map(|sum| sum + bytes);
    }

    pub(crate) fn uncharge_object(
        &mut self,
        group: &GroupKey,
        key: &[u8],
        object: &ObjectRow,
    ) -> Result<()> {
        let bytes = self.measure_object(group, key, object);
        self.extension.metadata_bytes.as_mut().map_or(Ok(()), |sum| sum.decrease(bytes))
    }
}

impl Writer<'_> {
    /// Continues to count the objects of `groups`, in their order and within one budget.
    pub(crate) fn count_metadata(&mut self, groups: &[GroupKey]) -> Result<()> {
        let mut budget = OBJECT_BUDGET;
        for group in groups {
            let record = self.get_group(group)?.filter(|record| !record.is_metadata_counted());
            let Some(mut record) = record else { continue };
            let mut range = keys::select_objects(group, record.created_version, [""; 3]);
            range.start = record.extension.count_cursor.take().unwrap_or(range.start);
            let rows = self.read_rows(&range, budget + 1)?;
            record.extension.metadata_bytes.get_or_insert(0);
            record.extension.count_cursor = rows.get(budget).map(|(key, _)| Key::from(key));
            for (key, value) in &rows {
                record.charge_object(group, key, &codec::decode(value)?);
            }
            self.put_group(group, &record, record.get_index_entries());
            budget = budget.saturating_sub(rows.len());
            if budget == 0 {
                break;
            }
        }
        Ok(())
    }
}
