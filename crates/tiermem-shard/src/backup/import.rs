//! Converts the rows of a backup to the first state of a restored shard.
//!
//! Each replica runs these functions by itself, so their results depend only on their arguments.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_proto::{FileId, KeyRange, Membership, PackId, codec};
use tiermem_storage::index::{IndexRead, Transaction};
use tiermem_storage::{Result, StorageError};

use super::export::{get_absent_pack, is_in_table};
use super::{Backup, BackupRecord, BackupState, Demand, RESTORED_BACKUP_NUMBER, Threshold};
use crate::counter::Counter;
use crate::erasure::{UnrestoredData, get_erasure};
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{get_group_row, get_row, get_shard_row};
use crate::uploads::encode_inventory_flag;
use crate::writer::{Writer, put_row};
use crate::{
    FileRecord, GroupRecord, Lineage, PayloadRecord, Slot, UnlocatedPayload, Usage, query,
    scan_unlocated_payloads,
};

/// A restored payload has only its archive copy, unless it is inline.
fn convert_to_cold(usage: Usage) -> Usage {
    Usage { cold_bytes: usage.sum_bytes(), ..Usage::default() }
}

/// Converts the `value` of the row `key` of a backup.
pub fn import_row(key: &[u8], value: Bytes) -> Result<Bytes> {
    if !is_in_table(key, Table::Groups) {
        return Ok(value);
    }
    let mut record: GroupRecord = codec::decode(&value)?;
    record.usage = convert_to_cold(record.usage);
    record.extension.savings.0 = convert_to_cold(record.extension.savings.0);
    // In a group with demoted parts, cold payloads would otherwise count as the desired state.
    if !record.lacks_local_copies() {
        record.request_restoration();
    }
    Ok(codec::encode(&record).into())
}

/// Counts the references to the payload packs of backups, which had no file rows in the source.
#[derive(Default)]
pub struct BackupPackReferences(BTreeMap<PackId, FileRecord>);

impl BackupPackReferences {
    /// Counts the payload row with `key` and `value`.
    pub fn count_payload(&mut self, key: &Bytes, value: &[u8]) -> Result<()> {
        let payload: PayloadRecord = codec::decode(value)?;
        for location in &payload.locations {
            if let Some(pack) = location.pack().filter(|pack| pack.get_backup_kind().is_some()) {
                let mut reader = KeyReader::new(key);
                reader.skip_group()?;
                let record = self.0.entry(pack).or_default();
                record.add_reference(location, reader.read_slot()?, payload.size);
            }
        }
        Ok(())
    }

    /// Writes the missing file rows, and the counters of the shard that derive from locations.
    pub fn write_rows(
        self,
        transaction: &mut Transaction<'_>,
        pack_sizes: &BTreeMap<PackId, u64>,
    ) -> Result<()> {
        for (pack, mut record) in self.0 {
            // An earlier restore may have left a row of the absent pack, without the later references.
            if pack == get_absent_pack()
                || query::get_file(transaction, FileId::Pack(pack))?.is_none()
            {
                record.length = record.length.max(pack_sizes.get(&pack).copied().unwrap_or(0));
                record.is_damaged = pack == get_absent_pack();
                put_row(transaction, &keys::encode_file(FileId::Pack(pack)), &record);
            }
        }
        // A repair at cluster version 4 leaves such rows.
        let membership = Membership::default();
        let mut writer = Writer::open(transaction.lend_changes(), &membership)?;
        writer.remove_orphaned_unlocated_rows()?;
        transaction.restore_changes(writer.finish());

        let mut row = get_shard_row(transaction)?;
        let packs = query::list_packs(transaction, None, usize::MAX)?;
        let damaged = packs.iter().filter(|(_, file)| file.is_damaged && file.live_bytes > 0);
        row.record.damaged_file_count = damaged.count() as u64;
        row.record.pack_bytes = packs.iter().map(|(_, file)| file.length).sum();
        row.record.usage = convert_to_cold(row.record.usage);
        row.extension.savings.0 = convert_to_cold(row.extension.savings.0);
        count_inline_payloads(transaction, &mut row.record.usage)?;
        row.extension.unlocated_bytes = row.record.usage.fresh_bytes;
        put_row(transaction, &Key::new(Table::Shard), &row);
        Ok(())
    }
}

