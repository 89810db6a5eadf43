//! The aging clock, which only placement uses, and the clock on which TTLs start and end.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Defines the type of the times on one clock, so that mixing two clocks is a compile error.
macro_rules! define_time {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub u64);

        impl $name {
            /// Later than every other time.
            pub const NEVER: Self = Self(u64::MAX);

            /// The time since `earlier`, or zero.
            pub fn duration_since(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }

        impl std::ops::Add<Duration> for $name {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(to_microseconds(duration)))
            }
        }

        impl std::ops::Sub<Duration> for $name {
            type Output = Self;

            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(to_microseconds(duration)))
            }
        }
    };
}

define_time! {
    /// Microseconds on the aging clock, which equals Unix time while `time_scale` has always been 1.
    AgingTime
}

define_time! {
    /// Microseconds on the TTL clock, which has a constant offset from the cluster time.
    TtlTime
}

impl TtlTime {
    /// Converts the time of a command of format 3, whose TTLs followed the aging clock.
    pub fn from_format_3(time: AgingTime) -> Self {
        Self(time.0)
    }
}

fn to_microseconds(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

/// Maps wall-clock time to aging time. The control group replicates it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgingClock {
    /// The Unix time in microseconds at which `scale` took effect.
    pub wall_origin_us: u64,
    /// The aging time at `wall_origin_us`.
    pub origin: AgingTime,
    /// Aging seconds for each wall-clock second.
    pub scale: f64,
}

impl AgingClock {
    /// Converts the Unix time `wall_time_us`.
    pub fn convert(&self, wall_time_us: u64) -> AgingTime {
        let elapsed_us = wall_time_us.saturating_sub(self.wall_origin_us) as f64 * self.scale;
        AgingTime(self.origin.0.saturating_add(elapsed_us as u64))
    }

    /// The clock that continues this one at `wall_time_us` with another `scale`.
    pub fn rescale(&self, wall_time_us: u64, scale: f64) -> Self {
        Self { wall_origin_us: wall_time_us, origin: self.convert(wall_time_us), scale }
    }
}
