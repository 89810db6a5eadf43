//! Closed-loop and open-loop load generation.
//!
//! Throughput counts the turns that complete in the measurement window. Latency covers the turns
//! that are scheduled in it, however late they complete.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp;
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::store::Store;
use super::workload::{Turn, Workload};
use crate::latency::LatencyHistogram;
use crate::schedule::run_dispatcher;
use crate::tasks::run_concurrently;

/// Bounds the memory of an overloaded open loop. Waiting for a slot counts as latency.
const MAX_OPEN_LOOP_TURN_COUNT: u32 = 8192;
/// Keeps a closed loop from spinning on a store that fails immediately.
const ERROR_BACKOFF: Duration = Duration::from_millis(10);

/// How turns are started.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(tag = "mode", rename_all = "snake_case")]
pub enum Load {
    /// Each of `concurrency` clients starts a turn when its previous one completes.
    ClosedLoop { concurrency: usize },
    /// Turns arrive as a Poisson process with a mean of `rate` each second.
    OpenLoop { rate: f64 },
}

/// The measurements of one window.
#[derive(Default)]
pub struct Measurements {
    pub completed_turn_count: u64,
    /// Open-loop turns that were dropped because the backlog outlasted the window.
    pub unsent_turn_count: u64,
    /// From the scheduled time of the turn.
    pub recall: LatencyHistogram,
    /// From the send time of the commit, which follows the recall.
    pub commit: LatencyHistogram,
    /// From the scheduled time to the acknowledgement of the commit.
    pub turn: LatencyHistogram,
}

struct Generator<S> {
    workload: Arc<Workload<S>>,
    window: Range<Instant>,
    measurements: Mutex<Measurements>,
}

/// Runs turns from now until the end of `window`, and waits for those in flight.
pub async fn generate_load<S: Store>(
    workload: Arc<Workload<S>>,
    load: Load,
    seed: u64,
    window: Range<Instant>,
) -> Result<Measurements> {
    let generator = Arc::new(Generator { workload, window, measurements: Mutex::default() });
    let mut rng = SmallRng::seed_from_u64(seed);
    match load {
        Load::ClosedLoop { concurrency } => {
            let clients = (0..concurrency)
                .map(|_| generator.clone().run_closed_loop_client(SmallRng::from_rng(&mut rng)));
            run_concurrently(concurrency, clients).await?;
        }
        Load::OpenLoop { rate } => generator.clone().run_open_loop(rate, rng).await?,
    }
    Ok(std::mem::take(&mut generator.measurements.lock()))
}

impl<S: Store> Generator<S> {
    async fn run_closed_loop_client(self: Arc<Self>, mut rng: SmallRng) -> Result<()> {
        loop {
            let turn = self.workload.draw_turn(&mut rng);
            let now = Instant::now();
            if now >= self.window.end {
                return Ok(());
            }
            if !self.measure_turn(turn, now).await {
                tokio::time::sleep(ERROR_BACKOFF).await;
            }
        }
    }

    async fn run_open_loop(self: Arc<Self>, rate: f64, mut rng: SmallRng) -> Result<()> {
        let intervals = Exp::new(rate)?;
        let slots = Arc::new(Semaphore::new(MAX_OPEN_LOOP_TURN_COUNT as usize));
        let dispatcher_slots = slots.clone();
        run_dispatcher(CancellationToken::new(), move |timer| {
            let mut scheduled_time = Instant::now();
            loop {
                scheduled_time += Duration::from_secs_f64(rng.sample(intervals));
                let turn = self.workload.draw_turn(&mut rng);
                if scheduled_time >= self.window.end || !timer.sleep_until(scheduled_time) {
                    return;
                }
                let slot = dispatcher_slots.clone().acquire_owned();
                let slot = tokio::time::timeout_at(self.window.end.into(), slot);
                let Ok(slot) = tokio::runtime::Handle::current().block_on(slot) else {
                    let backlog = self.window.end - scheduled_time.max(self.window.start);
                    self.measurements.lock().unsent_turn_count =
                        (backlog.as_secs_f64() * rate).ceil() as u64;
                    return;
                };
                let generator = self.clone();
                tokio::spawn(async move {
                    generator.measure_turn(turn, scheduled_time).await;
                    drop(slot);
                });
            }
        })
        .await?;
        drop(slots.acquire_many(MAX_OPEN_LOOP_TURN_COUNT).await?);
        Ok(())
    }

    /// Returns whether the turn succeeded.
    async fn measure_turn(&self, turn: Turn, scheduled_time: Instant) -> bool {
        let Some(times) = self.workload.execute_turn(turn).await else { return false };
        let mut measurements = self.measurements.lock();
        measurements.completed_turn_count += u64::from(self.window.contains(&times.commit_end));
        if self.window.contains(&scheduled_time) {
            measurements.recall.record_latency(times.recall_end - scheduled_time);
            measurements.commit.record_latency(times.commit_end - times.commit_start);
            measurements.turn.record_latency(times.commit_end - scheduled_time);
        }
        true
    }
}
