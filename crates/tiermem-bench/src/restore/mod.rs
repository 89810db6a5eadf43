//! `tiermem-bench restore`: the cost of backups, and a restore after the loss of all nodes under load.

mod agents;
mod report;

use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tiermem_client::{Client, ClientOptions, probe_node_status};
use tiermem_proto::api::{RestoreRequest, UpdatePolicyRequest};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::agents::Agents;
use self::report::{Phase, Restore, RestoreReport};
use crate::cluster::{Cluster, ClusterArguments, parse_positive_duration, run_until_signal};
use crate::density::dataset::{Dataset, GROUP_LENGTH};
use crate::run_arguments::RunArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// With this `backup.max_age`, only the benchmark starts backups.
const MANUAL_MAX_AGE: Duration = Duration::from_secs(86_400);

/// The options of `restore`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("5m")))]
#[command(mut_arg("endpoints", |endpoints| endpoints.requires("restore_endpoints")))]
pub struct RestoreArguments {
    /// The number of small objects that are imported first
    #[arg(long, value_name = "COUNT", default_value = "10000000")]
    objects: u64,
    /// Recalls a second, and as many commits
    #[arg(long, value_name = "COUNT", default_value = "500")]
    rate: NonZeroU32,
    /// The length of one measurement without a backup
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_positive_duration)]
    window: Duration,
    /// The number of measured incremental backups
    #[arg(long, value_name = "COUNT", default_value = "3")]
    repetitions: NonZeroUsize,
    /// The backup.max_age at the loss of the nodes
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_positive_duration)]
    max_age: Duration,
    /// With --endpoints: the empty nodes on which the cluster is restored, once you have destroyed it
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "endpoints")]
    restore_endpoints: Vec<String>,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Runs the benchmark. A wrong answer or an error ends it without a report.
pub fn run_benchmark(arguments: &RestoreArguments, output: &mut dyn Write) -> Result<()> {
    let objects = arguments.objects;
    ensure!(objects >= GROUP_LENGTH, "--objects is {objects}, but must be at least {GROUP_LENGTH}");
    let report = arguments.cluster.run_with_cluster(arguments.run.timeout, async |cluster| {
        run_until_signal(measure_backups_and_restore(arguments, cluster)).await
    })?;
    crate::write_report(output, &report, arguments.run.json)
}

async fn set_max_age(client: &Client, max_age: Duration) -> Result<()> {
    let values =
        [("backup.max_age".into(), humantime::format_duration(max_age).to_string())].into();
    Ok(client
        .update_policy(UpdatePolicyRequest { values, ..Default::default() })
        .await
        .map(drop)?)
}

async fn measure_backups_and_restore(
    arguments: &RestoreArguments,
    cluster: &mut Cluster,
) -> Result<RestoreReport> {
    let (client, seed) = (cluster.client.clone(), arguments.run.resolve_seed());
    let status = client.get_status().await?;
    ensure!(status.group_count == 0, "the cluster has {} groups, expected 0", status.group_count);
    let endpoints = Vec::from_iter(status.nodes.into_iter().map(|node| node.endpoint));
    set_max_age(&client, MANUAL_MAX_AGE).await?;
    let group_count = arguments.objects / GROUP_LENGTH;
    let dataset =
        Dataset { client: client.clone(), seed, idle_times: [Duration::from_secs(3600); 2] };
    dataset.import_groups(0..group_count).await?;

    let agents = Agents::start(&client, seed, arguments.rate.get());
    let measure =
        async |name, action| measure_phase(name, &dataset, group_count, arguments, action).await;
    let mut phases = vec![
        measure("no backup", Action::Wait(arguments.window)).await?,
        measure("full backup", Action::BackUp).await?,
    ];
    for _ in 0..arguments.repetitions.get() {
        phases.push(measure("no backup", Action::Wait(arguments.window)).await?);
        phases.push(measure("incremental backup", Action::BackUp).await?);
    }
    set_max_age(&client, arguments.max_age).await?;
    phases.push(measure("scheduled backups", Action::Wait(arguments.max_age)).await?);
    let backup_bytes = client.get_status().await?.backups.unwrap_or_default().stored_bytes;

    destroy_nodes(cluster, &endpoints).await?;
    let agents = agents.stop().await?;
    eprintln!("restoring");
    let endpoints =
        if cluster.local.is_some() { endpoints } else { arguments.restore_endpoints.clone() };
    let credentials = Some(cluster.client_factory.get_credentials().clone());
    let options =
        ClientOptions { timeout: arguments.run.timeout, credentials, ..Default::default() };
    let (client, start_time) = (Client::new(&endpoints.join(","), options)?, Instant::now());
    client
        .restore(
            RestoreRequest { endpoints, cluster_id: status.cluster_id, ..Default::default() },
            |_| {},
        )
        .await?;
    let restored_time = Instant::now();
    while !client.get_status().await?.healthy {
        ensure!(
            restored_time.elapsed() < arguments.run.timeout,
            "the restored cluster is not healthy"
        );
        sleep(POLL_INTERVAL).await;
    }
    let healthy_seconds = start_time.elapsed().as_secs_f64();
    eprintln!("healthy after {healthy_seconds:.1} s; verifying the agents");
    let loss = agents.verify(&client).await?;
    eprintln!("{loss:.1?}; verifying {group_count} groups");
    Dataset { client: client.clone(), ..dataset }.verify_groups(group_count).await?;
    let status = client.get_status().await?;
    let live_bytes = status.fresh_bytes + status.warm_bytes + status.cold_bytes;
    let restore = Restore {
        healthy_seconds,
        verified_seconds: start_time.elapsed().as_secs_f64(),
        cold_share: status.cold_bytes as f64 / live_bytes as f64,
        loss,
    };
    let (object_count, hardware) = (group_count * GROUP_LENGTH, cluster.hardware.clone());
    Ok(RestoreReport { seed, object_count, phases, backup_bytes, restore, hardware })
}

