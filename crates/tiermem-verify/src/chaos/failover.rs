//! Measures how long the shards of a failed leader are unavailable to a client.
//!
//! The figure of a shard is the time from the fault until both a commit and a read that began after
//! the fault have succeeded.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tiermem_client::{Client, Group};
use tiermem_launcher::{ClusterOptions, get_node_name};
use tiermem_proto::api::NodeStatus;
use tiermem_proto::{DEFAULT_TENANT, GroupKey, KeyRange};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::testbed::Testbed;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// The least time between a healthy status and the next fault, in which leaders are rebalanced.
const SETTLE_TIME: Duration = Duration::from_secs(1);
/// Longer than a Raft group takes to become idle.
const IDLE_TIME: Duration = Duration::from_secs(3);

/// What happens to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum LeaderFault {
    /// SIGKILL.
    Kill,
    /// SIGSTOP.
    Pause,
    /// Its peer traffic is dropped. Clients still reach it.
    Cut,
    /// SIGKILL after some seconds without any request.
    IdleKill,
    /// SIGSTOP after some seconds without any request.
    IdlePause,
    /// SIGTERM. The figure includes the time until the process has exited, in which the shard
    /// already serves, so the longest call is the one to read.
    Terminate,
}

/// The options of [`measure_failover`].
#[derive(Clone, Debug)]
pub struct FailoverOptions {
    /// The `tiermem` executable.
    pub binary: PathBuf,
    /// Selects the leaders and the times of the faults.
    pub seed: u64,
    /// The number of trials of each fault.
    pub trial_count: usize,
    /// The faults to measure.
    pub faults: Vec<LeaderFault>,
}

/// The measurements of one kind of fault.
#[derive(Clone, Debug, Default)]
pub struct FailoverReport {
    /// For each trial and each shard that the node led, the time until it served again.
    pub outages: Vec<Duration>,
    /// The longest call on any shard, including the time in which the node returns.
    pub longest_call: Duration,
    /// The errors that the client returned.
    pub errors: Vec<String>,
}

/// The calls of the current trial.
#[derive(Default)]
struct Trial {
    /// The probes send nothing until the fault.
    is_idle: bool,
    fault_time: Option<Instant>,
    /// By shard ID and by whether the call is a commit.
    first_successes: BTreeMap<(u32, bool), Duration>,
    longest_call: Duration,
    errors: Vec<String>,
}

async fn run_probe(group: Group, shard_id: u32, is_commit: bool, trial: Arc<Mutex<Trial>>) {
    loop {
        while trial.lock().is_idle {
            sleep(PROBE_INTERVAL).await;
        }
        let start = Instant::now();
        let result = match is_commit {
            true => group.commit().put("state", vec![0; 256]).await.map(drop),
            false => group.get("state").await.map(drop),
        };
        {
            let mut trial = trial.lock();
            trial.longest_call = trial.longest_call.max(start.elapsed());
            match (result, trial.fault_time) {
                (Err(error), _) => trial.errors.push(format!("shard {shard_id}: {error}")),
                (Ok(()), Some(time)) if start >= time => {
                    trial.first_successes.entry((shard_id, is_commit)).or_insert(time.elapsed());
                }
                _ => {}
            }
        }
        sleep(PROBE_INTERVAL).await;
    }
}

async fn start_probes(client: &Client, trial: &Arc<Mutex<Trial>>) -> Result<JoinSet<()>> {
    let mut probes = JoinSet::new();
    for shard in client.get_routing().await?.shards {
        let range = KeyRange { start: shard.start_key, end: shard.end_key };
        let namespace = (0..1_000_000)
            .map(|index| format!("failover-{index}"))
            .find(|name| range.contains(GroupKey::new(DEFAULT_TENANT, name, "probe").as_bytes()))
            .with_context(|| format!("found no namespace in shard {}", shard.shard_id))?;
        for is_commit in [true, false] {
            let group = client.group(&namespace, "probe");
            probes.spawn(run_probe(group, shard.shard_id, is_commit, trial.clone()));
        }
    }
    Ok(probes)
}

