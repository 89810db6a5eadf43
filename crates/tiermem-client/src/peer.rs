//! The connection to one endpoint, and whether it answers.
//!
//! Invariant: writes only use a connection on which a probe (`GetRouting`) has been answered, so a
//! node that was never reachable causes no unknown outcome.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tiermem_proto::api::memory_client::MemoryClient;
use tiermem_proto::api::{GetRoutingRequest, Routing};
use tokio::time::{Instant, sleep_until};
use tonic::Status;
use tonic::transport::Endpoint;

use crate::channel::{ActivityTime, Channel, ChannelFactory};
use crate::locks::Mutex;
use crate::pipeline::Pipeline;
use crate::socket_monitor::SocketMonitor;
use crate::{Error, ErrorKind, Result, limits};

/// A connection that delivers nothing for this long during a probe, plus four times the lowest
/// round-trip time, is replaced.
const INACTIVITY_TIMEOUT: Duration = Duration::from_millis(500);
/// How often a probe reads the counters of its socket.
const SOCKET_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A probe can wait behind an upload in the buffer of a proxy, which those counters do not show. Each
/// replacement therefore doubles `INACTIVITY_TIMEOUT`, up to this many times.
const MAX_INACTIVITY_DOUBLINGS: u32 = 4;
/// The doublings end this long after the last replacement, or by [`InterruptedCall::finish`].
const INACTIVITY_BACKOFF_PERIOD: Duration = Duration::from_secs(300);
/// The limit for connecting and answering the first probe.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A channel that may have reached the wrong node is replaced at this age, which resolves its name again.
const MIN_CHANNEL_AGE: Duration = Duration::from_secs(1);
/// A node reports a failed probe to its clients for this long. It exceeds `CONNECT_TIMEOUT`.
const FAILURE_REPORT_TTL: Duration = Duration::from_secs(10);
const FRAME_BYTES: u32 = 64 << 10;
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// A node buffers this much of each download that it forwards.
const FORWARDED_STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// Far above the stream window, so that unread downloads do not block other calls.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// A connection on which a probe has been answered, except for the first read of a client.
#[derive(Clone)]
pub(crate) struct Connection {
    pub channel: Channel,
    pub pipeline: Arc<Pipeline>,
    pub peer: Arc<Peer>,
    generation: u64,
}

impl Connection {
    /// Whether a probe has failed on this connection.
    pub fn is_broken(&self) -> bool {
        self.peer.state.lock().generation != self.generation
    }
}

/// Why a probe got no answer.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ProbeFailure {
    Unreachable,
    /// The client has refused the certificate of the node, which no retry changes.
    InvalidCertificate,
}

#[derive(Default)]
struct PeerState {
    channel: Option<Channel>,
    /// The channel of a first read, until the first probe takes it.
    unconfirmed_channel: Option<Channel>,
    /// Replaced together with `channel`.
    pipeline: Arc<Pipeline>,
    /// When `channel` answered its first probe.
    channel_time: Option<Instant>,
    /// The node that answered the latest probe, or 0 if its build does not report that.
    node_id: u32,
    /// The nodes to which that node could not forward calls.
    unreachable_node_ids: Vec<u32>,
    /// Since the latest probe, a call has expected another node than that of `channel`.
    has_wrong_node: bool,
    generation: u64,
    /// Set from a failure, or from the first probe, until the selected cluster answers a probe.
    unreachable_since: Option<Instant>,
    probe_start: Option<Instant>,
    is_probing: bool,
    /// How often inactivity has ended a connection, and when it last did.
    timeouts: Option<(u32, Instant)>,
    round_trip_time: Option<Duration>,
    last_error: Option<String>,
    /// The identity of the cluster in the answer to the latest probe, or 0 if that routing had none.
    cluster_identity: Option<u64>,
    /// When `cluster_identity` last changed.
    identity_change_time: Option<Instant>,
    /// The start of the latest probe that has ended.
    finished_probe_start: Option<Instant>,
    /// How the latest probe was refused, and when it started.
    denial: Option<(Error, Instant)>,
    /// Why the latest probe got no answer, and when it started.
    probe_failure: Option<(ProbeFailure, Instant)>,
}

