//! Lets attempts and promotions to DRAM meet payloads that have no location yet.

use std::time::Duration;

use tiermem_holder::request_locations;
use tiermem_placement::CopyTask;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, GroupKey, Result};
use tiermem_shard::{PayloadRecord, Slot, query};
use tokio::time::Instant;

use crate::attempt::AttemptRunner;

const LOCATION_TIMEOUT: Duration = Duration::from_secs(5);

impl AttemptRunner {
    /// Gives the unlocated payloads of `tasks` their locations, and drops those that have been deleted
    /// meanwhile, so that a busy writer cannot make an attempt fail.
    pub(crate) async fn locate_tasks(&self, tasks: Vec<CopyTask>) -> Result<Vec<CopyTask>> {
        if is_planted(Bug::MigratedInlinePayload) {
            return Ok(tasks);
        }
        let mut located = Vec::with_capacity(tasks.len());
        for task in tasks {
            if let Some(payload) = self.locate_payload(&task.group, task.slot, task.payload).await?
            {
                located.push(CopyTask { payload, ..task });
            }
        }
        Ok(located)
    }

    /// Waits until `payload` has locations. Returns `None` if it is deleted first.
    pub(crate) async fn locate_payload(
        &self,
        group: &GroupKey,
        slot: Slot,
        mut payload: PayloadRecord,
    ) -> Result<Option<PayloadRecord>> {
        let mut deadline = None;
        while payload.is_unlocated() {
            if let Some(deadline) = deadline {
                if Instant::now() >= deadline {
                    return Err(Error::unavailable(format!(
                        "shard {} has not committed the locations of its new payloads within \
                         {LOCATION_TIMEOUT:?}",
                        self.engine.shard.id
                    )));
                }
                request_locations(&self.engine.shard).await;
            }
            deadline.get_or_insert_with(|| Instant::now() + LOCATION_TIMEOUT);
            let current = query::get_payload(&self.engine.shard.take_snapshot().rows, group, slot);
            let Some(current) = self.engine.member.check_index(current)? else { return Ok(None) };
            payload = current;
        }
        Ok(Some(payload))
    }
}
