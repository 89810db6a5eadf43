//! A listener that keeps its connections within a share of the file descriptors of the process.
//!
//! At its limit it closes idle connections to admit new ones: first those that never authenticated,
//! then the least recently used. It does not choose a connection with a call in progress.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// A new connection has this long for its handshake and its first call before it can be evicted.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
/// The pause after a failed `accept`, and between two searches for idle connections.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// One search evicts this fraction of the limit, so that its cost for each connection is constant.
const EVICTION_DIVISOR: usize = 64;

/// The soft limit of this process on open files.
pub fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Accepts at most a fixed number of connections at a time.
pub struct LimitedListener {
    listener: Arc<TcpListener>,
    table: Arc<ConnectionTable>,
}

#[derive(Default)]
struct ConnectionTable {
    limit: usize,
    next_id: AtomicU64,
    connections: Mutex<BTreeMap<u64, Arc<ConnectionState>>>,
    /// The connections with a call in progress.
    active_count: AtomicUsize,
    eviction_count: AtomicU64,
    connection_closed: Notify,
}

struct ConnectionState {
    client_address: SocketAddr,
    usage: Mutex<Usage>,
    eviction: CancellationToken,
}

#[derive(Clone, Copy)]
struct Usage {
    call_count: usize,
    is_authenticated: bool,
    last_use_time: Instant,
}

/// Counts one connection toward the limit until it is dropped.
pub struct ConnectionPermit {
    id: u64,
    handle: ConnectionHandle,
}

/// Records the calls of one connection.
#[derive(Clone)]
pub struct ConnectionHandle {
    table: Arc<ConnectionTable>,
    state: Arc<ConnectionState>,
}

/// Protects a connection from eviction until it is dropped.
pub struct CallGuard(ConnectionHandle);

impl LimitedListener {
    /// Limits `listener` to `limit` connections.
    pub fn new(listener: impl Into<Arc<TcpListener>>, limit: usize) -> Self {
        let table = ConnectionTable { limit: limit.max(1), ..Default::default() };
        Self { listener: listener.into(), table: Arc::new(table) }
    }

    /// Returns the next connection. It retries after every error, such as a lack of descriptors.
    pub async fn accept(&self) -> (TcpStream, ConnectionPermit) {
        let table = &self.table;
        while table.connections.lock().len() >= table.limit {
            table.evict_idle_connections();
            let _ = timeout(RETRY_INTERVAL, table.connection_closed.notified()).await;
        }
        let (socket, client_address) = loop {
            match self.listener.accept().await {
                Ok(connection) => break connection,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            table.evict_idle_connections();
            sleep(RETRY_INTERVAL).await;
        };
        let usage = Usage { call_count: 0, is_authenticated: false, last_use_time: Instant::now() };
        let state = Arc::new(ConnectionState {
            client_address,
            usage: usage.into(),
            eviction: Default::default(),
        });
        let id = table.next_id.fetch_add(1, Relaxed);
        table.connections.lock().insert(id, state.clone());
        (socket, ConnectionPermit { id, handle: ConnectionHandle { table: table.clone(), state } })
    }

    /// Counts the evictions since the previous call.
    pub fn take_eviction_count(&self) -> u64 {
        self.table.eviction_count.swap(0, Relaxed)
    }
}

impl ConnectionTable {
    fn evict_idle_connections(&self) {
        let now = Instant::now();
        let rank = |state: &Arc<ConnectionState>| {
            let Usage { call_count, is_authenticated, last_use_time } = *state.usage.lock();
            let is_new = !is_authenticated && now < last_use_time + MIN_IDLE_DURATION;
            let is_idle = call_count == 0 && !is_new;
            is_idle.then(|| ((is_authenticated, last_use_time), state.clone()))
        };
        let mut candidates: Vec<_> = self.connections.lock().values().filter_map(rank).collect();
        candidates.sort_by_key(|(rank, _)| *rank);
        // A connection with a recent call goes only if no other can, because its next request may be under way.
        let is_unused = |((_, time), _): &((bool, Instant), _)| now >= *time + MIN_IDLE_DURATION;
        if candidates.iter().any(is_unused) {
            candidates.retain(is_unused);
        }
        candidates.truncate(self.limit.div_ceil(EVICTION_DIVISOR));
        self.eviction_count.fetch_add(candidates.len() as u64, Relaxed);
        candidates.iter().for_each(|(_, state)| state.eviction.cancel());
    }
}

impl ConnectionPermit {
    /// The handle for the calls of this connection.
    pub fn get_handle(&self) -> ConnectionHandle {
        self.handle.clone()
    }

