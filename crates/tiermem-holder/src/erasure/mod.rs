//! Removes the bytes and names of deleted objects, groups and namespaces from this node.
//!
//! A pass erases everything that was deleted before it began. Each node runs three within
//! `erasure.deadline`, and one for each `Admin.Erase`. It does not wait for the archive, which the
//! shard leaders erase; see `pack_erasure` in `tiermem-migration`.
//!
//! Invariants:
//! - A pass deletes no segment itself. It has the live payloads moved out, and waits until
//!   `reclaim` has deleted the file under the deletion rule.
//! - A pass can be interrupted at any step. Only its end is recorded, so the next one repeats it.

mod attempts;
mod boundaries;
mod deadline;
mod exports;
mod former_shards;
mod live_bytes;
mod metadata;
mod replicas;
mod search_pages;
mod segments;
mod trims;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::NodeState;
use tiermem_member::node_rows::{ERASURE_TIME_KEY, encode_row, load_row};
use tiermem_member::{Member, get_ownership};
use tiermem_proto::{KeyRange, Result, ShardId, api};
use tiermem_shard::erasure::get_erasure;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::pins::HoldLimits;
use crate::store::PayloadStore;

pub use attempts::DiscardStalledPacks;
pub use deadline::compute_max_erasure_pause;
pub(crate) use deadline::{describe_overdue_erasures, track_urgency};
pub use exports::ExportLease;
pub use live_bytes::LiveBytes;
pub use metadata::wait_for_index_purge;
pub use replicas::load_hashes;
pub use search_pages::EraseRemovedRows;
pub use segments::{CompactForErasure, request_compaction};
pub use trims::{RewriteTrimmedPayloads, rewrite_trimmed_payloads};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The cluster time may jump, and the deadline may change, so a sleep until the next pass is cut into pieces.
const MAX_SLEEP: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// A token that has not been polled for this long is forgotten.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(600);
/// Exceeds the interval at which the holds on deletions are checked.
const RECENT_CALL_AGE: Duration = Duration::from_secs(10);

/// The progress of erasure on one node.
#[derive(Default)]
pub struct ErasureState {
    progress: Mutex<Progress>,
    request: Notify,
    is_urgent: AtomicBool,
    export_leases: Mutex<Vec<Weak<ExportLease>>>,
    pub(crate) hold_limits: HoldLimits,
}

#[derive(Default)]
struct Progress {
    /// The calls of `Admin.Erase`, by token.
    calls: BTreeMap<u64, Call>,
    requested_pass: u64,
    started_pass: u64,
    finished_pass: u64,
    /// The start of the last complete pass, if the cluster time was provisional or disputed then. Such a time is
    /// not stored, because the pass would count as overdue after the confirmation.
    provisional_pass_time: Option<Instant>,
    /// A time at the end of a long pass, at which that pass had erased all deletions.
    caught_up_time: Option<Instant>,
    /// Whether a purge of the index is running, which waits for earlier snapshots.
    is_purging_index: bool,
    /// What the running pass does or waits for.
    activity: String,
    /// What the leader of each shard on this node waits for in the archive.
    archive_activities: BTreeMap<ShardId, String>,
    /// The `archive_count` of each shard, and when this node first saw a later deletion waiting.
    archive_waits: BTreeMap<ShardId, (u64, Instant)>,
}

/// What one call of `Admin.Erase` waits for.
struct Call {
    pass: u64,
    /// The shards whose replicas `pass` erases. The snapshot of any other may bring deleted rows.
    covered_ranges: BTreeMap<ShardId, KeyRange>,
    /// The `forced_count` of each shard at the first poll after that pass. Later calls raise the
    /// count, and this one must not wait for their deletions.
    forced_counts: BTreeMap<ShardId, u64>,
    poll_time: Instant,
    /// At the last poll, the packs of another history of the cluster had not been swept.
    has_foreign_packs: bool,
    /// The holds at the last poll.
    holds: DeletionHolds,
}

impl Call {
    /// Makes the call wait for `next_pass` if `ranges`, the shards of this node, have a new replica.
    /// The child of a split has the rows of its parent.
    fn cover_replicas(
        &mut self,
        ranges: BTreeMap<ShardId, KeyRange>,
        next_pass: u64,
        is_finished: bool,
    ) {
        let is_covered = |(id, range): (&ShardId, &KeyRange)| {
            self.covered_ranges.contains_key(id)
                || self.covered_ranges.values().any(|parent| parent.contains(&range.start))
        };
        if !ranges.iter().all(is_covered) {
            self.pass = next_pass;
        }
        // A replica that leaves during the pass may return with the same rows.
        if !is_finished {
            self.covered_ranges.clear();
        }
        self.covered_ranges.extend(ranges);
    }
}

