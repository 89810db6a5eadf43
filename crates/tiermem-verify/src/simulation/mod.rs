//! A deterministic simulation of whole nodes.
//!
//! Every node runs its production code, from the request to the segment format, on one thread with
//! paused time. Only the devices are simulated: the disk, the index, the log, the archive and the
//! network. All randomness comes from one seed, so a seed replays exactly.
//!
//! After every step in which a replica applied an entry or a file was deleted, the auditor checks
//! that each live payload has its copies.

mod apply_thread;
mod archive;
mod archive_audit;
mod archive_load;
mod attachment_audit;
mod auditor;
mod client;
mod clocks;
mod cluster;
mod copies;
mod coverage;
mod disk_stalls;
mod gateway;
mod log_audit;
mod machine;
mod marker_audit;
mod nemesis;
mod network;
mod overrides;
mod random_run;
mod read_errors;
mod restore;
mod shape;
mod slow_machines;
mod splits;
mod term_queries;
mod traffic;
mod ttl_audit;
mod upgrade;
mod write_modes;
mod zone_audit;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
pub use archive::{ArchiveFaults, ChecksumSupport, ObjectFaults, SimulatedArchive};
pub use archive_load::{Method, RequestCounts, ServiceCapacity, Stall, Subject};
pub use client::SimulatedClient;
pub use cluster::{Cluster, ClusterOptions};
pub use copies::CopyKind;
pub use coverage::{Coverage, CoveragePoint};
use futures::future::LocalBoxFuture;
pub use machine::{DiskImage, Machine};
pub use network::NetworkFaults;
pub use random_run::{RunSummary, run_seed, run_seed_with_shape};
pub use restore::Disaster;
pub use shape::{CallMix, RunShape};
pub use slow_machines::Slowdown;
pub use term_queries::{Answer, VoterChoice, answer_read};
use tiermem_proto::fault;

/// A scenario that takes more simulated time is stuck.
const TIME_LIMIT: Duration = Duration::from_secs(3600);

/// Starts a cluster, runs `scenario` on it, and fails on the first violation that the auditor
/// or a node finds, or if a task panics.
pub fn run_scenario<T>(
    options: ClusterOptions,
    scenario: impl AsyncFnOnce(Arc<Cluster>) -> Result<T>,
) -> Result<T> {
    let mut output = None;
    let cluster = Cluster::new(options);
    let run = async {
        output = Some(scenario(cluster.clone()).await?);
        Ok(())
    };
    run_on_cluster(&cluster, Box::pin(run))?;
    Ok(output.expect("a scenario that succeeds has stored its output"))
}

/// It is not generic, because each of the hundreds of scenarios would compile the runtime again.
fn run_on_cluster(cluster: &Arc<Cluster>, scenario: LocalBoxFuture<'_, Result<()>>) -> Result<()> {
    ensure!(fault::IS_AVAILABLE, "the simulation needs debug assertions: use --profile simulation");
    let audited = cluster.clone();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .on_thread_park(move || audited.audit_step())
        .build()?;
    cluster::observe_panics();
    let result = runtime.block_on(async {
        let run = async {
            cluster.start().await?;
            scenario.await
        };
        tokio::select! {
            biased;
            failure = cluster.wait_for_failure() => Err(anyhow!(failure)),
            result = tokio::time::timeout(TIME_LIMIT, run) => result?,
        }
    });
    let failure = fault::take_violation().or(cluster.get_failure());
    fault::set_failpoint_handler(None);
    runtime.block_on(async { cluster.shut_down() });
    failure.map_or(result, |failure| Err(anyhow!(failure)))
}
