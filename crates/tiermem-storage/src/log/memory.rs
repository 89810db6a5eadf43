//! A log in memory, for tests and the simulation.
//!
//! It can pass each write on to the real engine. A power loss then keeps what the real recovery finds in
//! the torn files, and the batches in memory are the model against which that is checked.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::ShardId;
use tiermem_proto::fault::record_violation;

use super::simulated_engine::{ParentDirectory, SimulatedEngine};
use super::{LogStore, LogWrite, StoredLog};
use crate::scheduler::Scheduler;
use crate::{Result, StorageError};

type Logs = BTreeMap<ShardId, StoredLog>;
type Batch = Vec<(ShardId, LogWrite)>;

/// A [`LogStore`] that models fsync latency, a full device and the loss of unsynced batches.
pub struct MemoryLog {
    max_sync_latency: Duration,
    state: Mutex<State>,
}

struct State {
    synced: Logs,
    synced_batch_count: usize,
    unsynced: Vec<Batch>,
    is_full: bool,
    is_damaged: bool,
    added_latency: Duration,
    random: SmallRng,
    engine: Option<SimulatedEngine>,
}

impl Default for MemoryLog {
    /// Creates an empty log without latency.
    fn default() -> Self {
        Self::new(0, Duration::ZERO)
    }
}

impl MemoryLog {
    /// Creates an empty log in which each sync takes a seeded time up to `max_sync_latency`.
    pub fn new(seed: u64, max_sync_latency: Duration) -> Self {
        let state = State {
            synced: Logs::new(),
            synced_batch_count: 0,
            unsynced: Vec::new(),
            is_full: false,
            is_damaged: false,
            added_latency: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
            engine: None,
        };
        Self { max_sync_latency, state: Mutex::new(state) }
    }

    /// Makes this empty log and its copies also run the real engine, on files of `file_bytes` below `parent`.
    pub fn with_engine(mut self, parent: ParentDirectory, file_bytes: u64) -> Self {
        self.state.get_mut().engine =
            check_engine_result(SimulatedEngine::open(parent, file_bytes, Vec::new()));
        self
    }

    /// Returns an independent log with what a power loss would leave: all synced batches, and a
    /// prefix of the others that `seed` selects.
    pub fn copy_durable_state(&self, seed: u64) -> Self {
        let state = self.state.lock();
        let mut copy = Self::new(seed, self.max_sync_latency);
        let copied = copy.state.get_mut();
        let batch_count = copied.random.random_range(0..=state.unsynced.len());
        (copied.engine, copied.synced) = match state.recover_engine(seed) {
            Some((engine, logs)) => (Some(engine), logs),
            None => (None, state.replay_unsynced(batch_count)),
        };
        copy
    }

    /// Whether a power loss now would leave the real engine with unsynced batches.
    pub fn has_unsynced_engine_batches(&self) -> bool {
        let state = self.state.lock();
        state.engine.is_some() && !state.unsynced.is_empty()
    }

    /// Makes all writes fail with `Full`, or succeed again.
    pub fn set_full(&self, is_full: bool) {
        self.state.lock().is_full = is_full;
    }

    /// Makes each sync take `latency` longer.
    pub fn set_added_latency(&self, latency: Duration) {
        self.state.lock().added_latency = latency;
    }

    /// Makes every later scrub fail with `Corrupt`.
    pub fn inject_damage(&self) {
        self.state.lock().is_damaged = true;
    }

    /// Makes the batches written so far durable, after the latency.
    async fn sync_batches(&self) {
        let (latency, target_count) = {
            let mut state = self.state.lock();
            let latency = state.random.random_range(Duration::ZERO..=self.max_sync_latency);
            (latency + state.added_latency, state.synced_batch_count + state.unsynced.len())
        };
        if !latency.is_zero() {
            tokio::time::sleep(latency).await;
        }
        let state = &mut *self.state.lock();
        let batch_count = target_count.saturating_sub(state.synced_batch_count);
        state.synced_batch_count += batch_count;
        state.engine.iter_mut().for_each(SimulatedEngine::acknowledge_operations);
        for batch in state.unsynced.drain(..batch_count) {
            apply_batch(&mut state.synced, batch);
        }
    }
}

