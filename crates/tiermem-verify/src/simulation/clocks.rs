//! Wrong clocks, and a client that notices any effect of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::{ErrorKind, api};

use super::{Cluster, SimulatedClient};
use crate::workload::{Store, Workload};

/// The fault `ClockSkew` gives any number of clocks an error of up to this much.
const MAX_COMMON_SKEW_US: u64 = 300_000_000;
/// The cluster time follows the common skew, and has an error of its own.
const MAX_TIME_ERROR_US: u64 = MAX_COMMON_SKEW_US + 5_000_000;
const MAX_WRONG_CLOCK_COUNT: usize = 2;
const MAX_JUMP_INTERVAL: Duration = Duration::from_secs(4);
const NAMESPACE: &str = "clock-audit";
const GROUP: &str = "ttl";
/// The errors of the cluster time at the start and at the end of the TTL leave this much of it.
const MIN_LIFETIME: Duration = Duration::from_secs(120);
const AUDIT_INTERVAL: Duration = Duration::from_secs(1);

/// Draws an error of 9 minutes to 140 years, in either direction.
pub(super) fn draw_clock_skew_us(random: &mut SmallRng) -> i64 {
    let skew_us = 1_i64 << random.random_range(29..=52);
    if random.random() { skew_us } else { -skew_us }
}

/// Until [`Workload::stop`], makes the clocks of two machines jump: those that have started with a
/// wrong clock, or else the leaders of the control group and the first shard. It runs beside the
/// nemesis, so that wrong clocks overlap all other faults.
pub(super) async fn run_clock_faults(cluster: Arc<Cluster>, workload: Arc<Workload>) {
    let mut random = SmallRng::seed_from_u64(cluster.draw_seed());
    let mut machines = BTreeSet::from_iter(0..cluster.options.initial_clock_skews_us.len());
    while !workload.is_stopped() {
        tokio::time::sleep(random.random_range(Duration::ZERO..MAX_JUMP_INTERVAL)).await;
        for shard_id in [1, 0] {
            let has_capacity = machines.len() < MAX_WRONG_CLOCK_COUNT;
            machines.extend(cluster.find_leader(shard_id).filter(|_| has_capacity));
        }
        for index in &machines {
            cluster.get_machine(*index).set_clock_skew(draw_clock_skew_us(&mut random));
        }
    }
}

/// Makes both clocks of the leader of the first shard jump forward, twice.
pub(super) async fn run_monotonic_jumps(cluster: Arc<Cluster>) {
    let mut random = SmallRng::seed_from_u64(cluster.draw_seed());
    let skew_us = random.random_range(3_000_000..60_000_000);
    for _ in 0..MAX_WRONG_CLOCK_COUNT {
        tokio::time::sleep(random.random_range(Duration::ZERO..2 * MAX_JUMP_INTERVAL)).await;
        let machine = cluster.get_machine(cluster.find_leader(1).unwrap_or(0));
        machine.set_clock_skew(skew_us);
        machine.set_monotonic_skew(skew_us);
    }
}

impl Cluster {
    /// The issue times for request IDs that the running nodes give to clients.
    fn list_confirmed_times_us(&self) -> impl Iterator<Item = u64> {
        let services = self.list_machines().into_iter().filter_map(|machine| machine.get_service());
        services.filter_map(|service| service.get_confirmed_request_time_us())
    }
}

/// Until [`Workload::stop`], fails the run if a node confirms a wrong time, a new request ID is
/// refused, or a TTL ends early.
pub(super) async fn run_clock_audit(cluster: Arc<Cluster>, workload: Arc<Workload>) {
    if let Err(error) = audit_clocks(&cluster, &workload).await {
        cluster.fail(error.to_string());
    }
}

async fn audit_clocks(cluster: &Arc<Cluster>, workload: &Workload) -> Result<()> {
    let client = SimulatedClient::new(cluster.clone());
    let put = api::Put { name: "marker".into(), if_absent: true, ..Default::default() };
    let (namespace, group) = (NAMESPACE.to_owned(), GROUP.to_owned());
    let set_ttl = api::SetOverridesRequest {
        namespace: namespace.clone(),
        group: Some(group.clone()),
        ttl_us: Some(MIN_LIFETIME.as_micros() as u64 + 2 * MAX_TIME_ERROR_US),
        ..Default::default()
    };
    let commit = api::CommitRequest { namespace, group, puts: vec![put], ..Default::default() };
    let (mut min_expiry_time, mut has_ttl) = (Duration::ZERO, false);
    while !workload.is_stopped() {
        for time_us in cluster.list_confirmed_times_us() {
            let error_us = time_us.abs_diff(cluster.get_unix_time_us());
            ensure!(error_us <= MAX_TIME_ERROR_US, "a confirmed time is wrong by {error_us} us");
        }
        let start_time = cluster.get_elapsed_time();
        match client.commit(commit.clone()).await {
            Ok(response) => {
                let may_have_expired = cluster.get_elapsed_time() > min_expiry_time;
                ensure!(may_have_expired || response.skipped_puts == [0], "a TTL has ended early");
                min_expiry_time = start_time + MIN_LIFETIME;
                has_ttl = has_ttl || client.set_overrides(set_ttl.clone()).await.is_ok();
            }
            Err(error) => ensure!(
                !matches!(error.kind(), ErrorKind::RequestExpired | ErrorKind::InvalidArgument),
                "a commit with a new request ID failed: {error}"
            ),
        }
        tokio::time::sleep(AUDIT_INTERVAL).await;
    }
    Ok(())
}
