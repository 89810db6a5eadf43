//! Relates calls to their connections, of which only a limited number may be busy.

use std::sync::Arc;

use hyper::http::Extensions;
use tiermem_admission::{FlowId, Permit, Resource};
use tiermem_node::NodeService;
use tiermem_proto::{Error, Result};
use tiermem_security::{CallGuard, ConnectionHandle, get_descriptor_limit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const RETRY_AFTER_MS: u32 = 100;
/// Enough for a probe beside a call.
const FREE_STREAM_COUNT: usize = 2;

/// The streams of a gRPC connection that the limit on connections covers. They are never refused.
#[derive(Clone)]
pub(crate) struct FreeStreams(Arc<Semaphore>);

impl Default for FreeStreams {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(FREE_STREAM_COUNT)))
    }
}

/// Counts one stream until it is dropped.
#[derive(Default)]
pub(crate) struct StreamPermit {
    _free: Option<OwnedSemaphorePermit>,
    _charged: Option<Permit>,
}

/// Admits the gRPC stream of the request with `extensions`, or fails with a retryable error.
pub(crate) fn admit_stream(
    service: &NodeService,
    extensions: &Extensions,
    flow: FlowId,
) -> Result<StreamPermit> {
    let free_streams = extensions.get::<FreeStreams>();
    let free = free_streams.and_then(|streams| streams.0.clone().try_acquire_owned().ok());
    // A node has no admission control until it has joined a cluster.
    let admission = free.is_none().then(|| service.get_admission().ok()).flatten();
    let charged = admission.map(|admission| admission.admit_now(Resource::CallStreams, flow, 1));
    Ok(StreamPermit { _free: free, _charged: charged.transpose()? })
}

/// Admits a stream that waits for changes. It takes no stream that a call could use.
pub(crate) fn admit_watch(service: &NodeService, flow: FlowId) -> Result<StreamPermit> {
    let permit = service.get_admission()?.admit_now(Resource::Watches, flow, 1)?;
    Ok(StreamPermit { _free: None, _charged: Some(permit) })
}

/// The connection that has delivered the request with `extensions`.
pub(crate) fn get_connection(extensions: &Extensions) -> Result<&ConnectionHandle> {
    extensions.get().ok_or_else(|| Error::internal("the request has no connection"))
}

/// Admits a data call on `connection`, or fails with a retryable error.
pub(crate) fn begin_data_call(connection: &ConnectionHandle) -> Result<CallGuard> {
    connection.try_begin_call().map_err(|limit| {
        let mut error = Error::unavailable(format!(
            "the node has reached its limit of {limit} client connections with calls in progress; \
             raise its memory or its limit of {} open files, or add nodes",
            get_descriptor_limit()
        ));
        error.detail.retry_after_ms = RETRY_AFTER_MS;
        error
    })
}
