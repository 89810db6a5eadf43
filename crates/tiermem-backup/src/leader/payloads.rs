//! Copies the payloads without an archive copy into the payload packs of backups.
//!
//! A payload is copied once. Later backups refer to that copy until a migration has uploaded it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tiermem_holder::Pin;
use tiermem_proto::{
    BackupObjectKind, FileId, GroupKey, Location, NodeId, PackId, PayloadId, Result,
};
use tiermem_shard::backup::export::{PAYLOAD_KEYS, decode_fresh_payload};
use tiermem_shard::backup::{Backup, BackupRecord, ObjectRun};
use tiermem_shard::{PayloadRecord, query};
use tiermem_storage::index::{IndexRead, Keyspace};
use tiermem_storage::pack::PackBuilder;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Payload, StorageError};
use xxhash_rust::xxh3::xxh3_128;

use super::rows::RowCursor;
use super::uploads::Uploader;
use super::{ChangedKeys, salvage};
use crate::host::ShardHost;

pub(super) const PACK_BYTES: u64 = 16 << 20;
const PRIORITY: Priority = Priority::Demotion;
/// A shorter read error does not make a backup incomplete.
const READ_ERROR_DELAY: Duration = Duration::from_secs(2);
/// The limits of one call of `fetch_payloads`.
const FETCH_BYTES: u64 = 2 << 20;
const FETCH_PAYLOAD_COUNT: usize = 256;
pub(super) const DIRECTORY_CONCURRENCY: usize = 8;
/// A backup retains all packs from its oldest used one on. Above this ratio of their size to the
/// fresh bytes of the shard, it copies all payloads again.
const MAX_SPACE_AMPLIFICATION: u64 = 4;

/// A position in a payload pack.
#[derive(Clone, Copy)]
struct CopyPosition {
    /// The key in [`PayloadCopies::packs`].
    pack_index: u32,
    offset: u32,
}

struct PackUsage {
    pack: PackId,
    payload_bytes: u64,
    reference_count: u64,
}

/// The copies of the payloads without an archive copy.
#[derive(Default)]
pub(super) struct PayloadCopies {
    /// By the hash of the key of the payload row.
    positions: BTreeMap<u128, CopyPosition>,
    packs: BTreeMap<u32, PackUsage>,
    next_pack_index: u32,
}

impl PayloadCopies {
    /// Finds the copy of the payload in the row `key`.
    pub fn find_location(&self, key: &[u8]) -> Option<Location> {
        let CopyPosition { pack_index, offset } = *self.positions.get(&xxh3_128(key))?;
        Some(Location { file: FileId::Pack(self.packs[&pack_index].pack), offset: offset.into() })
    }

    /// Lists the packs that have a copy, with their payload bytes.
    pub fn list_used_packs(&self) -> BTreeMap<PackId, u64> {
        self.packs.values().map(|usage| (usage.pack, usage.payload_bytes)).collect()
    }

    /// Records that `pack`, which is the latest one, has `size` bytes at `offset`.
    fn add_extent(&mut self, pack: PackId, offset: u64, size: u32) -> CopyPosition {
        if self.packs.last_key_value().is_none_or(|(_, usage)| usage.pack != pack) {
            let usage = PackUsage { pack, payload_bytes: 0, reference_count: 0 };
            self.packs.insert(self.next_pack_index, usage);
            self.next_pack_index += 1;
        }
        let mut entry = self.packs.last_entry().expect("packs is not empty");
        entry.get_mut().payload_bytes += u64::from(size);
        CopyPosition { pack_index: *entry.key(), offset: offset as u32 }
    }

    fn set_position(&mut self, hash: u128, position: Option<CopyPosition>) {
        let previous = match position {
            Some(position) => self.positions.insert(hash, position),
            None => self.positions.remove(&hash),
        };
        for (position, change) in [(position, 1), (previous, -1)] {
            if let Some(usage) =
                position.and_then(|position| self.packs.get_mut(&position.pack_index))
            {
                usage.reference_count = usage.reference_count.strict_add_signed(change);
            }
        }
    }

    fn take_positions(&mut self) -> BTreeMap<u128, CopyPosition> {
        self.packs.values_mut().for_each(|usage| usage.reference_count = 0);
        std::mem::take(&mut self.positions)
    }
}

/// A payload row that needs a copy.
struct FreshRow {
    key: Bytes,
    group: GroupKey,
    payload: PayloadRecord,
}

