//! The requests for a backup of the cluster map that the control leader is serving.
//!
//! On a slow archive, that backup outlasts any call. So it runs as a task, and its caller polls. A leader
//! that does not know a request starts it again.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::{Error, Result};
use tiermem_storage::Tasks;
use tiermem_storage::pack::ArchiveHealth;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// The longest wait of one poll, which is well below `CALL_TIMEOUT`.
const MAX_POLL_DURATION: Duration = Duration::from_millis(500);
/// The time after its last poll at which a request may be removed.
const REQUEST_TTL: Duration = Duration::from_secs(600);
/// The retries of a request during which its last error may be suppressed. The limit reports an archive that
/// answers reads and fails writes.
const MAX_SUPPRESSING_RETRY_COUNT: u32 = 2;

struct Request {
    /// The result of the last finished attempt. The sender exists while an attempt runs.
    result: watch::Receiver<Option<Result<u64>>>,
    poll_time: Instant,
    retries: Retries,
}

#[derive(Clone, Copy, Default)]
struct Retries {
    /// The start of the latest retry.
    start_time: Option<Instant>,
    /// The finished retries during which the archive had answered.
    answered_count: u32,
}

impl Retries {
    fn has_archive_answered(&self, health: &ArchiveHealth) -> bool {
        self.start_time.is_some_and(|time| health.has_answered_within(time.elapsed()))
    }
}

/// The requests by their IDs.
#[derive(Default)]
pub(crate) struct MapRequests(Mutex<BTreeMap<u64, Request>>);

impl MapRequests {
    /// Spawns `attempt`, unless one for `request_id` is running or has succeeded. Returns the result of the
    /// last finished attempt, so an error repeats until a retry succeeds, and the caller's timeout can expire.
    /// Once the archive has answered during a retry, the error is outdated, and the result is `None`.
    pub async fn poll_request(
        &self,
        request_id: u64,
        tasks: &Tasks,
        health: &ArchiveHealth,
        attempt: impl Future<Output = Result<u64>> + Send + 'static,
    ) -> Result<Option<u64>> {
        let spawn_attempt = |last_result| {
            let (sender, receiver) = watch::channel(last_result);
            tasks.spawn(async move { drop(sender.send_replace(Some(attempt.await))) });
            receiver
        };
        let (mut result, retries) = {
            let mut requests = self.0.lock();
            requests.retain(|_, request| request.poll_time.elapsed() < REQUEST_TTL);
            let request = requests.remove(&request_id);
            let mut retries = request.as_ref().map(|request| request.retries).unwrap_or_default();
            let result = match request {
                Some(Request { result, .. }) => {
                    let is_finished = result.has_changed().is_err();
                    let last_result = result.borrow().clone();
                    match last_result {
                        Some(Err(_)) if is_finished => {
                            retries.answered_count +=
                                u32::from(retries.has_archive_answered(health));
                            retries.start_time = Some(Instant::now());
                            spawn_attempt(last_result)
                        }
                        _ => result,
                    }
                }
                None => spawn_attempt(None),
            };
            let request = Request { result: result.clone(), poll_time: Instant::now(), retries };
            requests.insert(request_id, request);
            (result, retries)
        };
        match timeout(MAX_POLL_DURATION, result.changed()).await {
            Ok(Err(_)) => {
                Err(Error::unavailable("the node has stopped the backup of the cluster map"))
            }
            Err(_)
                if retries.answered_count < MAX_SUPPRESSING_RETRY_COUNT
                    && retries.has_archive_answered(health) =>
            {
                Ok(None)
            }
            _ => result.borrow().clone().transpose(),
        }
    }
}
