//! The archive tier: immutable, self-describing packs in an object store.
#![allow(unused_variables, clippy::unused_async)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStore;
use tiermem_proto::{BootId, GroupKey, PackId, ShardId, api::ArchiveTraffic};

use crate::scheduler::Priority;
use crate::{DirectoryEntry, Extent, Payload, Result};

/// Assembles one pack in memory. Payloads are stored in the order in which they are added.
#[derive(Default)]
pub struct PackBuilder {}

impl PackBuilder {
    /// Verifies `payload` against its checksum, adds it and returns its offset.
    pub fn add(&mut self, group: &GroupKey, payload: Payload) -> Result<u64> {
        todo!()
    }

    /// The payload bytes added so far.
    pub fn payload_bytes(&self) -> u64 {
        todo!()
    }
}

/// The packs of one cluster.
pub struct PackStore {}

impl PackStore {
    /// Uses the keys of `store` that belong to `cluster_id`.
    pub fn new(store: Arc<dyn ObjectStore>, cluster_id: BootId) -> Self {
        todo!()
    }

    /// Uploads a pack and returns its size. After an error the pack may exist, now or later.
    pub async fn upload(&self, pack: PackId, builder: PackBuilder) -> Result<u64> {
        todo!()
    }

    /// Reads and verifies `extents`, in order. Neighboring extents share one ranged GET,
    /// concurrent readers of the same bytes share one fetch, and slow GETs are hedged.
    pub async fn read(
        &self,
        pack: PackId,
        extents: &[Extent],
        priority: Priority,
    ) -> Result<Vec<Bytes>> {
        todo!()
    }

    /// Lists the payloads of a pack.
    pub async fn read_directory(&self, pack: PackId) -> Result<Vec<DirectoryEntry>> {
        todo!()
    }

    /// Lists the packs that `shard` wrote, with their sizes.
    pub async fn list_packs(&self, shard: ShardId) -> Result<Vec<(PackId, u64)>> {
        todo!()
    }

    /// Deletes a released pack. An absent pack is not an error.
    pub async fn delete(&self, pack: PackId) -> Result<()> {
        todo!()
    }

    /// The smoothed p99 of the time to the first byte of a GET; `None` without enough samples.
    pub fn get_latency_p99(&self) -> Option<Duration> {
        todo!()
    }

    /// The requests and bytes since the node started.
    pub fn get_traffic(&self) -> ArchiveTraffic {
        todo!()
    }
}
