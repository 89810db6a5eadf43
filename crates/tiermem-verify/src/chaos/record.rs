//! The traffic and the checks of a chaos run, against a cluster whose faults come from elsewhere.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_client::{Client, ClientCredentials, ClientOptions};
use tokio::time::{Instant, sleep, sleep_until};

use super::monitor::{Monitor, Statistics};
use super::traffic::Traffic;

/// The clients change to fresh groups at this interval, which bounds the cost of a check.
const ROUND_SECONDS: u64 = 30;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The options of [`run_recording`].
#[derive(Clone, Debug)]
pub struct RecordOptions {
    /// A comma-separated list of `HOST:PORT`.
    pub endpoints: String,
    /// The wait for a healthy cluster needs the admin role.
    pub credentials: ClientCredentials,
    /// Selects the requests.
    pub seed: u64,
    /// The duration of the traffic.
    pub duration: Duration,
    /// The limit of the wait for a healthy cluster after the traffic.
    pub recovery_timeout: Duration,
    /// The file for the history.
    pub output: Option<PathBuf>,
}

/// Runs the traffic, prints its progress, and returns the result of each round's checks.
pub async fn run_recording(options: &RecordOptions) -> Result<Vec<Result<()>>> {
    if let Some(path) = &options.output {
        File::create(path).with_context(|| format!("cannot create {path:?}"))?;
    }
    let credentials = Some(options.credentials.clone());
    let client_options = ClientOptions { credentials, ..ClientOptions::default() };
    let store = Arc::new(Monitor::new(Client::new(&options.endpoints, client_options)?));
    let routing = store.client.get_routing().await.context("cannot reach the cluster")?;
    store.client.get_node_status().await.context("cannot read the status of the cluster")?;
    // The time keeps the groups of two runs with one seed apart.
    let prefix = format!("record-{}-{}", options.seed, routing.cluster_time_us);

    let (start, mut previous) = (Instant::now(), Statistics::default());
    let mut rounds: Vec<Traffic> = Vec::new();
    for second in 0..options.duration.as_secs().max(1) {
        if second % ROUND_SECONDS == 0 {
            rounds.last().inspect(|traffic| traffic.stop());
            let seed = options.seed.wrapping_add(second << 32);
            rounds.push(Traffic::start(
                &store,
                &format!("{prefix}-r{}", rounds.len() + 1),
                seed,
                false,
            ));
        }
        sleep_until(start + Duration::from_secs(second + 1)).await;
        let current = store.get_statistics();
        print_progress(second + 1, &previous, &current);
        previous = current;
    }
    // The last clients keep running, so that they learn the outcome of their commits.
    let recovery = wait_until_healthy(&store.client, options.recovery_timeout).await;
    rounds.last().inspect(|traffic| traffic.stop());
    print!("{}", store.get_statistics());

    let mut results = Vec::new();
    for (index, mut traffic) in rounds.into_iter().enumerate() {
        if recovery.is_ok() {
            let result = traffic.finish().await.map(drop);
            results.push(result.with_context(|| format!("round {} failed", index + 1)));
        }
        options.output.iter().try_for_each(|path| traffic.write_history(path))?;
    }
    results.extend(recovery.err().map(Err));
    Ok(results)
}

fn print_progress(second: u64, previous: &Statistics, current: &Statistics) {
    let count_errors = |all: &Statistics| {
        all.commits.count_errors() + all.reads.count_errors() + all.moves.count_errors()
    };
    println!(
        "{second:4}s: {:5} commits {:5} reads {:4} moves {:4} errors",
        current.commits.success_count - previous.commits.success_count,
        current.reads.success_count - previous.reads.success_count,
        current.moves.success_count - previous.moves.success_count,
        count_errors(current) - count_errors(previous),
    );
}

async fn wait_until_healthy(client: &Client, timeout: Duration) -> Result<()> {
    let start = Instant::now();
    loop {
        let problem = match client.get_status().await {
            Ok(status) if status.healthy => break,
            Ok(status) => status.problems.join("; "),
            Err(error) => error.to_string(),
        };
        ensure!(start.elapsed() < timeout, "not healthy {timeout:?} after the traffic: {problem}");
        sleep(POLL_INTERVAL).await;
    }
    println!("healthy after {:.1?}", start.elapsed());
    Ok(())
}