impl PeerState {
    fn count_recent_timeouts(&self) -> u32 {
        let recent = self.timeouts.filter(|(_, time)| time.elapsed() < INACTIVITY_BACKOFF_PERIOD);
        recent.map_or(0, |(count, _)| count.min(MAX_INACTIVITY_DOUBLINGS))
    }
}

pub(crate) struct Peer {
    pub address: Arc<str>,
    endpoint: Endpoint,
    channels: ChannelFactory,
    state: Mutex<PeerState>,
    activity_time: ActivityTime,
    /// Each [`InterruptedCall`] holds one reference.
    interrupted_calls: Arc<()>,
    /// The reads that would have sent it a term query, but found no responsive stream.
    pub voter_miss_count: AtomicU32,
}

/// A call that is retried because its connection to a peer was replaced.
pub(crate) struct InterruptedCall {
    peer: Arc<Peer>,
    registration: Arc<()>,
}

impl InterruptedCall {
    pub fn new(peer: &Arc<Peer>) -> Self {
        Self { peer: peer.clone(), registration: peer.interrupted_calls.clone() }
    }

    /// Notes that an attempt has succeeded after `attempt_duration`. If the last interrupted call
    /// succeeds at once, the replaced connection was dead and not slow.
    pub fn finish(self, attempt_duration: Duration) {
        drop(self.registration);
        let is_last = Arc::strong_count(&self.peer.interrupted_calls) == 1;
        let mut state = self.peer.state.lock();
        if is_last
            && attempt_duration < INACTIVITY_TIMEOUT + state.round_trip_time.unwrap_or_default()
        {
            state.timeouts = None;
        }
    }
}

/// The exclusive right to probe a peer.
pub(crate) struct Probe(pub Arc<Peer>);

impl Peer {
    pub fn new(address: &str, channels: &ChannelFactory) -> Result<Self> {
        let endpoint = channels
            .create_endpoint(address)?
            .connect_timeout(CONNECT_TIMEOUT)
            .max_frame_size(FRAME_BYTES)
            .initial_stream_window_size(match channels.is_forwarding {
                true => FORWARDED_STREAM_WINDOW_BYTES,
                false => STREAM_WINDOW_BYTES,
            })
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        Ok(Self {
            address: address.into(),
            endpoint,
            channels: channels.clone(),
            state: Mutex::default(),
            activity_time: ActivityTime::default(),
            interrupted_calls: Arc::default(),
            voter_miss_count: AtomicU32::new(0),
        })
    }

    /// The connection, if the peer is reachable.
    pub fn get_connection(self: &Arc<Self>) -> Option<Connection> {
        let state = self.state.lock();
        let channel = state.channel.as_ref().filter(|_| state.unreachable_since.is_none())?.clone();
        let pipeline = state.pipeline.clone();
        Some(Connection { channel, pipeline, peer: self.clone(), generation: state.generation })
    }

    /// Whether the connection is known to lead to another node than `node_id`, as after a stale DNS
    /// record. If so, a later probe replaces it.
    pub fn detect_wrong_node(&self, node_id: u32) -> bool {
        let mut state = self.state.lock();
        let is_wrong = ![0, node_id].contains(&state.node_id);
        state.has_wrong_node |= is_wrong;
        is_wrong
    }

    /// Notes a `NotLeader` reply that names the node that was called. Only that shows a wrong node whose
    /// build does not report its ID.
    pub fn record_own_redirect(&self) {
        let mut state = self.state.lock();
        state.has_wrong_node |= state.node_id == 0;
    }

    /// Whether the channel may lead to a wrong node, or to one in another cluster or in none.
    fn needs_new_channel(&self) -> bool {
        let state = self.state.lock();
        let id = state.cluster_identity;
        (state.has_wrong_node || id.is_none() || self.is_foreign_identity(id))
            && state.channel_time.is_some_and(|time| time.elapsed() >= MIN_CHANNEL_AGE)
    }

