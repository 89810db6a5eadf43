//! Maps each task to the function of the engine that performs it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use tiermem_holder::{MAX_START_DELAY, compute_max_erasure_pause};
use tiermem_placement::reconciler::upload_batching::UploadBatcher;
use tiermem_placement::reconciler::{MAX_FAILURE_BACKOFF, Task, TaskReport};
use tiermem_proto::{AgingTime, NodeId, Result};
use tokio::sync::Mutex;

use crate::engine::{Engine, RETRY_DELAY, TICK};
use crate::eviction::EvictionState;
use crate::housekeeping::HousekeepingState;
use crate::override_copies::OverrideCopies;
use crate::pack_erasure::PackErasureState;
use crate::packs::{FIRST_LISTING_DELAY, PackState, RemovalChecks};
use crate::rebuild::{ActiveNamespaces, RebuiltNodes};
use crate::repair::RepairState;

/// A shard that has applied an entry within this time counts as busy.
const BUSY_DURATION: Duration = Duration::from_secs(1);

/// What the tasks of one engine keep between their runs. Only its task holds a field across an await.
#[derive(Default)]
pub(crate) struct TaskStates {
    pub housekeeping: Mutex<Option<HousekeepingState>>,
    pub repair: Mutex<RepairState>,
    /// The state of the repair task, or `None` while it has no file to repair.
    pub repair_progress: parking_lot::Mutex<Option<tiermem_control::RepairProgress>>,
    /// Unreadable holders without which every fresh payload is known to have two copies.
    pub compensated_holders: parking_lot::Mutex<BTreeSet<NodeId>>,
    /// The applied index and the result of the last scan of `list_referenced_holders`.
    pub referenced_holders: parking_lot::Mutex<Option<(u64, BTreeSet<NodeId>)>>,
    pub rebuild: Mutex<RebuiltNodes>,
    pub active_namespaces: ActiveNamespaces,
    pub eviction: Mutex<Option<EvictionState>>,
    pub upload_batcher: Mutex<UploadBatcher>,
    pub packs: Mutex<PackState>,
    pub pack_erasure: Mutex<PackErasureState>,
    /// Held during a rewrite of trimmed payloads, which every member requests.
    pub payload_rewrite: Mutex<()>,
    /// Calls and expiry also hold it, while they refresh a copy.
    pub override_copies: Mutex<OverrideCopies>,
    /// Describes the groups in which the latest repair has found a payload without a usable copy.
    pub loss_report: parking_lot::Mutex<Option<String>>,
    /// The applied index and the map version at which a status last found nothing to repair.
    pub repaired_position: parking_lot::Mutex<Option<(u64, u64)>>,
    /// The applied index at which a status last found no due group, and the time until which none is due.
    pub undue_position: parking_lot::Mutex<(u64, AgingTime)>,
    /// The time since which each segment compaction has found a running move of a replica.
    pub move_wait_start_time: parking_lot::Mutex<Option<tokio::time::Instant>>,
    /// The time since which each segment compaction has found a backlog of uploads.
    pub backlog_wait_start_time: parking_lot::Mutex<Option<tokio::time::Instant>>,
    pub removal_checks: parking_lot::Mutex<RemovalChecks>,
    /// The start of the last successful check of all removed packs. It is held during such a check.
    pub full_removal_check_time: Mutex<Option<tokio::time::Instant>>,
    /// The cluster time of the last check of the removed packs.
    pub removal_check_time_us: Mutex<Option<u64>>,
}

impl Engine {
    /// The delay of the first run of each task in a term. The queues of groups request the others.
    pub(super) fn list_first_runs(&self) -> impl Iterator<Item = (Task, Duration)> {
        let immediate_tasks = [
            Task::UrgentRepair,
            Task::Repair,
            Task::Housekeeping,
            Task::WarmRebuild,
            Task::Eviction,
            Task::DramTargets,
            Task::OverrideCopies,
            Task::TtlStamps,
            Task::Expiry,
            Task::DueGroups,
            Task::PackErasure,
            Task::PackCollection,
            Task::TimeRepair,
            Task::RemovalCheck,
        ];
        // A short term, as during a restart of the preferred leader, must move no bytes and send no
        // requests to the archive.
        let scrub = &self.member.config.scrub;
        immediate_tasks.into_iter().map(|task| (task, Duration::ZERO)).chain([
            (Task::FirstListing, FIRST_LISTING_DELAY),
            (Task::WarmRelocation, self.member.policy.get_config().cluster.balance_interval),
            (Task::PackListing, scrub.metadata_interval.min(MAX_START_DELAY)),
            (Task::PackScrub, scrub.pack_interval.min(MAX_START_DELAY)),
        ])
    }

