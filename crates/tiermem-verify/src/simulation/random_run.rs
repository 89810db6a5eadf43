//! One seeded run: a random cluster under the workload and random faults.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::OptionFuture;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{Tier, api};

use super::apply_thread::delay_offloaded_jobs;
use super::clocks::{draw_clock_skew_us, run_clock_audit, run_clock_faults, run_monotonic_jumps};
use super::copies::RestoreDrill;
use super::disk_stalls::run_disk_stalls;
use super::log_audit::run_log_audit;
use super::nemesis::Nemesis;
use super::overrides::audit_overrides;
use super::read_errors::run_read_errors;
use super::traffic::spawn_clients;
use super::ttl_audit::{enable_object_ttls, run_ttl_audit};
use super::write_modes::run_write_mode_changes;
use super::{
    Cluster, ClusterOptions, Coverage, CoveragePoint, Disaster, RunShape, SimulatedClient,
    run_scenario,
};
use crate::history::{Call, Event, check_history};
use crate::workload::{Workload, WorkloadOptions, count_short_ttls};

const MIN_COMMIT_COUNT: u64 = 200;
const FAULT_DURATION: Duration = Duration::from_secs(15);
/// After this time without recovery, the operator declares the destroyed machines lost.
const OPERATOR_DELAY: Duration = Duration::from_secs(20);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// What a passing run has covered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunSummary {
    /// Acknowledged commits.
    pub commit_count: u64,
    /// Answered reads.
    pub read_count: u64,
    /// Completed explicit moves.
    pub move_count: u64,
    /// Groups that stayed on NVMe while parts of them were only in the archive.
    pub partly_cold_group_count: u64,
    /// Reads of a whole trace that began above offset 0.
    pub trimmed_read_count: u64,
    /// The records that a follower has received.
    pub followed_record_count: u64,
    /// Groups that were seen to expire, none before the end of its TTL.
    pub expiry_count: u64,
    /// The applied commits that gave an object a TTL that ends during the run.
    pub short_ttl_count: u64,
    /// Injected faults.
    pub fault_count: u64,
    /// Completed splits.
    pub split_count: u64,
    /// Nodes that have joined after `init`.
    pub join_count: u64,
    /// Completed drains.
    pub drain_count: u64,
    /// Power losses that were aimed at the control leader.
    pub control_failure_count: u64,
    /// Restores on empty nodes.
    pub restore_count: u64,
    /// What the [`RunShape`] has exercised.
    pub coverage: Coverage,
    /// The simulated duration.
    pub duration: Duration,
    /// A hash of the history, which is equal whenever the seed is.
    pub history_hash: u64,
}

/// Whether the run also restores the archive as it was at one moment among the faults.
fn has_disaster(seed: u64) -> bool {
    matches!(seed % 7, 5 | 6)
}

/// Runs `seed`, with at least 200 commits, a migration and a fault, and checks every guarantee.
pub fn run_seed(seed: u64) -> Result<RunSummary> {
    run_seed_with_shape(seed, RunShape::from_seed(seed))
}

/// As [`run_seed`], with `shape` instead of the shape of `seed`.
pub fn run_seed_with_shape(seed: u64, shape: RunShape) -> Result<RunSummary> {
    let mut random = SmallRng::seed_from_u64(!seed);
    let mut options = ClusterOptions::new(seed);
    let mut choose = |values: &[u64]| *values.choose(&mut random).expect("values is not empty");
    options.node_count = choose(&[5, 5, 6, 7]) as usize;
    options.shard_count = choose(&[1, 1, 2]) as u32;
    options.config.policy.time_scale = choose(&[1, 20_000, 2_000_000]) as f64;
    options.config.dram.capacity = ByteSize::kib(choose(&[16, 256, 4096]));
    options.config.nvme.capacity = ByteSize::mib(choose(&[4, 16, 16]));
    options.config.cluster.log_retention = ByteSize::kib(choose(&[1, 16, 1024]));
    options.config.scrub.metadata_interval = Duration::from_secs(10);
    options.config.scrub.pack_interval = Duration::from_secs(10);
    options.config.scrub.archive_requests_per_day =
        std::num::NonZero::new(1_000_000).expect("it is positive");
    options.config.policy.warm_copy_count = if seed % 5 == 4 { 2 } else { 1 };
    // No value, only the small ones, or all values of the workload may be inline.
    options.config.nvme.max_inline_commit_size =
        ByteSize::kib([0, 4, 256, 4, 256][seed as usize % 5]);
    if seed.is_multiple_of(3) {
        options.config.erasure.deadline = Duration::from_secs(30);
    }
    if has_disaster(seed) {
        options.config.backup.max_age = Duration::from_secs(choose(&[2, 6]));
        options.config.backup.retention = Duration::from_secs(choose(&[0, 0, 3]));
    }
    let workload = Arc::new(Workload::new(WorkloadOptions {
        prefix: format!("s{}", random.random::<u16>()),
        group_count: random.random_range(2..12),
        small_bytes: 600,
        large_bytes: 80_000,
        max_pause: Duration::from_millis(200),
    }));
    if seed % 13 >= 6 {
        options = options.with_compression();
        workload.enable_compressible_values();
    }
    // Search fields need the newest cluster version.
    if seed % 19 >= 12 && !shape.has_upgrade {
        workload.enable_searches();
    }
    if random.random_bool(0.15) {
        options.config.split.group_count = 4;
    }
    if random.random_bool(0.15) {
        options.initial_clock_skews_us = (0..2).map(|_| draw_clock_skew_us(&mut random)).collect();
    }
    if shape.has_several_services {
        options.archive_service_count = 3;
    }
    if shape.has_files {
        options.config.nvme.capacity = ByteSize::mib(32);
    }
    if shape.has_large_values {
        options.config.nvme.capacity = ByteSize::mib(64);
        options.config.dram.capacity *= 8_u64;
    }
    if shape.has_zones {
        (options.node_count, options.zone_count) = (9, 3);
        options.shard_count += 1;
        options.zone_delay = Duration::from_millis(seed % 3 + 1);
    }
    if shape.has_upgrade {
        options.initial_version = ClusterVersion::V7;
    }
    run_scenario(options, async |cluster| run_workload(cluster, workload, shape).await)
}

