//! Lets the generators of a run agree on its start time, through a trace in the cluster.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use tiermem_client::Client;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// From the end of the last preload to the start. Every generator must learn the time before it.
const START_DELAY_S: u64 = 10;
const TRACE_NAME: &str = "ready-times";

/// Waits until `generator_count` generators have called it with `run_name`, and returns the start
/// time in seconds since the Unix epoch.
pub async fn agree_on_start(
    client: &Client,
    run_name: &str,
    generator_count: usize,
) -> Result<u64> {
    let group = client.group("bench-rendezvous", run_name);
    let ready_time_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    group.commit().append(TRACE_NAME, [ready_time_s.to_be_bytes().to_vec()]).await?;
    loop {
        let snapshot = group.read().trace(TRACE_NAME).await?;
        let records = snapshot.records(TRACE_NAME);
        ensure!(records.len() <= generator_count, "--run-name {run_name:?} has been used before");
        if let Some(last) = records.get(generator_count - 1) {
            return Ok(u64::from_be_bytes(last[..].try_into()?) + START_DELAY_S);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
