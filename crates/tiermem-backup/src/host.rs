//! The handles with which the leader of a shard works on its backups.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use tiermem_holder::PayloadStore;
use tiermem_proto::{PackId, Result};
use tiermem_replica::Shard;
use tiermem_shard::backup::{BackupRecord, BackupStep, get_backups};
use tiermem_shard::{Command, Outcome};
use tiermem_storage::index::Keyspace;

use crate::control::ControlBackups;

/// Decides whether this cluster may change the archive, which it may share with copies of itself.
#[async_trait]
pub trait ArchiveAuthority: Send + Sync {
    /// Whether the control leader has told this boot that the cluster is no copy. The map of a copy that has
    /// just started does not show that it is one.
    fn is_original(&self) -> bool;

    /// Must succeed before an upload.
    async fn authorize_upload(&self) -> Result<()>;
}

/// What the leader of a shard has learned about its backups in this term.
#[derive(Clone, Default)]
pub(crate) struct VerificationState {
    /// The next backup checks that the archive has the packs of the shard.
    pub needs_pack_check: bool,
    /// The archive has objects that no record names, so a sweep follows the next backup.
    pub needs_sweep: bool,
    /// The number of the last backup whose manifest this leader wrote.
    pub last_number: u64,
    /// Why a restore would not return all data of the newest backup.
    pub defect: Option<String>,
    /// The sizes with which the objects of the newest backup were uploaded, or found intact.
    pub object_sizes: BTreeMap<PackId, u64>,
}

/// The replica of a shard on its leader.
pub(crate) struct ShardHost {
    pub store: Arc<PayloadStore>,
    pub shard: Arc<Shard>,
    pub authority: Arc<dyn ArchiveAuthority>,
    pub control: Arc<ControlBackups>,
    pub verification: Arc<Mutex<VerificationState>>,
}

impl ShardHost {
    /// The applied rows.
    pub fn take_snapshot(&self) -> Keyspace {
        self.shard.take_snapshot().rows
    }

    /// The applied record of the backups.
    pub fn read_record(&self) -> Result<BackupRecord> {
        self.store.member.check_index(get_backups(&self.take_snapshot()))
    }

    /// Commits and applies `step`.
    pub async fn propose_step(&self, step: BackupStep) -> Result<Outcome> {
        self.shard.propose(&Command::Backup(step)).await
    }

    /// Waits until background work may use the CPU for another step.
    pub async fn pace_step(&self) {
        self.store.segments.scheduler().acquire_cpu_step().await;
        tokio::task::yield_now().await;
    }
}
