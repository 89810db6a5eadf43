//! Open-loop turns at twice the saturation rate.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use tonic::async_trait;

use super::context::count_seconds;
use super::{NeighborContext, NeighborLoad, Schedule};
use crate::interference::report::Metric;
use crate::turn::{Load, TiermemStore, Workload, generate_load};

pub struct Overload {
    context: Arc<NeighborContext>,
    workload: Arc<Workload<TiermemStore>>,
}

impl Overload {
    pub async fn prepare(context: Arc<NeighborContext>) -> Result<Self> {
        let store = TiermemStore::new(context.get_client(0), context.client_count);
        let workload = Workload::new(store, context.seed, context.client_count)?;
        workload.preload_groups().await?;
        Ok(Self { context, workload })
    }
}

#[async_trait]
impl NeighborLoad for Overload {
    async fn generate_load(self: Arc<Self>, schedule: Schedule) -> Result<(Instant, Vec<Metric>)> {
        let Schedule { window, saturation_rate } = schedule;
        let load = Load::OpenLoop { rate: 2.0 * saturation_rate.expect("this case measures it") };
        tokio::time::sleep_until(window.start.into()).await;
        let turns = generate_load(self.workload.clone(), load, self.context.seed, window.clone());
        let turn_rate = turns.await?.completed_turn_count as f64 / count_seconds(&window);
        let metrics = vec![
            Metric::new("neighbor_errors", self.workload.errors.get_count() as f64, None),
            Metric::new("neighbor_turns_per_second", turn_rate, None),
        ];
        Ok((window.end, metrics))
    }

    async fn verify_data(self: Arc<Self>) -> Result<()> {
        let verdict = self.workload.verify_groups().await;
        for _ in 0..self.workload.wrong_answers.get_count() {
            self.context.wrong_answers.record_failure("a turn has failed its verification");
        }
        verdict
    }
}
