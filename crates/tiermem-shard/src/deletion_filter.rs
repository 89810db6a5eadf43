//! Refuses a delayed commit whose condition on absence holds only because of a later deletion.
//!
//! `Table::DeletionFilter` is a Bloom filter whose cells hold versions. A deletion writes its version to
//! the cells of its namespace, group, name prefix or object. The least version in the cells of such a scope
//! is thus an upper bound of its latest deletion. The table has at most 2^16 rows, and needs no collection.
//!
//! A false positive only delays a commit: the refusal is not recorded, and names the version with which a
//! live client sends it again.

use std::collections::HashSet;

use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::{Error, ErrorKind, GroupKey};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::keys::{self, Key, Table};
use crate::rows::{self, get_row};
use crate::writer::Writer;
use crate::{Commit, Condition, Operation};

/// A commit that deletes more objects and ranges is recorded as a deletion in its whole group.
const MAX_RECORDED_NAME_COUNT: usize = 32;

/// The hash of what a deletion covers.
#[derive(Clone, Copy)]
pub(crate) struct DeletionScope(u64);

impl DeletionScope {
    /// `key` is the encoded key of a group, or the prefix of a namespace.
    pub fn for_namespace(key: &[u8]) -> Self {
        Self(xxh3_64(&keys::encode_namespace(key)))
    }

    pub fn for_group(group: &GroupKey) -> Self {
        Self(xxh3_64(group.as_bytes()))
    }

    fn narrow_to_object(self, name: &str) -> Self {
        Self(xxh3_64_with_seed(name.as_bytes(), self.0))
    }

    fn narrow_to_prefix(self, prefix: &[u8]) -> Self {
        Self(xxh3_64_with_seed(prefix, !self.0))
    }

    /// The scope of a prefix of all names in a range. Its length is a power of two, so that a condition
    /// has few prefixes to check.
    fn narrow_to_range(self, [prefix, start, end]: [&str; 3]) -> Self {
        let common_length = start.bytes().zip(end.bytes()).take_while(|(a, b)| a == b).count();
        let prefix = match common_length > prefix.len() {
            true => &start.as_bytes()[..common_length],
            false => prefix.as_bytes(),
        };
        let exponent = prefix.len().checked_ilog2();
        exponent.map_or(self, |exponent| self.narrow_to_prefix(&prefix[..1 << exponent]))
    }

    /// Returns the scopes below this group that contain the object `name`.
    fn list_for_name(self, name: &str) -> impl Iterator<Item = Self> {
        let prefixes = (0..usize::BITS).map_while(|exponent| name.as_bytes().get(..1 << exponent));
        prefixes
            .map(move |prefix| self.narrow_to_prefix(prefix))
            .chain([self.narrow_to_object(name)])
    }

    /// Returns the scopes of all deletions among `operations`, whether or not their objects exist. A range
    /// in an absent group covers that group, so that it also refuses a delayed creation of the group.
    pub fn list_for_operations(
        group: &GroupKey,
        operations: &[Operation],
        is_group_absent: bool,
    ) -> Vec<Self> {
        let mut scopes = Vec::new();
        for operation in operations {
            match operation {
                Operation::Delete { name } if scopes.len() < MAX_RECORDED_NAME_COUNT => {
                    scopes.push(Self::for_group(group).narrow_to_object(name));
                }
                Operation::DeleteRange { prefix, start, end }
                    if !is_group_absent && scopes.len() < MAX_RECORDED_NAME_COUNT =>
                {
                    scopes.push(Self::for_group(group).narrow_to_range([prefix, start, end]));
                }
                Operation::Delete { .. }
                | Operation::DeleteRange { .. }
                | Operation::DeleteGroup => return vec![Self::for_group(group)],
                Operation::Put { .. }
                | Operation::Append { .. }
                | Operation::Trim { .. }
                | Operation::SetTtl { .. } => {}
            }
        }
        scopes
    }

    fn encode_cell_keys(self) -> [Key; 3] {
        [0, 16, 32].map(|shift| {
            Key::new(Table::DeletionFilter).with_bytes(&((self.0 >> shift) as u16).to_be_bytes())
        })
    }

