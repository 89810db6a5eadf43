//! Removes the bytes and names of deleted objects, groups and namespaces from this node.
//!
//! A pass erases everything that was deleted before it began. Each node runs three within
//! `erasure.deadline`, and one for each `Admin.Erase`. It does not wait for the archive, which the
//! shard leaders erase; see `migration::pack_erasure`.
//!
//! Invariants:
//! - A pass deletes no segment itself. It has the live payloads moved out, and waits until
//!   `holder::reclaim` has deleted the file under the deletion rule.
//! - A pass can be interrupted at any step. Only its end is recorded, so the next one repeats it.

mod live_bytes;
mod metadata;
mod replicas;
mod segments;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
pub(crate) use live_bytes::LiveBytes;
use parking_lot::Mutex;
pub(crate) use replicas::load_hashes;
pub(crate) use segments::request_evacuation;
use tiermem_control::NodeState;
use tiermem_proto::{Error, Result, ShardId, api};
use tiermem_shard::erasure::get_erasure;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::holder::list_data_shards;
use crate::node::{CALL_TIMEOUT, Node};
use crate::node_rows::{ERASURE_TIME_KEY, encode_row, load_row};
use crate::peer::MemberRequest;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The cluster time may jump, so a sleep until the next pass is cut into pieces.
const MAX_SLEEP: Duration = Duration::from_secs(600);
/// A token that has not been polled for this long is forgotten.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(600);

/// The progress of erasure on one node.
#[derive(Default)]
pub(crate) struct ErasureState {
    progress: Mutex<Progress>,
    request: Notify,
}

#[derive(Default)]
struct Progress {
    /// The calls of `Admin.Erase`, by token.
    calls: BTreeMap<u64, Call>,
    requested_pass: u64,
    started_pass: u64,
    finished_pass: u64,
    /// The start of the last complete pass, if the cluster time was provisional then. Such a time is
    /// not stored, because the pass would count as overdue after the confirmation.
    provisional_pass_time: Option<Instant>,
    /// What the running pass does or waits for.
    activity: String,
    /// The log of each shard must be truncated through this index.
    log_floors: BTreeMap<ShardId, u64>,
    /// What the leader of each shard on this node waits for in the archive.
    archive_activities: BTreeMap<ShardId, String>,
}

/// What one call of `Admin.Erase` waits for.
struct Call {
    pass: u64,
    /// The `forced_count` of each shard at the first poll after that pass. Later calls raise the
    /// count, and this one must not wait for their deletions.
    forced_counts: BTreeMap<ShardId, u64>,
    poll_time: Instant,
}

impl ErasureState {
    /// The index through which the log of `shard` must be truncated, whatever its retention.
    pub fn get_log_floor(&self, shard: ShardId) -> Option<u64> {
        self.progress.lock().log_floors.get(&shard).copied()
    }

    pub fn set_archive_activity(&self, shard: ShardId, activity: String) {
        self.progress.lock().archive_activities.insert(shard, activity);
    }

    /// Returns the number of a new pass and whether it is forced, if it is forced or `is_due`.
    fn start_pass(&self, is_due: bool) -> Option<(u64, bool)> {
        let mut progress = self.progress.lock();
        let is_forced = progress.requested_pass > progress.finished_pass;
        progress.started_pass += u64::from(is_forced || is_due);
        (is_forced || is_due).then_some((progress.started_pass, is_forced))
    }

    fn set_activity(&self, activity: impl Into<String>) {
        self.progress.lock().activity = activity.into();
    }
}

