//! Observes the state that all shards of a node share, and reports its changes to the queue.

use std::sync::Arc;

use tiermem_control::ClusterMap;
use tiermem_placement::Policy;
use tiermem_placement::reconciler::{
    Event, HolderObservation, NodeObservation, compute_fingerprint,
};

use crate::engine::TICK;
use crate::migrator::Migrator;

/// Also drops idle groups from DRAM. It wakes together with the heartbeats of the node.
pub(crate) async fn run_observer(migrator: Arc<Migrator>) {
    let (member, mut known) = (&migrator.member, NodeObservation::default());
    let mut known_map = member.get_map();
    member.clock.wait_for_estimate().await;
    loop {
        member.activity.sleep_until_tick(TICK).await;
        let policy = Policy::new(&member.policy.get_config());
        migrator.store.dram.evict_idle(member.get_aging_time() - policy.hot_window());
        for event in known.adopt_changes(observe_node(&migrator, policy)) {
            migrator.reconciler.update_queue(|queue, now| queue.record_node_event(event, now));
        }
        let map = member.get_map();
        if !Arc::ptr_eq(&map, &known_map) {
            report_map_changes(&migrator, &known_map, &map);
            known_map = map;
        }
    }
}

/// During a repair, the map changes several times a second, mostly in the shards of other nodes.
fn report_map_changes(migrator: &Migrator, previous: &ClusterMap, map: &ClusterMap) {
    let reconciler = &migrator.reconciler;
    let Some(shard_ids) = map.list_affected_shards(previous) else {
        return reconciler.update_queue(|queue, now| queue.record_node_event(Event::Cluster, now));
    };
    let engines = Vec::from_iter(
        reconciler
            .engines
            .lock()
            .iter()
            .map(|(id, (components, _))| (*id, components.engine.shard.id)),
    );
    for (engine_id, _) in engines.into_iter().filter(|(_, shard_id)| shard_ids.contains(shard_id)) {
        reconciler
            .update_queue(|queue, now| queue.record_shard_event(engine_id, Event::Cluster, now));
    }
}

fn observe_node(migrator: &Migrator, mut policy: Policy) -> NodeObservation {
    let (member, store, map) = (&migrator.member, &migrator.store, migrator.member.get_map());
    policy.set_archive_p99(store.packs.get_latency_p99().unwrap_or(Policy::DEFAULT_ARCHIVE_P99));
    let clock = &member.clock;
    let observe_holder = |holder| {
        let health = member.get_peer_health(holder);
        // The warm copies of a slow holder are rebuilt like those of an unresponsive one.
        let (is_responsive, available_bytes) = (health.is_fast(), health.available_bytes);
        (holder, HolderObservation { is_responsive, available_bytes })
    };
    let monotonic_time_us = migrator.reconciler.origin.elapsed().as_micros() as u64;
    NodeObservation {
        clock_offset_us: member.get_unix_time_us().wrapping_sub(monotonic_time_us),
        cluster_fingerprint: compute_fingerprint((
            member.cluster.get_lost_nodes(),
            (member.policy.is_current(&map.extension.policy), policy.compute_fingerprint()),
            [clock.is_confirmed(), clock.is_undisputed(), clock.is_stable()],
        )),
        holders: member
            .list_contacts()
            .into_iter()
            .chain([member.id])
            .map(observe_holder)
            .collect(),
        used_bytes: store.segments.used_bytes(),
        is_archive_failing: store.packs.get_health().has_failure(),
        dram_fingerprint: compute_fingerprint([
            store.dram.used_bytes(),
            store.dram.evicted_bytes(),
            store.dram.reserved_bytes(),
        ]),
    }
}