/// Identifies the current holds on deletions in the archive.
#[derive(Clone, Copy, PartialEq)]
struct DeletionHolds {
    restart_time_us: Option<u64>,
    loss_term_sum: Option<u64>,
}

fn get_deletion_holds(member: &Member) -> DeletionHolds {
    DeletionHolds {
        restart_time_us: get_ownership(&member.get_map()).restart_hold_start_us,
        loss_term_sum: member.cluster.find_held_term_sum(),
    }
}

impl ErasureState {
    /// Whether this node, or a shard of which it has a replica, has used half of `erasure.deadline`.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent.load(Ordering::Relaxed)
    }

    /// Whether a caller of `Admin.Erase` may be waiting.
    pub fn has_open_call(&self) -> bool {
        self.progress.lock().calls.values().any(|call| call.poll_time.elapsed() < TOKEN_TIMEOUT)
    }

    /// Whether a caller of `Admin.Erase` has polled this node within `RECENT_CALL_AGE`, and during the
    /// current holds of `member`. A call that has ended before a hold began must not end it.
    pub fn has_call_during_hold(&self, member: &Member) -> bool {
        let holds = get_deletion_holds(member);
        let is_current =
            |call: &Call| call.holds == holds && call.poll_time.elapsed() < RECENT_CALL_AGE;
        self.progress.lock().calls.values().any(is_current)
    }

    /// Publishes what the leader of `shard` waits for in the archive.
    pub fn set_archive_activity(&self, shard: ShardId, activity: String) {
        let previous = self.progress.lock().archive_activities.insert(shard, activity.clone());
        if previous.as_ref() != Some(&activity) {
            tracing::debug!(%shard, activity, "the erasure of packs has reached another step");
        }
    }

    /// The time for which this node has seen the deletions of `shard` after `archive_count` waiting to
    /// leave the archive. It replaces a stored start while the cluster time is provisional.
    pub fn measure_archive_wait(&self, shard: ShardId, archive_count: u64) -> Duration {
        let (mut progress, new_wait) = (self.progress.lock(), (archive_count, Instant::now()));
        let wait = progress.archive_waits.entry(shard).or_insert(new_wait);
        if wait.0 != archive_count {
            *wait = new_wait;
        }
        wait.1.elapsed()
    }

    /// Returns the number of a new pass and whether it is forced, if it is forced or `is_due`.
    fn start_pass(&self, is_due: bool) -> Option<(u64, bool)> {
        let mut progress = self.progress.lock();
        let is_forced = progress.requested_pass > progress.finished_pass;
        progress.started_pass += u64::from(is_forced || is_due);
        (is_forced || is_due).then_some((progress.started_pass, is_forced))
    }

    fn set_activity(&self, activity: impl Into<String>) {
        let activity = activity.into();
        if std::mem::replace(&mut self.progress.lock().activity, activity.clone()) != activity {
            tracing::debug!(activity, "the erasure pass has reached another step");
        }
    }
}

/// Runs the passes of `store`.
pub(crate) async fn run(store: Arc<PayloadStore>) {
    let state = &store.erasure;
    let get_interval = || store.member.policy.get_config().erasure.compute_pass_interval();
    store.member.clock.wait_for_estimate().await;
    // A new node has nothing to erase. The offset keeps the passes of all nodes apart.
    if let Ok(None) = load_pass_time(&store) {
        let offset_us = store.member.draw_random() % (get_interval().as_micros() as u64 / 2).max(1);
        store_pass_time(&store, store.member.get_unix_time_us().saturating_sub(offset_us));
        let is_provisional = store.member.get_confirmed_time_us().is_none();
        state.progress.lock().provisional_pass_time = is_provisional.then(Instant::now);
    }
    let mut retry_delay = POLL_INTERVAL;
    while let Ok(age) = measure_pass_age(&store) {
        let interval = get_interval();
        let Some((number, is_forced)) = state.start_pass(age >= interval) else {
            let _ = timeout((interval - age).min(MAX_SLEEP), state.request.notified()).await;
            continue;
        };
        let (start_time, start_time_us) =
            (Instant::now(), store.member.fetch_undisputed_time_us().await);
        let result = run_pass(&store, is_forced).await;
        store.replicas.log_floors.lock().clear();
        state.hold_limits.remove_old_limits();
        match result {
            Ok(()) => {
                if let Some(time_us) = start_time_us {
                    store_pass_time(&store, time_us);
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
                retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY).min(interval);
            }
        }
    }
}

