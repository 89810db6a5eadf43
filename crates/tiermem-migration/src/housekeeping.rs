//! Small entries that keep the state of the shard current.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tiermem_member::Warning;
use tiermem_placement::ArchiveLatencyFilter;
use tiermem_placement::Policy;
use tiermem_placement::reconciler::{Task, TaskReport};
use tiermem_proto::{Epoch, Result};
use tiermem_shard::{Command, ShardRecord, query};
use tokio::time::Instant;

use crate::engine::{Engine, TICK};

/// The request floor rises in steps, so that one entry collects the results of many commits.
const REQUEST_FLOOR_STEP_US: u64 = 1_000_000;
/// The pause between two entries that collect garbage, which leaves the log to commits.
const COLLECTION_DELAY: Duration = Duration::from_millis(2);
/// One run collects for this long, and then lets the next run do the other steps.
const COLLECTION_DURATION: Duration = Duration::from_millis(950);
/// The task renews the warning twice within this time.
const WARNING_TTL: Duration = Duration::from_secs(5);
/// The interval of the measurements while the archive latency disagrees with the policy.
const LATENCY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What housekeeping keeps between its runs.
struct HousekeepingState {
    latency_filter: ArchiveLatencyFilter,
    /// The time of the last run, if the archive latency disagreed with the policy in it.
    disagreement_time: Option<Instant>,
    /// When each open attempt was first found without an owner.
    ownerless_times: BTreeMap<Epoch, Instant>,
}

/// Proposes the maintenance entries of one led shard.
pub(crate) struct Housekeeper {
    pub engine: Arc<Engine>,
    state: tokio::sync::Mutex<Option<HousekeepingState>>,
}

impl Housekeeper {
    pub fn new(engine: Arc<Engine>) -> Self {
        Self { state: Default::default(), engine }
    }

    pub(crate) async fn update_shard(&self) -> Result<TaskReport> {
        let mut state = self.state.lock().await;
        let state = state.get_or_insert_with(|| HousekeepingState {
            latency_filter: ArchiveLatencyFilter::new(&self.engine.policy.lock()),
            disagreement_time: None,
            ownerless_times: BTreeMap::new(),
        });
        let shard = self.engine.get_shard_record()?;
        let report = TaskReport::DONE
            .run_after(self.follow_archive_latency(state))
            .run_after(self.report_single_copies(&shard))
            .run_after((!shard.open_attempts.is_empty()).then_some(Duration::ZERO));
        self.close_attempts(&shard, &mut state.ownerless_times).await?;
        // A build of cluster version 4 excludes draining members, whose copies a commit may need.
        if !shard.excluded_holders.is_empty() {
            self.engine.shard.propose(&Command::SetExcludedHolders(BTreeSet::new())).await?;
        }
        let extension = query::get_shard_extension(&self.engine.shard.take_snapshot().rows);
        let extension = self.engine.member.check_index(extension)?;
        if !extension.has_prompt_scheduling {
            self.engine.shard.propose(&Command::EnablePromptScheduling).await?;
        }
        let targets = *Policy::new(&self.engine.member.policy.get_config()).kind_targets();
        if targets != shard.kind_targets {
            let time = self.engine.member.get_aging_time();
            self.engine.shard.propose(&Command::SetKindTargets { targets, time }).await?;
        }
        Ok(report.run_after(self.collect_garbage().await?))
    }

    /// Passes the measured archive latency to the policy. Returns the time until the next measurement.
    fn follow_archive_latency(&self, state: &mut HousekeepingState) -> Option<Duration> {
        let (measured, mut policy) =
            (self.engine.store.packs.get_latency_p99(), self.engine.policy.lock());
        let elapsed = state.disagreement_time.take().map(|time| time.elapsed()).unwrap_or_default();
        let old_policy = policy.clone();
        policy.set_archive_p99(state.latency_filter.record_measurement(measured, elapsed));
        if *policy != old_policy {
            self.engine.trigger.request_task(Task::DueGroups);
        }
        let disagrees = state.latency_filter.is_contradicted_by(measured?);
        state.disagreement_time = disagrees.then(Instant::now);
        disagrees.then_some(LATENCY_CHECK_INTERVAL)
    }