/// Extends [`PayloadCopies`] during one backup.
pub(super) struct PayloadCopier<'a> {
    host: &'a ShardHost,
    copies: PayloadCopies,
    /// The copies that an earlier leader has written.
    inherited: BTreeMap<PayloadId, CopyPosition>,
    /// The rows that the next round reads even if they have not changed; `None` stands for all.
    unread_keys: ChangedKeys,
    /// The rows whose payload had no readable local copy.
    lost_keys: BTreeSet<Bytes>,
    /// The holders on which a read error has lasted for `READ_ERROR_DELAY` during this backup.
    failing_holders: BTreeSet<NodeId>,
    builder: PackBuilder,
    copied_bytes: u64,
    last_error: Option<StorageError>,
}

/// Lists the payload packs that `backup` retains, unless most of their bytes are unused.
fn list_reusable_runs(
    record: &BackupRecord,
    backup: &Backup,
    fresh_bytes: u64,
) -> Option<Vec<ObjectRun>> {
    let is_retained = |run: &ObjectRun| {
        run.first.get_backup_kind() == Some(BackupObjectKind::Payloads)
            && (backup.first_pack_number..=backup.number).contains(&run.first.epoch.0)
            && !record.abandoned_numbers.contains(&run.first.epoch.0)
    };
    let runs = Vec::from_iter(record.runs.iter().copied().filter(is_retained));
    let retained_bytes: u64 = runs.iter().map(|run| run.bytes).sum();
    (retained_bytes <= MAX_SPACE_AMPLIFICATION * fresh_bytes + PACK_BYTES).then_some(runs)
}

impl<'a> PayloadCopier<'a> {
    /// Continues from the backup `previous`. Without its `copies`, it reads the directories of its packs.
    pub async fn open(
        host: &'a ShardHost,
        record: &BackupRecord,
        previous: Option<&Backup>,
        copies: Option<PayloadCopies>,
    ) -> Result<Self> {
        let fresh_bytes = query::get_shard(&host.take_snapshot())?.usage.fresh_bytes;
        let runs = previous.and_then(|backup| list_reusable_runs(record, backup, fresh_bytes));
        let copies = copies.filter(|_| runs.is_some());
        let mut copier = Self {
            host,
            unread_keys: copies.is_some().then(BTreeSet::new),
            copies: copies.unwrap_or_default(),
            inherited: BTreeMap::new(),
            lost_keys: BTreeSet::new(),
            failing_holders: BTreeSet::new(),
            builder: PackBuilder::default(),
            copied_bytes: 0,
            last_error: None,
        };
        if !copier.has_previous_positions() {
            let packs = runs.into_iter().flatten().flat_map(ObjectRun::list_objects).collect();
            copier.read_directories(packs).await?;
        }
        Ok(copier)
    }

    /// Whether every payload keeps the position that it had in the previous backup. It is valid
    /// before the first round.
    pub fn has_previous_positions(&self) -> bool {
        self.unread_keys.is_some()
    }

    async fn read_directories(&mut self, packs: Vec<PackId>) -> Result<()> {
        let store = &self.host.store.packs;
        let read_directory = |pack| async move { (pack, store.read_directory(pack).await) };
        let mut directories =
            stream::iter(packs).map(read_directory).buffered(DIRECTORY_CONCURRENCY);
        while let Some((pack, directory)) = directories.next().await {
            let entries = match directory {
                Err(StorageError::NotFound(_) | StorageError::Corrupt(_)) => continue,
                directory => directory?,
            };
            for page in entries.chunks(4 * FETCH_PAYLOAD_COUNT) {
                for entry in page {
                    let position =
                        self.copies.add_extent(pack, entry.extent.offset, entry.extent.size);
                    self.inherited.insert(entry.id, position);
                }
                self.host.pace_step().await;
            }
        }
        Ok(())
    }

    /// Copies the payloads of the rows `keys` as far as it can. It reads each page from the latest
    /// state and holds no files, so it may take long. Returns the copied bytes.
    pub async fn copy_current_payloads(
        &mut self,
        uploader: &mut Uploader<'_>,
        keys: ChangedKeys,
    ) -> Result<u64> {
        self.run_round(uploader, None, keys).await.map(|()| self.copied_bytes)
    }

