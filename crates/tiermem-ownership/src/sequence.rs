//! Writes sequence markers after the changes of the archive, so that its earlier copies are refused.
//!
//! An *advance* writes one marker to each service, and records them in the cluster map. It covers all
//! earlier changes by all nodes, so its requests do not grow with the number of packs.
//!
//! Invariants from cluster version 5 on:
//! - A pack replaces a copy of a payload only after these steps, in order: its PUT, an advance on every
//!   service, and its verification. Without a control leader, or while a service refuses markers, the
//!   migration fails and the previous copies stay. No clock decides that order: the advance starts after
//!   the arrival of a call that was sent after the PUT.
//! - While advances succeed, each other change is followed by one within `MIN_ADVANCE_INTERVAL` and
//!   `CHECK_INTERVAL`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::ArchiveCommand;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveOperation, SequenceAdvance, SequenceMarkers, SequenceWriter};
use tiermem_transport::PeerCall;
use tokio::time::{Instant, sleep, timeout};

use crate::claims::{CHECK_INTERVAL, ClaimError};
use crate::{
    ClaimManager, ELECTION_TIMEOUT, TICK_INTERVAL, authorize_upload, call_responsive_leader,
    get_ownership, propose_archive_command, supports_feature,
};

/// Limits the advances that no migration waits for. Each changes the map.
const MIN_ADVANCE_INTERVAL: Duration = Duration::from_secs(5);
/// The timeout for a control replica that does not answer, after which the next one is called.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Limits a [`RecordMarkers`] call, which needs no archive request and blocks all advances of its caller.
const RECORD_TIMEOUT: Duration = Duration::from_secs(20);
/// An unanswered [`AdvanceMarkers`] call may have been lost, so another one follows after this time. The
/// first keeps waiting, because an advance on a slow archive takes longer.
const CALL_REPETITION_INTERVAL: Duration = Duration::from_secs(20);
/// The markers of this many advances share one listing for their deletion.
const MAX_OBSOLETE_COUNT: u64 = 16;
/// Limits the attempts of an advance that conflicts with those of other nodes.
const MAX_ATTEMPT_COUNT: usize = 8;

/// Asks the control leader for an advance.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AdvanceMarkers {
    /// The time since the change that the advance must follow, by the clock of the caller. A jump of that
    /// clock inflates it, so it is 0 with `is_urgent`.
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

/// The time of the latest change of the archive by a node or a shard.
pub struct LastChange(Mutex<Instant>);

impl Default for LastChange {
    /// The previous boot or leader may have ended before an advance.
    fn default() -> Self {
        Self(Mutex::new(Instant::now()))
    }
}

impl LastChange {
    /// Sets the time to now.
    pub fn record_change(&self) {
        let mut time = self.0.lock();
        *time = Instant::now();
    }

    /// The time of the latest call of `record_change`, or of the creation.
    pub fn get_time(&self) -> Instant {
        *self.0.lock()
    }
}

/// The advances that this boot has written.
#[derive(Default)]
struct AdvanceState {
    writer: SequenceWriter,
    /// The start time and the result of the latest advance.
    last_advance: Option<(Instant, Result<(), StorageError>)>,
    /// The start time of the latest successful advance.
    last_success_time: Option<Instant>,
}

impl AdvanceState {
    /// Whether a successful advance has followed the change of `request`, which has arrived at `call_time`.
    fn covers_request(&self, request: &AdvanceMarkers, call_time: Instant) -> bool {
        // The builds before cluster version 7 send an age in urgent calls too.
        let change_age = if request.is_urgent { Duration::ZERO } else { request.change_age };
        self.last_success_time.is_some_and(|time| time + change_age > call_time)
    }
}

#[derive(Default)]
pub(crate) struct SequenceState {
    /// The changes by this node, which an advance follows in the background.
    pub last_change: LastChange,
    advances: tokio::sync::Mutex<AdvanceState>,
    /// A recorded advance has begun after this time.
    marked_time: Mutex<Option<Instant>>,
    /// As `marked_time`, unless a clock has jumped. It only decides whether to make a call.
    estimated_marked_time: Mutex<Option<Instant>>,
    /// When a migration first failed to get an advance. The outage has ended once that time is marked.
    outage_start_time: Mutex<Option<Instant>>,
}

impl SequenceState {
    fn is_marked(&self, change_time: Instant) -> bool {
        Some(change_time) <= *self.marked_time.lock()
    }

    fn is_presumably_marked(&self, change_time: Instant) -> bool {
        self.is_marked(change_time) || Some(change_time) <= *self.estimated_marked_time.lock()
    }