/// Runs the passes of `node`.
pub(crate) async fn run(node: Arc<Node>) {
    let state = &node.erasure;
    let get_interval = || node.policy.get_config().erasure.compute_pass_interval();
    node.clock.wait_for_estimate().await;
    // A new node has nothing to erase. The offset keeps the passes of all nodes apart.
    if let Ok(None) = load_pass_time(&node) {
        let offset_us = node.draw_random() % (get_interval().as_micros() as u64 / 2).max(1);
        store_pass_time(&node, node.get_unix_time_us().saturating_sub(offset_us));
        let is_provisional = node.clock.get_confirmed_time_us().is_none();
        state.progress.lock().provisional_pass_time = is_provisional.then(Instant::now);
    }
    let mut retry_delay = POLL_INTERVAL;
    while let Ok(age) = measure_pass_age(&node) {
        let interval = get_interval();
        let Some((number, is_forced)) = state.start_pass(age >= interval) else {
            let _ = tokio::time::timeout((interval - age).min(MAX_SLEEP), state.request.notified())
                .await;
            continue;
        };
        let (start_time, start_time_us) = (Instant::now(), node.clock.get_confirmed_time_us());
        let result = run_pass(&node, is_forced).await;
        state.progress.lock().log_floors.clear();
        match result {
            Ok(()) => {
                if let Some(time_us) = start_time_us {
                    store_pass_time(&node, time_us);
                }
                let mut progress = state.progress.lock();
                progress.provisional_pass_time = start_time_us.is_none().then_some(start_time);
                progress.finished_pass = number;
                retry_delay = POLL_INTERVAL;
            }
            Err(error) => {
                tracing::warn!(%error, "an erasure pass failed");
                state.set_activity(format!("retries after an error: {error}"));
                sleep(retry_delay).await;
                retry_delay = (2 * retry_delay).min(MAX_SLEEP).min(interval);
            }
        }
    }
}

async fn run_pass(node: &Arc<Node>, is_forced: bool) -> Result<()> {
    replicas::synchronize(node, is_forced).await?;
    let deletions = replicas::Deletions::load(node).await?;
    replicas::wait_for_collection(node).await?;
    replicas::redact_results(node).await?;
    segments::erase_segments(node, &deletions).await?;
    segments::erase_dram(node, &deletions).await?;
    // The log keeps its last truncated entry, so that entry must hold no name.
    replicas::synchronize(node, is_forced).await?;
    metadata::erase_metadata(node).await?;
    deletions.confirm(node).await;
    Ok(())
}

