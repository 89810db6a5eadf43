//! Describes a node to clients and operators.

use std::collections::BTreeSet;

use tiermem_consensus::RecoveryState;
use tiermem_control::{NodeState, RepairProgress};
use tiermem_holder::get_scrub_status;
use tiermem_member::Warning;
use tiermem_proto::codec::version::{ClusterVersion, get_supported_versions};
use tiermem_proto::{NodeId, ShardId, api};
use tiermem_replica::Shard;
use tiermem_shard::query;

use crate::cluster::hide_foreign_endpoints;
use crate::node::Node;
use crate::service::NodeService;

/// The name of `state` in `api::NodeStatus`.
pub fn name_state(state: NodeState) -> &'static str {
    match state {
        NodeState::Up => "up",
        NodeState::Down => "down",
        NodeState::Draining => "draining",
        NodeState::Lost { .. } => "lost",
    }
}

fn convert_ids(nodes: impl IntoIterator<Item = NodeId>) -> Vec<u32> {
    nodes.into_iter().map(|node| node.0).collect()
}

pub(crate) fn describe_routing(node: &Node, request: api::GetRoutingRequest) -> api::Routing {
    node.member.activity.record_demand();
    let identity = node.member.describe_identity();
    let map = hide_foreign_endpoints(node, node.member.get_map());
    let is_partial =
        [map.version, tiermem_proto::ANY_MAP_VERSION].contains(&request.known_map_version);
    let base_map_version =
        Some(request.base_map_version).filter(|version| *version > 0 && !is_partial);
    let changed_ids = base_map_version.and_then(|version| map.list_shards_changed_after(version));
    let members =
        map.nodes.iter().filter(|(_, node)| !matches!(node.state, NodeState::Lost { .. }));
    let nodes = members.take_while(move |_| !is_partial).map(|(id, record)| api::routing::Node {
        node_id: id.0,
        name: record.info.name.clone(),
        endpoint: record.info.endpoint.clone(),
    });
    let is_partial = is_partial || changed_ids.is_some();
    let shards: Vec<_> = if is_partial {
        let is_assigned = |id: &ShardId| {
            map.shards.get(id).is_some_and(|shard| shard.replicas.contains(&node.member.id))
        };
        let local_ids =
            node.replicas.list_shards().into_iter().map(|shard| shard.id).filter(is_assigned);
        let ids = BTreeSet::from_iter(local_ids.chain(changed_ids.iter().flatten().copied()));
        ids.range(ShardId(1)..).filter_map(|id| Some((*id, map.shards.get(id)?))).collect()
    } else {
        map.data_shards().collect()
    };
    let shards = shards.into_iter().map(|(id, shard)| api::routing::Shard {
        shard_id: id.0,
        start_key: shard.range.start.clone(),
        end_key: shard.range.end.clone(),
        replica_ids: convert_ids(map.rank_replicas(shard)),
        leader_id: node
            .replicas
            .get_shard(id)
            .and_then(|shard| shard.get_leader())
            .unwrap_or_default()
            .0,
    });
    let mut shards: Vec<_> = shards.collect();
    shards.sort_by(|left, right| left.start_key.cmp(&right.start_key));
    let window = node.member.policy.get_config().cluster.deduplication_window;
    node.member.clock.detect_wall_clock_step();
    let is_time_unconfirmed = !node.member.clock.is_undisputed();
    let time_bounds =
        node.member.clock.estimate_bounds().ok().filter(|_| node.member.clock.is_current());
    let unix_time_us = node.member.get_unix_time_us();
    api::Routing {
        map_version: map.version,
        deduplication_window_us: tiermem_proto::round_up_to_microseconds(window),
        is_time_unconfirmed,
        time_bounds: time_bounds.map(Into::into),
        is_time_verifiable: time_bounds.is_some(),
        max_time_lead_us: time_bounds.map_or(0, |b| unix_time_us.saturating_sub(b.earliest_us)),
        max_time_lag_us: time_bounds.map_or(0, |b| b.latest_us.saturating_sub(unix_time_us)),
        cluster_time_us: map.convert_to_request_time(unix_time_us),
        unix_time_us,
        nodes: nodes.collect(),
        shards,
        is_partial,
        base_map_version: changed_ids.and(base_map_version).unwrap_or(0),
        identity: Some(identity),
        node_id: node.member.id.0,
        unreachable_node_ids: Vec::new(),
        // No request is served at an older version.
        cluster_version: map.extension.cluster_version.max(ClusterVersion::MIN_SERVED).0,
        max_cluster_version: get_supported_versions().max.0,
    }
}

