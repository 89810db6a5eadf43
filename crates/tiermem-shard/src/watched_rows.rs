//! The rows of which one changes whenever the version of a group does.

use tiermem_proto::{GroupKey, codec};

use crate::keys::{self, Table};
use crate::rows::NamespaceRow;

/// The keys of the row of `group` and of that of its namespace, whose deletion hides the group.
pub fn list_keys(group: &GroupKey) -> [Vec<u8>; 2] {
    [keys::encode_group(Table::Groups, group), keys::encode_namespace(group.as_bytes())]
        .map(|key| key.to_vec())
}

/// Whether `key` may be among the results of [`list_keys`].
pub fn is_watchable(key: &[u8]) -> bool {
    [Table::Groups, Table::Namespaces].into_iter().any(|table| key.first() == Some(&(table as u8)))
}

/// For the row of a namespace, a number that changes only with its deletion and its creation. That row also
/// counts the groups, and the creation of one group must not wake the watchers of all others.
pub fn find_incarnation(key: &[u8], value: Option<&[u8]>) -> Option<u64> {
    let value = value.filter(|_| key.first() == Some(&(Table::Namespaces as u8)))?;
    Some(codec::decode::<NamespaceRow>(value).ok()?.created_version)
}
