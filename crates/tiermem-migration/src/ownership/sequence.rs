//! Writes sequence markers after the changes of the archive, so that its earlier copies are refused.
//!
//! Invariants, while the control leader answers and the archive takes markers:
//! - A pack becomes the only copy of a payload only after these steps, in order: its PUT, an advance
//!   whose markers the map has recorded, and its verification.
//! - Each other change is followed by an advance within `MIN_ADVANCE_INTERVAL` and `CHECK_INTERVAL`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::ArchiveCommand;
use tiermem_proto::{Error, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{SequenceMarkers, SequenceWriter};
use tiermem_transport::PeerCall;
use tokio::time::{Instant, sleep};

use super::claims::{CHECK_INTERVAL, ClaimError};
use super::{
    ClaimManager, call_responsive_leader, get_ownership, has_version_5, propose_archive_command,
};

/// Limits the advances that no migration waits for. Each changes the map.
const MIN_ADVANCE_INTERVAL: Duration = Duration::from_secs(5);
/// The timeout for a control replica that does not answer. Uploads must continue without it.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// The markers of this many advances share one listing for their deletion.
const MAX_OBSOLETE_COUNT: u64 = 16;

/// Asks the control leader for an advance.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AdvanceMarkers {
    /// The time since the change that the advance must follow.
    change_age: Duration,
    /// A migration waits, so `MIN_ADVANCE_INTERVAL` does not apply.
    is_urgent: bool,
}

impl PeerCall for AdvanceMarkers {
    const NAME: &str = "AdvanceMarkers";
    /// The recorded markers, if an advance has followed the change.
    type Reply = Result<Option<(u64, SequenceMarkers)>, StorageError>;
}

/// The time of the latest change of the archive, unless an advance has followed it.
pub(crate) struct PendingChange(Mutex<Option<Instant>>);

impl Default for PendingChange {
    /// The previous boot or leader may have ended before an advance.
    fn default() -> Self {
        Self(Mutex::new(Some(Instant::now())))
    }
}

impl PendingChange {
    pub fn record_change(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Waits for an advance after the change, unless no control leader answers or the archive is full.
    pub async fn wait_for_advance(&self, manager: &ClaimManager) -> Result<(), StorageError> {
        match self.call_for_advance(manager, true).await {
            Err(StorageError::Full(_)) => Ok(()),
            result => result,
        }
    }

    async fn call_for_advance(
        &self,
        manager: &ClaimManager,
        is_urgent: bool,
    ) -> Result<(), StorageError> {
        let change_time = *self.0.lock();
        let Some(change_time) = change_time.filter(|_| has_version_5(manager)) else {
            return Ok(());
        };
        let request = AdvanceMarkers { change_age: change_time.elapsed(), is_urgent };
        if let Ok(reply) = call_responsive_leader(manager, request, UNRESPONSIVE_TIMEOUT).await
            && let Some((sequence, markers)) = reply?
        {
            manager.store.packs.require_markers(sequence, markers);
            self.0.lock().take_if(|time| *time == change_time);
        }
        Ok(())
    }
}

/// The advances of this boot as the control leader.
#[derive(Default)]
struct LeaderState {
    writer: SequenceWriter,
    /// The start time and the result of the latest advance.
    last_advance: Option<(Instant, Result<(), StorageError>)>,
}

#[derive(Default)]
pub(super) struct SequenceState {
    /// The changes by this node, which an advance follows in the background.
    pub pending_change: PendingChange,
    leader: tokio::sync::Mutex<LeaderState>,
}

pub(super) fn start(manager: &Arc<ClaimManager>) {
    manager.member.calls.register(manager, |manager, request: AdvanceMarkers| async move {
        let result = ClaimError::split_result(advance_as_leader(&manager, request).await)?;
        Ok(result
            .map(|has_advanced| has_advanced.then(|| manager.store.packs.get_recorded_markers())))
    });
    manager.member.tasks.spawn(run_maintenance(manager.clone()));
}

/// Returns whether an advance has followed the change of `request`. Waiting callers share one.
async fn advance_as_leader(
    manager: &ClaimManager,
    request: AdvanceMarkers,
) -> Result<bool, ClaimError> {
    let (AdvanceMarkers { change_age, is_urgent }, call_time) = (request, Instant::now());
    manager.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
    let mut state = manager.sequence.leader.lock().await;
    match &state.last_advance {
        Some((time, Ok(()))) if *time + change_age > call_time => return Ok(true),
        Some((time, Err(error))) if *time > call_time => return Err(error.clone().into()),
        Some((time, _)) if !is_urgent && *time + MIN_ADVANCE_INTERVAL > call_time => {
            return Ok(false);
        }
        _ => {}
    }
    let start_time = Instant::now();
    let advance = async {
        // A wrong archive must not get a PUT every few seconds.
        if !is_urgent {
            manager.store.packs.check_sequence().await?;
        }
        record_new_markers(manager, &mut state, false).await
    };
    let result = ClaimError::split_result(advance.await)?;
    state.last_advance = Some((start_time, result.clone()));
    Ok(result.map(|()| true)?)
}

async fn record_new_markers(
    manager: &ClaimManager,
    state: &mut LeaderState,
    is_adoption: bool,
) -> Result<(), ClaimError> {
    let (packs, new_id) = (&manager.store.packs, manager.member.draw_random());
    let sequence = packs.get_recorded_markers().0 + 1;
    let markers = packs.advance_sequence(&mut state.writer, new_id, is_adoption).await?;
    if !is_adoption && markers == packs.get_recorded_markers().1 {
        return Err(StorageError::Full("no service takes a sequence marker".to_owned()).into());
    }
    let command = ArchiveCommand::RecordMarkers { sequence, markers: markers.clone() };
    propose_archive_command(manager, command).await?;
    // Another leader has recorded markers that this advance has not checked.
    if packs.get_recorded_markers() != (sequence, markers) {
        return Err(Error::not_leader(None).into());
    }
    Ok(())
}

/// As the control leader, makes the archive current, whatever it lacks.
pub(super) async fn adopt_sequence(manager: &ClaimManager) -> Result<(), ClaimError> {
    if !has_version_5(manager) {
        return Ok(());
    }
    record_new_markers(manager, &mut *manager.sequence.leader.lock().await, true).await
}

async fn run_maintenance(manager: Arc<ClaimManager>) {
    let packs = &manager.store.packs;
    let mut cleaned_sequence = packs.get_recorded_markers().0;
    // The latest markers of each writer whose obsolete markers may remain.
    let mut recorded_markers = SequenceMarkers::new();
    loop {
        let (sequence, markers) = packs.get_recorded_markers();
        sleep(CHECK_INTERVAL).await;
        if manager.is_claim_confirmed.load(Ordering::Relaxed)
            && let Err(error) =
                manager.sequence.pending_change.call_for_advance(&manager, false).await
        {
            tracing::debug!(%error, "cannot write a sequence marker to the archive");
        }
        // A copy keeps the markers of its original.
        if get_ownership(&manager).is_copy || !manager.replicas.is_control_leader() {
            recorded_markers.clear();
        }
        recorded_markers.extend(markers);
        // The nodes have received the markers from before the pause.
        if manager.has_decided_history() && sequence > cleaned_sequence + MAX_OBSOLETE_COUNT {
            for (writer_id, numbers) in std::mem::take(&mut recorded_markers) {
                // The next listing finds the markers of the current writer whose deletion has failed.
                let _ = packs.delete_markers_before(writer_id, &numbers).await;
            }
            cleaned_sequence = sequence;
        }
    }
}
