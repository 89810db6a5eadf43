//! Decides what follows a failed attempt. There is no I/O here. Invariants:
//! - Once an attempt of a write may have been applied, only success or a recorded error is
//!   definite. Every other end of the call is `OutcomeUnknown`.
//! - A request ID is replaced only if no attempt with it can have been applied.

use std::time::Duration;

use crate::requirement::Requirement;
use crate::{Error, ErrorKind, RequestId, format_request_id};

const MAX_BACKOFF: Duration = Duration::from_millis(50);
/// The interval between retries of a write whose outcome a definite-looking error leaves open.
const REJECTED_WRITE_BACKOFF: Duration = Duration::from_millis(250);

/// How repeated attempts of a call affect the cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Semantics {
    /// No effect.
    Read,
    /// Has an effect, but repeating it is harmless.
    Idempotent,
    /// As `Idempotent`, but an interrupted attempt may keep its effect although a later one is refused.
    TwoPhase,
    /// Deduplicated by a request ID that this call issued.
    Write,
    /// Deduplicated by a request ID of the user, with which an earlier call may have been applied.
    RetriedWrite,
    /// Deduplicated by a request ID of another client, which tracks its own earlier attempts.
    ForwardedWrite,
}

/// Why an attempt did not succeed.
#[derive(Clone, Debug)]
pub(crate) enum Failure {
    /// The node cannot have received the complete request.
    NotSent(String),
    /// The node may have received the request, but no reply arrived.
    NoReply(String),
    /// The node replied with an error.
    Rejected(Error),
    /// The attempt had no effect, and no further attempt is possible.
    Aborted(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Rejected(error)
    }
}

impl Failure {
    /// The delay before the next attempt. The first retry usually follows a hint, so it is
    /// immediate unless the node asks for a delay.
    pub fn compute_backoff(&self, attempt_index: usize) -> Duration {
        if let Self::Rejected(error) = self {
            match error.kind() {
                ErrorKind::NotLeader => {}
                ErrorKind::TierFull | ErrorKind::QuotaExceeded | ErrorKind::RateLimited => {
                    return REJECTED_WRITE_BACKOFF;
                }
                _ if error.detail.retry_after_ms > 0 => {
                    let delay = Duration::from_millis(error.detail.retry_after_ms.into());
                    let max_factor = f64::from(2 << attempt_index.min(3));
                    return delay.mul_f64(rand::random_range(1.0..=max_factor));
                }
                _ => {}
            }
        }
        if attempt_index == 0 {
            return Duration::ZERO;
        }
        let limit = Duration::from_millis(2 << attempt_index.min(8)).min(MAX_BACKOFF);
        limit.mul_f64(rand::random_range(0.5..=1.0))
    }
}

/// The next step of a call.
#[derive(Debug, PartialEq)]
pub(crate) enum Decision {
    Retry,
    /// Retry with a new request ID of this issue time.
    Reissue {
        cluster_time_us: u64,
    },
    Fail(Error),
}

/// What the failed attempts of one call have established.
pub(crate) struct RetryState {
    semantics: Semantics,
    pub request_id: Option<RequestId>,
    may_be_applied: bool,
    last_error: Option<Error>,
    /// Whether `last_error` is the reply of a node.
    has_reply: bool,
    /// Each attempt checks it before it sends the request.
    pub requirement: Option<Requirement>,
}

impl RetryState {
    pub fn new(semantics: Semantics, request_id: Option<RequestId>) -> Self {
        let may_be_applied = semantics == Semantics::RetriedWrite;
        Self {
            semantics,
            request_id,
            may_be_applied,
            last_error: None,
            has_reply: false,
            requirement: None,
        }
    }

    pub fn with_requirement(self, requirement: Option<Requirement>) -> Self {
        Self { requirement, ..self }
    }

    /// Continues the call with the request ID and the semantics of `other`.
    pub fn adopt_request_id(&mut self, other: &Self) {
        (self.semantics, self.request_id) = (other.semantics, other.request_id);
        self.may_be_applied |= other.may_be_applied;
    }

    pub fn needs_request_id(&self) -> bool {
        self.semantics == Semantics::Write && self.request_id.is_none()
    }

    pub fn may_replace_request_id(&self) -> bool {
        self.semantics == Semantics::Write && !self.may_be_applied
    }

