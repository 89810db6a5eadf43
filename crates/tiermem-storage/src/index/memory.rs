//! An index in memory, for tests and the simulation.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;

use super::{Direction, Index, IndexRead, Rows, WriteBatch};
use crate::Result;
use crate::scheduler::Scheduler;

type Table = OrdMap<Bytes, Bytes>;

/// An [`Index`] that models the loss of unflushed batches.
#[derive(Default)]
pub struct MemoryIndex {
    current: Mutex<Table>,
    flushed: Mutex<Table>,
}

impl MemoryIndex {
    /// Returns an independent index with what a power loss would leave.
    pub fn copy_durable_state(&self) -> Self {
        let flushed = self.flushed.lock().clone();
        Self { current: Mutex::new(flushed.clone()), flushed: Mutex::new(flushed) }
    }
}

#[async_trait]
impl Index for MemoryIndex {
    fn snapshot(&self) -> Arc<dyn IndexRead> {
        Arc::new(self.current.lock().clone())
    }

    fn write(&self, batch: WriteBatch) {
        let mut current = self.current.lock();
        for (key, value) in batch {
            match value {
                Some(value) => current.insert(key, value),
                None => current.remove(&key),
            };
        }
    }

    async fn flush(&self) -> Result<()> {
        *self.flushed.lock() = self.current.lock().clone();
        Ok(())
    }

    async fn scrub(&self, _: &Scheduler) -> Result<u64> {
        Ok(0)
    }

    async fn purge(&self) -> Result<()> {
        self.flush().await
    }

    fn disk_bytes(&self) -> u64 {
        0
    }
}

impl IndexRead for Table {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(OrdMap::get(self, key).cloned())
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let range = Bytes::copy_from_slice(start)..Bytes::copy_from_slice(end);
        let rows = self.range(range).map(|(key, value)| Ok((key.clone(), value.clone())));
        match direction {
            Direction::Forward => Box::new(rows),
            Direction::Reverse => Box::new(rows.rev()),
        }
    }
}
