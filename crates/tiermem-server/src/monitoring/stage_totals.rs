//! The time that all requests of each operation have spent in each stage.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tiermem_admission::Stage;

use super::requests::{OPERATIONS, Operation};

#[derive(Default)]
struct OperationCounters {
    request_count: AtomicU64,
    duration_us: AtomicU64,
    stage_durations_us: [AtomicU64; Stage::COUNT],
}

/// A request costs two atomic additions, and one more for each stage that it has entered.
#[derive(Default)]
pub(super) struct StageTotals([OperationCounters; OPERATIONS.len()]);

/// The sums over the requests of one operation that have ended.
#[derive(Clone, Copy)]
pub(super) struct OperationTotals {
    pub operation: &'static str,
    pub request_count: u64,
    pub duration: Duration,
    stage_durations: [Duration; Stage::COUNT],
}

impl StageTotals {
    pub fn add_request(
        &self,
        operation: Operation,
        duration: Duration,
        stage_durations: [Duration; Stage::COUNT],
    ) {
        let counters = &self.0[operation as usize];
        counters.request_count.fetch_add(1, Relaxed);
        counters.duration_us.fetch_add(duration.as_micros() as u64, Relaxed);
        for (counter, duration) in counters.stage_durations_us.iter().zip(stage_durations) {
            if !duration.is_zero() {
                counter.fetch_add(duration.as_micros() as u64, Relaxed);
            }
        }
    }

    /// The operations that have had a request.
    pub fn list_operations(&self) -> impl Iterator<Item = OperationTotals> {
        let load_duration = |counter: &AtomicU64| Duration::from_micros(counter.load(Relaxed));
        let totals =
            OPERATIONS.iter().zip(&self.0).map(move |((operation, _), counters)| OperationTotals {
                operation,
                request_count: counters.request_count.load(Relaxed),
                duration: load_duration(&counters.duration_us),
                stage_durations: counters.stage_durations_us.each_ref().map(load_duration),
            });
        totals.filter(|totals| totals.request_count > 0)
    }
}

impl OperationTotals {
    /// The label and the time of each stage that a request has entered.
    pub fn list_stage_durations(self) -> impl Iterator<Item = (&'static str, Duration)> {
        let labels = Stage::ALL.map(Stage::get_label);
        labels.into_iter().zip(self.stage_durations).filter(|(_, duration)| !duration.is_zero())
    }
}
