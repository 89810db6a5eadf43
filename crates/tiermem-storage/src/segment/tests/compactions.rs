//! The space for compactions. The segments exist only in the catalog.

use super::*;

/// Starts a node with a capacity of 1 GiB and three segments of a larger capacity.
async fn start_node(device_free_bytes: u64) -> (TestNode, [SegmentId; 3]) {
    let disk = Arc::new(MemoryDisk::new(0));
    disk.set_capacity_bytes(device_free_bytes);
    let node = TestNode::start(disk, 1, 1024 * MIB).await;
    let mut catalog = node.store.files.catalog.lock();
    let ids = [(); 3].map(|()| catalog.allocate_id());
    ids.iter().for_each(|id| catalog.update_segment(*id, 64 * MIB, false));
    catalog.set_device_free_bytes(device_free_bytes);
    drop(catalog);
    (node, ids)
}

fn create_size(rewritten_mib: u64, payload_count: u64) -> CompactionSize {
    CompactionSize { rewritten_bytes: rewritten_mib * MIB, payload_count }
}

fn get_available_mib(node: &TestNode, priority: Priority) -> u64 {
    node.store.files.catalog.lock().get_available_bytes(priority) / MIB
}

#[tokio::test(start_paused = true)]
async fn commits_leave_the_device_space_for_the_largest_segment() {
    let (node, ids) = start_node(100 * MIB).await;
    for id in ids {
        assert_eq!(get_available_mib(&node, Priority::Foreground), 4);
        assert_eq!(get_available_mib(&node, Priority::Eviction), 68);
        node.store.files.catalog.lock().remove_segment(id);
    }
    assert_eq!(get_available_mib(&node, Priority::Foreground), 36);
}

#[tokio::test(start_paused = true)]
async fn compaction_uses_the_headroom_only_if_it_can_then_finish() {
    for (rewritten_mib, expected_mib) in [(20, 31), (43, 46), (47, 47), (48, 31)] {
        let (node, ids) = start_node(63 * MIB).await;
        assert!(node.store.admit_compaction(ids[0], Some(create_size(rewritten_mib, 0))));
        assert!(!node.store.admit_compaction(ids[1], Some(create_size(rewritten_mib, 0))));
        assert_eq!(get_available_mib(&node, Priority::Eviction), expected_mib);
        assert_eq!(get_available_mib(&node, Priority::Repair), 0);
        node.store.files.catalog.lock().remove_segment(ids[0]);
        assert_eq!(get_available_mib(&node, Priority::Eviction), 31);
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_uses_the_headroom_only_if_its_index_and_log_writes_fit() {
    for (payload_count, max_mib, available_mib) in [(512, 46, 43), (4096, 39, 31), (80_000, 31, 31)]
    {
        let (node, ids) = start_node(63 * MIB).await;
        assert!(node.store.admit_compaction(ids[0], Some(create_size(40, payload_count))));
        assert_eq!(get_available_mib(&node, Priority::Eviction), available_mib);
        assert_eq!(node.store.get_max_compaction_bytes(payload_count), max_mib * MIB);
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_keeps_the_headroom_until_its_payload_count_is_known() {
    let (node, ids) = start_node(90 * MIB).await;
    for (size, expected_mib) in [(None, 58), (Some(create_size(60, 100)), 69), (None, 69)] {
        assert!(node.store.admit_compaction(ids[0], size));
        assert_eq!(get_available_mib(&node, Priority::Eviction), expected_mib);
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_compaction_with_few_remaining_bytes_blocks_no_other() {
    for (remaining_mib, expected) in [(1, true), (40, false)] {
        let (node, ids) = start_node(96 * MIB).await;
        for _ in 0..4 {
            assert!(node.store.admit_compaction(ids[0], Some(create_size(50, 0))));
            node.store.update_compactions(|_| Some(remaining_mib * MIB));
            assert!(!node.store.admit_compaction(ids[1], None));
            tokio::time::advance(Duration::from_secs(15)).await;
        }
        assert_eq!(node.store.admit_compaction(ids[1], None), expected);
        assert!(!node.store.admit_compaction(ids[2], None));
    }
}
