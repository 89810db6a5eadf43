//! Timeouts, retries and hedges of one archive request.
//!
//! A stalled attempt is not cancelled: another runs next to it, and the first result counts. So a
//! hung connection costs one stall delay, and an archive that is merely slow still answers. Every
//! request is idempotent. It fails after `MAX_ATTEMPT_COUNT` attempts, or after `PROGRESS_TIMEOUT`
//! in which no attempt received anything.

use std::error::Error as _;
use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use object_store::client::{HttpError, HttpErrorKind};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Result, StorageError};

pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ATTEMPT_COUNT: u32 = 8;
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// The replies of a service that lacks a header or a parameter of a request.
const UNSUPPORTED_CODES: [&str; 4] =
    ["InvalidArgument", "InvalidRequest", "NotImplemented", "501 Not Implemented"];

/// Why an attempt failed.
pub(super) enum AttemptError {
    /// Another attempt may succeed.
    Transient(String),
    /// The result of the request.
    Final(StorageError),
}

impl From<StorageError> for AttemptError {
    fn from(error: StorageError) -> Self {
        Self::Final(error)
    }
}

impl From<object_store::Error> for AttemptError {
    /// `object_store` exposes most HTTP statuses and S3 error codes only as text.
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let causes = || std::iter::successors(error.source(), |cause| (*cause).source());
        let mut text = error.to_string();
        if let Some(root_cause) = causes().last().map(ToString::to_string)
            && !text.contains(&root_cause)
        {
            text = format!("{text}: {root_cause}");
        }
        let contains_any = |patterns: &[&str]| patterns.iter().any(|part| text.contains(part));
        let is_full = contains_any(&["507 Insufficient Storage", "QuotaExceeded"])
            || causes()
                .filter_map(|cause| cause.downcast_ref::<StorageError>())
                .any(|cause| matches!(cause, StorageError::Full(_)));
        Self::Final(match &error {
            _ if is_full => StorageError::Full(format!("the archive tier is full: {text}")),
            // A missing bucket is a configuration error, not evidence that a pack is lost.
            NotFound { .. } if contains_any(&["NoSuchBucket"]) => {
                StorageError::Unavailable(format!("the archive bucket does not exist: {text}"))
            }
            // Neither is the 404 of a proxy or of a wrong endpoint. A reply to HEAD has no code.
            NotFound { .. }
                if contains_any(&["404 Not Found"])
                    && !contains_any(&["NoSuchKey", "performing HEAD "]) =>
            {
                StorageError::Unavailable(format!(
                    "the reply is 404 without the code NoSuchKey; check archive.endpoint: {text}"
                ))
            }
            NotFound { path, .. } => {
                StorageError::NotFound(format!("pack {path} is not in the archive"))
            }
            _ if contains_any(&["s3:DeleteObjectVersion"]) => StorageError::Unavailable(text),
            _ if contains_any(&["InvalidObjectState"]) => StorageError::Unavailable(format!(
                "a pack is in an offline storage class; restore it, and remove the lifecycle rule \
                 that moves packs: {text}"
            )),
            _ if contains_any(&["ExpiredToken", "InvalidToken", "TokenRefreshRequired"]) => {
                StorageError::Unavailable(format!(
                    "the archive refused the session token; check AWS_SESSION_TOKEN: {text}"
                ))
            }
            PermissionDenied { .. } | Unauthenticated { .. } => StorageError::Unavailable(format!(
                "the archive denied access; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and \
                 whether the bucket policy requires AWS_SERVER_SIDE_ENCRYPTION: {text}"
            )),
            _ if contains_any(&["performing PUT "]) && contains_any(&UNSUPPORTED_CODES) => {
                StorageError::Unavailable(format!(
                    "the archive does not accept a header of the upload; it must implement \
                     `If-None-Match: *`, and the settings of AWS_CHECKSUM_ALGORITHM and \
                     AWS_SERVER_SIDE_ENCRYPTION: {text}"
                ))
            }
            _ if contains_any(&["list-type=2"]) && contains_any(&UNSUPPORTED_CODES) => {
                StorageError::Unavailable(format!(
                    "the archive does not accept a listing; it must implement ListObjectsV2 with \
                     the parameter `start-after`: {text}"
                ))
            }
            _ if contains_any(&["416 Range Not Satisfiable", "Invalid range"]) => {
                StorageError::Corrupt(format!("a pack is truncated: {text}"))
            }
            _ => return Self::Transient(text),
        })
    }
}

/// Whether `error` may be the answer to a ranged GET of an empty object.
pub(super) fn is_empty_object_error(error: &object_store::Error) -> bool {
    let text = error.to_string();
    ["non-partial response", "416 Range Not Satisfiable", "Invalid range"]
        .iter()
        .any(|part| text.contains(part))
}

