//! The model of the log: batches in memory, and the states that a recovery may find.

use std::collections::VecDeque;

use super::{Batch, LogPosition, LogWrite, StoredLog, StoredLogs};

#[derive(Clone, Default)]
pub(super) struct MemoryLog {
    synced: StoredLogs,
    unsynced: VecDeque<(LogPosition, Batch)>,
}

impl MemoryLog {
    pub fn new(synced: StoredLogs) -> Self {
        Self { synced, unsynced: VecDeque::new() }
    }

    pub fn append_batch(&mut self, position: LogPosition, batch: Batch) {
        self.unsynced.push_back((position, batch));
    }

    pub fn confirm_position(&mut self, durable: LogPosition) {
        while let Some((_, batch)) =
            self.unsynced.pop_front_if(|(position, _)| *position <= durable)
        {
            apply_batch(&mut self.synced, batch);
        }
    }

    pub fn has_unsynced_batches(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Fails unless `recovered` is the result of a prefix of the batches that has all synced ones.
    pub fn check_recovery(&self, recovered: &StoredLogs) -> Result<(), String> {
        let (mut logs, mut batches) = (self.synced.clone(), self.unsynced.iter());
        while logs != *recovered {
            let Some((_, batch)) = batches.next() else {
                return Err(format!(
                    "recovered={}, synced={}, appended={}",
                    describe_logs(recovered),
                    describe_logs(&self.synced),
                    describe_logs(&logs),
                ));
            };
            apply_batch(&mut logs, batch.clone());
        }
        Ok(())
    }
}

fn describe_logs(logs: &StoredLogs) -> String {
    let summaries = logs.iter().map(|(shard, StoredLog { hard_state, entries })| {
        let bounds = [entries.first(), entries.last()].map(|e| e.map(|e| (e.term, e.index)));
        (shard, hard_state, bounds)
    });
    format!("{:?}", Vec::from_iter(summaries))
}

pub(super) fn apply_batch(logs: &mut StoredLogs, batch: Batch) {
    for (shard, write) in batch {
        let log = logs.entry(shard).or_default();
        match write {
            LogWrite::Append(entries) => {
                let start_index = entries.first().map_or(u64::MAX, |entry| entry.index);
                log.entries.truncate(log.entries.partition_point(|old| old.index < start_index));
                log.entries.extend(entries);
            }
            LogWrite::SetHardState(hard_state) => log.hard_state = hard_state,
            LogWrite::TruncateBefore(index) => {
                log.entries.drain(..log.entries.partition_point(|entry| entry.index < index));
            }
            LogWrite::ClearEntries => log.entries.clear(),
            LogWrite::Remove => *log = StoredLog::default(),
        }
        if *log == StoredLog::default() {
            logs.remove(&shard);
        }
    }
}
