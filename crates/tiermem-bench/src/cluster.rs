//! The cluster under test: a local one that the benchmark starts, or an external one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tiermem_client::api::CreateTokenRequest;
use tiermem_client::{Client, ClientCredentials, ClientOptions};
use tiermem_config::Config;
use tiermem_launcher::{ClusterOptions, LocalCluster};
use tiermem_security::CredentialArguments;
use tokio::signal::unix::{SignalKind, signal};

use crate::affinity::{self, CpuAssignment, MAX_GENERATOR_THREAD_COUNT};
use crate::host::Hardware;

const LOCAL_OPTIONS: [&str; 4] = ["config", "data_dir", "server_cpus", "tiermem_binary"];

/// The options that select the cluster.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArguments {
    /// Use a running cluster instead of starting one
    #[arg(long, value_name = "HOST:PORT,...", conflicts_with_all = LOCAL_OPTIONS)]
    endpoints: Option<String>,
    /// The TOML configuration of the servers
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// A new or empty directory for the servers, kept after the run [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// CPUs that all servers share; the generator uses the others; 0 disables pinning
    /// [default: 8 if at least 12 are available, otherwise 0]
    #[arg(long, value_name = "COUNT")]
    server_cpus: Option<usize>,
    /// The server executable [default: `tiermem` beside this program]
    #[arg(long, value_name = "FILE")]
    tiermem_binary: Option<PathBuf>,
    /// For `--endpoints`. A cluster that the benchmark starts uses only `--credentials`.
    #[command(flatten)]
    access: CredentialArguments,
}

/// Creates clients that share no connection.
#[derive(Clone)]
pub struct ClientFactory {
    endpoints: String,
    options: ClientOptions,
}

impl ClientFactory {
    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.endpoints, self.options.clone())?)
    }

    /// Creates a client that sends its calls about a single node to `endpoint`.
    pub fn create_node_client(&self, endpoint: &str) -> Result<Client> {
        Ok(Client::new(endpoint, self.options.clone())?)
    }

    /// Returns a factory whose clients have a new token of `tenant`.
    pub async fn create_tenant_factory(&self, tenant: &str) -> Result<Self> {
        let request = CreateTokenRequest { tenant: tenant.to_owned(), ..Default::default() };
        let token = Some(self.create_client()?.create_token(request).await?);
        let mut factory = self.clone();
        factory.options.credentials =
            Some(ClientCredentials { token, ..self.get_credentials().clone() });
        Ok(factory)
    }

    pub fn get_credentials(&self) -> &ClientCredentials {
        self.options.credentials.as_ref().expect("`open_cluster` has resolved the credentials")
    }
}

/// A running cluster.
pub struct Cluster {
    pub client: Client,
    pub client_factory: ClientFactory,
    /// `None` with `--endpoints`.
    pub local: Option<LocalCluster>,
    pub hardware: Hardware,
}

impl ClusterArguments {
    /// Runs `benchmark` on the generator's CPUs, with a client whose calls end after `timeout`.
    pub fn run_with_cluster<T>(
        &self,
        timeout: Duration,
        benchmark: impl AsyncFnOnce(&mut Cluster) -> Result<T>,
    ) -> Result<T> {
        let config = self.config.as_ref().map(Config::load).transpose()?;
        self.run_with_config(config, timeout, benchmark)
    }

    /// Whether the benchmark uses a running cluster.
    pub fn has_endpoints(&self) -> bool {
        self.endpoints.is_some()
    }

    /// Loads `--config` for a command that configures the servers itself.
    pub fn load_local_config(&self) -> Result<Config> {
        ensure!(self.endpoints.is_none(), "this command starts its own cluster; omit --endpoints");
        Ok(self.config.as_ref().map(Config::load).transpose()?.unwrap_or_default())
    }

    /// [`Self::run_with_cluster`] with `config` instead of `--config`.
    pub fn run_with_config<T>(
        &self,
        config: Option<Config>,
        timeout: Duration,
        benchmark: impl AsyncFnOnce(&mut Cluster) -> Result<T>,
    ) -> Result<T> {
        self.run_with_nodes(None, config, timeout, benchmark)
    }

    /// [`Self::run_with_config`] with `node_count` nodes instead of five.
    pub fn run_with_nodes<T>(
        &self,
        node_count: Option<usize>,
        config: Option<Config>,
        timeout: Duration,
        benchmark: impl AsyncFnOnce(&mut Cluster) -> Result<T>,
    ) -> Result<T> {
        self.run_with_options(|options| options.node_count = node_count, config, timeout, benchmark)
    }

