//! Derives the cluster time from one round of clock samples. There is no I/O here.
//!
//! Every value is an offset in microseconds: a Unix time less the monotonic clock of this node. An
//! offset stays valid while time passes, whatever happens to any wall clock.

use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_proto::NodeId;

/// Any set of this many machines includes one whose clocks are correct.
pub(super) const QUORUM_SIZE: usize = MAX_MISSING_VOTERS + 1;
/// Clocks that differ by at most this much agree.
pub(super) const TOLERANCE_US: i64 = 1_000_000;

/// The answer of one node. It read its clocks at an unknown time between the call and the answer,
/// so each true offset is up to `round_trip_us` above the one here.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub node: NodeId,
    pub wall_offset_us: i64,
    /// The confirmed time of the node, which advances with its monotonic clock.
    pub confirmed_offset_us: Option<i64>,
    /// The epoch of the monotonic clock of the node, and the offset of that clock.
    pub monotonic_offset_us: Option<(u64, i64)>,
    /// A Unix time, not an offset, that the node knows to have passed.
    pub last_undisputed_time_us: u64,
    pub round_trip_us: i64,
}

impl Sample {
    /// The time that the node takes for correct.
    pub fn get_offset_us(&self) -> i64 {
        self.confirmed_offset_us.unwrap_or(self.wall_offset_us)
    }
}

/// An interval of offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct OffsetRange {
    pub min_us: i64,
    pub max_us: i64,
}

impl OffsetRange {
    /// Returns the range from the `rank`-th highest first value of `pairs` to their `rank`-th lowest
    /// second value.
    fn select(pairs: impl Iterator<Item = (i64, i64)>, rank: usize) -> Self {
        let (mut first, mut second): (Vec<_>, Vec<_>) = pairs.unzip();
        first.sort_unstable();
        second.sort_unstable();
        Self { min_us: first[first.len() - rank], max_us: second[rank - 1] }
    }

    pub fn clamp_offset(self, offset_us: i64) -> i64 {
        offset_us.clamp(self.min_us, self.max_us)
    }

    fn exceeds_tolerance(&self) -> bool {
        self.max_us - self.min_us > TOLERANCE_US
    }
}

/// What one round of samples shows about the cluster time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Estimate {
    /// Contains the correct offset.
    pub bounds: OffsetRange,
    /// The part of `bounds` that round trips do not explain, if it is wider than `TOLERANCE_US`. The
    /// sampled clocks then disagree, and are too few to tell which of them are wrong.
    pub dispute: Option<OffsetRange>,
    /// The confirmed time of this node. It exists once `bounds` have been narrow, and then moves only as
    /// far as later `bounds` prove it wrong. It is thus correct unless the local monotonic clock is not.
    pub confirmed_offset_us: Option<i64>,
    /// The offset that is correct if most of the sampled machines are.
    pub median_offset_us: i64,
}

impl Estimate {
    /// Evaluates at least `quorum_size` `samples`, of which the first is that of this node.
    /// `previous_offset_us` is the `confirmed_offset_us` of the previous estimate.
    pub fn compute(
        previous_offset_us: Option<i64>,
        samples: &[Sample],
        quorum_size: usize,
    ) -> Self {
        let majority = samples.len() / 2 + 1;
        let rank = quorum_size.max(majority);
        let get_node_offset = Sample::get_offset_us;
        let (wall_bounds, wall_dispute) = compute_ranges(samples, rank, |s| s.wall_offset_us);
        let (node_bounds, node_dispute) = compute_ranges(samples, rank, get_node_offset);
        // Both ranges contain the correct time. The confirmed times narrow the range while only wall
        // clocks are wrong. The wall clocks take precedence, so that an error of all nodes can end.
        let bounds = OffsetRange {
            min_us: wall_bounds.clamp_offset(node_bounds.min_us),
            max_us: wall_bounds.clamp_offset(node_bounds.max_us),
        };
        let dispute = Some(OffsetRange {
            min_us: wall_dispute.min_us.max(node_dispute.min_us),
            max_us: wall_dispute.max_us.min(node_dispute.max_us),
        })
        .filter(OffsetRange::exceeds_tolerance);
        // The local clock has no round trip, so it is the most precise value within a range.
        let local_offset_us = samples[0].wall_offset_us;
        let confirmed_offset_us = previous_offset_us
            .or((!bounds.exceeds_tolerance()).then_some(local_offset_us))
            .map(|offset_us| bounds.clamp_offset(offset_us));
        let median_offset_us = match confirmed_offset_us {
            Some(offset_us) if dispute.is_none() => offset_us,
            Some(offset_us) => {
                let peer_offsets_us = samples[1..].iter().filter_map(|s| s.confirmed_offset_us);
                let mut offsets_us = Vec::from_iter(peer_offsets_us.chain([offset_us]));
                offsets_us.sort_unstable();
                offsets_us[offsets_us.len() / 2]
            }
            None => {
                compute_ranges(samples, majority, get_node_offset).0.clamp_offset(local_offset_us)
            }
        };
        let median_offset_us = bounds.clamp_offset(median_offset_us);
        Self { bounds, dispute, confirmed_offset_us, median_offset_us }
    }
}

