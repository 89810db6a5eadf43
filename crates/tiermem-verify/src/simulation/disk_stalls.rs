//! Periods in which one disk completes no operation, beside the other faults.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, CoveragePoint};

const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// It exceeds the time after which a leader passes its role on.
const MAX_STALL: Duration = Duration::from_millis(2500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Cluster {
    /// Whether `machine` has a replica that has applied entries which its log lacks.
    pub fn is_ahead_of_disk(&self, machine: usize) -> bool {
        let Some(service) = self.get_machine(machine).get_service() else { return false };
        let shards = service.get_node().map(|node| node.replicas.list_shards());
        shards.is_ok_and(|shards| shards.iter().any(|shard| shard.is_ahead_of_disk()))
    }
}

/// Stalls the disks of leaders, and sometimes of other machines, for `duration`. The announcement of a
/// fault starts a stall, so that many faults hit a leader with early commands.
pub(super) async fn run_disk_stalls(cluster: Arc<Cluster>, duration: Duration) {
    let mut random = SmallRng::seed_from_u64(cluster.options.seed ^ 0x57A11);
    let end_time = Instant::now() + duration;
    while Instant::now() < end_time {
        let interval = random.random_range(Duration::ZERO..=MAX_INTERVAL);
        let _ = timeout(interval, cluster.fault_signal.notified()).await;
        let shard_ids = Vec::from_iter(cluster.list_shard_ids().into_iter().filter(|id| *id > 0));
        let leader = shard_ids.choose(&mut random).and_then(|id| cluster.find_leader(*id));
        let machine = (leader.filter(|_| random.random_bool(0.8)))
            .unwrap_or_else(|| random.random_range(0..cluster.list_machines().len()));
        let stall = MAX_STALL.mul_f64(random.random::<f64>().powi(2));
        tracing::info!(machine, ?stall, "stalling a disk");
        cluster.get_machine(machine).get_storage().stall(stall);
        let (stall_end, mut was_ahead) = (Instant::now() + stall, false);
        while Instant::now() < stall_end {
            sleep(POLL_INTERVAL).await;
            let is_ahead = cluster.is_ahead_of_disk(machine);
            if is_ahead && !was_ahead {
                cluster.record_coverage(CoveragePoint::EarlyApply);
            } else if was_ahead && cluster.get_machine(machine).get_service().is_none() {
                cluster.record_coverage(CoveragePoint::LostEarlyState);
            }
            was_ahead = is_ahead;
        }
    }
}
