//! The steps of a generator before its turns: the policy, the import, and the wait for the other generators.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::{Rng, rngs::SmallRng};
use tiermem_client::Client;
use tiermem_config::Config;
use tiermem_proto::api::{NodeStatus, UpdatePolicyRequest};

use super::ScaleArguments;
use super::rendezvous::{Barrier, Rendezvous};
use super::results::Import;
use crate::aging::set_time_scale;
use crate::cluster::Cluster;
use crate::profile::{Sampler, WaveContents, WaveSchedule};
use crate::retries::Retries;
use crate::turn::{self, TiermemStore, Workload};
use crate::wave::WaveKind;
use crate::wave::dataset::{count_bytes, import_groups_with};
use crate::wave::files::{WaveFiles, WaveLayout};
use crate::wave::probes::{self, Probes};

pub const NODE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Above this share of its capacity, a node evicts data that the wave needs.
const MAX_WARM_UTILIZATION: f64 = 0.7;
/// The rendezvous and the backups change the space of a settled node by less.
const MAX_SETTLED_CHANGE_BYTES: u64 = 1 << 20;

/// A generator that is ready for its turns.
pub struct Setup {
    pub workload: Arc<Workload<TiermemStore>>,
    pub probes: Probes,
    pub files: WaveFiles,
    pub sampler: Sampler,
    pub schedule: Option<WaveSchedule>,
    pub contents: WaveContents,
    pub import: Import,
    pub start: SystemTime,
}

fn convert_unix_time(seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.min(u32::MAX.into()))
}

/// Sets the policy of the run, and returns it. Every generator does that, because none may import earlier.
async fn prepare_policy(arguments: &ScaleArguments, client: &Client) -> Result<Config> {
    let retries = Retries::new("retry of the policy");
    let policy = retries.run_attempts(|| async { Ok(client.get_policy().await?) }).await?;
    let mut config = Config::default().apply_policy(&policy.values)?;
    ensure!(
        arguments.get_wave_kind().is_none() || config.archive.is_durable(),
        "archive.durable is false, so the cluster would not migrate the wave"
    );
    if let Some(delay) =
        arguments.get_upload_delay().filter(|delay| *delay != config.policy.upload_delay)
    {
        let values =
            [("policy.upload_delay".into(), humantime::format_duration(delay).to_string())];
        let request = UpdatePolicyRequest { values: values.into(), reset_keys: Vec::new() };
        let update = || async { Ok(client.update_policy(request.clone()).await?) };
        retries.run_attempts(update).await.context("cannot set policy.upload_delay")?;
        config.policy.upload_delay = delay;
    }
    let is_late =
        arguments.start_at.is_some_and(|time| convert_unix_time(time) <= SystemTime::now());
    if arguments.get_wave_kind().is_some() && !is_late {
        retries.run_attempts(|| set_time_scale(client, 0.0)).await?;
    }
    Ok(config)
}

/// Fails if the sampled nodes cannot keep their part of `stored_bytes`.
async fn check_capacity(sampler: &Sampler, stored_bytes: u64) -> Result<()> {
    let node_bytes = stored_bytes / sampler.cluster_node_count as u64;
    for NodeStatus { name, nvme_capacity_bytes, .. } in sampler.fetch_statuses().await {
        ensure!(
            node_bytes as f64 <= MAX_WARM_UTILIZATION * nvme_capacity_bytes as f64,
            "the run keeps {node_bytes} bytes on each node, but nvme.capacity of {name} is {nvme_capacity_bytes}"
        );
    }
    Ok(())
}

/// Waits until the sampled nodes have uploaded and compacted the import.
async fn wait_until_settled(arguments: &ScaleArguments, sampler: &Sampler) {
    let (start_time, mut change_time, mut reference_bytes) = (Instant::now(), Instant::now(), 0);
    for round in 0.. {
        let statuses = sampler.fetch_statuses().await;
        let segment_bytes: u64 = statuses.iter().map(|status| status.nvme_bytes).sum();
        let pending_count: u64 =
            statuses.iter().flat_map(|s| &s.migrations).map(|m| m.pending).sum();
        if pending_count > 0 || segment_bytes.abs_diff(reference_bytes) > MAX_SETTLED_CHANGE_BYTES {
            (change_time, reference_bytes) = (Instant::now(), segment_bytes);
        }
        if pending_count == 0 && change_time.elapsed() >= arguments.settle_time {
            return;
        }
        let state = format!(
            "{} nodes have {pending_count} pending migrations and {} MB of segments",
            statuses.len(),
            segment_bytes / 1_000_000
        );
        if start_time.elapsed() >= arguments.settle_timeout {
            return eprintln!("warning: --settle-timeout has passed; {state}");
        }
        if round % 10 == 0 {
            eprintln!("waiting until the nodes have settled; {state}");
        }
        tokio::time::sleep(NODE_SAMPLE_INTERVAL).await;
    }
}

