//! The clocks that the map derives from the cluster time, other than the aging clock.
//!
//! Both run at the speed of the cluster time, and equal it in a cluster whose stored times have
//! always been correct. An offset keeps stored times valid without rewriting them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::{AgingTime, TtlTime};

use crate::ClusterMap;

/// The time within which nodes and active clients learn of a step of the request clock.
const PROPAGATION_TIME_US: u64 = 60_000_000;

/// The offsets of the derived clocks from the cluster time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClockOffsets {
    /// `None` in a map of format 3, whose TTLs follow the aging clock.
    ttl_offset_us: Option<i64>,
    request_offset_us: u64,
    /// The cluster time at which `request_offset_us` last rose.
    request_step_time_us: u64,
}

impl ClusterMap {
    /// Converts the cluster time `time_us` to the time on which TTLs start and end.
    pub fn convert_to_ttl_time(&self, time_us: u64) -> TtlTime {
        match self.extension.clock_offsets.ttl_offset_us {
            Some(offset_us) => TtlTime(time_us.saturating_add_signed(offset_us)),
            None => TtlTime::from_format_3(self.clock.convert(time_us)),
        }
    }

    /// Whether TTLs are independent of the aging clock.
    pub fn has_ttl_clock(&self) -> bool {
        self.extension.clock_offsets.ttl_offset_us.is_some()
    }

    /// Converts the cluster time `time_us` to the issue time of a new request ID.
    pub fn convert_to_request_time(&self, time_us: u64) -> u64 {
        time_us.saturating_add(self.extension.clock_offsets.request_offset_us)
    }

    /// The lowest issue time that a client can have used within `window` before `time_us`.
    pub fn compute_request_floor(&self, time_us: u64, window: Duration) -> u64 {
        let start_us = (AgingTime(time_us) - window).0;
        let step_time_us = self.extension.clock_offsets.request_step_time_us;
        match start_us > step_time_us.saturating_add(PROPAGATION_TIME_US) {
            true => self.convert_to_request_time(start_us),
            false => start_us,
        }
    }

    /// The earliest known Unix time at which the cluster existed.
    pub fn get_creation_time_us(&self) -> u64 {
        self.extension.creation_time_us.unwrap_or(u64::MAX).min(self.clock.wall_origin_us)
    }

    /// Applies [`crate::Command::AnchorClocks`].
    pub(crate) fn anchor_clocks(&mut self, time_us: u64) {
        let offset_us = self.clock.convert(time_us).0.checked_signed_diff(time_us);
        self.extension.clock_offsets.ttl_offset_us.get_or_insert(offset_us.unwrap_or(i64::MAX));
        if self.clock.wall_origin_us > time_us {
            self.clock = self.clock.rescale(time_us, self.clock.scale);
        }
    }

    /// Applies [`crate::Command::AdvanceRequestClock`].
    pub(crate) fn advance_request_clock(&mut self, time_us: u64, floor_us: u64) {
        if self.convert_to_request_time(time_us) < floor_us {
            let offsets = &mut self.extension.clock_offsets;
            offsets.request_offset_us = (floor_us - time_us).saturating_add(PROPAGATION_TIME_US);
            offsets.request_step_time_us = time_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{AgingClock, BootId};

    use super::*;
    use crate::{Command, Founder, NodeInfo};

    const DAY_US: u64 = 86_400_000_000;
    const NOW_US: u64 = 20_000 * DAY_US;

    fn create_map() -> ClusterMap {
        let founders = [0, 1, 2, 3, 4].map(|index| {
            let name = format!("node-{index}");
            let (endpoint, peer_address) = (name.clone(), name.clone());
            let info = NodeInfo { name, endpoint, peer_address, zone: String::new() };
            Founder { info, boot: BootId([index; 16]) }
        });
        ClusterMap::create(BootId::default(), &founders, 1, NOW_US, 1.0).unwrap()
    }

    #[test]
    fn ttls_of_format_3_keep_their_remaining_time() {
        let cases = [
            ("default", NOW_US - DAY_US, 1.0),
            ("accelerated", NOW_US - DAY_US, 600.0),
            ("stopped", NOW_US - DAY_US, 0.0),
            ("origin in the future", NOW_US + 90 * DAY_US, 1.0),
        ];
        for (case_name, wall_origin_us, scale) in cases {
            let clock = AgingClock { wall_origin_us, origin: AgingTime(wall_origin_us), scale };
            let mut map = ClusterMap { clock, extension: Default::default(), ..create_map() };
            let start = clock.convert(NOW_US).0;
            for time_us in [NOW_US, NOW_US + 5] {
                map.apply(Command::AnchorClocks { time_us }).unwrap();
            }
            let later_us = NOW_US + DAY_US;
            let actual = (map.convert_to_ttl_time(later_us).0, map.clock.convert(later_us).0);
            let expected = (start + DAY_US, start + scale as u64 * DAY_US);
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }

    #[test]
    fn step_of_request_clock_keeps_the_deduplication_window() {
        let (mut map, window) = (create_map(), Duration::from_micros(DAY_US));
        let floor_us = NOW_US + 40 * DAY_US;
        map.apply(Command::AdvanceRequestClock { time_us: NOW_US, floor_us }).unwrap();
        assert!(map.convert_to_request_time(NOW_US) > floor_us);
        assert_eq!(map.compute_request_floor(NOW_US + DAY_US, window), NOW_US);
        assert!(map.compute_request_floor(NOW_US + 2 * DAY_US, window) > floor_us);
    }
}
