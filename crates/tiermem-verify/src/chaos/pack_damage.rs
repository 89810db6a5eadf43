//! Damages the archive copy of a payload that also has an NVMe copy.
//!
//! The guarantees assume a durable archive, and a cold payload has no other copy. The damage is
//! therefore confined to a payload in a group of its own, which is deleted afterwards.

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::Rng;
use tiermem_client::{Error, ErrorKind, Group, Tier};

use super::files::{TargetFile, list_files};
use super::traffic::{REFUSAL_TIMEOUT, RETRY_INTERVAL};

const PAYLOAD_BYTES: usize = 8192;
/// A smaller file cannot hold another group besides the directory, the footer and the attributes.
const MAX_EXCLUSIVE_FILE_BYTES: usize = PAYLOAD_BYTES + 1024;
const OBJECT_NAME: &str = "value";

/// The space of deleted filler data is reclaimed in the background, even on a healthy cluster.
async fn retry_while_full<T>(call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let deadline = Instant::now() + REFUSAL_TIMEOUT;
    loop {
        match call().await {
            Err(error) if error.kind() == ErrorKind::TierFull && Instant::now() < deadline => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Flips a bit in a pack or truncates it, and checks the reads. The cluster must be healthy.
/// Returns whether it found a pack to damage.
pub(super) async fn damage_pack(
    group: &Group,
    archive_directory: &Path,
    truncates: bool,
    random: &mut impl Rng,
) -> Result<bool> {
    let data: Bytes = random.random_iter().take(PAYLOAD_BYTES).collect();
    let commit = async || group.commit().put(OBJECT_NAME, data.clone()).await;
    retry_while_full(commit).await.context("write the payload")?;
    group.move_to(Tier::Archive).await.context("move the payload to the archive")?;
    retry_while_full(async || group.move_to(Tier::Nvme).await).await.context("move it to NVMe")?;

    let mut is_damaged = false;
    for (path, _) in list_files(&archive_directory.join("buckets")).iter().filter(|(_, file)| {
        file.modified().is_ok_and(|time| time.elapsed().unwrap_or_default().as_secs() < 60)
    }) {
        let (Ok(content), Ok(file)) = (fs::read(path), TargetFile::open(path)) else { continue };
        let Some(start) = content.windows(PAYLOAD_BYTES).position(|window| window == data) else {
            continue;
        };
        let offset = (start + random.random_range(0..PAYLOAD_BYTES)) as u64;
        if !truncates {
            file.flip_bit(offset, random.random_range(0..8))?;
        } else if start == 0 && content.len() <= MAX_EXCLUSIVE_FILE_BYTES {
            file.truncate(offset)?;
        } else {
            continue;
        }
        is_damaged = true;
    }

    let read_value = async || group.read().object(OBJECT_NAME).no_touch().await;
    let snapshot = read_value().await.context("read the payload whose NVMe copy is intact")?;
    ensure!(snapshot.data(OBJECT_NAME) == Some(&data), "violation of P1: wrong bytes from NVMe");
    // The demotion must replace the damaged copy before it drops the intact one.
    group.move_to(Tier::Archive).await.context("demote the payload whose pack is damaged")?;
    let snapshot = read_value().await.context("violation of P1: the demotion lost data")?;
    ensure!(snapshot.data(OBJECT_NAME) == Some(&data), "violation of P1: wrong bytes from a pack");
    group.delete().await.context("delete the payload")?;
    Ok(is_damaged)
}
