//! One simulated machine: its devices, and the node that runs on it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tiermem_member::{Clock, DirectoryIdentity};
use tiermem_node::NodeService;
use tiermem_proto::BootId;
use tiermem_storage::disk::MemoryDisk;
use tiermem_storage::index::{Index, IndexRead, MemoryIndex, WriteBatch};
use tiermem_storage::log::{LogStore, SimulatedLog};
use tiermem_storage::scheduler::Scheduler;
use tiermem_storage::{Result, StorageError, Tasks};
use tokio::time::Instant;

/// Small, so that a run of seconds rotates, rewrites and reuses the files of the Raft log.
const LOG_FILE_BYTES: u64 = 16 << 10;
const FLUSH_LATENCY: Duration = Duration::from_millis(15);
/// After a stall, a flush returns this late, so that the log has caught up by then.
const STALLED_FLUSH_DELAY: Duration = Duration::from_millis(200);
/// The Unix time at which every simulation starts.
pub(super) const START_TIME_US: u64 = 1_800_000_000_000_000;

/// Adds flush latency and ENOSPC to an index, and tells the auditor of changes.
#[derive(Default)]
pub(super) struct SimulatedIndex {
    rows: MemoryIndex,
    pub has_changed: AtomicBool,
    pub is_full: AtomicBool,
    is_damaged: AtomicBool,
    stall_end: Mutex<Option<Instant>>,
}

#[async_trait]
impl Index for SimulatedIndex {
    fn snapshot(&self) -> Arc<dyn IndexRead> {
        self.rows.snapshot()
    }

    fn write(&self, batch: WriteBatch) {
        self.rows.write(batch);
        self.has_changed.store(true, Ordering::Relaxed);
    }

    async fn flush(&self) -> Result<()> {
        tokio::time::sleep(FLUSH_LATENCY).await;
        if self.is_full.load(Ordering::Relaxed) {
            return Err(StorageError::Full("the index has no space".into()));
        }
        self.rows.flush().await?;
        let stall_end = self.stall_end.lock().filter(|end| *end > Instant::now());
        if let Some(stall_end) = stall_end {
            tokio::time::sleep_until(stall_end + STALLED_FLUSH_DELAY).await;
        }
        Ok(())
    }

    async fn scrub(&self, _: &Scheduler) -> Result<u64> {
        if self.is_damaged.load(Ordering::Relaxed) {
            return Err(StorageError::Corrupt("the index has injected damage".into()));
        }
        Ok(0)
    }

    async fn purge(&self) -> Result<()> {
        self.flush().await
    }

    fn disk_bytes(&self) -> u64 {
        0
    }
}

/// The storage of a machine.
#[derive(Clone)]
pub struct DiskImage {
    /// The segments.
    pub disk: Arc<MemoryDisk>,
    pub(super) log: Arc<SimulatedLog>,
    pub(super) index: Arc<SimulatedIndex>,
}

impl DiskImage {
    pub(super) fn create_empty(seed: u64) -> Self {
        let log = Arc::new(SimulatedLog::new(!seed, LOG_FILE_BYTES));
        Self { disk: Arc::new(MemoryDisk::new(seed)), log, index: Arc::default() }
    }

    /// Returns an independent copy with what a power loss would leave.
    pub(super) fn copy_durable_state(&self, seed: u64) -> Self {
        let rows = self.index.rows.copy_durable_state();
        Self {
            disk: Arc::new(self.disk.copy_durable_state(seed)),
            log: Arc::new(self.log.copy_durable_state(!seed)),
            index: Arc::new(SimulatedIndex { rows, ..SimulatedIndex::default() }),
        }
    }

    /// The index.
    pub fn get_index(&self) -> &dyn Index {
        &*self.index
    }

    /// The Raft log.
    pub fn get_log(&self) -> &dyn LogStore {
        &*self.log
    }

    /// Damages the index where only a scrub reads it.
    pub fn damage_index(&self) {
        self.index.is_damaged.store(true, Ordering::Relaxed);
    }

    /// Damages the Raft log where only a scrub reads it.
    pub fn damage_log(&self) {
        self.log.inject_damage();
    }

    /// Makes each operation of the segment disk and each sync of the log take `latency` longer.
    pub(super) fn set_added_latency(&self, latency: Duration) {
        self.disk.set_added_latency(latency);
        // A synced write is two operations.
        self.log.get_disk().set_added_latency(latency / 2);
    }

    /// Makes the operations of the segments and of the log that start within `duration` wait for its end.
    /// A flush of the index takes effect at once, and returns late, which is the hardest case for the log.
    pub fn stall(&self, duration: Duration) {
        self.disk.stall(duration);
        self.log.get_disk().stall(duration);
        *self.index.stall_end.lock() = Some(Instant::now() + duration);
    }

