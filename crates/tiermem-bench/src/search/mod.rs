//! `tiermem-bench search`: vector, keyword and filtered searches of month-old memory.

mod dataset;
mod load;
mod pgvector;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use tiermem_client::{Client, Group, Put, Tier};
use tokio::time::Instant;

use self::dataset::{Dataset, Item, QUERY_COUNT, TOPIC_COUNT};
use self::load::{Load, Measurement, SearchKind, SearchSystem};
use crate::aging::DAY;
use crate::cluster::{
    Cluster, ClusterArguments, create_generator_runtime, parse_positive_duration, run_until_signal,
};
use crate::convergence::{wait_for_quiet_archive, wait_until};
use crate::host::Hardware;
use crate::latency::{LatencyHistogram, LatencySummary};
use crate::run_arguments::RunArguments;
use crate::tasks::run_concurrently;
use crate::turn::peers::installation::Installation;
use crate::turn::peers::postgresql::start_servers;
use crate::turn::peers::processes::ServerSet;

const FIRST_SEARCH_COUNT: usize = 100;
/// Longer than the time after which a leader stores the index pages of new objects.
const PAGE_DELAY: Duration = Duration::from_secs(5);
const NEIGHBOR_GROUP_COUNT: u32 = 50;
const NEIGHBOR_READ_INTERVAL: Duration = Duration::from_millis(1);

/// The options of `search`.
#[derive(Debug, clap::Args)]
pub struct SearchArguments {
    /// The items of all users
    #[arg(long, value_name = "COUNT", default_value = "20000")]
    items: NonZeroUsize,
    /// The users, whose sizes and query rates follow a Zipf distribution
    #[arg(long, value_name = "COUNT", default_value = "1")]
    users: NonZeroUsize,
    /// The length of the synthetic vectors
    #[arg(long, value_name = "COUNT", default_value = "1536")]
    dimensions: NonZeroUsize,
    /// Use the texts and vectors that embed_sentences.py has written; it needs 200 more than --items
    #[arg(long, value_name = "FILE", conflicts_with = "dimensions")]
    embeddings: Option<PathBuf>,
    /// The callers of the closed loop
    #[arg(long, value_name = "COUNT", default_value = "32")]
    concurrency: NonZeroUsize,
    /// The length of each closed loop
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Also measure pgvector
    #[arg(long)]
    peers: bool,
    /// Ignore the PostgreSQL on PATH, and use the conda-forge build with pgvector
    #[arg(long, requires = "peers")]
    install_peers: bool,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct SearchReport {
    seed: u64,
    /// Exact searches of groups that have nothing in DRAM.
    first_search: LatencySummary,
    measurements: Vec<Measurement>,
    /// Reads of other groups without searches, and beside the closed loop of exact searches.
    quiet_read: LatencySummary,
    disturbed_read: LatencySummary,
    hardware: Hardware,
}

impl fmt::Display for SearchReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "{:32}{:>9}{:>9}{:>11}{:>11}",
            "", "p50 ms", "p99 ms", "queries/s", "recall@10"
        )?;
        let mut write_row = |label: &str, latency: &LatencySummary, rest: &str| {
            writeln!(output, "{label:32}{:9.2}{:9.2}{rest}", latency.p50_ms, latency.p99_ms)
        };
        for Measurement { system, kind, latency, queries_per_second, recall } in &self.measurements
        {
            let recall = recall.map(|recall| format!("{recall:11.3}")).unwrap_or_default();
            write_row(
                &format!("{system} {kind:?}"),
                latency,
                &format!("{queries_per_second:11.0}{recall}"),
            )?;
        }
        write_row("First search from NVMe", &self.first_search, "")?;
        write_row("Other reads, quiet", &self.quiet_read, "")?;
        write_row("Other reads, beside searches", &self.disturbed_read, "")
    }
}

fn select_group(client: &Client, user: usize) -> Group {
    client.group(format!("user-{user}"), "memories")
}

impl SearchSystem for Client {
    const NAME: &str = "tiermem";

    async fn search(&self, kind: SearchKind, query: &Item, topic: usize) -> Result<Vec<usize>> {
        let search = select_group(self, query.user).search();
        let search = match kind {
            SearchKind::Exact => search.vector(&query.embedding[..]),
            SearchKind::Approximate => search.vector(&query.embedding[..]).approximate(),
            SearchKind::Filter => search.filter(json!({"topic": topic})),
            SearchKind::Keywords => search.text(&query.text),
        };
        let objects = search.await?.hits.into_iter().flat_map(|hit| hit.object);
        objects.map(|object| Ok(object.name.parse()?)).collect()
    }
}

