//! Proposes the deletion of groups whose TTL has ended. The shard decides: a commit or a change of
//! the TTL that precedes the entry in the log keeps the group. A TTL that was copied from the first
//! shard of a namespace deletes only after that shard has confirmed it, and a restored TTL only
//! after all shards of the namespace have.

use std::sync::Arc;
use std::time::Duration;

use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{GroupKey, Result, TtlTime};
use tiermem_shard::{Command, OverrideAddress, query};

use crate::engine::{Engine, PAGE_LENGTH};
use crate::override_copies::OverrideCopier;

/// The longest time between two attempts while a peer has not reached the end of a TTL.
pub(crate) const CLOCK_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Starts the TTLs of one led shard, and expires its groups and objects.
pub(crate) struct TtlManager {
    pub engine: Arc<Engine>,
    override_copier: Arc<OverrideCopier>,
}

impl TtlManager {
    pub fn new(engine: Arc<Engine>, override_copier: Arc<OverrideCopier>) -> Self {
        Self { engine, override_copier }
    }

    pub(crate) async fn expire_groups(&self) -> Result<TaskReport> {
        // The entries up to this one include groups whose TTL cannot be confirmed.
        let (mut cursor, mut unconfirmed) = (None, Vec::new());
        while let Some(time) = self.estimate_expiry_time() {
            let rows = self.engine.shard.take_snapshot().rows;
            let page = query::list_expired_groups_after(&rows, cursor.as_ref(), time, PAGE_LENGTH);
            drop(rows);
            let page = self.engine.member.check_index(page)?;
            if !page.is_empty() {
                let bounds = self.engine.member.clock.fetch_recent_bounds().await?;
                let time =
                    time.min(self.engine.member.get_map().convert_to_ttl_time(bounds.earliest_us));
                let due_count = page.partition_point(|(expiry_time, _)| *expiry_time < time);
                self.expire_page(&page[..due_count], time, &mut unconfirmed).await?;
                if let Some((expiry_time, _)) = page.get(due_count) {
                    let delay = expiry_time.duration_since(time).min(CLOCK_RETRY_INTERVAL);
                    return Ok(TaskReport::DONE.run_after(delay));
                }
            }
            cursor = page.last().filter(|_| !unconfirmed.is_empty()).cloned();
            if page.len() < PAGE_LENGTH {
                if !unconfirmed.is_empty() {
                    return Ok(TaskReport::FAILED);
                }
                let delay = self.engine.find_next_delay(|| {
                    let rows = self.engine.shard.take_snapshot().rows;
                    let next = query::list_expired_groups(&rows, TtlTime::NEVER, 1)?;
                    Ok(next.first().map(|(expiry_time, _)| expiry_time.duration_since(time)))
                })?;
                return Ok(TaskReport::DONE.run_after(delay));
            }
        }
        Ok(TaskReport::DONE)
    }

    /// The time up to which TTLs have ended, according to this node alone.
    pub(crate) fn estimate_expiry_time(&self) -> Option<TtlTime> {
        let (map, time_us) =
            (self.engine.member.get_map(), self.engine.member.get_confirmed_time_us()?);
        // A node that has missed the upgrade of the map must not expire by a fast aging clock.
        (map.has_ttl_clock() || map.clock.scale <= 1.0).then(|| map.convert_to_ttl_time(time_us))
    }

    /// Returns the groups of `page` with their versions, without those that inherit their TTL from a
    /// namespace in `unconfirmed`. Adds each namespace whose TTL cannot be confirmed to that list.
    async fn confirm_ttls(
        &self,
        page: &[(TtlTime, GroupKey)],
        unconfirmed: &mut Vec<OverrideAddress>,
    ) -> Result<Vec<(GroupKey, u64)>> {
        let (mut groups, mut confirmed) = (Vec::new(), None);
        for (_, group) in page {
            let Some(record) =
                self.engine.get_group(&self.engine.shard.take_snapshot().rows, group)?
            else {
                continue;
            };
            let address = OverrideAddress::of_namespace(group);
            if record.overrides.own.ttl.is_none() && confirmed.as_ref() != Some(&address) {
                if unconfirmed.contains(&address) {
                    continue;
                }
                if let Err(error) = self.override_copier.confirm_namespace_ttl(&address).await {
                    tracing::debug!(shard = %self.engine.shard.id, %error, "cannot confirm a TTL");
                    unconfirmed.push(address);
                    continue;
                }
                confirmed = Some(address);
            }
            groups.push((group.clone(), record.version));
        }
        Ok(groups)
    }

    /// `time` precedes the confirmations, so a TTL that ends by then was in force until its end.
    async fn expire_page(
        &self,
        page: &[(TtlTime, GroupKey)],
        time: TtlTime,
        unconfirmed: &mut Vec<OverrideAddress>,
    ) -> Result<()> {
        let groups = self.confirm_ttls(page, unconfirmed).await?;
        if groups.is_empty() {
            return Ok(());
        }
        reach_failpoint(self.engine.member.id, "Expiry.before_proposal").await;
        self.engine.shard.propose(&Command::Expire { groups: groups.clone(), time }).await?;
        let rows = self.engine.shard.take_snapshot().rows;
        for (group, _) in &groups {
            if self.engine.get_group(&rows, group)?.is_none() {
                self.engine.store.dram.evict_group(group);
            }
        }
        Ok(())
    }
}
