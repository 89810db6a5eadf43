//! Writes the files as the releases before format 6 did.

use std::path::Path;

use raft_engine::{Command, Config, Engine, LogBatch, ReadableSize};
use tiermem_proto::codec;

use crate::log::format_5::reader::*;
use crate::log::memory::apply_batch;
use crate::log::{Batch, LogWrite, StoredLogs};

pub struct EngineWriter {
    pub engine: Engine,
    pub model: StoredLogs,
    batch_number: u64,
}

impl EngineWriter {
    /// Creates a log with files of `file_bytes` in the empty `directory`.
    pub fn create(directory: &Path, file_bytes: u64) -> Self {
        let config = Config {
            dir: directory.to_str().unwrap().into(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(file_bytes),
            purge_threshold: ReadableSize(8 * file_bytes),
            ..Config::default()
        };
        std::fs::write(directory.join(SYNC_MARKER_FILE), encode_sync_marker(0)).unwrap();
        Self { engine: Engine::open(config).unwrap(), model: StoredLogs::new(), batch_number: 0 }
    }

    /// Only a batch that `is_synced` updates the marker.
    pub fn write_batch(&mut self, writes: Batch, is_synced: bool) {
        let mut batch = LogBatch::default();
        for (shard, write) in writes {
            let group = shard.0.into();
            let get_first_index =
                |model: &StoredLogs| Some(model.get(&shard)?.entries.first()?.index);
            let previous_index = get_first_index(&self.model);
            apply_batch(&mut self.model, vec![(shard, write.clone())]);
            let first_index = get_first_index(&self.model);
            // A group that loses all its entries is deleted, and created again.
            if write == LogWrite::Remove || first_index < previous_index {
                batch.add_command(group, Command::Clean);
            }
            match (write, first_index) {
                (LogWrite::Append(entries), _) => {
                    batch.add_entries::<RaftEntry>(group, &entries).unwrap();
                }
                (LogWrite::TruncateBefore(_), Some(index)) => {
                    batch.add_command(group, Command::Compact { index });
                    batch.put(group, FIRST_INDEX_KEY.into(), codec::encode(&index)).unwrap();
                }
                _ => {}
            }
            if let Some(log) = self.model.get(&shard) {
                batch.put_message(group, HARD_STATE_KEY.into(), &log.hard_state).unwrap();
            }
        }
        self.batch_number += 1;
        batch.put(NODE_GROUP, BATCH_NUMBER_KEY.into(), codec::encode(&self.batch_number)).unwrap();
        self.engine.write(&mut batch, false).unwrap();
        if is_synced {
            let path = Path::new(self.engine.path()).join(SYNC_MARKER_FILE);
            std::fs::write(path, encode_sync_marker(self.batch_number)).unwrap();
        }
    }
}
