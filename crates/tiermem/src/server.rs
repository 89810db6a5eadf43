//! `node run` and `archive run`.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::Args;
use tiermem_archive::{ArchiveOptions, ArchiveServer, DEFAULT_BUCKET};
use tiermem_config::{ArchiveConfig, Config};
use tiermem_launcher::SUPERVISED_VARIABLE;
use tiermem_security::{Credentials, DIRECTORY_VARIABLE, check_listen_address};
use tiermem_server::{NodeServer, ServerOptions, Workers, select_service_address};

use crate::connection::DEFAULT_NODE_ADDRESS;
use crate::logging::{FORMAT_VARIABLE, LogFormat};
use crate::memory_limit::divide_memory;
use crate::output::print_line;
use crate::signal::listen_for_signals;

const DEFAULT_ARCHIVE_ADDRESS: &str = "127.0.0.1:7403";
const MAX_DEFAULT_WORKER_THREADS: NonZero<usize> = NonZero::new(8).unwrap();

/// The arguments that both servers take.
#[derive(Args)]
pub struct ServerArguments {
    /// Directory for all state of this process
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Configuration file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Credentials from `tiermem init`; they turn on TLS, and are required beyond loopback
    #[arg(long, value_name = "DIR", env = DIRECTORY_VARIABLE, hide_env_values = true)]
    credentials: Option<PathBuf>,
    /// Host at which others reach this process [default: that of --listen]
    #[arg(long, value_name = "HOST")]
    advertise_host: Option<String>,
    /// Further names or IP addresses for the certificate, such as those of a load balancer
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "credentials")]
    tls_name: Vec<String>,
    /// Worker threads; a node uses them only while one is too busy [default: one for each CPU, at most 8]
    #[arg(long, value_name = "COUNT")]
    worker_threads: Option<NonZero<usize>>,
    /// Format of the log on standard error
    #[arg(long, value_name = "FORMAT", env = FORMAT_VARIABLE, default_value = "text")]
    pub log_format: LogFormat,
}

impl ServerArguments {
    /// The size of the Tokio runtime.
    pub fn get_worker_threads(&self) -> NonZero<usize> {
        let cpu_count = std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN);
        self.worker_threads.unwrap_or(cpu_count.min(MAX_DEFAULT_WORKER_THREADS))
    }

    /// Checks `listen_address`, sets up the process, and returns its configuration and credentials.
    fn prepare_process(&self, listen_address: SocketAddr) -> Result<(Config, Option<Credentials>)> {
        let credentials = self
            .credentials
            .as_deref()
            .map(|directory| Credentials::load(directory)?.with_extra_names(&self.tls_name))
            .transpose()?;
        check_listen_address(listen_address, credentials.as_ref())?;
        let config = self.config.as_ref().map(Config::load).transpose()?.unwrap_or_default();
        // Segments, index tables and connections can exceed the usual soft limit of 1,024.
        if let Err(error) = tiermem_launcher::raise_file_limit() {
            tracing::warn!(%error, "cannot raise the limit of open files");
        }
        exit_on_panic();
        if std::env::var_os(SUPERVISED_VARIABLE).is_some() {
            exit_with_launcher()?;
        }
        Ok((config, credentials))
    }
}

/// The arguments of `node run`.
#[derive(Args)]
pub struct NodeArguments {
    /// Name of the node, unique in the cluster
    #[arg(long)]
    name: String,
    /// Address of the gRPC API; the next port is for other nodes, and the one after it for HTTP
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_NODE_ADDRESS)]
    #[arg(value_parser = resolve_address)]
    listen: SocketAddr,
    /// Endpoints through which a node with an empty directory joins or rejoins a cluster
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    join: Vec<String>,
    /// Previous endpoint of this node; it lets a copy of its directory replace it at a new address
    #[arg(long, value_name = "HOST:PORT")]
    moved_from: Option<String>,
    /// Addresses of all bundled archive services of the cluster, unless archive.url is set; packs
    /// are spread over them [default: 127.0.0.1:7403]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = parse_archive_address)]
    archive: Vec<ArchiveAddress>,
    /// Failure domain, such as a rack; replicas are spread over zones
    #[arg(long)]
    zone: Option<String>,
    /// Address at which other nodes reach the peer port, such as that of a proxy
    #[arg(long, value_name = "HOST:PORT")]
    advertise_peer_address: Option<String>,
    #[command(flatten)]
    pub server: ServerArguments,
}

