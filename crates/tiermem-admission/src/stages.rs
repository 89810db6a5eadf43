//! The time that one call, or all background work of a node, spends in each stage.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

tokio::task_local! {
    static CURRENT: StageTimes;
}

/// What work waits for. Stages may overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The admission control.
    Queue,
    /// The confirmation of the leadership, before a read.
    Confirm,
    /// Reads of the NVMe tier, on any node.
    Nvme,
    /// Reads of the archive.
    Archive,
    /// The writes of copies before a proposal.
    Copy,
    /// The commit and the apply of a Raft entry.
    Replicate,
    /// Writes to the archive.
    ArchiveWrite,
    /// The limiter of archive requests, and the delay before a retry.
    ArchiveLimit,
    /// A sequence marker, a claim or an identity check of the archive.
    Marker,
    /// The I/O scheduler.
    Scheduler,
}

impl Stage {
    /// All stages, in the order of their discriminants.
    pub const ALL: [Self; 10] = [
        Self::Queue,
        Self::Confirm,
        Self::Nvme,
        Self::Archive,
        Self::Copy,
        Self::Replicate,
        Self::ArchiveWrite,
        Self::ArchiveLimit,
        Self::Marker,
        Self::Scheduler,
    ];
    /// The number of stages.
    pub const COUNT: usize = Self::ALL.len();

    /// The value of the label `stage` in the metrics.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Queue => "queue",
            Self::Confirm => "confirm",
            Self::Nvme => "nvme",
            Self::Archive => "archive",
            Self::Copy => "copy",
            Self::Replicate => "replicate",
            Self::ArchiveWrite => "archive_write",
            Self::ArchiveLimit => "archive_limit",
            Self::Marker => "marker",
            Self::Scheduler => "scheduler",
        }
    }
}

#[derive(Default)]
struct StageTime {
    finished_duration: Duration,
    timer_count: usize,
    /// Since when `timer_count` has been above 0.
    start_time: Option<Instant>,
}

/// The stage times of one call, or of the background work of a node. Clones share them.
#[derive(Clone, Default)]
pub struct StageTimes(Arc<Mutex<[StageTime; Stage::COUNT]>>);

/// Ends its part of a stage when it is dropped.
pub struct StageTimer(StageTimes, Stage);

impl StageTimes {
    /// Runs `call`, and records its stages. A spawned task records none.
    pub fn record_call<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), call)
    }

    /// As [`begin_stage`], for work outside of [`Self::record_call`].
    #[must_use]
    pub fn begin_stage(&self, stage: Stage) -> StageTimer {
        let time = &mut self.0.lock()[stage as usize];
        time.timer_count += 1;
        time.start_time.get_or_insert_with(Instant::now);
        StageTimer(self.clone(), stage)
    }

    /// By [`Stage`], the time for which it has had at least one timer.
    pub fn get_durations(&self) -> [Duration; Stage::COUNT] {
        self.0.lock().each_ref().map(|stage| {
            stage.finished_duration + stage.start_time.map_or(Duration::ZERO, |time| time.elapsed())
        })
    }
}

/// Begins `stage` for the current call. Returns `None` outside of [`StageTimes::record_call`].
#[must_use]
pub fn begin_stage(stage: Stage) -> Option<StageTimer> {
    CURRENT.try_with(|times| times.begin_stage(stage)).ok()
}

impl Drop for StageTimer {
    fn drop(&mut self) {
        let time = &mut self.0.0.lock()[self.1 as usize];
        time.timer_count -= 1;
        if let Some(start_time) = time.start_time.take_if(|_| time.timer_count == 0) {
            time.finished_duration += start_time.elapsed();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_parts_of_a_stage_count_once() {
        let run_stage = async |stage, seconds| {
            let _timer = begin_stage(stage);
            tokio::time::sleep(Duration::from_secs(seconds)).await;
        };
        let times = StageTimes::default();
        let call = async {
            tokio::join!(biased; run_stage(Stage::Nvme, 2), run_stage(Stage::Nvme, 3));
            run_stage(Stage::Queue, 7).await;
            run_stage(Stage::Nvme, 1).await;
        };
        times.record_call(call).await;
        let seconds = times.get_durations().map(|duration| duration.as_secs());
        assert_eq!(seconds, [7, 0, 4, 0, 0, 0, 0, 0, 0, 0]);
    }
}