/// Counts the inline payloads as fresh again, in their groups and in `shard_usage`. None of them is
/// compressed, because only the cluster versions below 6 write them.
fn count_inline_payloads(transaction: &mut Transaction<'_>, shard_usage: &mut Usage) -> Result<()> {
    let payloads: Vec<_> =
        scan_unlocated_payloads(transaction, Slot::default()).collect::<Result<_>>()?;
    for UnlocatedPayload { group, slot, record: payload, .. } in payloads {
        let record = get_group_row(transaction, &group)?;
        let mut record = record.filter(|record| record.created_version <= slot.version);
        for usage in record.iter_mut().map(|record| &mut record.usage).chain([&mut *shard_usage]) {
            usage.cold_bytes.decrease(payload.size.into())?;
            *usage += payload.usage();
        }
        if let Some(record) = record {
            put_row(transaction, &keys::encode_group(Table::Groups, &group), &record);
        }
    }
    Ok(())
}

/// Lists the tenants that have a namespace row.
pub fn list_tenants(index: &dyn IndexRead) -> Result<Vec<String>> {
    let (mut range, mut tenants) = (RowRange::of_table(Table::Namespaces), Vec::new());
    while let Some((key, _)) = { range.scan(index).next().transpose()? } {
        let [tenant, _] = keys::decode_namespace(&key).ok_or_else(|| {
            StorageError::undecodable(format!("the namespace key {key:?} is invalid"))
        })?;
        range.start = keys::select_namespaces(&tenant, "").end;
        tenants.push(tenant);
    }
    Ok(tenants)
}

/// The first map version of the restore that created the shard or an ancestor. It has applied the
/// deletions of tenants up to that version. No command reads or changes this row.
pub fn get_restore_version(index: &dyn IndexRead) -> Result<Option<u64>> {
    get_row(index, &Key::new(Table::TenantFences))
}

/// The values with which a restored shard starts.
#[derive(Clone, Copy, Debug)]
pub struct RestoreParameters {
    /// The same in all shards, and above every version and epoch that the source has assigned.
    pub counter: u64,
    /// The request time of the restore. Earlier request IDs were issued for the source.
    pub request_floor_us: u64,
    /// The cluster time of the restore.
    pub time_us: u64,
    /// The shard starts empty, so it does not know which other shards refer to its packs.
    pub is_without_backup: bool,
    /// What the shard must erase from the archive. A clone erases nothing of its source.
    pub unrestored_data: Option<UnrestoredData>,
}

/// Removes what belongs to the nodes and leaders of the source, and pins everything that the source
/// has left in the archive until the restored shards have their own backups.
pub fn reset_shard(transaction: &mut Transaction<'_>, parameters: RestoreParameters) -> Result<()> {
    let RestoreParameters {
        counter,
        request_floor_us,
        time_us,
        is_without_backup,
        unrestored_data,
    } = parameters;
    let membership = Membership::default();
    let mut writer = Writer::open(transaction.lend_changes(), &membership)?;
    let shard = &mut writer.shard;
    assert!(shard.counter < counter, "counter {counter} is not above {}", shard.counter);
    shard.counter = counter;
    shard.request_floor_us = shard.request_floor_us.max(request_floor_us);
    shard.open_attempts.clear();
    shard.checked_boots.clear();
    shard.excluded_holders.clear();
    // The placement loop then evaluates every group, and copies the warm ones to NVMe.
    shard.policy_fingerprint = 0;
    // A relative may come from a later backup, and refer to packs that this state does not know.
    let root_range = shard.lineage.take().map(|lineage| lineage.root_range);
    let root_range = root_range.or(is_without_backup.then(KeyRange::default));
    let range = root_range.clone().unwrap_or_else(|| shard.range.clone());
    shard.lineage = root_range.map(|root_range| Lineage { root_range, split_counter: counter });

    // A clone must not write tombstones for the uploads of its running source.
    writer.leave_uploads_to_parent()?;
    // The next listing registers the packs that the source uploaded after the backup.
    writer.delete(&encode_inventory_flag());

    writer.put(&Key::new(Table::TenantFences), &counter);

    let mut erasure = get_erasure(&writer.rows)?;
    erasure.nodes.clear();
    erasure.archive_wait_start_us = None;
    erasure.forced_count = erasure.archive_count;
    writer.put(&Key::new(Table::Erasure), &erasure);
    if let Some(data) = unrestored_data {
        writer.record_deletion(&data.encode_scope())?;
    }

    let number = RESTORED_BACKUP_NUMBER;
    writer.extension.backup_state = BackupState::Outdated;
    writer.put_backups(BackupRecord {
        backups: vec![Backup { number, counter, range, time_us, ..Backup::default() }],
        latest_time_us: Some(time_us),
        // The archive does not record which backups the restore has selected.
        demand: Demand {
            newest: Threshold { number: counter, object_number: 0 },
            ..Demand::default()
        },
        sweep_number: Some(counter),
        ..BackupRecord::default()
    });
    writer.finish_command()?;
    transaction.restore_changes(writer.finish());
    Ok(())
}
