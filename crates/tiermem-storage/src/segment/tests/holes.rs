//! Holes: their accounting, their record, and how it tells them from damage.

use std::collections::BTreeSet;

use tiermem_proto::fault::{self, Bug};

use super::*;
use crate::disk::{BLOCK_BYTES, DirectDisk, Durability};

const CAPACITY_BYTES: u64 = 1 << 30;
const PAYLOAD_BYTES: usize = 100_001;

/// Writes one closed segment of `count` payloads, of which several share a batch.
async fn write_segment(node: &TestNode, count: u64) -> Vec<Stored> {
    let writes = (0..count).map(|sequence| create_write(sequence, PAYLOAD_BYTES)).collect();
    let stored = node.write(writes, Priority::Foreground).await.unwrap();
    node.store.seal_open_segments().await.unwrap();
    stored
}

async fn free_payloads(store: &SegmentStore, stored: &[Stored], indexes: &[usize]) -> Result<()> {
    let directory = store.read_hole_directory(stored[0].get_segment(), Priority::Repair).await?;
    let offsets = BTreeSet::from_iter(indexes.iter().map(|index| stored[*index].location.offset));
    store.punch_holes(directory.unwrap(), &offsets).await
}

/// Verifies the segment of `stored`, and returns the indexes of its freed payloads.
async fn list_freed(node: &TestNode, stored: &[Stored]) -> Result<Vec<usize>> {
    let (segment, entries) =
        (stored[0].get_segment(), Vec::from_iter(stored.iter().map(Stored::get_entry)));
    assert_eq!(node.store.verify(segment, Priority::Scrub).await?, entries);
    assert_eq!(node.store.read_directory(segment, Priority::Repair).await?, entries);
    let extents = Vec::from_iter(entries.iter().map(|entry| entry.extent));
    let values = node.store.read_unfreed(segment, &extents, Priority::Foreground).await?;
    for (value, stored) in values.iter().zip(stored) {
        assert!(value.as_ref().is_none_or(|data| *data == stored.write.payload.data));
    }
    Ok((0..stored.len()).filter(|index| values[*index].is_none()).collect())
}

async fn measure_allocated_bytes(disk: &dyn Disk) -> u64 {
    let sparse_files = disk.list_sparse_files().await.unwrap();
    sum_segment_lengths(disk).await - sparse_files.iter().map(|(_, bytes)| bytes).sum::<u64>()
}

async fn check_holes(disk: Arc<dyn Disk>) {
    let node = TestNode::start(disk.clone(), 1, CAPACITY_BYTES).await;
    let stored = write_segment(&node, 40).await;
    let initial_bytes = node.store.used_bytes();
    for indexes in [&[0, 4][..], &[5, 39], &[4, 20]] {
        free_payloads(&node.store, &stored, indexes).await.unwrap();
    }
    assert_eq!(list_freed(&node, &stored).await.unwrap(), [0, 4, 5, 20, 39]);
    assert!(matches!(node.read(&stored[4]).await, Err(StorageError::NotFound(_))));
    let (used_bytes, punched_bytes) = (node.store.used_bytes(), node.store.get_punched_bytes());
    assert!((460_000..500_005).contains(&punched_bytes), "punched_bytes={punched_bytes}");
    assert_eq!(used_bytes, initial_bytes + 2 * BLOCK_BYTES - punched_bytes);
    // A file system may allocate a block for the list of extents.
    let allocated_bytes = measure_allocated_bytes(&*disk).await;
    assert!(
        allocated_bytes.abs_diff(used_bytes) <= 4 * BLOCK_BYTES,
        "{allocated_bytes}, {used_bytes}"
    );
    drop(node);

    let node = TestNode::start(disk.clone(), 2, CAPACITY_BYTES).await;
    assert_eq!(node.store.used_bytes(), used_bytes);
    assert_eq!(list_freed(&node, &stored).await.unwrap(), [0, 4, 5, 20, 39]);
    node.delete_all_segments().await;
    node.store.erase_deleted_segments().await.unwrap();
    assert_eq!((node.store.used_bytes(), disk.list_files().await.unwrap()), (0, Vec::new()));
}

