//! Clients whose groups expire often, and a check that no TTL ends early and that each one ends.
//!
//! These groups are outside the checked history, in which an expiry could hide a loss. The check needs
//! a correct cluster time, so at most two machines may have wrong clocks during the run. Before TTL
//! stamps a TTL starts when its commit arrives, so only restarts after an upgrade to them count.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::api;
use tiermem_proto::codec::version::Feature;
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, SimulatedClient};
use crate::workload::{Store, Workload};

const NAMESPACE: &str = "ttl-audit";
/// The groups with an odd index sometimes have their own TTL.
const GROUP_COUNT: usize = 6;
const MIN_TTL: Duration = Duration::from_secs(2);
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(800);
const READ_INTERVAL: Duration = Duration::from_millis(200);
/// Once the faults and the writes have ended, all groups must expire within this time.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(45);

/// What the calls so far prove about one group.
#[derive(Clone, Copy, Default)]
struct GroupState {
    /// The version in the latest read; 0 if the group was absent.
    version: u64,
    /// An entry that restarted the TTL was committed after this time.
    min_restart_time: Option<Instant>,
}

struct TtlAudit {
    cluster: Arc<Cluster>,
    groups: [Mutex<GroupState>; GROUP_COUNT],
    /// The start of the latest acknowledged call that has changed the TTL of the namespace.
    namespace_change_time: Mutex<Option<Instant>>,
    expiry_count: Mutex<u64>,
}

/// Writes until [`Workload::stop`], and then waits for the end of all TTLs. Returns the number of
/// observed expiries.
pub(super) async fn run_ttl_audit(cluster: Arc<Cluster>, workload: Arc<Workload>) -> Result<u64> {
    let (groups, namespace_change_time, expiry_count) = Default::default();
    let audit = TtlAudit { cluster, groups, namespace_change_time, expiry_count };
    let readers = try_join_all((0..GROUP_COUNT).map(|index| audit.poll_group(index)));
    tokio::select! {
        biased;
        result = readers => result.map(drop)?,
        result = audit.write_and_expire_groups(&workload) => result?,
    }
    Ok(*audit.expiry_count.lock())
}

/// Gives the objects of `workload` TTLs as soon as all nodes accept them.
pub(super) async fn enable_object_ttls(cluster: Arc<Cluster>, workload: Arc<Workload>) {
    while !cluster.options.initial_version.supports(Feature::OBJECT_TTLS)
        && cluster.upgrade_time.get().is_none()
    {
        sleep(READ_INTERVAL).await;
    }
    workload.enable_object_ttls();
}

impl TtlAudit {
    async fn write_and_expire_groups(&self, workload: &Workload) -> Result<()> {
        let client = SimulatedClient::new(self.cluster.clone());
        let mut random = SmallRng::seed_from_u64(self.cluster.draw_seed());
        if random.random() {
            let (namespace, group) = (NAMESPACE.into(), (GROUP_COUNT / 2).to_string());
            let request = api::SplitShardRequest { namespace, group, ..Default::default() };
            self.cluster.start_split(0, request);
        }
        // Each TTL differs from all earlier ones, because only a change restarts it.
        let mut ttls_us = MIN_TTL.as_micros() as u64..;
        while !workload.is_stopped() || self.namespace_change_time.lock().is_none() {
            let (index, call_time) = (random.random_range(0..GROUP_COUNT), Instant::now());
            let (namespace, group) = (NAMESPACE.to_owned(), index.to_string());
            let ttl_us = ttls_us.next();
            if self.namespace_change_time.lock().is_none() || random.random_bool(0.05) {
                let request = api::SetOverridesRequest { namespace, ttl_us, ..Default::default() };
                if client.set_overrides(request).await.is_ok() {
                    *self.namespace_change_time.lock() = Some(call_time);
                }
            } else if index % 2 == 1 && random.random_bool(0.3) {
                let group = Some(group);
                let request =
                    api::SetOverridesRequest { namespace, group, ttl_us, ..Default::default() };
                if client.set_overrides(request).await.is_ok() {
                    self.record_restart(index, Some(call_time));
                }
            } else {
                let puts = vec![api::Put { name: "marker".into(), ..Default::default() }];
                let request = api::CommitRequest { namespace, group, puts, ..Default::default() };
                if client.commit(request).await.is_ok() {
                    self.record_restart(index, Some(call_time));
                }
            }
            sleep(random.random_range(Duration::ZERO..MAX_WRITE_INTERVAL)).await;
        }
        for index in 0..GROUP_COUNT {
            let expiry = async {
                while read_version(&client, index).await != Some(0) {
                    sleep(READ_INTERVAL).await;
                }
            };
            let result = timeout(EXPIRY_TIMEOUT, expiry).await;
            result.with_context(|| format!("group {NAMESPACE}/{index} has not expired"))?;
        }
        Ok(())
    }

    /// Reads the group `index` until it finds that a TTL has ended early.
    async fn poll_group(&self, index: usize) -> Result<()> {
        let (client, mut previous_call_time) = (SimulatedClient::new(self.cluster.clone()), None);
        loop {
            sleep(READ_INTERVAL).await;
            let (state, call_time) = (*self.groups[index].lock(), Instant::now());
            let namespace_change_time = *self.namespace_change_time.lock();
            let Some(version) = read_version(&client, index).await else { continue };
            if version == 0 {
                let lifetime = state.min_restart_time.map_or(Duration::MAX, |time| time.elapsed());
                ensure!(
                    lifetime >= MIN_TTL,
                    "group {NAMESPACE}/{index} has expired within {lifetime:?}, but its TTL is {MIN_TTL:?}"
                );
                *self.expiry_count.lock() += u64::from(state.version != 0);
            } else if index.is_multiple_of(2) {
                // Either that change has restarted the TTL, or a later commit has created the group.
                self.record_restart(index, namespace_change_time);
            }
            // Reads are linearizable, so this commit follows the start of the read that has missed it.
            if version > state.version {
                self.record_restart(index, previous_call_time);
            }
            (self.groups[index].lock().version, previous_call_time) = (version, Some(call_time));
        }
    }

    fn record_restart(&self, index: usize, min_time: Option<Instant>) {
        let mut state = self.groups[index].lock();
        state.min_restart_time = state.min_restart_time.max(min_time);
    }
}

/// Returns `None` if the read fails.
async fn read_version(client: &SimulatedClient, index: usize) -> Option<u64> {
    let (namespace, group) = (NAMESPACE.into(), index.to_string());
    let request = api::ReadRequest { namespace, group, no_touch: true, ..Default::default() };
    Some(client.read(request).await.ok()?.version)
}
