//! A time on which the reachable machines disagree.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Corrections that differ by at most this much stand for the same time.
const TOLERANCE_US: u64 = 1_000_000;

/// A reading of the monotonic clock of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonotonicTime {
    /// Changes when the node restarts, or when its monotonic clock may have jumped.
    pub epoch: u64,
    /// The time since the start of the node.
    pub time_us: i64,
}

/// The readings of all reachable machines at one instant. At least one of them is correct.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputedTime {
    /// The Unix time that stands in for the correct one until the dispute ends.
    pub time_us: u64,
    /// The time of each node, less `time_us`.
    pub corrections_us: BTreeMap<NodeId, i64>,
    /// The monotonic time of each node. After the dispute, the node can convert it to the correct time.
    pub monotonic_times: BTreeMap<NodeId, MonotonicTime>,
    /// A lower correction yields a time before the last agreement of the clocks.
    pub min_correction_us: i64,
}

fn is_close(left_us: i64, right_us: i64) -> bool {
    left_us.abs_diff(right_us) <= TOLERANCE_US
}

impl DisputedTime {
    /// `corrections_us` within the tolerance become 0. `min_time_us` is a lower bound of the correct time.
    pub fn new(
        time_us: u64,
        corrections_us: impl Iterator<Item = (NodeId, i64)>,
        monotonic_times: BTreeMap<NodeId, MonotonicTime>,
        min_time_us: u64,
    ) -> Self {
        let normalize = |(node, us)| (node, if is_close(us, 0) { 0 } else { us });
        Self {
            time_us,
            corrections_us: corrections_us.map(normalize).collect(),
            monotonic_times,
            min_correction_us: min_time_us.wrapping_sub(time_us) as i64,
        }
    }

    /// Adopts the readings of `later` if the same nodes have the same corrections, so that one
    /// correction fits both times. Returns whether it has. If all nodes have a new epoch, their clocks
    /// may have jumped together, so equal corrections do not imply equal errors.
    pub fn merge_readings(&mut self, later: &Self) -> bool {
        let has_same_corrections = self.corrections_us.keys().eq(later.corrections_us.keys())
            && (self.corrections_us.values().zip(later.corrections_us.values()))
                .all(|(left_us, right_us)| is_close(*left_us, *right_us));
        let has_common_epoch = self.monotonic_times.iter().any(|(node, time)| {
            later.monotonic_times.get(node).is_some_and(|later| later.epoch == time.epoch)
        });
        let can_merge = has_same_corrections && has_common_epoch;
        if can_merge {
            self.time_us = later.time_us;
            self.monotonic_times.clone_from(&later.monotonic_times);
            self.min_correction_us = self.min_correction_us.max(later.min_correction_us);
        }
        can_merge
    }

    /// Selects the correction after the dispute. `corrected_times_us` are `monotonic_times` as their
    /// nodes have converted them, and `now_us` is an upper bound of the current time. If those and
    /// `min_correction_us` leave a choice, the time of the most machines wins, and then `time_us`.
    pub fn select_correction_us(&self, corrected_times_us: &[u64], now_us: u64) -> i64 {
        let rank = |correction_us: &i64| {
            (
                self.is_in_past(*correction_us, now_us),
                self.count_confirmations(*correction_us, corrected_times_us),
                self.is_after_last_agreement(*correction_us),
                self.corrections_us.values().filter(|us| is_close(**us, *correction_us)).count(),
                *correction_us == 0,
            )
        };
        self.corrections_us.values().copied().max_by_key(rank).unwrap_or(0)
    }

    /// Returns the result of [`Self::select_correction_us`] if it needs no plurality: a corrected time
    /// confirms it, or it is the only possible one. A corrected time that confirms no reading is no
    /// evidence, because the monotonic clock of a paused machine stops without a new epoch.
    pub fn find_supported_correction_us(
        &self,
        corrected_times_us: &[u64],
        now_us: u64,
    ) -> Option<i64> {
        let selected_us = self.select_correction_us(corrected_times_us, now_us);
        let is_possible = |us| self.is_in_past(us, now_us) && self.is_after_last_agreement(us);
        let is_only_possibility = is_possible(selected_us)
            && self
                .corrections_us
                .values()
                .all(|us| is_close(*us, selected_us) || !is_possible(*us));
        (is_only_possibility || self.count_confirmations(selected_us, corrected_times_us) > 0)
            .then_some(selected_us)
    }

