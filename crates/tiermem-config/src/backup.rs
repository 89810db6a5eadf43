//! The `[backup]` section.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Config, MINUTE};

/// `[backup]`. Its durations are wall-clock time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BackupConfig {
    /// Whether the cluster is backed up to its archive. If not, existing backups expire.
    pub enabled: bool,
    /// Time within which an acknowledged write is in a backup. Shorter loses fewer writes in a
    /// restore, and sends more requests.
    #[serde(with = "humantime_serde")]
    pub max_age: Duration,
    /// Time for which a backup is kept after a newer one has replaced it. Longer lets a restore go
    /// further back, and keeps deleted packs for longer.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
}

impl BackupConfig {
    /// The time between two backups of a changing shard. It leaves a third of `max_age` for the work.
    pub fn compute_interval(&self) -> Duration {
        self.max_age * 2 / 3
    }
}

impl Default for BackupConfig {
    fn default() -> Self {
        Self { enabled: true, max_age: 15 * MINUTE, retention: 60 * MINUTE }
    }
}

impl Config {
    /// Whether backups are written. Nothing is uploaded to an archive that is not durable.
    pub fn are_backups_enabled(&self) -> bool {
        self.backup.enabled && self.archive.is_durable()
    }

    /// `backup.retention`, limited so that erasure keeps its deadline. One pass of erasure waits for
    /// the retention twice, and must end within half of the deadline.
    pub fn compute_backup_retention(&self) -> Duration {
        self.backup.retention.min(self.erasure.deadline / 8)
    }
}
