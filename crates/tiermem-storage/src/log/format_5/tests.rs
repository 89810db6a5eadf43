//! The engine against the model, and with damaged files.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::{EngineLog, LogWrite, StoredLogs};
use crate::StorageError;
use crate::log::memory::apply_batch;
use crate::log::tests::{SHARD, create_entries, generate_write, list_contract_cases};

#[tokio::test]
async fn engine_log_meets_contract() {
    let directory = tempfile::tempdir().unwrap();
    let open = || EngineLog::open(directory.path()).unwrap();
    for (case_name, batch, expected) in list_contract_cases() {
        open().write(&batch, true).await.unwrap();
        assert_eq!(open().load().unwrap().remove(&SHARD), expected, "case: {case_name}");
    }
}

/// Small files and rarely written groups make the engine copy entries and purge truncations.
#[tokio::test]
async fn engine_log_matches_memory_log_across_purges() {
    const FILE_BYTES: u64 = 8 << 10;
    let directory = tempfile::tempdir().unwrap();
    let open = || EngineLog::open_with(directory.path(), FILE_BYTES, Duration::from_millis(1));
    let random = &mut SmallRng::seed_from_u64(3);
    let (mut log, mut model) = (open().unwrap(), StoredLogs::new());
    for term in 1..=1500 {
        let batch = [generate_write(random, &model, term)];
        log.write(&batch, false).await.unwrap();
        apply_batch(&mut model, batch.into());
        if term % 50 == 0 {
            drop(log);
            log = open().unwrap();
            assert_eq!(log.load().unwrap(), model, "after write {term}");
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
