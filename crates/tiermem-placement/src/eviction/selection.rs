//! Selects the data that loses its last local copy, in two passes over the groups of a shard.
//!
//! The survey sums the bytes by rank, in bounded memory, and derives one cutoff for the shard. The
//! plan then evicts everything up to it. Data with the same rank was mostly written together, so
//! whole segments empty, and compaction has little to rewrite.

use std::collections::BTreeMap;
use std::time::Duration;

use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::{DurableTier, GroupRecord, Usage};
use tiermem_storage::{Result, index::IndexRead};

use super::CONGESTED_UTILIZATION;
use crate::parts::{plan_eviction, sample_evictable_parts};
use crate::space::{TARGET_UTILIZATION, count_local_bytes};
use crate::{Context, History, Job, Purpose};

/// A rank keeps this many leading bits of an idle time, which bounds the size of a survey.
const IDLE_TIME_BIT_COUNT: u32 = 12;

/// The kinds of data, in the order of their eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EvictionClass {
    /// One touch has promoted it from the archive, and none has followed, as in a scan.
    Probation,
    /// Any other data without a pin.
    Regular,
    /// Groups with a hold, or without move budget.
    Protected,
}

/// The position of a group or a payload in the order of eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EvictionRank {
    /// It decides first.
    pub class: EvictionClass,
    /// The latest stored write or read.
    pub access_time: AgingTime,
}

impl EvictionRank {
    /// The rank of a whole group; `None` if it is pinned.
    fn of_group(record: &GroupRecord, context: &Context<'_>) -> Result<Option<Self>> {
        let (placement, damping) = (&record.placement, context.policy.damping());
        let (history, access_time) =
            (History::decode(&placement.history)?, placement.last_access_time);
        let lacks_budget = damping.nvme_residency && history.get_budget_time() > context.now;
        let class = match () {
            () if placement.requirement.has_local_pin => return Ok(None),
            () if placement.tier == DurableTier::Archive => EvictionClass::Regular,
            () if placement.hold_time.is_some() => EvictionClass::Protected,
            () if history.is_on_probation(access_time) => EvictionClass::Probation,
            () if lacks_budget => EvictionClass::Protected,
            () => EvictionClass::Regular,
        };
        Ok(Some(Self { class, access_time }))
    }

    /// Raises the access time by less than 0.05% of the idle time at `now`.
    fn round_up(self, now: AgingTime) -> Self {
        let idle_us = now.duration_since(self.access_time).as_micros() as u64;
        let shift = (u64::BITS - idle_us.leading_zeros()).saturating_sub(IDLE_TIME_BIT_COUNT);
        let rounded_time = now - Duration::from_micros(idle_us >> shift << shift);
        Self {
            access_time: if self.access_time > now { AgingTime::NEVER } else { rounded_time },
            ..self
        }
    }
}

/// The first pass.
#[derive(Debug)]
pub struct EvictionSurvey {
    last_class: EvictionClass,
    can_upload: bool,
    warm_copy_count: u8,
    start_time: AgingTime,
    /// The local bytes of all groups after their possible uploads.
    total_bytes: u64,
    bytes_by_rank: BTreeMap<EvictionRank, u64>,
}

impl EvictionSurvey {
    /// Starts a survey of the classes up to `last_class`. Without `can_upload`, fresh payloads stay.
    pub fn new(last_class: EvictionClass, can_upload: bool, context: &Context<'_>) -> Self {
        let (warm_copy_count, start_time) = (context.policy.warm_copy_count(), context.now);
        Self {
            last_class,
            can_upload,
            warm_copy_count,
            start_time,
            total_bytes: 0,
            bytes_by_rank: BTreeMap::new(),
        }
    }

    /// Accounts for one group.
    pub fn add_group(
        &mut self,
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        context: &Context<'_>,
    ) -> Result<()> {
        self.total_bytes += match self.can_upload {
            true => self.count_freed_bytes(record.usage),
            false => count_local_bytes(record.usage, self.warm_copy_count),
        };
        for (rank, bytes) in self.rank_bytes(index, group, record, context)? {
            *self.bytes_by_rank.entry(rank).or_default() += bytes;
        }
        Ok(())
    }