impl State {
    fn replay_unsynced(&self, batch_count: usize) -> Logs {
        let mut logs = self.synced.clone();
        self.unsynced[..batch_count].iter().for_each(|batch| apply_batch(&mut logs, batch.clone()));
        logs.retain(|_, log| *log != StoredLog::default());
        logs
    }

    /// Recovers the files after a power loss, and checks the result against the contract of [`LogStore`].
    fn recover_engine(&self, seed: u64) -> Option<(SimulatedEngine, Logs)> {
        let engine = check_engine_result(self.engine.as_ref()?.recover_copy(seed))?;
        let logs = check_engine_result(engine.read_logs())?;
        if !(0..=self.unsynced.len()).any(|count| self.replay_unsynced(count) == logs) {
            record_violation(&format!(
                "the real log has recovered no prefix of its batches: recovered={}, synced={}, written={}",
                describe_logs(&logs),
                describe_logs(&self.synced),
                describe_logs(&self.replay_unsynced(self.unsynced.len())),
            ));
        }
        Some((engine, logs))
    }

    fn add_batch(&mut self, batch: &[(ShardId, LogWrite)], sync: bool) -> Result<()> {
        self.check_space()?;
        self.unsynced.push(batch.to_vec());
        if let Some(engine) = &mut self.engine {
            check_engine_result(engine.write_batch(batch.to_vec(), sync));
        }
        Ok(())
    }

    fn check_space(&self) -> Result<()> {
        if self.is_full {
            return Err(StorageError::Full("tier nvme is full: the log has no space".into()));
        }
        Ok(())
    }
}

/// No simulated fault explains an error of the engine, so it fails the simulation.
fn check_engine_result<T>(result: raft_engine::Result<T>) -> Option<T> {
    result.inspect_err(|error| record_violation(&format!("the real log has failed: {error}"))).ok()
}

fn describe_logs(logs: &Logs) -> String {
    let summaries = logs.iter().map(|(shard, StoredLog { hard_state, entries })| {
        let bounds = [entries.first(), entries.last()].map(|e| e.map(|e| (e.term, e.index)));
        (shard, hard_state, bounds)
    });
    format!("{:?}", Vec::from_iter(summaries))
}

fn apply_batch(logs: &mut Logs, batch: Batch) {
    for (shard, write) in batch {
        let log = logs.entry(shard).or_default();
        match write {
            LogWrite::Append(entries) => {
                let Some(first) = entries.first() else { continue };
                log.entries.truncate(log.entries.partition_point(|old| old.index < first.index));
                if let Some(last) = log.entries.last() {
                    assert_eq!(last.index + 1, first.index, "gap in the log of shard {shard}");
                }
                log.entries.extend(entries);
            }
            LogWrite::SetHardState(hard_state) => log.hard_state = hard_state,
            LogWrite::TruncateBefore(index) => {
                log.entries.drain(..log.entries.partition_point(|entry| entry.index < index));
            }
            LogWrite::ClearEntries => log.entries.clear(),
            LogWrite::Remove => *log = StoredLog::default(),
        }
    }
}

#[async_trait]
impl LogStore for MemoryLog {
    fn load(&self) -> Result<Logs> {
        let state = self.state.lock();
        Ok(state.replay_unsynced(state.unsynced.len()))
    }

    async fn write(&self, batch: &[(ShardId, LogWrite)], sync: bool) -> Result<()> {
        self.state.lock().add_batch(batch, sync)?;
        if sync {
            self.sync_batches().await;
        }
        Ok(())
    }

    async fn scrub(&self, _: &Scheduler) -> Result<u64> {
        if self.state.lock().is_damaged {
            return Err(StorageError::Corrupt("the log has injected damage".into()));
        }
        Ok(0)
    }

    async fn purge(&self) -> Result<()> {
        self.state.lock().add_batch(&[], true)?;
        if let Some(engine) = &mut self.state.lock().engine {
            check_engine_result(engine.purge_files());
        }
        self.sync_batches().await;
        Ok(())
    }

    fn disk_bytes(&self) -> u64 {
        0
    }
}
