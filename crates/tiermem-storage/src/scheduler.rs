//! The I/O scheduler: it admits background work at a rate that foreground latency permits.
//!
//! Foreground work is never queued; it only reports its latency. Background work is split into
//! chunks, which are admitted in priority order, with few bytes in flight, and evenly spaced except
//! for the milliseconds in which the foreground is slow.
//!
//! Invariants:
//! - The rate never falls below a floor, and a waiting chunk gains priority with time, so all
//!   background work finishes.
//! - Without foreground load, no rate applies.
//! - Uploads cannot take the budget that compaction needs to follow the foreground writes.

mod compaction_reserve;
mod congestion;
mod controller;
mod pacer;
mod slowdown;
#[cfg(test)]
mod tests;
mod upload_lag;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_admission::{Stage, begin_stage};
use tiermem_config::{SchedulerConfig, SchedulerMode};
use tokio::sync::Notify;
use tokio::time::Instant;

use compaction_reserve::CompactionReserve;
pub use controller::LatencyClass;
use controller::{Admission, RateController};
use pacer::Pacer;

/// The largest background request. A foreground request waits behind at most one.
pub const CHUNK_BYTES: u64 = 256 << 10;
/// The bytes that one truncation frees. A foreground request waits behind their discard.
pub(crate) const DELETION_STEP_BYTES: u64 = 1 << 20;
/// A wave frees two bytes for each that it uploads, so deletion must be over twice as fast. At three times
/// the rate, its discards doubled the p99 of commits.
const DELETION_STEP_CHARGE_BYTES: u64 = DELETION_STEP_BYTES * 4 / 9;
/// The charge for a small request, whose cost is not its size.
const MIN_CHARGE_BYTES: u64 = 16 << 10;
/// The charge for one step of CPU work.
const CPU_STEP_BYTES: u64 = 32 << 10;
/// The bytes in flight without foreground load.
const IDLE_IN_FLIGHT_BYTES: u64 = 8 * CHUNK_BYTES;
/// A chunk that has waited this long ranks with new chunks of the next higher priority.
const AGING_INTERVAL: Duration = Duration::from_millis(250);
/// The longest sleep of the first waiter before it looks at the rate again.
const MAX_SLEEP: Duration = Duration::from_millis(50);

/// The class of an I/O request, from the most to the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// A client waits for it.
    Foreground,
    /// Restores redundancy.
    Repair,
    /// Brings a touched group to a faster tier.
    Promotion,
    /// Frees space on a full tier.
    Eviction,
    /// Moves intact copies for a join or a drain.
    Rebalance,
    /// Saves cost.
    Demotion,
    /// Reclaims garbage. It ranks below a demotion, which may still empty the same files.
    Compaction,
    /// Verifies checksums.
    Scrub,
}

impl Priority {
    /// The wait after which a chunk ranks with new foreground work. `Rebalance` ranks with
    /// `Eviction`, so that it does not lengthen the wait of the lower priorities.
    fn get_queueing_penalty(self) -> Duration {
        AGING_INTERVAL * (self as u32 - u32::from(self >= Self::Rebalance))
    }

    /// Whether the work replaces the copies on a node that has failed or leaves a shard.
    pub fn replaces_copies(self) -> bool {
        matches!(self, Self::Repair | Self::Rebalance)
    }
}

/// Work that follows the rate of disk requests, but does not take from it.
#[derive(Clone, Copy, Debug)]
pub enum Budget {
    /// Its bytes were charged when they were read.
    Upload,
    /// The read-back of archive copies, which costs CPU time and no disk traffic.
    Download,
    /// Freed blocks. They would otherwise delay the end of the demotion that frees them.
    Deletion,
    /// The disk requests and steps of compaction that its reserve pays for.
    ReservedCompaction,
    /// As `IndexChange`, for the compaction of segments.
    CompactionIndexChange,
    /// Changes of index rows, whose cost does not depend on the size of their payloads.
    IndexChange,
}

const BUDGET_COUNT: usize = Budget::IndexChange as usize + 1;

