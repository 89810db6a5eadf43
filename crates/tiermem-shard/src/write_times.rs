//! Corrects the write times that documents have received during a dispute of clocks.
//!
//! The time is in the immutable payload, so the group row has a correction for a range of versions.
//! Invariants:
//! - A range applies only to the documents with `DocumentShape::has_disputed_time`. Others, such as
//!   those with the time of a client, may lie between them.
//! - While a group has an unresolved range, `ShardExtension::disputed_time_version` is set.

use serde::{Deserialize, Serialize};
use tiermem_proto::{DisputedTime, Error, GroupKey};
use tiermem_storage::Result;

use crate::search::SearchState;
use crate::writer::Writer;

/// Bounds the size of a group row. A new range begins only if the reachable nodes or their errors change.
const MAX_UNRESOLVED_RANGE_COUNT: usize = 256;

/// What is known about the error of write times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Correction {
    /// One of the corrections of this time, which is that of a commit of the range, is correct.
    #[serde(rename = "u")]
    Unresolved(DisputedTime),
    /// The microseconds to add.
    #[serde(rename = "r")]
    Resolved(i64),
}

/// Commits whose disputed write times have the same error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteTimeRange {
    /// The versions of the first and the last commit.
    #[serde(rename = "v")]
    pub versions: (u64, u64),
    /// Their error.
    #[serde(rename = "c")]
    pub correction: Correction,
}

/// One element of [`crate::Command::CorrectWriteTimes`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteTimeCorrection {
    /// The group.
    pub group: GroupKey,
    /// It is skipped unless an unresolved range has exactly these versions.
    pub versions: (u64, u64),
    /// The microseconds to add.
    pub correction_us: i64,
}

impl WriteTimeRange {
    /// Returns `None` if the range is resolved.
    pub fn get_disputed_time(&self) -> Option<&DisputedTime> {
        match &self.correction {
            Correction::Unresolved(time) => Some(time),
            Correction::Resolved(_) => None,
        }
    }
}

/// Finds the correction of the disputed times of `version` among the `ranges` of their group.
pub fn find_correction(ranges: &[WriteTimeRange], version: u64) -> Option<&Correction> {
    let range = ranges.get(ranges.partition_point(|range| range.versions.1 < version))?;
    (range.versions.0 <= version).then_some(&range.correction)
}

impl SearchState {
    /// The microseconds to add to the disputed times of `version`; 0 until its dispute has been resolved.
    pub fn get_time_correction_us(&self, version: u64) -> i64 {
        match find_correction(&self.write_time_ranges, version) {
            Some(Correction::Resolved(correction_us)) => *correction_us,
            _ => 0,
        }
    }

    /// Whether the correction of the disputed times of `version` is still unknown.
    pub fn has_unresolved_time(&self, version: u64) -> bool {
        matches!(find_correction(&self.write_time_ranges, version), Some(Correction::Unresolved(_)))
    }

    /// Records that `time` is the disputed time of the documents of `version`.
    pub(crate) fn add_disputed_time(
        &mut self,
        version: u64,
        time: DisputedTime,
    ) -> Result<(), Error> {
        let ranges = &mut self.write_time_ranges;
        if let Some(WriteTimeRange { versions, correction: Correction::Unresolved(last) }) =
            ranges.last_mut()
            && last.merge_readings(&time)
        {
            versions.1 = version;
            return Ok(());
        }
        if ranges.iter().filter_map(WriteTimeRange::get_disputed_time).count()
            >= MAX_UNRESOLVED_RANGE_COUNT
        {
            return Err(Error::unavailable(format!(
                "the group has write times of {MAX_UNRESOLVED_RANGE_COUNT} disputes of clocks; synchronize \
                 the clocks, or start the nodes that are down"
            )));
        }
        ranges.push(WriteTimeRange {
            versions: (version, version),
            correction: Correction::Unresolved(time),
        });
        Ok(())
    }
}

impl Writer<'_> {
    /// Applies [`crate::Command::CorrectWriteTimes`].
    pub(crate) fn correct_write_times(
        &mut self,
        corrections: Vec<WriteTimeCorrection>,
        completed_version: Option<u64>,
    ) -> Result<()> {
        for WriteTimeCorrection { group, versions, correction_us } in corrections {
            self.update_group(&group, |record| {
                let Some(state) = &mut record.extension.search else { return };
                state.write_time_ranges.retain_mut(|range| {
                    if range.versions == versions && range.get_disputed_time().is_some() {
                        range.correction = Correction::Resolved(correction_us);
                    }
                    range.correction != Correction::Resolved(0)
                });
            })?;
            self.outdate_backup();
        }
        self.extension.disputed_time_version.take_if(|version| Some(*version) == completed_version);
        Ok(())
    }
}
