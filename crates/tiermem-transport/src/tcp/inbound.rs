//! The connections that peers open to this node.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_security::{Acceptor, ConnectionHandle, LimitedListener};
use tiermem_storage::Tasks;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::sync::CancellationToken;

use super::budget::{ByteBudget, Reservation};
use super::connection::{
    CalleeBody, CalleeFrame, CallerFrame, HANDSHAKE_TIMEOUT, IfKnown, encode_frame, measure_frame,
    open_framed_stream, run_connection,
};
use super::liveness::Role;
use super::recipient::RecipientCheck;
use super::reply_paths::ReplyPaths;
use super::{Handler, Protocol};
use crate::limits::compute_connection_limits;

/// The calls of one connection that are running or whose response is queued. More are refused.
const MAX_CONCURRENT_CALLS: usize = 16_384;
/// The requests of those calls. A caller has far less unanswered, so only the calls that it has
/// abandoned, as on a stalled disk, reach this limit.
const REQUEST_BYTES: usize = 256 << 20;
/// The bulk responses of one connection that are being read or are queued.
pub(super) const RESPONSE_BYTES: usize = 64 << 20;

/// A response, and what its call holds until the response is written.
struct QueuedResponse {
    frame: Bytes,
    /// Present for a bulk read.
    cancellation: Option<(u64, CancellationToken)>,
    _admission: Option<(OwnedSemaphorePermit, Reservation)>,
    _reservation: Option<Reservation>,
}

/// Accepts connections and passes what they carry to `handler`, until `tasks` stops.
pub(super) fn accept_connections<P: Protocol>(
    listener: Arc<TcpListener>,
    acceptor: Acceptor,
    local_name: &str,
    handler: Arc<impl Handler<P>>,
    reply_paths: Arc<ReplyPaths>,
    tasks: &Tasks,
) {
    let (local_name, connection_tasks) = (Arc::<str>::from(local_name), tasks.clone());
    let listener = LimitedListener::new(listener, compute_connection_limits().peer_count);
    tasks.spawn(async move {
        loop {
            let (stream, permit) = listener.accept().await;
            let Ok(address) = stream.peer_addr() else { continue };
            let connection = serve_connection(
                stream,
                permit.get_handle(),
                acceptor.clone(),
                local_name.clone(),
                handler.clone(),
                reply_paths.clone(),
                connection_tasks.clone(),
            );
            connection_tasks.spawn(permit.run_until_evicted(async move {
                let error = connection.await;
                if error.kind() == io::ErrorKind::InvalidData {
                    tracing::warn!(%address, %error, "refused a peer connection");
                } else {
                    tracing::debug!(%address, %error, "a peer connection ended");
                }
            }));
        }
    });
}

async fn serve_connection<P: Protocol>(
    stream: TcpStream,
    connection: ConnectionHandle,
    acceptor: Acceptor,
    local_name: Arc<str>,
    handler: Arc<impl Handler<P>>,
    reply_paths: Arc<ReplyPaths>,
    tasks: Tasks,
) -> io::Error {
    let handshake = async {
        open_framed_stream(acceptor.accept(stream).await?, P::get_versions(), &local_name).await
    };
    let (peer_name, stream) = match tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await {
        Ok(Ok(connection)) => connection,
        Ok(Err(error)) => return error,
        Err(elapsed) => return elapsed.into(),
    };
    // A peer closes its idle connections by itself, so only an incomplete handshake is evicted.
    let _guard = connection.begin_call();
    let call_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS));
    let request_budget = ByteBudget::new(REQUEST_BYTES);
    let response_budget = ByteBudget::new(RESPONSE_BYTES);
    // Removing a bulk read from this map, or dropping the map, cancels the read.
    let bulk_reads = Mutex::new(HashMap::new());
    let (responses, mut queue) = mpsc::unbounded_channel();
    let refuse_call = |call_id, reason| {
        let frame = encode_response::<P>(call_id, Err(reason));
        let _ = responses.send(QueuedResponse {
            frame,
            cancellation: None,
            _admission: None,
            _reservation: None,
        });
    };
    let recipients = RecipientCheck::default();
    let (writer_slot, accepts_replies) = (Arc::default(), stream.accepts_replies);
    let handle_frame = |frame, frame_bytes| match frame {
        CallerFrame::Message(IfKnown(Some(message))) => {
            recipients.record_frame(|| handler.is_message_recipient(&message));
            let origin = P::find_origin(&message).filter(|_| accepts_replies);
            if handler.handle_message(message)
                && let Some(origin) = origin
            {
                reply_paths.record_message(origin, &writer_slot);
            }
        }
        CallerFrame::Message(IfKnown(None)) => {
            tracing::debug!(peer_name, "dropped an unknown message")
        }
        CallerFrame::Cancel { call_id } => drop(bulk_reads.lock().remove(&call_id)),
        CallerFrame::Request { call_id, request: IfKnown(None) } => {
            refuse_call(call_id, format!("the build of node {local_name} does not know this call"));
        }
        CallerFrame::Request { call_id, request: IfKnown(Some(request)) } => {
            recipients.record_frame(|| handler.is_request_recipient(&request));
            let permit = call_permits.clone().try_acquire_owned().ok();
            let admission = permit.zip(request_budget.try_reserve(frame_bytes));
            if admission.is_none() {
                let reason = format!(
                    "more than {MAX_CONCURRENT_CALLS} calls or {REQUEST_BYTES} bytes of requests \
                     are in progress"
                );
                return refuse_call(call_id, reason);
            }
            let response_bytes = P::estimate_response_bytes(&request);
            let bulk_read = (response_bytes > 0).then(|| {
                let token = CancellationToken::new();
                bulk_reads.lock().insert(call_id, token.clone().drop_guard());
                (token, response_budget.clone())
            });
            let (handler, responses) = (handler.clone(), responses.clone());
            tasks.spawn(async move {
                let mut reservation = None;
                if let Some((token, budget)) = &bulk_read {
                    reservation = token.run_until_cancelled(budget.reserve(response_bytes)).await;
                    if token.is_cancelled() {
                        return;
                    }
                }
                let response = handler.handle_request(request).await;
                let _ = responses.send(QueuedResponse {
                    frame: encode_response::<P>(call_id, Ok(response)),
                    cancellation: bulk_read.map(|(token, _)| (call_id, token)),
                    _admission: admission,
                    _reservation: reservation,
                });
            });
        }
    };
    let prepare_frame = |response: QueuedResponse| {
        if let Some((call_id, token)) = &response.cancellation {
            if token.is_cancelled() {
                return None;
            }
            bulk_reads.lock().remove(call_id);
        }
        Some(response.frame)
    };
    let run_frames = run_connection(
        stream,
        Role::Callee,
        &writer_slot,
        None,
        &mut queue,
        prepare_frame,
        handle_frame,
    );
    let error = tokio::select! {
        biased;
        error = recipients.wait_for_mismatch() => error,
        error = run_frames => error,
    };
    io::Error::new(error.kind(), format!("node {peer_name}: {error}"))
}

fn encode_response<P: Protocol>(call_id: u64, result: Result<P::Response, String>) -> Bytes {
    let body = result.map_or_else(CalleeBody::<_, ()>::Failure, CalleeBody::Response);
    let frame = CalleeFrame { call_id, body };
    match measure_frame(&frame) {
        Ok(size) => encode_frame(&frame, size),
        Err(reason) => encode_response::<P>(call_id, Err(reason)),
    }
}