    fn is_in_past(&self, correction_us: i64, now_us: u64) -> bool {
        self.time_us.saturating_add_signed(correction_us) <= now_us.saturating_add(TOLERANCE_US)
    }

    fn is_after_last_agreement(&self, correction_us: i64) -> bool {
        correction_us.saturating_add_unsigned(2 * TOLERANCE_US) >= self.min_correction_us
    }

    fn count_confirmations(&self, correction_us: i64, corrected_times_us: &[u64]) -> usize {
        let time_us = self.time_us.saturating_add_signed(correction_us);
        corrected_times_us.iter().filter(|us| us.abs_diff(time_us) <= 2 * TOLERANCE_US).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_US: i64 = 86_400_000_000;

    #[test]
    fn correction_follows_the_corrected_times_and_then_the_plurality() {
        let convert = |days: &i64| ((100 + days) * DAY_US) as u64;
        let cases: [(_, &[i64], &[i64], _, _); 6] = [
            ("one corrected time outweighs two readings", &[0, 0, 1], &[1], 1, 1),
            ("a tie", &[0, 0, -1, -1], &[-1, -1], 5, -1),
            ("the future is impossible", &[0, 0, -1], &[], -1, -1),
            ("a time before the last agreement is impossible", &[-3, -3, 1], &[], 5, 1),
            ("no corrected time", &[0, 0, -1], &[], 5, 0),
            ("a corrected time that no node had", &[0, 0, -1], &[3], 5, 0),
        ];
        for (case_name, corrections, corrected, now_days, expected_days) in cases {
            let corrections_us =
                (1..).map(NodeId).zip(corrections.iter().map(|days| days * DAY_US));
            let time =
                DisputedTime::new(convert(&0), corrections_us, BTreeMap::new(), convert(&-2));
            let corrected_us = Vec::from_iter(corrected.iter().map(convert));
            let actual_us = time.select_correction_us(&corrected_us, convert(&now_days));
            assert_eq!(actual_us, expected_days * DAY_US, "{case_name}");
        }
    }

    #[test]
    fn readings_merge_only_if_a_node_has_kept_its_epoch() {
        let create_time = |epochs: [u64; 3]| {
            let nodes = [1, 2, 3].map(NodeId).into_iter();
            let times = epochs.map(|epoch| MonotonicTime { epoch, time_us: 0 });
            DisputedTime::new(0, nodes.clone().zip([DAY_US, 0, 0]), nodes.zip(times).collect(), 0)
        };
        for (epochs, expected) in [([0, 0, 0], true), ([1, 1, 0], true), ([1, 1, 1], false)] {
            let (mut time, later) = (create_time([0; 3]), create_time(epochs));
            assert_eq!(time.merge_readings(&later), expected, "epochs={epochs:?}");
            assert_eq!(time, if expected { later } else { create_time([0; 3]) });
        }
    }

    #[test]
    fn supported_correction_is_confirmed_or_the_only_possible_one() {
        let convert = |days: &i64| ((100 + days) * DAY_US) as u64;
        let cases: [(_, &[i64], &[i64], _); 6] = [
            ("a confirmed time", &[0, 0, 1], &[3, 1], Some(1)),
            ("corrected times that no node had", &[0, 0, 1], &[3, 3], None),
            ("no corrected time", &[0, 0, 1], &[], None),
            ("the other time is in the future", &[0, 0, 9], &[], Some(0)),
            ("the other time precedes the last agreement", &[-3, -3, 1], &[], Some(1)),
            ("no time is possible", &[-3, -3, 9], &[], None),
        ];
        for (case_name, corrections, corrected, expected_days) in cases {
            let corrections_us =
                (1..).map(NodeId).zip(corrections.iter().map(|days| days * DAY_US));
            let time =
                DisputedTime::new(convert(&0), corrections_us, BTreeMap::new(), convert(&-2));
            let corrected_us = Vec::from_iter(corrected.iter().map(convert));
            let actual_us = time.find_supported_correction_us(&corrected_us, convert(&5));
            assert_eq!(actual_us, expected_days.map(|days| days * DAY_US), "{case_name}");
        }
    }
}
