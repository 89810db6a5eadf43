//! Runs reads of an index snapshot on the apply thread, so that they do not block an event loop.
//!
//! Invariant: a job writes no row. Its event loop adopts the result, or discards it by dropping the handle.
//! See `journal/design/long-polls.md`.

use std::task::{Context, Waker};

use tiermem_proto::ShardId;
use tiermem_proto::fault::reach_failpoint;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;

use crate::host::ReplicaHost;
use crate::input::Input;

/// The handle of a job.
pub(crate) struct OffloadedJob<T>(oneshot::Receiver<Option<T>>);

pub(crate) enum JobStatus<T> {
    Running,
    Finished(T),
    /// The job has returned `None`, or has panicked.
    Failed,
}

impl<T: Send + 'static> OffloadedJob<T> {
    /// Starts `work`, and wakes the replica of `woken_shard` after it. A simulated node has no apply
    /// thread, so `work` ends within this call, unless its failpoint suspends it.
    pub fn start(
        host: &ReplicaHost,
        woken_shard: Option<ShardId>,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Self {
        let (sender, receiver) = oneshot::channel();
        let run_work = move || !sender.is_closed() && sender.send(work()).is_ok();
        let (node, inbox) = (host.member.id, host.inbox.clone());
        let wake_replica = move |has_result: bool| {
            if let Some(shard) = woken_shard.filter(|_| has_result) {
                inbox.send(shard, Input::Wake);
            }
        };
        if let Some(runtime) = host.member.tasks.get_apply_runtime() {
            runtime.spawn_blocking(move || wake_replica(run_work()));
            return Self(receiver);
        }
        let mut job = Box::pin(async move {
            reach_failpoint(node, "Offload.before_job").await;
            run_work()
        });
        if job.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            host.member.tasks.spawn(async move { wake_replica(job.await) });
        }
        Self(receiver)
    }

    /// Does not wait. The caller drops the handle unless the job is running.
    pub fn poll_status(&mut self) -> JobStatus<T> {
        match self.0.try_recv() {
            Ok(Some(result)) => JobStatus::Finished(result),
            Err(TryRecvError::Empty) => JobStatus::Running,
            Ok(None) | Err(TryRecvError::Closed) => JobStatus::Failed,
        }
    }
}
