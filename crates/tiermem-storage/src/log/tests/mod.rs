//! Tests of [`DiskLog`] on a simulated disk. Those with real files are in `tests/` of the crate.

mod conversion;
mod damage;
mod power_losses;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use tiermem_proto::fault::take_violation;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::*;
use crate::StorageError;
use crate::disk::{Disk, Durability, FileName, MemoryDisk};

const FILE_BYTES: u64 = 16 << 10;
pub(super) const SHARD: ShardId = ShardId::CONTROL;

pub(super) fn create_entries(indexes: std::ops::Range<u64>, term: u64) -> Vec<Entry> {
    let data = Bytes::from(vec![term as u8; 300]);
    indexes.map(|index| Entry { index, term, data: data.clone(), ..Entry::default() }).collect()
}

fn create_hard_state(term: u64) -> HardState {
    HardState { term, vote: 2, commit: 1, ..HardState::default() }
}

/// Batches in order, each with the log of `SHARD` after it.
pub(super) fn list_contract_cases() -> [(&'static str, Batch, Option<StoredLog>); 9] {
    use LogWrite::{Append, ClearEntries, Remove, SetHardState, TruncateBefore};
    let append = |indexes, term| Append(create_entries(indexes, term));
    let expect = |term, entries: &[Vec<Entry>]| {
        Some(StoredLog { hard_state: create_hard_state(term), entries: entries.concat() })
    };
    let configuration_entry = Entry {
        entry_type: raft::eraftpb::EntryType::EntryConfChangeV2,
        context: "context".into(),
        ..create_entries(4..5, 3).remove(0)
    };
    let cases = [
        (
            "append",
            vec![append(1..6, 1), SetHardState(create_hard_state(1))],
            expect(1, &[create_entries(1..6, 1)]),
        ),
        (
            "replace suffix",
            vec![append(3..5, 2), Append(Vec::new())],
            expect(1, &[create_entries(1..3, 1), create_entries(3..5, 2)]),
        ),
        (
            "truncate",
            vec![TruncateBefore(4), TruncateBefore(2)],
            expect(1, &[create_entries(4..5, 2)]),
        ),
        ("truncate all", vec![TruncateBefore(9)], expect(1, &[])),
        ("append after truncation", vec![append(5..7, 2)], expect(1, &[create_entries(5..7, 2)])),
        (
            "clear and skip",
            vec![SetHardState(create_hard_state(3)), ClearEntries, append(50..52, 3)],
            expect(3, &[create_entries(50..52, 3)]),
        ),
        (
            "clear and rewind",
            vec![TruncateBefore(51), ClearEntries, append(10..11, 3)],
            expect(3, &[create_entries(10..11, 3)]),
        ),
        (
            "type and context",
            vec![Append(vec![configuration_entry.clone()])],
            expect(3, &[vec![configuration_entry]]),
        ),
        ("remove", vec![Remove], None),
    ];
    cases.map(|(case_name, writes, expected)| {
        (case_name, writes.into_iter().map(|write| (SHARD, write)).collect(), expected)
    })
}

/// Draws a write that may follow those of `model`. Most groups are rarely written.
pub(super) fn generate_write(
    random: &mut SmallRng,
    model: &StoredLogs,
    term: u64,
) -> (ShardId, LogWrite) {
    let shard = ShardId(if random.random_bool(0.8) { 0 } else { random.random_range(1..12) });
    let entries = model.get(&shard).map_or(&[][..], |log| &log.entries);
    let first = entries.first().map_or(random.random_range(1..20), |entry| entry.index);
    let end = first + entries.len() as u64;
    let index = random.random_range(first..=end);
    let write = match random.random_range(0..20) {
        0 => LogWrite::Remove,
        1 => LogWrite::ClearEntries,
        2..5 => LogWrite::SetHardState(create_hard_state(term)),
        5..9 => LogWrite::TruncateBefore(index),
        9..12 => LogWrite::Append(create_entries(index..index + 1, term)),
        _ => LogWrite::Append(create_entries(end..end + 5, term)),
    };
    (shard, write)
}

fn append_entry(log: &dyn LogStore, index: u64, data: &[u8]) -> LogPosition {
    let entry = Entry { index, term: 1, data: Bytes::copy_from_slice(data), ..Entry::default() };
    log.append(vec![(SHARD, LogWrite::Append(vec![entry]))])
}

fn count_entries(log: &dyn LogStore) -> usize {
    log.load().unwrap().get(&SHARD).map_or(0, |log| log.entries.len())
}

fn start_maintenance(log: &Arc<SimulatedLog>) -> AbortOnDropHandle<Result<()>> {
    let log = log.clone();
    AbortOnDropHandle::new(tokio::spawn(
        async move { log.run_maintenance(&Scheduler::default()).await },
    ))
}

/// Returns a log with prepared files, whose maintenance has stopped.
async fn create_prepared_log() -> Arc<SimulatedLog> {
    let log = Arc::new(SimulatedLog::new(1, FILE_BYTES));
    let _maintenance = start_maintenance(&log);
    sleep(Duration::from_secs(2)).await;
    log
}

/// Recovers a copy of `log` after a power loss, and checks it against the model.
fn cut_power(log: &SimulatedLog, seed: u64) -> Arc<SimulatedLog> {
    let copy = Arc::new(log.copy_durable_state(seed));
    assert_eq!(take_violation(), None, "seed={seed}");
    copy
}

type Files = BTreeMap<FileName, Vec<u8>>;

async fn read_files(log: &SimulatedLog) -> Files {
    let (disk, mut files) = (log.get_disk(), Files::new());
    for (name, length) in disk.list_files().await.unwrap() {
        files.insert(name, disk.read(name, 0, length as usize).await.unwrap().into());
    }
    files
}

/// Returns the first file with `pattern`, and its offset there.
fn find_bytes(files: &Files, pattern: &[u8]) -> Option<(FileName, usize)> {
    files.iter().find_map(|(name, content)| {
        Some((*name, content.windows(pattern.len()).position(|window| window == pattern)?))
    })
}

async fn recover_files(files: Files) -> Result<SimulatedLog> {
    let disk = MemoryDisk::new(1);
    for (name, content) in files {
        disk.create_file(name).await.unwrap();
        disk.write(name, 0, vec![content.into()], Durability::Deferred).await.unwrap();
    }
    SimulatedLog::open(disk, None, LogOptions { file_bytes: FILE_BYTES, nonce: 2 })
}
