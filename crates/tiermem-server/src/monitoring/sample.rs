//! What one node knows about itself at one moment, in a size that does not depend on its shards.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_admission::Stage;
use tiermem_consensus::VOTER_COUNT;
use tiermem_node::{NodeService, observe_node};
use tiermem_proto::api::{ClusterStatus, NodeStatus, ReplicaStatus};
use tiermem_proto::redundancy::count_required_repairs;
use tiermem_proto::{Tier, api};

use super::counters::get_background_waits;
use super::requests::{BucketCounts, RequestMetrics};
use crate::admin_service::add_cpu_time;
use tiermem_node::cluster_status::summarize_cluster;

/// The order of all arrays with one element for each tier.
pub(super) const TIERS: [Tier; 3] = [Tier::Dram, Tier::Nvme, Tier::Archive];

/// The share of one node in the figures of the cluster. A shard counts at its leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Gauges {
    pub tier_bytes: [u64; 3],
    pub monthly_costs: [f64; 3],
    /// The stored history of format 4 lacks it.
    #[serde(default)]
    pub backup_monthly_cost: f64,
    pub three_copy_monthly_cost: f64,
    pub group_count: u64,
    /// The live payloads before compression. The stored history of format 5 lacks it.
    #[serde(default)]
    pub logical_bytes: u64,
    /// The same payloads after compression.
    #[serde(default)]
    pub stored_bytes: u64,
    pub pending_migration_count: u64,
}

/// Totals since the start of a node, or their increase in an interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Counters {
    pub success_count: u64,
    pub failure_count: u64,
    /// By source tier and target tier.
    pub flow_bytes: [[u64; 3]; 3],
    /// As [`RequestMetrics::count_latencies`].
    pub latencies: [BucketCounts; 4],
}

/// The row of a node in the dashboard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct NodeHealth {
    pub is_ready: bool,
    pub dram_capacity_bytes: u64,
    pub nvme_capacity_bytes: u64,
    pub replica_count: u64,
    pub inactive_replica_count: u64,
    pub halted_replica_count: u64,
    pub leaderless_replica_count: u64,
    pub led_shard_count: u64,
    /// The led shards with fewer than five active voters.
    pub degraded_shard_count: u64,
    pub pending_repair_count: u64,
    pub scrub_problem_count: u64,
    pub has_upload_error: bool,
}

/// One observation of this node.
#[derive(Default)]
pub(super) struct Sample {
    pub status: NodeStatus,
    /// The summary of a cluster that consists of `status` alone.
    pub share: ClusterStatus,
    pub gauges: Gauges,
    pub counters: Counters,
    pub health: NodeHealth,
    /// By [`Stage`].
    pub background_waits: [Duration; Stage::COUNT],
}

impl Gauges {
    pub fn add(&mut self, other: &Self) {
        for index in 0..TIERS.len() {
            self.tier_bytes[index] += other.tier_bytes[index];
            self.monthly_costs[index] += other.monthly_costs[index];
        }
        self.backup_monthly_cost += other.backup_monthly_cost;
        self.three_copy_monthly_cost += other.three_copy_monthly_cost;
        self.group_count += other.group_count;
        self.logical_bytes += other.logical_bytes;
        self.stored_bytes += other.stored_bytes;
        self.pending_migration_count += other.pending_migration_count;
    }
}

impl Counters {
    fn list_values(&mut self) -> impl Iterator<Item = &mut u64> {
        let arrays = self.flow_bytes.as_flattened_mut().iter_mut();
        let arrays = arrays.chain(self.latencies.as_flattened_mut());
        arrays.chain([&mut self.success_count, &mut self.failure_count])
    }

    /// Replaces each value with `operation` of it and the same value of `other`.
    pub fn combine(&mut self, mut other: Self, operation: fn(u64, u64) -> u64) {
        for (value, other) in self.list_values().zip(other.list_values()) {
            *value = operation(*value, *other);
        }
    }
}

fn sum_flow_bytes(status: &NodeStatus, source: Tier, target: Tier) -> u64 {
    let flows = status.migrations.iter().flat_map(|migrations| &migrations.flows);
    let is_selected =
        |flow: &&api::MigrationFlow| (flow.source(), flow.target()) == (source, target);
    flows.filter(is_selected).map(|flow| flow.bytes).sum()
}

fn assess_health(status: &NodeStatus, is_ready: bool) -> NodeHealth {
    let count_replicas = |predicate: &dyn Fn(&ReplicaStatus) -> bool| {
        status.replicas.iter().filter(|replica| predicate(replica)).count() as u64
    };
    let is_leader = |replica: &ReplicaStatus| replica.leader_id == status.node_id;
    // A removed replica stays as a tombstone, and a learner is not yet needed for a quorum.
    let is_voter = |replica: &ReplicaStatus| replica.voter_ids.contains(&status.node_id);
    NodeHealth {
        is_ready,
        dram_capacity_bytes: status.dram_capacity_bytes,
        nvme_capacity_bytes: status.nvme_capacity_bytes,
        replica_count: count_replicas(&is_voter),
        inactive_replica_count: count_replicas(&|replica| is_voter(replica) && !replica.active),
        halted_replica_count: count_replicas(&|replica| replica.is_halted),
        leaderless_replica_count: count_replicas(&|replica| {
            is_voter(replica) && replica.leader_id == 0
        }),
        led_shard_count: count_replicas(&is_leader),
        degraded_shard_count: count_replicas(&|replica| {
            is_leader(replica) && (replica.active_voter_count as usize) < VOTER_COUNT
        }),
        pending_repair_count: status.replicas.iter().map(count_required_repairs).sum(),
        scrub_problem_count: status.scrub.as_ref().map_or(0, |scrub| scrub.problems.len() as u64),
        has_upload_error: status.migrations.as_ref().is_some_and(|m| !m.upload_error.is_empty()),
    }
}

impl Sample {
    pub fn take(service: &NodeService, requests: &RequestMetrics, is_ready: bool) -> Self {
        let status = add_cpu_time(observe_node(service));
        let prices = &service.get_effective_config().prices;
        let share = summarize_cluster(vec![status.clone()], &BTreeMap::new(), prices);
        let tiers = [share.dram, share.nvme, share.archive].map(Option::unwrap_or_default);
        let gauges = Gauges {
            tier_bytes: tiers.map(|tier| tier.physical_bytes),
            monthly_costs: tiers.map(|tier| tier.monthly_cost),
            backup_monthly_cost: share.backups.unwrap_or_default().monthly_cost,
            three_copy_monthly_cost: share.three_copy_monthly_cost,
            group_count: share.group_count,
            logical_bytes: share.logical_bytes,
            stored_bytes: share.stored_bytes,
            pending_migration_count: status.migrations.as_ref().map_or(0, |m| m.pending),
        };
        let counters = Counters {
            success_count: requests.count_successes(),
            failure_count: requests.count_failures(),
            flow_bytes: TIERS.map(|source| TIERS.map(|to| sum_flow_bytes(&status, source, to))),
            latencies: requests.count_latencies(),
        };
        let (health, background_waits) =
            (assess_health(&status, is_ready), get_background_waits(service));
        Self { health, status, share, gauges, counters, background_waits }
    }
}
