//! `turn --peers`: the same workload on PostgreSQL and Valkey. Invariants:
//! - A peer acknowledges a commit only after three servers have fsynced it.
//! - One system runs at a time, on the CPUs and the disk that tiermem had.
//! - No process or data of a peer outlives its measurement.

mod comparison;
pub mod exec;
pub mod installation;
pub mod postgresql;
pub mod processes;
mod timeout_store;
mod valkey;

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result};

use super::store::Store;
use super::{LoadOptions, TurnArguments, Workload, measure_workload, preload_workload};
use crate::affinity::CpuAssignment;
use crate::cluster::{create_generator_runtime, parse_positive_duration, run_until_signal};
use crate::host::Hardware;
pub use comparison::Comparison;
use comparison::PeerReport;
use installation::Installation;
use postgresql::PostgresqlStore;
use processes::ServerSet;
use timeout_store::TimeoutStore;
use valkey::ValkeyStore;

/// The servers beside a primary that fsync each commit.
const REPLICA_COUNT: usize = 2;

/// The options that select and tune the peers.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Peers")]
pub struct PeerArguments {
    /// Also measure these systems [without a value: all]
    #[arg(long, value_name = "NAME,...", num_args = 0.., require_equals = true)]
    #[arg(value_delimiter = ',', default_missing_values = ["postgresql", "valkey"])]
    #[arg(conflicts_with = "endpoints")]
    peers: Vec<Peer>,
    /// The connections to PostgreSQL, and its clients in a closed loop
    #[arg(long, value_name = "COUNT", default_value = "16", requires = "peers")]
    postgresql_clients: NonZeroUsize,
    /// The connections to each Valkey shard, and its clients in a closed loop
    #[arg(long, value_name = "COUNT", default_value = "1024", requires = "peers")]
    valkey_clients: NonZeroUsize,
    /// The number of Valkey shards, each a primary with two replicas
    #[arg(long, value_name = "COUNT", default_value = "8", requires = "peers")]
    valkey_shards: NonZeroUsize,
    /// The length of the measurement of Valkey, whose logs keep every write [default: --duration]
    #[arg(long, value_name = "DURATION", requires = "peers", value_parser = parse_positive_duration)]
    valkey_duration: Option<Duration>,
    /// Ignore the servers on PATH and use the conda-forge builds
    #[arg(long, requires = "peers")]
    install_peers: bool,
}

/// A system that tiermem is compared with.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Peer {
    Postgresql,
    Valkey,
}

impl Peer {
    fn get_name(self) -> &'static str {
        match self {
            Self::Postgresql => "postgresql",
            Self::Valkey => "valkey",
        }
    }
}

/// Finds or installs the selected peers, so that a missing one fails before any measurement.
pub fn prepare_peers(arguments: &TurnArguments) -> Result<Vec<(Peer, Installation)>> {
    let PeerArguments { ref peers, install_peers, .. } = arguments.peers;
    let prepare_peer = |&peer| {
        let (package, program) = match peer {
            Peer::Postgresql => ("postgresql", "postgres"),
            Peer::Valkey => ("valkey-server", "valkey-server"),
        };
        Ok((peer, Installation::find_or_install(package, program, install_peers)?))
    };
    peers.iter().map(prepare_peer).collect()
}

/// Measures each peer and adds its report to `comparison`. Stops at the first failure.
pub fn measure_peers(
    peers: &[(Peer, Installation)],
    arguments: &TurnArguments,
    seed: u64,
    cpus: &CpuAssignment,
    comparison: &mut Comparison,
) -> Result<()> {
    if peers.is_empty() {
        return Ok(());
    }
    // Valkey takes a connection for each client and shard.
    tiermem_launcher::raise_file_limit().context("cannot raise the limit of open files")?;
    create_generator_runtime(cpus)?.block_on(run_until_signal(async {
        for (peer, installation) in peers {
            let name = peer.get_name();
            let run = PeerRun { arguments, seed, cpus, installation };
            let result = run.measure_peer(*peer).await;
            let (report, verdict) = result.with_context(|| format!("cannot measure {name}"))?;
            verdict.with_context(|| format!("the measurement of {name} is invalid"))?;
            comparison.add_peer(name, report);
        }
        Ok(())
    }))
}

struct PeerRun<'a> {
    arguments: &'a TurnArguments,
    seed: u64,
    cpus: &'a CpuAssignment,
    installation: &'a Installation,
}

impl PeerRun<'_> {
    async fn measure_peer(&self, peer: Peer) -> Result<(PeerReport, Result<()>)> {
        let Self { arguments, installation, .. } = *self;
        eprintln!("starting {}", installation.version);
        let parent_directory = arguments.cluster.get_storage_directory();
        let mut servers = ServerSet::new(&parent_directory, &self.cpus.server_cpus)?;
        match peer {
            Peer::Postgresql => {
                let client_count = arguments.peers.postgresql_clients;
                let store =
                    PostgresqlStore::start(&mut servers, installation, client_count).await?;
                let options =
                    LoadOptions { concurrency: client_count, duration: arguments.duration };
                self.measure_store(&mut servers, store, options, PostgresqlStore::finish_preload)
                    .await
            }
            Peer::Valkey => {
                let PeerArguments { valkey_shards, valkey_clients, .. } = arguments.peers;
                let store =
                    ValkeyStore::start(&mut servers, installation, valkey_shards, valkey_clients)
                        .await?;
                let duration = arguments.peers.valkey_duration.unwrap_or(arguments.duration);
                let options = LoadOptions { concurrency: valkey_clients, duration };
                self.measure_store(&mut servers, store, options, async |_| Ok(())).await
            }
        }
    }

    async fn measure_store<S: Store>(
        &self,
        servers: &mut ServerSet,
        store: S,
        options: LoadOptions,
        finish_preload: impl AsyncFnOnce(&S) -> Result<()>,
    ) -> Result<(PeerReport, Result<()>)> {
        let Self { arguments, seed, cpus, installation } = *self;
        let store = TimeoutStore { inner: store, timeout: arguments.run.timeout };
        let workload = Workload::new(store, seed, arguments.groups.get())?;
        let result = async {
            preload_workload(arguments, seed, &workload).await?;
            finish_preload(&workload.get_store().inner).await?;
            let hardware = Hardware::detect(cpus, Some(servers.get_directory()));
            let read_usage = async || servers.read_usage();
            measure_workload(arguments, seed, options, &workload, hardware, read_usage).await
        }
        .await;
        // The log of a server that exited explains a failure better than the client's error.
        servers.check_alive()?;
        let (turns, verdict) = result?;
        let version = installation.version.clone();
        Ok((PeerReport { version, server_count: servers.get_server_count(), turns }, verdict))
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::Command;

    #[test]
    fn peers_option_selects_expected_peers() {
        let cases: [(&str, &[Peer]); 4] = [
            ("--json", &[]),
            ("--peers", &[Peer::Postgresql, Peer::Valkey]),
            ("--peers=valkey", &[Peer::Valkey]),
            ("--peers=valkey,postgresql", &[Peer::Valkey, Peer::Postgresql]),
        ];
        for (option, expected) in cases {
            let Command::Turn(arguments) = Command::parse_from(["bench", "turn", option]) else {
                panic!("{option} did not parse as the turn command");
            };
            assert_eq!(arguments.peers.peers, expected, "option: {option}");
        }
    }
}
