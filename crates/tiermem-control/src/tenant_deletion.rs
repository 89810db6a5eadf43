//! The steps of the deletion of a tenant in the cluster map.
//!
//! The first step removes the tenant and its tokens. Its name stays reserved until every shard has
//! fenced its writes and deleted its data, which the second step reports.
//!
//! A deletion that must find the tenant empty seals it first. Nodes then refuse its writes, and each
//! shard fences those in flight before it reports whether it has data.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{DEFAULT_TENANT, Error, ErrorKind, ShardId, limits};

use crate::{AccessCommand, ClusterMap, compute_tenant_key};

/// What keeps a tenant apart from deleted tenants of the same name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TenantDeletions {
    /// For each unfinished deletion, the first map version without the tenant.
    pub pending: BTreeMap<String, u64>,
    /// For each sealed tenant, the first map version with the seal.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub seals: BTreeMap<String, u64>,
    /// The map version in which the latest deletion began.
    latest_version: u64,
    /// For each tenant, `latest_version` at its creation, unless that was 0.
    incarnations: Arc<BTreeMap<String, u64>>,
    /// By the hash of a name, the map version in which its latest deletion began. A restore repeats
    /// that deletion in older backups.
    deletion_versions: Arc<BTreeMap<u64, u64>>,
    /// For a tenant that has succeeded a deleted one, the next shard ID at its creation.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    first_shard_ids: Arc<BTreeMap<String, ShardId>>,
}

/// A step of a deletion. Each may be delayed or repeated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum TenantDeletionStep {
    /// Has no effect unless `incarnation` is the result of [`ClusterMap::get_incarnation`].
    Begin { name: String, incarnation: Option<u64> },
    /// All shards have applied the deletion that began in `map_version`.
    Finish { name: String, map_version: u64 },
    /// Suspends the writes of the tenant, if it has `incarnation`.
    Seal { name: String, incarnation: u64 },
    /// Ends the seal of `map_version`. The deletion begins if the tenant `is_empty` and has no token.
    Unseal { name: String, map_version: u64, is_empty: bool },
}

impl ClusterMap {
    /// A number that no earlier tenant with the name `tenant` had; `None` if there is no such tenant.
    pub fn get_incarnation(&self, tenant: &str) -> Option<u64> {
        let incarnation = self.extension.tenant_deletions.incarnations.get(tenant);
        self.access.tenants.contains_key(tenant).then(|| incarnation.copied().unwrap_or(0))
    }

    /// The map version in which the latest deletion of a tenant with the name `tenant` began.
    pub fn find_deletion_version(&self, tenant: &str) -> Option<u64> {
        self.find_deletion_version_by_key(compute_tenant_key(tenant))
    }

    pub(crate) fn find_deletion_version_by_key(&self, tenant_key: u64) -> Option<u64> {
        self.extension.tenant_deletions.deletion_versions.get(&tenant_key).copied()
    }

    /// Whether the start key of `shard` may have a group name of a deleted predecessor of `tenant`.
    pub fn predates_tenant(&self, shard: ShardId, tenant: &str) -> bool {
        let first_id = self.extension.tenant_deletions.first_shard_ids.get(tenant);
        self.find_deletion_version(tenant).is_some() && first_id.is_none_or(|first| shard < *first)
    }

    /// The data shards for which [`Self::predates_tenant`] holds. Without a deletion, it visits none.
    pub fn list_shards_predating<'a>(
        &'a self,
        tenant: &'a str,
    ) -> impl Iterator<Item = (ShardId, &'a crate::ShardAssignment)> {
        let shards = self.find_deletion_version(tenant).map(|_| self.data_shards());
        shards.into_iter().flatten().filter(move |(id, _)| self.predates_tenant(*id, tenant))
    }

    pub(crate) fn change_access(&mut self, command: AccessCommand) -> Result<(), Error> {
        let new_name = match &command {
            AccessCommand::PutTenant { name, .. } if self.get_incarnation(name).is_none() => {
                name.clone()
            }
            _ => return Arc::make_mut(&mut self.access).apply(command),
        };
        let is_successor = self.extension.cluster_version.supports(Feature::TENANT_FIRST_SHARD_IDS)
            && self.find_deletion_version(&new_name).is_some();
        let first_shard_id = self.get_next_shard_id();
        let deletions = &mut self.extension.tenant_deletions;
        if deletions.pending.contains_key(&new_name) {
            let message = format!(
                "tenant {new_name:?} is still being deleted; `tiermem tenant delete` waits for the end"
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        Arc::make_mut(&mut self.access).apply(command)?;
        if is_successor {
            Arc::make_mut(&mut deletions.first_shard_ids).insert(new_name.clone(), first_shard_id);
        }
        if deletions.latest_version != 0 {
            Arc::make_mut(&mut deletions.incarnations).insert(new_name, deletions.latest_version);
        }
        Ok(())
    }

    pub(crate) fn apply_deletion_step(&mut self, step: TenantDeletionStep) -> Result<(), Error> {
        match step {
            TenantDeletionStep::Begin { name, incarnation } => {
                limits::validate_tenant(&name)?;
                let is_pending = self.extension.tenant_deletions.pending.contains_key(&name);
                if !is_pending && self.get_incarnation(&name) == incarnation {
                    self.change_access(AccessCommand::DeleteTenant(name.clone()))?;
                    let deletions = &mut self.extension.tenant_deletions;
                    deletions.seals.remove(&name);
                    Arc::make_mut(&mut deletions.first_shard_ids).remove(&name);
                    deletions.latest_version = self.version + 1;
                    Arc::make_mut(&mut deletions.incarnations).remove(&name);
                    Arc::make_mut(&mut deletions.deletion_versions)
                        .insert(compute_tenant_key(&name), deletions.latest_version);
                    deletions.pending.insert(name, deletions.latest_version);
                }
            }
            TenantDeletionStep::Seal { name, incarnation } => {
                if self.get_incarnation(&name) == Some(incarnation) && name != DEFAULT_TENANT {
                    self.extension.tenant_deletions.seals.entry(name).or_insert(self.version + 1);
                }
            }
            TenantDeletionStep::Unseal { name, map_version, is_empty } => {
                let seals = &mut self.extension.tenant_deletions.seals;
                if seals.get(&name) == Some(&map_version) {
                    seals.remove(&name);
                    if is_empty && !self.access.has_tokens(&name) {
                        let incarnation = self.get_incarnation(&name);
                        self.apply_deletion_step(TenantDeletionStep::Begin { name, incarnation })?;
                    }
                }
            }
            TenantDeletionStep::Finish { name, map_version } => {
                let pending = &mut self.extension.tenant_deletions.pending;
                if pending.get(&name) == Some(&map_version) {
                    pending.remove(&name);
                }
            }
        }
        Ok(())
    }
}
