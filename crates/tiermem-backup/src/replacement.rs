//! Replaces the backups of all shards after an accepted loss.

use std::time::Duration;

use tiermem_proto::{KeyRange, Result};
use tiermem_replica::ReplicaHost;

use crate::calls::{BackupCall, call_owners};
use crate::schedule::{Schedule, check_backups_enabled};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns once each shard has a backup that began after the call, unless backups are off.
pub async fn replace_all_backups(replicas: &ReplicaHost) -> Result<()> {
    let (member, all_keys) = (&replicas.member, KeyRange::default());
    if !Schedule::new(member).is_enabled {
        return Ok(());
    }
    check_backups_enabled(member)?;
    // A shard without a leader must not cause repeated backups of the others.
    require_all_leaders(replicas).await?;
    for (range, counter) in call_owners(replicas, &all_keys, BackupCall::BackUpNow).await? {
        let call = BackupCall::ReplaceAncestorBackup { counter, is_forced: true };
        while !call_owners(replicas, &range, call.clone()).await?.is_empty() {
            check_backups_enabled(member)?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Fails unless each data shard has a leader.
pub async fn require_all_leaders(replicas: &ReplicaHost) -> Result<()> {
    require_range_leaders(replicas, &KeyRange::default()).await
}

/// Fails unless each data shard with keys in `range` has a leader with a quorum.
pub async fn require_range_leaders(replicas: &ReplicaHost, range: &KeyRange) -> Result<()> {
    let probe = BackupCall::UnpinPacks { packs: Vec::new(), is_forced: false };
    call_owners(replicas, range, probe).await.map(drop)
}
