//! Reduces the recent latencies of one signal to one score.
//!
//! The score is high only if the latency is high in several windows, and with most peers. A single
//! stall of this node fails the first condition, and one slow peer fails the second. A window counts
//! with its mean, because packet loss delays few operations and leaves the median unchanged.

use std::collections::BTreeMap;
use std::time::Duration;

use tiermem_proto::NodeId;

use super::SLOWNESS_WINDOW;

pub(super) const WINDOW_COUNT: usize = 10;
/// The score is a latency that this many of the windows reach.
const RECURRENCE_COUNT: usize = 4;

#[derive(Clone, Copy, Default)]
struct Window {
    total: Duration,
    sample_count: u32,
    /// The duration so far of an operation that was running at the end of the window.
    running_duration: Option<Duration>,
    /// An operation has ended that took longer than a window, and overlaps no earlier such operation.
    ends_stall: bool,
}

impl Window {
    fn compute_mean(&self, includes_running: bool) -> Option<Duration> {
        let running = self.running_duration.filter(|_| includes_running);
        let total = self.total.saturating_add(running.unwrap_or_default());
        total.checked_div(self.sample_count + u32::from(running.is_some()))
    }
}

/// The windows of each peer, the open one first. Local operations have no peer.
#[derive(Default)]
pub(super) struct LatencyHistory(BTreeMap<Option<NodeId>, [Window; WINDOW_COUNT]>);

impl LatencyHistory {
    pub fn record_latency(&mut self, peer: Option<NodeId>, latency: Duration) {
        let windows = self.0.entry(peer).or_default();
        let spanned_count = (latency.as_millis() / SLOWNESS_WINDOW.as_millis()) as usize;
        // Concurrent operations wait for the same stall.
        let is_counted = windows.iter().take(spanned_count).any(|window| window.ends_stall);
        let window = &mut windows[0];
        window.total = window.total.saturating_add(latency);
        window.sample_count += 1;
        window.ends_stall |= spanned_count > 0 && !is_counted;
    }

    pub fn record_running_duration(&mut self, duration: Duration) {
        self.0.entry(None).or_default()[0].running_duration = Some(duration);
    }

    pub fn start_window(&mut self) {
        self.0.retain(|_, windows| {
            windows.rotate_right(1);
            windows[0] = Window::default();
            windows.iter().any(|window| window.sample_count > 0)
        });
    }

    /// The latency with each peer that `RECURRENCE_COUNT` windows reach. It rises no sooner than a score.
    pub fn iterate_peer_latencies(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        self.0.iter().filter_map(|(peer, windows)| {
            let means = compute_window_means(windows).into_iter().flatten();
            peer.zip(find_nth_highest(means, RECURRENCE_COUNT))
        })
    }

    pub fn compute_mean(&self, peer: NodeId) -> Option<Duration> {
        let windows = self.0.get(&Some(peer))?.iter();
        let total = windows.clone().fold(Duration::ZERO, |sum, w| sum.saturating_add(w.total));
        total.checked_div(windows.map(|window| window.sample_count).sum())
    }

    /// Returns `None` if too few windows or peers have samples.
    pub fn compute_score(&self, is_excluded: impl Fn(NodeId) -> bool) -> Option<Duration> {
        let included = self.0.iter().filter(|(peer, _)| !peer.is_some_and(&is_excluded));
        let mut rows: Vec<_> = included.map(|(_, windows)| compute_window_means(windows)).collect();
        if rows.len() < 2 && !self.0.contains_key(&None) {
            return None;
        }
        if rows.len() > 2 {
            // The slowest peer may be a slow node that does not know it yet.
            rows.sort_by_key(|row| row.iter().flatten().map(Duration::as_micros).sum::<u128>());
            rows.pop();
        }
        let find_window_maximum = |index: usize| rows.iter().filter_map(|row| row[index]).max();
        let window_maxima = (0..WINDOW_COUNT).filter_map(find_window_maximum);
        let peer_maxima = rows.iter().filter_map(|row| row.iter().flatten().copied().max());
        let recurring_latency = find_nth_highest(window_maxima, RECURRENCE_COUNT)?;
        Some(recurring_latency.min(find_nth_highest(peer_maxima, rows.len() / 2 + 1)?))
    }
}

/// A stall counts in each window that it spans, unless it has ended and is the only one.
fn compute_window_means(windows: &[Window; WINDOW_COUNT]) -> [Option<Duration>; WINDOW_COUNT] {
    let includes_running = windows[0].running_duration >= Some(SLOWNESS_WINDOW)
        || windows.iter().filter(|window| window.ends_stall).count() > 1;
    windows.each_ref().map(|window| window.compute_mean(includes_running))
}

/// A `rank` of 1 is the maximum.
fn find_nth_highest(latencies: impl Iterator<Item = Duration>, rank: usize) -> Option<Duration> {
    let mut latencies: Vec<_> = latencies.collect();
    latencies.sort_unstable();
    latencies.into_iter().nth_back(rank - 1)
}
