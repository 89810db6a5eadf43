//! Derives the cluster time from one round of clock samples. There is no I/O here.
//!
//! Every value is an offset in microseconds: a Unix time less the monotonic clock of this node. An
//! offset stays valid while time passes, whatever happens to any wall clock.

use tiermem_consensus::quorum::MAX_MISSING_VOTERS;

/// Any set of this many clocks includes a correct one.
pub(super) const QUORUM_SIZE: usize = MAX_MISSING_VOTERS + 1;
/// Clocks that differ by at most this much agree.
pub(super) const TOLERANCE_US: i64 = 1_000_000;

/// The answer of one node. It read its clocks at an unknown time between the call and the answer,
/// so each true offset is up to `round_trip_us` above the one here.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub wall_offset_us: i64,
    /// The cluster time of the node, if it is confirmed.
    pub confirmed_offset_us: Option<i64>,
    pub round_trip_us: i64,
}

impl Sample {
    /// The offset that both clocks of the node have reached, if its time is confirmed.
    pub fn compute_min_offset_us(&self) -> Option<i64> {
        Some(self.wall_offset_us.min(self.confirmed_offset_us?))
    }

    /// The offset that neither clock of the node has passed.
    pub fn compute_max_offset_us(&self) -> i64 {
        self.wall_offset_us.max(self.get_best_offset_us()) + self.round_trip_us
    }

    /// The offset of the confirmed time of the node, or without one that of its wall clock.
    pub fn get_best_offset_us(&self) -> i64 {
        self.confirmed_offset_us.unwrap_or(self.wall_offset_us)
    }

    /// Whether `clock_offset_us`, which stems from this sample, is within `TOLERANCE_US` of `offset_us`.
    pub fn matches_offset(&self, clock_offset_us: i64, offset_us: i64) -> bool {
        (-TOLERANCE_US..=self.round_trip_us + TOLERANCE_US).contains(&(offset_us - clock_offset_us))
    }
}

/// What a node knows about the cluster time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Estimate {
    /// It is within `TOLERANCE_US` of a correct clock.
    Confirmed { offset_us: i64 },
    /// The reachable clocks disagree, and are too few to tell which of them are wrong.
    Provisional { min_offset_us: i64, median_offset_us: i64, max_offset_us: i64 },
}

impl Estimate {
    pub fn get_offset_us(self) -> i64 {
        let (Self::Confirmed { offset_us } | Self::Provisional { median_offset_us: offset_us, .. }) =
            self;
        offset_us
    }

    pub fn get_min_offset_us(self) -> i64 {
        let (Self::Confirmed { offset_us } | Self::Provisional { min_offset_us: offset_us, .. }) =
            self;
        offset_us
    }

    pub fn get_max_offset_us(self) -> i64 {
        let (Self::Confirmed { offset_us } | Self::Provisional { max_offset_us: offset_us, .. }) =
            self;
        offset_us
    }

    pub fn get_confirmed_offset_us(self) -> Option<i64> {
        matches!(self, Self::Confirmed { .. }).then(|| self.get_offset_us())
    }
}

/// Returns the highest offset that `count` clocks have reached, and the lowest that `count` clocks
/// have not passed. `count` must be a majority of `samples`, so that the two are in order.
pub(super) fn compute_bounds(samples: &[Sample], count: usize) -> (i64, i64) {
    let (mut lower, mut upper): (Vec<_>, Vec<_>) = (samples.iter())
        .map(|sample| (sample.wall_offset_us, sample.wall_offset_us + sample.round_trip_us))
        .unzip();
    lower.sort_unstable();
    upper.sort_unstable();
    (lower[samples.len() - count], upper[count - 1])
}

