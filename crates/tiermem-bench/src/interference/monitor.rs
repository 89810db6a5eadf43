//! Samples the leaderships, the health conditions and the resource use of the cluster.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tiermem_client::Client;
use tiermem_proto::api::ClusterStatus;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The limit for an untimed step, and for a join or a drain.
pub const SETUP_TIMEOUT: Duration = Duration::from_mins(10);

/// The state of the cluster at one time.
pub struct Sample {
    pub time: Instant,
    /// The name of the leader of each data shard.
    pub leader_by_shard: BTreeMap<u32, String>,
    pub condition_codes: Vec<String>,
    /// The used share of the NVMe capacity of the reachable nodes.
    pub nvme_utilization: f64,
}

impl Sample {
    /// An unreachable node reports no replicas, so the newest term that any replica knows names the
    /// leader of a shard.
    pub fn new(status: &ClusterStatus) -> Self {
        let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
        let mut replicas: Vec<_> = replicas.filter(|replica| replica.shard_id != 0).collect();
        replicas.sort_by_key(|replica| replica.term);
        let name_by_id: BTreeMap<_, _> =
            status.nodes.iter().map(|node| (node.node_id, &node.name)).collect();
        let mut leader_by_shard = BTreeMap::new();
        for replica in replicas {
            if let Some(name) = name_by_id.get(&replica.leader_id) {
                leader_by_shard.insert(replica.shard_id, (*name).clone());
            }
        }
        let used_bytes: u64 = status.nodes.iter().map(|node| node.nvme_bytes).sum();
        let capacity_bytes: u64 = status.nodes.iter().map(|node| node.nvme_capacity_bytes).sum();
        Self {
            time: Instant::now(),
            leader_by_shard,
            condition_codes: status.conditions.iter().map(|item| item.code.clone()).collect(),
            nvme_utilization: used_bytes as f64 / capacity_bytes as f64,
        }
    }

    /// Counts the shards that each node leads. A node without any is absent.
    pub fn count_leaderships(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for name in self.leader_by_shard.values() {
            *counts.entry(name.clone()).or_default() += 1;
        }
        counts
    }
}

/// Samples the status until `cancellation`. A failed call leaves a gap.
pub async fn collect_samples(client: Client, cancellation: CancellationToken) -> Vec<Sample> {
    let (mut samples, mut interval) = (Vec::new(), tokio::time::interval(SAMPLE_INTERVAL));
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let poll_status = async {
        loop {
            interval.tick().await;
            samples.extend(client.get_status().await.ok().as_ref().map(Sample::new));
        }
    };
    cancellation.run_until_cancelled(poll_status).await;
    samples
}

/// Returns the latest sample that was taken by `time`.
pub fn find_sample(samples: &[Sample], time: Instant) -> Option<&Sample> {
    samples[..samples.partition_point(|sample| sample.time <= time)].last()
}

/// Returns the highest number of leader changes that `samples` show for one shard.
pub fn count_max_leader_changes(samples: &[Sample]) -> usize {
    let mut leaders_by_shard = BTreeMap::<_, Vec<_>>::new();
    for (shard_id, name) in samples.iter().flat_map(|sample| &sample.leader_by_shard) {
        leaders_by_shard.entry(shard_id).or_default().push(name);
    }
    let count_changes = |names: &Vec<_>| names.windows(2).filter(|pair| pair[0] != pair[1]).count();
    leaders_by_shard.values().map(count_changes).max().unwrap_or(0)
}

/// Polls the status until `is_met` has held for `stable_duration`, and returns the time from which
/// it has held.
pub async fn wait_until(
    client: &Client,
    description: &str,
    stable_duration: Duration,
    is_met: impl Fn(&ClusterStatus) -> bool,
) -> Result<Instant> {
    let (deadline, mut first_time) = (Instant::now() + SETUP_TIMEOUT, None);
    loop {
        let holds = client.get_status().await.is_ok_and(|status| is_met(&status));
        first_time = holds.then(|| first_time.unwrap_or_else(Instant::now));
        if let Some(time) = first_time.filter(|time| time.elapsed() >= stable_duration) {
            return Ok(time);
        }
        ensure!(Instant::now() < deadline, "{description} has taken over {SETUP_TIMEOUT:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::api::{NodeStatus, ReplicaStatus};

    use super::*;

    /// Node `i + 1` reports the term and the leader in `views[i]` for shard 1.
    fn create_sample(views: [Option<(u64, u32)>; 3]) -> Sample {
        let create_replica =
            |(term, leader_id)| ReplicaStatus { shard_id: 1, term, leader_id, ..<_>::default() };
        let nodes = (1..).zip(views).map(|(node_id, view)| NodeStatus {
            node_id,
            name: format!("node-{node_id}"),
            replicas: view.map(create_replica).into_iter().collect(),
            ..NodeStatus::default()
        });
        Sample::new(&ClusterStatus { nodes: nodes.collect(), ..ClusterStatus::default() })
    }

    #[test]
    fn newest_term_names_the_leader_even_if_it_is_unreachable() {
        let samples = [
            create_sample([None, Some((4, 1)), Some((3, 3))]),
            create_sample([None, Some((5, 0)), Some((5, 0))]),
            create_sample([Some((4, 1)), Some((5, 2)), Some((4, 1))]),
            create_sample([Some((6, 1)), Some((5, 2)), None]),
        ];
        let leaders = samples.each_ref().map(|s| s.leader_by_shard.get(&1).map(String::as_str));
        assert_eq!(leaders, [Some("node-1"), None, Some("node-2"), Some("node-1")]);
        assert_eq!(count_max_leader_changes(&samples), 2);
    }
}
