//! The operator calls for the claims of a cluster and its copies on the archive.

use crate::api::{
    ArchiveClaim, ForgetArchiveClaimRequest, ListArchiveClaimsRequest, TakeArchiveOwnershipRequest,
};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result};

impl Client {
    /// Lists the claim of this cluster, then those of its original and its copies.
    pub async fn list_archive_claims(&self) -> Result<Vec<ArchiveClaim>> {
        let state = RetryState::new(Semantics::Read, None);
        let call = self.call_unary(Target::Seed, state, |attempt| async move {
            attempt.create_admin_stub().list_archive_claims(ListArchiveClaimsRequest {}).await
        });
        Ok(call.await?.claims)
    }

    /// Declares that the copy with the claim `id` never runs again.
    pub async fn forget_archive_claim(&self, id: &str) -> Result<()> {
        let state = RetryState::new(Semantics::Idempotent, None);
        let call = self.call_unary(Target::Seed, state, |attempt| async move {
            let request = ForgetArchiveClaimRequest { id: id.to_owned() };
            attempt.create_admin_stub().forget_archive_claim(request).await
        });
        call.await.map(drop)
    }

    /// Declares that the original of this cluster and all other copies never run again.
    pub async fn take_archive_ownership(&self) -> Result<()> {
        let state = RetryState::new(Semantics::Idempotent, None);
        let call = self.call_unary(Target::Seed, state, |attempt| async move {
            attempt.create_admin_stub().take_archive_ownership(TakeArchiveOwnershipRequest {}).await
        });
        call.await.map(drop)
    }
}
