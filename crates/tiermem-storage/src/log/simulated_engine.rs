//! The files of the real log in a simulation, with what a power loss would leave of them.
//!
//! raft-engine lists, locks and syncs its directory with `std::fs`, so the files are real. Only their
//! `fdatasync` is replaced: it records which bytes are durable. Names count as durable at once. All calls
//! block instead of using the threads of `EngineLog`, so they take no simulated time.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use raft_engine::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::{ShardId, codec};

use super::engine_files::Engine;
use super::engine_store::{EngineWriter, open_engine, read_logs};
use super::{LogWrite, StoredLog};

const SECTOR_BYTES: usize = 512;
/// Stands for the interval of the purge thread.
const BATCHES_PER_PURGE: u64 = 32;

/// The directory in which each simulated log creates its own.
pub type ParentDirectory = Arc<dyn AsRef<Path> + Send + Sync>;

#[derive(Clone)]
struct FileState {
    durable: Bytes,
    current: Bytes,
}

/// All files at one moment.
type DirectoryState = BTreeMap<OsString, FileState>;

impl FileState {
    /// Loses the unsynced changes, keeps them, or keeps some sectors and some length.
    fn simulate_power_loss(&self, random: &mut SmallRng) -> Bytes {
        let Self { durable, current } = self;
        let sector_loss_rate = match random.random_range(0..5) {
            0 => return durable.clone(),
            1 => return current.clone(),
            2 => 0.5,
            _ => 0.05,
        };
        let lengths = durable.len().min(current.len())..=durable.len().max(current.len());
        let lengths = [durable.len(), current.len(), random.random_range(lengths)];
        let mut content = durable.to_vec();
        content.resize(lengths[random.random_range(0..lengths.len())], 0);
        for (old, new) in content.chunks_mut(SECTOR_BYTES).zip(current.chunks(SECTOR_BYTES)) {
            let length =
                if random.random_bool(sector_loss_rate) { 0 } else { old.len().min(new.len()) };
            old[..length].copy_from_slice(&new[..length]);
        }
        content.into()
    }
}

/// A directory whose syncs are simulated. Dropping it deletes the directory.
struct Device {
    directory: PathBuf,
    /// By inode number, which the open file keeps from being reused.
    durable_contents: BTreeMap<u64, (File, Bytes)>,
    /// The state just before each sync of the running operation.
    crash_points: Vec<DirectoryState>,
}

impl Device {
    fn capture_state(&mut self) -> io::Result<DirectoryState> {
        let (mut state, mut existing) = (DirectoryState::new(), BTreeMap::new());
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let synced = self.durable_contents.remove_entry(&entry.ino());
            let durable = synced.as_ref().map(|(_, (_, bytes))| bytes.clone()).unwrap_or_default();
            existing.extend(synced);
            let current = fs::read(entry.path())?.into();
            state.insert(entry.file_name(), FileState { durable, current });
        }
        self.durable_contents = existing;
        Ok(state)
    }

    fn sync_file(&mut self, file: &File) -> io::Result<()> {
        let state = self.capture_state()?;
        self.crash_points.push(state);
        self.mark_durable(file)
    }

    fn mark_durable(&mut self, file: &File) -> io::Result<()> {
        let metadata = file.metadata()?;
        let mut content = vec![0; metadata.len() as usize];
        std::os::unix::fs::FileExt::read_exact_at(file, &mut content, 0)?;
        self.durable_contents.insert(metadata.ino(), (file.try_clone()?, content.into()));
        Ok(())
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.directory);
    }
}

/// An open engine on a [`Device`].
pub(super) struct SimulatedEngine {
    engine: Arc<Engine>,
    writer: EngineWriter,
    batch_count: u64,
    /// The crash points of each operation since the last acknowledged sync.
    pending_operations: Vec<Vec<DirectoryState>>,
    device: Arc<Mutex<Device>>,
    parent: ParentDirectory,
    file_bytes: u64,
}

impl SimulatedEngine {
    /// Runs the recovery on a new directory with `files`.
    pub fn open(
        parent: ParentDirectory,
        file_bytes: u64,
        files: Vec<(OsString, Bytes)>,
    ) -> Result<Self> {
        static DIRECTORY_COUNT: AtomicU64 = AtomicU64::new(0);
        let name = DIRECTORY_COUNT.fetch_add(1, Ordering::Relaxed).to_string();
        let directory = (*parent).as_ref().join(name);
        fs::create_dir(&directory)?;
        let path = directory.to_string_lossy().into_owned();
        let mut device =
            Device { directory, durable_contents: [].into(), crash_points: Vec::new() };
        for (name, content) in files {
            let path = device.directory.join(name);
            fs::write(&path, content)?;
            device.mark_durable(&File::open(path)?)?;
        }
        let device = Arc::new(Mutex::new(device));
        let synced_device = device.clone();
        let sync_file = Arc::new(move |file: &File| synced_device.lock().sync_file(file));
        let engine =
            Arc::new(open_engine(&path, file_bytes, &Arc::default(), &Arc::default(), sync_file)?);
        let writer = EngineWriter::open(engine.clone())?;
        let pending_operations = Vec::new();
        let mut log =
            Self { engine, writer, batch_count: 0, pending_operations, device, parent, file_bytes };
        log.write_batch(Vec::new(), true)?;
        Ok(log)
    }

    pub fn read_logs(&self) -> Result<BTreeMap<ShardId, StoredLog>> {
        read_logs(&self.engine)
    }

    pub fn write_batch(&mut self, batch: Vec<(ShardId, LogWrite)>, sync: bool) -> Result<()> {
        self.writer.write(batch, sync)?;
        self.batch_count += 1;
        if self.batch_count.is_multiple_of(BATCHES_PER_PURGE) {
            self.finish_operation();
            self.engine.purge_expired_files()?;
        }
        self.finish_operation();
        Ok(())
    }

    /// All batches must have been synced.
    pub fn purge_files(&mut self) -> Result<()> {
        self.writer.purge()?;
        self.finish_operation();
        Ok(())
    }

    fn finish_operation(&mut self) {
        let crash_points = std::mem::take(&mut self.device.lock().crash_points);
        self.pending_operations.extend(Some(crash_points).filter(|points| !points.is_empty()));
    }

    /// No later power loss interrupts the operations so far.
    pub fn acknowledge_operations(&mut self) {
        self.pending_operations.clear();
    }

    /// Recovers an independent copy, after a power loss during a pending operation or after the last one.
    pub fn recover_copy(&self, seed: u64) -> Result<Self> {
        // The engine rewrites groups in the order of a hash map. Each choice thus has its own random
        // numbers, so that the recovered entries depend on `seed` alone.
        let (operation_draw, point_draw): (u32, u32) = SmallRng::seed_from_u64(seed).random();
        let operation_index = operation_draw as usize % (self.pending_operations.len() + 1);
        let state = match self.pending_operations.get(operation_index) {
            Some(points) => points[point_draw as usize % points.len()].clone(),
            None => self.device.lock().capture_state()?,
        };
        let files = state.into_iter().map(|(name, file)| {
            let name_hash = u64::from(codec::compute_checksum(name.as_encoded_bytes()));
            (name, file.simulate_power_loss(&mut SmallRng::seed_from_u64(seed ^ name_hash)))
        });
        Self::open(self.parent.clone(), self.file_bytes, files.collect())
    }
}
