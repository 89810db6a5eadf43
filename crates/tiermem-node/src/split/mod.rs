//! Decides when and where the shards that this node leads split, and carries out the requests in the
//! cluster map. The loop is level-triggered, so a new leader resumes a split at any step:
//!
//! 1. The control group commits a request with the key and the ID of the child.
//! 2. The parent commits `Split`. Each of its replicas creates the child when it applies the entry.
//! 3. The control group commits the result. Until then, the replicas tell clients of the child.

mod calls;
mod dropped_ids;
mod key;
mod lost_splits;
mod pins;
mod prefetch;
mod spread;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use dropped_ids::may_have_dropped_backups;
use key::KeySelector;
use tiermem_control::{ClusterMap, SplitRequest};
use tiermem_proto::boundary::{encode_after_group, encode_before_namespace};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{DEFAULT_TENANT, Error, GroupKey, Result, ShardId, api, limits};
use tiermem_replica::{Shard, submit};
use tiermem_shard::{Command, GroupRecord, ShardRecord, Usage, query};
use tiermem_storage::index::IndexRead;
use tokio::time::Instant;

use crate::cluster::refresh_map;
use crate::node::Node;

const ROUND_INTERVAL: Duration = Duration::from_millis(200);
const EVALUATION_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a search that found no key, which happens if one group dominates a shard.
const SEARCH_BACKOFF: Duration = Duration::from_secs(60);
const PAGE_LENGTH: usize = 256;
const PAGE_DELAY: Duration = Duration::from_millis(1);
/// How long an operator's call waits for the split.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) fn start(node: &Arc<Node>) {
    calls::register_calls(node);
    pins::register_calls(node);
    prefetch::register_calls(node);
    node.member.tasks.spawn(run_requests(node.clone()));
    node.member.tasks.spawn(run_triggers(node.clone()));
}

async fn run_requests(node: Arc<Node>) {
    loop {
        node.member.activity.sleep_until_tick(ROUND_INTERVAL).await;
        let map = node.member.get_map();
        let runs = map.split_requests.iter().map(|(id, request)| async {
            if let Ok(shard) = node.replicas.get_led_shard(*id)
                && let Err(error) = execute_request(&node, &shard, request).await
            {
                tracing::debug!(shard = %shard.id, %error, "cannot finish a split");
            }
        });
        futures::future::join_all(runs).await;
        lost_splits::repeat_lost_splits(&node, &map).await;
    }
}

async fn execute_request(node: &Arc<Node>, shard: &Shard, request: &SplitRequest) -> Result<()> {
    let SplitRequest { child, key } = request.clone();
    // The range of a leader is known once it has applied an entry of its term.
    node.migrator.get_leadership(shard)?;
    let snapshot = shard.take_snapshot();
    let can_split = tiermem_shard::can_split(&snapshot.rows, &snapshot.applied.membership, &key);
    drop(snapshot);
    if node.member.check_index(can_split)? && !lost_splits::is_resuming(node, shard.id) {
        reach_failpoint(node.member.id, "Split.before_proposal").await;
        shard.propose(&Command::Split { child, key: key.clone() }).await?;
        reach_failpoint(node.member.id, "Split.after_apply").await;
    }
    if !shard.owns(&key) {
        let command = tiermem_control::Command::FinishSplit { shard: shard.id, child };
        submit(&node.replicas, command).await?;
        reach_failpoint(node.member.id, "Split.after_report").await;
    }
    Ok(())
}

async fn run_triggers(node: Arc<Node>) {
    let mut failure_times: BTreeMap<ShardId, Instant> = BTreeMap::new();
    node.member.policy.wait_until_decided().await;
    loop {
        node.member.activity.sleep_until_change(EVALUATION_INTERVAL).await;
        if !node.member.policy.get_config().split.automatic {
            continue;
        }
        failure_times.retain(|_, time| time.elapsed() < SEARCH_BACKOFF);
        for shard in node.replicas.list_shards() {
            let busy_duration = shard
                .load
                .measure_busy_duration(node.member.policy.get_config().split.request_rate);
            if node.migrator.get_leadership(&shard).is_err()
                || node.member.get_map().split_requests.contains_key(&shard.id)
            {
                continue;
            }
            let result = async {
                let rows = shard.take_snapshot().rows;
                if node.member.check_index(tiermem_shard::is_trimming(&rows))? {
                    return Ok(());
                }
                let record = node.member.check_index(query::get_shard(&rows))?;
                let is_due =
                    is_too_large(&node, &record) || needs_spreading(&node, &shard, &rows, &record)?;
                drop(rows);
                let mut key = None;
                if is_due && !failure_times.contains_key(&shard.id) {
                    key = select_key_by_size(&node, &shard).await?;
                    failure_times.extend(key.is_none().then(|| (shard.id, Instant::now())));
                } else if busy_duration >= node.member.policy.get_config().split.busy_duration {
                    key = shard.load.take_sample(&record.range).and_then(key::select_median_key);
                }
                let Some(key) = key else { return Ok(()) };
                request_split(&node, shard.id, key).await
            };
            if let Err(error) = result.await {
                tracing::debug!(shard = %shard.id, %error, "cannot request a split");
            }
        }
    }
}

fn sum_usage(Usage { fresh_bytes, warm_bytes, cold_bytes }: Usage) -> u64 {
    fresh_bytes + warm_bytes + cold_bytes
}

fn is_too_large(node: &Node, record: &ShardRecord) -> bool {
    let limits = &node.member.policy.get_config().split;
    record.group_count > 1
        && (record.group_count > limits.group_count
            || sum_usage(record.usage) > limits.size.as_u64())
}

