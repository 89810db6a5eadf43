//! The listener and its connections.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::{HttpResponse, StdError};
use tiermem_config::EmulatorConfig;
use tiermem_security::{
    Acceptor, ConnectionHandle, Credentials, LimitedListener, check_listen_address,
    get_descriptor_limit,
};
use tokio::net::{TcpListener, TcpStream};

use crate::access::AccessControl;
use crate::gateway::Gateway;
use crate::store::Store;
use crate::{ArchiveError, Latency};

/// A socket and the files of its request, with a margin for the other files of the process.
const DESCRIPTORS_PER_CONNECTION: usize = 4;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The parameters of [`ArchiveServer::bind`].
#[derive(Clone, Debug)]
pub struct ArchiveOptions {
    /// Holds the objects. It is created if it is absent.
    pub data_directory: PathBuf,
    /// Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// Latency, bandwidth and capacity.
    pub emulator: EmulatorConfig,
    /// They turn on TLS and signatures. A `listen_address` beyond loopback requires them.
    pub credentials: Option<Credentials>,
    /// A further name or address for the certificate, for stock S3 clients.
    pub advertise_host: Option<String>,
}

/// An S3-compatible service that has locked its directory and listens on its port.
pub struct ArchiveServer {
    listener: TcpListener,
    local_address: SocketAddr,
    gateway: Arc<Gateway>,
    acceptor: Acceptor,
    access: Arc<AccessControl>,
}

impl ArchiveServer {
    /// Listens, then opens or creates the data directory. Connections wait until [`Self::serve`].
    pub async fn bind(options: ArchiveOptions) -> Result<Self, ArchiveError> {
        let ArchiveOptions {
            data_directory,
            listen_address: address,
            emulator,
            credentials,
            advertise_host,
        } = options;
        check_listen_address(address, credentials.as_ref())?;
        let acceptor = match &credentials {
            Some(credentials) => {
                credentials.issue_identity(address, advertise_host.as_deref())?.create_acceptor()?
            }
            None => Acceptor::default(),
        };
        let access = Arc::new(AccessControl::new(credentials.as_ref()));
        let latency = Latency { min: emulator.latency_min, p99: emulator.latency_p99 };
        latency.validate("latency_").map_err(ArchiveError::InvalidConfiguration)?;
        if emulator.bandwidth.as_u64() == 0 {
            let message = "bandwidth is 0, expected a positive size".to_owned();
            return Err(ArchiveError::InvalidConfiguration(message));
        }

        let create_listen_error = |cause| ArchiveError::Listen { address, cause };
        let listener = TcpListener::bind(address).await.map_err(create_listen_error)?;
        let local_address = listener.local_addr().map_err(create_listen_error)?;
        let capacity = emulator.capacity.as_u64();
        let store = tokio::task::spawn_blocking(move || Store::open(&data_directory, capacity))
            .await
            .expect("opening the store does not panic")?;
        let gateway = Arc::new(Gateway::new(store, latency, &emulator));
        Ok(Self { listener, local_address, gateway, acceptor, access })
    }

    /// The address on which the service listens.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves until `shutdown` completes, then closes all connections and unlocks the directory.
    /// An interrupted write takes effect entirely or not at all.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) {
        let Self { listener, gateway, acceptor, access, .. } = self;
        let listener =
            LimitedListener::new(listener, get_descriptor_limit() / DESCRIPTORS_PER_CONNECTION);
        let tasks = gateway.tasks.clone();
        let _stop_tasks_on_drop = tasks.stop_token.clone().drop_guard();
        let mut shutdown = pin!(shutdown);
        let waiting_connections = Arc::new(Mutex::new(Vec::new()));
        loop {
            let accepted = tokio::select! {
                biased;
                () = &mut shutdown => break,
                accepted = listener.accept() => accepted,
            };
            waiting_connections.lock().push(accepted);
            let (gateway, access, acceptor) = (gateway.clone(), access.clone(), acceptor.clone());
            let waiting_connections = waiting_connections.clone();
            // Each task serves the newest connection. In arrival order, an overloaded service would
            // reach each one only after its client has timed out and has opened another.
            tasks.spawn(async move {
                let newest = waiting_connections.lock().pop();
                let (socket, permit) = newest.expect("each task has its own entry");
                let handle = permit.get_handle();
                let connection = serve_connection(gateway, access, acceptor, socket, handle);
                permit.run_until_evicted(connection).await;
            });
        }
        drop(listener);
        tasks.stop_token.cancel();
        tasks.tracker.close();
        tasks.tracker.wait().await;
    }
}

async fn serve_connection(
    gateway: Arc<Gateway>,
    access: Arc<AccessControl>,
    acceptor: Acceptor,
    socket: TcpStream,
    connection: ConnectionHandle,
) {
    let handshake = tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await;
    let socket = match handshake.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(socket) => socket,
        Err(error) => return tracing::warn!(%error, "refused a connection"),
    };
    let service = service_fn(|request| {
        handle_request(gateway.clone(), access.clone(), connection.clone(), request)
    });
    if let Err(error) = http1::Builder::new().serve_connection(TokioIo::new(socket), service).await
    {
        tracing::debug!(%error, "a connection ended with an error");
    }
}

async fn handle_request(
    gateway: Arc<Gateway>,
    access: Arc<AccessControl>,
    connection: ConnectionHandle,
    request: Request<Incoming>,
) -> Result<HttpResponse, StdError> {
    let (head, incoming) = request.into_parts();
    if let Some(refusal) = access.find_refusal(&head).await? {
        return Ok(refusal);
    }
    let guard = connection.begin_call();
    let response = gateway.handle_request(head, incoming).await?;
    Ok(response.map(|body| {
        s3s::Body::http_body(body.map_err(move |error| {
            let _held_until_the_body_ends = &guard;
            error
        }))
    }))
}