async fn run_pass(store: &Arc<PayloadStore>, is_forced: bool) -> Result<()> {
    let start_time = Instant::now();
    replicas::synchronize(store, is_forced).await?;
    store.erasure.set_activity("has the payloads with trimmed records rewritten");
    let interval = store.member.policy.get_config().erasure.compute_pass_interval();
    // A payload that cannot be rewritten must not delay the erasure of other data.
    let failure_budget = interval / 4;
    let rewrite_result = trims::rewrite_in_all_shards(store, failure_budget).await;
    if rewrite_result != Ok(false) {
        replicas::synchronize(store, is_forced).await?;
    }
    let deletions = replicas::Deletions::load(store).await?;
    replicas::wait_for_collection(store).await?;
    replicas::wait_for_attachments(store).await?;
    replicas::redact_results(store).await?;
    let (former_result, ()) = futures::try_join!(
        segments::erase_segments(store, &deletions),
        exports::end_exports(store, &deletions)
    )?;
    segments::erase_dram(store, &deletions).await?;
    // The log keeps its last truncated entry, so that entry must hold no name.
    replicas::synchronize(store, is_forced).await?;
    metadata::erase_metadata(store).await?;
    deletions.confirm(store).await;
    if let Err(error) = &rewrite_result {
        store.erasure.set_activity(format!("retries after an error: {error}"));
        retry_rewrites(store, failure_budget.max(tiermem_replica::SCAN_TIMEOUT)).await;
    } else if start_time.elapsed() > interval {
        // The deadline counts from the start of this pass only for the deletions that it has missed.
        let check_time = Instant::now();
        if timeout(CALL_TIMEOUT, deletions.are_complete(store)).await == Ok(Ok(true)) {
            store.erasure.progress.lock().caught_up_time = Some(check_time);
        }
    }
    rewrite_result.and(former_result)
}

/// Returns once the rewrites have succeeded, or another pass is requested or due. An earlier repetition
/// of the pass would rewrite the index without erasing anything.
async fn retry_rewrites(store: &PayloadStore, failure_budget: Duration) {
    let (start_time, state) = (Instant::now(), &store.erasure);
    let (mut retry_time, mut retry_delay) = (start_time, POLL_INTERVAL);
    let is_requested = |progress: &Progress| progress.requested_pass > progress.started_pass;
    while start_time.elapsed()
        < store.member.policy.get_config().erasure.compute_pass_interval() / 2
        && !is_requested(&state.progress.lock())
    {
        if Instant::now() >= retry_time {
            if trims::rewrite_in_all_shards(store, failure_budget).await.is_ok() {
                return;
            }
            retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
            retry_time = Instant::now() + retry_delay;
        }
        sleep(retry_delay.min(MAX_SLEEP)).await;
    }
}

