//! Decides between a backup that lacks payloads and the earlier backups of its shard.
//!
//! The newest backup loses the missing payloads, and an earlier one loses all later changes of the shard.
//! The restored cluster deletes the other backups, so only the operator can choose.

use std::collections::BTreeSet;

use tiermem_backup::restore::{DamagedRows, Founders, RestorePlan, create_plan};
use tiermem_proto::api::{IncompleteBackupPolicy, RestoreRequest};
use tiermem_proto::{Error, PackId, Result, ShardId};

use crate::NodeService;

/// Fails unless the `incomplete_backups` of `request` suits its other fields.
pub(super) fn validate_policy(request: &RestoreRequest) -> Result<()> {
    let cause = match IncompleteBackupPolicy::try_from(request.incomplete_backups) {
        Err(_) => "has an unknown value",
        Ok(IncompleteBackupPolicy::Unspecified)
            if !request.accept_data_loss || request.is_clone =>
        {
            return Ok(());
        }
        Ok(_) if !request.accept_data_loss => "needs accept_data_loss",
        Ok(_) => return Ok(()),
    };
    Err(Error::invalid_argument(format!("incomplete_backups {cause}")))
}

impl NodeService {
    /// Returns `None` if the nodes may start from `plan`, whose backups of `incomplete_shards` lack payloads and
    /// mark `marked_packs` as damaged. Otherwise, it returns the damage that the next plan must avoid.
    pub(super) async fn check_incomplete_backups(
        &self,
        plan: &RestorePlan,
        founders: &Founders,
        policy: IncompleteBackupPolicy,
        incomplete_shards: &BTreeSet<ShardId>,
        marked_packs: BTreeSet<PackId>,
    ) -> Result<Option<DamagedRows>> {
        // A clone deletes no backup.
        let keeps_backups = policy == IncompleteBackupPolicy::Keep
            || policy == IncompleteBackupPolicy::Unspecified && plan.options.is_clone;
        if incomplete_shards.is_empty() || keeps_backups {
            return Ok(None);
        }
        let mut damaged_rows = plan.extension.damaged_rows.clone();
        damaged_rows.marked_packs.extend(marked_packs);
        for shard in incomplete_shards {
            damaged_rows
                .incomplete_backups
                .entry(plan.manifests[shard])
                .or_default()
                .insert(*shard);
        }
        let (packs, restore_id) =
            (self.open_packs(plan.map.cluster_id), plan.get_origin().restore_id);
        let next_plan =
            create_plan(&packs, plan.options, founders, restore_id, &damaged_rows).await?;
        let changed_shards = incomplete_shards
            .iter()
            .filter(|shard| next_plan.manifests.get(shard) != plan.manifests.get(shard));
        let changed_ids = Vec::from_iter(changed_shards.map(|shard| shard.0));
        if changed_ids.is_empty() || policy == IncompleteBackupPolicy::Skip {
            return Ok((!changed_ids.is_empty()).then_some(damaged_rows));
        }
        Err(Error::invalid_argument(format!(
            "the newest backups of the shards {changed_ids:?} lack payloads, and their earlier backups \
             may be complete; add `--incomplete-backups keep` to restore the newest ones with unreadable \
             objects, or `--incomplete-backups skip` to return each of these shards to its last complete \
             backup, without any later change"
        )))
    }
}