pub(crate) fn describe_node(service: &NodeService) -> api::NodeStatus {
    service.node.get().inspect(|node| node.member.activity.record_demand());
    observe_node(service)
}

/// As [`describe_node`], but idle replicas stay idle, and so notice a failure later.
pub fn observe_node(service: &NodeService) -> api::NodeStatus {
    let (info, config) = (&service.options.info, &service.options.config);
    let mut status = api::NodeStatus {
        name: info.name.clone(),
        endpoint: info.endpoint.clone(),
        peer_address: info.peer_address.clone(),
        zone: info.zone.clone(),
        reachable: true,
        boot_id: service.options.boot.to_string(),
        dram_capacity_bytes: config.dram.capacity.as_u64(),
        nvme_capacity_bytes: config.nvme.capacity.as_u64(),
        index_bytes: service.environment.index.disk_bytes(),
        log_bytes: service.environment.log.disk_bytes(),
        ..api::NodeStatus::default()
    };
    let Some(node) = service.node.get() else {
        let create_warning =
            |remedy| Warning::new("no_cluster", "this node belongs to no cluster yet", remedy);
        let warning = service.describe_earlier_files().map(create_warning);
        status.conditions.extend(warning.map(|warning| warning.mark_unhealthy().into()));
        return status;
    };
    let mut migrations = node.migrator.counters.get_status(&node.migrator);
    for shard in node.replicas.list_shards() {
        if let Ok(leadership) = node.migrator.get_leadership(&shard) {
            migrations.pending += leadership.count_pending_migrations();
        }
        if shard.get_leader() == Some(node.member.id) {
            // A redirected move shares its target with another one.
            let map = node.member.get_map();
            let moves = map.shards.get(&shard.id).into_iter().flat_map(|shard| &shard.moves);
            let targets = std::collections::BTreeSet::from_iter(moves.map(|change| change.target));
            migrations.replica_moves += targets.len() as u64;
        }
        status.replicas.push(describe_replica(node, &shard));
    }
    status.node_id = node.member.id.0;
    status.cluster_id = node.member.cluster.cluster_id.to_string();
    status.cluster_identity = node.member.get_map().compute_identity();
    status.is_disconnected = node.peer_contact.is_disconnected();
    status.dram_bytes = node.store.dram.used_bytes();
    status.nvme_bytes = node.store.segments.used_bytes();
    status.nvme_punched_bytes = node.store.segments.get_punched_bytes();
    status.archive_traffic = Some(node.store.packs.get_traffic());
    status.migrations = Some(migrations);
    status.conditions = node.member.warnings.list();
    let is_log_stalled = status.conditions.iter().any(|c| c.code == tiermem_replica::STALL_CODE);
    status.replicas.iter_mut().for_each(|replica| replica.is_log_stalled = is_log_stalled);
    let (backups, backup_warnings) = node.backups.get_status();
    status.backups = Some(backups);
    status.conditions.extend(backup_warnings.into_iter().map(Into::into));
    status
        .scrub
        .insert(get_scrub_status(&node.store))
        .problems
        .extend(node.migrator.describe_damaged_packs());
    let is_empty = status.nvme_bytes == 0 && status.replicas.iter().all(|r| r.applied_index == 0);
    let state = node
        .member
        .get_map()
        .nodes
        .get(&node.member.id)
        .map_or(NodeState::Up, |record| record.state);
    status.state = name_state(state).to_owned();
    if state == NodeState::Draining && is_empty {
        status.state = "drained".to_owned();
        // A message that arrives after the removal of a replica opens an empty one for some seconds.
        // That replica is no member and has no data, so a drained node does not report it.
        status.replicas.retain(|replica| {
            let shard = node.replicas.get_shard(ShardId(replica.shard_id));
            shard.is_some_and(|shard| {
                !matches!(node.member.check_index(shard.has_tombstone()), Ok(true))
            })
        });
    }
    status
}

