//! What the backups of a shard need from the node that leads it.

use async_trait::async_trait;
use bytes::Bytes;
use tiermem_proto::{BootId, GroupKey, Location, NodeId, Result, ShardId};
use tiermem_shard::backup::BackupStep;
use tiermem_shard::{Outcome, PayloadRecord};
use tiermem_storage::StorageError;
use tiermem_storage::index::Keyspace;
use tiermem_storage::pack::PackStore;

use crate::KeyLog;
use crate::calls::ShardCaller;

/// The replica of a shard on its leader.
#[async_trait]
pub trait ShardHost: ShardCaller {
    /// The shard, and the boot of the node.
    fn get_identity(&self) -> (ShardId, BootId);

    /// The archive.
    fn get_packs(&self) -> &PackStore;

    /// The cluster time.
    fn get_time_us(&self) -> u64;

    /// The applied rows.
    fn take_snapshot(&self) -> Keyspace;

    /// The rows with every entry that was committed before the call.
    async fn take_linearizable_snapshot(&self) -> Result<Keyspace>;

    /// Returns the applied rows with the keys that were written since the previous call, and starts
    /// a new log. The keys are `None` if they are unknown.
    fn take_changes(&self) -> (Keyspace, Option<KeyLog>);

    /// Commits and applies `step`.
    async fn propose_step(&self, step: BackupStep) -> Result<Outcome>;

    /// Reads and verifies `payloads` as background work.
    async fn fetch_payloads(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
    ) -> Vec<Result<Bytes, StorageError>>;

    /// Delays the deletion of the files of `locations` until the result is dropped.
    fn hold_files(&self, locations: &[Location]) -> Box<dyn Send>;

    /// Whether an operator has declared that `node` never returns.
    fn is_node_lost(&self, node: NodeId) -> bool;

    /// Waits until background work may use the CPU for another step.
    async fn pace_step(&self);

    /// Must succeed before an upload.
    async fn authorize_upload(&self) -> Result<()>;

    /// Must succeed between the selection of up to 64 objects and their deletion.
    async fn authorize_deletions(&self) -> Result<()>;

    /// Ensures that the archive has a backup of the cluster map with the state of the map of this node,
    /// and of the map with `min_version`. Returns the version of that backup.
    async fn back_up_map(&self, min_version: u64) -> Result<u64>;
}