/// Runs the benchmark. A wrong answer or an error ends it without a report.
pub fn run_benchmark(arguments: &SearchArguments, output: &mut dyn Write) -> Result<()> {
    let find_peer = || {
        Installation::find_or_install("postgresql+pgvector", "postgres", arguments.install_peers)
    };
    let installation = arguments.peers.then(find_peer).transpose()?;
    let (seed, count) = (arguments.run.resolve_seed(), arguments.items.get() + QUERY_COUNT);
    let items = match &arguments.embeddings {
        Some(path) => dataset::read_items(path, count)?,
        None => dataset::generate_items(seed, count, arguments.dimensions.get())?,
    };
    let dataset = Arc::new(Dataset::new(seed, items, arguments.users.get())?);
    let load =
        Load { dataset, concurrency: arguments.concurrency.get(), duration: arguments.duration };
    let (cpus, config) = (arguments.cluster.assign_cpus()?, arguments.cluster.load_local_config()?);
    let measure =
        async |cluster: &mut Cluster| run_until_signal(measure_tiermem(cluster, &load, seed)).await;
    let mut report =
        arguments.cluster.run_with_config(Some(config), arguments.run.timeout, measure)?;
    if let Some(installation) = installation {
        report.measurements.extend(create_generator_runtime(&cpus)?.block_on(run_until_signal(
            async {
                let mut servers =
                    ServerSet::new(&arguments.cluster.get_storage_directory(), &cpus.server_cpus)?;
                let configs = start_servers(&mut servers, &installation, load.concurrency).await?;
                pgvector::measure_pgvector(&configs[0], &load).await
            },
        ))?);
    }
    crate::write_report(output, &report, arguments.run.json)
}

async fn measure_tiermem(cluster: &Cluster, load: &Load, seed: u64) -> Result<SearchReport> {
    let client = Arc::new(cluster.client.clone());
    eprintln!("importing month-old items; seed {seed}");
    import_items(&client, &load.dataset.items).await?;
    tokio::time::sleep(PAGE_DELAY).await;
    wait_until(&client, "the upload of the items", |status| status.fresh_bytes == 0).await?;
    wait_for_quiet_archive(&client).await?;

    let mut first_searches = LatencyHistogram::default();
    for query_index in
        (0..FIRST_SEARCH_COUNT).filter(|index| !load.dataset.nearest[*index].is_empty())
    {
        first_searches
            .record_latency(load.run_query(&*client, SearchKind::Exact, query_index).await?.0);
        select_group(&client, load.dataset.queries[query_index].user).move_to(Tier::Nvme).await?;
    }
    let mut measurements = Vec::new();
    for kind in
        [SearchKind::Exact, SearchKind::Approximate, SearchKind::Filter, SearchKind::Keywords]
    {
        measurements.push(load.measure_kind(&client, kind).await?);
    }
    let state = bytes::Bytes::from_iter(rand::random_iter::<u8>().take(8 << 10));
    for index in 0..NEIGHBOR_GROUP_COUNT {
        client
            .group(format!("neighbor-{index}"), "turns")
            .commit()
            .put("state", state.clone())
            .await?;
    }
    let quiet_read = measure_reads(&client, &state, load.duration).await?;
    let (disturbed_read, _) = tokio::try_join!(
        measure_reads(&client, &state, load.duration),
        load.measure_rate(&client, SearchKind::Exact)
    )?;
    let first_search = first_searches.compute_summary().context("no user has items")?;
    let hardware = cluster.hardware.clone();
    Ok(SearchReport { seed, first_search, measurements, quiet_read, disturbed_read, hardware })
}

async fn import_items(client: &Client, items: &[Item]) -> Result<()> {
    let mut indexes_by_user = BTreeMap::<usize, Vec<usize>>::new();
    (0..items.len())
        .for_each(|index| indexes_by_user.entry(items[index].user).or_default().push(index));
    let batches = indexes_by_user.values().flat_map(|indexes| indexes.chunks(500));
    let commits = batches.map(|indexes| {
        let mut commit = select_group(client, items[indexes[0]].user).commit().idle_time(30 * DAY);
        for index in indexes {
            let Item { text, embedding, .. } = &items[*index];
            let attributes = json!({"topic": index % TOPIC_COUNT, "source": "chat"});
            let put =
                Put::new(text.clone()).embedding(&embedding[..]).text(text).attributes(attributes);
            commit = commit.put_with(format!("{index:09}"), put);
        }
        async move { Ok(commit.await.map(drop)?) }
    });
    run_concurrently(4, commits).await
}

/// Reads the neighbor groups in an open loop. A latency counts from the tick of the timer.
async fn measure_reads(
    client: &Client,
    state: &bytes::Bytes,
    duration: Duration,
) -> Result<LatencySummary> {
    let (mut ticks, mut reads) = (tokio::time::interval(NEIGHBOR_READ_INTERVAL), Vec::new());
    for index in 0..=duration.div_duration_f64(NEIGHBOR_READ_INTERVAL) as u32 {
        ticks.tick().await;
        let group = client.group(format!("neighbor-{}", index % NEIGHBOR_GROUP_COUNT), "turns");
        let start_time = Instant::now();
        reads.push(tokio::spawn(async move { (group.get("state").await, start_time.elapsed()) }));
    }
    let mut latencies = LatencyHistogram::default();
    for read in reads {
        let (data, latency) = read.await?;
        ensure!(data?.as_ref() == Some(state), "a read has returned other data");
        latencies.record_latency(latency);
    }
    latencies.compute_summary().context("no read has run")
}
