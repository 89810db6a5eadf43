//! The requests for backups that a shard gets from its relatives, from erasure and from operators.
//!
//! A request only raises the committed demand of the shard, and its caller repeats it until the work
//! is done. It thus survives a change of either leader.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tiermem_proto::{FileId, KeyRange, PackId, Result};
use tiermem_replica::ReplicaHost;
use tiermem_shard::backup::{BackupRecord, Demand, Threshold, get_backups, has_foreign_rows};
use tiermem_shard::query;
use tiermem_storage::index::IndexRead;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::schedule::Schedule;

const RANGE_CONCURRENCY: usize = 64;

/// A request to the leader of a shard. With `is_forced`, backups expire ahead of their retention.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BackupCall {
    /// Back up the present state. A later call must be `BackUpAfter`, because that state changes.
    BackUpNow,
    /// Back up a state that began after `counter`. It fails if that backup lacks data.
    BackUpAfter { counter: u64 },
    /// Delete all objects of the backups with numbers up to `counter`.
    EraseThrough { counter: u64, is_forced: bool },
    /// Delete all objects that may have groups of another shard.
    EraseShared { is_forced: bool },
    /// Replace the backups that pin those of `packs` that have no live bytes.
    UnpinPacks { packs: Vec<PackId>, is_forced: bool },
    /// Replace a backup of an ancestor that has `counter`. It is done once the retention of that one has ended.
    ReplaceAncestorBackup { counter: u64, is_forced: bool },
}

/// The answer to a [`BackupCall`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BackupReply {
    /// Nothing is left to do.
    Done,
    /// The work is not complete. It has the counter of the shard.
    Pending(u64),
}

impl PeerCall for BackupCall {
    const NAME: &str = "Backup";
    type Reply = BackupReply;
}

/// Calls every shard in `range`, and lists the pending parts with their counters.
pub(crate) async fn call_owners(
    replicas: &ReplicaHost,
    range: &KeyRange,
    call: BackupCall,
) -> Result<Vec<(KeyRange, u64)>> {
    let (mut key, mut pending) = (Some(range.start.clone()), Vec::new());
    while let Some(start) = key {
        let reply = replicas.call_owner(&start, call.clone(), CALL_TIMEOUT).await?;
        key = Some(reply.end.clone()).filter(|end| !end.is_empty() && range.contains(end));
        if let BackupReply::Pending(counter) = reply.result {
            pending.push((KeyRange { start, end: reply.end }, counter));
        }
    }
    Ok(pending)
}

/// The ranges of the data shards in the map of this node.
pub(crate) fn list_shard_ranges(replicas: &ReplicaHost) -> Vec<KeyRange> {
    replicas.member.get_map().data_shards().map(|(_, shard)| shard.range.clone()).collect()
}

/// Returns the result of [`call_owners`] for each of `calls`, so that an unavailable shard stops no other.
pub(crate) async fn call_ranges(
    replicas: &ReplicaHost,
    calls: Vec<(KeyRange, BackupCall)>,
) -> Vec<Result<Vec<(KeyRange, u64)>>> {
    let call_range =
        |(index, (range, call))| async move { (index, call_owners(replicas, &range, call).await) };
    let calls = stream::iter(calls).enumerate().map(call_range).buffer_unordered(RANGE_CONCURRENCY);
    calls.collect::<BTreeMap<usize, _>>().await.into_values().collect()
}

fn create_demand(threshold: Threshold, is_forced: bool) -> Demand {
    Demand { newest: threshold, retained: if is_forced { threshold } else { Threshold::default() } }
}

fn demand_backup_after(counter: u64, is_forced: bool) -> Demand {
    create_demand(Threshold { number: counter + 1, object_number: 0 }, is_forced)
}

fn demand_erasure(record: &BackupRecord, counter: u64, is_forced: bool) -> Option<Demand> {
    let retained = record.backups.iter().map(|backup| backup.number);
    let stored = record.runs.iter().map(|run| run.first.epoch.0);
    if retained.chain(stored).chain(record.running_number).any(|number| number <= counter) {
        return Some(create_demand(Threshold { number: 0, object_number: counter + 1 }, is_forced));
    }
    record.sweep_number.map(|_| Demand::default())
}

/// Answers `call` from a linearizable snapshot. The leader must commit the returned demand.
/// `verified_number` is the last backup of which the leader knows whether it lacks data.
pub(crate) fn answer_call(
    rows: &dyn IndexRead,
    call: &BackupCall,
    schedule: Schedule,
    verified_number: u64,
) -> tiermem_storage::Result<(BackupReply, Option<Demand>)> {
    let (record, shard) = (get_backups(rows)?, query::get_shard(rows)?);
    let demand = match *call {
        // An unchanged shard writes one too, because the archive may have lost or gained objects.
        BackupCall::BackUpNow => Some(demand_backup_after(shard.counter, false)),
        BackupCall::BackUpAfter { counter } => match record.backups.last() {
            Some(backup) if backup.number > counter => {
                (backup.number > verified_number).then(|| demand_backup_after(backup.number, false))
            }
            _ => Some(demand_backup_after(counter.min(shard.counter), false)),
        },
        BackupCall::ReplaceAncestorBackup { counter, is_forced } => {
            match record.backups.iter().find(|backup| backup.number > counter) {
                Some(backup) if is_forced || schedule.has_retention_ended(backup.time_us) => None,
                Some(_) => Some(Demand::default()),
                None => Some(demand_backup_after(counter.min(shard.counter), false)),
            }
        }
        BackupCall::EraseThrough { counter, is_forced } => {
            demand_erasure(&record, counter, is_forced)
        }
        BackupCall::EraseShared { .. } if has_foreign_rows(rows)? => Some(Demand::default()),
        BackupCall::EraseShared { is_forced } => shard.lineage.and_then(|lineage| {
            demand_erasure(&record, lineage.split_counter.max(record.last_shared_number), is_forced)
        }),
        BackupCall::UnpinPacks { ref packs, is_forced } => {
            let mut counter = None;
            for pack in packs {
                let file = query::get_file(rows, FileId::Pack(*pack))?;
                let file =
                    file.filter(|file| file.live_bytes == 0 && record.pins_pack(*pack, file));
                counter = counter.max(file.map(|file| file.max_version));
            }
            counter.map(|counter| demand_backup_after(counter, is_forced))
        }
    };
    let reply = demand.map_or(BackupReply::Done, |_| BackupReply::Pending(shard.counter));
    Ok((reply, demand.filter(|demand| record.demand.merge(*demand) != record.demand)))
}