/// Returns the estimate that follows `previous`. The first of `samples` is that of this node.
///
/// A confirmed time moves only as far as the wall clocks of a quorum prove it wrong. Five samples
/// thus yield their median, and three or four leave a correct time unchanged. The confirmed time of
/// a peer is subject to the same bounds, so nodes cannot keep an error alive among themselves.
pub(super) fn update_estimate(
    previous: Option<Estimate>,
    samples: &[Sample],
    quorum_size: usize,
) -> Option<Estimate> {
    if samples.len() < quorum_size {
        return previous;
    }
    let majority = samples.len() / 2 + 1;
    let (min_offset_us, max_offset_us) = compute_bounds(samples, quorum_size.max(majority));
    let (min_median_us, max_median_us) = compute_bounds(samples, majority);
    // The local clock has no round trip, so it is the most precise value within the bounds.
    let median_offset_us = samples[0].wall_offset_us.clamp(min_median_us, max_median_us);
    let precise_samples = samples.iter().filter(|sample| sample.round_trip_us <= TOLERANCE_US);
    let mut peer_offsets_us: Vec<_> =
        precise_samples.filter_map(|sample| sample.confirmed_offset_us).collect();
    peer_offsets_us.sort_unstable();
    // The monotonic clocks of two peers may have jumped, so a time that is ahead of the local wall clock
    // needs a quorum.
    let can_adopt = |offset_us: &i64| {
        let has_reached =
            |sample: &Sample| sample.compute_max_offset_us() + TOLERANCE_US >= *offset_us;
        has_reached(&samples[0])
            || samples.iter().copied().filter(has_reached).count() >= quorum_size
    };
    peer_offsets_us.truncate(peer_offsets_us.len() / 2 + 1);
    let confirmed_offset_us = (previous.and_then(Estimate::get_confirmed_offset_us))
        .or((max_offset_us - min_offset_us <= TOLERANCE_US).then_some(median_offset_us))
        .or(peer_offsets_us.into_iter().rfind(can_adopt));
    Some(match confirmed_offset_us {
        Some(offset_us) => {
            Estimate::Confirmed { offset_us: offset_us.clamp(min_offset_us, max_offset_us) }
        }
        None => Estimate::Provisional { min_offset_us, median_offset_us, max_offset_us },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_US: i64 = 86_400_000_000;
    const CORRECT: Option<Estimate> = Some(Estimate::Confirmed { offset_us: 0 });

    fn create_samples(offsets_days: &[i64]) -> Vec<Sample> {
        let create_sample = |days: &i64| Sample {
            wall_offset_us: days * DAY_US,
            confirmed_offset_us: None,
            round_trip_us: 0,
        };
        offsets_days.iter().map(create_sample).collect()
    }

    #[test]
    fn update_estimate_returns_expected_estimate() {
        let wrong = Some(Estimate::Confirmed { offset_us: 9 * DAY_US });
        let provisional = Some(Estimate::Provisional {
            min_offset_us: 0,
            median_offset_us: 0,
            max_offset_us: 9 * DAY_US,
        });
        let cases: [(_, _, &[i64], _); 8] = [
            ("no quorum", None, &[0, 0], None),
            ("three agree", None, &[0, 0, 0], CORRECT),
            ("three of four agree", None, &[9, 0, 0, 0], CORRECT),
            ("two of five are ahead", None, &[9, 9, 0, 0, 0], CORRECT),
            ("three disagree", None, &[9, 0, 0], provisional),
            ("the others return", provisional, &[9, 0, 0, 0, -9], CORRECT),
            ("two are wrong and two are down", CORRECT, &[9, 9, 0], CORRECT),
            ("all clocks were corrected", wrong, &[0, 0, 0], CORRECT),
        ];
        for (case_name, previous, offsets_days, expected) in cases {
            let actual = update_estimate(previous, &create_samples(offsets_days), QUORUM_SIZE);
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }

    #[test]
    fn restarted_node_adopts_confirmed_time_within_the_bounds() {
        for peer_offset_us in [0, -DAY_US] {
            let mut samples = create_samples(&[9, 9, 0, 0]);
            samples[1].confirmed_offset_us = Some(peer_offset_us);
            assert_eq!(update_estimate(None, &samples, QUORUM_SIZE), CORRECT);
        }
    }

    #[test]
    fn pause_during_a_round_does_not_move_the_time() {
        let mut samples = create_samples(&[0, -1, -1, -1, -1]);
        samples[1..].iter_mut().for_each(|sample| sample.round_trip_us = DAY_US);
        assert_eq!(update_estimate(CORRECT, &samples, QUORUM_SIZE), CORRECT);
    }

    #[test]
    fn two_wrong_clocks_never_confirm_a_wrong_time() {
        for sample_count in 3..=8 {
            for combination in 0..25 * sample_count {
                let mut offsets_days = vec![combination % 5 - 2, combination / 5 % 5 - 2];
                offsets_days.resize(sample_count as usize, 0);
                offsets_days.rotate_right(combination as usize / 25);
                let samples = create_samples(&offsets_days);
                assert_eq!(update_estimate(CORRECT, &samples, QUORUM_SIZE), CORRECT);
                let first = update_estimate(None, &samples, QUORUM_SIZE).unwrap();
                assert_eq!(first.get_confirmed_offset_us().unwrap_or(0), 0, "{offsets_days:?}");
                assert!(first.get_min_offset_us() <= 0, "{offsets_days:?}");
                assert!(first.get_max_offset_us() >= 0, "{offsets_days:?}");
            }
        }
    }
}
