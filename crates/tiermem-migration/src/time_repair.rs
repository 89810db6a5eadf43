//! Repairs the times of a shard that are in the future. Format 3 took them from the wall clock of
//! one node, and more than two wrong clocks still produce them.

use std::sync::Arc;

use tiermem_control::Command::AdvanceRequestClock;
use tiermem_member::MAX_STORED_TIME_LEAD;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::Result;
use tiermem_replica::{Shard, submit_and_broadcast};
use tiermem_shard::{Command, query};

use crate::housekeeping::Housekeeper;
use crate::migrator::Migrator;

impl Housekeeper {
    pub(crate) async fn repair_times(&self) -> Result<TaskReport> {
        let result = repair_request_clock(&self.engine.migrator, &self.engine.shard).await;
        result
            .and(repair_stored_times(&self.engine.migrator, &self.engine.shard).await)
            .map(|()| TaskReport::DONE)
    }
}

/// Moves the request clock of the cluster past a floor in the future. The floor itself cannot be
/// lowered: the results below it are gone, so their retries would be applied again.
async fn repair_request_clock(migrator: &Arc<Migrator>, shard: &Shard) -> Result<()> {
    let record = migrator.member.check_index(query::get_shard(&shard.take_snapshot().rows))?;
    let floor_us = record.request_floor_us;
    let time_us = migrator.member.get_unix_time_us();
    if migrator.member.clock.is_undisputed()
        && migrator.member.get_map().convert_to_request_time(time_us) < floor_us
    {
        tracing::warn!(shard = %shard.id, floor_us, time_us, "the request floor is in the future");
        let command = AdvanceRequestClock { time_us, floor_us };
        submit_and_broadcast(&migrator.replicas, command).await?;
    }
    Ok(())
}

async fn repair_stored_times(migrator: &Migrator, shard: &Shard) -> Result<()> {
    let extension =
        migrator.member.check_index(query::get_shard_extension(&shard.take_snapshot().rows))?;
    let (map, clock) = (migrator.member.get_map(), &migrator.member.clock);
    // The margin covers the commits that overtake this entry on their way into the log.
    let compute_limit = |time_us| map.convert_to_ttl_time(time_us) + MAX_STORED_TIME_LEAD;
    let needs_repair = |time_us| {
        extension.max_ttl_start.is_none_or(|start| start > compute_limit(time_us))
            && map.has_ttl_clock()
            && clock.is_stable()
    };
    if !needs_repair(migrator.member.get_unix_time_us()) {
        return Ok(());
    }
    // The time of this node is in the past if its machine has just been paused.
    let time_us = clock.sample_bounds().await?.latest_us;
    if needs_repair(time_us) {
        let (aging_time, ttl_time) = (map.clock.convert(time_us), compute_limit(time_us));
        shard.propose(&Command::ClampTimes { aging_time, ttl_time }).await?;
    }
    Ok(())
}
