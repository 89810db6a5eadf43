//! Creates and restores backups. Both calls need the admin role.

use std::time::Duration;

use crate::api::{
    CreateBackupRequest, CreateBackupResponse, IncompleteBackupPolicy, RestoreRequest,
    RestoreResponse,
};
use crate::retry::Semantics;
use crate::shard_map::Target;
use crate::{Client, Error, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Client {
    /// Backs up every write that was acknowledged before the call, and waits for that. It fails with
    /// `Conflict` if the backup lacks data that cannot be read.
    ///
    /// Each poll that is not the last passes the number of remaining shards to `report_progress`. The
    /// timeout of the client applies to one poll, so the wait has no limit while the archive is down.
    pub async fn create_backup(&self, mut report_progress: impl FnMut(u32)) -> Result<()> {
        let mut request = CreateBackupRequest::default();
        loop {
            let poll = self.call_admin(
                Target::AnyNode,
                Semantics::Idempotent,
                request,
                |mut stub, request| async move { stub.create_backup(request).await },
            );
            let CreateBackupResponse { pending_shard_count, cursor } = poll.await?;
            if pending_shard_count == 0 {
                return Ok(());
            }
            report_progress(pending_shard_count);
            request = CreateBackupRequest { cursor };
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Builds a cluster on running nodes from the backups in their archive, and waits until they have
    /// started as members and written their first backup. One of this client's endpoints coordinates.
    ///
    /// Each poll that is not the last is passed to `report_progress`. After an error, a call with the same
    /// `request` resumes the restore.
    pub async fn restore(
        &self,
        mut request: RestoreRequest,
        mut report_progress: impl FnMut(&RestoreResponse),
    ) -> Result<RestoreResponse> {
        loop {
            let poll = self.call_admin(
                Target::Seed,
                Semantics::Idempotent,
                request.clone(),
                |mut stub, request| async move { stub.restore(request).await },
            );
            let response: RestoreResponse = poll.await?;
            if request.incomplete_backups() == IncompleteBackupPolicy::Skip
                && response.incomplete_backups != request.incomplete_backups
            {
                return Err(Error::invalid_argument(
                    "the nodes cannot skip incomplete backups; upgrade them, and repeat the restore",
                ));
            }
            if response.is_complete {
                return Ok(response);
            }
            report_progress(&response);
            request.restore_id = response.restore_id;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
