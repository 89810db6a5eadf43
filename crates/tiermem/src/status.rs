//! `status` and `node list`.

use anyhow::Result;
use serde_json::{Value, json};
use tiermem_client::api::{
    ArchiveTraffic, ClusterStatus, FailureTolerance, HealthCondition, MigrationFlow,
    MigrationStatus, NodeStatus, ReplicaStatus, ScrubCounters, ScrubStatus, TierStatus,
};

use crate::connection::ReportArguments;
use crate::output::{
    escape_text, format_bytes, format_dollars, format_tier, print_json, print_line, print_table,
};

/// Builds a JSON object from the named fields of `$message`, followed by explicit entries.
macro_rules! describe_fields {
    ($message:expr; $($field:ident),* $(; $($key:literal: $value:expr),*)?) => {
        Value::from_iter([
            $((stringify!($field), json!($message.$field)),)*
            $($(($key, json!($value)),)*)?
        ])
    };
}

impl ReportArguments {
    /// Prints the status of the cluster. An unhealthy cluster is not an error.
    pub async fn print_cluster(self) -> Result<()> {
        let status = self.connection.create_client()?.get_status().await?;
        if self.json { print_json(&describe_cluster(&status)) } else { print_summary(&status) }
    }

    /// Prints one row for each node.
    pub async fn print_nodes(self) -> Result<()> {
        let nodes = self.connection.create_client()?.get_status().await?.nodes;
        if self.json {
            return print_json(&nodes.iter().map(describe_node).collect());
        }
        let header = ["NAME", "STATE", "ENDPOINT", "ZONE", "REPLICAS", "LEADERS", "DRAM", "NVME"];
        print_table([header.map(String::from)].into_iter().chain(nodes.iter().map(format_node)))
    }
}

