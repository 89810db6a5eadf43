//! Runs a node on real disks and sockets.
//!
//! The process keeps its ports and its directory lock for its whole life. Within that, it runs one
//! boot of the node at a time: corrupt metadata ends a boot, and the next one starts with an empty
//! index and log and catches up from its peers.

#![recursion_limit = "256"]

mod access;
mod access_service;
mod account;
mod admin_service;
mod attributes;
mod audit;
mod authentication;
mod boot;
mod data_service;
mod directory;
mod directory_identity;
mod error;
mod flow_control;
mod gateway;
mod grpc;
mod hidden_boundaries;
mod http;
mod memory_service;
mod monitoring;
mod options;
mod pipeline_service;
mod rate_limit;
mod security;
mod signed_token;
#[cfg(test)]
mod tests;
mod token_limits;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::boot::{Boot, Host};
use self::directory::DataDirectory;
use self::gateway::Gateway;
use self::http::listener::HttpServer;
use self::monitoring::Monitor;
use self::security::Security;

pub use tiermem_storage::pack::select_service_address;
pub use tiermem_storage::{Workers, is_catching_panics};

pub use self::attributes::Attributes;
pub use self::error::ServerError;
pub use self::options::ServerOptions;

/// How long clients have to receive their last replies.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// Corruption that follows this many recoveries within `RECOVERY_WINDOW` stops the process.
const MAX_RECOVERY_COUNT: usize = 5;
const RECOVERY_WINDOW: Duration = Duration::from_secs(600);

/// A running node. It answers peers at once, and clients during [`NodeServer::serve`].
pub struct NodeServer {
    boot: Boot,
    gateway: Arc<Gateway>,
    client_listener: TcpListener,
    http_listener: TcpListener,
    monitor: Arc<Monitor>,
    host: Host,
}

impl NodeServer {
    /// Locks the data directory, binds the ports, and recovers the stored state. The foreground tasks
    /// of the node run on `workers`.
    pub async fn bind(options: ServerOptions, workers: Workers) -> Result<Self, ServerError> {
        let node_options = options.resolve()?;
        let security = Security::new(&options)?;
        let archive = options.connect_archive(&security.peer_connector.resolver)?;
        let directory = Arc::new(DataDirectory::open(&options.data_directory, &options.name)?);
        directory.check_archive_url(options.config.archive.get_normalized_url())?;
        let client_listener = bind_listener(options.listen_address, "client").await?;
        let peer_listener =
            Arc::new(bind_listener(options.get_peer_listen_address(), "peer").await?);
        let http_listener = bind_listener(options.get_http_listen_address(), "HTTP").await?;
        let mut host = Host {
            options: node_options,
            directory,
            directory_identity: Default::default(),
            peer_listener,
            archive,
            archive_service_count: options.list_archive_services().len(),
            security,
            workers,
        };
        host.upgrade_directory().await?;
        host.directory_identity = directory_identity::read_directory_identity(&host.directory)
            .map_err(|cause| host.directory.convert_io_error(cause))?;
        host.directory_identity.moved_from = options.moved_from.clone();
        let boot = host.start_boot().await?;
        let gateway = Arc::new(Gateway::new(
            boot.service.clone(),
            options.get_local_endpoint(),
            &host.security,
            host.directory.get_segments_path(),
        )?);
        let monitor = Monitor::new(gateway.clone(), &host.security, host.directory.clone());
        Ok(Self { boot, gateway, client_listener, http_listener, monitor, host })
    }

    /// Serves clients until `shutdown` completes or the node fails.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) -> Result<(), ServerError> {
        let Self { mut boot, gateway, client_listener, http_listener, monitor, host } = self;
        let stop_listeners = CancellationToken::new();
        let _stop_listeners_on_drop = stop_listeners.clone().drop_guard();
        let connection_capacity = (host.options.memory_budget_bytes)
            .map_or(usize::MAX, tiermem_admission::compute_connection_capacity);
        let grpc = grpc::listener::serve_clients(
            gateway.clone(),
            client_listener,
            connection_capacity,
            host.security.grpc_acceptor.clone(),
            host.workers.clone(),
            stop_listeners.clone(),
        );
        let http =
            HttpServer::new(gateway.clone(), monitor.clone(), host.security.http_acceptor.clone())
                .serve_clients(
                    http_listener,
                    connection_capacity,
                    host.workers.clone(),
                    stop_listeners.clone(),
                );
        let mut listeners = tokio::spawn(futures::future::join(grpc, http));
        let monitor = AbortOnDropHandle::new(tokio::spawn(monitor.run()));
        let mut shutdown = std::pin::pin!(shutdown);
        let mut recovery_times = Vec::<Instant>::new();
        let result = loop {
            let failure = tokio::select! {
                failure = boot.tasks.wait_until_stopped() => failure,
                () = &mut shutdown => {
                    boot.service.transfer_leaderships().await;
                    None
                }
                Err(error) = &mut listeners => {
                    boot.close().await;
                    std::panic::resume_unwind(error.into_panic());
                }
            };
            if failure.is_none() {
                boot.flush_index().await;
            }
            boot.close().await;
            recovery_times.retain(|time| time.elapsed() < RECOVERY_WINDOW);
            match failure {
                None => break Ok(()),
                Some(error) if recovery_times.len() < MAX_RECOVERY_COUNT => {
                    let cause = match host.confirm_damage(error).await {
                        Ok(cause) => cause,
                        Err(error) => break Err(error),
                    };
                    recovery_times.push(Instant::now());
                    boot = host.start_empty_boot(&cause, boot.service.has_caught_up()).await?;
                    gateway.replace_service(boot.service.clone());
                }
                Some(error) => break Err(error.into()),
            }
        };
        stop_listeners.cancel();
        monitor.abort();
        let _ = monitor.await;
        if tokio::time::timeout(DRAIN_TIMEOUT, &mut listeners).await.is_err() {
            listeners.abort();
            let _ = listeners.await;
        }
        result
    }
}

/// The kernel lowers it to `net.core.somaxconn`. A client that finds the backlog full retries only after
/// 1, 3 and 7 s, and clients beyond the limit on connections reconnect thousands of times a second.
const LISTEN_BACKLOG: u32 = 65_535;

async fn bind_listener(
    address: SocketAddr,
    port_name: &'static str,
) -> Result<TcpListener, ServerError> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|cause| ServerError::Listen { address, port_name, cause })
}
