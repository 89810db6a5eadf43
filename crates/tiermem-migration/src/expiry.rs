//! Proposes the deletion of groups whose TTL has ended. The shard decides: a commit or a change of
//! the TTL that precedes the entry in the log keeps the group.

use std::sync::Arc;

use tiermem_proto::Result;
use tiermem_proto::fault::reach_failpoint;
use tiermem_shard::{Command, query};

use crate::engine::{Engine, PAGE_LENGTH};

impl Engine {
    pub(crate) async fn run_expiry(self: Arc<Self>) {
        loop {
            match self.expire_page().await {
                Ok(PAGE_LENGTH) => {}
                result => self.pause_after("expiry", result.map(|_| true)).await,
            }
        }
    }

    /// Returns the number of proposed deletions.
    async fn expire_page(&self) -> Result<usize> {
        let Some(time_us) = self.member.clock.get_confirmed_time_us() else { return Ok(0) };
        let map = self.member.get_map();
        // A node that has missed the upgrade of the map must not expire by a fast aging clock.
        if !map.has_ttl_clock() && map.clock.scale > 1.0 {
            return Ok(0);
        }
        let (rows, time) = (self.shard.take_snapshot().rows, map.convert_to_ttl_time(time_us));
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
