//! Imports aged groups, which may exceed the NVMe tier while they have three local copies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tiermem_client::{Client, ErrorKind};
use tiermem_proto::api::ClusterStatus;

use super::monitor::{SETUP_TIMEOUT, wait_until};
use crate::tasks::run_concurrently;
use crate::wave::dataset::{FileGroup, count_bytes};

const IMPORT_CONCURRENCY: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Stores `groups`, and waits until `get_placed_bytes` includes them and no migration is pending.
pub async fn import_aged_groups(
    client: &Client,
    groups: &[Arc<FileGroup>],
    get_placed_bytes: fn(&ClusterStatus) -> u64,
) -> Result<()> {
    let deadline = Instant::now() + SETUP_TIMEOUT;
    let imports: Vec<_> =
        groups.iter().map(|group| import_group(group.clone(), deadline)).collect();
    run_concurrently(IMPORT_CONCURRENCY, imports.into_iter()).await?;
    let imported_bytes = count_bytes(groups);
    let is_placed = |status: &ClusterStatus| {
        let is_idle = status.migrations.as_ref().is_none_or(|counts| counts.pending == 0);
        is_idle && get_placed_bytes(status) >= imported_bytes
    };
    wait_until(client, "the placement of the imported groups", Duration::ZERO, is_placed).await?;
    Ok(())
}

/// Repeats a commit that is refused with `TIER_FULL` until `deadline`.
async fn import_group(group: Arc<FileGroup>, deadline: Instant) -> Result<()> {
    loop {
        let result = group.clone().import_files().await;
        let cause = result.as_ref().err().and_then(|error| error.downcast_ref());
        let is_full = cause.map(tiermem_client::Error::kind) == Some(ErrorKind::TierFull);
        if !is_full || Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
