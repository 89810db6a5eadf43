//! Records the floors of many leaders with few entries of the control log.
//!
//! Each move of a replica raises a floor, and each entry costs the control replicas time in proportion
//! to the size of the map.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_control::{Command, MapDelta};
use tiermem_proto::codec::Extension;
use tiermem_proto::{CommitFloors, Result, ShardId};
use tiermem_transport::PeerCall;
use tokio::time::{Instant, sleep_until};

use crate::ReplicaHost;

/// The pause between two entries, for each shard of the map. It is about ten times the cost of an entry.
const PAUSE_PER_SHARD: Duration = Duration::from_micros(20);

/// Asks the control leader to record `floors`. The reply has the changes after `map_version`. If they
/// lack a floor, the caller repeats the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RecordFloors {
    map_version: u64,
    floors: Extension<CommitFloors>,
}

impl PeerCall for RecordFloors {
    const NAME: &str = "RecordFloors";
    type Reply = Option<MapDelta>;
}

/// The state of the control leader.
#[derive(Default)]
struct FloorBatch {
    floors: parking_lot::Mutex<CommitFloors>,
    /// The earliest time of the next proposal. The lock is held during a proposal.
    next_time: tokio::sync::Mutex<Option<Instant>>,
}

impl FloorBatch {
    async fn record_floors(&self, host: &ReplicaHost, floors: &CommitFloors) -> Result<()> {
        let control = host.get_led_shard(ShardId::CONTROL)?;
        self.floors.lock().merge_floors(floors);
        let mut next_time = self.next_time.lock().await;
        if floors.select_newer(&host.member.get_map().extension.commit_floors).0.is_empty() {
            return Ok(());
        }
        if let Some(time) = next_time.filter(|time| *time > Instant::now()) {
            sleep_until(time).await;
        }
        let batch = std::mem::take(&mut *self.floors.lock());
        if !batch.0.is_empty() {
            control.propose_control(&Command::RaiseFloors(batch.into())).await?;
            let shard_count = host.member.get_map().shards.len() as u32;
            *next_time = Some(Instant::now() + PAUSE_PER_SHARD * shard_count);
        }
        Ok(())
    }
}

pub(crate) fn register_calls(host: &Arc<ReplicaHost>) {
    let batch = Arc::<FloorBatch>::default();
    host.member.calls.register(host, move |host, RecordFloors { map_version, floors }| {
        let batch = batch.clone();
        async move {
            batch.record_floors(&host, &floors).await?;
            Ok(host.member.get_map().extract_delta(map_version))
        }
    });
}

/// Records `floors` in the cluster map, and adopts the new map.
pub(crate) async fn submit_floors(host: &Arc<ReplicaHost>, floors: CommitFloors) -> Result<()> {
    let call =
        RecordFloors { map_version: host.member.get_map().version, floors: Extension(floors) };
    host.member.cluster.adopt_delta(host.call_leader(ShardId::CONTROL, call).await?);
    Ok(())
}
