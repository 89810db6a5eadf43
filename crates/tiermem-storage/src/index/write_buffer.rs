//! The write side of the LSM index: batch numbers, the current view, and the live snapshots.
//!
//! Every snapshot is registered here, under the lock that a write holds. A write therefore knows
//! which old versions of a row are still readable, and overwrites the others in place.

use std::sync::Arc;

use lsm_tree::SeqNo;

use super::changes::Change;
use super::lsm_files::ErrorReporter;
use super::row_table::{ReadPoint, WriteContext};
use super::view::{Snapshot, TableSet, View};

pub(super) struct WriteBuffer {
    view: Arc<View>,
    /// The number of the next batch.
    sequence: SeqNo,
    /// The first batch whose keys are in `view.active`.
    active_sequence: SeqNo,
    /// The size of the rows of those keys.
    dirty_bytes: usize,
    /// The snapshots that may be in use, from the oldest to the newest.
    snapshots: Vec<Arc<Snapshot>>,
    /// The snapshot that the running or failed flush writes. Its `active` keys are the sealed ones.
    sealed: Option<Arc<Snapshot>>,
    /// Replaced views. The flush thread frees them, so that no reader deletes a table file.
    retired_views: Vec<Arc<View>>,
    key_buffer: Vec<u8>,
}

impl WriteBuffer {
    /// Starts above `tables`, which hold the batches below `sequence`.
    pub fn new(tables: TableSet, sequence: SeqNo, errors: Arc<ErrorReporter>) -> Self {
        let view = View {
            rows: Arc::default(),
            active: Arc::default(),
            sealed: None,
            flushed_sequence: sequence,
            tables: Arc::new(tables),
            errors,
        };
        Self {
            view: Arc::new(view),
            sequence,
            active_sequence: sequence,
            dirty_bytes: 0,
            snapshots: Vec::new(),
            sealed: None,
            retired_views: Vec::new(),
            key_buffer: Vec::new(),
        }
    }

    pub fn get_view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn get_dirty_bytes(&self) -> usize {
        self.dirty_bytes
    }

    pub fn take_snapshot(&mut self) -> Arc<Snapshot> {
        if let Some(newest) = self.snapshots.last()
            && newest.sequence == self.sequence
            && Arc::ptr_eq(&newest.view, &self.view)
        {
            return newest.clone();
        }
        let snapshot = Arc::new(Snapshot { view: self.view.clone(), sequence: self.sequence });
        self.snapshots.push(snapshot.clone());
        snapshot
    }

    fn drop_unused_snapshots(&mut self) {
        self.snapshots.retain(|snapshot| Arc::strong_count(snapshot) > 1);
    }

    /// The read points of all live snapshots in ascending order, and lastly the current one.
    pub fn list_read_points(&mut self) -> Vec<ReadPoint> {
        self.drop_unused_snapshots();
        self.take_snapshot();
        self.snapshots.iter().map(|snapshot| snapshot.get_read_point()).collect()
    }

    /// Writes one batch of changes, each with a key prefix. Returns whether the active keys need
    /// a call of `merge_runs`.
    pub fn write<'a>(&mut self, batch: impl Iterator<Item = (&'a [u8], Change<'a>)>) -> bool {
        self.drop_unused_snapshots();
        let readers: Vec<_> = self.snapshots.iter().map(|reader| reader.get_read_point()).collect();
        let Self { view, sequence, active_sequence, dirty_bytes, key_buffer, .. } = self;
        let context = WriteContext {
            sequence: *sequence,
            active_sequence: *active_sequence,
            readers: &readers,
        };
        let (mut dirty_keys, mut needs_merge) = (view.active.lock(), false);
        for (prefix, change) in batch {
            key_buffer.clear();
            key_buffer.extend_from_slice(prefix);
            key_buffer.extend_from_slice(change.key);
            let effect = view.rows.write(Change { key: key_buffer, ..change }, &context);
            *dirty_bytes = dirty_bytes.saturating_add_signed(effect.dirty_bytes);
            if effect.is_first_write {
                *dirty_bytes += key_buffer.len();
                needs_merge |= dirty_keys.add_key(key_buffer);
            }
        }
        *sequence += 1;
        needs_merge
    }

    pub fn replace_view(&mut self, change: impl FnOnce(&mut View)) {
        let mut view = View::clone(&self.view);
        change(&mut view);
        self.retired_views.push(std::mem::replace(&mut self.view, Arc::new(view)));
    }

    /// Selects all written batches for a flush. No rows may be sealed already.
    pub fn seal(&mut self) {
        if self.sequence > self.active_sequence {
            self.sealed = Some(self.take_snapshot());
            self.replace_view(|view| view.sealed = Some(std::mem::take(&mut view.active)));
            (self.active_sequence, self.dirty_bytes) = (self.sequence, 0);
        }
    }

    pub fn get_sealed_rows(&self) -> Option<Arc<Snapshot>> {
        self.sealed.clone()
    }

    /// Publishes `tables`, which hold the sealed rows.
    pub fn finish_flush(&mut self, tables: TableSet) {
        let (sequence, tables) = (self.active_sequence, Arc::new(tables));
        self.replace_view(|view| {
            (view.sealed, view.flushed_sequence, view.tables) = (None, sequence, tables);
        });
        self.view.rows.set_flushed_sequence(sequence);
        self.sealed = None;
    }

    /// Returns the retired views that no snapshot uses, to be dropped outside the lock.
    pub fn take_unused_views(&mut self) -> Vec<Arc<View>> {
        self.drop_unused_snapshots();
        self.retired_views.extract_if(.., |view| Arc::strong_count(view) == 1).collect()
    }

    /// Ensures that the remaining retired views are never dropped.
    pub fn leak_retired_views(&mut self) {
        self.retired_views.drain(..).for_each(std::mem::forget);
    }
}