/// Polls until `describe_wait` returns `None`, and publishes what it returns until then.
async fn wait_until_done(
    node: &Node,
    mut describe_wait: impl FnMut() -> Result<Option<String>>,
) -> Result<()> {
    while let Some(activity) = describe_wait()? {
        node.erasure.set_activity(activity);
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn load_pass_time(node: &Node) -> Result<Option<u64>> {
    node.check_index(load_row(&*node.environment.index.snapshot(), ERASURE_TIME_KEY))
}

fn store_pass_time(node: &Node, time_us: u64) {
    node.environment.index.write(vec![encode_row(ERASURE_TIME_KEY, &time_us)]);
}

/// The time since the last complete pass began.
fn measure_pass_age(node: &Node) -> Result<Duration> {
    if let Some(start_time) = node.erasure.progress.lock().provisional_pass_time {
        return Ok(start_time.elapsed());
    }
    Ok(measure_age(node, load_pass_time(node)?.unwrap_or_default()))
}

/// The wall-clock time since `time_us`. A time in the future counts too, so that a clock that was
/// set back delays no erasure.
pub(crate) fn measure_age(node: &Node, time_us: u64) -> Duration {
    Duration::from_micros(node.get_unix_time_us().abs_diff(time_us))
}

fn describe_node_activity(node: &Node) -> String {
    let progress = node.erasure.progress.lock();
    let is_running = progress.started_pass > progress.finished_pass;
    format!(
        "node {} {}",
        node.info.name,
        if is_running { &progress.activity } else { "starts a pass" }
    )
}

fn describe_archive_activity(node: &Node, shard: ShardId) -> String {
    let progress = node.erasure.progress.lock();
    let activity =
        progress.archive_activities.get(&shard).filter(|_| node.get_led_shard(shard).is_ok());
    let detail = activity.map_or(String::new(), |activity| format!(": {activity}"));
    format!("shard {shard} erases its packs in the archive{detail}")
}

/// One message for each part of `node` that has missed `erasure.deadline`.
pub(crate) fn describe_overdue_erasures(node: &Node) -> Vec<String> {
    if node.clock.get_confirmed_time_us().is_none() {
        return Vec::new();
    }
    let deadline = node.policy.get_config().erasure.deadline;
    let mut activities = Vec::new();
    if matches!(load_pass_time(node), Ok(Some(_)))
        && measure_pass_age(node).is_ok_and(|age| age > deadline)
    {
        activities.push(describe_node_activity(node));
    }
    // The warning `archive_shared` reports a held erasure. Only an operator ends it, so it must not
    // block `tiermem up` or a rolling restart, which wait until the cluster is healthy.
    let is_held = crate::ownership::is_archive_shared(node);
    for shard in
        list_data_shards(node).iter().filter(|shard| !is_held && shard.get_leadership().is_ok())
    {
        let record = get_erasure(&shard.take_snapshot().rows).unwrap_or_default();
        if record.archive_wait_start_us.is_some_and(|time| measure_age(node, time) > deadline) {
            activities.push(describe_archive_activity(node, shard.id));
        }
    }
    let describe = |activity| format!("erasure is behind its deadline of {deadline:?}: {activity}");
    activities.into_iter().map(describe).collect()
}

/// Requests a pass that begins after the first call with `token`, and lists what that pass and the
/// shards of this node still wait for.
pub(crate) fn poll_node(node: &Node, token: u64) -> Result<Vec<String>> {
    let state = &node.erasure;
    // It precedes the snapshots, so that they include the entries of a finished pass.
    let finished_pass = state.progress.lock().finished_pass;
    let mut records = Vec::new();
    for shard in list_data_shards(node) {
        records.push((shard.id, node.check_index(get_erasure(&shard.take_snapshot().rows))?));
    }
    let (mut progress, now) = (state.progress.lock(), Instant::now());
    let Progress { calls, requested_pass, started_pass, .. } = &mut *progress;
    calls.retain(|_, call| now - call.poll_time < TOKEN_TIMEOUT);
    let new_call = Call { pass: *started_pass + 1, forced_counts: BTreeMap::new(), poll_time: now };
    let call = calls.entry(token).or_insert(new_call);
    call.poll_time = now;
    *requested_pass = call.pass.max(*requested_pass);
    let is_finished = finished_pass >= call.pass;
    records.retain(|(shard, record)| {
        let forced_count = match is_finished {
            true => *call.forced_counts.entry(*shard).or_insert(record.forced_count),
            false => record.forced_count,
        };
        record.archive_count < forced_count
    });
    drop(progress);
    let mut pending = Vec::new();
    if !is_finished {
        state.request.notify_one();
        pending.push(describe_node_activity(node));
    }
    pending.extend(records.iter().map(|(shard, _)| describe_archive_activity(node, *shard)));
    Ok(pending)
}

impl crate::NodeService {
    /// Serves `Admin.Erase`.
    pub async fn erase(&self, token: u64) -> Result<api::EraseResponse> {
        if token == 0 {
            return Err(Error::invalid_argument("token is 0; it must be a random nonzero number"));
        }
        Ok(poll_cluster(self.get_node()?, token).await)
    }
}

/// Polls every node, because a former member of a shard has its bytes too.
async fn poll_cluster(node: &Arc<Node>, token: u64) -> api::EraseResponse {
    let map = node.cluster.get_map_with_lost_nodes();
    let (lost, others): (Vec<_>, Vec<_>) =
        map.nodes.iter().partition(|(_, peer)| matches!(peer.state, NodeState::Lost { .. }));
    let polls = others.into_iter().map(|(id, peer)| async move {
        let name = &peer.info.name;
        node.call(*id, MemberRequest::Erase { token }, CALL_TIMEOUT).await.unwrap_or_else(|_| {
            vec![format!(
                "node {name} is unreachable; start it, or destroy its disk and run \
                 `tiermem node declare-lost {name}`"
            )]
        })
    });
    let pending: BTreeSet<String> = join_all(polls).await.into_iter().flatten().collect();
    let mut pending = Vec::from_iter(pending);
    // The message of a leader extends that of its followers.
    pending.dedup_by(|later, earlier| {
        let is_extension = later.starts_with(earlier.as_str());
        if is_extension {
            std::mem::swap(later, earlier);
        }
        is_extension
    });
    let lost_nodes = lost.into_iter().map(|(_, peer)| peer.info.name.clone()).collect();
    api::EraseResponse { pending, lost_nodes }
}
