//! Decides whether an earlier backup of a shard loses less than a selected one that lacks payloads.
//!
//! A complete backup replaces the selected one if only groups with a missing payload have been written
//! since. A restore thus never rolls an intact group back to repair another one.

use std::collections::BTreeSet;

use tiermem_proto::{GroupKey, KeyRange, PackId};
use tiermem_shard::backup::export::{decode_payload_row, is_payload_key};
use tiermem_shard::{PayloadRecord, Slot, query, search};
use tiermem_storage::index::{Keyspace, WriteBatch};
use tiermem_storage::pack::PackStore;
use tiermem_storage::{Result, StorageError};

use super::load::read_payload_page;
use super::selection::contains_range;
use crate::format::{Manifest, decode_block, is_manifest, read_manifest, read_row_blocks};
use crate::listing::{PackListing, list_objects};

/// Whether the payload in `slot` is an index page, whose loss loses no data.
fn is_search_page(rows: &Keyspace, group: &GroupKey, slot: Slot) -> Result<bool> {
    let Some(record) = query::get_group(rows, group)? else { return Ok(false) };
    Ok(search::list_stored_pages(rows, group, &record)?.iter().any(|page| page.slot == slot))
}

/// Compares the backups of the keys in `range` with the archive.
pub(super) struct BackupComparison<'a> {
    packs: &'a PackStore,
    range: &'a KeyRange,
    listing: PackListing<'a>,
    /// The packs that are absent, truncated or damaged, among those of the selected backup.
    unusable_packs: &'a BTreeSet<PackId>,
}

impl<'a> BackupComparison<'a> {
    pub fn new(
        packs: &'a PackStore,
        range: &'a KeyRange,
        unusable_packs: &'a BTreeSet<PackId>,
    ) -> Self {
        Self { packs, range, listing: PackListing::new(packs), unusable_packs }
    }

    /// Finds the manifest that should replace `selected`, from which `rows` have been loaded.
    pub async fn find_better_backup(
        &mut self,
        selected: PackId,
        rows: &Keyspace,
    ) -> Result<Option<PackId>> {
        let min_counter = self.find_max_intact_version(rows).await?;
        let manifest: Manifest = read_manifest(self.packs, selected).await?;
        let mut superseded = manifest.extension.0.superseded_manifests;
        let objects = list_objects(self.packs, selected.shard).await?;
        for &object in objects.range(..selected).rev().filter(|object| is_manifest(object)) {
            if superseded.contains(&object) {
                continue;
            }
            let manifest: Manifest = match read_manifest(self.packs, object).await {
                Err(StorageError::Corrupt(_) | StorageError::NotFound(_)) => continue,
                manifest => manifest?,
            };
            superseded.extend(&manifest.extension.superseded_manifests);
            if manifest.counter < min_counter {
                break;
            }
            match self.is_complete(object, manifest).await {
                Ok(true) => return Ok(Some(object)),
                Ok(false) | Err(StorageError::Corrupt(_) | StorageError::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Finds the highest version of a payload among the groups that lack none.
    async fn find_max_intact_version(&mut self, rows: &Keyspace) -> Result<u64> {
        let (mut max_version, mut cursor, mut current_group) = (0, None, None);
        // It is `None` once `current_group` lacks a payload.
        let mut group_version: Option<u64> = None;
        loop {
            let page = read_payload_page(rows, &mut cursor)?;
            if page.is_empty() {
                return Ok(group_version.unwrap_or(0).max(max_version));
            }
            for (key, value) in page {
                let (group, slot, payload) = decode_payload_row(&key, &value)?;
                if current_group.replace(group.clone()).as_ref() != Some(&group) {
                    max_version = group_version.replace(0).unwrap_or(0).max(max_version);
                }
                let Some(version) = group_version else { continue };
                let is_intact =
                    self.is_readable(&payload).await? || is_search_page(rows, &group, slot)?;
                group_version = is_intact.then_some(slot.version.max(version));
            }
            tokio::task::yield_now().await;
        }
    }

    /// Whether the backup `object` has all keys of the range, and the archive all their payloads.
    async fn is_complete(&mut self, object: PackId, manifest: Manifest) -> Result<bool> {
        if !contains_range(&manifest.range, self.range) {
            return Ok(false);
        }
        // A later block replaces or deletes the rows of an earlier one.
        let mut unreadable_rows = BTreeSet::new();
        for object in manifest.row_objects.into_iter().chain([object]) {
            for block in read_row_blocks(self.packs, object).await? {
                let batch: WriteBatch = decode_block(object, &block)?;
                for (key, value) in batch.into_iter().filter(|(key, _)| is_payload_key(key)) {
                    unreadable_rows.remove(&key);
                    let Some(value) = value else { continue };
                    let (group, _, payload) = decode_payload_row(&key, &value)?;
                    if self.range.contains(group.as_bytes()) && !self.is_readable(&payload).await? {
                        unreadable_rows.insert(key);
                    }
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(unreadable_rows.is_empty())
    }

    /// A payload without a location is inline.
    async fn is_readable(&mut self, payload: &PayloadRecord) -> Result<bool> {
        for location in &payload.locations {
            if let Some(pack) = location.pack().filter(|pack| !self.unusable_packs.contains(pack))
                && self.listing.has_pack(pack, location.offset + u64::from(payload.size)).await?
            {
                return Ok(true);
            }
        }
        Ok(payload.locations.is_empty())
    }
}