    /// [`Self::run_with_config`] with the options of the launcher that `configure` sets.
    pub fn run_with_options<T>(
        &self,
        configure: impl FnOnce(&mut ClusterOptions),
        config: Option<Config>,
        timeout: Duration,
        benchmark: impl AsyncFnOnce(&mut Cluster) -> Result<T>,
    ) -> Result<T> {
        // A benchmark writes data and changes the aging clock, so it never selects a cluster
        // implicitly.
        if self.endpoints.is_none() && std::env::var_os("TIERMEM_ENDPOINTS").is_some() {
            eprintln!(
                "warning: TIERMEM_ENDPOINTS is ignored; without --endpoints, the benchmark \
                 starts its own cluster"
            );
        }
        let cpus = self.assign_cpus()?;
        create_generator_runtime(&cpus)?.block_on(async {
            let cluster = self.open_cluster(configure, config, &cpus, timeout);
            let mut cluster = run_until_signal(cluster).await?;
            let result = benchmark(&mut cluster).await;
            if let Some(Err(error)) = cluster.local.as_mut().map(LocalCluster::check_alive) {
                eprintln!("warning: {error}");
            }
            // An instrumented server writes its profile only if it exits by itself.
            if let Some(local) = &mut cluster.local
                && std::env::var_os("LLVM_PROFILE_FILE").is_some()
            {
                local.stop().await;
            }
            result
        })
    }

    /// Divides the CPUs of the calling thread, which a run restricts to those of the generator.
    pub fn assign_cpus(&self) -> Result<CpuAssignment> {
        let server_cpu_count = if self.endpoints.is_some() { Some(0) } else { self.server_cpus };
        affinity::assign_cpus(&affinity::list_allowed_cpus()?, server_cpu_count)
    }

    /// Returns `--data-dir`, or the parent of the temporary directory that replaces it.
    pub fn get_storage_directory(&self) -> PathBuf {
        self.data_dir.clone().unwrap_or_else(std::env::temp_dir)
    }

    async fn open_cluster(
        &self,
        configure: impl FnOnce(&mut ClusterOptions),
        config: Option<Config>,
        cpus: &CpuAssignment,
        timeout: Duration,
    ) -> Result<Cluster> {
        let (endpoints, credentials, local) = match &self.endpoints {
            Some(endpoints) => (endpoints.clone(), self.access.resolve()?, None),
            None => {
                let mut options = self.create_options(config, cpus)?;
                configure(&mut options);
                let local = LocalCluster::start(options).await?;
                (local.endpoints().join(","), local.get_credentials().clone(), Some(local))
            }
        };
        let options = ClientOptions { credentials: Some(credentials), ..ClientOptions::default() };
        let client_factory = ClientFactory { endpoints, options };
        let client = client_factory.create_client()?;
        // The default timeout reports a wrong endpoint sooner than a long `timeout` would.
        client.get_routing().await.context("cannot reach the cluster")?;
        let hardware = Hardware::detect(cpus, local.as_ref().map(LocalCluster::data_directory));
        Ok(Cluster { client: client.with_timeout(timeout), client_factory, local, hardware })
    }

    /// Returns the path of the `tiermem` executable.
    pub fn find_binary(&self) -> Result<PathBuf> {
        let binary = match &self.tiermem_binary {
            Some(binary) => binary.clone(),
            None => std::env::current_exe()?.with_file_name("tiermem"),
        };
        ensure!(
            binary.is_file(),
            "the server executable {} does not exist; build it with `cargo build --release`, or \
             pass --tiermem-binary",
            binary.display()
        );
        Ok(binary)
    }

    fn create_options(
        &self,
        config: Option<Config>,
        cpus: &CpuAssignment,
    ) -> Result<ClusterOptions> {
        let binary = self.find_binary()?;
        if let Some(directory) = &self.data_dir {
            let has_entries =
                directory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
            ensure!(!has_entries, "--data-dir {} is not empty", directory.display());
        }
        let is_pinned = cpus.server_cpus != cpus.generator_cpus;
        Ok(ClusterOptions {
            config,
            omits_default_settings: true,
            data_directory: self.data_dir.clone(),
            credentials_directory: self.access.credentials.clone(),
            cpus: if is_pinned { cpus.server_cpus.clone() } else { Vec::new() },
            ..ClusterOptions::new(binary)
        })
    }
}

/// Pins the calling thread to the generator's CPUs, and creates a runtime on them.
pub fn create_generator_runtime(cpus: &CpuAssignment) -> Result<tokio::runtime::Runtime> {
    affinity::pin_current_thread(&cpus.generator_cpus)?;
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cpus.generator_cpus.len().min(MAX_GENERATOR_THREAD_COUNT))
        .enable_all()
        .build()?)
}

/// Fails on SIGINT or SIGTERM, so that the caller can clean up.
pub async fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    tokio::select! {
        result = future => result,
        _ = interrupts.recv() => bail!("interrupted by SIGINT"),
        _ = terminations.recv() => bail!("interrupted by SIGTERM"),
    }
}

/// Parses a positive duration of at most a year, such as `90s` or `2m`. A number means seconds.
pub fn parse_positive_duration(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!(!duration.is_zero(), "the duration must be positive");
    Ok(duration)
}

/// Parses a duration of at most a year, such as `90s` or `2m`. A number means seconds.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = match text.parse::<f64>() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(duration.as_secs() <= 365 * 86_400, "the duration exceeds the limit of 365 days");
    Ok(duration)
}