    /// Records a failed call, and returns the duration of the current outage.
    fn record_failure(&self) -> Duration {
        let mut start_time = self.outage_start_time.lock();
        start_time.take_if(|time| self.is_presumably_marked(*time));
        let duration = start_time.get_or_insert_with(Instant::now).elapsed();
        // The calls in the background then detect the end of the outage.
        self.last_change.record_change();
        duration
    }
}

impl ClaimManager {
    /// Succeeds once a recorded advance has followed `change_time`. All callers of a node share one
    /// `ELECTION_TIMEOUT`, after which each fails at its first unanswered call.
    ///
    /// The caller must just have checked the archive. An urgent advance checks it only after its PUT, so it
    /// would record a marker from a wrong archive that is replaced by the right one in between.
    pub async fn require_marker(&self, change_time: Instant) -> Result<(), StorageError> {
        loop {
            let Err(error) = request_advance(self, change_time, true).await else { return Ok(()) };
            let outage_duration = self.sequence.record_failure();
            let error = match error {
                ClaimError::Archive(error) => error,
                ClaimError::Cluster(_) if outage_duration < ELECTION_TIMEOUT => {
                    sleep(TICK_INTERVAL).await;
                    continue;
                }
                ClaimError::Cluster(error) => StorageError::Unavailable(format!(
                    "payloads keep a local copy until the control group has recorded a sequence \
                     marker of the archive: {error}"
                )),
            };
            return self.store.packs.record_blocked_request(ArchiveOperation::Write, error);
        }
    }

    /// As [`Self::require_marker`], for a caller that has not checked the archive.
    pub async fn check_and_require_marker(&self, change_time: Instant) -> Result<(), StorageError> {
        let packs = &self.store.packs;
        if !self.sequence.is_marked(change_time)
            && let Err(error) = packs.require_recent_sequence_check().await
        {
            return packs.record_blocked_request(ArchiveOperation::Write, error);
        }
        self.require_marker(change_time).await
    }

    /// As [`authorize_upload`], for a pack that needs a marker. It fails while advances fail, because each
    /// retry of the upload would leave an orphan that cannot be deleted without a control leader.
    pub async fn authorize_marked_upload(self: &Arc<Self>) -> Result<(), StorageError> {
        let outage_start_time = *self.sequence.outage_start_time.lock();
        if let Some(time) = outage_start_time
            && !self.sequence.is_presumably_marked(time)
        {
            self.check_and_require_marker(time).await?;
        }
        let result = authorize_upload(self).await;
        if result.is_err() {
            self.sequence.record_failure();
        }
        result
    }
}

/// Asks for an advance after `change_time`, unless one is known. Without `is_urgent`, the control
/// leader may postpone it, which is an error too.
async fn request_advance(
    manager: &ClaimManager,
    change_time: Instant,
    is_urgent: bool,
) -> Result<(), ClaimError> {
    let sequence = &manager.sequence;
    if sequence.is_marked(change_time)
        || !is_urgent && sequence.is_presumably_marked(change_time)
        || !supports_feature(manager, Feature::SEQUENCE_MARKERS)
    {
        return Ok(());
    }
    let create_request = || {
        let change_age = if is_urgent { Duration::ZERO } else { change_time.elapsed() };
        AdvanceMarkers { change_age, is_urgent }
    };
    let (send_time, mut calls) = (Instant::now(), FuturesUnordered::new());
    let reply = loop {
        calls.push(call_responsive_leader(manager, create_request(), UNRESPONSIVE_TIMEOUT));
        if let Ok(reply) = timeout(CALL_REPETITION_INTERVAL, calls.select_next_some()).await {
            break reply?;
        }
    };
    drop(calls);
    let has_advanced = match reply {
        Ok(Some((sequence, markers))) => {
            manager.store.packs.require_markers(sequence, markers);
            true
        }
        Ok(None) => false,
        // The archive may be unreachable only from the control leader.
        Err(error)
            if !matches!(error, StorageError::Full(_)) && !manager.replicas.is_control_leader() =>
        {
            advance_markers(manager, create_request(), Instant::now()).await?
        }
        Err(error) => return Err(error.into()),
    };
    if !has_advanced {
        return Err(Error::unavailable("the next sequence marker is not due yet").into());
    }
    let (mut marked_time, covered_time) = match is_urgent {
        true => (sequence.marked_time.lock(), send_time),
        false => (sequence.estimated_marked_time.lock(), change_time),
    };
    *marked_time = Some(covered_time).max(*marked_time);
    Ok(())
}

