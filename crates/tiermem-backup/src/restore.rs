//! Builds a cluster from the backups in an archive.
//!
//! One node selects the backups and creates a [`RestorePlan`]. Each node then loads its replicas by
//! itself, and all start as members once all have loaded.

mod damaged_rows;
mod load;
mod selection;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tiermem_config::Config;
use tiermem_control::{
    ArchiveOwnership, ClusterMap, ClusterPolicy, ControlBackup, Founder, LossHold, RestoreOrigin,
};
use tiermem_member::get_ownership;
use tiermem_proto::codec::Extension;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{BackupObjectKind, BootId, Error, PackId, Result, ShardId, codec};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{Claim, PackStore};
use xxhash_rust::xxh3::xxh3_64;

pub use self::damaged_rows::DamagedRows;
pub use self::load::{LoadError, load_replica};
use self::selection::{Selection, select_backups};
pub use self::selection::{find_source_cluster, read_source_version};

/// The step by which a restore raises versions and epochs. A source would need years to assign this
/// many after its last backup.
const COUNTER_STEP: u64 = 1 << 40;
/// Twice the time after which a running cluster replaces its claim.
pub const MAX_CLAIM_AGE: Duration = Duration::from_secs(600);

/// The choices of the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreOptions {
    /// The new cluster runs beside its source.
    pub is_clone: bool,
    /// The cluster time after which backups are ignored.
    pub max_time_us: Option<u64>,
    /// Missing backups and packs, and a full archive, do not stop the restore.
    pub accepts_data_loss: bool,
}

/// Everything that determines the first state of a restored cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePlan {
    /// The choices of the operator.
    pub options: RestoreOptions,
    /// The time of the restore.
    pub time_us: u64,
    /// The manifest from which each data shard is loaded. A shard without one starts empty.
    pub manifests: BTreeMap<ShardId, PackId>,
    /// The peer addresses of the nodes of the source.
    pub source_addresses: Vec<String>,
    /// The first map. Its version is also the first counter of each shard.
    pub map: ClusterMap,
    /// A node of cluster version 6 drops it.
    pub extension: Extension<PlanExtension>,
}

/// What a [`RestorePlan`] inherits from the earlier plans of its command.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PlanExtension {
    /// The restore ID of the plan that this one replaces, or 0 for the first plan of a command.
    pub previous_restore_id: u64,
    /// The damage that the selection of the backups has avoided.
    pub damaged_rows: DamagedRows,
}

/// The nodes of the new cluster.
pub struct Founders {
    /// They get the IDs 1, 2, ... in order.
    pub nodes: Vec<Founder>,
    /// The policy on which their configuration files agree.
    pub policy: ClusterPolicy,
    /// Their configuration if the files set no key.
    pub default_config: Config,
    /// The median of their wall clocks.
    pub time_us: u64,
    /// The newest cluster version that all of them and this node support.
    pub cluster_version: ClusterVersion,
}

impl RestorePlan {
    /// Identifies the restore in the map of the new cluster.
    pub fn get_origin(&self) -> RestoreOrigin {
        *self.map.extension.restore_origin.as_deref().expect("create_plan sets the origin")
    }

    /// The result of [`compute_claim_id`] for the nodes of the plan.
    pub fn get_claim_id(&self) -> u64 {
        get_ownership(&self.map).claim.expect("create_plan sets the claim")
    }

    /// Lists the shards that skip an incomplete backup for an earlier one.
    pub fn list_rolled_back_shards(&self) -> Vec<ShardId> {
        let damaged_rows = &self.extension.damaged_rows;
        let is_rolled_back = |shard: &ShardId| {
            (self.manifests.get(shard))
                .is_some_and(|object| !damaged_rows.list_affected_shards(*object).contains(shard))
        };
        damaged_rows.list_incomplete_shards().into_iter().filter(is_rolled_back).collect()
    }

    /// Whether both plans were created from the same backups.
    pub fn has_same_backups(&self, other: &Self) -> bool {
        let get_newest_map = |plan: &Self| plan.map.extension.backups.last().map(|map| map.object);
        self.manifests == other.manifests && get_newest_map(self) == get_newest_map(other)
    }

    /// Whether the source has written a claim between `earlier` and this plan, and so has run.
    pub fn has_new_source_claim(&self, earlier: &Self) -> bool {
        let earlier = get_ownership(&earlier.map);
        get_ownership(&self.map).replaced_claims.iter().any(|id| !earlier.has_claim(*id))
    }

