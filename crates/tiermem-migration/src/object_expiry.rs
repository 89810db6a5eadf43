//! Proposes the deletion of objects whose TTL has ended. The shard selects them, so the leader reads
//! only the earliest expiry time in the shard row.

use std::time::Duration;

use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Result, TtlTime};
use tiermem_shard::{Command, Outcome};
use tokio::time::{Instant, sleep};

use crate::engine::TICK;
use crate::expiry::{CLOCK_RETRY_INTERVAL, TtlManager};

/// The least pause after an entry of a backlog, during which the shard applies only other entries.
const MIN_ENTRY_PAUSE: Duration = Duration::from_millis(1);

impl TtlManager {
    pub(crate) async fn expire_objects(&self) -> Result<TaskReport> {
        let Some(first_time) = self.get_first_expiry_time()? else { return Ok(TaskReport::DONE) };
        let Some(estimate) = self.estimate_expiry_time() else { return Ok(TaskReport::DONE) };
        // Objects that become due within one tick share an entry.
        if first_time >= estimate {
            return Ok(TaskReport::DONE.run_after(first_time.duration_since(estimate).max(TICK)));
        }
        let member = &self.engine.member;
        let bounds = member.clock.fetch_recent_bounds().await?;
        let time = estimate.min(member.get_map().convert_to_ttl_time(bounds.earliest_us));
        while let Some(first_time) = self.get_first_expiry_time()? {
            if first_time >= time {
                let delay = first_time.duration_since(time).clamp(TICK, CLOCK_RETRY_INTERVAL);
                return Ok(TaskReport::DONE.run_after(delay));
            }
            let start_time = Instant::now();
            self.propose_object_expiry(time).await?;
            // The pause grows with the latency of the shard, so a backlog takes at most half of its time.
            sleep(start_time.elapsed().clamp(MIN_ENTRY_PAUSE, TICK)).await;
        }
        Ok(TaskReport::DONE)
    }

    fn get_first_expiry_time(&self) -> Result<Option<TtlTime>> {
        Ok(self.engine.get_shard_extension()?.get_first_object_expiry_time())
    }

    async fn propose_object_expiry(&self, time: TtlTime) -> Result<()> {
        let due_time = self.engine.member.get_aging_time();
        reach_failpoint(self.engine.member.id, "ObjectExpiry.before_proposal").await;
        let outcome = self.engine.shard.propose(&Command::ExpireObjects { time, due_time }).await?;
        let Outcome::ExpiredObjects(groups) = outcome else {
            return Err(Error::internal(format!("ExpireObjects had the outcome {outcome:?}")));
        };
        for (group, payloads) in &groups {
            self.engine.store.dram.remove_payloads(group, payloads);
        }
        Ok(())
    }
}