pub(crate) fn start(manager: &Arc<ClaimManager>) {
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
    request @ AdvanceMarkers { is_urgent, .. }: AdvanceMarkers,
    call_time: Instant,
) -> Result<bool, ClaimError> {
    let mut state = manager.sequence.advances.lock().await;
    if state.covers_request(&request, call_time) {
        return Ok(true);
    }
    match &state.last_advance {
        Some((time, Err(error))) if *time > call_time => return Err(error.clone().into()),
        Some((time, _)) if !is_urgent && *time + MIN_ADVANCE_INTERVAL > call_time => {
            return Ok(false);
        }
        _ => {}
    }
    let start_time = Instant::now();
    let needs_check = state.last_advance.as_ref().map_or(!is_urgent, |(_, result)| result.is_err());
    let advance = async {
        // A wrong archive must not get a PUT every few seconds. The advance deletes the first one again.
        if needs_check {
            manager.store.packs.check_sequence().await?;
        }
        record_new_markers(manager, &mut state, false).await
    };
    let result = ClaimError::split_result(advance.await)?;
    state.last_advance = Some((start_time, result.clone()));
    result?;
    state.last_success_time = Some(start_time);
    Ok(true)
}

/// Whether `markers` has none of the `previous` ones, so that every service has got a new marker.
fn replaces_all_markers(markers: &SequenceMarkers, previous: &SequenceMarkers) -> bool {
    markers.iter().all(|(writer_id, numbers)| {
        let previous_numbers = previous.get(writer_id).into_iter().flatten();
        numbers.iter().zip(previous_numbers).all(|(number, old)| *old == 0 || number != old)
    })
}

/// Fails if a service is full, except in an adoption. The markers of the other services are recorded
/// anyway, so that their outdated copies are refused.
async fn record_new_markers(
    manager: &ClaimManager,
    state: &mut AdvanceState,
    is_adoption: bool,
) -> Result<(), ClaimError> {
    let packs = &manager.store.packs;
    let mut baseline_markers = None;
    for attempt_index in 0..MAX_ATTEMPT_COUNT {
        let (sequence, new_id) = (packs.get_recorded_markers().0 + 1, manager.member.draw_random());
        let SequenceAdvance { markers, refusal } =
            packs.advance_sequence(&mut state.writer, new_id, is_adoption).await?;
        let result = refusal.filter(|_| !is_adoption).map_or(Ok(()), |error| Err(error.into()));
        if result.is_err() && markers == packs.get_recorded_markers().1 {
            return result;
        }
        let request = RecordMarkers { sequence, markers: markers.clone() };
        // A writer that has missed the reply could add two later markers to a copy without these.
        let writer = std::mem::take(&mut state.writer);
        let call = call_responsive_leader(manager, request, UNRESPONSIVE_TIMEOUT);
        let recorded = timeout(RECORD_TIMEOUT, call).await.map_err(|_| {
            Error::unavailable(format!("no markers were recorded within {RECORD_TIMEOUT:?}"))
        })??;
        state.writer = writer;
        packs.require_markers(recorded.0, recorded.1.clone());
        // Otherwise another node has recorded markers that this attempt has not checked.
        if recorded == (sequence, markers) {
            return result;
        }
        // A node writes the markers of a sequence number after it has read the preceding number. So the
        // advances after the second conflict have begun after this call, and a slow node need not win.
        if !is_adoption && attempt_index > 0 {
            match &baseline_markers {
                Some(baseline) if replaces_all_markers(&recorded.1, baseline) => return Ok(()),
                Some(_) => {}
                None => baseline_markers = Some(recorded.1),
            }
        }
    }
    Err(Error::unavailable("the sequence markers conflict with those of other nodes").into())
}

/// As the control leader, makes the archive current, whatever it lacks.
pub(crate) async fn adopt_sequence(manager: &ClaimManager) -> Result<(), ClaimError> {
    if !supports_feature(manager, Feature::SEQUENCE_MARKERS) {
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
                request_advance(&manager, manager.sequence.last_change.get_time(), false).await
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

#[cfg(test)]
mod tests {
    use super::*;

    /// ARCHIVE-45. The clock of the caller has jumped by a minute since its PUT.
    #[test]
    fn urgent_call_is_covered_only_by_an_advance_that_began_after_its_arrival() {
        let (start_time, second) = (Instant::now(), Duration::from_secs(1));
        let state =
            AdvanceState { last_success_time: Some(start_time + second), ..Default::default() };
        // (is_urgent, arrival in seconds after `start_time`, expected)
        for case in [(true, 0, true), (true, 1, false), (true, 2, false), (false, 2, true)] {
            let request = AdvanceMarkers { change_age: 60 * second, is_urgent: case.0 };
            assert_eq!(
                state.covers_request(&request, start_time + case.1 * second),
                case.2,
                "{case:?}"
            );
        }
    }
}