#[tokio::test]
async fn holes_free_their_space_and_keep_their_neighbors_on_both_disks() {
    let directory = tempfile::tempdir().unwrap();
    check_holes(Arc::new(DirectDisk::open(directory.path()).unwrap())).await;
    check_holes(Arc::new(MemoryDisk::new(1))).await;
}

/// Cuts the power at random times of three calls. Returns the first error of a later verification.
async fn punch_during_power_losses() -> Result<()> {
    let (freed, mut lost_hole_count) = ([1, 2, 6, 9], 0);
    for seed in 0..200 {
        let disk = Arc::new(MemoryDisk::new(seed));
        let node = TestNode::start(disk.clone(), 1, CAPACITY_BYTES).await;
        let stored = write_segment(&node, 12).await;
        let free_all = async {
            for indexes in [&freed[..1], &freed[1..3], &freed[3..]] {
                free_payloads(&node.store, &stored, indexes).await.unwrap();
            }
        };
        let _ = tokio::time::timeout(Duration::from_millis(seed % 40), free_all).await;
        let disk = Arc::new(disk.copy_durable_state(seed));
        let node = TestNode::start(disk.clone(), 2, CAPACITY_BYTES).await;
        assert!(list_freed(&node, &stored).await?.iter().all(|index| freed.contains(index)));
        assert!(
            node.store.used_bytes().abs_diff(measure_allocated_bytes(&*disk).await) == 0,
            "seed={seed}"
        );
        // A torn first record hides the directory, and compaction then frees the segment.
        let segment = stored[0].get_segment();
        if let Some(directory) = node.store.read_hole_directory(segment, Priority::Repair).await? {
            lost_hole_count += u32::from(directory.has_lost_holes());
            free_payloads(&node.store, &stored, &freed).await?;
            assert_eq!(list_freed(&node, &stored).await?, freed, "seed={seed}");
            assert_eq!(
                node.store.used_bytes(),
                measure_allocated_bytes(&*disk).await,
                "seed={seed}"
            );
        }
    }
    assert!(lost_hole_count > 0, "no power loss has undone a hole");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn power_loss_leaves_no_hole_without_its_record() {
    punch_during_power_losses().await.unwrap();
    if fault::IS_AVAILABLE {
        fault::plant(Some(Bug::UnsyncedHoleRecord));
        assert!(matches!(punch_during_power_losses().await, Err(StorageError::Corrupt(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn zeros_outside_the_record_are_damage() {
    let (disk, node) = start_memory_node(CAPACITY_BYTES).await;
    let stored = write_segment(&node, 12).await;
    free_payloads(&node.store, &stored, &[1]).await.unwrap();
    let (segment, offset) =
        (stored[0].get_segment(), stored[3].location.offset.next_multiple_of(BLOCK_BYTES));
    let range = offset..offset + 4 * BLOCK_BYTES;
    disk.punch_holes(FileName::Segment(segment), vec![range]).await.unwrap();
    assert!(matches!(node.read(&stored[3]).await, Err(StorageError::Corrupt(_))));
    assert!(matches!(
        node.store.verify(segment, Priority::Scrub).await,
        Err(StorageError::Corrupt(_))
    ));
    fault::plant(Some(Bug::ZerosAsHole));
    assert_eq!(node.store.verify(segment, Priority::Scrub).await.is_ok(), fault::IS_AVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn holes_are_recognized_without_the_directory_and_are_damage_without_the_record() {
    let (disk, node) = start_memory_node(CAPACITY_BYTES).await;
    let stored = write_segment(&node, 12).await;
    let directory_end = node.store.used_bytes();
    let flip_bit = |offset| assert!(disk.flip_bit(Location { offset, ..stored[0].location }));
    free_payloads(&node.store, &stored, &[1, 7]).await.unwrap();
    flip_bit(directory_end - BLOCK_BYTES + format::HEADER_BYTES);
    flip_bit(directory_end + format::HEADER_BYTES);
    assert_eq!(list_freed(&node, &stored).await.unwrap(), [1, 7]);
    flip_bit(directory_end + BLOCK_BYTES + format::HEADER_BYTES);
    assert!(matches!(list_freed(&node, &stored).await, Err(StorageError::Corrupt(_))));
}

#[tokio::test(start_paused = true)]
async fn copy_that_fills_the_holes_counts_as_used_until_they_are_punched_again() {
    let (disk, node) = start_memory_node(CAPACITY_BYTES).await;
    let stored = write_segment(&node, 12).await;
    free_payloads(&node.store, &stored, &[1, 7]).await.unwrap();
    let (used_bytes, copy) = (node.store.used_bytes(), Arc::new(MemoryDisk::new(2)));
    let (name, length) = disk.list_files().await.unwrap()[0];
    let content = disk.read(name, 0, length as usize).await.unwrap();
    copy.create_file(name).await.unwrap();
    copy.write(name, 0, vec![content], Durability::Synced).await.unwrap();
    let node = TestNode::start(copy, 2, CAPACITY_BYTES).await;
    assert_eq!(
        (node.store.used_bytes(), list_freed(&node, &stored).await.unwrap()),
        (length, vec![1, 7])
    );
    free_payloads(&node.store, &stored, &[1, 7]).await.unwrap();
    assert_eq!(node.store.used_bytes(), used_bytes);
}

#[tokio::test(start_paused = true)]
async fn recovery_omits_freed_payloads() {
    let (disk, node) = start_memory_node(CAPACITY_BYTES).await;
    let checkpoint = node.store.create_pin_checkpoint();
    let stored = write_segment(&node, 3).await;
    free_payloads(&node.store, &stored, &[1]).await.unwrap();
    let node = TestNode::start(Arc::new(disk.copy_durable_state(1)), 2, CAPACITY_BYTES).await;
    let recovered = node.store.recover_pins(&checkpoint, ReadErrorPolicy::Fail).await.unwrap();
    assert_eq!(recovered[0].1, [stored[0].get_entry(), stored[2].get_entry()]);
}

#[tokio::test(start_paused = true)]
async fn full_device_and_file_system_without_holes_leave_the_payloads() {
    let (disk, node) = start_memory_node(CAPACITY_BYTES).await;
    let stored = write_segment(&node, 3).await;
    disk.set_out_of_space(true);
    assert!(matches!(free_payloads(&node.store, &stored, &[1]).await, Err(StorageError::Full(_))));
    disk.set_out_of_space(false);
    disk.set_supports_holes(false);
    free_payloads(&node.store, &stored, &[1]).await.unwrap();
    assert!(!node.store.supports_holes() && list_freed(&node, &stored).await.unwrap().is_empty());
    assert_eq!(node.store.used_bytes(), measure_allocated_bytes(&*disk).await);
}

/// Deletes a segment, and writes a new one, while a slow call punches the first hole.
async fn write_during_punch() -> Result<Vec<usize>> {
    let (disk, node) = start_memory_node(128 * MIB).await;
    let stored = write_segment(&node, 12).await;
    let (slow_disk, fast_disk) = (disk.clone(), disk.clone());
    fault::set_failpoint_handler(Some(Box::new(move |_, _| {
        slow_disk.set_added_latency(Duration::from_secs(2));
        None
    })));
    let replace_segment = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fast_disk.set_added_latency(Duration::ZERO);
        node.delete_all_segments().await;
        write_segment(&node, 12).await
    };
    let (_, replacement) = tokio::join!(free_payloads(&node.store, &stored, &[1]), replace_segment);
    list_freed(&node, &replacement).await
}

#[tokio::test(start_paused = true)]
async fn late_hole_does_not_reach_the_next_segment() {
    assert_eq!(write_during_punch().await, Ok(Vec::new()));
    fault::plant(Some(Bug::ReusedPunchedFile));
    assert_eq!(write_during_punch().await.is_err(), fault::IS_AVAILABLE);
}
