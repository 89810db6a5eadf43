//! The IDs of the objects of backups.
//!
//! Such an object is stored as a pack. Bits 29 and 30 of its ordinal name its kind, and are 0
//! in the pack of a migration. A restored shard can therefore refer to the payloads in a backup with
//! an ordinary [`crate::Location`].

use crate::{BootId, Epoch, PackId, ShardId};

const KIND_SHIFT: u32 = 29;
/// Bit 28 tells whether the ID names a service.
const INDEX_BITS: u32 = 28;

/// What an object of a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupObjectKind {
    /// Payloads that had no archive copy.
    Payloads = 1,
    /// Rows of the index.
    Rows = 2,
    /// The last rows, and the description of the backup. It is written last.
    Manifest = 3,
}

impl PackId {
    /// The ID of the object `index` among those of `kind` in the backup `number` of `shard`.
    pub fn for_backup(
        shard: ShardId,
        number: u64,
        boot: BootId,
        kind: BackupObjectKind,
        index: u32,
    ) -> Self {
        assert!(index >> INDEX_BITS == 0, "the object index {index} exceeds {INDEX_BITS} bits");
        Self { shard, epoch: Epoch(number), boot, ordinal: (kind as u32) << KIND_SHIFT | index }
    }

    /// The kind of an object of a backup; `None` for the pack of a migration.
    pub fn get_backup_kind(self) -> Option<BackupObjectKind> {
        let kinds =
            [BackupObjectKind::Payloads, BackupObjectKind::Rows, BackupObjectKind::Manifest];
        kinds.into_iter().find(|kind| *kind as u32 == self.ordinal >> KIND_SHIFT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packs_of_migrations_have_no_backup_kind() {
        let kind = BackupObjectKind::Manifest;
        let object = PackId::for_backup(ShardId(1), 2, BootId::default(), kind, 3);
        assert_eq!(object.get_backup_kind(), Some(kind));
        for ordinal in [0, PackId::FIRST_COPY_ORDINAL] {
            assert_eq!(PackId { ordinal, ..object }.get_backup_kind(), None);
        }
    }
}
