//! Spreads the CPU time and the disk writes of flushes and compactions over time.
//!
//! After each step, the thread starts the writeback of what it has written, so that the fsync of a
//! table has little left to do, and waits for the I/O scheduler. Invariants:
//! - A wait is bounded, so the work has a minimum rate and never depends on an async task.
//! - Nothing waits while a caller needs a flush at once, or while the backlog is high. The pacer
//!   therefore never adds to the memory of the write buffer or to the runs that a read visits.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZeroU64;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict};
use lsm_tree::file::TABLES_FOLDER;
use lsm_tree::{AbstractTree, SequenceNumberCounter, TableId, Tree};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;

use crate::scheduler::{CHUNK_BYTES, Priority, Scheduler};

/// The keys and values of one step: about a millisecond of CPU time.
const STEP_BYTES: usize = CHUNK_BYTES as usize;
/// The charge for a step, whose table blocks are at most about half as large as its rows.
const STEP_CHARGE_BYTES: u64 = CHUNK_BYTES / 2;
/// With `STEP_BYTES`, a minimum rate of about 24 MB of rows a second for each thread.
const MAX_STEP_DELAY: Duration = Duration::from_millis(10);
/// Replaced tables are freed faster than a paced compaction can produce them.
const MAX_DELETION_DELAY: Duration = Duration::from_millis(20);
/// The table files that may be growing: one of a flush, one of a compaction, and one of slack.
const GROWING_TABLE_COUNT: TableId = 3;
const PAGE_BYTES: u64 = 4096;

#[derive(Clone, Copy)]
enum Step {
    Write,
    Deletion,
}

/// Dropping a request admits its step.
type StepRequest = (Step, mpsc::Sender<()>);

#[derive(Default)]
pub(super) struct Pacer {
    /// Set while [`Pacer::serve_requests`] runs.
    requests: Mutex<Option<UnboundedSender<StepRequest>>>,
    urgent_flush_count: AtomicUsize,
    /// The write buffer is full, so its flush is overdue.
    pub is_buffer_full: AtomicBool,
    /// Reads visit too many runs, so compaction is overdue.
    pub has_excess_runs: AtomicBool,
    /// The table directory, and the ID of the next table.
    tables: OnceLock<(PathBuf, SequenceNumberCounter)>,
    /// For each recent table, the bytes whose writeback has been started.
    submitted_bytes: Mutex<BTreeMap<TableId, u64>>,
}

/// Suspends pacing while it exists.
pub(super) struct UrgentFlush<'a>(&'a Pacer);

impl Drop for UrgentFlush<'_> {
    fn drop(&mut self) {
        self.0.urgent_flush_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Pacer {
    pub fn attach_tree(&self, tree: &Tree) {
        let directory = tree.tree_config().path.join(TABLES_FOLDER);
        self.tables.get_or_init(|| (directory, tree.table_id_counter.clone()));
    }

    pub fn begin_urgent_flush(&self) -> UrgentFlush<'_> {
        self.urgent_flush_count.fetch_add(1, Ordering::Relaxed);
        UrgentFlush(self)
    }

    /// Admits steps through `scheduler` until [`Pacer::stop`] is called.
    pub async fn serve_requests(&self, scheduler: &Scheduler) {
        let (sender, mut requests) = unbounded_channel();
        *self.requests.lock() = Some(sender);
        while let Some((step, _request)) = requests.recv().await {
            let _ = match step {
                // The index must keep up with the commits, so it ranks above migrations.
                Step::Write => {
                    timeout(
                        MAX_STEP_DELAY / 2,
                        scheduler.acquire(Priority::Repair, STEP_CHARGE_BYTES),
                    )
                    .await
                }
                Step::Deletion => {
                    timeout(MAX_DELETION_DELAY / 2, scheduler.acquire_deletion_step()).await
                }
            };
        }
    }

    /// Ends all waiting.
    pub fn stop(&self) {
        *self.requests.lock() = None;
    }

    fn finish_step(&self) {
        self.start_writeback();
        self.wait_for_admission(Step::Write, MAX_STEP_DELAY);
    }

    /// Blocks until the next blocks of a replaced table may be freed. Returns false if pacing is suspended.
    pub fn wait_for_deletion_step(&self) -> bool {
        self.wait_for_admission(Step::Deletion, MAX_DELETION_DELAY)
    }

    /// Returns whether `step` was paced.
    fn wait_for_admission(&self, step: Step, max_delay: Duration) -> bool {
        if self.urgent_flush_count.load(Ordering::Relaxed) > 0
            || self.is_buffer_full.load(Ordering::Relaxed)
            || self.has_excess_runs.load(Ordering::Relaxed)
        {
            return false;
        }
        let (request, admission) = mpsc::channel();
        let is_sent = self
            .requests
            .lock()
            .as_ref()
            .is_some_and(move |requests| requests.send((step, request)).is_ok());
        let _ = admission.recv_timeout(max_delay);
        is_sent
    }

    /// lsm-tree writes through the page cache and syncs each table once, which would send it to the
    /// disk in one burst. `DontNeed` starts the writeback of dirty pages, and keeps them cached.
    fn start_writeback(&self) {
        let Some((directory, next_id)) = self.tables.get() else { return };
        let (next_id, mut submitted_bytes) = (next_id.get(), self.submitted_bytes.lock());
        let first_id = next_id.saturating_sub(GROWING_TABLE_COUNT);
        submitted_bytes.retain(|id, _| *id >= first_id);
        for id in first_id..next_id {
            // A failure only leaves the pages to the fsync.
            let Ok(file) = File::open(directory.join(id.to_string())) else { continue };
            let end = file.metadata().map_or(0, |file| file.len() / PAGE_BYTES * PAGE_BYTES);
            let start = submitted_bytes.insert(id, end).unwrap_or(0);
            if let Some(length) = NonZeroU64::new(end.saturating_sub(start)) {
                let _ = fadvise(&file, start, Some(length), Advice::DontNeed);
            }
        }
    }
}

/// Divides one flush or compaction into steps.
pub(super) struct StepCounter {
    pacer: Arc<Pacer>,
    bytes: usize,
}

impl StepCounter {
    pub fn new(pacer: Arc<Pacer>) -> Self {
        Self { pacer, bytes: 0 }
    }

    /// Counts a row of `bytes`, and blocks if it completes a step.
    pub fn count_row(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= STEP_BYTES {
            self.bytes = 0;
            self.pacer.finish_step();
        }
    }
}

/// A compaction filter is the only code that lsm-tree calls during a compaction.
impl CompactionFilter for StepCounter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.count_row(item.key().len() + item.value()?.len());
        Ok(Verdict::Keep)
    }
}

/// Gives each compaction a [`StepCounter`]. A panic ends the use of the index.
pub(super) struct CompactionPacing(pub AssertUnwindSafe<Arc<Pacer>>);

impl Factory for CompactionPacing {
    fn name(&self) -> &str {
        "pacing"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(StepCounter::new(self.0.0.clone()))
    }
}
