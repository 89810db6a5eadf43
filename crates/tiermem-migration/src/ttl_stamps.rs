//! Proposes the start times of the TTLs that commits and changes of overrides have restarted.
//!
//! The leader reads the applied counter first and the clocks afterwards. The time therefore follows
//! every entry that it stamps, whatever delays that entry, this task or its proposal.

use std::time::Duration;

use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Result, TimeBounds};
use tiermem_shard::Command;
use tokio::time::{Instant, sleep};

use crate::engine::RETRY_DELAY;
use crate::expiry::TtlManager;

impl TtlManager {
    pub(crate) async fn stamp_ttls(&self) -> Result<TaskReport> {
        // A map without the TTL clock is outdated, and would convert the time by the aging clock.
        if self.engine.get_shard_extension()?.stamp_cursor.is_none()
            || !self.engine.member.get_map().has_ttl_clock()
        {
            return Ok(TaskReport::DONE);
        }
        let (counter, bounds) = self.sample_counter_and_time().await?;
        let time = self.engine.member.get_map().convert_to_ttl_time(bounds.latest_us);
        reach_failpoint(self.engine.member.id, "TtlStamps.before_proposal").await;
        while self
            .engine
            .get_shard_extension()?
            .stamp_cursor
            .is_some_and(|cursor| cursor <= counter)
        {
            self.engine.shard.propose(&Command::StampTtls { counter, time }).await?;
        }
        Ok(TaskReport::DONE)
    }

    /// Returns the applied counter, and bounds of the time from clocks that were read after it.
    ///
    /// A stamp can end a TTL late by the width of its bounds, and waiting for narrower bounds does so
    /// by the duration of the wait. The wait ends once it has lasted as long as they are too wide, so
    /// that TTLs also start while the clocks never agree.
    async fn sample_counter_and_time(&self) -> Result<(u64, TimeBounds)> {
        let mut wait_duration = Duration::ZERO;
        loop {
            let (start_time, counter) = (Instant::now(), self.engine.get_shard_record()?.counter);
            let bounds = self.engine.member.clock.sample_bounds().await?;
            let width = Duration::from_micros(bounds.latest_us.saturating_sub(bounds.earliest_us));
            if width <= TimeBounds::MAX_PRECISE_WIDTH + wait_duration {
                return Ok((counter, bounds));
            }
            sleep(RETRY_DELAY).await;
            // A jump of the local monotonic clock widens the bounds, and must not count as a wait.
            wait_duration += start_time.elapsed().min(2 * RETRY_DELAY);
        }
    }
}
