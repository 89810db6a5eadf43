//! The reuse and the disposal of the files of deleted segments.

use tokio::time::{Instant, sleep};

use super::*;
use crate::scheduler::{Budget, DELETION_STEP_BYTES, LatencyClass};

/// Reports foreground load until the node stops, and with `has_uploads` also uploads.
fn start_load(node: &TestNode, has_uploads: bool) {
    let scheduler = node.store.scheduler().clone();
    node.tasks.spawn(async move {
        loop {
            scheduler.record_latency(LatencyClass::Request, Duration::from_millis(1));
            if has_uploads {
                scheduler.acquire_budget(Budget::Upload, CHUNK_BYTES).await;
            }
            sleep(Duration::from_millis(10)).await;
        }
    });
}

/// Writes and deletes one segment of `size_mib`.
async fn create_spare(node: &TestNode, size_mib: usize) {
    node.write(vec![create_write(0, 1 << 20); size_mib], Priority::Foreground).await.unwrap();
    node.delete_all_segments().await;
}

#[tokio::test(start_paused = true)]
async fn recycled_file_never_shows_its_stale_content() {
    let (disk, node) = start_memory_node(16 * MIB).await;
    while node.store.used_bytes() < node.store.segment_bytes() {
        node.write_one(1, 1000).await.unwrap();
    }
    node.delete_all_segments().await;
    let spare_bytes = node.store.spare_bytes();
    assert!(spare_bytes > 0 && node.store.used_bytes() == 0);
    // The stale batches have the same content and offsets as the new one.
    let stored = node.write_one(1, 1000).await.unwrap();
    assert_eq!((node.store.spare_bytes(), sum_segment_lengths(&*disk).await), (0, spare_bytes));
    drop(node);

    let node = TestNode::start(Arc::new(disk.copy_durable_state(1)), 2, 16 * MIB).await;
    assert_eq!(node.check_segments().await, [(stored.get_segment(), stored.get_entry())]);
}

#[tokio::test(start_paused = true)]
async fn background_writes_leave_half_of_the_spare_files() {
    let (_, node) = start_memory_node(16 * MIB).await;
    for sequence in 0..8 {
        node.write_one(sequence, 300_000).await.unwrap();
    }
    node.delete_all_segments().await;
    let spare_bytes = node.store.spare_bytes();
    for sequence in 0..8 {
        node.write(vec![create_write(sequence, 300_000)], Priority::Compaction).await.unwrap();
    }
    assert_eq!(node.store.spare_bytes(), spare_bytes / 2);
}

