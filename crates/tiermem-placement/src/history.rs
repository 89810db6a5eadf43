//! The state that the placement loop keeps in `Placement::history`, and the damping rules.
//!
//! Invariants:
//! - Damping delays only automatic demotions.
//! - A group that returns from an automatic demotion stays on NVMe for at least a day, so it
//!   crosses between NVMe and the archive at most twice in any day. That is its move budget.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{AgingTime, codec};
use tiermem_shard::Placement;
use tiermem_storage::{Result, StorageError};

use crate::Policy;

/// Version 1 has no [`Details`].
const FORMAT_VERSION: u8 = 2;
/// The time on NVMe after a return from the archive. It doubles with each further reversal.
pub(crate) const MIN_RESIDENCY: Duration = Duration::from_secs(86_400);
const MAX_DOUBLING_COUNT: u8 = 4;
pub(crate) const MAX_RESIDENCY: Duration = MIN_RESIDENCY.saturating_mul(1 << MAX_DOUBLING_COUNT);

/// Why a group went to the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DemotionCause {
    /// Its latency target allowed it.
    Aging,
    /// The NVMe tier was full. Aging does not undo this; a touch or ample space does.
    Eviction,
    /// A client moved it. The return is not a reversal.
    Explicit,
}

/// The cutover that put a group into the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Demotion {
    pub cause: DemotionCause,
    pub time: AgingTime,
    /// The `last_access_time` of the group at the cutover, or a later touch that found no space.
    pub access_time: AgingTime,
}

/// The fields that version 2 stores after those of version 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Details {
    /// Reads until this time were stored only for the group, so they count for every payload.
    pub untracked_until: AgingTime,
    /// A lower bound of the write time of the first payload in the version log.
    pub first_write_time: AgingTime,
    /// The local copies beyond the first that the warm payloads below `converged_version` have.
    pub extra_warm_copy_count: u8,
    /// The group is on probation while its last access is before this time.
    pub probation_end: AgingTime,
}

/// What the placement loop remembers about a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Payloads with lower versions have an archive copy and no surplus local copies.
    pub(crate) converged_version: u64,
    /// Payloads up to this version have been repacked, and never are again.
    pub(crate) repacked_version: u64,
    /// Present while the group is in the archive.
    pub(crate) demotion: Option<Demotion>,
    /// No automatic demotion happens before this time.
    pub(crate) residency_end: AgingTime,
    reversal_count: u8,
    #[serde(skip)]
    pub(crate) details: Details,
}

impl History {
    /// Why the group is in the archive, if it is.
    pub fn get_demotion_cause(&self) -> Option<DemotionCause> {
        self.demotion.map(|demotion| demotion.cause)
    }