    /// Copies the payloads of the rows `keys` in `rows`. Returns an error of a read if one is missing.
    pub async fn copy_snapshot_payloads(
        &mut self,
        uploader: &mut Uploader<'_>,
        rows: &Keyspace,
        keys: ChangedKeys,
    ) -> Result<Option<StorageError>> {
        self.run_round(uploader, Some(rows), keys).await.map(|()| self.last_error.take())
    }

    async fn run_round(
        &mut self,
        uploader: &mut Uploader<'_>,
        snapshot: Option<&Keyspace>,
        keys: ChangedKeys,
    ) -> Result<()> {
        (self.copied_bytes, self.last_error) = (0, None);
        // The replica forgets them long before a round ends.
        let attached_copies = self.host.shard.attachments.copies.lock().clone();
        let keys = keys.zip(self.unread_keys.replace(BTreeSet::new())).map(|(mut keys, unread)| {
            keys.extend(unread);
            keys
        });
        // A scan does not meet the deleted rows, so it rebuilds the positions.
        let mut previous =
            if keys.is_none() { self.copies.take_positions() } else { BTreeMap::new() };
        let (mut cursor, mut pending) = (RowCursor::new(&keys, PAYLOAD_KEYS), Vec::new());
        loop {
            let rows = snapshot.cloned().unwrap_or_else(|| self.host.take_snapshot());
            let (page, range) = (cursor.read_page(&rows)?, query::get_shard(&rows)?.range);
            if page.is_empty() {
                break;
            }
            for (key, value) in page {
                let hash = xxh3_128(&key);
                let fresh =
                    value.map(|value| decode_fresh_payload(&rows, &key, &value)).transpose()?;
                let Some((group, mut payload)) = fresh.flatten() else {
                    self.copies.set_position(hash, None);
                    continue;
                };
                let position =
                    previous.remove(&hash).or_else(|| self.inherited.remove(&payload.id));
                if position.is_some() {
                    self.copies.set_position(hash, position);
                } else if !self.copies.positions.contains_key(&hash)
                    && range.contains(group.as_bytes())
                {
                    attached_copies.add_location(&mut payload);
                    pending.push(FreshRow { key: Bytes::copy_from_slice(&key), group, payload });
                }
            }
            drop(rows);
            if snapshot.is_none() && pending.len() >= FETCH_PAYLOAD_COUNT {
                self.copy_rows(uploader, &std::mem::take(&mut pending)).await?;
            }
            self.host.pace_step().await;
        }
        let locations =
            Vec::from_iter(pending.iter().flat_map(|row| &row.payload.locations).copied());
        let _hold = snapshot
            .filter(|_| !pending.is_empty())
            .map(|_| Pin::new(&self.host.store, &locations));
        self.copy_rows(uploader, &pending).await
    }

    async fn copy_rows(
        &mut self,
        uploader: &mut Uploader<'_>,
        mut rows: &[FreshRow],
    ) -> Result<()> {
        while !rows.is_empty() {
            let (mut requests, mut request_bytes) = (Vec::new(), 0);
            for row in rows.iter().take(FETCH_PAYLOAD_COUNT) {
                if request_bytes < FETCH_BYTES {
                    request_bytes += u64::from(row.payload.size);
                    requests.push((&row.group, &row.payload));
                }
            }
            let batch;
            (batch, rows) = rows.split_at(requests.len());
            for (row, result) in
                batch.iter().zip(self.host.store.fetch_payloads(&requests, PRIORITY).await)
            {
                match result {
                    Ok(data) => self.add_payload(uploader, row, data).await?,
                    // One lost payload must not keep all others out of the backup.
                    Err(_) if self.is_payload_lost(row).await? => {
                        self.lost_keys.insert(row.key.clone());
                    }
                    Err(error) => {
                        self.unread_keys.get_or_insert_default().insert(row.key.clone());
                        self.last_error = Some(error);
                    }
                }
            }
            self.host.pace_step().await;
        }
        Ok(())
    }

    async fn add_payload(
        &mut self,
        uploader: &mut Uploader<'_>,
        row: &FreshRow,
        data: Bytes,
    ) -> Result<()> {
        let PayloadRecord { id, checksum, size, .. } = row.payload;
        let offset = self.builder.add(&row.group, Payload { id, checksum, data })?;
        let pack = uploader.get_next_object(BackupObjectKind::Payloads);
        let position = self.copies.add_extent(pack, offset, size);
        self.copies.set_position(xxh3_128(&row.key), Some(position));
        self.copied_bytes += u64::from(size);
        if self.builder.payload_bytes() >= PACK_BYTES {
            uploader.upload(BackupObjectKind::Payloads, std::mem::take(&mut self.builder)).await?;
        }
        Ok(())
    }