/// Whether the request that failed with `error` certainly has no effect, now or later. That is not
/// so for most 5xx replies, 303 and 408, which a proxy may send while the service works on it.
pub(super) fn is_definite_refusal(error: &object_store::Error) -> bool {
    let was_never_sent = std::iter::successors(error.source(), |cause| (*cause).source())
        .filter_map(|cause| cause.downcast_ref::<HttpError>())
        .any(|cause| cause.kind() == HttpErrorKind::Connect);
    let text = error.to_string();
    let status = text.split_once("status code: ").and_then(|(_, rest)| rest.get(..3)?.parse().ok());
    was_never_sent
        || status.is_some_and(|status: u16| {
            (300..500).contains(&status) && ![303, 408].contains(&status)
        })
        || ["<Code>SlowDown<", "redirect without LOCATION"].iter().any(|part| text.contains(part))
}

/// When the attempts of a request first and last received something.
#[derive(Default)]
pub(super) struct Progress(Mutex<Option<(Instant, Instant)>>);

impl Progress {
    pub fn record(&self) {
        let now = Instant::now();
        self.0.lock().get_or_insert((now, now)).1 = now;
    }

    pub fn get_first_time(&self) -> Option<Instant> {
        self.0.lock().map(|(first, _)| first)
    }

    pub fn get_last_time(&self) -> Option<Instant> {
        self.0.lock().map(|(_, last)| last)
    }
}

/// When a request starts an attempt next to a running one.
#[derive(Clone, Copy, Default)]
pub(super) struct Overlap<'a> {
    /// After this long without progress.
    pub stall_delay: Option<Duration>,
    /// Once, after this long without a first byte, if the function grants it.
    pub hedge: Option<(Duration, &'a (dyn Fn() -> bool + Sync))>,
}

/// Returns 0.5 to 1.5 times the exponential backoff, so that requests that fail together do not retry
/// together. The jitter is a hash of the request and its age, which a simulation reproduces.
fn compute_backoff(attempt_count: u32, description: &str, age: Duration) -> Duration {
    let hash = xxh3_64_with_seed(description.as_bytes(), age.as_nanos() as u64);
    let backoff = (INITIAL_BACKOFF * (1 << (attempt_count - 1))).min(MAX_BACKOFF);
    backoff.mul_f64(0.5 + hash as f64 / u64::MAX as f64)
}

/// Runs `start_attempt(attempt_index)` until one attempt has a final result. The attempts report
/// to `progress`.
pub(super) async fn run_attempts<T, F: Future<Output = Result<T, AttemptError>>>(
    description: &(impl Fn() -> String + Sync),
    mut overlap: Overlap<'_>,
    progress: &Progress,
    start_attempt: impl Fn(u32) -> F,
) -> Result<T> {
    let start_time = Instant::now();
    let mut attempts = FuturesUnordered::new();
    let mut attempt_count = 0;
    let mut last_attempt_time = start_time;
    let mut retry_time = Some(start_time);
    let mut last_error = None;
    loop {
        let now = Instant::now();
        let progress_time = progress.get_last_time();
        let deadline = progress_time.unwrap_or(start_time) + PROGRESS_TIMEOUT;
        let is_exhausted = attempt_count == MAX_ATTEMPT_COUNT;
        if now >= deadline || (is_exhausted && attempts.is_empty()) {
            let reason = last_error.unwrap_or(format!("no response for {PROGRESS_TIMEOUT:?}"));
            return Err(StorageError::Unavailable(format!(
                "the archive tier is unavailable: {} failed after {attempt_count} attempts in \
                 {:.1?}: {reason}",
                description(),
                now - start_time
            )));
        }

        let mut wake_time = deadline;
        if !is_exhausted {
            if let Some((delay, try_acquire_hedge)) = overlap.hedge {
                if now < start_time + delay {
                    wake_time = wake_time.min(start_time + delay);
                } else {
                    overlap.hedge = None;
                    if attempt_count == 1 && progress_time.is_none() && try_acquire_hedge() {
                        retry_time = Some(now);
                    }
                }
            }
            let activity_time = last_attempt_time.max(progress_time.unwrap_or(start_time));
            let stall_time = overlap.stall_delay.map(|delay| activity_time + delay);
            match retry_time.into_iter().chain(stall_time).min() {
                Some(time) if time <= now => {
                    attempts.push(start_attempt(attempt_count));
                    attempt_count += 1;
                    last_attempt_time = now;
                    retry_time = None;
                    continue;
                }
                Some(time) => wake_time = wake_time.min(time),
                None => {}
            }
        }

        tokio::select! {
            biased;
            Some(result) = attempts.next() => match result {
                Ok(value) => return Ok(value),
                Err(AttemptError::Final(error)) => return Err(error),
                Err(AttemptError::Transient(reason)) => {
                    let backoff = compute_backoff(attempt_count, &description(), start_time.elapsed());
                    retry_time = Some(Instant::now() + backoff);
                    last_error = Some(reason);
                }
            },
            () = sleep_until(wake_time) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn backoffs_of_equal_requests_are_spread_around_the_exponential_one() {
        for (attempt_count, expected_ms) in [(3, (50, 149)), (8, (400, 1199))] {
            let backoffs = (0..10_000).map(|age_ns| {
                compute_backoff(attempt_count, "GET claim", Duration::from_nanos(age_ns))
                    .as_millis()
            });
            assert_eq!(backoffs.minmax().into_option(), Some(expected_ms));
        }
    }
}
