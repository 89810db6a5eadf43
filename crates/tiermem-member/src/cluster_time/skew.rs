//! Reports wrong clocks to the operator.

use super::ClusterClock;
use super::estimate::TOLERANCE_US;
use crate::warnings::{Warning, Warnings};

const SKEW_CODE: &str = "clock_skew";
const UNCONFIRMED_CODE: &str = "cluster_time_unconfirmed";
const UNCONFIRMED_REMEDY: &str =
    "start the nodes that are down, and synchronize all clocks with NTP";
/// A smaller skew may be the error of the estimate.
const MAX_IGNORED_SKEW_US: i64 = 2 * TOLERANCE_US;

pub(super) fn update_warnings(clock: &ClusterClock, warnings: &Warnings) {
    let state = *clock.state.read();
    let Some(estimate) = state.estimate else { return };
    if state.is_undisputed() {
        warnings.clear(UNCONFIRMED_CODE);
    } else {
        let cause = "fewer than three reachable clocks agree, so TTLs may end late";
        warnings.set(Warning::new(UNCONFIRMED_CODE, cause, UNCONFIRMED_REMEDY));
    }
    let Some(offset_us) = estimate.confirmed_offset_us else { return };
    let skew_us = clock.measure_wall_offset_us() - offset_us;
    if skew_us.abs() <= MAX_IGNORED_SKEW_US {
        return warnings.clear(SKEW_CODE);
    }
    let skew_seconds = skew_us.abs() as f64 / 1e6;
    let cause = format!(
        "the clock of this machine is {skew_seconds:.0} s {} the cluster time",
        if skew_us > 0 { "ahead of" } else { "behind" }
    );
    let remedy = "synchronize the clock with NTP; the node uses the cluster time meanwhile";
    warnings.set(Warning::new(SKEW_CODE, cause, remedy));
}