    pub(super) async fn run_task(
        &self,
        task: Task,
        blocked_fingerprint: Option<u64>,
    ) -> TaskReport {
        self.member.clock.wait_for_estimate().await;
        // These tasks move or discard data by policy, so they wait until the cluster has one.
        if matches!(task, Task::Housekeeping | Task::DueGroups | Task::Eviction) {
            self.member.policy.wait_until_decided().await;
            self.policy.lock().set_config(&self.member.policy.get_config());
        }
        // Each future is boxed, so that a short run does not allocate the size of the largest.
        let run = match task {
            Task::UrgentRepair => self.repair_single_copies(blocked_fingerprint).boxed(),
            Task::Repair => self.repair_files(blocked_fingerprint).boxed(),
            Task::Touches => self.persist_touches().boxed(),
            Task::NvmePromotion => self.promote_touched_groups().boxed(),
            Task::DramPromotion => self.load_touched_groups().boxed(),
            Task::DramEntries => self.record_dram_entries().boxed(),
            Task::Housekeeping => self.update_shard().boxed(),
            Task::NamespaceRebuild => self.rebuild_active_namespaces().boxed(),
            Task::WarmRebuild => self.rebuild_warm_copies(blocked_fingerprint).boxed(),
            Task::Restoration => self.restore_groups().boxed(),
            Task::Eviction => self.reconcile_space().boxed(),
            Task::SegmentCompaction => self.compact_queued_files(&self.compactions).boxed(),
            Task::PackRewrite => self.compact_queued_files(&self.pack_rewrites).boxed(),
            Task::DramTargets => self.reconcile_dram_targets().boxed(),
            Task::OverrideCopies => self.refresh_override_copies().boxed(),
            Task::TtlStamps => self.stamp_ttls().boxed(),
            Task::Expiry => self.expire_groups().boxed(),
            Task::DueGroups => self.reconcile_due_groups(blocked_fingerprint).boxed(),
            Task::PackErasure => self.erase_packs().boxed(),
            Task::PackCollection => self.collect_packs().boxed(),
            Task::TimeRepair => self.repair_times().boxed(),
            Task::RemovalCheck => self.check_due_removals().boxed(),
            Task::FirstListing => self.run_first_listing().boxed(),
            Task::WarmRelocation => self.reconcile_warm_holder().boxed(),
            Task::PackListing => self.run_pack_listing().boxed(),
            Task::PackScrub => self.run_pack_scrub().boxed(),
        };
        match run.await {
            Ok(report) => return report,
            Err(error) => tracing::debug!(shard = %self.shard.id, ?task, %error, "a task failed"),
        }
        // A restarted control leader refuses deletions for 10 s, and the backoff would almost double that.
        let pause = compute_max_erasure_pause(&self.store).max(RETRY_DELAY);
        if matches!(task, Task::PackErasure | Task::PackCollection) && pause < MAX_FAILURE_BACKOFF {
            tokio::time::sleep(pause).await;
            return TaskReport::DONE.run_after(Duration::ZERO);
        }
        TaskReport::FAILED
    }

    /// The time until a task has work again, which `read_delay` takes from the first entry of an
    /// index by time. A busy shard skips that read: its tasks run in each tick anyway, and many
    /// deleted rows may precede that entry.
    pub fn find_next_delay(
        &self,
        read_delay: impl FnOnce() -> tiermem_storage::Result<Option<Duration>>,
    ) -> Result<Option<Duration>> {
        match self.trigger.measure_idle_time() < BUSY_DURATION {
            true => Ok(Some(TICK / 2)),
            false => self.member.check_index(read_delay()),
        }
    }
}
