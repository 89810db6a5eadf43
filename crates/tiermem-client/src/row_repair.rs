//! The operator call that resumes a shard whose replicas have halted because of wrong rows.

use std::time::Duration;

use tokio::time::Instant;

use crate::api::RepairShardRequest;
use crate::retry::Semantics;
use crate::shard_map::Target;
use crate::{Client, Error, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Client {
    /// Makes the halted replicas of a shard recompute their derived rows, and waits until they resume.
    /// With `accept_data_loss`, they delete the damaged groups if they cannot resume otherwise.
    pub async fn repair_shard(&self, shard_id: u32, accept_data_loss: bool) -> Result<()> {
        let mut request = RepairShardRequest { shard_id, accept_data_loss, log_index: 0 };
        let deadline = Instant::now() + self.options.timeout;
        loop {
            let call = self.call_admin(
                Target::AnyNode,
                Semantics::Idempotent,
                request,
                |mut stub, request| async move { stub.repair_shard(request).await },
            );
            let response = call.await?;
            if response.halted_count == 0 {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(Error::unavailable(format!(
                    "the repair of shard {shard_id} continues on {} replicas; see `tiermem status`",
                    response.halted_count
                )));
            }
            request.log_index = response.log_index;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