impl NodeArguments {
    /// Runs the node until SIGINT or SIGTERM.
    pub async fn run(self) -> Result<()> {
        let (mut config, credentials) = self.server.prepare_process(self.listen)?;
        let memory_budget_bytes = divide_memory(&mut config, self.server.config.as_deref())?;
        let has_bundled_key = credentials.as_ref().is_some_and(|credentials| {
            let (_, secret) = credentials.derive_archive_keys();
            std::env::var("AWS_SECRET_ACCESS_KEY").is_ok_and(|key| key.trim() == secret.expose())
        });
        let archive_addresses = self.select_archive(&mut config.archive, has_bundled_key)?;
        let (name, zone) = (self.name, self.zone.unwrap_or_default());
        crate::allocator::start_prefault_thread().context("cannot start the prefault thread")?;
        let workers = Workers::start(self.server.get_worker_threads())
            .context("cannot start the worker threads")?;
        let options = ServerOptions {
            name: name.clone(),
            zone: zone.clone(),
            data_directory: self.server.data_dir,
            listen_address: self.listen,
            advertise_host: self.server.advertise_host,
            advertise_peer_address: self.advertise_peer_address,
            seed_endpoints: self.join,
            moved_from: self.moved_from,
            config,
            memory_budget_bytes: Some(memory_budget_bytes),
            archive_addresses,
            archive_host_names: (self.archive.into_iter())
                .filter_map(|service| Some((service.address, service.host_name?)))
                .collect(),
            credentials,
        };
        let node = NodeServer::bind(options, workers).await?;
        tracing::info!(name, zone, address = %self.listen, "the node has started");
        Ok(node.serve(announce_readiness(self.listen)?).await?)
    }

    /// Points `config` at the bundled service and returns its addresses, unless it names a bucket.
    /// `has_bundled_key` shows that such a bucket is in a bundled service, even while that is down.
    fn select_archive(
        &self,
        config: &mut ArchiveConfig,
        has_bundled_key: bool,
    ) -> Result<Vec<SocketAddr>> {
        let addresses = match (&config.url, &config.endpoint, self.archive.first()) {
            (Some(_), _, None) => {
                // Without a value here, the cluster decides once the service has identified itself.
                let is_local = config.endpoint.as_deref().is_none_or(is_loopback_endpoint);
                let is_one_machine = is_local && is_loopback(self.listen);
                if has_bundled_key || is_one_machine {
                    config.inferred_durable = config.durable.is_none().then_some(is_one_machine);
                    config.durable.get_or_insert(is_one_machine);
                }
                return Ok(Vec::new());
            }
            (Some(url), _, Some(ArchiveAddress { address, .. })) => {
                bail!("--archive is {address}, but archive.url is {url:?}; set only one of them")
            }
            (None, Some(endpoint), _) => {
                bail!("archive.endpoint is {endpoint:?}, but archive.url is not set")
            }
            (None, None, Some(_)) => self.archive.iter().map(|service| service.address).collect(),
            (None, None, None) if is_loopback(self.listen) => {
                vec![DEFAULT_ARCHIVE_ADDRESS.parse()?]
            }
            (None, None, None) => bail!(
                "--listen is {}, so pass --archive or set archive.url: all nodes must share one \
                 archive",
                self.listen
            ),
        };
        config.url = Some(format!("s3://{DEFAULT_BUCKET}"));
        // The bundled service has one copy of each pack. On loopback, that machine has all nodes too.
        let is_one_machine =
            addresses.iter().chain([&self.listen]).all(|address| is_loopback(*address));
        config.durable.get_or_insert(is_one_machine);
        Ok(addresses)
    }
}