/// What happens during a phase.
enum Action {
    Wait(Duration),
    BackUp,
}

async fn measure_phase(
    name: &'static str,
    dataset: &Dataset,
    group_count: u64,
    arguments: &RestoreArguments,
    action: Action,
) -> Result<Phase> {
    let (client, end) = (&dataset.client, CancellationToken::new());
    let (start, start_time) = (client.get_status().await?, Instant::now());
    let run_action = async {
        let _end = end.drop_guard_ref();
        match action {
            Action::Wait(duration) => sleep(duration).await,
            Action::BackUp => client.create_backup(|_| {}).await?,
        }
        Ok(start_time.elapsed().as_secs_f64())
    };
    let recalls = dataset.measure_recalls_until(
        group_count,
        arguments.rate.get(),
        Duration::MAX,
        end.clone(),
    );
    let (recalls, seconds) = tokio::try_join!(recalls, run_action)?;
    let statuses = [start, client.get_status().await?];
    let [start_cpu_us, end_cpu_us] = statuses
        .each_ref()
        .map(|status| status.nodes.iter().map(|node| node.cpu_time_us).sum::<u64>());
    let [start, end] = statuses.map(|status| status.archive_traffic.unwrap_or_default());
    let phase = Phase {
        name,
        seconds,
        recalls,
        cpu_seconds: end_cpu_us.saturating_sub(start_cpu_us) as f64 / 1e6,
        put_count: end.put_requests.saturating_sub(start.put_requests),
        list_count: end.list_requests.saturating_sub(start.list_requests),
        get_count: end.get_requests.saturating_sub(start.get_requests),
        uploaded_bytes: end.uploaded_bytes.saturating_sub(start.uploaded_bytes),
    };
    eprintln!("{phase}");
    Ok(phase)
}

/// Empties and restarts the nodes of a local cluster. Otherwise it waits until none of `endpoints` answers.
async fn destroy_nodes(cluster: &mut Cluster, endpoints: &[String]) -> Result<()> {
    if let Some(local) = &mut cluster.local {
        (0..endpoints.len()).try_for_each(|index| local.node_mut(index).pause())?;
        (0..endpoints.len()).try_for_each(|index| local.node_mut(index).erase())?;
        return Ok(local.launch().await?);
    }
    eprintln!("destroy all nodes of --endpoints now");
    let credentials = cluster.client_factory.get_credentials();
    let probe =
        |endpoint| tokio::time::timeout(PROBE_TIMEOUT, probe_node_status(endpoint, credentials));
    while join_all(endpoints.iter().map(String::as_str).map(probe))
        .await
        .iter()
        .any(|status| matches!(status, Ok(Some(_))))
    {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