/// The state of a scheduler, for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SchedulerStatus {
    /// The limit on background work under foreground load.
    pub rate_bytes_per_second: u64,
    /// The value below which that limit never falls.
    pub floor_bytes_per_second: u64,
    /// The background bytes admitted since the start.
    pub admitted_bytes: u64,
    /// The chunks that await admission.
    pub waiter_count: usize,
}

/// The scheduler of one disk.
pub struct Scheduler {
    state: Mutex<State>,
    budget_queues: [tokio::sync::Mutex<()>; BUDGET_COUNT],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// False for work that its own budget has admitted. It waits only for the requests in flight.
    is_paced: bool,
    /// The arrival time of a chunk, delayed by its priority, and its arrival number.
    position: (Instant, u64),
    /// The arrival number of a step, which follows the chunk at `position`.
    step_number: Option<u64>,
}

#[derive(Clone, Copy)]
enum Work {
    Chunk(Priority),
    /// See [`Scheduler::acquire_step`].
    Step,
    /// [`Budget::ReservedCompaction`] has admitted it.
    Reserved,
}

struct State {
    mode: SchedulerMode,
    controller: RateController,
    waiters: BTreeMap<Rank, Arc<Notify>>,
    arrival_count: u64,
    disk_pacer: Pacer,
    budget_pacers: [Pacer; BUDGET_COUNT],
    compaction_reserve: CompactionReserve,
    in_flight_bytes: u64,
    admitted_bytes: u64,
}

enum Decision {
    Admit,
    WaitUntil(Instant),
    WaitForNotification,
}

impl Default for Scheduler {
    fn default() -> Self {
        let now = Instant::now();
        let state = State {
            mode: SchedulerMode::Feedback,
            controller: RateController::new(now),
            waiters: BTreeMap::new(),
            arrival_count: 0,
            disk_pacer: Pacer::new(now),
            budget_pacers: std::array::from_fn(|_| Pacer::new(now)),
            compaction_reserve: CompactionReserve::default(),
            in_flight_bytes: 0,
            admitted_bytes: 0,
        };
        Self { state: Mutex::new(state), budget_queues: Default::default() }
    }
}

impl Scheduler {
    /// Waits until background work that costs as much as `bytes` of disk traffic may start.
    /// Foreground work never waits. Nothing is held afterwards, so calls can nest.
    pub async fn acquire(&self, priority: Priority, bytes: u64) {
        let mut remaining_bytes = if priority == Priority::Foreground { 0 } else { bytes };
        while remaining_bytes > 0 {
            let chunk_bytes = remaining_bytes.min(CHUNK_BYTES);
            self.wait_for_admission(Work::Chunk(priority), chunk_bytes, 0).await;
            remaining_bytes -= chunk_bytes;
        }
    }

    /// As [`Self::acquire`], for one of the many steps that a task takes in sequence. However long the queue
    /// is, a step waits behind at most one chunk.
    pub async fn acquire_step(&self, bytes: u64) {
        self.wait_for_admission(Work::Step, bytes, 0).await;
    }

    /// Waits until background work may use the CPU for another step of well under a millisecond.
    pub async fn acquire_cpu_step(&self) {
        self.acquire_step(CPU_STEP_BYTES).await;
    }

    /// As [`Self::acquire_cpu_step`], for a step of compaction.
    pub async fn acquire_compaction_step(&self) {
        if !self.try_acquire_reserve(CPU_STEP_BYTES).await {
            self.acquire_cpu_step().await;
        }
    }

    /// Waits for `bytes` of the reserve of compaction. Returns false at once if it lacks them, or if no uploads
    /// compete for the shared rate.
    async fn try_acquire_reserve(&self, bytes: u64) -> bool {
        let is_reserved =
            self.has_paced_uploads() && self.state.lock().compaction_reserve.try_spend(bytes);
        if is_reserved {
            self.acquire_budget(Budget::ReservedCompaction, bytes).await;
        }
        is_reserved
    }

    /// Waits until work that costs `bytes` of `budget` may start.
    pub async fn acquire_budget(&self, budget: Budget, bytes: u64) {
        let _timer = begin_stage(Stage::Scheduler);
        let _turn = self.budget_queues[budget as usize].lock().await;
        loop {
            let Some(deadline) = self.state.lock().try_spend_budget(budget, bytes) else { return };
            tokio::time::sleep_until(deadline).await;
        }
    }

