//! The contract of [`LogStore`] for both implementations, and the failures of each.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::StorageError;

const SHARD: ShardId = ShardId::CONTROL;

fn create_entries(indexes: std::ops::Range<u64>, term: u64) -> Vec<Entry> {
    let data = Bytes::from(vec![term as u8; 300]);
    indexes.map(|index| Entry { index, term, data: data.clone(), ..Entry::default() }).collect()
}

fn create_hard_state(term: u64) -> HardState {
    HardState { term, vote: 2, commit: 1, ..HardState::default() }
}

async fn check_contract<L: LogStore>(mut log: L, restart: impl Fn(L) -> L) {
    use LogWrite::{Append, ClearEntries, Remove, SetHardState, TruncateBefore};
    let append = |indexes, term| Append(create_entries(indexes, term));
    let expect = |term, entries: &[Vec<Entry>]| {
        Some(StoredLog { hard_state: create_hard_state(term), entries: entries.concat() })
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
        ("remove", vec![Remove], None),
    ];
    for (case_name, writes, expected) in cases {
        let batch: Vec<_> = writes.into_iter().map(|write| (SHARD, write)).collect();
        log.write(&batch, false).await.unwrap();
        log.write(&[], true).await.unwrap();
        log = restart(log);
        assert_eq!(log.load().unwrap().remove(&SHARD), expected, "case: {case_name}");
    }
}

#[tokio::test(start_paused = true)]
async fn memory_log_meets_contract() {
    let log = MemoryLog::new(1, Duration::from_millis(5));
    check_contract(log, |log| log.copy_durable_state(2)).await;
}

#[tokio::test]
async fn engine_log_meets_contract() {
    let directory = tempfile::tempdir().unwrap();
    let open = || EngineLog::open(directory.path()).unwrap();
    check_contract(open(), |log| {
        drop(log);
        open()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn power_loss_keeps_a_prefix_with_all_synced_batches() {
    let log = MemoryLog::new(1, Duration::from_millis(5));
    let create_batch = |index| [(SHARD, LogWrite::Append(create_entries(index..index + 1, 1)))];
    for index in 1..=3 {
        log.write(&create_batch(index), index == 2).await.unwrap();
    }
    let interrupted = futures::FutureExt::now_or_never(log.write(&create_batch(4), true));
    assert!(interrupted.is_none());
    log.set_full(true);
    assert!(matches!(log.write(&create_batch(5), true).await, Err(StorageError::Full(_))));
    let entry_counts: std::collections::BTreeSet<_> = (0..50)
        .map(|seed| log.copy_durable_state(seed).load().unwrap()[&SHARD].entries.len())
        .collect();
    assert_eq!(entry_counts, [2, 3, 4].into());
}

/// Draws a write that may follow those of `model`. Most groups are rarely written.
fn generate_write(random: &mut SmallRng, model: &MemoryLog, term: u64) -> (ShardId, LogWrite) {
    let shard = ShardId(if random.random_bool(0.8) { 0 } else { random.random_range(1..12) });
    let entries = model.load().unwrap().remove(&shard).unwrap_or_default().entries;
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

#[tokio::test(start_paused = true)]
async fn engine_recovers_a_prefix_after_each_power_loss() {
    for seed in 0..16 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let directory = std::sync::Arc::new(tempfile::tempdir().unwrap());
        let mut log =
            MemoryLog::new(seed, Duration::from_millis(5)).with_engine(directory, 8 << 10);
        for term in 1..=600 {
            let (batch, sync) = ([generate_write(random, &log, term)], random.random_bool(0.7));
            let is_purge = random.random_bool(0.005);
            let operation = if is_purge { log.purge() } else { log.write(&batch, sync) };
            if random.random_bool(if is_purge { 0.7 } else { 0.02 }) {
                futures::FutureExt::now_or_never(operation).transpose().unwrap();
                log = log.copy_durable_state(random.random());
            } else {
                operation.await.unwrap();
            }
            assert_eq!(tiermem_proto::fault::take_violation(), None, "seed={seed}, term={term}");
        }
    }
}

/// Writes three groups to one file of the engine. A purge copies each of them in its own batch.
async fn write_large_groups(sync: bool) -> MemoryLog {
    let directory = std::sync::Arc::new(tempfile::tempdir().unwrap());
    let log = MemoryLog::new(1, Duration::from_millis(5)).with_engine(directory, 512 << 10);
    let entry = Entry { index: 1, term: 1, data: vec![7; 140 << 10].into(), ..Entry::default() };
    for shard in (1..=3).map(ShardId) {
        log.write(&[(shard, LogWrite::Append(vec![entry.clone()]))], sync).await.unwrap();
    }
    log
}

fn check_power_losses(log: &MemoryLog, seed_count: u64) {
    for seed in 0..seed_count {
        drop(log.copy_durable_state(seed));
        assert_eq!(tiermem_proto::fault::take_violation(), None, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn engine_recovers_from_a_power_loss_during_a_large_purge() {
    let log = write_large_groups(true).await;
    // After this purge, the entries have no copy outside the rewrite queue.
    log.purge().await.unwrap();
    assert!(futures::FutureExt::now_or_never(log.purge()).is_none());
    check_power_losses(&log, 400);
}

#[tokio::test(start_paused = true)]
async fn engine_recovers_from_a_power_loss_after_unsynced_appends() {
    check_power_losses(&write_large_groups(false).await, 40);
}

/// Small files and rarely written groups make the engine copy entries and purge truncations.
#[tokio::test]
async fn engine_log_matches_memory_log_across_purges() {
    const FILE_BYTES: u64 = 8 << 10;
    let directory = tempfile::tempdir().unwrap();
    let open = || EngineLog::open_with(directory.path(), FILE_BYTES, Duration::from_millis(1));
    let random = &mut SmallRng::seed_from_u64(3);
    let (mut log, model) = (open().unwrap(), MemoryLog::default());
    for term in 1..=1500 {
        let batch = [generate_write(random, &model, term)];
        log.write(&batch, false).await.unwrap();
        model.write(&batch, true).await.unwrap();
        if term % 50 == 0 {
            drop(log);
            log = open().unwrap();
            assert_eq!(log.load().unwrap(), model.load().unwrap(), "after write {term}");
        }
    }
    let wait = async {
        while log.disk_bytes() > 64 * FILE_BYTES {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("files are purged");
}

#[tokio::test]
async fn damage_gives_corrupt_unless_it_is_a_torn_unsynced_write() {
    let cases = [
        ("first batch", 200, None),
        ("last synced batch", 1600, None),
        ("unsynced batch", 2800, Some(6)),
    ];
    for (case_name, offset, expected_entry_count) in cases {
        let directory = tempfile::tempdir().unwrap();
        let log = EngineLog::open(directory.path()).unwrap();
        for (start, sync) in [(1, true), (4, true), (7, false)] {
            let write = LogWrite::Append(create_entries(start..start + 3, 1));
            log.write(&[(SHARD, write)], sync).await.unwrap();
        }
        drop(log);
        let path = directory.path().join("0000000000000001.raftlog");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        std::fs::write(path, bytes).unwrap();
        let entry_count = match EngineLog::open(directory.path()).and_then(|log| log.load()) {
            Ok(logs) => Some(logs[&SHARD].entries.len()),
            Err(StorageError::Corrupt(_)) => None,
            Err(error) => panic!("case {case_name}: {error:?}"),
        };
        assert_eq!(entry_count, expected_entry_count, "case: {case_name}");
    }
}