    pub fn handle_failure(&mut self, failure: Failure) -> Decision {
        let error = match failure {
            Failure::NotSent(reason) => return self.retry_without_reply(reason),
            Failure::NoReply(reason) => {
                self.may_be_applied |= self.semantics != Semantics::Read;
                return self.retry_without_reply(reason);
            }
            Failure::Aborted(mut error) => {
                if let (ErrorKind::Unavailable, Some(cause)) = (error.kind(), &self.last_error) {
                    error.message = format!("{error}; the previous attempt failed: {cause}");
                }
                return Decision::Fail(self.qualify_error(error));
            }
            Failure::Rejected(error) if error.detail.recorded => return Decision::Fail(error),
            Failure::Rejected(error) => error,
        };
        if error.detail.may_reissue && self.semantics == Semantics::Write {
            self.may_be_applied = false;
        }
        let has_wrong_issue_time =
            error.kind() == ErrorKind::RequestExpired || error.detail.cluster_time_us != 0;
        match error.kind() {
            ErrorKind::NotLeader | ErrorKind::Unavailable | ErrorKind::RateLimited => {
                self.retry_after(error)
            }
            ErrorKind::Internal | ErrorKind::OutcomeUnknown => {
                self.may_be_applied |= self.semantics != Semantics::Read;
                self.retry_after(error)
            }
            _ if has_wrong_issue_time && self.may_replace_request_id() => {
                let cluster_time_us = error.detail.cluster_time_us;
                self.last_error = Some(error);
                Decision::Reissue { cluster_time_us }
            }
            // The floor of accepted issue times only rises, and a token stays revoked, so no retry
            // can learn the result.
            ErrorKind::RequestExpired | ErrorKind::PermissionDenied => {
                Decision::Fail(self.qualify_error(error))
            }
            _ if self.semantics == Semantics::TwoPhase => Decision::Fail(self.qualify_error(error)),
            _ if self.may_be_applied && self.semantics != Semantics::Idempotent => {
                self.retry_after(error)
            }
            _ => Decision::Fail(error),
        }
    }

    /// The error of a call that has timed out. `summary` names the timeout and the endpoints.
    pub fn describe_timeout(&self, summary: &str) -> Error {
        self.qualify_error(match &self.last_error {
            None => Error::unavailable(summary),
            Some(error) if matches!(error.kind(), ErrorKind::Internal | ErrorKind::RateLimited) => {
                Error::new(error.kind(), format!("{summary}: {error}"))
            }
            Some(error) if error.kind() == ErrorKind::NotLeader => Error::unavailable(format!(
                "{summary}: the shard has no reachable leader; `tiermem status` shows why"
            )),
            Some(error) => Error::unavailable(format!("{summary}: {error}")),
        })
    }

    fn retry_after(&mut self, error: Error) -> Decision {
        (self.last_error, self.has_reply) = (Some(error), true);
        Decision::Retry
    }

    /// The timeout of a call can interrupt an attempt that has just begun. The reply to the attempt
    /// before it then states why the call fails, so one missing reply does not replace that error.
    fn retry_without_reply(&mut self, reason: String) -> Decision {
        let error = match &self.last_error {
            Some(cause) if self.has_reply && cause.kind() != ErrorKind::NotLeader => {
                Error::new(cause.kind(), format!("{cause}; the next attempt failed: {reason}"))
            }
            _ => Error::unavailable(reason),
        };
        (self.last_error, self.has_reply) = (Some(error), false);
        Decision::Retry
    }

