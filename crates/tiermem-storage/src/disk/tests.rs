use std::collections::BTreeSet;

use futures::FutureExt;
use tiermem_proto::{BootId, FileId, Location};

use super::*;
use crate::StorageError;

fn create_id(sequence: u64) -> SegmentId {
    SegmentId { node: NodeId(3), boot: BootId([0xab; 16]), sequence }
}

fn create_name(sequence: u64) -> FileName {
    FileName::Segment(create_id(sequence))
}

#[test]
fn only_canonical_names_parse() {
    for name in [create_name(0), create_name(u64::MAX), FileName::Spare(create_id(1))] {
        assert_eq!(FileName::parse(&name.to_string()), Some(name));
        assert_eq!(FileName::parse(&format!("{name}.backup")), None);
    }
    assert_eq!(FileName::parse("3-ab-1.segment"), None);
}

async fn check_file_operations(disk: &dyn Disk) {
    let (name, spare) = (create_name(1), FileName::Spare(create_id(1)));
    let data: Bytes = (0..10_000).map(|index| (index % 251) as u8).collect();
    disk.create_file(name).await.unwrap();
    let buffers = vec![data.slice(..77), data.slice(77..)];
    disk.write(name, 0, buffers, Durability::Synced).await.unwrap();
    let padded = [&data[..], &[0; 2288]].concat();
    for (offset, length) in
        [(0, 10_000), (4095, 2), (5000, 0), (9000, 9000), (12_288, 1), (20_001, 5)]
    {
        let expected = &padded[offset.min(padded.len())..(offset + length).min(padded.len())];
        assert_eq!(disk.read(name, offset as u64, length).await.unwrap(), expected);
    }
    disk.truncate(name, BLOCK_BYTES).await.unwrap();
    disk.rename_file(name, spare).await.unwrap();
    disk.sync_directory().await.unwrap();
    assert_eq!(disk.list_files().await.unwrap(), [(spare, BLOCK_BYTES)]);
    assert_eq!(disk.read(spare, 0, 10_000).await.unwrap(), data[..4096]);
    disk.delete_file(spare).await.unwrap();
    for name in [name, spare] {
        assert!(matches!(disk.read(name, 0, 1).await, Err(StorageError::NotFound(_))));
        assert!(matches!(disk.delete_file(name).await, Err(StorageError::NotFound(_))));
    }
    assert!(disk.get_free_bytes().await.unwrap() > 0);
}

#[tokio::test]
async fn both_disks_have_the_same_semantics() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("notes.txt"), "not a segment").unwrap();
    check_file_operations(&DirectDisk::open(directory.path()).unwrap()).await;
    check_file_operations(&MemoryDisk::new(1)).await;
}

/// Issues more requests at once than an AIO queue holds, and abandons some of them.
async fn check_concurrent_overwrites(disk: &dyn Disk) {
    const BLOCK_COUNT: u64 = 600;
    let name = create_name(1);
    let create_data = |index: u64| Bytes::from(index.to_le_bytes().repeat(100));
    disk.create_file(name).await.unwrap();
    let old_content = vec![0xff; (BLOCK_COUNT * BLOCK_BYTES) as usize];
    disk.write(name, 0, vec![old_content.into()], Durability::Synced).await.unwrap();
    // The last block is beyond the end of the file.
    let overwrites = (0..=BLOCK_COUNT).map(|index| {
        drop(disk.read(name, index * BLOCK_BYTES, 4096).now_or_never());
        disk.overwrite(name, index * BLOCK_BYTES, vec![create_data(index)])
    });
    futures::future::try_join_all(overwrites).await.unwrap();
    for index in 0..=BLOCK_COUNT {
        let expected = [&create_data(index)[8..], &[0; 8]].concat();
        assert_eq!(disk.read(name, index * BLOCK_BYTES + 8, 800).await.unwrap(), expected);
    }
}

#[test]
fn overwrites_work_with_and_without_aio() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for has_aio in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        // A disk that is opened outside a runtime has no AIO queue.
        let runtime_guard = has_aio.then(|| runtime.enter());
        let disk = DirectDisk::open(directory.path()).unwrap();
        drop(runtime_guard);
        runtime.block_on(check_file_operations(&disk));
        runtime.block_on(check_concurrent_overwrites(&disk));
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn open_descriptors_are_bounded() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap();
    let count_descriptors = || {
        let entries = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let targets = entries.filter_map(|entry| std::fs::read_link(entry.path()).ok());
        targets.filter(|target| target.parent() == Some(&path)).count()
    };
    let disk = DirectDisk::open(&path).unwrap();
    for name in (0..300).map(create_name) {
        disk.create_file(name).await.unwrap();
        disk.read(name, 0, 1).await.unwrap();
    }
    assert_eq!(count_descriptors(), 128);
    for name in (0..300).map(create_name) {
        disk.delete_file(name).await.unwrap();
    }
    assert_eq!(count_descriptors(), 0);
}

#[tokio::test(start_paused = true)]
async fn power_loss_keeps_synced_bytes_and_varies_the_rest() {
    let disk = MemoryDisk::new(1);
    let (name, block) = (create_name(1), Bytes::from(vec![1; 4096]));
    disk.create_file(name).await.unwrap();
    disk.sync_directory().await.unwrap();
    disk.write(name, 0, vec![block.clone()], Durability::Synced).await.unwrap();
    disk.write(name, 4096, vec![block.clone()], Durability::Deferred).await.unwrap();
    disk.create_file(create_name(2)).await.unwrap();
    let file = FileId::Segment(create_id(1));
    let durable = [0, 4096].map(|offset| disk.read_durable(Location { file, offset }, 4096));
    assert_eq!(durable, [Some(block.clone()), None]);

    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let copy = disk.copy_durable_state(seed);
        assert_eq!(copy.read(name, 0, 4096).await.unwrap(), block);
        let tail = copy.read(name, 4096, 4096).await.unwrap();
        outcomes.insert((copy.list_files().await.unwrap().len(), tail.is_empty(), tail == block));
        assert!(copy.flip_bit(Location { file, offset: 0 }));
    }
    // The second file is kept or lost, and the tail is kept, lost or torn.
    assert_eq!(outcomes.len(), 6);
    assert_eq!(disk.read(name, 0, 4096).await.unwrap(), block);
}
