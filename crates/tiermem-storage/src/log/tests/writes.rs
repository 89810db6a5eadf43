//! Group commit, failed writes, and the size of the files.

use futures::FutureExt;
use futures::future::try_join_all;

use super::*;
use crate::log::disk_log::MAX_WRITES_IN_FLIGHT;

#[tokio::test(start_paused = true)]
async fn log_meets_contract_with_and_without_prepared_files() {
    for mut log in [Arc::new(SimulatedLog::new(1, FILE_BYTES)), create_prepared_log().await] {
        for (seed, (case_name, batch, expected)) in (2..).zip(list_contract_cases()) {
            log.sync(log.append(batch)).await.unwrap();
            log = cut_power(&log, seed);
            assert_eq!(log.load().unwrap().remove(&SHARD), expected, "case: {case_name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batches_behind_the_writes_in_flight_share_one_frame() {
    let log = create_prepared_log().await;
    let start = log.get_durable_position();
    let syncs = (1..=20).map(|index| {
        let log = &*log;
        async move { log.sync(append_entry(log, index, b"data")).await }
    });
    try_join_all(syncs).await.unwrap();
    assert_eq!(log.get_durable_position().0 - start.0, MAX_WRITES_IN_FLIGHT as u64 + 1);
    assert_eq!(count_entries(&*cut_power(&log, 2)), 20);
}

#[tokio::test(start_paused = true)]
async fn write_of_a_cancelled_sync_is_completed_by_the_next_one() {
    let log = create_prepared_log().await;
    assert!(log.sync(append_entry(&*log, 1, b"data")).now_or_never().is_none());
    log.sync(append_entry(&*log, 2, b"data")).await.unwrap();
    assert_eq!(count_entries(&*cut_power(&log, 2)), 2);
}

#[tokio::test(start_paused = true)]
async fn sync_is_retried_after_a_full_disk_but_never_after_a_failed_fsync() {
    let log = create_prepared_log().await;
    log.get_disk().set_out_of_space(true);
    let position = append_entry(&*log, 1, b"data");
    for _ in 0..2 {
        assert!(matches!(log.sync(position).await, Err(StorageError::Full(_))));
    }
    log.get_disk().set_out_of_space(false);
    log.sync(position).await.unwrap();
    assert_eq!(count_entries(&*cut_power(&log, 2)), 1);

    log.get_disk().fail_next_sync();
    for index in 2..6 {
        let result = log.sync(append_entry(&*log, index, b"data")).await;
        assert!(matches!(result, Err(StorageError::Fatal(_))), "{result:?}");
    }
    assert_eq!(log.get_durable_position(), position);
}

#[tokio::test(start_paused = true)]
async fn batch_with_a_gap_is_never_written() {
    let log = create_prepared_log().await;
    log.sync(append_entry(&*log, 1, b"data")).await.unwrap();
    let result = log.sync(append_entry(&*log, 3, b"after the gap")).await;
    assert!(matches!(result, Err(StorageError::Fatal(_))), "{result:?}");
    assert_eq!(find_bytes(&read_files(&log).await, b"after the gap"), None);
}

/// Appends entries of 1,000 bytes, of which the last 20 stay live.
async fn write_short_lived_entries(log: &SimulatedLog, indexes: std::ops::Range<u64>, byte: u8) {
    for index in indexes {
        log.append(vec![(SHARD, LogWrite::TruncateBefore(index.saturating_sub(19)))]);
        log.sync(append_entry(log, index, &[byte; 1000])).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn files_are_reused_and_bounded_beside_an_idle_group() {
    let log = create_prepared_log().await;
    let _maintenance = start_maintenance(&log);
    log.append(vec![(ShardId(7), LogWrite::Append(create_entries(1..50, 1)))]);
    write_short_lived_entries(&log, 1..1500, 1).await;
    let creation_count = log.get_disk().count_creations();
    write_short_lived_entries(&log, 1500..4000, 1).await;
    assert!(log.get_disk().count_creations() <= creation_count + 1);
    assert!(log.disk_bytes() <= 40 * FILE_BYTES, "disk_bytes={}", log.disk_bytes());
    assert_eq!(cut_power(&log, 2).load().unwrap()[&ShardId(7)].entries, create_entries(1..50, 1));
}

#[tokio::test(start_paused = true)]
async fn purge_erases_active_obsolete_and_reused_files_also_after_an_interruption() {
    const ERASED: &[u8] = &[0xE5; 64];
    for interruption_ms in 0..80 {
        let mut log = create_prepared_log().await;
        let maintenance = start_maintenance(&log);
        write_short_lived_entries(&log, 1..100, ERASED[0]).await;
        append_entry(&*log, 100, ERASED);
        append_entry(&*log, 101, b"survivor");
        log.append(vec![(SHARD, LogWrite::TruncateBefore(101))]);
        let (scheduler, timeout) = (Scheduler::default(), Duration::from_millis(interruption_ms));
        let _ = tokio::time::timeout(timeout, log.purge(&scheduler)).await;
        let maintenance = if interruption_ms % 2 == 1 && !log.has_unsynced_batches() {
            drop(maintenance);
            log = cut_power(&log, interruption_ms);
            start_maintenance(&log)
        } else {
            maintenance
        };
        log.purge(&scheduler).await.unwrap();
        drop(maintenance);
        let copy = cut_power(&log, interruption_ms);
        assert_eq!(find_bytes(&read_files(&copy).await, ERASED), None, "after {timeout:?}");
        assert_eq!(count_entries(&*copy), 1);
    }
}