/// Returns the offset that at least two of `samples` have, and that more of them have than any other.
pub(super) fn find_agreed_offset_us(samples: &[Sample]) -> Option<i64> {
    let get_offset = Sample::get_offset_us;
    let is_below = |left: &Sample, right: &Sample| {
        get_offset(left) + left.round_trip_us + TOLERANCE_US < get_offset(right)
    };
    let is_close = |left: &Sample, right: &Sample| !is_below(left, right) && !is_below(right, left);
    let count_votes =
        |sample: &Sample| samples.iter().filter(|other| is_close(sample, other)).count();
    let max_count = samples.iter().map(count_votes).max().filter(|count| *count >= 2)?;
    let mut winners = samples.iter().filter(|sample| count_votes(sample) == max_count);
    let most_precise = winners.clone().min_by_key(|sample| sample.round_trip_us)?;
    winners.all(|sample| is_close(sample, most_precise)).then(|| get_offset(most_precise))
}

/// Returns the range from the `rank`-th highest to the `rank`-th lowest offset twice: as wide and as
/// narrow as the round trips allow. `rank` must be a majority of `samples`, so that the ends of the
/// first range are in order. Those of the second need not be.
fn compute_ranges(
    samples: &[Sample],
    rank: usize,
    get_offset: impl Fn(&Sample) -> i64,
) -> (OffsetRange, OffsetRange) {
    let pairs = samples.iter().map(|s| (get_offset(s), get_offset(s) + s.round_trip_us));
    let swapped_pairs = pairs.clone().map(|(min_us, max_us)| (max_us, min_us));
    (OffsetRange::select(pairs, rank), OffsetRange::select(swapped_pairs, rank))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_US: i64 = 86_400_000_000;

    /// The errors of the wall clock and of the confirmed time of a node, in days.
    type ClockErrors = (i64, Option<i64>);
    const CORRECT: ClockErrors = (0, Some(0));
    const RESTARTED: ClockErrors = (0, None);
    const JUMPED: ClockErrors = (9, Some(9));
    const PAUSED: ClockErrors = (-9, Some(-9));

    fn create_samples(errors: &[ClockErrors]) -> Vec<Sample> {
        let create_sample = |(wall_days, confirmed_days): &ClockErrors| Sample {
            node: NodeId(1),
            wall_offset_us: wall_days * DAY_US,
            confirmed_offset_us: confirmed_days.map(|days| days * DAY_US),
            monotonic_offset_us: None,
            last_undisputed_time_us: 0,
            round_trip_us: 0,
        };
        errors.iter().map(create_sample).collect()
    }

    fn compute_estimate(samples: &[Sample]) -> Estimate {
        Estimate::compute(samples[0].confirmed_offset_us, samples, QUORUM_SIZE)
    }

    #[test]
    fn estimate_has_expected_bounds_and_confirmed_time() {
        let cases: [(_, &[ClockErrors], _, _); 11] = [
            ("three agree", &[RESTARTED; 3], (0, 0), Some(0)),
            ("three of four agree", &[(9, None), RESTARTED, RESTARTED, RESTARTED], (0, 0), Some(0)),
            ("two of five jump", &[JUMPED, JUMPED, CORRECT, CORRECT, CORRECT], (0, 0), Some(0)),
            ("three disagree", &[(9, None), RESTARTED, RESTARTED], (0, 9), None),
            ("two wrong wall clocks", &[(9, Some(0)), (9, Some(0)), CORRECT], (0, 0), Some(0)),
            ("all clocks were corrected", &[(0, Some(9)); 3], (0, 0), Some(0)),
            ("two of three jump", &[CORRECT, JUMPED, JUMPED], (0, 9), Some(0)),
            ("two of four pause", &[PAUSED, PAUSED, CORRECT, CORRECT], (-9, 0), Some(-9)),
            ("restart beside three", &[(9, None), (9, Some(0)), CORRECT, CORRECT], (0, 0), Some(0)),
            ("restart beside two jumps", &[RESTARTED, JUMPED, JUMPED, CORRECT], (0, 9), None),
            ("restart beside two pauses", &[RESTARTED, PAUSED, PAUSED, CORRECT], (-9, 0), None),
        ];
        for (case_name, errors, (min_days, max_days), confirmed_days) in cases {
            let estimate = compute_estimate(&create_samples(errors));
            let bounds = OffsetRange { min_us: min_days * DAY_US, max_us: max_days * DAY_US };
            let expected = (bounds, confirmed_days.map(|days| days * DAY_US));
            assert_eq!((estimate.bounds, estimate.confirmed_offset_us), expected, "{case_name}");
            assert_eq!(estimate.dispute.is_some(), min_days != max_days, "{case_name}");
        }
    }

    #[test]
    fn agreed_offset_is_that_of_a_plurality() {
        let cases: [(_, &[ClockErrors], _); 7] = [
            ("the local clocks jump", &[JUMPED, CORRECT, CORRECT], Some(0)),
            ("a jump beside a restart", &[CORRECT, JUMPED, RESTARTED], Some(0)),
            ("a restart with a wrong clock", &[(-9, None), CORRECT, CORRECT], Some(0)),
            ("two of four differ", &[JUMPED, PAUSED, CORRECT, CORRECT], Some(0)),
            ("two of four jump", &[JUMPED, JUMPED, CORRECT, CORRECT], None),
            ("all differ", &[CORRECT, JUMPED, PAUSED], None),
            ("no peer", &[CORRECT], None),
        ];
        for (case_name, errors, expected) in cases {
            assert_eq!(find_agreed_offset_us(&create_samples(errors)), expected, "{case_name}");
        }
    }

    #[test]
    fn pause_during_a_round_does_not_move_the_time() {
        let mut samples = create_samples(&[CORRECT, PAUSED, PAUSED, PAUSED, PAUSED]);
        samples[1..].iter_mut().for_each(|sample| sample.round_trip_us = 9 * DAY_US);
        let estimate = compute_estimate(&samples);
        assert_eq!((estimate.confirmed_offset_us, estimate.dispute), (Some(0), None));
    }

    #[test]
    fn bounds_contain_the_correct_time_while_two_machines_are_wrong() {
        let confirmed_errors = || (-2..=2).map(Some).chain([None]);
        let errors = Vec::from_iter(
            (-2..=2).flat_map(|wall_days| confirmed_errors().map(move |days| (wall_days, days))),
        );
        let pairs = errors.iter().flat_map(|first| errors.iter().map(|second| [*first, *second]));
        for (pair, correct) in pairs.flat_map(|pair| [(pair, CORRECT), (pair, RESTARTED)]) {
            for (sample_count, rotation) in (3..=8).flat_map(|count| [(count, 0), (count, 1)]) {
                let mut errors = pair.to_vec();
                errors.resize(sample_count, correct);
                errors.rotate_right(rotation);
                let Estimate { bounds, confirmed_offset_us, .. } =
                    compute_estimate(&create_samples(&errors));
                assert!((bounds.min_us..=bounds.max_us).contains(&0), "{errors:?}");
                assert!(sample_count < 5 || bounds.min_us == bounds.max_us, "{errors:?}");
                if errors[0].1.unwrap_or(0) == 0 {
                    assert_eq!(confirmed_offset_us.unwrap_or(0), 0, "{errors:?}");
                }
            }
        }
    }
}
