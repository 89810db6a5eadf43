//! Behavior without faults, and full tiers.

use futures::future::try_join_all;

use super::*;
use crate::disk::DirectDisk;

async fn check_round_trip(disk: Arc<dyn Disk>) {
    let node = TestNode::start(disk.clone(), 1, 64 * MIB).await;
    let mut random = SmallRng::seed_from_u64(1);
    let mut calls: Vec<_> = (0..60).map(|_| create_random_writes(&mut random, 200_000)).collect();
    calls.extend([1, 2].map(|sequence| vec![create_write(sequence, MAX_PAYLOAD_BYTES)]));
    calls.push(Vec::new());
    let priorities = [Priority::Foreground, Priority::Repair].into_iter().cycle();
    let calls = calls.into_iter().zip(priorities);
    let calls = calls.map(|(writes, priority)| node.write(writes, priority));
    let mut stored = try_join_all(calls).await.unwrap().concat();
    stored.sort_by_key(|stored| stored.location);
    for stored in &stored {
        assert_eq!(node.read(stored).await.unwrap(), stored.write.payload.data);
    }
    node.store.seal_open_segments().await.unwrap();
    assert_eq!(node.store.used_bytes(), sum_segment_lengths(&*disk).await);
    drop(node);

    let node = TestNode::start(disk.clone(), 2, 64 * MIB).await;
    let expected: Vec<_> = stored.iter().map(|s| (s.get_segment(), s.get_entry())).collect();
    assert_eq!(node.check_segments().await, expected);
    for stored in stored.chunk_by(|a, b| a.get_segment() == b.get_segment()) {
        let requested = || stored.iter().rev().step_by(2).chain(&stored[..1]);
        let extents: Vec<_> = requested().map(|stored| stored.get_entry().extent).collect();
        let actual = node.store.read(stored[0].get_segment(), &extents, Priority::Foreground).await;
        assert!(actual.unwrap().iter().eq(requested().map(|stored| &stored.write.payload.data)));
    }
    assert_eq!(node.write_one(3, 10).await.unwrap().get_segment().boot, BootId([2; 16]));

    node.delete_all_segments().await;
    assert_eq!((node.store.used_bytes(), sum_segment_lengths(&*disk).await), (0, 0));
    assert!(matches!(node.read(&stored[0]).await, Err(StorageError::NotFound(_))));
    node.store.delete(stored[0].get_segment()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn payloads_round_trip_on_memory_disk() {
    check_round_trip(Arc::new(MemoryDisk::new(1))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn payloads_round_trip_on_direct_disk() {
    let directory = tempfile::tempdir().unwrap();
    check_round_trip(Arc::new(DirectDisk::open(&directory.path().join("a/b")).unwrap())).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_calls_share_a_batch() {
    let (_, node) = start_memory_node(64 * MIB).await;
    try_join_all((0..200).map(|sequence| node.write_one(sequence, 100))).await.unwrap();
    // One batch for each call would take 800 KiB.
    assert!(node.store.used_bytes() < 100 << 10, "used_bytes={}", node.store.used_bytes());
}

#[tokio::test(start_paused = true)]
async fn small_write_passes_large_write() {
    for priority in [Priority::Foreground, Priority::Eviction] {
        let (_, node) = start_memory_node(1024 * MIB).await;
        let writes = (0..32).map(|sequence| create_write(sequence, MAX_PAYLOAD_BYTES)).collect();
        tokio::select! {
            biased;
            _ = node.write(writes, priority) => panic!("the large {priority:?} write came first"),
            result = node.write_one(99, 10) => drop(result.unwrap()),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn idle_segment_is_closed_and_hold_resets_idle_time() {
    let (_, node) = start_memory_node(64 * MIB).await;
    let segment = node.write_one(1, 10).await.unwrap().get_segment();
    assert!(matches!(node.store.delete(segment).await, Err(StorageError::Unavailable(_))));
    tokio::time::sleep(Duration::from_secs(10)).await;
    let summary = node.store.list_segments()[0];
    assert_eq!((summary.is_open, summary.idle_time), (false, Duration::from_secs(10)));
    node.store.hold(&[segment]);
    assert_eq!(node.store.list_segments()[0].idle_time, Duration::ZERO);
    assert!(node.write_one(2, 10).await.unwrap().get_segment() > segment);
}

#[tokio::test(start_paused = true)]
async fn invalid_input_is_refused() {
    let (_, node) = start_memory_node(64 * MIB).await;
    let mut mismatched = create_write(1, 10);
    mismatched.payload.checksum ^= 1;
    for invalid in [mismatched, create_write(1, 0), create_write(1, MAX_PAYLOAD_BYTES + 1)] {
        let result = node.write(vec![create_write(2, 10), invalid], Priority::Foreground).await;
        assert!(matches!(result, Err(StorageError::Corrupt(_))));
    }
    assert_eq!(node.store.list_segments(), []);

    let segment = node.write_one(1, 10).await.unwrap().get_segment();
    for (offset, size) in [(u64::MAX, 1), (0, u32::MAX), (4096, 10), (0, 10)] {
        let extents = [Extent { offset, size, checksum: 0 }];
        let result = node.store.read(segment, &extents, Priority::Foreground).await;
        assert!(matches!(result, Err(StorageError::Corrupt(_))), "offset={offset}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn full_tier_keeps_a_reserve_and_recovers() {
    let capacity_bytes = 8 * MIB;
    let (disk, node) = start_memory_node(capacity_bytes).await;
    let initial_available_bytes = node.store.available_bytes();
    for priority in
        [Priority::Promotion, Priority::Foreground, Priority::Repair, Priority::Eviction]
    {
        let write = |sequence| node.write(vec![create_write(sequence, 30_000)], priority);
        let results = futures::future::join_all((0..400).map(write)).await;
        assert!(results[0].is_ok(), "no space was left for {priority:?}");
        let Err(StorageError::Full(message)) = &results[399] else { panic!("expected Full") };
        for expected in ["NVMe tier of node 7", "required_bytes=", "free_bytes="] {
            assert!(message.contains(expected), "{message}");
        }
        while write(0).await.is_ok() {}
        node.store.seal_open_segments().await.unwrap();
        assert!(sum_segment_lengths(&*disk).await <= capacity_bytes);
    }
    assert_eq!(node.store.available_bytes(), 0);
    node.delete_all_segments().await;
    assert_eq!(node.store.available_bytes(), initial_available_bytes);
    node.write_one(1, 30_000).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn foreground_writes_leave_device_headroom() {
    let disk = Arc::new(MemoryDisk::new(1));
    disk.set_capacity_bytes(70 * MIB);
    let node = TestNode::start(disk.clone(), 1, 1024 * MIB).await;
    while node.write_one(1, 500_000).await.is_ok() {}
    assert!((64 * MIB..65 * MIB).contains(&disk.get_free_bytes().await.unwrap()));
    node.write(vec![create_write(1, 500_000)], Priority::Eviction).await.unwrap();
    node.delete_all_segments().await;
    node.write_one(1, 500_000).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cancelled_writes_leave_valid_segments_and_no_reservation() {
    let (_, node) = start_memory_node(64 * MIB).await;
    let initial_available_bytes = node.store.available_bytes();
    let mut random = SmallRng::seed_from_u64(1);
    let mut stored = Vec::new();
    let mut cancelled_count = 0;
    for index in 0..150 {
        let priority = [Priority::Foreground, Priority::Repair][index % 2];
        let write = node.write(create_random_writes(&mut random, 200_000), priority);
        match tokio::time::timeout(Duration::from_millis(random.random_range(0..12)), write).await {
            Ok(result) => stored.extend(result.unwrap()),
            Err(_) => cancelled_count += 1,
        }
    }
    assert!(cancelled_count > 0 && !stored.is_empty());
    node.store.seal_open_segments().await.unwrap();
    let entries = node.check_segments().await;
    assert!(
        stored.iter().all(|stored| entries.contains(&(stored.get_segment(), stored.get_entry())))
    );
    node.delete_all_segments().await;
    assert_eq!(node.store.available_bytes(), initial_available_bytes);
}

#[tokio::test(start_paused = true)]
async fn slowly_growing_segment_is_closed() {
    let (_, node) = start_memory_node(4096 * MIB).await;
    for sequence in 0..200 {
        node.write_one(sequence, 10).await.unwrap();
        tokio::time::sleep(Duration::from_secs(4)).await;
    }
    let is_open: Vec<_> =
        node.store.list_segments().iter().map(|segment| segment.is_open).collect();
    assert_eq!(is_open, [false, true]);
}
