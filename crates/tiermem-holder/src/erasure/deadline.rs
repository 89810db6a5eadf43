//! Compares the progress of erasure with `erasure.deadline`.
//!
//! A pass waits for compactions, backups and all running migrations, which yield to foreground load. It
//! starts after a third of the deadline. From half of it on, that background work inherits its urgency.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_replica::Shard;
use tiermem_shard::erasure::get_erasure;
use tokio::time::sleep;

use super::{
    describe_archive_activity, describe_node_activity, load_pass_time, measure_age,
    measure_pass_age,
};
use crate::store::PayloadStore;

/// The deadline may change, so even a long one is checked at this interval.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The longest pause between two attempts at work that an erasure waits for, so that no backoff takes a
/// large part of the deadline.
pub fn compute_max_erasure_pause(store: &PayloadStore) -> Duration {
    store.member.policy.get_config().erasure.deadline / 64
}

/// Whether the files of this node may have a deletion that is older than `max_age`.
fn is_node_late(store: &PayloadStore, max_age: Duration) -> bool {
    let caught_up_time = store.erasure.progress.lock().caught_up_time;
    store.member.get_confirmed_time_us().is_some()
        && matches!(load_pass_time(store), Ok(Some(_)))
        && measure_pass_age(store).is_ok_and(|age| age > max_age)
        && caught_up_time.is_none_or(|time| time.elapsed() > max_age)
}

/// Whether the archive may have a deletion of `shard` that is older than `max_age`.
fn is_shard_late(store: &PayloadStore, shard: &Shard, max_age: Duration) -> bool {
    // The warning `archive_shared` reports a held erasure. Only an operator ends it, so it must not
    // block `tiermem up` or a rolling restart, which wait until the cluster is healthy.
    if store.member.get_confirmed_time_us().is_none() || store.member.is_archive_shared() {
        return false;
    }
    let record = get_erasure(&shard.take_snapshot().rows).unwrap_or_default();
    record.archive_wait_start_us.is_some_and(|time_us| is_certainly_older(store, time_us, max_age))
}

/// Whether the age of `time_us` exceeds `max_age` by each clock that may be correct.
fn is_certainly_older(store: &PayloadStore, time_us: u64, max_age: Duration) -> bool {
    let age = match store.member.clock.estimate_bounds() {
        Ok(bounds) => {
            let nearest_us = time_us.max(bounds.earliest_us).min(bounds.latest_us);
            Duration::from_micros(nearest_us.abs_diff(time_us))
        }
        Err(_) => measure_age(store, time_us),
    };
    age > max_age
}

/// One message for each part of `store` that has missed `erasure.deadline`.
pub(crate) fn describe_overdue_erasures(store: &PayloadStore) -> Vec<String> {
    let deadline = store.member.policy.get_config().erasure.deadline;
    let mut shards = store.replicas.list_data_shards();
    shards.retain(|shard| shard.is_leading() && is_shard_late(store, shard, deadline));
    let node_activity = is_node_late(store, deadline).then(|| describe_node_activity(store));
    let archive_activities = shards.iter().map(|shard| describe_archive_activity(store, shard.id));
    let describe = |activity| format!("erasure is behind its deadline of {deadline:?}: {activity}");
    node_activity.into_iter().chain(archive_activities).map(describe).collect()
}

/// Maintains `ErasureState::is_urgent`. Followers count too, because they copy payloads for the leader.
pub(crate) async fn track_urgency(store: Arc<PayloadStore>) {
    loop {
        sleep(compute_max_erasure_pause(&store).min(MAX_CHECK_INTERVAL)).await;
        let max_age = store.member.policy.get_config().erasure.deadline / 2;
        let shards = store.replicas.list_data_shards();
        let is_urgent = is_node_late(&store, max_age)
            || shards.iter().any(|shard| is_shard_late(&store, shard, max_age));
        if store.erasure.is_urgent.swap(is_urgent, Ordering::Relaxed) != is_urgent {
            tracing::info!(is_urgent, "the urgency of erasure has changed");
            store.packs.set_upload_urgency(is_urgent);
        }
    }
}
