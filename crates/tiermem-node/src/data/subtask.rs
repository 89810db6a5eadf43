//! Runs a part of a call in its own task.

use tiermem_proto::{Error, Result};
use tiermem_storage::Tasks;
use tokio::sync::oneshot;

/// A task that is cancelled when this handle is dropped. The steps of a stream run in such tasks,
/// because a step must return its permit even while the client does not poll the stream.
pub(super) struct Subtask<T>(oneshot::Receiver<T>);

impl<T: Send + 'static> Subtask<T> {
    pub fn spawn(tasks: &Tasks, future: impl Future<Output = T> + Send + 'static) -> Self {
        let (mut sender, receiver) = oneshot::channel();
        tasks.spawn_subtask(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                output = future => drop(sender.send(output)),
            }
        });
        Self(receiver)
    }

    pub async fn join(self) -> Result<T> {
        self.0.await.map_err(|_| Error::unavailable("the node is stopping"))
    }
}
