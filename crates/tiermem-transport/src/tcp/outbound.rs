//! The connections that this node opens. One task owns each, and connects when it has work.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use tiermem_proto::codec;
use tiermem_security::{Acceptor, Connector, Resolver};
use tiermem_storage::Tasks;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::budget::{ByteBudget, Reservation};
use super::connection::{
    CalleeBody, CalleeFrame, CallerFrame, FramedStream, HANDSHAKE_TIMEOUT, IfKnown, OutdatedPeer,
    encode_frame, measure_frame, open_framed_stream, run_connection,
};
use super::frame_writer::WriterSlot;
use super::inbound::accept_connections;
use super::liveness::Role;
use super::reply_paths::{MessageOrigin, ReplyPaths};
use super::{Handler, Protocol, TransportError, TransportFailure};
use crate::messages::{Lane, hash_address};

/// The unsent messages and the unanswered requests of one connection.
const QUEUE_BYTES: usize = 64 << 20;
/// For this long after a failed attempt to connect, calls fail at once.
pub(super) const RECONNECT_BACKOFF: Duration = Duration::from_millis(50);
/// A connection without traffic for one or two such periods is closed, which ends its pings.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Nothing shows whether a connection of [`Lane::Discovery`] has reached the node that has its address
/// now. New calls therefore use another connection after this period. The old one is closed after the
/// first such period that ends without a pending call.
const DISCOVERY_CONNECTION_TTL: Duration = Duration::from_secs(5);

type Reply<P> = oneshot::Sender<Result<<P as Protocol>::Response, TransportFailure>>;

/// Takes the replies to messages. It is empty until the node serves its peers.
type ReplyHandler<P> = OnceLock<Box<dyn Fn(<P as Protocol>::Message) + Send + Sync>>;

/// The connections of a node.
pub struct Transport<P: Protocol> {
    local_name: Arc<str>,
    connector: Connector,
    tasks: Tasks,
    next_call_id: AtomicU64,
    /// For each lane, by peer address.
    links: [RwLock<HashMap<String, Arc<Link<P>>>>; Lane::Discovery as usize + 1],
    reply_paths: Arc<ReplyPaths>,
    reply_handler: Arc<ReplyHandler<P>>,
}

/// The queue of one connection.
struct Link<P: Protocol> {
    queue: mpsc::UnboundedSender<Outgoing<P>>,
    budget: ByteBudget,
    /// Each frame in `queue` holds one reference.
    queued_frames: Arc<()>,
    state: Arc<LinkState>,
}

/// What a link shares with its task.
#[derive(Default)]
struct LinkState {
    writer_slot: WriterSlot,
    /// Whether new calls need another link; see [`DISCOVERY_CONNECTION_TTL`].
    is_expired: AtomicBool,
    /// Whether the latest attempt to connect has failed.
    is_unreachable: AtomicBool,
}

impl<P: Protocol> Link<P> {
    fn queue_frame(&self, frame: Bytes, call: Option<(u64, Reply<P>)>, reservation: Reservation) {
        let _registration = self.queued_frames.clone();
        let _ = self.queue.send(Outgoing::Frame { frame, call, reservation, _registration });
    }

    /// Writes `frame` on the calling thread, unless it is large or the connection has a backlog.
    fn try_write_frame(&self, frame: &impl Serialize, frame_bytes: usize) -> bool {
        self.state.writer_slot.lock().as_mut().is_some_and(|writer| {
            Arc::strong_count(&self.queued_frames) == 1
                && writer.try_write_frame(frame, frame_bytes)
        })
    }
}

enum Outgoing<P: Protocol> {
    Frame {
        frame: Bytes,
        call: Option<(u64, Reply<P>)>,
        reservation: Reservation,
        _registration: Arc<()>,
    },
    /// The caller of the call with this ID has left.
    Cancel(u64),
}

impl<P: Protocol> Outgoing<P> {
    fn fail(self, failure: &TransportFailure) {
        if let Self::Frame { call: Some((_, reply)), .. } = self {
            let _ = reply.send(Err(failure.clone()));
        }
    }
}

/// A queued call. Dropping it before the response has arrived cancels the call.
struct PendingCall<P: Protocol> {
    call_id: u64,
    queue: mpsc::UnboundedSender<Outgoing<P>>,
    response: oneshot::Receiver<Result<P::Response, TransportFailure>>,
}

impl<P: Protocol> Drop for PendingCall<P> {
    fn drop(&mut self) {
        if !self.response.is_terminated() {
            let _ = self.queue.send(Outgoing::Cancel(self.call_id));
        }
    }
}