/// The tiers with their names, fastest first.
pub fn list_tiers(status: &ClusterStatus) -> [(&'static str, TierStatus); 3] {
    [("dram", status.dram), ("nvme", status.nvme), ("archive", status.archive)]
        .map(|(name, tier)| (name, tier.unwrap_or_default()))
}

/// The monthly cost of all tiers and the backups, in US dollars.
pub fn sum_monthly_cost(status: &ClusterStatus) -> f64 {
    list_tiers(status).iter().map(|(_, tier)| tier.monthly_cost).sum::<f64>()
        + status.backups.unwrap_or_default().monthly_cost
}

/// Prints the bytes and the cost of each tier, and the cost of three NVMe copies.
pub fn print_costs(status: &ClusterStatus) -> Result<()> {
    let format_row =
        |name: &str, bytes, cost| [name.to_owned(), format_bytes(bytes), format_dollars(cost)];
    let tiers = list_tiers(status);
    let backups = status.backups.unwrap_or_default();
    let total_bytes =
        tiers.iter().map(|(_, tier)| tier.physical_bytes).sum::<u64>() + backups.stored_bytes;
    let mut rows = vec![["TIER", "PHYSICAL", "MONTHLY COST"].map(String::from)];
    rows.extend(tiers.map(|(name, tier)| format_row(name, tier.physical_bytes, tier.monthly_cost)));
    if backups.stored_bytes > 0 {
        rows.push(format_row("backups", backups.stored_bytes, backups.monthly_cost));
    }
    rows.push(format_row("total", total_bytes, sum_monthly_cost(status)));
    rows.push(format_row(
        "as three NVMe copies",
        3 * status.stored_bytes,
        status.three_copy_monthly_cost,
    ));
    print_table(rows)
}

fn print_summary(status: &ClusterStatus) -> Result<()> {
    let MigrationStatus { pending, completed, abandoned, replica_moves, relocated_bytes, .. } =
        status.migrations.clone().unwrap_or_default();
    let members = status.nodes.iter().filter(|node| node.state != "lost");
    let reachable_count = members.clone().filter(|node| node.reachable).count();
    let [fresh, warm, cold] =
        [status.fresh_bytes, status.warm_bytes, status.cold_bytes].map(format_bytes);
    let [logical, stored] = [status.logical_bytes, status.stored_bytes].map(format_bytes);
    let health = match status.health.as_str() {
        "warning" => "needs attention",
        "degraded" => "not healthy (degraded)",
        "unavailable" => "not healthy (unavailable)",
        health => health,
    };
    // A shard counts at its leader, so these sums are incomplete while a shard is unavailable.
    let is_complete = status.health != "unavailable";
    let if_complete = |text: String| if is_complete { text } else { "unknown".into() };
    let rows = [
        ("cluster", status.cluster_id.clone()),
        ("health", health.into()),
        ("nodes", format!("{reachable_count} of {} reachable", members.count())),
        ("survives", status.tolerance.as_ref().map_or("unknown".into(), format_tolerance)),
        ("shards", format!("{} ({} splitting)", status.shard_count, status.pending_split_count)),
        ("groups", if_complete(status.group_count.to_string())),
        ("payloads", if_complete(format!("{fresh} fresh, {warm} warm, {cold} cold"))),
        ("size", if_complete(format!("{logical} logical, {stored} stored"))),
        ("migrations", format!("{pending} pending, {completed} completed, {abandoned} abandoned")),
        ("replicas", format!("{replica_moves} moving, {} copied", format_bytes(relocated_bytes))),
        ("requests", format!("{} to the archive", format_dollars(status.archive_request_cost))),
        (
            "backups",
            if_complete(crate::backup::format_backup_status(status.backups.unwrap_or_default())),
        ),
        ("scrub", format_scrub(status)),
        ("time scale", status.time_scale.to_string()),
    ];
    print_table(rows.map(|(name, value)| [name.into(), value]))?;
    for problem in &status.problems {
        print_line(format_args!("problem: {}", escape_text(problem)))?;
    }
    for warning in &status.warnings {
        print_line(format_args!("warning: {}", escape_text(warning)))?;
    }
    if !is_complete {
        return Ok(());
    }
    print_line("")?;
    print_costs(status)
}

fn format_tolerance(tolerance: &FailureTolerance) -> String {
    let nodes = match tolerance.node_count {
        0 => None,
        1 => Some("any 1 node".to_owned()),
        count => Some(format!("any {count} nodes")),
    };
    let zones = match &tolerance.zones[..] {
        [] => None,
        _ if tolerance.critical_zones.is_empty() => Some("any 1 zone".to_owned()),
        zones => Some(format!("zone {}", zones.join(" or "))),
    };
    match Vec::from_iter(nodes.into_iter().chain(zones)) {
        failures if failures.is_empty() => "no further failure".into(),
        failures => format!("the failure of {}", failures.join(", or of ")),
    }
}

fn list_scrub_counters(scrub: &ScrubStatus) -> [(&'static str, ScrubCounters); 4] {
    [
        ("segments", scrub.segments),
        ("index", scrub.index),
        ("log", scrub.log),
        ("packs", scrub.packs),
    ]
    .map(|(name, counters)| (name, counters.unwrap_or_default()))
}

fn format_scrub(status: &ClusterStatus) -> String {
    let scrubs = status.nodes.iter().filter_map(|node| node.scrub.as_ref());
    let counters: Vec<_> = scrubs.flat_map(list_scrub_counters).map(|(_, c)| c).collect();
    let verified = format_bytes(counters.iter().map(|counters| counters.verified_bytes).sum());
    let damaged_count: u64 = counters.iter().map(|counters| counters.damaged_file_count).sum();
    format!("{verified} verified, {damaged_count} damaged files found")
}

fn describe_scrub(scrub: ScrubStatus) -> Value {
    let mut description = describe_fields!(scrub; archive_request_count, problems);
    for (name, counters) in list_scrub_counters(&scrub) {
        description[name] =
            describe_fields!(counters; pass_count, verified_bytes, damaged_file_count);
    }
    description
}

fn format_node(node: &NodeStatus) -> [String; 8] {
    let if_reachable = |text: String| if node.reachable { text } else { "-".into() };
    let format_usage = |used, capacity| {
        if_reachable(format!("{} / {}", format_bytes(used), format_bytes(capacity)))
    };
    let leaders = node.replicas.iter().filter(|replica| replica.leader_id == node.node_id);
    [
        node.name.clone(),
        if node.reachable { node.state.clone() } else { format!("{} (unreachable)", node.state) },
        node.endpoint.clone(),
        if node.zone.is_empty() { "-".into() } else { node.zone.clone() },
        if_reachable(node.replicas.len().to_string()),
        if_reachable(leaders.count().to_string()),
        format_usage(node.dram_bytes, node.dram_capacity_bytes),
        format_usage(node.nvme_bytes, node.nvme_capacity_bytes),
    ]
}

fn describe_cluster(status: &ClusterStatus) -> Value {
    let tiers = list_tiers(status)
        .map(|(name, tier)| (name, describe_fields!(tier; physical_bytes, monthly_cost)));
    describe_fields!(status;
        healthy, health, problems, warnings, cluster_id, group_count, fresh_bytes, warm_bytes,
        cold_bytes, three_copy_monthly_cost, archive_request_cost, time_scale, shard_count,
        pending_split_count, logical_bytes, stored_bytes;
        "conditions": describe_conditions(&status.conditions),
        "tolerance": status.tolerance.as_ref().map(|tolerance| describe_fields!(tolerance;
            node_count, zones, critical_zones, single_copy_shard_count)),
        "monthly_cost": sum_monthly_cost(status),
        "backups": describe_fields!(status.backups.unwrap_or_default();
            enabled, age_us, max_age_us, missing_shard_count, is_map_outdated, stored_bytes, monthly_cost),
        "tiers": Value::from_iter(tiers),
        "migrations": describe_migrations(status.migrations.clone().unwrap_or_default()),
        "archive_traffic": describe_traffic(status.archive_traffic.unwrap_or_default()),
        "nodes": Value::from_iter(status.nodes.iter().map(describe_node))
    )
}

fn describe_node(node: &NodeStatus) -> Value {
    describe_fields!(node;
        name, node_id, endpoint, peer_address, zone, state, reachable, boot_id, dram_bytes,
        dram_capacity_bytes, nvme_bytes, nvme_capacity_bytes, index_bytes, log_bytes, cpu_time_us;
        "migrations": describe_migrations(node.migrations.clone().unwrap_or_default()),
        "archive_traffic": describe_traffic(node.archive_traffic.unwrap_or_default()),
        "conditions": describe_conditions(&node.conditions),
        "scrub": describe_scrub(node.scrub.clone().unwrap_or_default()),
        "replicas": Value::from_iter(node.replicas.iter().map(describe_replica))
    )
}

fn describe_conditions(conditions: &[HealthCondition]) -> Value {
    conditions
        .iter()
        .map(|c| describe_fields!(c; code, cause, remedy, is_problem, node_names))
        .collect()
}

fn describe_replica(replica: &ReplicaStatus) -> Value {
    describe_fields!(replica;
        shard_id, leader_id, term, active, applied_index, first_log_index, voter_ids, learner_ids,
        active_voter_count, pending_repair_count, group_count, fresh_bytes, warm_bytes, cold_bytes,
        saved_bytes, pack_bytes, is_halted
    )
}

fn describe_migrations(migrations: MigrationStatus) -> Value {
    let describe_flow = |flow: &MigrationFlow| {
        let (source, target) = (format_tier(flow.source()), format_tier(flow.target()));
        describe_fields!(flow; bytes; "source": source, "target": target)
    };
    let flows = Value::from_iter(migrations.flows.iter().map(describe_flow));
    describe_fields!(migrations; pending, completed, abandoned, replica_moves, relocated_bytes, task_runs; "flows": flows)
}

fn describe_traffic(traffic: ArchiveTraffic) -> Value {
    describe_fields!(traffic;
        get_requests, put_requests, delete_requests, list_requests, downloaded_bytes, uploaded_bytes,
        hedge_requests, probe_requests, claim_requests, head_requests, claim_write_requests,
        urgent_get_requests
    )
}