fn describe_replica(node: &Node, shard: &Shard) -> api::ReplicaStatus {
    let view = shard.get_view();
    let membership = &view.applied.membership;
    let mut status = api::ReplicaStatus {
        shard_id: shard.id.0,
        leader_id: view.leader.unwrap_or_default().0,
        term: view.term,
        active: view.recovery_state == RecoveryState::Active,
        is_halted: shard.get_halt_cause().is_some(),
        has_core: view.core.is_some(),
        core_ids: convert_ids(view.core.into_iter().flatten()),
        applied_index: view.applied.index,
        first_log_index: view.first_log_index,
        voter_ids: convert_ids(membership.voters.union(&membership.outgoing_voters).copied()),
        learner_ids: convert_ids(membership.learners()),
        ..api::ReplicaStatus::default()
    };
    if view.leader != Some(node.member.id) {
        return status;
    }
    status.active_voter_count = view.active_voter_count as u32;
    status.inactive_voter_ids = convert_ids(view.inactive_voters.iter().copied());
    // Former voters count as failures until the map has the floor that excludes them.
    status.pending_repair_count = node.replicas.find_due_floor(shard).is_some().into();
    if shard.id == ShardId::CONTROL {
        return status;
    }
    let snapshot = shard.take_snapshot();
    let Ok(record) = node.member.check_index(query::get_shard(&snapshot.rows)) else {
        return status;
    };
    let members = snapshot.applied.membership.members.iter();
    let unchecked_count = members
        .filter(|(id, member)| {
            member.boot.is_none() || record.checked_boots.get(id) != member.boot.as_ref()
        })
        .count();
    // A leader that has not started its engine yet does not know what awaits repair.
    let repair_count =
        node.migrator.get_leadership(shard).map_or(1, |engine| engine.count_pending_repairs());
    let has_pending_checks = status.pending_repair_count > 0 || unchecked_count > 0;
    status.pending_repair_count +=
        unchecked_count as u64 + repair_count.max(record.damaged_file_count);
    if let Ok(leadership) = node.migrator.get_leadership(shard) {
        if status.pending_repair_count > 0
            && let Ok(mut holders) = leadership.list_holders()
        {
            let nodes = BTreeSet::from_iter(holders.iter().chain(membership.members.keys()));
            status.possible_holder_ids = convert_ids(nodes.into_iter().copied());
            if record.usage.fresh_bytes > 0 && repair_count > 0 {
                holders.retain(|id| {
                    membership.members.contains_key(id)
                        || leadership.is_former_holder_confirmed(*id)
                });
                status.holder_ids = convert_ids(holders);
            }
        }
        status.min_copy_count = leadership.count_min_copies().ok();
        status.has_only_deferred_moves =
            repair_count > 0 && !has_pending_checks && leadership.has_only_deferred_moves();
        status.lacks_repair_space = !status.has_only_deferred_moves
            && leadership.get_repair_progress() == RepairProgress::LacksSpace;
    }
    status.group_count = record.group_count;
    let extension = node.member.check_index(query::get_shard_extension(&snapshot.rows));
    let savings = extension.unwrap_or_default().savings;
    let usage = record.usage.to_logical(savings);
    status.saved_bytes = savings.0.sum_bytes();
    status.fresh_bytes = usage.fresh_bytes;
    status.warm_bytes = usage.warm_bytes;
    status.cold_bytes = usage.cold_bytes;
    let foreign_bytes =
        node.migrator.get_leadership(shard).map_or(0, |engine| engine.get_foreign_pack_bytes());
    status.pack_bytes = record.pack_bytes.saturating_sub(foreign_bytes);
    status
}
