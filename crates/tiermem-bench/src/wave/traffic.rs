//! The open-loop traffic of the benchmark. Every latency starts at the scheduled time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use rand_distr::Exp;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::dataset::FileGroup;
use super::probes::Subject;
use crate::schedule::run_dispatcher;
use crate::turn::{TiermemStore, Workload};

/// Bounds the memory of an overloaded run. Waiting for a slot counts as latency.
const MAX_IN_FLIGHT_COUNT: u32 = 16_384;
/// The recalls of files of the cohort for each turn.
const COHORT_READ_RATIO: f64 = 0.02;

/// What a latency belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    /// The recall of a turn or of a file of the cohort.
    Recall,
    Commit,
    MonthOldRead,
    /// The read of a group that is cooling, or has just become cold.
    ReturningRead,
    Probe(Subject),
    TcpExchange(Subject),
    /// A read that the generator sends to the disk of the nodes.
    DiskRead,
    /// A turn or a read of a file that has returned an error.
    Failure,
}

/// One operation that has ended.
#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub kind: OperationKind,
    pub start_time: Instant,
    pub latency: Duration,
}

/// A group and the index of one of its files.
pub type FileReference = (Arc<FileGroup>, usize);

/// The sources of requests.
pub struct Traffic {
    pub workload: Arc<Workload<TiermemStore>>,
    pub turn_rate: f64,
    /// Read at random.
    pub cohort_files: Vec<FileReference>,
    /// Each is read at most once, and is the first read of its group.
    pub month_old_files: Vec<FileReference>,
    /// The number of `month_old_files` that are kept for a later period.
    pub reserved_file_count: Arc<AtomicUsize>,
    pub month_old_rate: f64,
}

impl Traffic {
    /// Sends requests until `cancellation`, and waits for those in flight.
    pub async fn generate_requests(
        mut self,
        mut rng: SmallRng,
        cancellation: CancellationToken,
    ) -> Result<Vec<Operation>> {
        let file_rate = self.turn_rate * COHORT_READ_RATIO + self.month_old_rate;
        let total_rate = self.turn_rate + file_rate;
        let intervals = Exp::new(total_rate)?;
        let slots = Arc::new(Semaphore::new(MAX_IN_FLIGHT_COUNT as usize));
        let log = Arc::new(OperationLog::default());
        let (dispatcher_slots, dispatcher_log) = (slots.clone(), log.clone());
        run_dispatcher(cancellation, move |timer| {
            let runtime = tokio::runtime::Handle::current();
            let mut time = Instant::now();
            while timer.sleep_until(time) {
                let slot = runtime.block_on(dispatcher_slots.clone().acquire_owned());
                let (workload, log) = (self.workload.clone(), dispatcher_log.clone());
                let selector = rng.random_range(0.0..total_rate);
                let file = if selector < self.month_old_rate {
                    let is_available = self.month_old_files.len()
                        > self.reserved_file_count.load(Ordering::Relaxed);
                    let file = self.month_old_files.pop_if(|_| is_available);
                    file.map(|file| (OperationKind::MonthOldRead, file))
                } else {
                    let file = self.cohort_files.choose(&mut rng).filter(|_| selector < file_rate);
                    file.map(|file| (OperationKind::Recall, file.clone()))
                };
                let turn = (selector >= file_rate).then(|| workload.draw_turn(&mut rng));
                runtime.spawn(async move {
                    if let Some((kind, (group, file_index))) = file {
                        match group.read_file(file_index, &workload.wrong_answers).await {
                            Ok(end_time) => log.record_operation(kind, time, end_time),
                            Err(error) => {
                                workload.errors.record_failure(format!("{error:#}"));
                                log.record_operation(OperationKind::Failure, time, Instant::now());
                            }
                        }
                    } else if let Some(turn) = turn
                        && let Some(times) = workload.execute_turn(turn).await
                    {
                        let (start_time, end_time) = (times.commit_start, times.commit_end);
                        log.record_operation(OperationKind::Recall, time, times.recall_end);
                        log.record_operation(OperationKind::Commit, start_time, end_time);
                    } else if turn.is_some() {
                        log.record_operation(OperationKind::Failure, time, Instant::now());
                    }
                    drop(slot);
                });
                time += Duration::from_secs_f64(rng.sample(intervals));
            }
        })
        .await?;
        drop(slots.acquire_many(MAX_IN_FLIGHT_COUNT).await?);
        Ok(log.take_operations())
    }
}

#[derive(Default)]
pub struct OperationLog(Mutex<Vec<Operation>>);

impl OperationLog {
    pub fn take_operations(&self) -> Vec<Operation> {
        std::mem::take(&mut self.0.lock())
    }

    pub fn record_operation(&self, kind: OperationKind, start_time: Instant, end_time: Instant) {
        self.0.lock().push(Operation { kind, start_time, latency: end_time - start_time });
    }
}