/// Checks the namespace of one recent request, so that no evaluation scans the namespaces.
fn needs_spreading(
    node: &Node,
    shard: &Shard,
    rows: &dyn IndexRead,
    record: &ShardRecord,
) -> Result<bool> {
    let limit = node.member.policy.get_config().split.spread_group_count.max(1);
    let group = (record.group_count > limit).then(|| shard.load.find_recent_group(&record.range));
    let Some(group) = group.flatten() else { return Ok(false) };
    let group_count = node.member.check_index(query::count_namespace_groups(rows, &group))?;
    Ok(spread::needs_another_shard(
        &node.member.get_map(),
        &group,
        group_count,
        record.group_count,
        limit,
    ))
}

/// Scans the groups for the key that halves their count or their bytes, whichever is nearer to its
/// limit.
async fn select_key_by_size(node: &Node, shard: &Shard) -> Result<Option<Bytes>> {
    let record = node.member.check_index(query::get_shard(&shard.take_snapshot().rows))?;
    let (limits, total_bytes) = (&node.member.policy.get_config().split, sum_usage(record.usage));
    let is_by_bytes = u128::from(total_bytes) * u128::from(limits.group_count)
        > u128::from(record.group_count) * u128::from(limits.size.as_u64());
    let get_weight = |group: &GroupRecord| if is_by_bytes { sum_usage(group.usage) } else { 1 };
    let mut selector = KeySelector::new(if is_by_bytes { total_bytes } else { record.group_count });
    let mut cursor = None;
    while !selector.is_complete() {
        let page =
            query::list_group_records(&shard.take_snapshot().rows, cursor.as_ref(), PAGE_LENGTH);
        let page = node.member.check_index(page)?;
        let Some((last_group, _)) = page.last() else { break };
        cursor = Some(last_group.clone());
        page.into_iter().for_each(|(group, record)| selector.add_group(group, get_weight(&record)));
        tokio::time::sleep(PAGE_DELAY).await;
    }
    Ok(selector.finish())
}

async fn request_split(node: &Arc<Node>, shard: ShardId, key: Bytes) -> Result<()> {
    dropped_ids::check_next_shard_id(node).await?;
    // `key` can contain the name of a group, which an erasure could not remove from the log.
    tracing::info!(%shard, "requesting a split");
    submit(&node.replicas, tiermem_control::Command::BeginSplit { shard, key }).await?;
    reach_failpoint(node.member.id, "Split.after_request").await;
    Ok(())
}

/// The key at which an operator's split of the led `shard` happens if none is given.
async fn select_default_key(node: &Node, shard: &Shard) -> Result<Bytes> {
    node.migrator.get_leadership(shard)?;
    let key = select_key_by_size(node, shard).await?.or(shard.get_range().find_hash_midpoint());
    key.ok_or_else(|| {
        Error::invalid_argument(format!("shard {} has too few groups to be split", shard.id))
    })
}

/// Returns a map with the shard `id`. Another node may have returned that ID a moment ago.
async fn fetch_map_with_shard(node: &Arc<Node>, id: ShardId) -> Result<Arc<ClusterMap>> {
    if !node.member.get_map().shards.contains_key(&id) {
        refresh_map(node).await?;
    }
    let map = node.member.get_map();
    if map.shards.contains_key(&id) {
        return Ok(map);
    }
    Err(match map.split_requests.values().any(|request| request.child == id) {
        true => Error::unavailable(format!("the split that creates shard {id} is open")),
        false => Error::invalid_argument(format!("shard_id {id} names no data shard")),
    })
}

/// Serves `Admin.SplitShard`.
pub(crate) async fn split_shard(
    node: &Arc<Node>,
    request: &api::SplitShardRequest,
) -> Result<api::SplitShardResponse> {
    let tenant = if request.tenant.is_empty() { DEFAULT_TENANT } else { &request.tenant };
    limits::validate_name("tenant", tenant)?;
    let key = match (request.shard_id, request.namespace.as_str(), request.group.as_str()) {
        (0, namespace, "") => {
            limits::validate_name("namespace", namespace)?;
            encode_before_namespace(&GroupKey::encode_prefix(tenant, namespace, ""))
        }
        (0, namespace, group) => {
            limits::validate_group(namespace, group)?;
            encode_after_group(&GroupKey::new(tenant, namespace, group))
        }
        (id, "", "") => {
            let map = fetch_map_with_shard(node, ShardId(id)).await?;
            let start_key = &map.shards[&ShardId(id)].range.start;
            match map.split_requests.get(&ShardId(id)) {
                Some(request) => request.key.clone(),
                None => node.fetch_split_key(start_key).await?,
            }
        }
        _ => return Err(Error::invalid_argument("set shard_id or namespace, but not both")),
    };
    let deadline = Instant::now() + COMPLETION_TIMEOUT;
    loop {
        let map = node.member.get_map();
        let owner = map.find_shard(&key);
        let is_requested = map.split_requests.values().any(|request| request.key == key);
        if !is_requested && map.shards[&owner].range.start == key {
            return Ok(api::SplitShardResponse { shard_id: owner.0 });
        }
        // Another split of the owner may be open, or this map may be old.
        let result =
            if is_requested { Ok(()) } else { request_split(node, owner, key.clone()).await };
        if Instant::now() >= deadline {
            result?;
            let message = format!("the split of shard {owner} has not finished yet; it continues");
            return Err(Error::unavailable(message));
        }
        tokio::time::sleep(ROUND_INTERVAL / 4).await;
    }
}