#[tokio::test(start_paused = true)]
async fn file_of_a_short_segment_is_retained_only_while_small_batches_need_it() {
    for (pause_s, is_retained) in [(0, true), (31, false)] {
        let (_, node) = start_memory_node(4096 * MIB).await;
        node.write_one(0, 1000).await.unwrap();
        sleep(Duration::from_secs(pause_s)).await;
        create_spare(&node, 4).await;
        assert_eq!(node.store.spare_bytes() > 4 * MIB, is_retained, "pause_s={pause_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn spare_files_are_bounded_and_expire() {
    let (disk, node) = start_memory_node(16 * MIB).await;
    for sequence in 0..20 {
        node.write_one(sequence, 300_000).await.unwrap();
    }
    node.delete_all_segments().await;
    assert_eq!(disk.list_files().await.unwrap().len(), 8);
    tokio::time::sleep(Duration::from_secs(32)).await;
    assert_eq!((disk.list_files().await.unwrap().len(), node.store.spare_bytes()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn large_file_shrinks_in_paced_steps_and_counts_as_used() {
    let (disk, node) = start_memory_node(4096 * MIB).await;
    for sequence in 0..20 {
        node.write_one(sequence, 1 << 20).await.unwrap();
    }
    let sum_lengths = async || disk.list_files().await.unwrap().iter().map(|file| file.1).sum();
    node.delete_all_segments().await;
    tokio::time::sleep(Duration::from_millis(10)).await;
    let remaining_bytes: u64 = sum_lengths().await;
    assert!((2 * MIB..19 * MIB).contains(&remaining_bytes), "remaining_bytes={remaining_bytes}");
    // The bytes of a step count as used until its truncation is durable.
    let unsynced_bytes = node.store.used_bytes() - remaining_bytes;
    assert!([0, DELETION_STEP_BYTES].contains(&unsynced_bytes), "unsynced_bytes={unsynced_bytes}");

    let crashed_disk = Arc::new(disk.copy_durable_state(1));
    let restarted = TestNode::start(crashed_disk.clone(), 2, 4096 * MIB).await;
    assert_eq!(
        (restarted.store.used_bytes(), crashed_disk.list_files().await.unwrap().len()),
        (0, 0)
    );

    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!((sum_lengths().await, node.store.used_bytes()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn erase_deleted_segments_waits_for_files_that_shrink_in_steps() {
    let (disk, node) = start_memory_node(4096 * MIB).await;
    for sequence in 0..20 {
        node.write_one(sequence, 1 << 20).await.unwrap();
    }
    node.delete_all_segments().await;
    node.store.erase_deleted_segments().await.unwrap();
    assert_eq!(disk.list_files().await.unwrap(), []);
    assert_eq!(disk.copy_durable_state(1).list_files().await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn erase_deleted_segments_waits_for_a_segment_that_is_becoming_a_spare() {
    let (disk, node) = start_memory_node(4096 * MIB).await;
    node.write(vec![create_write(0, 1 << 20); 4], Priority::Foreground).await.unwrap();
    disk.set_added_latency(Duration::from_secs(1));
    let erase_after_rename = async {
        let is_spare = |(name, _): &(FileName, u64)| matches!(name, FileName::Spare(_));
        while !disk.list_files().await.unwrap().iter().any(is_spare) {
            assert!(!node.store.list_segments().is_empty(), "the segment did not become a spare");
            sleep(Duration::from_millis(100)).await;
        }
        disk.set_added_latency(Duration::ZERO);
        node.store.erase_deleted_segments().await.unwrap();
        assert_eq!(disk.list_files().await.unwrap(), []);
    };
    tokio::join!(node.delete_all_segments(), erase_after_rename);
}

#[tokio::test(start_paused = true)]
async fn unused_end_of_a_reused_file_is_freed_in_steps_that_survive_a_crash() {
    let (disk, node) = start_memory_node(512 * MIB).await;
    create_spare(&node, 6).await;
    let stored = node.write_one(1, 1000).await.unwrap();
    let expected = [(stored.get_segment(), stored.get_entry())];
    let observe_steps = async {
        let mut length = sum_segment_lengths(&*disk).await;
        assert!(length > 6 * MIB, "length={length}");
        while node.store.list_segments()[0].is_open {
            sleep(Duration::from_millis(1)).await;
            let old_length = std::mem::replace(&mut length, sum_segment_lengths(&*disk).await);
            assert!(old_length - length <= DELETION_STEP_BYTES, "{old_length} to {length}");
            if length < old_length && length < 4 * MIB {
                return Arc::new(disk.copy_durable_state(1));
            }
        }
        panic!("the segment was closed at length={length}");
    };
    let (crashed_disk, result) = futures::join!(observe_steps, node.store.seal_open_segments());
    result.unwrap();
    assert_eq!(sum_segment_lengths(&*disk).await, node.store.used_bytes());
    assert_eq!(node.check_segments().await, expected);
    assert_eq!(TestNode::start(crashed_disk, 2, 512 * MIB).await.check_segments().await, expected);
}

#[tokio::test(start_paused = true)]
async fn commits_reuse_the_files_whose_disposal_uploads_have_deferred() {
    let (disk, node) = start_memory_node(4096 * MIB).await;
    start_load(&node, true);
    create_spare(&node, 4).await;
    sleep(Duration::from_secs(50)).await;
    let deferred_bytes = node.store.used_bytes();
    assert!(deferred_bytes > 4 * MIB, "deferred_bytes={deferred_bytes}");
    let stored = node.write_one(1, 1000).await.unwrap();
    assert_eq!(sum_segment_lengths(&*disk).await, deferred_bytes);
    node.store.seal_open_segments().await.unwrap();
    assert_eq!(
        disk.list_files().await.unwrap(),
        [(FileName::Segment(stored.get_segment()), node.store.used_bytes())]
    );
}

#[tokio::test(start_paused = true)]
async fn deferral_ends_with_its_timeout_or_an_erasure() {
    for (has_uploads, has_erasure, expected_s) in
        [(false, false, 0), (true, false, 60), (true, true, 0)]
    {
        let (disk, node) = start_memory_node(4096 * MIB).await;
        start_load(&node, has_uploads);
        create_spare(&node, 4).await;
        let start_time = Instant::now();
        if has_erasure {
            node.store.erase_deleted_segments().await.unwrap();
            assert_eq!(disk.copy_durable_state(1).list_files().await.unwrap(), []);
        }
        while node.store.used_bytes() > 0 {
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(start_time.elapsed().as_secs(), expected_s, "{has_uploads}, {has_erasure}");
        assert_eq!(disk.list_files().await.unwrap(), []);
    }
}