    /// Waits until [`DELETION_STEP_BYTES`] may be freed.
    pub(crate) async fn acquire_deletion_step(&self) {
        self.acquire_budget(Budget::Deletion, DELETION_STEP_CHARGE_BYTES).await;
    }

    /// Whether uploads are running beside foreground load.
    pub(crate) fn has_paced_uploads(&self) -> bool {
        self.state.lock().controller.upload_lag.has_uploads(Instant::now())
    }

    /// Reports the latency of one foreground operation.
    pub fn record_latency(&self, class: LatencyClass, latency: Duration) {
        self.state.lock().controller.record_latency(class, latency, Instant::now());
    }

    /// Runs a foreground disk request of `bytes`, and reports its latency. That counts for each chunk, so
    /// that a large request does not look like interference.
    pub async fn run_foreground<T>(
        &self,
        class: LatencyClass,
        bytes: u64,
        request: impl Future<Output = T>,
    ) -> T {
        let start_time = Instant::now();
        let output = request.await;
        let end_time = Instant::now();
        let chunk_count = bytes.div_ceil(CHUNK_BYTES).max(1) as u32;
        let State { controller, compaction_reserve, .. } = &mut *self.state.lock();
        controller.record_latency(class, (end_time - start_time) / chunk_count, end_time);
        controller.record_foreground_transfer(bytes);
        if class == LatencyClass::Write {
            compaction_reserve.record_foreground_write(bytes);
        }
        output
    }

    /// Selects the mode, and this node's share of the rate.
    pub fn apply_config(&self, config: &SchedulerConfig) {
        let mut state = self.state.lock();
        state.mode = config.mode;
        state.controller.apply_config(config);
        state.notify_first_waiter();
    }

    /// Raises the minimum rate in proportion to `urgency`, which is between 0 and 1. When the tier is
    /// about to refuse commits, the work that frees space matters more than their latency.
    pub fn set_space_urgency(&self, urgency: f64) {
        self.state.lock().controller.set_space_urgency(urgency);
    }

    /// Returns the current rate and counters.
    pub fn get_status(&self) -> SchedulerStatus {
        let state = self.state.lock();
        SchedulerStatus {
            rate_bytes_per_second: state.controller.get_rate() as u64,
            floor_bytes_per_second: state.controller.get_floor() as u64,
            admitted_bytes: state.admitted_bytes,
            waiter_count: state.waiters.len(),
        }
    }

    /// Runs one background disk request of at most [`CHUNK_BYTES`] once it is admitted.
    pub(crate) async fn run_chunk<T>(
        &self,
        priority: Priority,
        bytes: u64,
        request: impl Future<Output = T>,
    ) -> T {
        let charged_bytes = bytes.clamp(MIN_CHARGE_BYTES, CHUNK_BYTES);
        let is_reserved =
            priority == Priority::Compaction && self.try_acquire_reserve(charged_bytes).await;
        let work = if is_reserved { Work::Reserved } else { Work::Chunk(priority) };
        self.wait_for_admission(work, charged_bytes, charged_bytes).await;
        let _in_flight = InFlightGuard { scheduler: self, bytes: charged_bytes };
        let start_time = Instant::now();
        let output = request.await;
        self.state.lock().controller.record_transfer(start_time.elapsed());
        output
    }

    async fn wait_for_admission(&self, work: Work, bytes: u64, in_flight_bytes: u64) {
        let _timer = begin_stage(Stage::Scheduler);
        let notify = Arc::new(Notify::new());
        let waiter = {
            let mut state = self.state.lock();
            let rank = state.assign_rank(work);
            state.waiters.insert(rank, notify.clone());
            WaiterGuard { scheduler: self, rank }
        };
        loop {
            let decision = self.state.lock().try_admit(waiter.rank, bytes, in_flight_bytes);
            match decision {
                Decision::Admit => return,
                Decision::WaitUntil(deadline) => tokio::time::sleep_until(deadline).await,
                Decision::WaitForNotification => notify.notified().await,
            }
        }
    }
}

