//! Relates calls to their connections, of which only a limited number may be busy.

use hyper::http::Extensions;
use tiermem_proto::{Error, Result};
use tiermem_security::{CallGuard, ConnectionHandle, get_descriptor_limit};

const RETRY_AFTER_MS: u32 = 100;

/// The connection that has delivered the request with `extensions`.
pub(crate) fn get_connection(extensions: &Extensions) -> Result<&ConnectionHandle> {
    extensions.get().ok_or_else(|| Error::internal("the request has no connection"))
}

/// Admits a data call on `connection`, or fails with a retryable error.
pub(crate) fn begin_data_call(connection: &ConnectionHandle) -> Result<CallGuard> {
    connection.try_begin_call().map_err(|limit| {
        let mut error = Error::unavailable(format!(
            "the node has reached its limit of {limit} client connections with calls in progress; \
             raise its limit of {} open files, or add nodes",
            get_descriptor_limit()
        ));
        error.detail.retry_after_ms = RETRY_AFTER_MS;
        error
    })
}
