//! Sends the turns on schedule, and records them by window.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, rngs::SmallRng};
use rand_distr::Exp;
use tiermem_client::Client;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::results::{Sample, StatusSampler, Window};
use crate::schedule::run_dispatcher;
use crate::turn::{TiermemStore, Turn, Workload};

/// Bounds the memory of an overloaded generator. Further turns count as unsent.
const MAX_IN_FLIGHT_COUNT: u32 = 8192;
/// For a cluster status, one node connects to all others. More of that would delay its clients.
const MAX_STATUS_CALLS_PER_SECOND: f64 = 64.0;

/// The schedule of the turns, and their measurements.
pub struct Timeline {
    pub start_time: Instant,
    pub window: Duration,
    pub windows: Mutex<Vec<Window>>,
}

impl Timeline {
    pub fn update_window(&self, time: Instant, update: impl FnOnce(&mut Window)) {
        let index = (time - self.start_time).div_duration_f64(self.window) as usize;
        if let Some(window) = self.windows.lock().get_mut(index) {
            update(window);
        }
    }

    /// Runs all stages, and waits for the turns in flight. A late generator skips what has passed.
    pub async fn generate_turns(
        self: Arc<Self>,
        workload: Arc<Workload<TiermemStore>>,
        stages: Vec<Vec<f64>>,
        mut rng: SmallRng,
        cancellation: CancellationToken,
    ) -> Result<()> {
        let slots = Arc::new(Semaphore::new(MAX_IN_FLIGHT_COUNT as usize));
        let stage_duration = self.window * (self.windows.lock().len() / stages.len()) as u32;
        let dispatcher_slots = slots.clone();
        run_dispatcher(cancellation, move |timer| {
            let mut time = Instant::now();
            for (number, rates) in (1..).zip(stages) {
                let (intervals, groups) =
                    (Exp::new(rates.iter().sum())?, WeightedIndex::new(rates)?);
                let end_time = self.start_time + stage_duration * number;
                while time < end_time && timer.sleep_until(time) {
                    let turn = Turn::draw(rng.sample(&groups), &mut rng);
                    if let Ok(slot) = dispatcher_slots.clone().try_acquire_owned() {
                        let (timeline, workload) = (self.clone(), workload.clone());
                        tokio::spawn(async move {
                            timeline.measure_turn(&workload, turn, time).await;
                            drop(slot);
                        });
                    } else {
                        self.update_window(time, |window| window.unsent_count += 1);
                    }
                    time += Duration::from_secs_f64(rng.sample(intervals));
                }
            }
            anyhow::Ok(())
        })
        .await??;
        drop(slots.acquire_many(MAX_IN_FLIGHT_COUNT).await?);
        Ok(())
    }

    async fn measure_turn(&self, workload: &Workload<TiermemStore>, turn: Turn, time: Instant) {
        let Some(times) = workload.execute_turn(turn).await else {
            return self.update_window(time, |window| window.failed_count += 1);
        };
        self.update_window(times.commit_end, |window| window.completed_count += 1);
        self.update_window(time, |window| {
            window.recall.record_latency(times.recall_end - time);
            window.commit.record_latency(times.commit_end - times.commit_start);
        });
    }

    /// Reads the status at the start and after each window, or after every few in a large cluster. A failed
    /// read leaves a gap.
    pub async fn sample_status(
        &self,
        client: &Client,
        node_count: usize,
        samples: &mut Vec<Sample>,
    ) {
        let (mut sampler, window_count) =
            (StatusSampler::default(), self.windows.lock().len() as u32);
        let stride = node_count as f64 / MAX_STATUS_CALLS_PER_SECOND / self.window.as_secs_f64();
        for index in
            (0..window_count).step_by(stride.ceil().max(1.0) as usize).chain([window_count])
        {
            tokio::time::sleep_until((self.start_time + self.window * index).into()).await;
            let time_s = self.start_time.elapsed().as_secs_f64();
            match client.get_status().await {
                Ok(status) => samples.push(sampler.take_sample(status, time_s)),
                Err(error) => eprintln!("warning: cannot read the status: {error}"),
            }
        }
    }
}
