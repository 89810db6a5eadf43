//! Remembers what this node has reported during disputes, so that it can correct those times afterwards.
//! There is no I/O here. All values are microseconds, and offsets are as in `estimate`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::MAX_ROUND_AGE;
use super::estimate::TOLERANCE_US;

/// A running node has a round in each such period. A peer can notice a dispute that much earlier.
const MAX_GAP_US: i64 = MAX_ROUND_AGE.as_micros() as i64;
const MAX_PERIOD_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct DisputeHistory {
    /// The monotonic times in which this node has reported an offset, the oldest first.
    periods: VecDeque<(RangeInclusive<i64>, i64)>,
    last_round_time_us: i64,
}

impl DisputeHistory {
    /// Records a round at the monotonic time `now_us`. `disputed_offset_us` is the offset that this node
    /// has reported, if the clocks disagree.
    pub fn record_round(&mut self, now_us: i64, disputed_offset_us: Option<i64>) {
        if !self.is_continuous(now_us) {
            self.periods.clear();
        }
        self.last_round_time_us = now_us;
        let Some(offset_us) = disputed_offset_us else { return };
        let continued = self.periods.pop_back_if(|(times_us, previous_us)| {
            times_us.contains(&now_us) && (offset_us - *previous_us).abs() <= TOLERANCE_US
        });
        let (start_us, offset_us) = continued
            .map_or((now_us - MAX_GAP_US, offset_us), |(times_us, us)| (*times_us.start(), us));
        if self.periods.len() == MAX_PERIOD_COUNT {
            self.periods.pop_front();
        }
        self.periods.push_back((start_us..=now_us + MAX_GAP_US, offset_us));
    }

    /// Returns the monotonic time at which this node has reported `reported_time_us`.
    pub fn find_monotonic_time_us(&self, reported_time_us: i64, now_us: i64) -> Option<i64> {
        let mut periods = self.periods.iter().rev().filter(|_| self.is_continuous(now_us));
        periods.find_map(|(times_us, offset_us)| {
            Some(reported_time_us - offset_us).filter(|time_us| times_us.contains(time_us))
        })
    }

    /// After a jump of the monotonic clock, it no longer measures the age of earlier times.
    fn is_continuous(&self, now_us: i64) -> bool {
        (0..=MAX_GAP_US).contains(&(now_us - self.last_round_time_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: i64 = 1_000_000;
    const OFFSET_US: i64 = 5000 * SECOND_US;

    #[test]
    fn only_times_of_a_dispute_without_a_later_jump_are_found() {
        let mut history = DisputeHistory::default();
        for seconds in 0..300 {
            history.record_round(
                seconds * SECOND_US,
                (100..200).contains(&seconds).then_some(OFFSET_US),
            );
        }
        let find = |seconds, now_seconds| {
            history.find_monotonic_time_us(OFFSET_US + seconds * SECOND_US, now_seconds * SECOND_US)
        };
        assert_eq!(find(150, 300), Some(150 * SECOND_US));
        assert_eq!([find(50, 300), find(250, 300), find(150, 900), find(150, 200)], [None; 4]);
    }
}
