//! What an operator sees of the claims, and the commands that remove them.

use std::sync::Arc;

use futures::future::try_join_all;
use tiermem_control::ArchiveOwnership;
use tiermem_member::Warning;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, Result, api};
use tiermem_storage::pack::{format_claim_id, parse_claim_id};

use crate::ClaimManager;
use crate::{OwnershipCall, TICK_INTERVAL, call_control_leader};

const WARNING_CODE: &str = "archive_shared";

/// Returns the cause and the remedy if `ownership` forbids the deletion of packs.
pub(crate) fn describe_sharing(ownership: &ArchiveOwnership) -> Option<(String, String)> {
    const EFFECT: &str = "no pack is deleted, so the packs of deleted and rewritten data leak, \
                          and erasure in the archive is held";
    if ownership.is_copy {
        let mut cause = format!(
            "this cluster runs on copied, restored or moved directories, and the original may \
             need its packs: no backup is written, {EFFECT}"
        );
        if ownership.published_claim.is_some() && ownership.foreign_claims.is_empty() {
            cause += "; the original has no claim, so if it runs with format 3, it deletes packs \
                      that this cluster needs until you stop or upgrade it";
        }
        let remedy = "in a drill, do nothing; if the original never runs again, run \
                      `tiermem archive take-ownership`";
        return Some((cause, remedy.to_owned()));
    }
    let id = format_claim_id(*ownership.foreign_claims.first()?);
    let cause = format!(
        "a copy of this cluster has a claim on the archive, or a hold keeps its packs: {EFFECT}"
    );
    let remedy = format!(
        "see `tiermem archive claims`; once the copy never runs again, run \
         `tiermem archive forget {id}`"
    );
    Some((cause, remedy))
}

pub(crate) async fn run_warning_updates(manager: Arc<ClaimManager>) {
    loop {
        match manager.member.get_map().extension.ownership.as_deref().and_then(describe_sharing) {
            Some(_) if manager.member.get_map().is_clone() => {
                manager.member.warnings.set(Warning::new(
                    WARNING_CODE,
                    "this cluster is a clone, whose claim holds erasure in the archive of its source",
                    "after the drill, stop its nodes and run `tiermem archive forget` on the source",
                ));
            }
            Some((cause, remedy)) => {
                manager.member.warnings.set(Warning::new(WARNING_CODE, cause, remedy))
            }
            None => manager.member.warnings.clear(WARNING_CODE),
        }
        manager.member.activity.sleep_until_tick(TICK_INTERVAL).await;
    }
}

fn parse_id_argument(id: &str) -> Result<u64> {
    parse_claim_id(id).ok_or_else(|| {
        Error::invalid_argument(format!("claim ID {id:?} is not 16 hexadecimal digits"))
    })
}

impl ClaimManager {
    /// Serves `Admin.ListArchiveClaims`.
    pub async fn list_archive_claims(&self) -> Result<Vec<api::ArchiveClaim>> {
        let ownership = &call_control_leader(self, OwnershipCall::ListClaims).await??;
        let ids = ownership.published_claim.iter().chain(&ownership.foreign_claims);
        let describe_claim = |&id| async move {
            let claim = self.store.packs.read_claim(id).await?.unwrap_or_default();
            let is_own = ownership.has_claim(id);
            Ok(api::ArchiveClaim {
                id: format_claim_id(id),
                is_own,
                is_copy: if is_own { ownership.is_copy } else { claim.is_copy },
                is_hold: claim.is_hold(),
                write_time_us: claim.write_time_us,
                endpoints: claim.endpoints,
            })
        };
        try_join_all(ids.map(describe_claim).collect::<Vec<_>>()).await
    }

    /// Serves `Admin.CreateArchiveHold`.
    pub async fn create_archive_hold(&self, id: &str) -> Result<()> {
        let id = parse_id_argument(id)?;
        if !self.member.get_map().extension.cluster_version.supports(Feature::ARCHIVE_HOLDS) {
            return Err(Error::invalid_argument(
                "a hold needs cluster version 6; run `tiermem upgrade finalize` first",
            ));
        }
        call_control_leader(self, OwnershipCall::CreateHold(id)).await??;
        Ok(())
    }

    /// Serves `Admin.ForgetArchiveClaim`.
    pub async fn forget_archive_claim(&self, id: &str) -> Result<()> {
        call_control_leader(self, OwnershipCall::ForgetClaim(parse_id_argument(id)?)).await??;
        Ok(())
    }

    /// Serves `Admin.TakeArchiveOwnership`.
    pub async fn take_archive_ownership(&self) -> Result<()> {
        call_control_leader(self, OwnershipCall::TakeOwnership).await??;
        Ok(())
    }
}
