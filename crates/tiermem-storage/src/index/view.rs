//! Lock-free reads of the LSM index.
//!
//! lsm-tree holds its version lock across the fsyncs of every flush and compaction, and its own
//! read and write methods take that lock. A [`View`] instead pins one set of memtables and tables,
//! so neither a read nor a write waits for those fsyncs, and no compaction changes a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::table::filter::standard_bloom::Builder as BloomBuilder;
use lsm_tree::{AbstractTree, InternalValue, SeqNo, Table, Tree};

use super::lsm_files::ErrorReporter;
use super::scan::{ScanRange, merge_sources};
use super::write_buffer::WriteBuffer;
use super::{Direction, IndexRead, Rows};
use crate::Result;

/// The tables of one version of the tree. Their files stay readable until it is dropped.
pub(super) struct TableSet {
    /// Runs of disjoint tables in key order. Newer runs come first.
    runs: Vec<Vec<Table>>,
}

impl TableSet {
    /// Pins the latest version of `tree`. It waits for the version lock.
    pub fn capture(tree: &Tree) -> Self {
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        Self { runs: runs.map(|run| run.iter().cloned().collect()).collect() }
    }

    /// The total size of the table files.
    pub fn compute_disk_bytes(&self) -> u64 {
        self.runs.iter().flatten().map(|table| table.metadata.file_size).sum()
    }

    fn get(&self, key: &[u8], sequence: SeqNo) -> lsm_tree::Result<Option<InternalValue>> {
        let key_hash = BloomBuilder::get_hash(key);
        for run in &self.runs {
            let position = run.partition_point(|table| &**table.metadata.key_range.max() < key);
            if let Some(table) = run.get(position)
                && &**table.metadata.key_range.min() <= key
                && let Some(item) = table.get(key, sequence, key_hash)?
            {
                return Ok(Some(item));
            }
        }
        Ok(None)
    }
}

/// The components of the index, from the newest to the oldest.
#[derive(Clone)]
pub(super) struct View {
    /// Receives the writes.
    pub active: Arc<WriteBuffer>,
    /// Is being flushed.
    pub sealed: Option<Arc<WriteBuffer>>,
    /// The durable part.
    pub tables: Arc<TableSet>,
    /// Stops the node after a failed read.
    pub errors: Arc<ErrorReporter>,
}

/// The batches of `view` with a sequence number below `sequence`.
pub(super) struct Snapshot {
    /// Its tables hold no batch from `sequence` on.
    pub view: Arc<View>,
    /// The number of the next batch.
    pub sequence: SeqNo,
}

impl IndexRead for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let Self { view, sequence } = self;
        let buffered =
            view.active.get(key, *sequence).or_else(|| view.sealed.as_ref()?.get(key, *sequence));
        if let Some(value) = buffered {
            return Ok(value);
        }
        let item = view.tables.get(key, *sequence).map_err(|error| view.errors.report(error))?;
        Ok(item.filter(|item| !item.is_tombstone()).map(|item| item.value.into()))
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        // The smallest key is one zero byte.
        let start = if start.is_empty() { &[0] } else { start };
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let range = ScanRange { start: start.into(), end: end.into(), direction };
        let View { active, sealed, tables, errors } = &*self.view;
        let memtables = std::iter::once(active).chain(sealed);
        let sources: Vec<_> = memtables
            .map(|buffer| range.scan_memtable(&buffer.memtable, self.sequence))
            .chain(tables.runs.iter().map(|run| range.scan_run(run)))
            .collect();
        Box::new(merge_sources(sources, direction).filter_map(|item| match item {
            Ok(item) if item.is_tombstone() => None,
            Ok(item) => Some(Ok((item.key.user_key.into(), item.value.into()))),
            Err(error) => Some(Err(errors.report(error))),
        }))
    }
}