    /// Creates the connection that the first probe will use. Returns `None` if it exists already.
    pub fn open_unconfirmed_connection(self: &Arc<Self>) -> Option<Connection> {
        let mut state = self.state.lock();
        if state.probe_start.is_some() || state.unconfirmed_channel.is_some() {
            return None;
        }
        let channel = self.channels.connect_lazily(&self.endpoint, self.activity_time.clone());
        state.unconfirmed_channel = Some(channel.clone());
        let pipeline = state.pipeline.clone();
        Some(Connection { channel, pipeline, peer: self.clone(), generation: state.generation })
    }

    pub fn get_cluster_identity(&self) -> Option<u64> {
        self.state.lock().cluster_identity
    }

    /// Whether the answer to the latest probe had another identity than the selected one.
    pub fn has_foreign_identity(&self) -> bool {
        self.is_foreign_identity(self.get_cluster_identity())
    }

    fn is_foreign_identity(&self, id: Option<u64>) -> bool {
        id.is_some_and(|id| id != 0 && id != self.channels.cluster_identity.load(Ordering::Relaxed))
    }

    /// Whether the peer is in another cluster than the selected one, or has failed a probe that
    /// started after `reporter` changed its identity.
    pub fn has_left_cluster(&self, reporter: &Peer) -> bool {
        let change_time = reporter.state.lock().identity_change_time;
        let state = self.state.lock();
        self.is_foreign_identity(state.cluster_identity)
            || state.cluster_identity.is_none() && state.finished_probe_start > change_time
    }

    /// Lets calls use the peer if its latest answer had the newly selected `cluster_identity`.
    pub fn record_selection(&self, cluster_identity: u64) {
        let mut state = self.state.lock();
        if state.cluster_identity == Some(cluster_identity) {
            (state.unreachable_since, state.last_error) = (None, None);
        }
    }

