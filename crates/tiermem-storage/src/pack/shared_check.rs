//! One check of the archive that all callers of a node share, so that at most one runs at a time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::StorageError;

/// Why a check of the archive has not succeeded.
#[derive(Clone, Debug)]
pub enum CheckError {
    /// The archive has answered, and it is the wrong one or lacks the object.
    Failed(StorageError),
    /// A request got no usable answer, so a later check may succeed.
    Unavailable(StorageError),
}

impl From<StorageError> for CheckError {
    fn from(error: StorageError) -> Self {
        Self::Unavailable(error)
    }
}

impl From<CheckError> for StorageError {
    fn from(error: CheckError) -> Self {
        let (CheckError::Failed(error) | CheckError::Unavailable(error)) = error;
        error
    }
}

pub(super) type CheckResult<T = ()> = Result<T, CheckError>;

/// As a `max_age`, it requires a check that starts after the call.
pub(super) const NEW_CHECK: Duration = Duration::ZERO;

#[derive(Clone)]
struct FinishedCheck {
    /// The value of `start_count` that its start has set.
    number: u64,
    end_time: Instant,
    result: CheckResult,
}

/// The state of one kind of check.
#[derive(Default)]
pub struct SharedCheck {
    start_count: AtomicU64,
    running: tokio::sync::Mutex<()>,
    last: Mutex<Option<FinishedCheck>>,
}

impl SharedCheck {
    /// Whether the latest check has succeeded, and has ended within `max_age`.
    pub(super) fn has_succeeded_within(&self, max_age: Duration) -> bool {
        let last = self.last.lock();
        last.as_ref().is_some_and(|last| last.result.is_ok() && last.end_time.elapsed() < max_age)
    }

    /// The error of the latest check, if it has ended within `max_age`.
    pub(super) fn find_error_within(&self, max_age: Duration) -> Option<CheckError> {
        self.last.lock().clone().filter(|last| last.end_time.elapsed() < max_age)?.result.err()
    }

    /// Succeeds if a check has succeeded that has started after this call, or has ended within `max_age`.
    /// Fails if one has failed that has ended after this call. It runs `check` only if neither is known.
    pub async fn run<F: Future<Output = CheckResult>>(
        &self,
        max_age: Duration,
        check: impl FnOnce() -> F,
    ) -> CheckResult {
        if self.has_succeeded_within(max_age) {
            return Ok(());
        }
        let started_count = self.start_count.load(Ordering::SeqCst);
        let ended_number = self.last.lock().as_ref().map_or(0, |last| last.number);
        let _running = self.running.lock().await;
        let last = self.last.lock().clone();
        if let Some(FinishedCheck { number, end_time, result }) = last {
            let is_usable = match result {
                Ok(()) => number > started_count || end_time.elapsed() < max_age,
                Err(_) => number > ended_number,
            };
            if is_usable {
                return result;
            }
        }
        let number = self.start_count.fetch_add(1, Ordering::SeqCst) + 1;
        let result = Box::pin(check()).await;
        *self.last.lock() =
            Some(FinishedCheck { number, end_time: Instant::now(), result: result.clone() });
        result
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const LATENCY: Duration = Duration::from_millis(100);

    /// Returns how many checks 100 concurrent callers run.
    async fn count_checks(shared: &SharedCheck, max_age: Duration, is_successful: bool) -> u64 {
        let count = AtomicU64::new(0);
        let check = || async {
            count.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(LATENCY).await;
            is_successful.then_some(()).ok_or(StorageError::Unavailable("503".into()).into())
        };
        let results = join_all((0..100).map(|_| shared.run(max_age, check))).await;
        assert!(results.iter().all(|result| result.is_ok() == is_successful));
        count.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_a_success_only_if_it_is_new_enough() {
        let shared = SharedCheck::default();
        assert_eq!(count_checks(&shared, NEW_CHECK, true).await, 2);
        assert_eq!(count_checks(&shared, LATENCY, true).await, 0);
        tokio::time::sleep(LATENCY).await;
        assert_eq!(count_checks(&shared, LATENCY, true).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_callers_share_a_failure_and_later_ones_do_not() {
        let shared = SharedCheck::default();
        assert_eq!(count_checks(&shared, NEW_CHECK, false).await, 1);
        assert_eq!(count_checks(&shared, LATENCY, true).await, 1);
    }
}