impl<P: Protocol> Transport<P> {
    /// Creates a transport whose connections end when `tasks` stops.
    pub fn new(local_name: &str, connector: Connector, tasks: &Tasks) -> Self {
        Self {
            local_name: local_name.into(),
            connector,
            tasks: tasks.clone(),
            next_call_id: AtomicU64::new(0),
            links: Default::default(),
            reply_paths: Arc::default(),
            reply_handler: Arc::default(),
        }
    }

    /// Accepts connections, and passes what all connections carry to `handler`, until the tasks stop.
    pub fn serve_peers(
        &self,
        listener: Arc<TcpListener>,
        acceptor: Acceptor,
        handler: Arc<impl Handler<P>>,
    ) {
        // The handler may own this transport.
        let weak_handler = Arc::downgrade(&handler);
        self.reply_handler.get_or_init(|| {
            Box::new(move |message| {
                if let Some(handler) = weak_handler.upgrade() {
                    handler.handle_message(message);
                }
            })
        });
        let reply_paths = self.reply_paths.clone();
        accept_connections(listener, acceptor, &self.local_name, handler, reply_paths, &self.tasks);
    }

    /// Sends `message` over the connection on which the node at `address` sends its messages of
    /// `request_lane`. Without one, it uses [`Lane::Control`].
    ///
    /// It also does so while this node cannot connect to `address`. That node then gets no replies, and
    /// cannot keep a leadership for which it would have to serve calls.
    pub fn send_reply(&self, address: &str, request_lane: Lane, message: &P::Message) {
        let is_unreachable = (self.links[Lane::Control as usize].read().get(address))
            .is_some_and(|link| link.state.is_unreachable.load(Ordering::Relaxed));
        let origin = MessageOrigin { address_hash: hash_address(address), lane: request_lane };
        let slot = self.reply_paths.get_writer_slot(origin).filter(|_| !is_unreachable);
        let is_written = slot.is_some_and(|slot| {
            let frame = CalleeFrame { call_id: 0, body: CalleeBody::<(), _>::Message(message) };
            let size = codec::measure_encoding(&frame);
            slot.lock().as_mut().is_some_and(|writer| writer.try_write_frame(&frame, size))
        });
        if !is_written {
            self.send(address, Lane::Control, message);
        }
    }

    /// Writes or queues `message`. It is lost if the queue is full or the connection fails.
    pub fn send(&self, address: &str, lane: Lane, message: &P::Message) {
        let frame = CallerFrame::<_, ()>::Message(message);
        let size = match measure_frame(&frame) {
            Ok(size) => size,
            Err(reason) => return tracing::error!(address, reason, "dropped a peer message"),
        };
        let link = self.get_link(address, lane);
        if !link.try_write_frame(&frame, size)
            && let Some(reservation) = link.budget.try_reserve(size)
        {
            link.queue_frame(encode_frame(&frame, size), None, reservation);
        }
    }

    /// Sends `request` and waits for the response, or for the failure of the connection.
    pub async fn call(
        &self,
        address: &str,
        lane: Lane,
        request: P::Request,
    ) -> Result<P::Response, TransportError> {
        let make_error = |failure| TransportError { address: address.to_owned(), failure };
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let request = CallerFrame::<(), _>::Request { call_id, request };
        let size = measure_frame(&request).map_err(TransportFailure::Other).map_err(make_error)?;
        let link = self.get_link(address, lane);
        let reservation = link.budget.reserve(size).await;
        let (frame, (reply, response)) = (encode_frame(&request, size), oneshot::channel());
        drop(request);
        link.queue_frame(frame, Some((call_id, reply)), reservation);
        let mut call = PendingCall { call_id, queue: link.queue.clone(), response };
        let response = (&mut call.response).await;
        response
            .unwrap_or_else(|_| Err(TransportFailure::Other("this node is stopping".into())))
            .map_err(make_error)
    }

    pub(crate) fn get_resolver(&self) -> &Resolver {
        &self.connector.resolver
    }

    fn get_link(&self, address: &str, lane: Lane) -> Arc<Link<P>> {
        let links = &self.links[lane as usize];
        let is_usable = |link: &Link<P>| !link.state.is_expired.load(Ordering::Relaxed);
        if let Some(link) = links.read().get(address).filter(|link| is_usable(link)) {
            return link.clone();
        }
        let start_link = || {
            let (queue, receiver) = mpsc::unbounded_channel();
            let state = Arc::<LinkState>::default();
            self.tasks.spawn(run_link(
                address.to_owned(),
                lane,
                self.local_name.clone(),
                self.connector.clone(),
                state.clone(),
                self.reply_handler.clone(),
                receiver,
            ));
            let budget = ByteBudget::new(QUEUE_BYTES);
            Arc::new(Link { queue, budget, queued_frames: Arc::default(), state })
        };
        let mut links = links.write();
        let link = links.entry(address.to_owned()).or_insert_with(start_link);
        if !is_usable(link) {
            *link = start_link();
        }
        link.clone()
    }
}