impl State {
    fn assign_rank(&mut self, work: Work) -> Rank {
        self.arrival_count += 1;
        let (now, number) = (Instant::now(), self.arrival_count);
        let get_position = |priority: Priority| (now + priority.get_queueing_penalty(), number);
        match work {
            Work::Reserved => Rank { is_paced: false, position: (now, number), step_number: None },
            Work::Chunk(priority) => {
                Rank { is_paced: true, position: get_position(priority), step_number: None }
            }
            Work::Step => {
                let own_position = get_position(Priority::Repair);
                let first_chunk =
                    self.waiters.keys().find(|rank| rank.is_paced && rank.step_number.is_none());
                let position =
                    first_chunk.map_or(own_position, |rank| rank.position.min(own_position));
                Rank { is_paced: true, position, step_number: Some(number) }
            }
        }
    }

    fn try_admit(&mut self, rank: Rank, bytes: u64, in_flight_bytes: u64) -> Decision {
        let is_enabled = self.mode != SchedulerMode::Off;
        if is_enabled && self.waiters.keys().next() != Some(&rank) {
            return Decision::WaitForNotification;
        }
        let now = Instant::now();
        let (rate, in_flight_limit) = match self.controller.get_admission(now) {
            _ if !is_enabled => (None, u64::MAX),
            Admission::Unlimited => (None, IDLE_IN_FLIGHT_BYTES),
            Admission::Limited { bytes_per_second } => (Some(bytes_per_second), CHUNK_BYTES),
            Admission::Paused => return Decision::WaitUntil(now + MAX_SLEEP),
        };
        if in_flight_bytes > 0 && self.in_flight_bytes + in_flight_bytes > in_flight_limit {
            return Decision::WaitForNotification;
        }
        if let Some(rate) = rate.filter(|_| rank.is_paced) {
            let slowdown = self.controller.get_slowdown(now);
            if let Err(time) = self.disk_pacer.try_admit(compute_cost(bytes, rate), slowdown, now) {
                return Decision::WaitUntil(time.min(now + MAX_SLEEP));
            }
        }
        self.in_flight_bytes += in_flight_bytes;
        self.admitted_bytes += bytes;
        self.controller.record_admission(bytes);
        Decision::Admit
    }

    /// Returns the time of the next try, unless the bytes are admitted.
    fn try_spend_budget(&mut self, budget: Budget, bytes: u64) -> Option<Instant> {
        let (now, pacer) = (Instant::now(), &mut self.budget_pacers[budget as usize]);
        match self.controller.get_admission(now) {
            _ if self.mode == SchedulerMode::Off => None,
            Admission::Unlimited => None,
            Admission::Paused => Some(now + MAX_SLEEP),
            Admission::Limited { bytes_per_second } => {
                let rate = match budget {
                    Budget::Upload => self.controller.get_upload_rate(),
                    Budget::Download | Budget::ReservedCompaction => self.controller.get_floor(),
                    _ => bytes_per_second,
                };
                let slowdown = self.controller.get_slowdown(now);
                if let Err(time) = pacer.try_admit(compute_cost(bytes, rate), slowdown, now) {
                    return Some(time);
                }
                match budget {
                    Budget::Upload => self.controller.upload_lag.record_upload(now),
                    Budget::IndexChange | Budget::CompactionIndexChange => {
                        self.controller.record_index_charge(bytes)
                    }
                    _ => {}
                }
                None
            }
        }
    }

    fn notify_first_waiter(&self) {
        if let Some(notify) = self.waiters.values().next() {
            notify.notify_one();
        }
    }
}

fn compute_cost(bytes: u64, bytes_per_second: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_second)
}

/// Leaves the queue, after admission or cancellation.
struct WaiterGuard<'a> {
    scheduler: &'a Scheduler,
    rank: Rank,
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        state.waiters.remove(&self.rank);
        state.notify_first_waiter();
    }
}

struct InFlightGuard<'a> {
    scheduler: &'a Scheduler,
    bytes: u64,
}

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        state.in_flight_bytes -= self.bytes;
        state.notify_first_waiter();
    }
}
