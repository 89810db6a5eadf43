//! The access patterns, and the configuration of the servers. All durations are aging time.

use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use tiermem_config::{Config, KindTargets, PolicyConfig};

use crate::aging::DAY;

pub const MINUTE: Duration = Duration::from_secs(60);
const POLICY: PolicyConfig = PolicyConfig {
    hot_window: MINUTE.saturating_mul(2),
    upload_delay: MINUTE.saturating_mul(3),
    recall_window: MINUTE.saturating_mul(5),
    warm_copy_count: 1,
    time_scale: 0.0,
    targets: KindTargets { state: None, vector: None, blob: None, trace: None },
};
/// The periods, as multiples of a threshold.
const PERIOD_FACTORS: [f64; 6] = [0.5, 0.8, 1.0, 1.25, 1.6, 2.5];
const BACKFILL_INTERVAL: Duration = MINUTE.saturating_mul(20);
const BACKFILL_ACCESS_PERIOD: Duration = MINUTE.saturating_mul(180);

/// What a group is there to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is read at a nearly fixed period around a threshold.
    Periodic,
    /// It is read and written at Poisson times, with a mean period around a threshold.
    Random,
    /// It is always hot, so scans must leave it in DRAM.
    Steady,
    /// It is idle and then hot, so it must leave the archive.
    Heating,
    /// It is hot and then idle, so it must reach the archive.
    Cooling,
    /// It is imported during the run, and then scanned and rarely read. These groups outgrow the
    /// NVMe tier in the second day.
    Backfill,
}

#[derive(Clone, Debug)]
pub struct Pattern {
    pub role: Role,
    pub period: Duration,
    /// The times at which the group is accessed.
    pub active_times: Range<Duration>,
}

/// DRAM holds about 70 groups, and NVMe about 100 backfilled ones.
pub fn adjust_config(config: &mut Config) {
    config.policy = POLICY;
    config.dram.capacity = ByteSize::mib(1);
    config.nvme.capacity = ByteSize::mib(16);
}

pub fn create_patterns(duration: Duration) -> Vec<Pattern> {
    let mut patterns = Vec::new();
    let mut add_pattern =
        |role, period, active_times| patterns.push(Pattern { role, period, active_times });
    // Two hours is the period of the DRAM move budget, and a day the NVMe residency.
    for threshold in [POLICY.hot_window, POLICY.upload_delay, POLICY.recall_window, DAY / 12, DAY] {
        for period in PERIOD_FACTORS.map(|factor| threshold.mul_f64(factor)) {
            add_pattern(Role::Periodic, period, Duration::ZERO..duration);
            add_pattern(Role::Random, period, Duration::ZERO..duration);
        }
    }
    let hot_period = POLICY.hot_window / 2;
    for index in 0..5 {
        add_pattern(Role::Steady, hot_period, Duration::ZERO..duration);
        add_pattern(Role::Heating, hot_period, duration * (4 + index) / 10..duration);
        add_pattern(Role::Cooling, hot_period, Duration::ZERO..duration * index / 30);
    }
    for time in (0..).map(|index| BACKFILL_INTERVAL * index).take_while(|time| *time < duration) {
        add_pattern(Role::Backfill, BACKFILL_ACCESS_PERIOD, time..duration);
    }
    patterns
}
