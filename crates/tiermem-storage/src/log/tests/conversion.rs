//! Power losses and a full disk while a log is created or converted.

use rand::SeedableRng;

use super::*;
use crate::log::simulated::MemoryFormat5Log;

const OPTIONS: LogOptions = LogOptions { file_bytes: FILE_BYTES, nonce: 1 };

fn create_logs() -> StoredLogs {
    let log = StoredLog { hard_state: create_hard_state(1), entries: create_entries(1..200, 1) };
    [(SHARD, log.clone()), (ShardId(7), log)].into()
}

#[tokio::test(start_paused = true)]
async fn first_start_survives_repeated_power_losses() {
    for (initial_logs, max_duration_ms) in [(None, 12), (Some(create_logs()), 120)] {
        let (expected, mut interruption_count) = (initial_logs.clone().unwrap_or_default(), 0);
        for seed in 0..100 {
            let random = &mut SmallRng::seed_from_u64(seed);
            let format_5_log = MemoryFormat5Log(initial_logs.clone().into());
            let mut disk = Arc::new(MemoryDisk::new(seed));
            for nonce in 0..4 {
                let duration = Duration::from_millis(random.random_range(0..max_duration_ms));
                let start =
                    DiskLog::open(disk.clone(), &format_5_log, LogOptions { nonce, ..OPTIONS });
                match tokio::time::timeout(duration, start).await {
                    Ok(log) => assert_eq!(log.unwrap().load().unwrap(), expected, "seed={seed}"),
                    Err(_) => interruption_count += 1,
                }
                disk = Arc::new(disk.copy_durable_state(random.random()));
            }
            let log = DiskLog::open(disk, &format_5_log, OPTIONS).await.unwrap();
            assert_eq!(log.load().unwrap(), expected, "seed={seed}");
            assert!(format_5_log.0.lock().is_none(), "seed={seed}");
        }
        assert!((50..400).contains(&interruption_count), "interruption_count={interruption_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn conversion_without_space_fails_and_keeps_the_old_log() {
    let (disk, format_5_log) =
        (Arc::new(MemoryDisk::new(1)), MemoryFormat5Log(Some(create_logs()).into()));
    disk.set_capacity_bytes(FILE_BYTES);
    let error = DiskLog::open(disk.clone(), &format_5_log, OPTIONS).await.err().unwrap();
    assert!(matches!(&error, StorageError::Full(cause) if cause.contains("convert")), "{error:?}");
    disk.set_capacity_bytes(1 << 30);
    let log = DiskLog::open(disk, &format_5_log, OPTIONS).await.unwrap();
    assert_eq!(log.load().unwrap(), create_logs());
}

/// A crash has interrupted the deletion of the old files.
#[tokio::test(start_paused = true)]
async fn remaining_files_of_format_5_are_deleted_and_never_read() {
    let disk = Arc::new(MemoryDisk::new(1));
    for logs in [create_logs(), StoredLogs::new()] {
        let format_5_log = MemoryFormat5Log(Some(logs).into());
        let log = DiskLog::open(disk.clone(), &format_5_log, OPTIONS).await.unwrap();
        assert_eq!(log.load().unwrap(), create_logs());
        assert!(format_5_log.0.lock().is_none());
    }
}
