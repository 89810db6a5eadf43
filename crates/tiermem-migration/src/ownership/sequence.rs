//! Writes sequence markers after the changes of the archive, so that its earlier copies are refused.
//!
//! Invariants, while a control leader answers within `ELECTION_TIMEOUT` and the archive takes markers:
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
    ClaimManager, ELECTION_TIMEOUT, TICK_INTERVAL, call_responsive_leader, get_ownership,
    has_version_5, propose_archive_command,
};

/// Limits the advances that no migration waits for. Each changes the map.
const MIN_ADVANCE_INTERVAL: Duration = Duration::from_secs(5);
/// The timeout for a control replica that does not answer. Uploads must continue without it.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// The markers of this many advances share one listing for their deletion.
const MAX_OBSOLETE_COUNT: u64 = 16;
/// Limits the attempts of an advance that conflicts with those of other nodes.
const MAX_ATTEMPT_COUNT: usize = 8;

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

/// Makes the control leader propose [`ArchiveCommand::RecordMarkers`].
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RecordMarkers {
    sequence: u64,
    markers: SequenceMarkers,
}

impl PeerCall for RecordMarkers {
    const NAME: &str = "RecordMarkers";
    /// The recorded markers after the command.
    type Reply = (u64, SequenceMarkers);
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
        loop {
            match self.call_for_advance(manager, true).await {
                Ok(()) | Err(ClaimError::Archive(StorageError::Full(_))) => return Ok(()),
                Err(ClaimError::Archive(error)) => return Err(error),
                Err(ClaimError::Cluster(_)) => {}
            }
            // The calls in the background detect the end of the outage.
            manager.record_archive_change();
            let start_time =
                *manager.sequence.outage_start_time.lock().get_or_insert_with(Instant::now);
            if start_time.elapsed() >= ELECTION_TIMEOUT {
                return Ok(());
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    async fn call_for_advance(
        &self,
        manager: &ClaimManager,
        is_urgent: bool,
    ) -> Result<(), ClaimError> {
        let change_time = *self.0.lock();
        let Some(change_time) = change_time.filter(|_| has_version_5(manager)) else {
            return Ok(());
        };
        let create_request = || AdvanceMarkers { change_age: change_time.elapsed(), is_urgent };
        let reply = call_responsive_leader(manager, create_request(), UNRESPONSIVE_TIMEOUT).await?;
        *manager.sequence.outage_start_time.lock() = None;
        match reply {
            Ok(Some((sequence, markers))) => manager.store.packs.require_markers(sequence, markers),
            Ok(None) => return Ok(()),
            // The archive may be unreachable only from the control leader.
            Err(error)
                if !matches!(error, StorageError::Full(_))
                    && !manager.replicas.is_control_leader() =>
            {
                if !advance_markers(manager, create_request(), Instant::now()).await? {
                    return Ok(());
                }
            }
            Err(error) => return Err(error.into()),
        }
        self.0.lock().take_if(|time| *time == change_time);
        Ok(())
    }
}

/// The advances of this boot.
#[derive(Default)]
struct AdvanceState {
    writer: SequenceWriter,
    /// The start time and the result of the latest advance.
    last_advance: Option<(Instant, Result<(), StorageError>)>,
}

#[derive(Default)]
pub(super) struct SequenceState {
    /// The changes by this node, which an advance follows in the background.
    pub pending_change: PendingChange,
    advances: tokio::sync::Mutex<AdvanceState>,
    /// Since when no control leader has answered. All migrations share one `ELECTION_TIMEOUT`.
    outage_start_time: Mutex<Option<Instant>>,
}

pub(super) fn start(manager: &Arc<ClaimManager>) {
    manager.member.calls.register(manager, |manager, request: AdvanceMarkers| async move {
        let call_time = Instant::now();
        manager.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
        let result = ClaimError::split_result(advance_markers(&manager, request, call_time).await)?;
        Ok(result
            .map(|has_advanced| has_advanced.then(|| manager.store.packs.get_recorded_markers())))
    });
    manager.member.calls.register(
        manager,
        |manager, RecordMarkers { sequence, markers }| async move {
            propose_archive_command(&manager, ArchiveCommand::RecordMarkers { sequence, markers })
                .await?;
            Ok(manager.store.packs.get_recorded_markers())
        },
    );
    manager.member.tasks.spawn(run_maintenance(manager.clone()));
}

/// Returns whether an advance has followed the change of `request`. Waiting callers share one.
async fn advance_markers(
    manager: &ClaimManager,
    AdvanceMarkers { change_age, is_urgent }: AdvanceMarkers,
    call_time: Instant,
) -> Result<bool, ClaimError> {
    let mut state = manager.sequence.advances.lock().await;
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
    state: &mut AdvanceState,
    is_adoption: bool,
) -> Result<(), ClaimError> {
    let packs = &manager.store.packs;
    let mut first_conflict_sequence = None;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let (sequence, new_id) = (packs.get_recorded_markers().0 + 1, manager.member.draw_random());
        let markers = packs.advance_sequence(&mut state.writer, new_id, is_adoption).await?;
        if !is_adoption && markers == packs.get_recorded_markers().1 {
            return Err(StorageError::Full("no service takes a sequence marker".to_owned()).into());
        }
        let request = RecordMarkers { sequence, markers: markers.clone() };
        // A writer that has missed the reply could add two later markers to a copy without these.
        let writer = std::mem::take(&mut state.writer);
        let recorded = call_responsive_leader(manager, request, UNRESPONSIVE_TIMEOUT).await?;
        state.writer = writer;
        packs.require_markers(recorded.0, recorded.1.clone());
        // Otherwise another node has recorded markers that this attempt has not checked.
        if recorded == (sequence, markers) {
            return Ok(());
        }
        // A node writes the markers of a sequence number after it has read the preceding number. So the
        // second advance after a conflict has begun after this call, and a slow node need not win.
        if !is_adoption && recorded.0 >= *first_conflict_sequence.get_or_insert(recorded.0) + 2 {
            return Ok(());
        }
    }
    Err(Error::unavailable("the sequence markers conflict with those of other nodes").into())
}

/// As the control leader, makes the archive current, whatever it lacks.
pub(super) async fn adopt_sequence(manager: &ClaimManager) -> Result<(), ClaimError> {
    if !has_version_5(manager) {
        return Ok(());
    }
    record_new_markers(manager, &mut *manager.sequence.advances.lock().await, true).await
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
