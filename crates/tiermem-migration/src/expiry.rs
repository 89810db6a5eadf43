//! Proposes the deletion of groups whose TTL has ended. The shard decides: a commit or a change of
//! the TTL that precedes the entry in the log keeps the group.

use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{AgingTime, Result};
use tiermem_shard::{Command, query};

use crate::engine::{Engine, PAGE_LENGTH};

impl Engine {
    pub(crate) async fn expire_groups(&self) -> Result<TaskReport> {
        while let Some(time) = self.get_expiry_time() {
            if self.expire_page(time).await? < PAGE_LENGTH {
                let delay = self.find_next_delay(|| {
                    let rows = self.shard.take_snapshot().rows;
                    let next = query::list_expired_groups(&rows, AgingTime::NEVER, 1)?;
                    Ok(next.first().map(|(expiry_time, _)| expiry_time.duration_since(time)))
                })?;
                return Ok(TaskReport::DONE.run_after(delay));
            }
        }
        Ok(TaskReport::DONE)
    }

    /// The time up to which TTLs have ended, if this node can be sure of it.
    fn get_expiry_time(&self) -> Option<AgingTime> {
        let (map, time_us) = (self.member.get_map(), self.member.clock.get_confirmed_time_us()?);
        // A node that has missed the upgrade of the map must not expire by a fast aging clock.
        (map.has_ttl_clock() || map.clock.scale <= 1.0).then(|| map.convert_to_ttl_time(time_us))
    }

    /// Returns the number of proposed deletions.
    async fn expire_page(&self, time: AgingTime) -> Result<usize> {
        let rows = self.shard.take_snapshot().rows;
        let mut groups = Vec::new();
        for (_, group) in
            self.member.check_index(query::list_expired_groups(&rows, time, PAGE_LENGTH))?
        {
            groups.extend(self.get_group(&rows, &group)?.map(|record| (group, record.version)));
        }
        drop(rows);
        if groups.is_empty() {
            return Ok(0);
        }
        reach_failpoint(self.member.id, "Expiry.before_proposal").await;
        self.shard.propose(&Command::Expire { groups: groups.clone(), time }).await?;
        let rows = self.shard.take_snapshot().rows;
        for (group, _) in &groups {
            if self.get_group(&rows, group)?.is_none() {
                self.store.dram.evict_group(group);
            }
        }
        Ok(groups.len())
    }
}