async fn run_link<P: Protocol>(
    address: String,
    lane: Lane,
    local_name: Arc<str>,
    connector: Connector,
    state: Arc<LinkState>,
    reply_handler: Arc<ReplyHandler<P>>,
    mut queue: mpsc::UnboundedReceiver<Outgoing<P>>,
) {
    let mut has_reported_mismatch = false;
    while let Some(first) = queue.recv().await {
        if matches!(first, Outgoing::Cancel(_)) {
            continue;
        }
        let connect = async {
            open_framed_stream(connector.connect(&address).await?, P::get_versions(), &local_name)
                .await
        };
        let result = timeout(HANDSHAKE_TIMEOUT, connect).await;
        let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        state.is_unreachable.store(result.is_err(), Ordering::Relaxed);
        match result {
            Ok((_, stream)) => {
                let error =
                    run_calls(stream, lane, &state, &reply_handler, first, &mut queue).await;
                if error.kind() == io::ErrorKind::InvalidData {
                    tracing::warn!(address, %error, "closed a peer connection");
                } else {
                    tracing::debug!(address, %error, "a peer connection ended");
                }
            }
            Err(error) => {
                let is_mismatch = error.kind() == io::ErrorKind::InvalidData;
                if is_mismatch && !has_reported_mismatch {
                    has_reported_mismatch = true;
                    tracing::error!(address, %error, "cannot connect to a peer");
                }
                let reason = format!("cannot connect: {error}");
                let is_outdated = error.get_ref().is_some_and(|cause| cause.is::<OutdatedPeer>());
                let failure = match is_mismatch {
                    true if is_outdated => TransportFailure::OutdatedPeer(reason),
                    true => TransportFailure::Handshake(reason),
                    false => TransportFailure::Other(reason),
                };
                first.fail(&failure);
                let deadline = Instant::now() + RECONNECT_BACKOFF;
                while let Ok(Some(outgoing)) = timeout_at(deadline, queue.recv()).await {
                    outgoing.fail(&failure);
                }
            }
        }
    }
}

/// Runs one connection, and fails the calls that it has not answered.
async fn run_calls<P: Protocol>(
    stream: FramedStream,
    lane: Lane,
    LinkState { writer_slot, is_expired, .. }: &LinkState,
    reply_handler: &ReplyHandler<P>,
    first: Outgoing<P>,
    queue: &mut mpsc::UnboundedReceiver<Outgoing<P>>,
) -> io::Error {
    let pending = Mutex::new(HashMap::<u64, (Reply<P>, Reservation)>::new());
    let prepare_frame = |outgoing: Outgoing<P>| match outgoing {
        Outgoing::Frame { call: Some((_, reply)), .. } if reply.is_closed() => None,
        Outgoing::Frame { frame, call, reservation, .. } => {
            if let Some((call_id, reply)) = call {
                pending.lock().insert(call_id, (reply, reservation));
            }
            Some(frame)
        }
        Outgoing::Cancel(call_id) => {
            let was_sent = pending.lock().remove(&call_id).is_some();
            was_sent.then(|| codec::encode(&CallerFrame::<(), ()>::Cancel { call_id }).into())
        }
    };
    let handle_frame = |frame: CalleeFrame<IfKnown<P::Response>, IfKnown<P::Message>>, _| {
        let result = match frame.body {
            CalleeBody::Response(IfKnown(response)) => {
                response.ok_or_else(|| "this build does not know the response".to_owned())
            }
            CalleeBody::Failure(reason) => Err(reason),
            CalleeBody::Message(IfKnown(message)) => {
                if let Some((handle_message, message)) = reply_handler.get().zip(message) {
                    handle_message(message);
                }
                return;
            }
        };
        if let Some((reply, _)) = pending.lock().remove(&frame.call_id) {
            let _ = reply.send(result.map_err(TransportFailure::Other));
        }
    };
    let wait_until_idle = async {
        let is_discovery = lane == Lane::Discovery;
        loop {
            sleep(if is_discovery { DISCOVERY_CONNECTION_TTL } else { IDLE_TIMEOUT }).await;
            is_expired.store(is_discovery, Ordering::Relaxed);
            let was_used = (writer_slot.lock().as_mut())
                .is_some_and(|writer| std::mem::take(&mut writer.was_used));
            if pending.lock().is_empty() && (is_discovery || !was_used) {
                return io::Error::other("the connection is idle");
            }
        }
    };
    let role = Role::Caller(&|| !pending.lock().is_empty());
    let error = tokio::select! {
        biased;
        error = wait_until_idle => error,
        error = run_connection(stream, role, writer_slot, Some(first), queue, prepare_frame, handle_frame) => error,
    };
    for (reply, _) in pending.into_inner().into_values() {
        let _ = reply.send(Err(TransportFailure::Other(error.to_string())));
    }
    error
}
