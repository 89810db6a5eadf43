//! Repeats the untimed steps of a run, so that one timeout does not end it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tiermem_client::{Error, ErrorKind};

use crate::failures::FailureLog;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Exceeds every outage that a run injects.
const RETRY_TIMEOUT: Duration = Duration::from_secs(600);

/// Counts the repeated calls of one step. Clones share the count.
#[derive(Clone)]
pub struct Retries {
    failures: Arc<FailureLog>,
    timeout: Duration,
}

fn is_transient(error: &anyhow::Error) -> bool {
    use ErrorKind::*;
    error.downcast_ref::<Error>().is_some_and(|error| {
        matches!(
            error.kind(),
            Unavailable | OutcomeUnknown | TierFull | RateLimited | RequestExpired
        )
    })
}

impl Retries {
    /// The messages about failed attempts start with `category`.
    pub fn new(category: &'static str) -> Self {
        Self { failures: Arc::new(FailureLog::new(category)), timeout: RETRY_TIMEOUT }
    }

    /// Makes one attempt only.
    pub fn disabled() -> Self {
        Self { timeout: Duration::ZERO, ..Self::new("retry") }
    }

    /// Repeats `attempt`, which must be idempotent, while it fails with a transient error of the client.
    pub async fn run_attempts<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let start_time = Instant::now();
        loop {
            match attempt().await {
                Err(error) if is_transient(&error) && start_time.elapsed() < self.timeout => {
                    self.failures.record_failure(format!("{error:#}"));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    pub fn get_count(&self) -> u64 {
        self.failures.get_count()
    }
}