/// The arguments of `archive run`.
#[derive(Args)]
pub struct ArchiveArguments {
    /// Address of the S3 API
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_ARCHIVE_ADDRESS)]
    #[arg(value_parser = resolve_address)]
    listen: SocketAddr,
    #[command(flatten)]
    pub server: ServerArguments,
}

impl ArchiveArguments {
    /// Runs the archive service until SIGINT or SIGTERM.
    pub async fn run(self) -> Result<()> {
        let (config, credentials) = self.server.prepare_process(self.listen)?;
        let archive = ArchiveServer::bind(ArchiveOptions {
            data_directory: self.server.data_dir,
            listen_address: self.listen,
            emulator: config.archive.emulator,
            credentials,
            advertise_host: self.server.advertise_host,
        })
        .await?;
        let shutdown = announce_readiness(archive.local_address())?;
        archive.serve(shutdown).await;
        Ok(())
    }
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    let addresses = text.to_socket_addrs().context("expected HOST:PORT")?;
    select_service_address(addresses).context("the host has no address")
}

/// One value of `--archive`.
#[derive(Clone)]
struct ArchiveAddress {
    /// The address at the start of the node.
    address: SocketAddr,
    host_name: Option<String>,
}

fn parse_archive_address(text: &str) -> Result<ArchiveAddress> {
    let parts = text.rsplit_once(':').filter(|_| text.parse::<SocketAddr>().is_err());
    Ok(ArchiveAddress {
        address: resolve_address(text)?,
        host_name: parts.map(|(host, _)| host.into()),
    })
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

fn is_loopback_endpoint(endpoint: &str) -> bool {
    endpoint
        .split('/')
        .nth(2)
        .is_some_and(|address| resolve_address(address).is_ok_and(is_loopback))
}

/// Prints the line for which the launcher waits, and returns the shutdown request.
fn announce_readiness(address: SocketAddr) -> Result<impl Future<Output = ()> + Send + 'static> {
    let interrupted = listen_for_signals()?;
    // A server keeps running without a reader of its standard output.
    let _ = print_line(format_args!("listening on {address}"));
    Ok(async {
        // A disabled event does not evaluate its arguments.
        let signal = interrupted.await;
        tracing::info!("stopping: {signal}");
    })
}

/// A panic is a violated invariant. The cluster tolerates a crashed server, but not one that
/// keeps running without one of its tasks. A panic on corrupt metadata files is left to the node,
/// which then catches up from its peers, and a panic in apply halts only its replica.
fn exit_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        if !tiermem_server::is_catching_panics() {
            std::process::exit(101);
        }
    }));
}

fn exit_with_launcher() -> Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))
        .context("cannot set the parent-death signal")?;
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        tracing::warn!("stopping: the launcher has exited");
        std::process::exit(1);
    });
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::FromArgMatches;

    use super::*;

    #[test]
    fn url_of_a_bundled_service_is_durable_only_on_loopback() {
        let (local, remote) = ("127.0.0.1:7400", "192.0.2.1:7400");
        let cases = [
            (remote, remote, true, None, false),
            (local, remote, true, None, false),
            (remote, local, true, None, false),
            (local, local, true, None, true),
            (remote, remote, true, Some(true), true),
            (remote, remote, false, None, true),
        ];
        for case @ (listen_address, archive_address, has_bundled_key, durable, expected) in cases {
            let command = NodeArguments::augment_args(clap::Command::new("run"));
            let words = ["run", "--name=a", "--data-dir=a", "--listen", listen_address];
            let arguments = NodeArguments::from_arg_matches(&command.get_matches_from(words));
            let mut config = ArchiveConfig {
                url: Some("s3://tiermem/prefix".into()),
                endpoint: Some(format!("https://{archive_address}")),
                durable,
                ..ArchiveConfig::default()
            };
            arguments.unwrap().select_archive(&mut config, has_bundled_key).unwrap();
            assert_eq!(config.is_durable(), expected, "case: {case:?}");
        }
    }
}
