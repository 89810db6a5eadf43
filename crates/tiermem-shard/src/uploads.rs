//! The packs whose PUT may still be in flight.
//!
//! A leader records an upload before it sends the first request, so its successors know the name of
//! every pack that may appear in the archive. An upload is *open* until all its requests have been
//! answered, or until it is *fenced*: an object occupies its name for ever.
//!
//! Invariant: once [`is_inventory_complete`] holds, every pack in the archive is an open upload, or has a
//! row in the shard that wrote it or in a descendant of that shard.

pub mod inventory;
pub mod removals;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiermem_proto::{Epoch, FileId, PackId, ShardId};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use self::inventory::PackContents;
use self::removals::PackRemoval;
use crate::keys::{self, Key, KeyReader, Table};
use crate::rows::get_row;
use crate::writer::Writer;
use crate::{Outcome, query};

/// A change of the state of uploads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadStep {
    /// Opens an upload and yields [`Outcome::Began`], unless its attempt is closed.
    Begin(PackId),
    /// Every request of the upload has been answered.
    End(PackId),
    /// The archive has an object under each of these names.
    Fence(Vec<PackId>),
    /// As `End`, for an upload that has succeeded. The pack gets a row.
    Complete {
        /// The uploaded pack.
        pack: PackId,
        /// The size of its object.
        size: u64,
        /// What erasure needs to know about it.
        contents: PackContents,
    },
    /// These packs exist with these sizes. Each gets a row unless it has one.
    Register(Vec<(PackId, u64)>),
    /// Every orphan in a listing of the archive has been registered.
    ConfirmInventory,
    /// These packs have been deleted or fenced.
    RecordRemoval(PackRemoval),
    /// Forgets the oldest removals up to this time, whose packs have had their last check.
    ExpireRemovals {
        /// The time of the newest removal to forget.
        last_time_us: u64,
    },
}

/// The second byte of the key of the row that `ConfirmInventory` writes. That of a fenced upload is
/// `Table::Files`.
const INVENTORY_TAG: u8 = 0;
/// The second byte of the key of a [`PackContents`].
const CONTENTS_TAG: u8 = 1;
/// The second byte of the key of a [`PackRemoval`].
const REMOVAL_TAG: u8 = 2;

pub(crate) fn encode_inventory_flag() -> Key {
    Key::new(Table::Uploads).with_bytes(&[INVENTORY_TAG])
}

fn encode_pack_contents(pack: PackId) -> Key {
    let prefix = Key::new(Table::Uploads).with_bytes(&[CONTENTS_TAG]);
    prefix.with_bytes(&keys::encode_file(FileId::Pack(pack)))
}

fn get_pack_contents(index: &dyn IndexRead, pack: PackId) -> Result<Option<PackContents>> {
    get_row(index, &encode_pack_contents(pack))
}

/// Whether the orphans that format 3 left without a row have been registered.
pub fn is_inventory_complete(index: &dyn IndexRead) -> Result<bool> {
    Ok(index.get(&encode_inventory_flag())?.is_some())
}

/// Lists up to `limit` fenced uploads of `shard`, from the highest epoch down.
pub fn list_newest_fenced_uploads(
    index: &dyn IndexRead,
    shard: ShardId,
    limit: usize,
) -> Result<Vec<PackId>> {
    let prefix = Key::new(Table::Uploads).with_bytes(&keys::select_packs().start);
    let range = prefix.with_integer(shard.0.into()).into_prefix_range();
    let packs = range.scan_reverse(index).take(limit).map(|row| {
        let file_key = row?.0.slice(1..);
        Ok(KeyReader::new(&file_key).read_file()?.pack())
    });
    packs.filter_map(Result::transpose).collect()
}

fn encode_fenced_upload(pack: PackId) -> Key {
    Key::new(Table::Uploads).with_bytes(&keys::encode_file(FileId::Pack(pack)))
}

fn get_open_uploads(index: &dyn IndexRead) -> Result<BTreeSet<PackId>> {
    Ok(get_row(index, &Key::new(Table::Uploads))?.unwrap_or_default())
}

/// Lists the open uploads of closed attempts.
pub fn list_abandoned_uploads(index: &dyn IndexRead) -> Result<Vec<PackId>> {
    let mut packs = Vec::from_iter(get_open_uploads(index)?);
    if !packs.is_empty() {
        let open_attempts = query::get_shard(index)?.open_attempts;
        packs.retain(|pack| !open_attempts.contains(&pack.epoch));
    }
    Ok(packs)
}

/// Whether the upload of `pack` is open or fenced, so that a DELETE could be followed by its PUT.
pub fn needs_tombstone(index: &dyn IndexRead, pack: PackId) -> Result<bool> {
    Ok(get_open_uploads(index)?.contains(&pack)
        || index.get(&encode_fenced_upload(pack))?.is_some())
}

/// Finds the lowest epoch that can still add a pack to the archive.
pub fn find_oldest_uploading_epoch(index: &dyn IndexRead) -> Result<Option<Epoch>> {
    let upload_epochs = get_open_uploads(index)?.into_iter().map(|pack| pack.epoch);
    Ok(upload_epochs.chain(query::get_shard(index)?.open_attempts).min())
}

impl Writer<'_> {
    pub fn apply_upload_step(&mut self, step: UploadStep) -> Result<Outcome> {
        let (mut open_uploads, mut outcome) = (get_open_uploads(&self.rows)?, Outcome::Done);
        match step {
            UploadStep::Begin(pack) if self.shard.open_attempts.contains(&pack.epoch) => {
                open_uploads.insert(pack);
                outcome = Outcome::Began(pack.epoch);
            }
            UploadStep::Begin(_) => {}
            UploadStep::End(pack) => drop(open_uploads.remove(&pack)),
            UploadStep::Complete { pack, size, contents } => {
                open_uploads.remove(&pack);
                self.register_pack(pack, size)?;
                self.put(&encode_pack_contents(pack), &contents);
            }
            UploadStep::Register(packs) => {
                packs.into_iter().try_for_each(|(pack, size)| self.register_pack(pack, size))?;
            }
            UploadStep::ConfirmInventory => self.put(&encode_inventory_flag(), &()),
            UploadStep::RecordRemoval(removal) => self.record_removal(&removal),
            UploadStep::ExpireRemovals { last_time_us } => self.expire_removals(last_time_us)?,
            UploadStep::Fence(packs) => {
                for pack in packs.into_iter().filter(|pack| open_uploads.remove(pack)) {
                    self.put(&encode_fenced_upload(pack), &());
                }
            }
        }
        self.put(&Key::new(Table::Uploads), &open_uploads);
        Ok(outcome)
    }

    pub fn remove_pack_contents(&mut self, pack: PackId) {
        self.delete(&encode_pack_contents(pack));
    }

    /// The parent of a split ends or fences the open uploads. The child must only never DELETE them.
    pub fn leave_uploads_to_parent(&mut self) -> Result<()> {
        let packs = Vec::from_iter(get_open_uploads(&self.rows)?);
        self.apply_upload_step(UploadStep::Fence(packs)).map(drop)
    }
}