fn list_led_data_shards(node: &NodeStatus) -> Vec<u32> {
    let led = node.replicas.iter().filter(|r| r.shard_id != 0 && r.leader_id == node.node_id);
    led.map(|replica| replica.shard_id).collect()
}

/// Runs the trials on five nodes with the default configuration.
pub async fn measure_failover(
    options: &FailoverOptions,
) -> Result<BTreeMap<LeaderFault, FailoverReport>> {
    let mut testbed = Testbed::start(ClusterOptions::new(&options.binary)).await?;
    let (mut random, trial) = (SmallRng::seed_from_u64(options.seed), Arc::default());
    let _probes = start_probes(&testbed.cluster.create_client(), &trial).await?;
    let mut reports = BTreeMap::<LeaderFault, FailoverReport>::new();
    sleep(SETTLE_TIME).await;
    for fault in (0..options.trial_count).flat_map(|_| &options.faults) {
        let outages = run_trial(&mut testbed, *fault, &trial, &mut random).await?;
        let Trial { longest_call, errors, .. } = std::mem::take(&mut *trial.lock());
        let outages_ms: Vec<_> = outages.iter().map(Duration::as_millis).collect();
        eprintln!("{fault:?}: {outages_ms:?} ms, longest call {} ms", longest_call.as_millis());
        let report = reports.entry(*fault).or_default();
        report.outages.extend(outages);
        report.longest_call = report.longest_call.max(longest_call);
        report.errors.extend(errors);
    }
    Ok(reports)
}

async fn run_trial(
    testbed: &mut Testbed,
    fault: LeaderFault,
    trial: &Mutex<Trial>,
    random: &mut SmallRng,
) -> Result<Vec<Duration>> {
    let mut leaders = testbed.cluster.wait_until_healthy().await?.nodes;
    leaders.retain(|node| !list_led_data_shards(node).is_empty());
    let leader = leaders.choose(random).context("no node leads a shard")?;
    let index = testbed.list_nodes().into_iter().find(|index| get_node_name(*index) == leader.name);
    let index = index.with_context(|| format!("the leader {:?} is unknown", leader.name))?;
    if matches!(fault, LeaderFault::IdleKill | LeaderFault::IdlePause) {
        trial.lock().is_idle = true;
        sleep(IDLE_TIME + SETTLE_TIME.mul_f64(random.random())).await;
    }
    let fault_time = Instant::now();
    match fault {
        LeaderFault::Kill | LeaderFault::IdleKill => testbed.cluster.node_mut(index).kill(),
        LeaderFault::Terminate => testbed.cluster.node_mut(index).terminate().await,
        LeaderFault::Pause | LeaderFault::IdlePause => testbed.freeze_node(index).await?,
        LeaderFault::Cut => testbed.partition(&[index], false),
    }
    // The outage counts from before the fault, and only calls that begin after it can end it.
    let injection_time = fault_time.elapsed();
    trial.lock().fault_time = Some(fault_time + injection_time);
    trial.lock().is_idle = false;

    let mut outages = Vec::new();
    for shard_id in list_led_data_shards(leader) {
        let get_outage = || {
            let successes = &trial.lock().first_successes;
            Some(*successes.get(&(shard_id, true))?.max(successes.get(&(shard_id, false))?))
        };
        while get_outage().is_none() {
            ensure!(
                fault_time.elapsed() < OUTAGE_TIMEOUT,
                "shard {shard_id} does not serve {OUTAGE_TIMEOUT:?} after {fault:?}"
            );
            sleep(PROBE_INTERVAL).await;
        }
        outages.extend(get_outage().map(|outage| injection_time + outage));
    }
    testbed.heal().await?;
    testbed.cluster.wait_until_healthy().await?;
    sleep(SETTLE_TIME.mul_f64(random.random_range(1.0..1.5))).await;
    Ok(outages)
}
