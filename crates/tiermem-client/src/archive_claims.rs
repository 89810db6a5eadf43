//! The operator calls for the claims of a cluster and its copies on the archive.

use crate::api::{
    ArchiveClaim, CreateArchiveHoldRequest, ForgetArchiveClaimRequest, ListArchiveClaimsRequest,
    TakeArchiveOwnershipRequest,
};
use crate::retry::Semantics;
use crate::shard_map::Target;
use crate::{Client, Result};

impl Client {
    /// Lists the claim of this cluster, then those of its original and its copies.
    pub async fn list_archive_claims(&self) -> Result<Vec<ArchiveClaim>> {
        let request = ListArchiveClaimsRequest {};
        self.call_admin(Target::Seed, Semantics::Read, request, |mut stub, request| async move {
            stub.list_archive_claims(request).await
        })
        .await
        .map(|response| response.claims)
    }

    /// Keeps all packs for later copies of the node directories. Returns the ID of the new claim, which
    /// lasts until [`Self::forget_archive_claim`].
    pub async fn create_archive_hold(&self) -> Result<String> {
        let id = format!("{:016x}", rand::random::<u64>());
        self.call_admin(
            Target::Seed,
            Semantics::Idempotent,
            CreateArchiveHoldRequest { id: id.clone() },
            |mut stub, request| async move { stub.create_archive_hold(request).await },
        )
        .await
        .map(|_| id)
    }

    /// Declares that the copy with the claim `id` never runs again.
    pub async fn forget_archive_claim(&self, id: &str) -> Result<()> {
        let has_claim = async || {
            let claims = self.list_archive_claims().await.ok()?;
            Some(claims.iter().any(|claim| claim.id == id))
        };
        let had_claim = has_claim().await;
        match self.send_forget_request(id).await {
            // The retry after a lost reply finds no such claim.
            Err(_) if had_claim == Some(true) && has_claim().await == Some(false) => Ok(()),
            result => result,
        }
    }

    async fn send_forget_request(&self, id: &str) -> Result<()> {
        let request = ForgetArchiveClaimRequest { id: id.to_owned() };
        self.call_admin(
            Target::Seed,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.forget_archive_claim(request).await },
        )
        .await
        .map(drop)
    }

    /// Declares that the original of this cluster and all other copies never run again.
    pub async fn take_archive_ownership(&self) -> Result<()> {
        let request = TakeArchiveOwnershipRequest {};
        self.call_admin(
            Target::Seed,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.take_archive_ownership(request).await },
        )
        .await
        .map(drop)
    }
}
