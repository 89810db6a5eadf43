//! Writes unlocated payloads to the segments of this node, from the rows of its replica or from the
//! copies of any member.
//!
//! It copies only what the local replica has a row for, so a delayed call cannot bring back a payload
//! that this node has deleted and erased.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Location, PayloadId, Result, ShardId};
use tiermem_replica::Shard;
use tiermem_shard::{Slot, get_unlocated_payload, query};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{Lifetime, SegmentWrite};
use tiermem_storage::{Payload, StorageError};
use tiermem_transport::{Lane, PeerCall};
use tokio::sync::{RwLock, RwLockReadGuard};
use tokio::time::{Instant, timeout_at};

use crate::store::PayloadStore;

/// A follower learns of a commit with the next heartbeat, and applies it within a further tick.
const APPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// Shared by each write-back from its read of the rows until its segment write has ended.
#[derive(Default)]
pub(crate) struct RunningWriteBacks(RwLock<()>);

impl RunningWriteBacks {
    pub(super) async fn begin_write(&self) -> RwLockReadGuard<'_, ()> {
        self.0.read().await
    }

    /// Returns once this node can no longer write a payload back whose row it has deleted.
    pub async fn wait_for_completion(&self) {
        drop(self.0.write().await);
    }
}

/// Yields the fsynced location of each payload, or `None` if the payload has locations or no readable copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct WriteBack {
    pub shard: ShardId,
    /// In the order of their slots.
    pub payloads: Vec<(Slot, PayloadId, Lifetime)>,
}

impl PeerCall for WriteBack {
    const NAME: &str = "WriteBack";
    type Reply = Vec<Option<Location>>;

    /// The call is small, and must not wait behind the bulk data of migrations.
    fn select_lane(&self) -> Lane {
        Lane::Foreground
    }
}

pub(super) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, call: WriteBack| async move {
        let locations = write_copies(&store, call).await?;
        reach_failpoint(store.member.id, "Holder.after_write_back").await;
        Ok(locations)
    });
}

async fn write_copies(store: &PayloadStore, call: WriteBack) -> Result<Vec<Option<Location>>> {
    let version = call.payloads.last().map_or(0, |(slot, ..)| slot.version);
    let shard = wait_for_version(store, call.shard, version).await?;
    let _guard = store.write_backs.begin_write().await;
    let writes = load_writes(store, &shard, call).await?;
    let write_with =
        |priority| store.segments.write(writes.iter().flatten().cloned().collect(), priority);
    let locations = match write_with(Priority::Foreground).await {
        // The payloads have been acknowledged, and only from segments can they leave a full tier.
        // They may therefore use the reserve.
        Err(StorageError::Full(_)) => write_with(Priority::Repair).await?,
        result => result?,
    };
    let mut locations = locations.into_iter();
    Ok(writes.iter().map(|write| write.as_ref().and_then(|_| locations.next())).collect())
}

/// Returns the local replica of `id` once it has applied `version`.
async fn wait_for_version(store: &PayloadStore, id: ShardId, version: u64) -> Result<Arc<Shard>> {
    let (member, deadline) = (&store.member, Instant::now() + APPLY_TIMEOUT);
    while let Some(shard) = store.replicas.get_shard(id) {
        let next_apply = shard.attachments.apply_signal.notified();
        if shard.get_view().applied.index == 0 {
            break;
        }
        if member.check_index(query::get_shard(&shard.take_snapshot().rows))?.counter >= version {
            return Ok(shard.clone());
        }
        if timeout_at(deadline, next_apply).await.is_err() {
            break;
        }
    }
    let node = member.id;
    Err(Error::unavailable(format!("node {node} has not applied version={version} of shard {id}")))
}

async fn load_writes(
    store: &PayloadStore,
    shard: &Shard,
    call: WriteBack,
) -> Result<Vec<Option<SegmentWrite>>> {
    let rows = shard.take_snapshot().rows;
    let mut payloads = Vec::with_capacity(call.payloads.len());
    for (slot, id, lifetime) in call.payloads {
        let payload = store.member.check_index(get_unlocated_payload(&rows, slot))?;
        payloads.push(payload.filter(|payload| payload.record.id == id).map(|p| (p, lifetime)));
    }
    drop(rows);
    let attached = payloads.iter().flatten().filter(|(payload, _)| payload.inline_data.is_none());
    let reads = Vec::from_iter(attached.map(|(payload, _)| (&payload.group, &payload.record)));
    let values = store.fetch_payloads(&reads, Priority::Foreground).await;
    // One bad extent fails the read of all extents in its file.
    let can_retry = reads.len() > 1;
    let retries = values.into_iter().zip(reads.chunks(1)).map(|(value, read)| async move {
        match value {
            Err(_) if can_retry => store.fetch_payloads(read, Priority::Foreground).await.remove(0),
            value => value,
        }
    });
    let mut values = join_all(Vec::from_iter(retries)).await.into_iter();
    let writes = payloads.into_iter().map(|payload| {
        let (payload, lifetime) = payload?;
        let data = payload.inline_data.or_else(|| values.next()?.ok())?;
        let copy = Payload { id: payload.record.id, checksum: payload.record.checksum, data };
        Some(SegmentWrite { group: payload.group, lifetime, payload: copy })
    });
    Ok(writes.collect())
}
