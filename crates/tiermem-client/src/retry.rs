//! Decides what follows a failed attempt. There is no I/O here. Invariants:
//! - Once an attempt of a write may have been applied, only success or a recorded error is
//!   definite. Every other end of the call is `OutcomeUnknown`.
//! - A request ID is replaced only if no attempt with it can have been applied.

use crate::{Error, ErrorKind, RequestId, format_request_id};

/// How repeated attempts of a call affect the cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Semantics {
    /// No effect.
    Read,
    /// Has an effect, but repeating it is harmless.
    Idempotent,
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
}

impl RetryState {
    pub fn new(semantics: Semantics, request_id: Option<RequestId>) -> Self {
        let may_be_applied = semantics == Semantics::RetriedWrite;
        Self { semantics, request_id, may_be_applied, last_error: None }
    }

    pub fn needs_request_id(&self) -> bool {
        self.semantics == Semantics::Write && self.request_id.is_none()
    }

    pub fn handle_failure(&mut self, failure: Failure) -> Decision {
        let error = match failure {
            Failure::NotSent(reason) => return self.retry_after(Error::unavailable(reason)),
            Failure::NoReply(reason) => {
                self.may_be_applied |= self.semantics != Semantics::Read;
                return self.retry_after(Error::unavailable(reason));
            }
            Failure::Aborted(error) => return Decision::Fail(self.qualify_error(error)),
            Failure::Rejected(error) if error.detail.recorded => return Decision::Fail(error),
            Failure::Rejected(error) => error,
        };
        match error.kind() {
            ErrorKind::NotLeader | ErrorKind::Unavailable => self.retry_after(error),
            ErrorKind::Internal | ErrorKind::OutcomeUnknown => {
                self.may_be_applied |= self.semantics != Semantics::Read;
                self.retry_after(error)
            }
            ErrorKind::RequestExpired
                if self.semantics == Semantics::Write && !self.may_be_applied =>
            {
                let cluster_time_us = error.detail.cluster_time_us;
                self.last_error = Some(error);
                Decision::Reissue { cluster_time_us }
            }
            // The floor of accepted issue times only rises, so no retry can learn the result.
            ErrorKind::RequestExpired => Decision::Fail(self.qualify_error(error)),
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
            Some(error) if error.kind() == ErrorKind::Internal => {
                Error::internal(format!("{summary}: {error}"))
            }
            Some(error) => Error::unavailable(format!("{summary}: {error}")),
        })
    }

    fn retry_after(&mut self, error: Error) -> Decision {
        self.last_error = Some(error);
        Decision::Retry
    }

    /// Replaces an error that claims "no effect" if an earlier attempt may have had one.
    fn qualify_error(&self, error: Error) -> Error {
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
