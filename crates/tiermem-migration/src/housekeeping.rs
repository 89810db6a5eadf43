//! Small entries that keep the state of the shard current.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tiermem_config::PlacementTarget;
use tiermem_control::NodeState;
use tiermem_member::Warning;
use tiermem_placement::ArchiveLatencyFilter;
use tiermem_proto::{Epoch, NodeId, Result};
use tiermem_shard::{Command, KindTargets, ShardRecord, Target, query};
use tokio::time::Instant;

use crate::engine::{Engine, TICK};

/// The request floor rises in steps, so that one entry collects the results of many commits.
const REQUEST_FLOOR_STEP_US: u64 = 1_000_000;
/// The pause between two entries that collect garbage, which leaves the log to commits.
const COLLECTION_DELAY: Duration = Duration::from_millis(2);
/// Longer than the pause between two passes of an idle node.
const WARNING_TTL: Duration = Duration::from_secs(5);

fn convert_kind_targets(targets: tiermem_config::KindTargets) -> KindTargets {
    [targets.state, targets.vector, targets.blob, targets.trace].map(|target| {
        Some(match target? {
            PlacementTarget::Latency(latency) => Target::Latency(latency),
            PlacementTarget::Dram => Target::PinDram,
            PlacementTarget::Nvme => Target::PinNvme,
            PlacementTarget::Archive => Target::PinArchive,
        })
    })
}

impl Engine {
    /// Starts a loop that moves or discards data by policy, once the cluster has a policy.
    pub(crate) async fn run_with_policy<F: Future<Output = ()>>(
        self: Arc<Self>,
        run_loop: fn(Arc<Self>) -> F,
    ) {
        self.member.policy.wait_until_decided().await;
        self.policy.lock().set_config(&self.member.policy.get_config());
        run_loop(self).await;
    }

    pub(crate) async fn run_housekeeping(self: Arc<Self>) {
        let (mut latency_filter, mut ownerless) =
            (ArchiveLatencyFilter::new(&self.policy.lock()), BTreeSet::new());
        loop {
            self.policy.lock().set_config(&self.member.policy.get_config());
            let measured = self.store.packs.get_latency_p99();
            self.policy.lock().set_archive_p99(latency_filter.record_measurement(measured, TICK));
            match self.update_shard(&mut ownerless).await {
                Ok(true) => {}
                result => self.pause_after("housekeeping", result.map(|_| true)).await,
            }
        }
    }

    /// Returns whether garbage remains.
    async fn update_shard(&self, ownerless: &mut BTreeSet<Epoch>) -> Result<bool> {
        let shard = self.get_shard_record()?;
        self.report_single_copies(&shard);
        self.close_attempts(&shard, ownerless).await?;
        let map = self.member.get_map();
        let draining = map.nodes.iter().filter(|(_, node)| node.state == NodeState::Draining);
        let members = &self.shard.get_membership().members;
        let draining: BTreeSet<NodeId> =
            draining.map(|(id, _)| *id).filter(|id| members.contains_key(id)).collect();
        if draining != shard.excluded_holders {
            self.shard.propose(&Command::SetExcludedHolders(draining)).await?;
        }
        let targets = convert_kind_targets(self.member.policy.get_config().policy.targets);
        if targets != shard.kind_targets {
            let time = self.member.get_aging_time();
            self.shard.propose(&Command::SetKindTargets { targets, time }).await?;
        }
        self.collect_garbage().await
    }

    /// Warns while payloads depend on an archive that is not durable.
    fn report_single_copies(&self, shard: &ShardRecord) {
        let archived_bytes = shard.usage.warm_bytes + shard.usage.cold_bytes;
        if archived_bytes > 0 && !self.policy.lock().is_archive_durable() {
            let warning = Warning::new(
                "archive_not_durable",
                "archive.durable is false, but some data depends on its one copy in the archive",
                "it returns to NVMe until that tier is 70% full; add nodes or raise nvme.capacity, \
                 or set archive.durable = true if the archive survives the loss of its machine",
            );
            self.member.warnings.set(warning.with_ttl(WARNING_TTL));
        }
    }

    /// Closes the attempts that have ended, or belong to an earlier leader. An attempt learns its
    /// epoch just after the index shows it, so it must have had no owner in the last pass either.
    async fn close_attempts(
        &self,
        shard: &ShardRecord,
        ownerless: &mut BTreeSet<Epoch>,
    ) -> Result<()> {
        let current = &shard.open_attempts - &self.claims.lock().epochs;
        let closed: Vec<Epoch> = current.intersection(ownerless).copied().collect();
        *ownerless = current;
        if !closed.is_empty() {
            self.shard.propose(&Command::CloseAttempts(closed)).await?;
        }
        Ok(())
    }

    /// Collects garbage for up to one tick. Returns whether some remains.
    async fn collect_garbage(&self) -> Result<bool> {
        // Without a confirmed time, the floor 0 leaves that of the shard unchanged.
        let time_us = self.member.clock.get_confirmed_time_us().unwrap_or(0);
        let window = self.member.policy.get_config().cluster.deduplication_window;
        let floor_us = self.member.get_map().compute_request_floor(time_us, window);
        let request_floor_us = floor_us - floor_us % REQUEST_FLOOR_STEP_US;
        let start_time = Instant::now();
        while start_time.elapsed() < TICK {
            let has_garbage =
                query::has_garbage(&self.shard.take_snapshot().rows, request_floor_us);
            if !self.member.check_index(has_garbage)? {
                return Ok(false);
            }
            self.shard.propose(&Command::CollectGarbage { request_floor_us }).await?;
            tokio::time::sleep(COLLECTION_DELAY).await;
        }
        Ok(true)
    }
}
