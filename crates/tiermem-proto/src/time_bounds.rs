//! The cluster time as an interval.

use std::time::Duration;

/// An interval that contains the correct time while at most two machines have wrong clocks. Both ends
/// are microseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    /// Data may be hidden or deleted if its lifetime has ended by this time.
    pub earliest_us: u64,
    /// A lifetime starts at this time.
    pub latest_us: u64,
}

impl TimeBounds {
    /// Clocks that agree yield no wider interval, unless their samples were delayed.
    pub const MAX_PRECISE_WIDTH: Duration = Duration::from_secs(2);

    /// Whether the interval is at most [`Self::MAX_PRECISE_WIDTH`] wide.
    pub fn is_precise(self) -> bool {
        Duration::from_micros(self.latest_us.saturating_sub(self.earliest_us))
            <= Self::MAX_PRECISE_WIDTH
    }
}

impl From<TimeBounds> for crate::api::TimeBounds {
    fn from(TimeBounds { earliest_us, latest_us }: TimeBounds) -> Self {
        Self { earliest_us, latest_us }
    }
}
