//! Decides when the leader checks that a removed pack has not reappeared.
//!
//! A pack is checked at ages that double, so one that reappears some time after its removal is found
//! within twice that time. The schedule follows from the removal times alone, so a check needs no
//! entry in the log.

use std::ops::RangeInclusive;

const FIRST_CHECK_AGE_US: u64 = 30_000_000;
const CHECK_COUNT: u32 = 12;
/// The age of the last check, about 17 hours. The daily listing of the scrub covers later ages.
pub const LAST_CHECK_AGE_US: u64 = FIRST_CHECK_AGE_US << (CHECK_COUNT - 1);

/// For each age at which a pack is checked: that age, and the removal times that have reached it
/// after `previous_us` and by `now_us`.
pub fn list_due_removal_times(
    previous_us: u64,
    now_us: u64,
) -> impl Iterator<Item = (u64, RangeInclusive<u64>)> {
    (0..CHECK_COUNT).map(move |index| {
        let age_us = FIRST_CHECK_AGE_US << index;
        // A removal is forgotten after its last check, so all older ones still need that check.
        let first_time_us =
            if age_us == LAST_CHECK_AGE_US { 0 } else { previous_us.saturating_sub(age_us) + 1 };
        (age_us, first_time_us..=now_us.saturating_sub(age_us))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removal_is_due_once_at_each_doubling_age() {
        const SECOND_US: u64 = 1_000_000;
        let removal_time_us = 1_000_000 * SECOND_US;
        let is_due = |age_s: &u64| {
            let now_us = removal_time_us + age_s * SECOND_US;
            list_due_removal_times(now_us - SECOND_US, now_us)
                .any(|(_, times_us)| times_us.contains(&removal_time_us))
        };
        let ages_s = Vec::from_iter((1..=LAST_CHECK_AGE_US / SECOND_US).filter(is_due));
        assert_eq!(ages_s, [30, 60, 120, 240, 480, 960, 1920, 3840, 7680, 15_360, 30_720, 61_440]);
    }
}
