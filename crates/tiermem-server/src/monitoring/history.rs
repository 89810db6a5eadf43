//! The recent samples of one node at several resolutions, in constant memory. There is no I/O here.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::sample::{Counters, Gauges, NodeHealth, Sample};
use super::slow_requests::SlowRequest;
use super::usage::UsageReport;

pub(super) const SAMPLE_INTERVAL_SECONDS: u64 = 5;
const FORMAT_VERSION: u32 = 1;
pub(super) const POINT_COUNT: u64 = 120;
/// The name of each time range, and the seconds between its points.
pub(super) const RANGES: [(&str, u64); 4] =
    [("10m", SAMPLE_INTERVAL_SECONDS), ("2h", 60), ("24h", 720), ("7d", 5040)];

/// One interval of one node, or the sum over several nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Point {
    pub node_count: u64,
    /// The members of the cluster in the interval; absent in a point from before cluster version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member_count: Option<u64>,
    /// The time that `counters` covers, summed over the nodes.
    pub node_seconds: u64,
    /// From the last sample in the interval.
    pub gauges: Gauges,
    pub counters: Counters,
}

/// Points by the Unix time in seconds at which their interval ends.
pub(super) type Series = BTreeMap<u64, Point>;

/// The answer of a node to the node that serves a dashboard.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct NodeReport {
    pub name: String,
    pub cluster_id: String,
    /// From a sample at the time of the request. A node of format 4 may have none.
    pub latest: Option<(NodeHealth, Gauges)>,
    /// The `NodeStatus` of that sample, in its Protobuf encoding.
    pub status: Vec<u8>,
    pub points: Series,
    /// A node of format 5 reports neither of these.
    #[serde(default)]
    pub usage: UsageReport,
    #[serde(default)]
    pub slow_requests: Vec<SlowRequest>,
}

#[derive(Default)]
pub(super) struct History {
    /// Indexed like `RANGES`.
    series: [Series; RANGES.len()],
    /// The time and the counters of the latest sample.
    totals: Option<(u64, Counters)>,
}

impl Point {
    /// Adds the same interval of other nodes.
    pub fn add(&mut self, other: Self) {
        self.node_count += other.node_count;
        self.member_count = self.member_count.max(other.member_count);
        self.node_seconds += other.node_seconds;
        self.gauges.add(&other.gauges);
        self.counters.combine(other.counters, u64::saturating_add);
    }
}

/// Keeps the `POINT_COUNT` intervals of `step_seconds` up to the one that contains `time`. Later
/// ones exist only after the clock has been set back.
pub(super) fn trim_series(series: &mut Series, time: u64, step_seconds: u64) {
    let end_time = time.next_multiple_of(step_seconds);
    series.retain(|time, _| *time <= end_time && time + POINT_COUNT * step_seconds > end_time);
}

impl History {
    /// The format version and the points, as JSON.
    pub fn encode(&self) -> String {
        serde_json::to_string(&(FORMAT_VERSION, &self.series)).expect("all keys are integers")
    }

    /// Restores the result of [`Self::encode`]. Any other `text` yields an empty history.
    pub fn decode(text: &str) -> Self {
        match serde_json::from_str(text) {
            Ok((FORMAT_VERSION, series)) => Self { series, ..Self::default() },
            _ => Self::default(),
        }
    }

    /// Adds the `sample` that was taken at the Unix `time` in seconds.
    pub fn record(&mut self, time: u64, sample: &Sample, member_count: Option<u64>) {
        let previous = self.totals.replace((time, sample.counters.clone()));
        let (previous_time, totals) = previous.unwrap_or((time, Counters::default()));
        let mut increase = sample.counters.clone();
        // A counter that has decreased belongs to a new boot, and has started at 0.
        increase.combine(totals, |new, old| new.checked_sub(old).unwrap_or(new));
        for (series, (_, step_seconds)) in self.series.iter_mut().zip(RANGES) {
            let point = series.entry(time.next_multiple_of(step_seconds)).or_default();
            point.node_count = 1;
            point.member_count = point.member_count.max(member_count);
            point.node_seconds += time.saturating_sub(previous_time).max(SAMPLE_INTERVAL_SECONDS);
            point.gauges = sample.gauges.clone();
            point.counters.combine(increase.clone(), u64::saturating_add);
            trim_series(series, time, step_seconds);
        }
    }

    /// Copies the points of `RANGES[range_index]` that end at or after `start_time`.
    pub fn build_report(&self, range_index: usize, start_time: u64) -> NodeReport {
        let points = self.series[range_index].range(start_time..);
        let points = points.map(|(time, point)| (*time, point.clone())).collect();
        NodeReport { points, ..NodeReport::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_total(history: &mut History, time: u64, total: u64) {
        let mut sample = Sample::default();
        (sample.counters.success_count, sample.gauges.group_count) = (total, total);
        history.record(time, &sample, None);
    }

    #[test]
    fn coarse_points_sum_increases_across_a_restart_and_keep_the_last_gauges() {
        let mut history = History::default();
        for (time, total) in [(50, 10), (55, 30), (60, 4), (65, 5)] {
            record_total(&mut history, time, total);
        }
        let points = history.build_report(1, 0).points.into_iter().map(|(time, point)| {
            (time, point.node_seconds, point.counters.success_count, point.gauges.group_count)
        });
        assert_eq!(points.collect::<Vec<_>>(), [(60, 15, 34, 4), (120, 5, 1, 5)]);
        assert_eq!(history.build_report(0, 60).points.len(), 2);
    }

    #[test]
    fn stored_points_continue_in_a_new_process() {
        let mut history = History::default();
        record_total(&mut history, 50, 10);
        let text = history.encode();
        let mut history = History::decode(&text);
        record_total(&mut history, 60, 20);
        assert_eq!(history.series[1][&60].counters.success_count, 30);
        assert!(History::decode(&text[..text.len() / 2]).series[1].is_empty());
    }

    #[test]
    fn size_is_bounded_and_points_after_the_clock_are_dropped() {
        let mut history = History::default();
        (1..5000).for_each(|index| record_total(&mut history, index * 5, index));
        assert_eq!(history.series.each_ref().map(Series::len), [120, 120, 35, 5]);
        record_total(&mut history, 100, 5000);
        assert_eq!(history.series[0].keys().collect::<Vec<_>>(), [&100]);
    }
}