    pub fn get_unreachable_duration(&self) -> Duration {
        self.state.lock().unreachable_since.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Whether the latest probe is recent. Probes run only on demand, so older knowledge may be outdated.
    pub fn has_recent_probe(&self) -> bool {
        self.state.lock().probe_start.is_some_and(|time| time.elapsed() < FAILURE_REPORT_TTL)
    }

    /// Whether no probe has ended, and none has been running for `max_duration`.
    pub fn is_untried(&self, max_duration: Duration) -> bool {
        let state = self.state.lock();
        state.finished_probe_start.is_none()
            && state.probe_start.is_none_or(|time| time.elapsed() < max_duration)
    }

    /// Whether the peer has reported that it cannot forward calls to `node_id`.
    pub fn reports_unreachable(&self, node_id: u32) -> bool {
        self.state.lock().unreachable_node_ids.contains(&node_id)
    }

    /// Why the peer cannot serve calls.
    pub fn describe_problem(&self) -> Option<String> {
        let state = self.state.lock();
        let inactivity = state.unreachable_since.map(|_| "no reply");
        let reason = state.last_error.as_deref().or(inactivity)?;
        Some(format!("{}: {reason}", self.address))
    }

    /// The `PermissionDenied` answer to a probe that started at or after `time`.
    pub fn get_denial_since(&self, time: Instant) -> Option<Error> {
        let state = self.state.lock();
        state.denial.as_ref().filter(|(_, start)| *start >= time).map(|(error, _)| error.clone())
    }

    /// The failure of a probe that started at or after `time`.
    pub fn get_probe_failure_since(&self, time: Instant) -> Option<ProbeFailure> {
        let failure = self.state.lock().probe_failure;
        failure.filter(|(_, start)| *start >= time).map(|(failure, _)| failure)
    }

    /// Notes that a stream has advanced, so that a probe behind its data does not time out.
    pub fn record_activity(&self) {
        *self.activity_time.lock() = Some(Instant::now());
    }

    /// Keeps calls away from the peer until it answers a probe.
    pub fn record_failure(&self, reason: &str) {
        let mut state = self.state.lock();
        state.unreachable_since.get_or_insert_with(Instant::now);
        state.last_error = Some(reason.to_owned());
    }

    /// Returns `None` if a probe is running or started less than `interval` ago.
    pub fn begin_probe(self: &Arc<Self>, interval: Duration) -> Option<Probe> {
        let mut state = self.state.lock();
        if state.is_probing || state.probe_start.is_some_and(|time| time.elapsed() < interval) {
            return None;
        }
        let now = Instant::now();
        (state.is_probing, state.probe_start) = (true, Some(now));
        if state.channel.is_none() {
            state.unreachable_since.get_or_insert(now);
        }
        Some(Probe(self.clone()))
    }

    async fn wait_for_inactivity(&self, socket: &SocketMonitor, start: Instant, timeout: Duration) {
        let mut counters = socket.read_counters();
        loop {
            let previous = std::mem::replace(&mut counters, socket.read_counters());
            if counters.has_advanced_since(&previous) {
                self.record_activity();
            }
            let last_activity = *self.activity_time.lock();
            let deadline = last_activity.map_or(start, |time| time.max(start)) + timeout;
            if deadline <= Instant::now() {
                return;
            }
            sleep_until(deadline.min(Instant::now() + SOCKET_CHECK_INTERVAL)).await;
        }
    }
}

impl Probe {
    /// Asks the peer for its routing, and updates its reachability.
    pub async fn fetch_routing(&self, request: GetRoutingRequest) -> Option<Routing> {
        let peer = &self.0;
        let start = Instant::now();
        let timeout_count = peer.state.lock().count_recent_timeouts();
        let needs_new_channel = peer.needs_new_channel();
        let (channel, timeout, is_new_channel) = match &mut *peer.state.lock() {
            PeerState { channel: Some(channel), round_trip_time: Some(time), .. }
                if !needs_new_channel =>
            {
                (channel.clone(), INACTIVITY_TIMEOUT * (1 << timeout_count) + 4 * *time, false)
            }
            PeerState { unconfirmed_channel, .. } => {
                let connect =
                    || peer.channels.connect_lazily(&peer.endpoint, peer.activity_time.clone());
                (unconfirmed_channel.take().unwrap_or_else(connect), CONNECT_TIMEOUT, true)
            }
        };
        let socket = channel.socket.clone();
        let mut stub =
            MemoryClient::new(channel.clone()).max_decoding_message_size(limits::MAX_MESSAGE_BYTES);
        let result = tokio::select! {
            biased;
            result = stub.get_routing(request) => result,
            () = peer.wait_for_inactivity(&socket, start, timeout) => {
                let mut state = peer.state.lock();
                // A peer that does not answer on a new connection either is down, and not slow.
                state.timeouts = state.channel.is_some().then(|| (timeout_count + 1, Instant::now()));
                Err(Status::unavailable("no reply"))
            }
        };
        let mut state = peer.state.lock();
        let routing = result.as_ref().ok().map(tonic::Response::get_ref);
        let id = routing.map(|routing| routing.identity.as_ref().map_or(0, |identity| identity.id));
        if state.cluster_identity != id {
            (state.cluster_identity, state.identity_change_time) = (id, Some(Instant::now()));
        }
        state.node_id = routing.map_or(0, |routing| routing.node_id);
        state.unreachable_node_ids =
            routing.map(|routing| routing.unreachable_node_ids.clone()).unwrap_or_default();
        state.finished_probe_start = Some(start);
        state.last_error = result.as_ref().err().map(describe_status);
        let error = result.as_ref().err().map(Error::from_status);
        let denial = error.clone().flatten().filter(|e| e.kind() == ErrorKind::PermissionDenied);
        state.denial = denial.map(|denial| (denial, start));
        if let (Err(status), Some(None)) = (&result, error) {
            let failure = classify_probe_failure(status);
            state.probe_failure = Some((failure, start));
            if state.round_trip_time.is_none() && is_handshake_failure(status) {
                let advice = match failure {
                    ProbeFailure::InvalidCertificate => {
                        "TIERMEM_CA_CERTIFICATE must be the ca.pem of this cluster"
                    }
                    ProbeFailure::Unreachable => peer.channels.get_handshake_advice(),
                };
                state.last_error = Some(format!("{} ({advice})", describe_status(status)));
            }
            (state.channel, state.pipeline) = (None, Arc::default());
            state.generation += 1;
            state.unreachable_since.get_or_insert(start);
            return None;
        }
        let elapsed = start.elapsed();
        state.round_trip_time = Some(state.round_trip_time.map_or(elapsed, |t| t.min(elapsed)));
        if is_new_channel {
            // The calls in progress keep the previous channel and its pipeline.
            if state.channel.replace(channel).is_some() {
                state.pipeline = Arc::default();
            }
            state.channel_time = Some(Instant::now());
        }
        (state.has_wrong_node, state.probe_failure) = (false, None);
        state.unreachable_since =
            peer.is_foreign_identity(id).then(|| state.unreachable_since.unwrap_or(start));
        result.ok().map(tonic::Response::into_inner)
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.0.state.lock().is_probing = false;
    }
}

/// Iterates over the causes of a transport failure, outermost first.
pub(crate) fn iterate_causes(
    status: &Status,
) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(std::error::Error::source(status), |cause| cause.source())
}

