//! Writes the copies of a large or streamed commit before its proposal, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tiermem_admission::{FlowId, Permit, Resource, get_deadline, run_with_deadline};
use tiermem_holder::Pin;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Location, Result};
use tiermem_shard::LOCAL_COPY_COUNT;

use super::CommitTarget;
use super::values::{Batch, Values};
use crate::data::subtask::Subtask;

const MAX_BATCHES_IN_FLIGHT: usize = 16;
/// An upload that receives nothing for this long stops holding its segments, because compaction and
/// erasure wait for them. Its commit then fails without effect.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

type WrittenBatch = (Batch, Result<Vec<Vec<Location>>>);

/// The writes of one commit. It holds their segments until it is dropped.
#[derive(Default)]
pub(super) struct Staging {
    /// The running writes, with their buffers.
    in_flight: VecDeque<(Subtask<WrittenBatch>, Option<Permit>)>,
    pin: Option<Arc<Pin>>,
}

impl Staging {
    /// Whether no batch has been started.
    pub fn is_empty(&self) -> bool {
        self.pin.is_none()
    }

    /// Holds the segments for another `IDLE_TIMEOUT`.
    pub fn renew_pin(&self) {
        if let Some(pin) = &self.pin {
            pin.expire_after(IDLE_TIMEOUT);
        }
    }

    /// Without a buffer it waits for the write, so that the commit receives no further data meanwhile.
    pub async fn start_batch(
        &mut self,
        target: &CommitTarget,
        flow: FlowId,
        mut batch: Batch,
        values: &mut Values,
    ) -> Result<()> {
        let (store, shard) = (target.node.store.clone(), target.shard.clone());
        let cost = batch.size_bytes as u64;
        let buffer = store.admission.try_admit_buffer(flow, cost);
        let max_in_flight_count = if buffer.is_some() { MAX_BATCHES_IN_FLIGHT } else { 0 };
        let pin = self.pin.get_or_insert_with(|| Arc::new(Pin::new(&store, []))).clone();
        self.renew_pin();
        let write = run_with_deadline(get_deadline(), async move {
            let copy_bytes = cost * LOCAL_COPY_COUNT as u64;
            let permit = store.admission.admit_step(Resource::Bulk, flow, copy_bytes).await;
            let write_batch = async {
                batch.compress_payloads(&store).await?;
                store.write_copies(&shard, &batch.writes, || ()).await
            };
            let locations = permit.run_work(write_batch).await;
            pin.add(locations.iter().flatten().flatten());
            (batch, locations)
        });
        self.in_flight.push_back((Subtask::spawn(&target.node.member.tasks, write), buffer));
        self.complete_batches(max_in_flight_count, values).await
    }

    /// Records the oldest batches in `values`, until at most `max_in_flight_count` are running.
    pub async fn complete_batches(
        &mut self,
        max_in_flight_count: usize,
        values: &mut Values,
    ) -> Result<()> {
        while self.in_flight.len() > max_in_flight_count {
            if is_planted(Bug::ReorderedUpload) {
                self.in_flight.make_contiguous().reverse();
            }
            let (write, _buffer) = self.in_flight.pop_front().expect("a batch is in flight");
            let (batch, locations) = write.join().await?;
            values.record_batch(batch, locations?);
        }
        Ok(())
    }
}