    /// Replaces an error that claims "no effect" if an earlier attempt may have had one.
    pub fn qualify_error(&self, error: Error) -> Error {
        if !self.may_be_applied {
            return error;
        }
        let message = format!("{error}; the request may have been applied");
        match self.request_id {
            None => Error::new(ErrorKind::OutcomeUnknown, message),
            Some(request_id) => {
                let message = format!("{message} (request_id {})", format_request_id(request_id));
                Error::new(ErrorKind::OutcomeUnknown, message).with_request_id(request_id)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Semantics::*;
    use super::*;
    use crate::ErrorKind::*;

    const REQUEST_ID: RequestId = RequestId { issue_time_us: 1, nonce_high: 2, nonce_low: 3 };

    #[derive(Debug, PartialEq)]
    enum Expected {
        Fails(ErrorKind),
        /// The call retries, and has this error if the timeout expires now.
        Retries(ErrorKind),
        Reissues,
    }
    use Expected::*;

    #[test]
    fn backoff_depends_on_the_failure_and_the_attempt() {
        let reject = |kind, retry_after_ms| {
            let mut error = Error::new(kind, "rejected");
            error.detail.retry_after_ms = retry_after_ms;
            Failure::Rejected(error)
        };
        let cases = [
            (reject(NotLeader, 100), 0, 0..=0),
            (reject(TierFull, 0), 0, 250..=250),
            (reject(Unavailable, 100), 0, 100..=200),
            (reject(Unavailable, 100), 1000, 100..=1600),
            (Failure::NoReply("connection reset".into()), 1000, 25..=50),
        ];
        for (failure, attempt_index, expected_ms) in cases {
            let backoff = failure.compute_backoff(attempt_index);
            assert!(expected_ms.contains(&backoff.as_millis()), "{backoff:?} after {failure:?}");
        }
    }

    #[test]
    fn failures_lead_to_expected_outcome() {
        let not_sent = || Failure::NotSent("connection refused".into());
        let no_reply = || Failure::NoReply("connection reset".into());
        let reject = |kind| Failure::Rejected(Error::new(kind, "rejected"));
        let abort = || Failure::Aborted(Error::invalid_argument("the source failed"));
        let record = |kind| {
            let mut error = Error::new(kind, "recorded");
            error.detail.recorded = true;
            Failure::Rejected(error)
        };
        let mut expiry = Error::request_expired(1, 2);
        expiry.detail.may_reissue = true;
        let cases = [
            (Write, vec![no_reply(), Failure::Rejected(expiry)], Reissues),
            (Write, vec![not_sent(), reject(NotLeader), reject(Unavailable)], Retries(Unavailable)),
            (Write, vec![not_sent(), reject(TierFull)], Fails(TierFull)),
            (Write, vec![reject(Conflict)], Fails(Conflict)),
            (Write, vec![no_reply()], Retries(OutcomeUnknown)),
            (Write, vec![no_reply(), not_sent()], Retries(OutcomeUnknown)),
            (Write, vec![no_reply(), reject(TierFull)], Retries(OutcomeUnknown)),
            (Write, vec![no_reply(), reject(Conflict)], Retries(OutcomeUnknown)),
            (Write, vec![no_reply(), record(Conflict)], Fails(Conflict)),
            (Write, vec![reject(Internal), reject(Unavailable)], Retries(OutcomeUnknown)),
            (Write, vec![reject(OutcomeUnknown), reject(NotLeader)], Retries(OutcomeUnknown)),
            (Write, vec![not_sent(), reject(RequestExpired)], Reissues),
            (Write, vec![no_reply(), reject(RequestExpired)], Fails(OutcomeUnknown)),
            (Write, vec![not_sent(), abort()], Fails(InvalidArgument)),
            (Write, vec![no_reply(), abort()], Fails(OutcomeUnknown)),
            (RetriedWrite, vec![not_sent()], Retries(OutcomeUnknown)),
            (RetriedWrite, vec![reject(TierFull)], Retries(OutcomeUnknown)),
            (RetriedWrite, vec![reject(RequestExpired)], Fails(OutcomeUnknown)),
            (RetriedWrite, vec![record(InvalidArgument)], Fails(InvalidArgument)),
            (ForwardedWrite, vec![reject(TierFull)], Fails(TierFull)),
            (ForwardedWrite, vec![reject(RequestExpired)], Fails(RequestExpired)),
            (ForwardedWrite, vec![no_reply(), reject(TierFull)], Retries(OutcomeUnknown)),
            (Idempotent, vec![no_reply()], Retries(OutcomeUnknown)),
            (Idempotent, vec![no_reply(), reject(NotFound)], Fails(NotFound)),
            (TwoPhase, vec![not_sent(), reject(InvalidArgument)], Fails(InvalidArgument)),
            (TwoPhase, vec![no_reply(), reject(InvalidArgument)], Fails(OutcomeUnknown)),
            (Read, vec![no_reply()], Retries(Unavailable)),
            (Read, vec![reject(Internal)], Retries(Internal)),
            (Read, vec![reject(Internal), no_reply()], Retries(Internal)),
            (Read, vec![reject(RateLimited), not_sent()], Retries(RateLimited)),
            (Read, vec![reject(RateLimited), no_reply(), not_sent()], Retries(Unavailable)),
            (Write, vec![reject(RateLimited), no_reply()], Retries(OutcomeUnknown)),
            (Read, vec![no_reply(), reject(InvalidArgument)], Fails(InvalidArgument)),
        ];
        for (semantics, mut failures, expected) in cases {
            let case_name = format!("{semantics:?} after {failures:?}");
            let mut state = RetryState::new(semantics, Some(REQUEST_ID));
            let last_failure = failures.pop().unwrap();
            for failure in failures {
                assert_eq!(state.handle_failure(failure), Decision::Retry, "case: {case_name}");
            }
            let extract_kind = |error: Error| {
                let expected_id = (error.kind() == OutcomeUnknown).then_some(REQUEST_ID);
                assert_eq!(error.detail.request_id, expected_id, "case: {case_name}");
                error.kind()
            };
            let actual = match state.handle_failure(last_failure) {
                Decision::Retry => Retries(extract_kind(state.describe_timeout("timeout"))),
                Decision::Reissue { .. } => Reissues,
                Decision::Fail(error) => Fails(extract_kind(error)),
            };
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}
