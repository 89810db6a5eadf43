//! The recent promotions of a group to DRAM. They are replicated, so that a new leader continues
//! with the move budget of its predecessor.

use serde::{Deserialize, Serialize};
use tiermem_proto::AgingTime;

/// Times are stored in ticks of 15 minutes, so that each takes one byte.
const TICK_US: u64 = 900_000_000;
/// An entry counts up to this age, which is a day or up to one tick more.
const MAX_AGE_TICKS: u64 = 96;
/// More entries than any budget allows.
const MAX_ENTRY_COUNT: usize = 16;

/// The times at which a touch promoted a group to DRAM, in the day before the latest such time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DramEntries {
    latest_tick: u64,
    /// The ticks from each entry to `latest_tick`, newest first.
    ages: Vec<u8>,
}

impl DramEntries {
    /// Counts the entries in the day before `now`.
    pub fn count_recent(&self, now: AgingTime) -> u32 {
        self.list_recent_ages(now.0 / TICK_US).count() as u32
    }

    /// Adds an entry. A `time` before the latest entry counts as the time of that entry.
    pub fn record_entry(&mut self, time: AgingTime) {
        let latest_tick = self.latest_tick.max(time.0 / TICK_US);
        let ages = std::iter::once(0).chain(self.list_recent_ages(latest_tick));
        *self = Self { latest_tick, ages: ages.take(MAX_ENTRY_COUNT).collect() };
    }

    fn list_recent_ages(&self, tick: u64) -> impl Iterator<Item = u8> {
        let elapsed_ticks = tick.saturating_sub(self.latest_tick);
        let ages = self.ages.iter().map(move |age| u64::from(*age) + elapsed_ticks);
        ages.take_while(|age| *age <= MAX_AGE_TICKS).map(|age| age as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_count_for_at_least_a_day() {
        let convert_minutes = |minutes: u64| AgingTime(minutes * 60_000_000);
        let mut entries = DramEntries::default();
        for minutes in [14, 600, 30] {
            entries.record_entry(convert_minutes(minutes));
        }
        for (minutes, expected_count) in [(0, 3), (1454, 3), (1455, 2), (2054, 2), (2055, 0)] {
            let count = entries.count_recent(convert_minutes(minutes));
            assert_eq!(count, expected_count, "minutes={minutes}");
        }
    }
}