    fn may_be_deleted_after(self, index: &dyn IndexRead, version: u64) -> Result<bool> {
        for key in self.encode_cell_keys() {
            if get_row(index, &key)?.unwrap_or(0u64) <= version {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The name of the object that `condition` requires to be absent or empty.
fn get_absent_name(condition: &Condition) -> Option<&str> {
    match condition {
        Condition::ObjectVersion(name, 0) | Condition::TraceLength(name, 0) => Some(name),
        _ => None,
    }
}

/// Whether a commit only deletes objects that it requires to be absent. It changes no data, so it is no
/// touch and restarts no TTL. It only makes delayed commits of those objects fail.
pub fn is_deletion_of_absent_objects(commit: &Commit, version: ClusterVersion) -> bool {
    let is_deletion = |operation| matches!(operation, &Operation::Delete { .. });
    if !version.supports(Feature::LATE_COMMIT_FENCES)
        || commit.operations.is_empty()
        || !commit.operations.iter().all(is_deletion)
    {
        return false;
    }
    let absent_names: HashSet<_> = (commit.conditions.iter())
        .filter_map(|condition| match condition {
            Condition::ObjectVersion(name, 0) => Some(name),
            _ => None,
        })
        .collect();
    commit.operations.iter().all(
        |operation| matches!(operation, Operation::Delete { name } if absent_names.contains(name)),
    )
}

/// Whether a group or an object has a row although one of `conditions` requires its absence.
pub fn may_violate_absence(
    index: &dyn IndexRead,
    group: &GroupKey,
    conditions: &[Condition],
) -> Result<bool> {
    let Some(record) = rows::get_group_row(index, group)? else { return Ok(false) };
    for name in conditions.iter().filter_map(get_absent_name) {
        if rows::get_object(index, group, &record, name)?.is_some() {
            return Ok(true);
        }
    }
    Ok(conditions.iter().any(|condition| matches!(condition, Condition::GroupVersion(0))))
}

/// Whether a deletion after `observed_version` may be the reason why one of `conditions` holds.
pub fn may_depend_on_later_deletion(
    index: &dyn IndexRead,
    group: &GroupKey,
    conditions: &[Condition],
    observed_version: u64,
) -> Result<bool> {
    let record = rows::get_group_row(index, group)?;
    let group_scope = DeletionScope::for_group(group);
    // The row of a group outlives the deletion of its namespace for a while.
    let mut scopes = vec![DeletionScope::for_namespace(group.as_bytes())];
    if record.is_none_or(|record| record.version > observed_version) {
        scopes.push(group_scope);
        let names = conditions.iter().filter_map(get_absent_name);
        scopes.extend(names.flat_map(|name| group_scope.list_for_name(name)));
    }
    for scope in scopes {
        if scope.may_be_deleted_after(index, observed_version)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The refusal of a commit that [`may_depend_on_later_deletion`], by a shard at `shard_version`.
pub fn create_outdated_error(observed_version: u64, shard_version: u64) -> Error {
    let message = format!(
        "the commit requires an absence, and a deletion may follow its observed_version {observed_version}"
    );
    let mut error = Error::new(ErrorKind::Conflict, message);
    error.detail.shard_version = shard_version;
    error
}

impl Writer<'_> {
    /// Records deletions at the current value of the counter, which this command must have taken.
    pub fn add_to_deletion_filter(&mut self, scopes: &[DeletionScope]) {
        if self.extension.cluster_version.supports(Feature::LATE_COMMIT_FENCES) {
            let version = self.shard.counter;
            for key in scopes.iter().flat_map(|scope| scope.encode_cell_keys()) {
                self.put(&key, &version);
            }
        }
    }

    /// As [`Self::add_to_deletion_filter`], for a command that takes no version itself.
    pub fn add_to_deletion_filter_at_new_version(&mut self, scopes: &[DeletionScope]) {
        if self.extension.cluster_version.supports(Feature::LATE_COMMIT_FENCES) {
            self.advance_counter();
            self.add_to_deletion_filter(scopes);
        }
    }
}
