//! Open-loop turns, whose latencies are exact in simulated time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tiermem_proto::{DEFAULT_TENANT, GroupKey};
use tiermem_verify::history::{Commit, CommitOutcome};
use tiermem_verify::simulation::SimulatedClient;
use tiermem_verify::workload::Workload;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::fixture::{Scenario, sleep_seconds};

/// The turns use the groups below this index.
pub const TURN_GROUP_COUNT: usize = 48;
const TURN_INTERVAL: Duration = Duration::from_millis(19);
const STATE_BYTES: usize = 4 << 10;

/// The latencies of the recall and the commit of one turn, or their percentiles.
#[derive(Clone, Copy, Debug)]
pub struct TurnLatency {
    pub recall: Duration,
    pub commit: Duration,
}

impl TurnLatency {
    pub fn check_ratio(self, baseline: Self, max_ratio: f64) -> Result<()> {
        println!("p99={self:?}, baseline={baseline:?}");
        ensure!(
            self.recall <= baseline.recall.mul_f64(max_ratio)
                && self.commit <= baseline.commit.mul_f64(max_ratio),
            "p99={self:?} exceeds {max_ratio} times baseline={baseline:?}"
        );
        Ok(())
    }
}

/// Starts a turn every `TURN_INTERVAL`, however long the earlier ones take.
pub struct OpenLoop {
    turns: Arc<Mutex<Vec<JoinHandle<Result<TurnLatency>>>>>,
    generator: JoinHandle<()>,
}

impl OpenLoop {
    pub fn start(scenario: &Scenario) -> Result<Self> {
        scenario.cluster.skip_deletion_audits();
        let (map, workload) = (scenario.get_service(0)?.get_map()?, scenario.workload.clone());
        // A simulated client remembers one leader, so each shard has its own client.
        let mut shard_clients = BTreeMap::new();
        let select_client = |group| {
            let (namespace, name) = workload.name_group(group);
            let shard = map.find_shard(GroupKey::new(DEFAULT_TENANT, &namespace, &name).as_bytes());
            let create_client = || Arc::new(SimulatedClient::new(scenario.cluster.clone()));
            shard_clients.entry(shard).or_insert_with(create_client).clone()
        };
        let clients: Vec<_> = (0..TURN_GROUP_COUNT).map(select_client).collect();
        let turns = Arc::new(Mutex::new(Vec::new()));
        let started_turns = turns.clone();
        let generator = tokio::spawn(async move {
            for (group, client) in clients.into_iter().enumerate().cycle() {
                started_turns.lock().push(tokio::spawn(run_turn(workload.clone(), client, group)));
                tokio::time::sleep(TURN_INTERVAL).await;
            }
        });
        Ok(Self { turns, generator })
    }

    /// Returns the p99 of the turns that start in the next `seconds`. It fails if any turn has failed.
    pub async fn measure_p99(&self, seconds: u64) -> Result<TurnLatency> {
        let earlier_count = self.turns.lock().len();
        sleep_seconds(seconds).await;
        let latencies = self.join_turns().await?.split_off(earlier_count);
        let select_p99 = |get_latency: fn(&TurnLatency) -> Duration| {
            let mut values: Vec<_> = latencies.iter().map(get_latency).collect();
            *values.select_nth_unstable(latencies.len() * 99 / 100).1
        };
        let (recall, commit) = (select_p99(|turn| turn.recall), select_p99(|turn| turn.commit));
        Ok(TurnLatency { recall, commit })
    }

    pub async fn stop(self) -> Result<()> {
        self.generator.abort();
        self.join_turns().await.map(drop)
    }

    async fn join_turns(&self) -> Result<Vec<TurnLatency>> {
        let turns = std::mem::take(&mut *self.turns.lock());
        futures::future::try_join_all(turns).await?.into_iter().collect()
    }
}

async fn run_turn(
    workload: Arc<Workload>,
    client: Arc<SimulatedClient>,
    group: usize,
) -> Result<TurnLatency> {
    let start_time = Instant::now();
    workload.read(&*client, group, Some(1), true).await?;
    let recall = start_time.elapsed();
    let puts = [(0, workload.allocate_write(STATE_BYTES))].into();
    let outcome = workload.commit(&*client, group, Commit { puts, ..Commit::default() }).await;
    ensure!(matches!(outcome, CommitOutcome::Applied { .. }), "outcome={outcome:?}");
    Ok(TurnLatency { recall, commit: start_time.elapsed() - recall })
}