async fn run_workload(
    cluster: Arc<Cluster>,
    workload: Arc<Workload>,
    shape: RunShape,
) -> Result<RunSummary> {
    tracing::info!(?shape, "starting the workload");
    cluster.enable_marker_audit();
    let mut disaster = None;
    if has_disaster(cluster.options.seed) {
        cluster.create_backup().await?;
        let capture =
            Disaster::capture_later(cluster.clone(), workload.clone(), FAULT_DURATION * 3 / 2);
        disaster = Some(tokio::spawn(capture));
    }
    let sets_overrides = cluster.options.seed % 2 == 1;
    // The first namespace then spans two shards for the whole run.
    if cluster.options.seed % 4 == 3 {
        let (namespace, group) = workload.name_group(0);
        cluster.start_split(0, api::SplitShardRequest { namespace, group, ..Default::default() });
    }
    let clients = spawn_clients(&cluster, &workload, shape, sets_overrides);
    let upgrade =
        shape.has_upgrade.then(|| tokio::spawn(cluster.clone().run_upgrade(FAULT_DURATION)));
    if shape.has_slow_apply_thread {
        delay_offloaded_jobs(cluster.clone());
    }
    if shape.has_read_errors {
        tokio::spawn(run_read_errors(cluster.clone()));
    }
    if shape.has_write_mode_changes {
        tokio::spawn(run_write_mode_changes(cluster.clone(), workload.clone()));
    }
    if shape.has_disk_stalls {
        tokio::spawn(run_disk_stalls(cluster.clone(), FAULT_DURATION));
    }
    if shape.has_log_audit {
        tokio::spawn(run_log_audit(cluster.clone(), workload.clone()));
    }
    let clock_audit = tokio::spawn(run_clock_audit(cluster.clone(), workload.clone()));
    let has_clock_faults = cluster.random.lock().random_bool(0.4);
    if has_clock_faults {
        tokio::spawn(run_clock_faults(cluster.clone(), workload.clone()));
    }
    let mut nemesis = Nemesis::new(cluster.clone(), workload.options.clone());
    let mut ttl_audit = None;
    if !nemesis.can_skew_clocks() {
        ttl_audit = Some(tokio::spawn(run_ttl_audit(cluster.clone(), workload.clone())));
        if !cluster.options.seed.is_multiple_of(3) {
            tokio::spawn(enable_object_ttls(cluster.clone(), workload.clone()));
        }
        if !has_clock_faults && cluster.options.initial_clock_skews_us.is_empty() {
            tokio::spawn(run_monotonic_jumps(cluster.clone()));
        }
    }
    nemesis.run(FAULT_DURATION).await;
    if cluster.get_active_version() > Some(cluster.options.initial_version) {
        cluster.record_coverage(CoveragePoint::UpgradeDuringFaults);
    }
    cluster.recover().await?;
    cluster.wait_until_rejoined(RECOVERY_TIMEOUT).await?;
    if let Some(upgrade) = upgrade {
        // `finalize` is refused while a node neither answers nor is lost.
        cluster.declare_destroyed_machines().await;
        let result = tokio::time::timeout(RECOVERY_TIMEOUT, upgrade).await;
        result.context("the upgrade is not complete")??;
    }

    let (counts, client) = (&workload.counts, SimulatedClient::new(cluster.clone()));
    let deadline = cluster.get_elapsed_time() + RECOVERY_TIMEOUT;
    let mut move_result = Ok(());
    while counts.commits.load(Ordering::Relaxed) < MIN_COMMIT_COUNT
        || counts.moves.load(Ordering::Relaxed) == 0
    {
        ensure!(
            cluster.get_elapsed_time() < deadline,
            "no progress after the faults: {counts:?}; the last move gave {move_result:?}"
        );
        move_result = workload.move_group(&client, 0, Tier::Archive).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let has_copy = nemesis.drill.take().map(RestoreDrill::finish).transpose()?.is_some();
    // A copy that has stopped while it replaced its claim leaves more than one.
    cluster.forget_copies(if has_copy { usize::MAX } else { 0 }).await?;
    let disaster = OptionFuture::from(disaster).await.transpose()?;
    workload.stop();
    clock_audit.await?;
    let expiry_count = OptionFuture::from(ttl_audit).await.transpose()?.transpose()?;
    for client in clients {
        client.await?;
    }
    workload.wait_for_expiries(&client).await?;
    if sets_overrides {
        audit_overrides(&workload, &client).await?;
    }
    workload.read_all_groups(&client).await?;
    let mut events = workload.recorder.take_events();
    check_history(&events)?;
    let followed_record_count = workload.check_watches(&events)?;
    cluster.audit_permits().await?;
    cluster.audit_replicas()?;
    cluster.record_history_coverage(&events);
    if cluster.auditor.lock().has_seen_hole {
        cluster.record_coverage(CoveragePoint::PunchedHole);
    }
    let statuses = cluster.collect_statuses();
    let has_merged = |status: &&api::MigrationStatus| status.merged_payloads > 0;
    for _ in statuses.iter().flat_map(|node| &node.migrations).filter(has_merged) {
        cluster.record_coverage(CoveragePoint::MergedPayload);
    }
    let coverage = cluster.coverage.lock().clone();
    let mut hasher = DefaultHasher::new();
    format!("{events:?}").hash(&mut hasher);
    let has_joined = |node: &&api::NodeStatus| node.node_id as usize > cluster.options.node_count;
    let is_trimmed = |event: &&Event| matches!(&event.call, Call::Read { tail: None, snapshot } if snapshot.first_offset > 0);
    let partly_cold_group_count = cluster.auditor.lock().partly_cold_groups.len() as u64;
    let summary = RunSummary {
        restore_count: disaster.is_some().into(),
        partly_cold_group_count,
        followed_record_count,
        coverage,
        expiry_count: expiry_count.unwrap_or(0),
        short_ttl_count: count_short_ttls(&events),
        trimmed_read_count: events.iter().filter(is_trimmed).count() as u64,
        join_count: statuses.iter().filter(has_joined).count() as u64,
        drain_count: statuses.iter().filter(|node| node.state == "drained").count() as u64,
        control_failure_count: nemesis.control_failure_count,
        commit_count: counts.commits.load(Ordering::Relaxed),
        read_count: counts.reads.load(Ordering::Relaxed),
        move_count: counts.moves.load(Ordering::Relaxed),
        fault_count: nemesis.fault_count,
        split_count: cluster.list_shard_ids().len() as u64
            - 1
            - u64::from(cluster.options.shard_count),
        duration: cluster.get_elapsed_time(),
        history_hash: hasher.finish(),
    };
    if let Some(disaster) = disaster {
        let node_count = cluster.random.lock().random_range(5..8);
        disaster.restore_and_record(&cluster, node_count, &workload, &mut events).await?;
        check_history(&events).context("the restored groups are not in the history")?;
    }
    Ok(summary)
}

impl Cluster {
    /// Ends all faults and waits for full redundancy. As an operator would, it declares destroyed
    /// machines lost if the cluster waits for them.
    pub async fn recover(self: &Arc<Self>) -> Result<()> {
        let start = self.get_elapsed_time();
        loop {
            self.heal();
            let result = self.wait_until_healthy(Duration::from_secs(5)).await;
            let elapsed = self.get_elapsed_time() - start;
            if result.is_ok() || elapsed > RECOVERY_TIMEOUT {
                return result;
            }
            if elapsed > OPERATOR_DELAY {
                self.declare_destroyed_machines().await;
            }
        }
    }

    /// Declares one machine at a time, and then those together for which the error advises that.
    async fn declare_destroyed_machines(&self) {
        let mut refused_names = Vec::new();
        for destroyed in self.list_machines().iter().filter(|machine| machine.is_destroyed()) {
            let errors = self.declare_lost(vec![destroyed.name()]).await.err().unwrap_or_default();
            if errors.iter().any(|error| error.message.contains("in the same command")) {
                refused_names.push(destroyed.name());
            }
        }
        if !refused_names.is_empty() {
            let _ = self.declare_lost(refused_names).await;
        }
    }

    /// Sends the command to each node until one accepts it. Otherwise it returns all their errors.
    async fn declare_lost(&self, names: Vec<String>) -> Result<(), Vec<tiermem_proto::Error>> {
        let request = api::DeclareLostRequest { names, ..Default::default() };
        let mut errors = Vec::new();
        for service in self.list_machines().iter().filter_map(|machine| machine.get_service()) {
            match service.declare_lost(&request).await {
                Ok(()) => return Ok(()),
                Err(error) => errors.push(error),
            }
        }
        tracing::info!(names = ?request.names, ?errors, "each node has refused a declaration");
        Err(errors)
    }
}
