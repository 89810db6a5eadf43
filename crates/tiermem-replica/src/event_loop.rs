//! The task that drives one replica set. The loops of a node run in parallel.

use std::sync::Arc;

use futures::future::OptionFuture;
use tiermem_storage::Result;
use tokio::time::sleep_until;

use crate::input::{Input, InputReceiver};
use crate::lifecycle::NodeReplicas;

const MAX_INPUTS_PER_ROUND: usize = 1024;

/// Runs the rounds of the set `index`.
pub(crate) async fn run_event_loop(
    replicas: Arc<NodeReplicas>,
    index: usize,
    mut receiver: InputReceiver,
) -> Result<()> {
    let activity = &replicas.host.member.activity;
    let mut ticker = activity.create_ticker();
    let (mut inputs, mut tick_count) = (Vec::new(), 0);
    let log_writer = replicas.lock_set(index).await.log_writer.clone();
    loop {
        if index == 0 && tick_count > 0 {
            replicas.run_periodic_work().await?;
        }
        let mut set = replicas.lock_set(index).await;
        set.run_round(std::mem::take(&mut tick_count), inputs.drain(..))?;
        if set.needs_lifecycle() {
            drop(set);
            replicas.serve_requests().await?;
            set = replicas.lock_set(index).await;
        }
        let (is_idle, has_output) = (set.is_idle(), set.has_pending_work());
        let hedge_timer = OptionFuture::from(set.get_hedge_time().map(sleep_until));
        drop(set);
        // A loop that does not wait must let the woken tasks run, which also enlarges its next batch.
        if has_output || !receiver.is_empty() {
            tokio::task::yield_now().await;
        }
        tokio::select! {
            biased;
            count = activity.wait_for_ticks(&mut ticker, is_idle) => tick_count = count,
            tokens = log_writer.wait_for_persisted() => {
                inputs.extend(tokens?.into_iter().map(|(id, token)| (id, Input::Persisted(token))));
                inputs.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(MAX_INPUTS_PER_ROUND));
            }
            _ = receiver.recv_many(&mut inputs, MAX_INPUTS_PER_ROUND) => {}
            () = std::future::ready(()), if has_output => {}
            Some(()) = hedge_timer => {}
        }
    }
}
