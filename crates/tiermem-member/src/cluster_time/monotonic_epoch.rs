//! Divides the readings of the monotonic clock into epochs without a detected jump. The difference of
//! two readings is an elapsed time only within one epoch. There is no I/O here.

use tiermem_proto::{BootId, MonotonicTime};

use super::MAX_ROUND_AGE;

/// A running node reads its clocks for a round in each such period.
const MAX_GAP_US: i64 = MAX_ROUND_AGE.as_micros() as i64;

pub(super) struct MonotonicEpoch {
    last_reading: MonotonicTime,
}

impl MonotonicEpoch {
    /// The first epoch is random, so that a restarted node rejects the readings of its earlier boots.
    pub fn new(boot: BootId) -> Self {
        let epoch = u128::from_le_bytes(boot.0) as u64;
        Self { last_reading: MonotonicTime { epoch, time_us: 0 } }
    }

    /// Returns `now_us` with its epoch. A new one starts if the clock may have jumped since the last call.
    pub fn record_reading(&mut self, now_us: i64) -> MonotonicTime {
        let MonotonicTime { epoch, time_us } = self.last_reading;
        let has_jumped = !(0..=MAX_GAP_US).contains(&(now_us - time_us));
        self.last_reading =
            MonotonicTime { epoch: epoch.wrapping_add(has_jumped.into()), time_us: now_us };
        self.last_reading
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jump_or_restart_starts_a_new_epoch() {
        let mut clock = MonotonicEpoch::new(BootId([1; 16]));
        let epochs = [10, 20, 900, 901, 200].map(|s| clock.record_reading(s * 1_000_000).epoch);
        assert_eq!(epochs.map(|epoch| epoch - epochs[0]), [0, 0, 1, 1, 2]);
        let restarted_epoch = MonotonicEpoch::new(BootId([2; 16])).record_reading(0).epoch;
        assert!(!epochs.contains(&restarted_epoch));
    }
}
