//! `NodeStatus.counters`, from which `tiermem-bench` computes where the time of a node goes.
//!
//! | Name | Meaning |
//! |---|---|
//! | `background_us/STAGE` | The time in which at least one background task was in that stage |
//! | `requests/OPERATION/count`, `.../total_us`, `.../STAGE_us` | Sums over the requests that have ended |
//! | `slow_requests/OPERATION/...` | The same for those above `monitoring.slow_request_threshold` |
//! | `read_confirmations/STEP` | See the module `read_paths` |
//! | `queue_us/RESOURCE`, `rejections/RESOURCE` | Sums over the work that has asked for admission |
//!
//! The module `machine` lists the others.

use std::collections::BTreeMap;
use std::time::Duration;

use tiermem_admission::{Resource, Stage};
use tiermem_node::NodeService;
use tiermem_proto::api::NodeStatus;
use tiermem_proto::{Error, Result};
use tiermem_storage::allocation::measure_allocated_segment_bytes;

use super::machine::read_machine_counters;
use super::requests::RequestMetrics;
use crate::gateway::Gateway;

/// By [`Stage`], the time in which at least one background task was in it.
pub(super) fn get_background_waits(service: &NodeService) -> [Duration; Stage::COUNT] {
    service.get_node().map(|node| node.migrator.stage_times.get_durations()).unwrap_or_default()
}

fn collect_wait_counters(
    requests: &RequestMetrics,
    service: &NodeService,
) -> BTreeMap<String, u64> {
    let convert_to_us = |duration: Duration| duration.as_micros() as u64;
    let mut counters = BTreeMap::new();
    for (stage, duration) in Stage::ALL.into_iter().zip(get_background_waits(service)) {
        counters.insert(format!("background_us/{}", stage.get_label()), convert_to_us(duration));
    }
    for (class, totals) in
        [("requests", &requests.stage_totals), ("slow_requests", &requests.slow_stage_totals)]
    {
        for totals in totals.list_operations() {
            let prefix = format!("{class}/{}", totals.operation);
            counters.insert(format!("{prefix}/count"), totals.request_count);
            for (stage, duration) in
                totals.list_stage_durations().chain([("total", totals.duration)])
            {
                counters.insert(format!("{prefix}/{stage}_us"), convert_to_us(duration));
            }
        }
    }
    for (step, count) in requests.read_paths.list_counts() {
        counters.insert(format!("read_confirmations/{step}"), count);
    }
    if let Ok(admission) = service.get_admission() {
        for resource in Resource::ALL {
            let (label, status) = (resource.get_label(), admission.get_status(resource));
            counters.insert(format!("queue_us/{label}"), convert_to_us(status.total_delay));
            counters.insert(format!("rejections/{label}"), status.rejected_counts.iter().sum());
        }
    }
    counters
}

/// Sets the fields of `status` that `GetStatusRequest.includes_counters` asks for.
pub(crate) async fn add_counters(
    status: &mut NodeStatus,
    gateway: &Gateway,
    service: &NodeService,
) -> Result<()> {
    status.counters = collect_wait_counters(&gateway.request_metrics, service);
    let directory = gateway.segment_directory.clone();
    let store = service.get_node().ok().map(|node| node.store.clone());
    let measurement = tokio::task::spawn_blocking(move || {
        let live_bytes = store.and_then(|store| store.count_live_bytes().ok());
        let allocated_bytes = measure_allocated_segment_bytes(&directory).ok();
        (read_machine_counters(&directory), allocated_bytes, live_bytes)
    });
    let (machine_counters, allocated_bytes, live_bytes) = (measurement.await)
        .map_err(|error| Error::unavailable(format!("cannot read the counters: {error}")))?;
    status.counters.extend(machine_counters);
    status.counters.retain(|_, value| *value > 0);
    status.allocated_segment_bytes = allocated_bytes;
    status.live_segment_bytes = live_bytes;
    Ok(())
}
