//! Deduplicates the changes of operators, so that a late attempt cannot undo a newer change.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, api};

/// Every delta of the map carries the whole log.
const MAX_REQUEST_COUNT: usize = 128;

/// The issue time and the nonce of a request ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperatorRequest(u64, u64);

impl From<api::RequestId> for OperatorRequest {
    fn from(id: api::RequestId) -> Self {
        Self(id.issue_time_us, id.nonce_high.rotate_left(32) ^ id.nonce_low)
    }
}

/// The latest applied requests. Any earlier one has an issue time below `floor_us`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RequestLog {
    requests: Arc<BTreeSet<OperatorRequest>>,
    /// The lowest issue time of a new request.
    pub floor_us: u64,
}

impl RequestLog {
    /// Whether `request` has been applied. It fails if the log can no longer tell.
    pub(crate) fn contains(&self, request: OperatorRequest) -> Result<bool, Error> {
        let (is_recorded, floor_us) = (self.requests.contains(&request), self.floor_us);
        if is_recorded || request.0 >= floor_us {
            return Ok(is_recorded);
        }
        Err(Error::request_expired(request.0, floor_us))
    }

    pub(crate) fn insert(&mut self, request: OperatorRequest) {
        let requests = Arc::make_mut(&mut self.requests);
        requests.insert(request);
        if requests.len() > MAX_REQUEST_COUNT
            && let Some(OperatorRequest(issue_time_us, _)) = requests.pop_first()
        {
            self.floor_us = issue_time_us.saturating_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::ErrorKind;

    use super::*;

    #[test]
    fn evicted_request_is_refused() {
        let mut log = RequestLog::default();
        for time_us in 0..=MAX_REQUEST_COUNT as u64 {
            assert_eq!(log.contains(OperatorRequest(time_us, 1)), Ok(false));
            log.insert(OperatorRequest(time_us, 1));
        }
        assert_eq!(log.contains(OperatorRequest(1, 1)), Ok(true));
        let error = log.contains(OperatorRequest(0, 1)).unwrap_err();
        assert_eq!((error.kind(), error.detail.cluster_time_us), (ErrorKind::RequestExpired, 1));
    }
}