fn classify_probe_failure(status: &Status) -> ProbeFailure {
    // The source of an I/O error skips the error that it wraps.
    let mut tls_errors = iterate_causes(status)
        .filter_map(|cause| cause.downcast_ref::<std::io::Error>()?.get_ref()?.downcast_ref());
    match tls_errors.any(|error| matches!(error, &rustls::Error::InvalidCertificate(_))) {
        true => ProbeFailure::InvalidCertificate,
        false => ProbeFailure::Unreachable,
    }
}

/// Whether the node was reached, but the connection then failed.
fn is_handshake_failure(status: &Status) -> bool {
    use std::io::ErrorKind::{BrokenPipe, ConnectionReset, InvalidData, UnexpectedEof};
    let mut causes = iterate_causes(status).peekable();
    let has_cause = causes.peek().is_some();
    let kind = causes.filter_map(|cause| cause.downcast_ref::<std::io::Error>()).last();
    has_cause
        && kind.is_none_or(|cause| {
            matches!(cause.kind(), BrokenPipe | ConnectionReset | InvalidData | UnexpectedEof)
        })
}

/// The root cause of `status`.
pub(crate) fn describe_status(status: &Status) -> String {
    match iterate_causes(status).last() {
        Some(cause) => cause.to_string(),
        None if status.message().is_empty() => status.code().to_string(),
        None => status.message().to_owned(),
    }
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn probe_waits_while_the_peer_acknowledges_an_upload() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut receiver = listener.accept().unwrap().0;
        receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        sender.set_nonblocking(true).unwrap();
        let monitor = SocketMonitor::default();
        let socket = tokio::net::TcpStream::from_std(sender.try_clone().unwrap()).unwrap();
        let _socket = monitor.register_socket(socket);
        let peer = Peer::new("127.0.0.1:1", &ChannelFactory::new(&Default::default())).unwrap();
        let inactivity = peer.wait_for_inactivity(&monitor, Instant::now(), INACTIVITY_TIMEOUT);
        let (mut inactivity, mut buffer) = (std::pin::pin!(inactivity), vec![0; 64 << 10]);
        for _ in 0..20 {
            while sender.write(&buffer).is_ok() {}
            assert!(futures::poll!(&mut inactivity).is_pending());
            let previous = monitor.read_counters();
            while !monitor.read_counters().has_advanced_since(&previous) {
                receiver.read_exact(&mut buffer).unwrap();
            }
            tokio::time::advance(SOCKET_CHECK_INTERVAL).await;
        }
        // The send queue remains, but no longer advances.
        tokio::time::timeout(20 * INACTIVITY_TIMEOUT, inactivity).await.unwrap();
    }
}
