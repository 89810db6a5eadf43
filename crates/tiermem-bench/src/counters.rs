//! Cluster-wide totals of the counters that restart from 0 with each node.

use std::collections::BTreeMap;

use tiermem_proto::Tier;
use tiermem_proto::api::{ClusterStatus, NodeStatus};

/// The key of the CPU time of all nodes.
pub const CPU_TIME_KEY: &str = "server_cpu_time_us";
const TIERS: [(Tier, &str); 3] =
    [(Tier::Dram, "dram"), (Tier::Nvme, "nvme"), (Tier::Archive, "archive")];

/// Counter values by name.
pub type Counters = BTreeMap<String, u64>;

/// Accumulates increments, so that no total decreases when a node restarts or is unreachable.
pub struct CounterTracker {
    latest_by_boot: BTreeMap<String, Counters>,
    totals: Counters,
}

impl CounterTracker {
    /// Starts all totals at 0 as of `status`.
    pub fn new(status: &ClusterStatus) -> Self {
        let nodes = status.nodes.iter().filter(|node| node.reachable);
        Self {
            latest_by_boot: nodes.map(|node| (node.boot_id.clone(), get_counters(node))).collect(),
            totals: get_counters(&NodeStatus::default()),
        }
    }

    /// Adds the increments since the previous status and returns the totals.
    pub fn update_totals(&mut self, status: &ClusterStatus) -> &Counters {
        for node in status.nodes.iter().filter(|node| node.reachable) {
            let latest = self.latest_by_boot.entry(node.boot_id.clone()).or_default();
            for (name, value) in get_counters(node) {
                let previous = latest.insert(name.clone(), value).unwrap_or(0);
                *self.totals.entry(name).or_default() += value.saturating_sub(previous);
            }
        }
        &self.totals
    }
}

fn get_counters(node: &NodeStatus) -> Counters {
    let traffic = node.archive_traffic.unwrap_or_default();
    let migrations = node.migrations.clone().unwrap_or_default();
    let mut counters: Counters = [
        (CPU_TIME_KEY, node.cpu_time_us),
        ("archive_get_requests", traffic.get_requests),
        ("archive_put_requests", traffic.put_requests),
        ("archive_delete_requests", traffic.delete_requests),
        ("archive_list_requests", traffic.list_requests),
        ("archive_downloaded_bytes", traffic.downloaded_bytes),
        ("archive_uploaded_bytes", traffic.uploaded_bytes),
        ("migrations_completed", migrations.completed),
        ("migrations_abandoned", migrations.abandoned),
    ]
    .map(|(name, value)| (name.to_owned(), value))
    .into();
    for (source, source_name) in TIERS {
        for (target, target_name) in TIERS {
            let flows = migrations.flows.iter();
            let flows = flows.filter(|flow| flow.source() == source && flow.target() == target);
            let name = format!("migrated_{source_name}_to_{target_name}_bytes");
            counters.insert(name, flows.map(|flow| flow.bytes).sum());
        }
    }
    counters
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(boot_id: &str, reachable: bool, cpu_time_us: u64) -> ClusterStatus {
        let node = NodeStatus { boot_id: boot_id.into(), reachable, cpu_time_us, ..<_>::default() };
        ClusterStatus { nodes: vec![node], ..ClusterStatus::default() }
    }

    #[test]
    fn totals_continue_across_an_outage_and_a_restart() {
        let mut tracker = CounterTracker::new(&create_status("boot-1", true, 100));
        let steps = [("boot-1", true, 130, 30), ("", false, 0, 30), ("boot-2", true, 5, 35)];
        for (boot_id, reachable, cpu_time_us, expected) in steps {
            let totals = tracker.update_totals(&create_status(boot_id, reachable, cpu_time_us));
            assert_eq!(totals[CPU_TIME_KEY], expected, "boot_id: {boot_id:?}");
        }
    }
}
