//! Ends the migration attempts that would delay an erasure without a bound.
//!
//! An attempt with a stored pack stays open until the archive lets it verify that pack, and erasure waits
//! for all earlier attempts. So erasure makes the leader discard the packs whose checks are unavailable.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Epoch, Result, ShardId};
use tiermem_replica::Shard;
use tiermem_transport::PeerCall;
use tokio::time::sleep;

use super::replicas::get_open_attempts;
use crate::store::PayloadStore;

/// Most attempts end by themselves within this time.
const CALL_INTERVAL: Duration = Duration::from_secs(2);

/// Makes the attempts of `shard` below `end_epoch` fail instead of repeating an unavailable check.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct DiscardStalledPacks {
    pub shard: ShardId,
    pub end_epoch: Epoch,
}

impl PeerCall for DiscardStalledPacks {
    const NAME: &str = "DiscardStalledPacks";
    type Reply = ();
}

/// Runs `wait`, which waits for the open attempts of `shards`, and keeps stalled packs from delaying it.
pub(super) async fn discard_stalled_packs_during(
    store: &PayloadStore,
    shards: &[std::sync::Arc<Shard>],
    wait: impl Future<Output = Result<()>>,
) -> Result<()> {
    let read_attempts = |shard: &Shard| get_open_attempts(&shard.take_snapshot().rows).ok();
    let send_calls = async {
        // `wait` has been polled first, so these ends are at or above those that it has read.
        let ends = Vec::from_iter(shards.iter().filter_map(|s| Some((s, read_attempts(s)?.end))));
        loop {
            sleep(CALL_INTERVAL).await;
            if !store.member.get_map().extension.cluster_version.supports(Feature::SERVICE_MARKERS)
            {
                continue;
            }
            let mut calls = Vec::new();
            for (shard, end) in &ends {
                if read_attempts(shard).is_some_and(|attempts| attempts.start < *end) {
                    let call = DiscardStalledPacks { shard: shard.id, end_epoch: Epoch(*end) };
                    calls.push(store.replicas.call_leader(shard.id, call));
                }
            }
            join_all(calls).await;
        }
    };
    tokio::select! {
        biased;
        result = wait => result,
        result = send_calls => result,
    }
}
