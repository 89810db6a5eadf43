//! Waits for the background work of a cluster to end.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tiermem_client::Client;
use tiermem_proto::api::{ArchiveTraffic, ClusterStatus};

const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Background work has ended when the archive has had no request for this long.
const QUIET_DURATION: Duration = Duration::from_millis(1500);

/// Polls the status until it `is_complete`. `condition` describes that in the error for a timeout.
pub async fn wait_until(
    client: &Client,
    condition: &str,
    mut is_complete: impl FnMut(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    let start_time = Instant::now();
    loop {
        let status = client.get_status().await?;
        if is_complete(&status) {
            return Ok(status);
        }
        ensure!(
            start_time.elapsed() < PLACEMENT_TIMEOUT,
            "timeout after {PLACEMENT_TIMEOUT:?} while waiting for {condition}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits until the bytes on NVMe have stopped changing, or until the status `is_sufficient`.
pub async fn wait_for_stable_segments(
    client: &Client,
    is_sufficient: impl Fn(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    const STABLE_DURATION: Duration = Duration::from_secs(12);
    let (mut previous_bytes, mut change_time) = (0, Instant::now());
    let is_reclaimed = |status: &ClusterStatus| {
        let physical_bytes = status.nvme.map_or(0, |tier| tier.physical_bytes);
        if std::mem::replace(&mut previous_bytes, physical_bytes) != physical_bytes {
            change_time = Instant::now();
        }
        is_sufficient(status) || change_time.elapsed() > STABLE_DURATION
    };
    wait_until(client, "the reclamation of segments", is_reclaimed).await
}

/// Returns the archive traffic once no migration is pending and it has stopped changing.
pub async fn wait_for_quiet_archive(client: &Client) -> Result<ArchiveTraffic> {
    let (mut previous, mut change_time) = (None, Instant::now());
    let is_quiet = |status: &ClusterStatus| {
        let traffic = status.archive_traffic.map(|t| (t.get_requests, t.put_requests));
        let has_pending = status.migrations.as_ref().is_some_and(|counts| counts.pending > 0);
        if std::mem::replace(&mut previous, traffic) != traffic || has_pending {
            change_time = Instant::now();
        }
        change_time.elapsed() >= QUIET_DURATION
    };
    let status = wait_until(client, "the end of archive requests", is_quiet).await?;
    Ok(status.archive_traffic.unwrap_or_default())
}

/// The GETs of reads and promotions between two samples, without hedges.
pub fn count_gets(before: ArchiveTraffic, after: ArchiveTraffic) -> u64 {
    after.urgent_get_requests.saturating_sub(before.urgent_get_requests)
}