    /// Completes when the owner must close the connection and drop this permit.
    pub fn wait_for_eviction(&self) -> WaitForCancellationFutureOwned {
        self.handle.state.eviction.clone().cancelled_owned()
    }

    /// Runs `connection`, which owns the socket, until it ends or is evicted.
    pub async fn run_until_evicted(self, connection: impl Future<Output = ()>) {
        self.handle.state.eviction.run_until_cancelled(connection).await;
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.handle.table.connections.lock().remove(&self.id);
        self.handle.table.connection_closed.notify_one();
    }
}

impl ConnectionHandle {
    /// The remote address of the connection.
    pub fn get_client_address(&self) -> SocketAddr {
        self.state.client_address
    }

    /// Records the start of an authenticated call.
    pub fn begin_call(&self) -> CallGuard {
        let mut usage = self.state.usage.lock();
        if usage.call_count == 0 {
            self.table.active_count.fetch_add(1, Relaxed);
        }
        usage.call_count += 1;
        usage.is_authenticated = true;
        CallGuard(self.clone())
    }

    /// As [`Self::begin_call`], but leaves a sixteenth of the connections idle, so that a new
    /// connection can always be admitted. The error is the limit on connections with calls.
    pub fn try_begin_call(&self) -> Result<CallGuard, usize> {
        let is_refused = self.is_at_active_limit() && self.state.usage.lock().call_count == 0;
        if is_refused { Err(self.get_active_limit()) } else { Ok(self.begin_call()) }
    }

    /// Whether [`Self::try_begin_call`] refuses the calls of idle connections.
    pub fn is_at_active_limit(&self) -> bool {
        self.table.active_count.load(Relaxed) >= self.get_active_limit()
    }

    /// Whether a call has begun on this connection.
    pub fn is_authenticated(&self) -> bool {
        self.state.usage.lock().is_authenticated
    }

    fn get_active_limit(&self) -> usize {
        self.table.limit - self.table.limit.div_ceil(16)
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        let mut usage = self.0.state.usage.lock();
        usage.call_count -= 1;
        if usage.call_count == 0 {
            usage.last_use_time = Instant::now();
            self.0.table.active_count.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connections_with_frequent_calls_do_not_keep_a_new_one_out() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let listener = LimitedListener::new(listener, 1);
        let _client = TcpStream::connect(address).await.unwrap();
        let permit = listener.accept().await.1;
        drop(permit.get_handle().begin_call());
        listener.table.evict_idle_connections();
        assert!(permit.handle.state.eviction.is_cancelled());
    }

    #[tokio::test]
    async fn eviction_prefers_unauthenticated_connections_and_spares_calls() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (listener, mut permits) = (LimitedListener::new(listener, 3), Vec::new());
        for _ in 0..3 {
            let _client = TcpStream::connect(address).await.unwrap();
            permits.push(listener.accept().await.1);
        }
        let _call = permits[0].get_handle().try_begin_call().unwrap();
        let second_call = permits[1].get_handle().try_begin_call().unwrap();
        assert_eq!(permits[2].get_handle().try_begin_call().err(), Some(2));
        drop(second_call);
        sleep(MIN_IDLE_DURATION).await;
        for expected in [vec![0, 1], vec![0], vec![0]] {
            listener.table.evict_idle_connections();
            permits.retain(|permit| !permit.handle.state.eviction.is_cancelled());
            assert_eq!(Vec::from_iter(permits.iter().map(|permit| permit.id)), expected);
        }
    }
}