fn create_schedule(
    arguments: &ScaleArguments,
    cluster: &Cluster,
    config: &Config,
) -> Option<WaveSchedule> {
    let wave_delay = arguments.get_wave_delay();
    let warmup =
        (2 * arguments.get_steady_upload_delay().unwrap_or_default()).min(wave_delay * 2 / 3);
    let local_count =
        cluster.local.as_ref().and_then(|local| local.config().scheduler.nodes_per_disk);
    Some(WaveSchedule {
        kind: arguments.get_wave_kind()?,
        quiet_period_s: warmup.as_secs_f64()..wave_delay.as_secs_f64(),
        sample_interval_s: NODE_SAMPLE_INTERVAL.as_secs_f64(),
        nodes_per_disk: arguments.nodes_per_disk.or(local_count).map_or(1, Into::into),
        warm_copy_count: config.policy.warm_copy_count,
    })
}

/// `stages` has the rate of each group in each stage.
pub async fn prepare_run(
    arguments: &ScaleArguments,
    stages: &[Vec<f64>],
    cluster: &Cluster,
    seed: u64,
    rng: &mut SmallRng,
) -> Result<Setup> {
    let (client, slice, group_count) = (&cluster.client, arguments.slice, stages[0].len());
    let references = probes::connect_references(cluster, &arguments.tcp_reference).await?;
    let sampler = Sampler::new(cluster, slice.index, slice.count).await?;
    let wave_bytes = arguments.wave_size.as_u64();
    let retained_bytes = match arguments.kind {
        WaveKind::Cooling => wave_bytes / arguments.wave_percent * (100 - arguments.wave_percent),
        WaveKind::Upload => 0,
    };
    check_capacity(&sampler, wave_bytes + retained_bytes).await?;
    let rendezvous = match &arguments.run_name {
        Some(name) => Some(Rendezvous::join_run(client, name, slice).await?),
        None => None,
    };
    let config = prepare_policy(arguments, client).await?;

    let mut store = TiermemStore::new(client, group_count);
    if let Some(upload_delay) = arguments.get_steady_upload_delay() {
        store = store.with_uploaded_preload(upload_delay);
    }
    let workload = Workload::new(store, seed, group_count)?;
    // A generator that is started again overwrites its files, so that the wave keeps its size.
    let run_id = arguments.run_name.as_deref().map_or_else(rand::random, hash_run_name);
    let layout = WaveLayout {
        kind: arguments.kind,
        due_bytes: wave_bytes / slice.count as u64,
        retained_bytes: retained_bytes / slice.count as u64,
        lead_time: arguments.get_wave_delay(),
        config: &config,
        namespace_prefix: format!("bench-{run_id:016x}-{}-", slice.index),
    };
    let files = WaveFiles::new(&layout, client, rng);
    let probe_count = arguments.probes.div_ceil(slice.count);
    let probes = Probes {
        client: client.clone(),
        client_factory: cluster.client_factory.clone(),
        workload: workload.clone(),
        files: probes::create_files(client, rng.random(), probe_count),
        file_rate: probe_count as f64 / arguments.compute_total_duration().as_secs_f64(),
        references,
    };

    let groups = [&probes.files[..], &files.list_in_import_order(rng)].concat();
    let bytes = count_bytes(&groups) + (group_count * turn::PRELOAD_BYTES) as u64;
    eprintln!("importing {} MB with seed {seed}", bytes / 1_000_000);
    let (start_time, retries) = (Instant::now(), Retries::new("retry of the import"));
    workload.preload_groups_with(&retries).await?;
    let batch_length = groups.len().div_ceil(10).max(100 * arguments.import_concurrency.get());
    for (number, batch) in (1..).zip(groups.chunks(batch_length)) {
        import_groups_with(batch, arguments.import_concurrency.get(), &retries).await?;
        let count = groups.len().min(number * batch_length);
        eprintln!(
            "imported {count} of {} groups of files in {:.0?}",
            groups.len(),
            start_time.elapsed()
        );
    }
    let duration_s = start_time.elapsed().as_secs_f64();

    if let Some(rendezvous) = &rendezvous {
        rendezvous.wait_at_barrier(Barrier::Imported).await?;
    }
    let settling_start_time = Instant::now();
    if arguments.get_upload_delay().is_some() && arguments.start_at.is_none() {
        wait_until_settled(arguments, &sampler).await;
    }
    let settling_s = settling_start_time.elapsed().as_secs_f64();
    let import = Import { bytes, duration_s, retry_count: retries.get_count(), settling_s };
    let wave_stage =
        arguments.get_wave_delay().div_duration_f64(arguments.compute_total_duration())
            * stages.len() as f64;
    let group_rates = stages.get(wave_stage as usize).into_iter().flatten().copied();
    let contents = WaveContents {
        shard_bytes: retries.run_attempts(|| files.count_shard_bytes(client)).await?,
        steady_fresh_bytes: (arguments.get_steady_upload_delay())
            .map(|delay| turn::estimate_recent_bytes(group_rates, delay)),
    };
    let start_at = match &rendezvous {
        Some(rendezvous) => Some(rendezvous.agree_on_start().await?),
        None => arguments.start_at,
    };
    let start = start_at.map_or_else(SystemTime::now, convert_unix_time);
    let schedule = create_schedule(arguments, cluster, &config);
    Ok(Setup { workload, probes, files, sampler, schedule, contents, import, start })
}

/// It has 53 bits, like a random seed.
pub fn hash_run_name(run_name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(run_name.as_bytes()) >> 11
}
