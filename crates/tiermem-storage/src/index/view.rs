//! Reads of the LSM index.
//!
//! lsm-tree holds its version lock across the fsyncs of every flush and compaction, and its own
//! read and write methods take that lock. A [`View`] instead pins one set of tables, so neither a
//! read nor a write waits for those fsyncs, and no compaction changes a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::table::filter::standard_bloom::Builder as BloomBuilder;
use lsm_tree::{AbstractTree, InternalValue, SeqNo, Table, Tree};

use super::dirty_keys::{DirtyKeys, merge_keys};
use super::lsm_files::ErrorReporter;
use super::row_table::{ReadPoint, RowTable};
use super::scan::{ScanRange, Source, merge_sources};
use super::{Direction, IndexRead, Rows, RowsWithTombstones, remove_tombstones};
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

    pub fn count_runs(&self) -> usize {
        self.runs.len()
    }

    /// The total size of the table files.
    pub fn compute_disk_bytes(&self) -> u64 {
        self.runs.iter().flatten().map(|table| table.metadata.file_size).sum()
    }

    /// The memory of the tables' indexes for each of their data blocks.
    pub fn compute_index_bytes_per_block(&self) -> u64 {
        let tables = || self.runs.iter().flatten();
        let index_bytes: usize = tables().map(Table::pinned_block_index_size).sum();
        let block_count: u64 = tables().map(|table| table.metadata.data_block_count).sum();
        index_bytes as u64 / block_count.max(1)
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
    /// The unflushed rows and the cached ones. All views share it.
    pub rows: Arc<RowTable>,
    /// The keys written since the latest flush began.
    pub active: Arc<DirtyKeys>,
    /// The keys that are being flushed.
    pub sealed: Option<Arc<DirtyKeys>>,
    /// `tables` hold exactly the batches below this number.
    pub flushed_sequence: SeqNo,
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

impl Snapshot {
    pub fn get_read_point(&self) -> ReadPoint {
        ReadPoint { sequence: self.sequence, flushed_sequence: self.view.flushed_sequence }
    }

    /// Reads the rows of `range` that are newer than the tables, and possibly cached ones. A key
    /// without a visible version yields a weak tombstone, so that each item takes a bounded time.
    fn scan_unflushed(&self, range: &ScanRange) -> Source<'_> {
        let View { rows, active, sealed, .. } = &*self.view;
        let generations = std::iter::once(active).chain(sealed);
        let cursors = generations
            .flat_map(|keys| keys.open_cursors(&range.start, &range.end, range.direction));
        let keys = merge_keys(cursors.collect());
        Box::new(keys.map(|key| {
            let row = rows.export_row(key.clone(), self.sequence);
            Ok(row.unwrap_or_else(|| InternalValue::new_weak_tombstone(key, 0)))
        }))
    }
}

impl IndexRead for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let View { rows, tables, errors, .. } = &*self.view;
        rows.get_or_load(key, self.get_read_point(), || {
            let item = tables.get(key, self.sequence).map_err(|error| errors.report(error))?;
            Ok(item.filter(|item| !item.is_tombstone()).map(|item| item.value.into()))
        })
    }

    fn prefetch(&self, prefix: &[u8], suffixes: &[&[u8]]) {
        self.view.rows.prefetch(prefix, suffixes);
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        remove_tombstones(self.scan_with_tombstones(start, end, direction))
    }

    fn scan_with_tombstones(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
    ) -> RowsWithTombstones<'_> {
        // The smallest key is one zero byte.
        let start = if start.is_empty() { &[0] } else { start };
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let range = ScanRange { start: start.into(), end: end.into(), direction };
        let View { tables, errors, .. } = &*self.view;
        let sources: Vec<_> = std::iter::once(self.scan_unflushed(&range))
            .chain(tables.runs.iter().map(|run| range.scan_run(run)))
            .collect();
        Box::new(merge_sources(sources, direction).map(|item| match item {
            Ok(item) if item.is_tombstone() => Ok((item.key.user_key.into(), None)),
            Ok(item) => Ok((item.key.user_key.into(), Some(item.value.into()))),
            Err(error) => Err(errors.report(error)),
        }))
    }
}
