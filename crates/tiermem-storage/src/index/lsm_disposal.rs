//! Frees the blocks of replaced tables in small, paced steps.
//!
//! lsm-tree unlinks all inputs of a compaction together, and on a file system with `discard` that stalls
//! the disk. A descriptor of each file keeps its blocks allocated until they have been freed in steps.
//!
//! Invariant: a file shrinks only after it has lost its last name and its last reader.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use lsm_tree::{AbstractTree, Table, Tree};

use super::pacing::Pacer;
use crate::scheduler::DELETION_STEP_BYTES;

/// Bounds the descriptors. Further tables are freed at once.
const MAX_TABLE_COUNT: usize = 32;

/// Each file, with the path that its table and all readers of that table share.
#[derive(Default)]
pub(super) struct ReplacedTables(Vec<(File, Weak<PathBuf>)>);

impl ReplacedTables {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds those of `old_tables` that `tree` no longer has.
    pub fn add_tables<'a>(&mut self, old_tables: impl Iterator<Item = &'a Table>, tree: &Tree) {
        let live_ids = BTreeSet::from_iter(tree.current_version().iter_tables().map(Table::id));
        let tables = old_tables.filter(|table| {
            table.metadata.file_size > DELETION_STEP_BYTES && !live_ids.contains(&table.id())
        });
        let files = tables.filter_map(|table| {
            Some((
                File::options().write(true).open(&*table.path).ok()?,
                Arc::downgrade(&table.path),
            ))
        });
        self.0.extend(files.take(MAX_TABLE_COUNT - self.0.len()));
    }

    /// Frees the tables that no snapshot uses any more. It blocks.
    pub fn free_unused_tables(&mut self, pacer: &Pacer) {
        for (file, _) in self.0.extract_if(.., |(_, path)| path.strong_count() == 0) {
            // After a failure, closing the file frees the rest.
            let _ = shrink_unlinked_file(&file, pacer);
        }
    }
}

fn shrink_unlinked_file(file: &File, pacer: &Pacer) -> io::Result<()> {
    let metadata = file.metadata()?;
    let mut length = if metadata.nlink() == 0 { metadata.len() } else { 0 };
    while length > 0 && pacer.wait_for_deletion_step() {
        length = length.saturating_sub(DELETION_STEP_BYTES);
        file.set_len(length)?;
        // A file system with a journal discards the blocks when it commits.
        file.sync_data()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::Scheduler;

    #[tokio::test]
    async fn only_a_file_without_a_name_and_a_reader_shrinks() {
        let (pacer, scheduler) = (Pacer::default(), Scheduler::default());
        let mut service = Box::pin(pacer.serve_requests(&scheduler));
        assert!(futures::poll!(&mut service).is_pending());
        let length = 2 * DELETION_STEP_BYTES + 1;
        for (has_name, has_reader, expected) in
            [(true, false, length), (false, true, length), (false, false, 0)]
        {
            let (file, name) = tempfile::NamedTempFile::new().unwrap().into_parts();
            file.set_len(length).unwrap();
            let path = Arc::new(name.to_path_buf());
            let mut tables =
                ReplacedTables(vec![(file.try_clone().unwrap(), Arc::downgrade(&path))]);
            let _kept = (has_name.then_some(name), has_reader.then_some(path));
            tables.free_unused_tables(&pacer);
            assert_eq!(
                (file.metadata().unwrap().len(), tables.is_empty()),
                (expected, !has_reader)
            );
        }
    }
}
