//! Advances the sequence number of the archive after its changes, so that earlier copies are refused.
//!
//! Invariants, while the control leader answers:
//! - An advance has begun at most `MIN_ADVANCE_INTERVAL` before the end of the PUT of a verified pack.
//! - Each change is followed by an advance within that time and `CHECK_INTERVAL`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::ArchiveCommand;
use tiermem_proto::{Result, ShardId};
use tiermem_storage::pack::get_sequence_step;
use tiermem_transport::PeerCall;
use tokio::time::{Instant, sleep, timeout};

use super::claims::CHECK_INTERVAL;
use super::{ClaimManager, get_ownership, has_version_5, propose_archive_command};

/// An advance changes the map, which starts the tasks of all shards.
const MIN_ADVANCE_INTERVAL: Duration = Duration::from_secs(5);
/// Uploads must continue without the control group.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(30);
/// The markers of this many advances share one listing for their deletion.
const MAX_OBSOLETE_COUNT: u64 = 16;

/// Asks the control leader for an advance.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AdvanceSequence {
    /// The time since the change that the advance must follow.
    change_age: Duration,
}

impl PeerCall for AdvanceSequence {
    const NAME: &str = "AdvanceSequence";
    /// The number that the leader knows, and whether it has advanced since the change.
    type Reply = (u64, bool);
}

#[derive(Default)]
pub(super) struct SequenceState {
    /// The time of the latest change by this node, unless an advance has followed it.
    change_time: Mutex<Option<Instant>>,
    /// The start time and the success of the latest advance of this node as the control leader.
    last_advance: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl SequenceState {
    /// Requests an advance in the background.
    pub fn request_advance(&self) {
        *self.change_time.lock() = Some(Instant::now());
    }
}

pub(super) fn start(manager: &Arc<ClaimManager>) {
    manager.member.calls.register(manager, |manager, AdvanceSequence { change_age }| async move {
        manager.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
        let has_advanced = advance_as_leader(&manager, change_age).await?;
        Ok((manager.store.packs.get_min_sequence(), has_advanced))
    });
    // The previous boot may have ended before an advance.
    manager.sequence.request_advance();
    manager.member.tasks.spawn(run_maintenance(manager.clone()));
}

/// Waiting callers share one advance.
async fn advance_as_leader(manager: &ClaimManager, change_age: Duration) -> Result<bool> {
    let call_time = Instant::now();
    let mut last_advance = manager.sequence.last_advance.lock().await;
    match *last_advance {
        Some((start_time, true)) if start_time + change_age > call_time => return Ok(true),
        Some((start_time, _)) if start_time + MIN_ADVANCE_INTERVAL > call_time => return Ok(false),
        _ => {}
    }
    let start_time = Instant::now();
    let result = manager.store.packs.advance_sequence(get_ownership(manager).is_copy).await;
    match &result {
        Ok(()) => record_sequence(manager).await?,
        Err(error) => tracing::debug!(%error, "cannot advance the sequence number of the archive"),
    }
    *last_advance = Some((start_time, result.is_ok()));
    Ok(result.is_ok())
}

/// As the control leader, commits the number that this node knows.
pub(super) async fn record_sequence(manager: &ClaimManager) -> Result<()> {
    let sequence = manager.store.packs.get_min_sequence();
    if sequence > manager.member.get_map().extension.archive.sequence {
        propose_archive_command(manager, ArchiveCommand::RecordSequence(sequence)).await?;
    }
    Ok(())
}

/// Must run between the PUT of a pack and its verification, which then fails on an outdated archive.
pub(crate) async fn advance_after_upload(manager: &ClaimManager) {
    manager.sequence.request_advance();
    call_for_advance(manager, UPLOAD_TIMEOUT).await;
}

async fn call_for_advance(manager: &ClaimManager, max_duration: Duration) {
    let change_time = *manager.sequence.change_time.lock();
    let Some(change_time) = change_time.filter(|_| has_version_5(manager)) else { return };
    let request = AdvanceSequence { change_age: change_time.elapsed() };
    let call = manager.replicas.call_leader_within(ShardId::CONTROL, request, max_duration);
    if let Ok(Ok((sequence, has_advanced))) = timeout(max_duration, call).await {
        manager.store.packs.raise_min_sequence(sequence);
        manager.sequence.change_time.lock().take_if(|time| has_advanced && *time == change_time);
    }
}

async fn run_maintenance(manager: Arc<ClaimManager>) {
    let (mut recorded_sequence, mut cleaned_sequence) = (0, 0);
    loop {
        sleep(CHECK_INTERVAL).await;
        if manager.is_claim_confirmed.load(Ordering::Relaxed) {
            call_for_advance(&manager, BACKGROUND_TIMEOUT).await;
        }
        let is_copy = get_ownership(&manager).is_copy;
        // The nodes have received the number of the previous round.
        if manager.has_decided_history()
            && recorded_sequence
                > cleaned_sequence + MAX_OBSOLETE_COUNT * get_sequence_step(is_copy)
        {
            // The next listing finds the markers whose deletion has failed.
            let _ = manager.store.packs.delete_markers_before(recorded_sequence, is_copy).await;
            cleaned_sequence = recorded_sequence;
        }
        recorded_sequence = manager.member.get_map().extension.archive.sequence;
    }
}