    /// Selects the share of the surveyed bytes by which `utilization` exceeds the target.
    pub fn finish(self, utilization: f64) -> Option<EvictionPlan> {
        let (mut cutoffs, mut selected_bytes, mut remaining_bytes) = ([None; 2], 0, 0);
        for (&rank, &bytes) in &self.bytes_by_rank {
            let is_protected = rank.class == EvictionClass::Protected;
            let target = if is_protected { CONGESTED_UTILIZATION } else { TARGET_UTILIZATION };
            let excess_bytes =
                (self.total_bytes as f64 * (1.0 - target / utilization)).ceil() as u64;
            if selected_bytes >= excess_bytes {
                break;
            }
            (cutoffs, remaining_bytes) = ([cutoffs[1], Some(rank)], excess_bytes - selected_bytes);
            selected_bytes += bytes;
        }
        let [full_cutoff, partial_cutoff] = cutoffs;
        Some(EvictionPlan {
            full_cutoff,
            partial_cutoff: partial_cutoff?,
            remaining_bytes,
            survey: self,
        })
    }

    /// What the eviction of `usage` frees, beyond what its upload would.
    fn count_freed_bytes(&self, usage: Usage) -> u64 {
        let warm_bytes = usage.warm_bytes + if self.can_upload { usage.fresh_bytes } else { 0 };
        count_local_bytes(Usage { warm_bytes, ..Usage::default() }, self.warm_copy_count)
    }

    /// Divides the evictable bytes of a group by their rounded ranks. Its old parts rank before it.
    fn rank_bytes(
        &self,
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        context: &Context<'_>,
    ) -> Result<Vec<(EvictionRank, u64)>> {
        let (mut remaining_bytes, mut shares) = (self.count_freed_bytes(record.usage), Vec::new());
        if remaining_bytes == 0 || !context.policy.is_archive_durable() {
            return Ok(shares);
        }
        let group_rank = EvictionRank::of_group(record, context)?;
        let max_rank = EvictionRank { class: self.last_class, access_time: AgingTime::NEVER };
        let part_cutoff = group_rank.map_or(max_rank, |rank| rank.min(max_rank));
        for (rank, usage) in sample_evictable_parts(index, group, record, part_cutoff, context)? {
            let bytes = self.count_freed_bytes(usage).min(remaining_bytes);
            remaining_bytes -= bytes;
            shares.push((rank, bytes));
        }
        shares.extend(group_rank.map(|rank| (rank, remaining_bytes)));
        shares.retain(|(rank, bytes)| *rank <= max_rank && *bytes > 0);
        Ok(shares
            .into_iter()
            .map(|(rank, bytes)| (rank.round_up(self.start_time), bytes))
            .collect())
    }
}

/// The second pass.
#[derive(Debug)]
pub struct EvictionPlan {
    survey: EvictionSurvey,
    /// Everything up to this rank is evicted.
    full_cutoff: Option<EvictionRank>,
    /// Of the data with this next rank, only `remaining_bytes` are. After an import, or while the
    /// aging clock is stopped, all data may have one rank.
    partial_cutoff: EvictionRank,
    remaining_bytes: u64,
}

impl EvictionPlan {
    /// The next job for `group`. One that evicts parts is bounded, so the caller repeats the call.
    pub fn plan_job(
        &mut self,
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        context: &Context<'_>,
    ) -> Result<Option<Job>> {
        let cutoff =
            if self.remaining_bytes > 0 { Some(self.partial_cutoff) } else { self.full_cutoff };
        let Some(cutoff) = cutoff.filter(|_| self.survey.count_freed_bytes(record.usage) > 0)
        else {
            return Ok(None);
        };
        for (rank, bytes) in self.survey.rank_bytes(index, group, record, context)? {
            if rank == self.partial_cutoff {
                self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes);
            }
        }
        let can_upload = self.survey.can_upload;
        if EvictionRank::of_group(record, context)?.is_none_or(|rank| rank > cutoff) {
            let job = plan_eviction(index, group, record, cutoff, context)?;
            return Ok(job.filter(|job| can_upload || !job.needs_upload()));
        }
        Ok(Some(Job {
            target: (record.placement.tier == DurableTier::Nvme).then_some(DurableTier::Archive),
            upload_until: can_upload.then_some(AgingTime::NEVER),
            estimated_bytes: if can_upload { record.usage.fresh_bytes } else { 0 },
            ..Job::plan_demotion(index, group, record, Purpose::Eviction)?
        }))
    }
}
