//! The operator calls of a rolling upgrade.

use crate::api::{
    ClusterVersions, FinalizeUpgradeRequest, FinalizeUpgradeResponse, GetVersionsRequest,
};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result};

impl Client {
    /// Returns the active cluster version, and the versions that each node supports.
    pub async fn get_versions(&self) -> Result<ClusterVersions> {
        let state = RetryState::new(Semantics::Read, None);
        self.call_unary(Target::AnyNode, state, |attempt| async move {
            attempt.create_admin_stub().get_versions(GetVersionsRequest {}).await
        })
        .await
    }

    /// Activates the newest version that any node supports, which cannot be undone. It fails with
    /// `InvalidArgument` while a node does not answer or does not support that version.
    pub async fn finalize_upgrade(&self) -> Result<FinalizeUpgradeResponse> {
        let state = RetryState::new(Semantics::Idempotent, None);
        self.call_unary(Target::AnyNode, state, |attempt| async move {
            attempt.create_admin_stub().finalize_upgrade(FinalizeUpgradeRequest {}).await
        })
        .await
    }
}