    /// As [`Self::stall`], only for the log.
    pub fn stall_log(&self, duration: Duration) {
        self.log.get_disk().stall(duration);
    }

    /// Sets the size of the segment disk, which determines its free space.
    pub fn set_disk_capacity_bytes(&self, capacity_bytes: u64) {
        self.disk.set_capacity_bytes(capacity_bytes);
    }

    /// Makes all writes fail with ENOSPC, or succeed again.
    pub fn set_full(&self, is_full: bool) {
        self.disk.set_out_of_space(is_full);
        self.log.get_disk().set_out_of_space(is_full);
        self.index.is_full.store(is_full, Ordering::Relaxed);
    }
}

/// One run of a node process.
pub(super) struct Boot {
    pub id: BootId,
    pub tasks: Tasks,
    pub service: OnceLock<Arc<NodeService>>,
    /// After a power loss, the code that is still on the stack reaches nobody.
    pub is_powered: AtomicBool,
}

/// A machine. Its node has the name and the address `node-INDEX`.
pub struct Machine {
    /// Its position in the cluster. A founder has the node ID `index + 1`.
    pub index: usize,
    pub(super) storage: Mutex<DiskImage>,
    pub(super) boot: Mutex<Option<Arc<Boot>>>,
    pub(super) boot_ids: Mutex<Vec<BootId>>,
    /// Changes when files replace the data directory, as an inode number does.
    pub(super) directory_id: AtomicU64,
    pub(super) is_destroyed: AtomicBool,
    pub(super) clock: Arc<SimulatedClock>,
}

impl Machine {
    pub(super) fn new(index: usize, storage: DiskImage, start: Instant) -> Self {
        Self {
            index,
            storage: Mutex::new(storage),
            boot: Mutex::default(),
            boot_ids: Mutex::default(),
            directory_id: AtomicU64::new(0),
            is_destroyed: AtomicBool::new(false),
            clock: Arc::new(SimulatedClock {
                start,
                skew_us: Mutex::new(0),
                monotonic_skew_us: Mutex::new(0),
            }),
        }
    }

    /// The name and the address of its node.
    pub fn name(&self) -> String {
        format!("node-{}", self.index)
    }

    /// The devices that are in the machine now.
    pub fn get_storage(&self) -> DiskImage {
        self.storage.lock().clone()
    }

    pub(super) fn get_directory_identity(&self, moved_from: Option<String>) -> DirectoryIdentity {
        let attributes = self.directory_id.load(Ordering::Relaxed).to_le_bytes().into();
        DirectoryIdentity { attributes, moved_from, ..DirectoryIdentity::default() }
    }

    /// Gives the data directory its first identity again, as the rollback of a block device does.
    pub fn reset_directory_identity(&self) {
        self.directory_id.store(0, Ordering::Relaxed);
    }

    pub(super) fn get_boot(&self) -> Option<Arc<Boot>> {
        self.boot.lock().clone()
    }

    /// The running node.
    pub fn get_service(&self) -> Option<Arc<NodeService>> {
        self.get_boot()?.service.get().cloned()
    }

    /// Whether the machine is gone for good.
    pub fn is_destroyed(&self) -> bool {
        self.is_destroyed.load(Ordering::Relaxed)
    }

    /// Suspends or resumes the running node.
    pub fn set_paused(&self, is_paused: bool) {
        if let Some(boot) = self.get_boot() {
            boot.tasks.set_paused(is_paused);
        }
    }

    /// Sets the error of the wall clock.
    pub fn set_clock_skew(&self, skew_us: i64) {
        *self.clock.skew_us.lock() = skew_us;
    }

    /// Sets the error of the monotonic clock on which the cluster time advances. Timers ignore it.
    pub fn set_monotonic_skew(&self, skew_us: i64) {
        *self.clock.monotonic_skew_us.lock() = skew_us;
    }
}

pub(super) struct SimulatedClock {
    start: Instant,
    skew_us: Mutex<i64>,
    monotonic_skew_us: Mutex<i64>,
}

impl Clock for SimulatedClock {
    fn get_unix_time_us(&self) -> u64 {
        let time_us = START_TIME_US + self.start.elapsed().as_micros() as u64;
        time_us.saturating_add_signed(*self.skew_us.lock())
    }

    fn get_monotonic_time(&self) -> Instant {
        let skew_us = *self.monotonic_skew_us.lock();
        let skew = Duration::from_micros(skew_us.unsigned_abs());
        if skew_us < 0 { Instant::now() - skew } else { Instant::now() + skew }
    }
}
