//! A rolling upgrade under load: mixed builds, a rollback, the finalization, and refusals.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tiermem_client::Client;
use tiermem_launcher::{ClusterOptions, MIN_NODE_COUNT};
use tiermem_proto::codec::version::{ClusterVersion, Feature, NEXT_VERSION_VARIABLE};
use tokio::time::sleep;

use super::monitor::Monitor;
use super::testbed::Testbed;
use super::traffic::{RETRY_INTERVAL, Traffic};

const TIMEOUT: Duration = Duration::from_secs(60);

/// The options of [`run_upgrade`].
#[derive(Clone, Debug)]
pub struct UpgradeOptions {
    /// The `tiermem` executable that creates the cluster.
    pub binary: PathBuf,
    /// An executable with a newer maximum cluster version. Without it, `binary` acts as one, for
    /// which it needs debug assertions.
    pub new_binary: Option<PathBuf>,
    /// Selects the order of the nodes, the signals that stop them, and the traffic.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Build {
    Old,
    New,
}

struct Upgrade<'a> {
    options: &'a UpgradeOptions,
    testbed: Testbed,
    client: Client,
    random: SmallRng,
}

impl Upgrade<'_> {
    /// Stops the node `index` with SIGTERM or SIGKILL, and selects `build` for its next start.
    async fn install_build(&mut self, index: usize, build: Build) {
        let node = self.testbed.cluster.node_mut(index);
        match self.random.random() {
            true => node.terminate().await,
            false => node.kill(),
        }
        match (&self.options.new_binary, build) {
            (Some(new_binary), Build::New) => node.set_program(new_binary),
            (Some(_), Build::Old) => node.set_program(&self.options.binary),
            (None, _) => {
                node.set_variable(NEXT_VERSION_VARIABLE, (build == Build::New).then_some("1"))
            }
        }
    }

    async fn restart_nodes(&mut self, indexes: &[usize], build: Build) -> Result<()> {
        for &index in indexes {
            self.install_build(index, build).await;
            self.testbed.cluster.node_mut(index).restart().await?;
            self.testbed.cluster.wait_until_healthy().await?;
        }
        Ok(())
    }

    /// Waits until `expected` is active, and every replica has applied it.
    async fn wait_for_version(&self, expected: u32) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let versions = self.client.get_versions().await?;
            if versions.active_version == expected
                && versions.nodes.iter().all(|node| node.applied_version == expected)
            {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "expected version {expected}, found {versions:?}");
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn verify_refused_finalization(&self, expected: &str) -> Result<()> {
        let result = self.client.finalize_upgrade().await;
        let is_expected = result.as_ref().is_err_and(|error| error.message.contains(expected));
        ensure!(is_expected, "the finalization returned {result:?}, expected {expected:?}");
        Ok(())
    }

    /// Starts the node `index`, which must exit because its build is too old.
    async fn verify_refused_start(&mut self, index: usize) -> Result<()> {
        let (node, deadline) = (self.testbed.cluster.node_mut(index), Instant::now() + TIMEOUT);
        let mut result = node.restart().await;
        while result.is_ok() && Instant::now() < deadline {
            sleep(RETRY_INTERVAL).await;
            result = node.check_alive();
        }
        let error = result.err().context("the old build runs after the finalization")?;
        ensure!(error.to_string().contains("start a newer build"), "unexpected exit: {error}");
        Ok(())
    }

    async fn run_steps(&mut self, traffic: &Traffic) -> Result<()> {
        let old_version = self.client.get_versions().await?.active_version;
        let mut order: Vec<usize> = (0..MIN_NODE_COUNT).collect();
        order.shuffle(&mut self.random);
        self.restart_nodes(&order, Build::New).await?;
        order.shuffle(&mut self.random);
        self.restart_nodes(&order, Build::Old).await.context("roll back")?;

        let (first, others) = (order[0], &order[1..]);
        self.restart_nodes(others, Build::New).await?;
        self.verify_refused_finalization("upgrade it").await?;
        self.install_build(first, Build::New).await;
        self.verify_refused_finalization("does not answer").await?;
        self.restart_nodes(&[first], Build::New).await?;
        self.wait_for_version(old_version).await?;

        let new_version = self.client.finalize_upgrade().await?.active_version;
        ensure!(new_version > old_version, "version {new_version} follows version {old_version}");
        self.wait_for_version(new_version).await?;
        if ClusterVersion(new_version).supports(Feature::OBJECT_TTLS) {
            traffic.enable_object_ttls();
        }

        self.install_build(first, Build::Old).await;
        self.verify_refused_start(first).await?;
        self.restart_nodes(&[first], Build::New).await?;
        self.install_build(first, Build::Old).await;
        self.testbed.cluster.node_mut(first).erase()?;
        self.verify_refused_start(first).await.context("start with an empty directory")?;
        self.restart_nodes(&[first], Build::New).await?;
        self.wait_for_version(new_version).await
    }
}

/// Upgrades five nodes one by one, rolls them back, upgrades them again and finalizes. It fails on a
/// wrong history and on any error of a commit or a read. Returns the statistics of the calls.
pub async fn run_upgrade(options: &UpgradeOptions) -> Result<String> {
    let testbed = Testbed::start(ClusterOptions::new(&options.binary)).await?;
    let client = testbed.cluster.create_client();
    let monitor = Arc::new(Monitor::new(client.clone()));
    let mut traffic = Traffic::start(&monitor, "upgrade", options.seed, false);
    let mut upgrade =
        Upgrade { options, testbed, client, random: SmallRng::seed_from_u64(options.seed) };
    upgrade.run_steps(&traffic).await?;
    traffic.finish().await?;
    let (panics, statistics) = (upgrade.testbed.collect_panics()?, monitor.get_statistics());
    ensure!(panics.is_empty(), "servers have panicked: {panics:?}");
    let error_count = statistics.commits.count_errors() + statistics.reads.count_errors();
    ensure!(error_count == 0, "the client returned errors:\n{statistics}");
    Ok(statistics.to_string())
}
