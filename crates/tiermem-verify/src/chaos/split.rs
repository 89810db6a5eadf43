//! Splits as a step of the nemesis.

use std::time::Duration;

use futures::TryStreamExt;
use rand::Rng;
use rand::seq::IndexedRandom;
use tiermem_client::api::SplitShardRequest;
use tiermem_client::{Client, Result};

/// The other faults may make any call fail.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Enough for the request, but often not for the split, which the next fault then overlaps.
const SPLIT_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_SHARD_COUNT: u32 = 40;

/// Requests a split after a random group. Returns whether a split has been requested or has happened.
pub(super) async fn request_random_split(client: &Client, random: &mut impl Rng) -> Result<bool> {
    let client = client.with_timeout(CALL_TIMEOUT);
    let count_shards = async || -> Result<u32> {
        let status = client.get_status().await?;
        Ok(status.shard_count + status.pending_split_count)
    };
    let previous_count = count_shards().await?;
    let namespaces: Vec<String> = client.list_namespaces("").try_collect().await?;
    let namespace = namespaces.choose(random).filter(|_| previous_count < MAX_SHARD_COUNT);
    let Some(namespace) = namespace.cloned() else { return Ok(false) };
    let groups: Vec<String> = client.list_groups(&namespace, "").try_collect().await?;
    let group = groups.choose(random).cloned().unwrap_or_default();
    let request = SplitShardRequest { namespace, group, ..SplitShardRequest::default() };
    let _ = client.with_timeout(SPLIT_TIMEOUT).split_shard(request).await;
    Ok(count_shards().await? > previous_count)
}