/// Polls until `describe_wait` returns `None`, and publishes what it returns until then.
async fn wait_until_done(
    store: &PayloadStore,
    mut describe_wait: impl FnMut() -> Result<Option<String>>,
) -> Result<()> {
    while let Some(activity) = describe_wait()? {
        store.erasure.set_activity(activity);
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn load_pass_time(store: &PayloadStore) -> Result<Option<u64>> {
    store
        .member
        .check_index(load_row(&*store.member.environment.index.snapshot(), ERASURE_TIME_KEY))
}

fn store_pass_time(store: &PayloadStore, time_us: u64) {
    store.member.environment.index.write(vec![encode_row(ERASURE_TIME_KEY, &time_us)]);
}

/// The time since the last complete pass began.
fn measure_pass_age(store: &PayloadStore) -> Result<Duration> {
    if let Some(start_time) = store.erasure.progress.lock().provisional_pass_time {
        return Ok(start_time.elapsed());
    }
    Ok(measure_age(store, load_pass_time(store)?.unwrap_or_default()))
}

/// The wall-clock time since `time_us`. A time in the future counts too, so that a clock that was
/// set back delays no erasure.
pub fn measure_age(store: &PayloadStore, time_us: u64) -> Duration {
    Duration::from_micros(store.member.get_unix_time_us().abs_diff(time_us))
}

fn describe_node_activity(store: &PayloadStore) -> String {
    let progress = store.erasure.progress.lock();
    let is_running = progress.started_pass > progress.finished_pass;
    format!(
        "node {} {}",
        store.member.info.name,
        if is_running { &progress.activity } else { "starts a pass" }
    )
}

fn describe_archive_activity(store: &PayloadStore, shard: ShardId) -> String {
    let progress = store.erasure.progress.lock();
    let activity = progress
        .archive_activities
        .get(&shard)
        .filter(|_| store.replicas.get_led_shard(shard).is_ok());
    let detail = activity.map_or(String::new(), |activity| format!(": {activity}"));
    format!("shard {shard} erases its packs in the archive{detail}")
}

/// Requests a pass that begins after the first call with `token` and after the arrival of each replica,
/// and lists what that pass and the shards of this node still wait for.
fn poll_node(store: &PayloadStore, token: u64) -> Result<Vec<String>> {
    let state = &store.erasure;
    // It precedes the snapshots, so that they include the entries of a finished pass.
    let finished_pass = state.progress.lock().finished_pass;
    let (map, mut records) = (store.member.get_map(), Vec::new());
    // An assigned replica may be receiving its snapshot, for which a pass waits.
    let assigned = map.data_shards().filter(|(_, shard)| shard.replicas.contains(&store.member.id));
    let mut ranges = BTreeMap::from_iter(assigned.map(|(id, shard)| (id, shard.range.clone())));
    for shard in store.replicas.list_data_shards() {
        let rows = shard.take_snapshot().rows;
        records.push((shard.id, store.member.check_index(get_erasure(&rows))?));
        if let Some(assignment) = map.shards.get(&shard.id) {
            ranges.insert(shard.id, assignment.range.clone());
        }
    }
    let has_foreign_packs = get_ownership(&map).last_foreign_shard > 0;
    let holds = get_deletion_holds(&store.member);
    let (mut progress, now) = (state.progress.lock(), Instant::now());
    let Progress { calls, requested_pass, started_pass, .. } = &mut *progress;
    calls.retain(|_, call| now - call.poll_time < TOKEN_TIMEOUT);
    // The sweep records deletions, which only a later pass forces.
    if !has_foreign_packs && calls.get(&token).is_some_and(|call| call.has_foreign_packs) {
        calls.remove(&token);
    }
    let new_call = Call {
        pass: *started_pass + 1,
        covered_ranges: BTreeMap::new(),
        forced_counts: BTreeMap::new(),
        poll_time: now,
        has_foreign_packs,
        holds,
    };
    let call = calls.entry(token).or_insert(new_call);
    (call.poll_time, call.has_foreign_packs, call.holds) = (now, has_foreign_packs, holds);
    call.cover_replicas(ranges, *started_pass + 1, finished_pass >= call.pass);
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
        pending.push(describe_node_activity(store));
    }
    if has_foreign_packs {
        pending.push(
            "the archive may have packs of a copy of this cluster; if that lasts, see `tiermem status`".into(),
        );
    }
    pending.extend(records.iter().map(|(shard, _)| describe_archive_activity(store, *shard)));
    Ok(pending)
}

/// Forces or polls the erasure that `token` names. The reply lists what the node waits for.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Erase {
    token: u64,
}

impl PeerCall for Erase {
    const NAME: &str = "Erase";
    type Reply = Vec<String>;
}

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    boundaries::register_calls(store);
    former_shards::register_calls(store);
    store
        .member
        .calls
        .register(store, |store, Erase { token }| async move { poll_node(&store, token) });
}

/// Polls every node, because a former member of a shard has its bytes too.
pub async fn poll_erasure(store: &PayloadStore, token: u64) -> api::EraseResponse {
    let map = store.member.cluster.get_map_with_lost_nodes();
    let (lost, others): (Vec<_>, Vec<_>) =
        map.nodes.iter().partition(|(_, peer)| matches!(peer.state, NodeState::Lost { .. }));
    let polls = others.into_iter().map(|(id, peer)| async move {
        let name = &peer.info.name;
        store.member.call(*id, Erase { token }, CALL_TIMEOUT).await.unwrap_or_else(|_| {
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
    let (retaining_shard_ids, unchecked_shard_ids) = match pending.is_empty() {
        true => boundaries::list_retaining_shards(store, &map).await,
        false => Default::default(),
    };
    api::EraseResponse {
        pending,
        lost_nodes,
        retaining_shard_ids,
        unchecked_shard_ids,
        reports_boundaries: true,
    }
}