    /// Warns while payloads depend on an archive that is not durable, and returns the time until
    /// that warning must be renewed.
    fn report_single_copies(&self, shard: &ShardRecord) -> Option<Duration> {
        let archived_bytes = shard.usage.warm_bytes + shard.usage.cold_bytes;
        if archived_bytes > 0 && !self.engine.policy.lock().is_archive_durable() {
            let warning = Warning::new(
                "archive_not_durable",
                "archive.durable is false, but some data depends on its one copy in the archive",
                "it returns to NVMe until that tier is 70% full; add nodes or raise nvme.capacity, \
                 or set archive.durable = true if the archive survives the loss of its machine",
            );
            self.engine.member.warnings.set(warning.with_ttl(WARNING_TTL));
            return Some(WARNING_TTL / 2);
        }
        None
    }

    /// Closes the attempts that have ended, or belong to an earlier leader. An attempt learns its
    /// epoch just after the index shows it, so it must have had no owner for half a tick.
    async fn close_attempts(
        &self,
        shard: &ShardRecord,
        ownerless_times: &mut BTreeMap<Epoch, Instant>,
    ) -> Result<()> {
        let current = &shard.open_attempts - &self.engine.claims.lock().epochs;
        ownerless_times.retain(|epoch, _| current.contains(epoch));
        let has_ended = |epoch: &Epoch| {
            ownerless_times.entry(*epoch).or_insert_with(Instant::now).elapsed() >= TICK / 2
        };
        let closed: Vec<Epoch> = current.into_iter().filter(has_ended).collect();
        if !closed.is_empty() {
            self.engine.shard.propose(&Command::CloseAttempts(closed)).await?;
        }
        Ok(())
    }

    /// The issue time below which the results of requests may be deleted. It samples the clocks only if a
    /// result seems due, so that an idle shard causes no calls.
    async fn fetch_request_floor(&self) -> Result<u64> {
        let (clock, map) = (&self.engine.member.clock, self.engine.member.get_map());
        let window = self.engine.member.policy.get_config().cluster.deduplication_window;
        let estimate_us = map.compute_request_floor(clock.estimate_bounds()?.earliest_us, window);
        let oldest_us = query::find_oldest_request_time_us(&self.engine.shard.take_snapshot().rows);
        let bounds =
            match self.engine.member.check_index(oldest_us)?.is_some_and(|us| us < estimate_us) {
                true => clock.fetch_recent_bounds().await.or_else(|_| clock.get_last_bounds()),
                false => clock.get_last_bounds(),
            };
        Ok(map.compute_request_floor(bounds?.earliest_us, window))
    }

    /// Collects garbage for up to `COLLECTION_DURATION`. Returns the time until there is more.
    async fn collect_garbage(&self) -> Result<Option<Duration>> {
        let floor_us = self.fetch_request_floor().await?;
        let request_floor_us = floor_us - floor_us % REQUEST_FLOOR_STEP_US;
        let start_time = Instant::now();
        while start_time.elapsed() < COLLECTION_DURATION {
            let has_garbage =
                query::has_garbage(&self.engine.shard.take_snapshot().rows, request_floor_us);
            if !self.engine.member.check_index(has_garbage)? {
                return self.engine.find_next_delay(|| {
                    let rows = self.engine.shard.take_snapshot().rows;
                    Ok(query::find_oldest_request_time_us(&rows)?.map(|oldest_us| {
                        Duration::from_micros(
                            oldest_us.saturating_sub(floor_us).max(REQUEST_FLOOR_STEP_US / 2),
                        )
                    }))
                });
            }
            self.engine.shard.propose(&Command::CollectGarbage { request_floor_us }).await?;
            tokio::time::sleep(COLLECTION_DELAY).await;
        }
        Ok(Some(Duration::ZERO))
    }
}
