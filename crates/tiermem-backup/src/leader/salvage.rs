//! Finds the payloads that have lost all their local copies in earlier backups, which will expire.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_proto::{BackupObjectKind, PackId, PayloadId, codec};
use tiermem_shard::backup::export::decode_inline_row;
use tiermem_shard::{PayloadRecord, query};
use tiermem_storage::index::WriteBatch;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Result, StorageError};

use crate::format::{decode_block, read_row_blocks};
use crate::host::ShardHost;
use crate::listing::list_objects;

/// Lists the objects of the backups of the shard and of its possible ancestors, newest first.
pub(super) async fn list_candidate_objects(host: &ShardHost) -> Result<Vec<PackId>> {
    let (shard, map) = (query::get_shard(&host.take_snapshot())?, host.store.member.get_map());
    let root_range = shard.lineage.map_or(shard.range.clone(), |lineage| lineage.root_range);
    let starts = root_range.start..shard.range.start;
    let ancestors = map
        .data_shards()
        .filter(|(id, other)| *id < host.shard.id && starts.contains(&other.range.start));
    let mut objects = Vec::new();
    for id in Vec::from_iter(ancestors.map(|(id, _)| id).chain([host.shard.id])) {
        objects.extend(list_objects(&host.store.packs, id).await?);
    }
    objects.reverse();
    Ok(objects)
}

/// Reads those of `payloads` that `object` has intact. Both maps have the keys of the payload rows.
pub(super) async fn read_payloads(
    host: &ShardHost,
    object: PackId,
    payloads: &BTreeMap<Bytes, PayloadRecord>,
) -> Result<BTreeMap<Bytes, Bytes>> {
    let mut found = BTreeMap::new();
    let result = match object.get_backup_kind() {
        Some(BackupObjectKind::Payloads) => read_copies(host, object, payloads, &mut found).await,
        _ => read_inline_payloads(host, object, payloads, &mut found).await,
    };
    ignore_damage(result)?;
    found.retain(|key, data| codec::compute_checksum(data) == payloads[key].checksum);
    Ok(found)
}

fn ignore_damage<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(StorageError::NotFound(_) | StorageError::Corrupt(_)) => Ok(T::default()),
        result => result,
    }
}

async fn read_copies(
    host: &ShardHost,
    pack: PackId,
    payloads: &BTreeMap<Bytes, PayloadRecord>,
    found: &mut BTreeMap<Bytes, Bytes>,
) -> Result<()> {
    let keys: BTreeMap<PayloadId, &Bytes> =
        payloads.iter().map(|(key, payload)| (payload.id, key)).collect();
    for entry in host.store.packs.read_directory(pack).await? {
        if let Some(&key) = keys.get(&entry.id) {
            let result = host.store.packs.read(pack, &[entry.extent], Priority::Repair).await;
            found.extend(ignore_damage(result)?.pop().map(|data| (key.clone(), data)));
        }
    }
    Ok(())
}

async fn read_inline_payloads(
    host: &ShardHost,
    object: PackId,
    payloads: &BTreeMap<Bytes, PayloadRecord>,
    found: &mut BTreeMap<Bytes, Bytes>,
) -> Result<()> {
    for block in read_row_blocks(&host.store.packs, object).await? {
        for (key, value) in decode_block::<WriteBatch>(object, &block)? {
            let inline = value.map(|value| decode_inline_row(&key, &value)).transpose()?.flatten();
            found.extend(inline.filter(|(payload_key, _)| payloads.contains_key(payload_key)));
        }
        host.pace_step().await;
    }
    Ok(())
}