    /// Whether the source may have written a claim within [`MAX_CLAIM_AGE`] before the plan. The time of an
    /// empty claim is unknown, and reads as 0.
    pub async fn has_recent_source_claim(&self, packs: &PackStore) -> Result<bool> {
        let min_time_us = self.time_us.saturating_sub(MAX_CLAIM_AGE.as_micros() as u64);
        for id in get_ownership(&self.map).replaced_claims.clone() {
            if packs
                .read_claim(id)
                .await?
                .is_none_or(|claim| !(1..=min_time_us).contains(&claim.write_time_us))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes the first claim of the new cluster, which stops the deletions of all other clusters.
    /// Returns false if the restore continues without it.
    pub async fn write_claim(&self, packs: &PackStore) -> Result<bool> {
        let replicas = self.map.shards[&ShardId::CONTROL].replicas.iter();
        let endpoints = replicas.map(|id| self.map.nodes[id].info.endpoint.clone()).collect();
        let claim =
            Claim { is_copy: true, write_time_us: self.time_us, endpoints, ..Claim::default() };
        self.check_write(packs.write_claim(self.get_claim_id(), claim).await)
    }

    /// Records the first counter in the archive, so that a later restore starts above it. It must
    /// return before a cluster that is no clone serves a request.
    pub async fn reserve_counter(&self, packs: &PackStore) -> Result<()> {
        let (shard, kind) = (ShardId::CONTROL, BackupObjectKind::Rows);
        let marker = PackId::for_backup(shard, self.map.version, BootId::default(), kind, 0);
        self.check_write(packs.upload_empty_pack(marker).await).map(drop)
    }

    /// Returns whether a write has succeeded, or an error unless the restore continues without it.
    fn check_write(&self, result: Result<(), StorageError>) -> Result<bool> {
        match result {
            Err(StorageError::Full(_)) if self.options.accepts_data_loss => Ok(false),
            Err(StorageError::Full(cause)) => Err(Error::invalid_argument(format!(
                "{cause}; add space, or use --accept-data-loss to serve without a claim and a backup \
                 until there is some"
            ))),
            result => Ok(result.map(|()| true)?),
        }
    }
}

/// Converts an error of the archive. A retry cannot overcome a missing or invalid object.
fn convert_error(error: StorageError) -> Error {
    match error {
        StorageError::Unavailable(_) | StorageError::Full(_) => error.into(),
        _ => Error::invalid_argument(format!("the backup is incomplete or has expired: {error}")),
    }
}

/// Combines the policy of the `source` with that of the new `files`. A key keeps the value of the source,
/// as an override, unless the files differ both from `default_config` and from the files of the source.
fn merge_policies(
    source: &ClusterPolicy,
    files: ClusterPolicy,
    default_config: &Config,
) -> ClusterPolicy {
    let defaults = default_config.extract_policy();
    let mut overrides = source.compute_effective_values();
    overrides.retain(|key, value| {
        let file_value = files.file_values.get(key).or(defaults.get(key));
        file_value != Some(value)
            && [defaults.get(key), source.file_values.get(key)].contains(&file_value)
    });
    ClusterPolicy { overrides, ..files }
}

/// The ID of the claim with which a restore on `founders` stops the deletions of its source. A repeated
/// attempt thus leaves no second claim.
pub fn compute_claim_id(founders: &[Founder]) -> u64 {
    xxh3_64(&codec::encode(&Vec::from_iter(founders.iter().map(|founder| &founder.info))))
}

/// Derives the ID of a restore from the upper half of `nonce`. The lower half identifies `options` and the
/// nodes with `claim_id`, so the function maps an ID to itself only if those are the same.
pub fn compute_restore_id(nonce: u64, options: RestoreOptions, claim_id: u64) -> u64 {
    nonce >> 32 << 32 | xxh3_64(&codec::encode(&(options, claim_id))) >> 32
}

/// Selects the backups of the cluster of `packs`. `restore_id` is from [`compute_restore_id`].
pub async fn create_plan(
    packs: &PackStore,
    options: RestoreOptions,
    founders: &Founders,
    restore_id: u64,
    damaged_rows: &DamagedRows,
) -> Result<RestorePlan> {
    let (nodes, time_us) = (&founders.nodes, founders.time_us);
    let claim_id = compute_claim_id(nodes);
    let Selection { state, maps, source_addresses, manifests, backup_time_us, max_counter } =
        select_backups(packs, options, damaged_rows).await?;
    let source_addresses = source_addresses.into_iter().collect();
    let mut counter = max_counter + COUNTER_STEP;
    if options.accepts_data_loss {
        // A full archive may refuse the marker. The time then keeps the versions of two restores apart.
        counter += COUNTER_STEP / 2 + time_us.saturating_sub(backup_time_us);
    }
    let mut map = state.assign_to_founders(nodes, counter)?;
    map.extension.cluster_version = map.extension.cluster_version.max(ClusterVersion::MIN_SERVED);
    let RestoreOptions { is_clone, .. } = options;
    let mut ownership =
        ArchiveOwnership { claim: Some(claim_id), is_copy: is_clone, ..Default::default() };
    if !is_clone {
        adopt_source_claims(packs, &mut ownership).await?;
        map.extension.loss_hold = LossHold::for_restore(time_us);
    }
    map.extension.ownership = Some(Box::new(ownership));
    map.extension.policy =
        merge_policies(&map.extension.policy, founders.policy.clone(), &founders.default_config);
    // The cluster backs up its map at once, because no digest matches, and retains those of its source.
    let inherit_backup = |object| ControlBackup { object, time_us, digest: 0 };
    map.extension.backups = maps.into_iter().map(inherit_backup).collect();
    map.extension.restore_origin =
        Some(Box::new(RestoreOrigin { restore_id, is_clone, backup_time_us }));
    let extension = PlanExtension { damaged_rows: damaged_rows.clone(), ..Default::default() };
    Ok(RestorePlan {
        options,
        time_us,
        manifests,
        source_addresses,
        map,
        extension: extension.into(),
    })
}

/// Makes the claims of the source count as earlier claims of the new cluster, which then replaces them.
/// The claims of copies and clones stay foreign, so they keep their packs.
async fn adopt_source_claims(packs: &PackStore, ownership: &mut ArchiveOwnership) -> Result<()> {
    let ids = packs.list_claims().await?;
    let claims = try_join_all(Vec::from_iter(ids.iter().map(|id| packs.read_claim(*id)))).await?;
    for (id, claim) in ids.into_iter().zip(claims) {
        if let Some(claim) = claim.filter(|claim| !claim.is_copy) {
            ownership.replaced_claims.push_back(id);
            ownership.last_foreign_shard = ownership.last_foreign_shard.max(claim.last_shard_id);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_policy_keeps_the_values_that_the_new_files_do_not_set() {
        let parse_policy = |text| ClusterPolicy {
            file_values: Config::parse(text).unwrap().extract_policy(),
            ..ClusterPolicy::default()
        };
        let mut source = parse_policy("policy = { recall_window = '90d', upload_delay = '1h' }");
        source.overrides.insert("prices.nvme".into(), "0.5".into());
        let actual =
            merge_policies(&source, parse_policy("policy.upload_delay = '2h'"), &Config::default());
        let expected = parse_policy(
            "policy = { recall_window = '90d', upload_delay = '2h' }\nprices.nvme = 0.5",
        );
        assert_eq!(actual.compute_effective_values(), expected.file_values);
    }

    #[test]
    fn restored_policy_keeps_a_durable_archive_unless_the_files_change_it() {
        // (name, old files, override, new files, default of the new nodes, expected)
        let cases = [
            ("override beyond loopback", false, Some(true), false, false, true),
            ("override of an unchanged file", false, Some(true), false, true, true),
            ("key of the old files only", true, None, false, false, true),
            ("changed file", true, None, false, true, false),
        ];
        for (case_name, old_value, override_value, new_value, default_value, expected) in cases {
            let parse_config =
                |value| Config::parse(&format!("archive.durable = {value}")).unwrap();
            let [mut source, files] = [old_value, new_value].map(|value| ClusterPolicy {
                file_values: parse_config(value).extract_policy(),
                ..ClusterPolicy::default()
            });
            let key = "archive.durable";
            source.overrides.extend(override_value.map(|value| (key.into(), value.to_string())));
            let actual = merge_policies(&source, files, &parse_config(default_value));
            assert_eq!(actual.compute_effective_values()[key], expected.to_string(), "{case_name}");
        }
    }
}
