//! A snapshot that records what a query reads.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tiermem_storage::index::{Direction, IndexRead, Rows};

use crate::fixture::Shard;

#[derive(Default)]
pub struct Reads {
    pub get_count: usize,
    pub scanned_row_count: usize,
    /// The lower bound of each scan, in order.
    pub scan_starts: Vec<Vec<u8>>,
}

pub struct RecordingIndex {
    snapshot: Arc<dyn IndexRead>,
    reads: Mutex<Reads>,
}

impl RecordingIndex {
    pub fn new(shard: &Shard) -> Self {
        Self { snapshot: shard.snapshot(), reads: Mutex::default() }
    }

    pub fn into_reads(self) -> Reads {
        self.reads.into_inner().unwrap()
    }
}

impl IndexRead for RecordingIndex {
    fn get(&self, key: &[u8]) -> tiermem_storage::Result<Option<Bytes>> {
        self.reads.lock().unwrap().get_count += 1;
        self.snapshot.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        self.reads.lock().unwrap().scan_starts.push(start.to_vec());
        let rows = self.snapshot.scan(start, end, direction);
        Box::new(rows.inspect(|_| self.reads.lock().unwrap().scanned_row_count += 1))
    }
}