    /// Decodes `Placement::history`, which is empty for a new group.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (history, details): (Self, _) = match bytes.split_first() {
            None => Default::default(),
            // `clamp_times` turns this into the time of the first evaluation after the upgrade.
            Some((1, encoded)) => (
                codec::decode(encoded)?,
                Details { untracked_until: AgingTime::NEVER, ..Details::default() },
            ),
            Some((&FORMAT_VERSION, encoded)) => codec::decode(encoded)?,
            Some((version, _)) => {
                return Err(StorageError::Fatal(format!(
                    "placement history has format_version={version}, expected 1 to {FORMAT_VERSION}"
                )));
            }
        };
        if history.reversal_count > MAX_DOUBLING_COUNT + 1 {
            return Err(StorageError::undecodable(format!(
                "placement history has reversal_count={}, expected at most {}",
                history.reversal_count,
                MAX_DOUBLING_COUNT + 1
            )));
        }
        Ok(Self { details, ..history })
    }

    /// Encodes the value of `Placement::history`.
    pub fn encode(&self) -> Bytes {
        codec::encode(&(FORMAT_VERSION, self, self.details)).into()
    }

    /// Lowers the times that a wrong clock has put further into the future than any rule allows.
    pub(crate) fn clamp_times(mut self, now: AgingTime) -> Self {
        self.residency_end = self.residency_end.min(now + self.get_residency());
        self.details.untracked_until = self.details.untracked_until.min(now);
        self.details.probation_end = self.details.probation_end.min(now + MIN_RESIDENCY);
        self.details.first_write_time = self.details.first_write_time.min(now);
        if let Some(demotion) = &mut self.demotion {
            demotion.time = demotion.time.min(now);
        }
        self
    }

    /// Records a cutover to the archive.
    pub fn record_demotion(&mut self, cause: DemotionCause, now: AgingTime, access: AgingTime) {
        self.demotion = Some(Demotion { cause, time: now, access_time: access });
        self.details.probation_end = AgingTime::default();
    }

    /// Marks a group that a single touch is about to promote, so that eviction evicts it first
    /// unless it is touched again. A group gets no mark if that eviction could be its third move of
    /// a day.
    pub(crate) fn start_probation(
        &mut self,
        placement: &Placement,
        policy: &Policy,
        now: AgingTime,
    ) {
        let Some(demotion) = self.demotion.filter(|_| policy.damping().nvme_admission) else {
            return;
        };
        let touch_interval = placement.last_access_time.duration_since(demotion.access_time);
        let is_single_touch = !touch_interval.is_zero() && demotion.access_time <= demotion.time
            || touch_interval >= policy.recall_window();
        // The demotion that follows the import of old data is its initial placement.
        let is_imported = placement.move_count <= 1
            && demotion.time.duration_since(demotion.access_time)
                > policy.recall_window() + MIN_RESIDENCY;
        let has_budget = is_imported
            || demotion.cause == DemotionCause::Explicit
            || now.duration_since(demotion.time) >= MIN_RESIDENCY;
        if is_single_touch && has_budget {
            self.details.probation_end =
                placement.last_access_time + policy.get_touch_granularity();
        }
    }

    /// Whether one touch has promoted the group, and `last_access_time` shows no further one.
    pub(crate) fn is_on_probation(&self, last_access_time: AgingTime) -> bool {
        last_access_time < self.details.probation_end
    }

    /// Records a cutover to NVMe.
    pub fn record_promotion(&mut self, is_explicit: bool, now: AgingTime) {
        let Some(demotion) = self.demotion.take() else { return };
        if is_explicit || demotion.cause == DemotionCause::Explicit {
            return;
        }
        // A group that stayed in the archive for long had really cooled.
        let is_reversal = now.duration_since(demotion.time) < self.get_residency() * 2;
        self.reversal_count =
            if is_reversal { (self.reversal_count + 1).min(MAX_DOUBLING_COUNT + 1) } else { 0 };
        self.residency_end = now + self.get_residency();
    }

    /// The time from which a demotion keeps the group within its move budget.
    pub(crate) fn get_budget_time(&self) -> AgingTime {
        self.residency_end - (self.get_residency() - MIN_RESIDENCY)
    }

    /// The time for which the group, or a part of it, stays on NVMe after a promotion.
    pub(crate) fn get_residency(&self) -> Duration {
        MIN_RESIDENCY * (1 << self.reversal_count.saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn residency_doubles_on_reversal_and_resets_after_long_stay() {
        use DemotionCause::{Aging, Eviction, Explicit};
        let cases = [
            ("explicit move", Explicit, 0, 0),
            ("first reversal", Aging, 0, 1),
            ("second reversal", Eviction, 1, 2),
            ("third reversal", Aging, 0, 4),
            ("fourth reversal", Aging, 0, 8),
            ("fifth reversal", Aging, 0, 16),
            ("upper limit", Aging, 0, 16),
            ("long stay in the archive", Aging, 40, 1),
        ];
        let mut history = History::default();
        for (case_name, cause, archive_days, expected_days) in cases {
            let demotion_time = history.residency_end;
            history.record_demotion(cause, demotion_time, demotion_time);
            let now = demotion_time + MIN_RESIDENCY * archive_days;
            history.record_promotion(false, now);
            let residency = history.residency_end.duration_since(now);
            assert_eq!(residency, MIN_RESIDENCY * expected_days, "case: {case_name}");
            assert_eq!(History::decode(&history.encode()), Ok(history));
        }
    }

    #[test]
    fn residency_from_the_future_restarts_once() {
        let mut history = History::default();
        let (now, future) = (AgingTime(100), AgingTime(100) + MIN_RESIDENCY * 90);
        history.record_demotion(DemotionCause::Aging, future, future);
        assert_eq!(history.clamp_times(now).demotion.unwrap().time, now);
        history.record_promotion(false, future);
        assert_eq!(history.clamp_times(future), history);
        let clamped = history.clamp_times(now);
        assert_eq!(clamped.residency_end, now + MIN_RESIDENCY);
        assert_eq!(clamped.clamp_times(AgingTime(200)), clamped);
    }

    #[test]
    fn version_1_counts_earlier_reads_for_every_payload() {
        let history = History::decode(&[1, 7, 5, 0, 9, 2]).unwrap().clamp_times(AgingTime(100));
        let expected = History {
            converged_version: 7,
            repacked_version: 5,
            demotion: None,
            residency_end: AgingTime(9),
            reversal_count: 2,
            details: Details { untracked_until: AgingTime(100), ..Details::default() },
        };
        assert_eq!(History::decode(&history.encode()), Ok(expected));
    }

    #[test]
    fn decode_rejects_unknown_format_version() {
        assert_eq!(History::decode(&[]), Ok(History::default()));
        assert!(History::decode(&[9]).unwrap_err().to_string().contains("format_version=9"));
    }
}
