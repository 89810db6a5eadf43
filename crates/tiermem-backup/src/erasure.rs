//! The steps of the erasure of a shard that concern backups.

use std::time::Duration;

use bytes::Bytes;
use tiermem_proto::{KeyRange, PackId, Result};
use tiermem_replica::{ReplicaHost, Shard};
use tiermem_shard::backup::{Backup, BackupRecord, BackupStep, get_backups};
use tiermem_shard::erasure::{ArchivePass, get_erasure, get_garbage_queue};
use tiermem_shard::{Command, Lineage, query};
use tokio::time::{Instant, sleep};

use crate::calls::{BackupCall, call_owners};
use crate::schedule::Schedule;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(10);

async fn wait_for_next_poll(start_time: Instant) {
    sleep((start_time.elapsed() / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
}

/// Whether an operator waits for the expiry of a backup in `record`. That may need a backup of a
/// relative, whose completion causes no event in this shard.
pub(crate) fn has_forced_expiry(record: &BackupRecord) -> bool {
    record.backups.iter().any(|backup| !record.demand.retained.admits(backup))
}

/// Repeats a call until every shard in `range` has completed it. `create_call` learns whether an
/// operator waits for the erasure of `shard`, which ends the retention of backups.
async fn repeat_call(
    replicas: &ReplicaHost,
    shard: &Shard,
    range: KeyRange,
    create_call: impl Fn(bool) -> BackupCall,
) -> Result<()> {
    let (mut pending, start_time) = (vec![range], Instant::now());
    loop {
        let erasure = replicas.member.check_index(get_erasure(&shard.take_snapshot().rows))?;
        let call = create_call(erasure.forced_count > erasure.archive_count);
        for range in std::mem::take(&mut pending) {
            let parts = call_owners(replicas, &range, call.clone()).await?;
            pending.extend(parts.into_iter().map(|(range, _)| range));
        }
        if pending.is_empty() {
            return Ok(());
        }
        wait_for_next_poll(start_time).await;
    }
}

/// Makes [`erase_backups`] wait for the deletion of the backups of `shard` that an accepted loss has
/// dropped. A new backup replaces them first, and takes over the lost payloads that they have.
pub async fn supersede_dropped_backups(replicas: &ReplicaHost, shard: &Shard) -> Result<()> {
    if !Schedule::new(&replicas.member).is_enabled {
        return shard.propose(&Command::Backup(BackupStep::Invalidate)).await.map(drop);
    }
    let record = replicas.member.check_index(query::get_shard(&shard.take_snapshot().rows))?;
    let call = BackupCall::ReplaceAncestorBackup { counter: record.counter, is_forced: true };
    repeat_call(replicas, shard, record.range, |_| call.clone()).await
}

/// Returns once `shard` has no row of what was deleted before the call, so that no later backup gets it.
pub async fn wait_for_row_collection(replicas: &ReplicaHost, shard: &Shard) -> Result<()> {
    let (member, start_time) = (&replicas.member, Instant::now());
    let read_queue = || member.check_index(get_garbage_queue(&shard.take_snapshot().rows));
    // The entry of a namespace queues those of its groups, which queue no further ones.
    for _ in 0..2 {
        let queue_end = read_queue()?.end;
        while read_queue()?.start < queue_end {
            wait_for_next_poll(start_time).await;
        }
    }
    Ok(())
}

/// Returns once no backup of `shard` or of a relative can have the deletions of `pass`. A split during
/// the pass adds no backup to those of its two halves.
pub async fn erase_backups(
    replicas: &ReplicaHost,
    shard: &Shard,
    pass: &ArchivePass,
) -> Result<()> {
    let record = replicas.member.check_index(query::get_shard(&shard.take_snapshot().rows))?;
    let create_call = |is_forced| BackupCall::EraseThrough { counter: pass.counter, is_forced };
    let erase_own = repeat_call(replicas, shard, pass.range.clone(), create_call);
    let Some(Lineage { root_range, .. }) = record.lineage else { return erase_own.await };
    let erase_shared = |start: Bytes, end: Bytes| async move {
        let create_call = |is_forced| BackupCall::EraseShared { is_forced };
        match start == end {
            true => Ok(()),
            false => repeat_call(replicas, shard, KeyRange { start, end }, create_call).await,
        }
    };
    let erase_lower = erase_shared(root_range.start, pass.range.start.clone());
    let erase_upper = erase_shared(pass.range.end.clone(), root_range.end);
    futures::try_join!(erase_own, erase_lower, erase_upper).map(drop)
}

/// Returns once `shard` has no backup, or has written one that shares no object with those up to `counter`.
/// It does not demand that backup, and returns at the latest together with [`erase_backups`].
pub async fn wait_for_later_backup(
    replicas: &ReplicaHost,
    shard: &Shard,
    counter: u64,
) -> Result<()> {
    let start_time = Instant::now();
    loop {
        let record = replicas.member.check_index(get_backups(&shard.take_snapshot().rows))?;
        let is_independent = |backup: &Backup| {
            let mut earlier_runs = record.runs.iter().filter(|run| run.first.epoch.0 <= counter);
            backup.number > counter && !earlier_runs.any(|run| backup.uses_run(run))
        };
        if record.backups.last().is_none_or(is_independent) {
            return Ok(());
        }
        wait_for_next_poll(start_time).await;
    }
}

/// Returns once no backup of a shard in `range` pins one of `packs`, which the erasure of `shard` has
/// emptied. With `needs_space`, those backups expire ahead of their retention.
pub async fn unpin_packs(
    replicas: &ReplicaHost,
    shard: &Shard,
    range: &KeyRange,
    packs: &[PackId],
    needs_space: bool,
) -> Result<()> {
    let create_call = |is_forced| BackupCall::UnpinPacks {
        packs: packs.into(),
        is_forced: is_forced || needs_space,
    };
    repeat_call(replicas, shard, range.clone(), create_call).await
}
