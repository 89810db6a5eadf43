//! The file rows that the commands of one writer have read.

use foldhash::HashMap;
use tiermem_proto::FileId;
use tiermem_storage::Result;
use tiermem_storage::index::{IndexRead, Transaction};

use crate::counter::Counter;
use crate::rows::get_row;
use crate::writer::put_row;
use crate::{FileRecord, ShardRecord, keys};

pub(crate) struct CachedFile {
    id: FileId,
    /// The row in the index.
    stored: Option<FileRecord>,
    /// The row before the current command.
    finished: Option<FileRecord>,
    is_used_by_command: bool,
    pub current: Option<FileRecord>,
    /// The holder has rejoined with the boot of this segment, and has not fenced it. No commit
    /// changes that.
    pub is_open: Option<bool>,
}

#[derive(Default)]
pub(crate) struct FileCache {
    files: Vec<CachedFile>,
    positions: HashMap<FileId, usize>,
    /// The positions of the files that the current command has used.
    used_positions: Vec<usize>,
}

impl FileCache {
    pub fn load(&mut self, index: &dyn IndexRead, id: FileId) -> Result<&mut CachedFile> {
        let position = match self.positions.get(&id) {
            Some(position) => *position,
            None => self.read_row(index, id)?,
        };
        let file = &mut self.files[position];
        if !std::mem::replace(&mut file.is_used_by_command, true) {
            self.used_positions.push(position);
        }
        Ok(file)
    }

    fn read_row(&mut self, index: &dyn IndexRead, id: FileId) -> Result<usize> {
        if self.files.is_empty() {
            // A commit of a turn uses up to 12 files.
            self.files.reserve(24);
            self.positions.reserve(24);
        }
        let stored = get_row(index, &keys::encode_file(id))?;
        let (finished, current) = (stored, stored);
        let is_used_by_command = false;
        self.positions.insert(id, self.files.len());
        self.files.push(CachedFile {
            id,
            stored,
            finished,
            is_used_by_command,
            current,
            is_open: None,
        });
        Ok(self.files.len() - 1)
    }

    /// Discards the changes of the current command.
    pub fn roll_back(&mut self) {
        for position in &self.used_positions {
            self.files[*position].current = self.files[*position].finished;
        }
    }

    /// Raises `max_version` to `counter` for each pack whose last reference the current command has
    /// removed, so that only earlier backups pin it. Returns whether there is such a pack.
    pub fn stamp_emptied_packs(&mut self, counter: u64) -> bool {
        let mut has_emptied_pack = false;
        for position in &self.used_positions {
            let CachedFile { id, finished, current, .. } = &mut self.files[*position];
            if let (FileId::Pack(_), Some(previous), Some(current)) = (id, finished, current)
                && previous.live_bytes > 0
                && current.live_bytes == 0
            {
                (current.max_version, has_emptied_pack) = (counter, true);
            }
        }
        has_emptied_pack
    }

    /// Removes the segments without references, and updates the counters that derive from files.
    pub fn finish_command(&mut self, shard: &mut ShardRecord) -> Result<()> {
        let count_damaged = |record: Option<FileRecord>| {
            u64::from(record.is_some_and(|record| record.is_damaged && record.live_bytes > 0))
        };
        let get_length = |record: Option<FileRecord>| record.map_or(0, |record| record.length);
        for position in self.used_positions.drain(..) {
            let file = &mut self.files[position];
            let is_pack = matches!(file.id, FileId::Pack(_));
            file.current.take_if(|record| !is_pack && record.live_bytes == 0);
            shard.damaged_file_count += count_damaged(file.current);
            shard.damaged_file_count.decrease(count_damaged(file.finished))?;
            if is_pack {
                // A command may name any size. Wrapping keeps the sum exact once the row is gone.
                let change = get_length(file.current).wrapping_sub(get_length(file.finished));
                shard.pack_bytes = shard.pack_bytes.wrapping_add(change);
            }
            (file.finished, file.is_used_by_command) = (file.current, false);
        }
        Ok(())
    }

    /// Writes the rows that finished commands have changed.
    pub fn write_rows(self, rows: &mut Transaction<'_>) {
        for file in self.files.iter().filter(|file| file.finished != file.stored) {
            let key = keys::encode_file(file.id);
            match &file.finished {
                Some(record) => put_row(rows, &key, record),
                None => rows.delete(&*key),
            }
        }
    }
}
