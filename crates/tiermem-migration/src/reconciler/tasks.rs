//! Maps each task to the component that performs it.

use std::time::Duration;

use futures::FutureExt;
use tiermem_holder::{MAX_START_DELAY, compute_max_erasure_pause};
use tiermem_placement::reconciler::{MAX_FAILURE_BACKOFF, Task, TaskReport};

use crate::components::Components;
use crate::engine::RETRY_DELAY;
use crate::packs::FIRST_LISTING_DELAY;

impl Components {
    /// The delay of the first run of each task in a term. The queues of groups request the others.
    pub(super) fn list_first_runs(&self) -> impl Iterator<Item = (Task, Duration)> {
        let immediate_tasks = [
            Task::UrgentRepair,
            Task::Repair,
            Task::FormerHolderCheck,
            Task::Housekeeping,
            Task::WarmRebuild,
            Task::Eviction,
            Task::DramTargets,
            Task::OverrideCopies,
            Task::TtlStamps,
            Task::Expiry,
            Task::ObjectExpiry,
            Task::DueGroups,
            Task::PackErasure,
            Task::PackCollection,
            Task::TimeRepair,
            Task::WriteTimeCorrection,
            Task::RemovalCheck,
        ];
        // A short term, as during a restart of the preferred leader, must move no bytes and send no
        // requests to the archive.
        let scrub = &self.engine.member.config.scrub;
        immediate_tasks.into_iter().map(|task| (task, Duration::ZERO)).chain([
            (Task::FirstListing, FIRST_LISTING_DELAY),
            (Task::WarmRelocation, self.engine.member.policy.get_config().cluster.balance_interval),
            (Task::PackListing, scrub.metadata_interval.min(MAX_START_DELAY)),
            (Task::PackScrub, scrub.pack_interval.min(MAX_START_DELAY)),
        ])
    }

    pub(super) async fn run_task(
        &self,
        task: Task,
        blocked_fingerprint: Option<u64>,
    ) -> TaskReport {
        self.engine.member.clock.wait_for_estimate().await;
        // These tasks move or discard data by policy, so they wait until the cluster has one.
        if matches!(task, Task::Housekeeping | Task::DueGroups | Task::Eviction) {
            self.engine.member.policy.wait_until_decided().await;
            self.demoter.adopt_policy().await;
        }
        // Each future is boxed, so that a short run does not allocate the size of the largest.
        let run = match task {
            Task::UrgentRepair => self.repairer.repair_single_copies(blocked_fingerprint).boxed(),
            Task::Repair => self.repairer.repair_files(blocked_fingerprint).boxed(),
            Task::FormerHolderCheck => self.repairer.check_former_holders().boxed(),
            Task::Touches => self.touch_recorder.persist_touches().boxed(),
            Task::NvmePromotion => self.promoter.promote_touched_groups().boxed(),
            Task::DramPromotion => self.promoter.load_touched_groups().boxed(),
            Task::DramEntries => self.promoter.record_dram_entries().boxed(),
            Task::Housekeeping => self.housekeeper.update_shard().boxed(),
            Task::NamespaceRebuild => self.warm_copy_manager.rebuild_active_namespaces().boxed(),
            Task::WarmRebuild => {
                self.warm_copy_manager.rebuild_warm_copies(blocked_fingerprint).boxed()
            }
            Task::Restoration => self.promoter.restore_groups().boxed(),
            Task::Eviction => self.evictor.reconcile_space().boxed(),
            Task::SegmentCompaction => self.compactor.compact_queued_segments().boxed(),
            Task::PackRewrite => self.compactor.rewrite_queued_packs().boxed(),
            Task::DramTargets => self.target_manager.reconcile_dram_targets().boxed(),
            Task::OverrideCopies => self.override_copier.refresh_override_copies().boxed(),
            Task::TtlStamps => self.ttl_manager.stamp_ttls().boxed(),
            Task::Expiry => self.ttl_manager.expire_groups().boxed(),
            Task::ObjectExpiry => self.ttl_manager.expire_objects().boxed(),
            Task::DueGroups => self.demoter.reconcile_due_groups(blocked_fingerprint).boxed(),
            Task::PackErasure => self.pack_eraser.erase_packs().boxed(),
            Task::PackCollection => self.pack_collector.collect_packs().boxed(),
            Task::TimeRepair => self.housekeeper.repair_times().boxed(),
            Task::WriteTimeCorrection => self.housekeeper.correct_write_times().boxed(),
            Task::RemovalCheck => self.pack_registry.check_due_removals().boxed(),
            Task::FirstListing => self.pack_registry.run_first_listing().boxed(),
            Task::WarmRelocation => self.warm_copy_manager.reconcile_warm_holder().boxed(),
            Task::PackListing => self.pack_scrubber.run_pack_listing().boxed(),
            Task::PackScrub => self.pack_scrubber.run_pack_scrub().boxed(),
        };
        match run.await {
            Ok(report) => return report,
            Err(error) => {
                tracing::debug!(shard = %self.engine.shard.id, ?task, %error, "a task failed")
            }
        }
        // A restarted control leader refuses deletions for 10 s, and the backoff would almost double that.
        let pause = compute_max_erasure_pause(&self.engine.store).max(RETRY_DELAY);
        if matches!(task, Task::PackErasure | Task::PackCollection) && pause < MAX_FAILURE_BACKOFF {
            tokio::time::sleep(pause).await;
            return TaskReport::DONE.run_after(Duration::ZERO);
        }
        TaskReport::FAILED
    }
}
