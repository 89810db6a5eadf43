//! The error of work that was not admitted, and therefore had no effect.

use tiermem_proto::Error;

use crate::Resource;

const RETRY_AFTER_MS: u32 = 100;

/// Why work was not admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RejectionReason {
    /// The resource or its queue has no room for the flow.
    #[error("the tenant has used up its share")]
    Full,
    /// The queueing delay has reached the limit of the resource.
    #[error("the queueing delay has reached its limit")]
    Delay,
    /// The client would not have received the result.
    #[error("the deadline of the call does not cover the queueing delay")]
    Deadline,
}

impl RejectionReason {
    /// All reasons, in the order of their discriminants.
    pub const ALL: [Self; 3] = [Self::Full, Self::Delay, Self::Deadline];

    /// The value of the label `reason` in the metrics.
    pub fn get_label(self) -> &'static str {
        ["full", "delay", "deadline"][self as usize]
    }
}

/// Work that was not admitted. The caller may retry after a backoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is overloaded: {reason} (resource {:?})", resource.get_label())]
pub struct Rejection {
    /// The resource that the work needed.
    pub resource: Resource,
    /// Why the work did not get it.
    pub reason: RejectionReason,
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        let mut error = Self::unavailable(rejection.to_string());
        error.detail.retry_after_ms = RETRY_AFTER_MS;
        error
    }
}