    /// Whether each copy of a live payload is on a lost node, or unreadable in a damaged file.
    async fn is_payload_lost(
        &mut self,
        FreshRow { key, group, payload }: &FreshRow,
    ) -> Result<bool> {
        let lost_nodes = self.host.store.member.cluster.get_lost_nodes();
        for location in &payload.locations {
            if location.holder().is_some_and(|holder| lost_nodes.contains_key(&holder)) {
                continue;
            }
            let file = query::get_file(&self.host.take_snapshot(), location.file)?;
            if !file.is_some_and(|file| file.is_damaged) {
                return Ok(false);
            }
            let copy = PayloadRecord { locations: vec![*location], ..payload.clone() };
            let result = self.host.store.fetch_payloads(&[(group, &copy)], PRIORITY).await;
            let is_unreadable = match result[..] {
                [Err(StorageError::NotFound(_) | StorageError::Corrupt(_))] => true,
                [Err(_)] => self.has_persistent_read_error(payload, *location).await,
                _ => false,
            };
            if !is_unreadable {
                return Ok(false);
            }
        }
        let rows = self.host.take_snapshot();
        let current = rows.get(key)?;
        let current =
            current.map(|value| decode_fresh_payload(&rows, key, &value)).transpose()?.flatten();
        Ok(current.is_some_and(|(_, current)| current == *payload && !current.is_unlocated()))
    }

    /// Whether the device keeps failing the read of the copy at `location`. That is no proof of a loss,
    /// but an omission deletes nothing, and the next backup reads the copy again.
    async fn has_persistent_read_error(
        &mut self,
        payload: &PayloadRecord,
        location: Location,
    ) -> bool {
        let (store, Some(holder)) = (&self.host.store, location.holder()) else { return false };
        if !self.failing_holders.contains(&holder) {
            if !store.has_read_error(payload, location, PRIORITY).await {
                return false;
            }
            tokio::time::sleep(READ_ERROR_DELAY).await;
        }
        let has_error = store.has_read_error(payload, location, PRIORITY).await;
        self.failing_holders.extend(has_error.then_some(holder));
        has_error
    }

    /// Copies the lost payloads of `rows` from earlier backups, and returns the number of those that remain
    /// without a copy. `absent` has the payloads that an earlier search has not found, and is updated.
    pub async fn salvage_payloads(
        &mut self,
        uploader: &mut Uploader<'_>,
        rows: &Keyspace,
        absent: &mut BTreeSet<PayloadId>,
    ) -> Result<usize> {
        let (range, mut lost) = (query::get_shard(rows)?.range, BTreeMap::new());
        for key in std::mem::take(&mut self.lost_keys) {
            let fresh = rows.get(&key)?.map(|value| decode_fresh_payload(rows, &key, &value));
            if let Some((group, payload)) = fresh.transpose()?.flatten()
                && range.contains(group.as_bytes())
                && self.copies.find_location(&key).is_none()
            {
                lost.insert(key.clone(), FreshRow { key, group, payload });
            }
        }
        let unknown = lost.values().filter(|row| !absent.contains(&row.payload.id));
        let mut unknown =
            BTreeMap::from_iter(unknown.map(|row| (row.key.clone(), row.payload.clone())));
        if unknown.is_empty() {
            return Ok(lost.len());
        }
        for object in salvage::list_candidate_objects(self.host).await? {
            for (key, data) in salvage::read_payloads(self.host, object, &unknown).await? {
                unknown.remove(&key);
                let row = lost.remove(&key).expect("unknown is a subset of lost");
                self.add_payload(uploader, &row, data).await?;
            }
            if unknown.is_empty() {
                break;
            }
        }
        *absent = lost.values().map(|row| row.payload.id).collect();
        Ok(lost.len())
    }

    /// Uploads the last pack.
    pub async fn finish(mut self, uploader: &mut Uploader<'_>) -> Result<PayloadCopies> {
        if self.builder.payload_bytes() > 0 {
            uploader.upload(BackupObjectKind::Payloads, self.builder).await?;
        }
        self.copies.packs.retain(|_, usage| usage.reference_count > 0);
        Ok(self.copies)
    }
}
