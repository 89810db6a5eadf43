//! Deletion of tenants.
//!
//! Every write names the version of the cluster map in which its tenant existed. The deletion of a
//! tenant leaves a fence with the first map version without it, and apply refuses the writes of that
//! tenant from older maps. A write that was in flight is thus either deleted or refused, however
//! long it was delayed. A fence is permanent, holds no name, and is inherited by splits.

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::{self, Extension};
use tiermem_proto::{GroupKey, limits};
use tiermem_storage::index::IndexRead;
use tiermem_storage::{Result, StorageError};
use xxhash_rust::xxh3::xxh3_128;

use crate::keys::{self, Key, Table};
use crate::rows::get_row;
use crate::writer::Writer;

/// The number of namespaces that one entry deletes.
const NAMESPACE_BUDGET: usize = 256;

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct TenantFence {
    map_version: u64,
    /// The last namespace row that was deleted, while further ones remain.
    cursor: Option<Key>,
}

fn encode_fence(tenant: &str) -> Key {
    Key::new(Table::TenantFences).with_bytes(&xxh3_128(tenant.as_bytes()).to_be_bytes())
}

/// Whether `rows` have the whole deletion of `tenant` that began in `map_version`.
pub fn has_deleted_tenant(rows: &dyn IndexRead, tenant: &str, map_version: u64) -> Result<bool> {
    let fence: Extension<TenantFence> = get_row(rows, &encode_fence(tenant))?.unwrap_or_default();
    Ok(fence.0.map_version >= map_version && fence.0.cursor.is_none())
}

impl Writer<'_> {
    fn get_tenant_fence(&self, tenant: &str) -> Result<TenantFence> {
        Ok(get_row::<Extension<_>>(&self.rows, &encode_fence(tenant))?.unwrap_or_default().0)
    }

    /// Whether the tenant of the encoded group key or prefix `target` was deleted after
    /// `map_version`. A write from a map with all deletions reads no row here.
    pub fn is_tenant_deleted(&self, target: &[u8], map_version: u64) -> Result<bool> {
        if map_version >= self.extension.tenant_fence_version {
            return Ok(false);
        }
        let names = keys::decode_namespace(&keys::encode_namespace(target));
        let [tenant, _] = names.unwrap_or_default();
        Ok(map_version < self.get_tenant_fence(&tenant)?.map_version)
    }

    fn put_tenant_fence(&mut self, tenant: &str, fence: TenantFence) {
        self.extension.tenant_fence_version =
            self.extension.tenant_fence_version.max(fence.map_version);
        self.put(&encode_fence(tenant), &Extension(fence));
    }

    /// Applies [`crate::Command::FenceTenant`].
    pub fn fence_tenant(&mut self, tenant: &str, map_version: u64) -> Result<()> {
        if map_version > self.get_tenant_fence(tenant)?.map_version {
            self.put_tenant_fence(tenant, TenantFence { map_version, cursor: None });
        }
        Ok(())
    }

    /// Fences `tenant`, deletes its next namespaces and returns their names. Once none is left, a
    /// repetition has no effect, so it cannot delete the data of a later tenant of the same name.
    pub fn delete_tenant(&mut self, tenant: &str, map_version: u64) -> Result<Vec<String>> {
        let fence = self.get_tenant_fence(tenant)?;
        let cursor = fence.cursor.filter(|_| fence.map_version == map_version);
        let is_finished = map_version <= fence.map_version && cursor.is_none();
        if is_finished || limits::validate_bound("tenant", tenant).is_err() {
            return Ok(Vec::new());
        }
        let range = keys::select_namespaces(tenant, "").starting_after(cursor);
        let rows = self.read_rows(&range, NAMESPACE_BUDGET)?;
        let cursor = rows.get(NAMESPACE_BUDGET - 1).map(|(key, _)| Key::from(key));
        self.put_tenant_fence(tenant, TenantFence { map_version, cursor });
        let mut namespaces = Vec::new();
        for (key, value) in rows {
            let [_, namespace] = keys::decode_namespace(&key).ok_or_else(|| {
                StorageError::undecodable(format!("the namespace key {key:?} is invalid"))
            })?;
            let prefix = GroupKey::encode_prefix(tenant, &namespace, "");
            self.remove_namespace(&prefix, &codec::decode(&value)?)?;
            namespaces.push(namespace);
        }
        Ok(namespaces)
    }
}
