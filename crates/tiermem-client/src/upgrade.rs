//! The operator calls of a rolling upgrade.

use crate::api::{
    ClusterVersions, FinalizeUpgradeRequest, FinalizeUpgradeResponse, GetVersionsRequest,
};
use crate::retry::Semantics;
use crate::shard_map::Target;
use crate::{Client, Result};

impl Client {
    /// Returns the active cluster version, and the versions that each node supports.
    pub async fn get_versions(&self) -> Result<ClusterVersions> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Read,
            GetVersionsRequest {},
            |mut stub, request| async move { stub.get_versions(request).await },
        )
        .await
    }

    /// Activates the newest version that any node supports, which cannot be undone. It fails with
    /// `InvalidArgument` while a node does not answer or does not support that version.
    pub async fn finalize_upgrade(&self) -> Result<FinalizeUpgradeResponse> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Idempotent,
            FinalizeUpgradeRequest {},
            |mut stub, request| async move { stub.finalize_upgrade(request).await },
        )
        .await
    }
}
