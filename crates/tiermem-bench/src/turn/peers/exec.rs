//! `exec`: runs a program beside tiermem and PostgreSQL, for benchmarks in other languages.
//!
//! Both systems share the server CPUs and the disk, and the program runs on the other CPUs. It finds
//! them through `TIERMEM_ENDPOINTS` and the `PG*` variables of libpq.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

use super::installation::Installation;
use super::postgresql::{USER, start_servers};
use super::processes::{HOST, ServerSet};
use crate::cluster::{ClusterArguments, run_until_signal};

const CLUSTER_TIMEOUT: Duration = Duration::from_secs(60);
/// Restores the planner defaults, which the server settings change for the statements of `turn`.
const SESSION_OPTIONS: &str =
    "-c plan_cache_mode=auto -c enable_seqscan=on -c enable_bitmapscan=on";

/// The arguments of `exec`.
#[derive(Debug, clap::Args)]
pub struct ExecArguments {
    /// The program and its arguments
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Starts both systems, runs the program to its end, and stops them.
pub fn run_program(arguments: &ExecArguments) -> Result<()> {
    let installation = Installation::find_or_install("postgresql", "postgres", false)?;
    let cpus = arguments.cluster.assign_cpus()?;
    arguments.cluster.run_with_cluster(CLUSTER_TIMEOUT, async |cluster| {
        let local =
            cluster.local.as_ref().context("exec starts its own cluster; omit --endpoints")?;
        let mut servers =
            ServerSet::new(&arguments.cluster.get_storage_directory(), &cpus.server_cpus)?;
        run_until_signal(async {
            let primary = start_servers(&mut servers, &installation, 0).await?.swap_remove(0);
            eprintln!("{}\n{}", cluster.hardware, installation.version);
            let program = &arguments.command[0];
            let status = Command::new(program)
                .args(&arguments.command[1..])
                .env("TIERMEM_ENDPOINTS", local.endpoints().join(","))
                .envs([("PGHOST", HOST), ("PGUSER", USER), ("PGDATABASE", USER)])
                .env("PGPORT", primary.get_ports()[0].to_string())
                .env("PGPASSWORD", &servers.password)
                .env("PGOPTIONS", SESSION_OPTIONS)
                .kill_on_drop(true)
                .status()
                .await
                .with_context(|| format!("cannot start {program:?}"))?;
            servers.check_alive()?;
            ensure!(status.success(), "{program:?} failed with {status}");
            Ok(())
        })
        .await
    })
}
