//! Power loss, damaged bytes, ENOSPC and failed syncs.

use std::collections::BTreeSet;

use tiermem_proto::FileId;

use super::*;
use crate::disk::{BLOCK_BYTES, Durability};

/// What the clients of a node know.
#[derive(Default)]
struct History {
    acknowledged: Vec<Stored>,
    released: BTreeSet<SegmentId>,
}

/// Starts writers of all kinds, and a collector that deletes some closed segments.
fn spawn_workload(
    node: &TestNode,
    disk: &Arc<MemoryDisk>,
    history: &Arc<Mutex<History>>,
    seed: u64,
) {
    for index in 0..5 {
        let (store, disk, history) = (node.store.clone(), disk.clone(), history.clone());
        let priority = if index == 0 { Priority::Repair } else { Priority::Foreground };
        let mut random = SmallRng::seed_from_u64(seed * 8 + index);
        node.tasks.spawn(async move {
            loop {
                let writes = create_random_writes(&mut random, 60_000);
                for stored in write_payloads(&store, writes, priority).await.unwrap_or_default() {
                    let data = &stored.write.payload.data;
                    let durable = disk.read_durable(stored.location, data.len() as u32);
                    let mut history = history.lock();
                    if !history.released.contains(&stored.get_segment()) {
                        if durable.as_ref() != Some(data) {
                            let message = format!("{:?} is not durable", stored.location);
                            store.files.tasks.fail(StorageError::Fatal(message));
                        }
                        history.acknowledged.push(stored);
                    }
                }
                tokio::time::sleep(Duration::from_millis(random.random_range(0..3))).await;
            }
        });
    }
    let (store, history) = (node.store.clone(), history.clone());
    node.tasks.spawn(async move {
        loop {
            tokio::time::sleep(Duration::from_millis(10)).await;
            for segment in store.list_segments() {
                if !segment.is_open && segment.id.sequence % 3 != 0 {
                    history.lock().released.insert(segment.id);
                    store.delete(segment.id).await.unwrap();
                }
            }
        }
    });
}

/// Runs three boots with faults, checks each recovery, and returns the acknowledged locations.
async fn simulate_power_losses(seed: u64) -> Vec<Location> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut disk = Arc::new(MemoryDisk::new(seed));
    let history = Arc::<Mutex<History>>::default();
    let mut node = TestNode::start(disk.clone(), 0, 16 * MIB).await;
    for boot_number in 1..=3 {
        spawn_workload(&node, &disk, &history, random.next_u32().into());
        for is_out_of_space in [false, random.random(), false] {
            disk.set_out_of_space(is_out_of_space);
            tokio::time::sleep(Duration::from_millis(random.random_range(1..60))).await;
        }
        assert_eq!(node.tasks.get_failure(), None, "seed={seed}");
        drop(node);
        disk = Arc::new(disk.copy_durable_state(random.random()));
        node = TestNode::start(disk.clone(), boot_number, 16 * MIB).await;

        let entries = node.check_segments().await;
        let mut history = history.lock();
        let History { acknowledged, released } = &mut *history;
        acknowledged.retain(|stored| !released.contains(&stored.get_segment()));
        for stored in acknowledged {
            let expected = (stored.get_segment(), stored.get_entry());
            assert!(entries.contains(&expected), "seed={seed}: {expected:?} was lost");
        }
    }
    history.lock().acknowledged.iter().map(|stored| stored.location).collect()
}

#[tokio::test(start_paused = true)]
async fn acknowledged_writes_survive_power_loss() {
    let mut checked_count = 0;
    for seed in 0..100 {
        checked_count += simulate_power_losses(seed).await.len();
    }
    assert!(checked_count > 1000, "checked_count={checked_count}");
}

#[tokio::test(start_paused = true)]
async fn equal_seeds_give_equal_locations() {
    assert_eq!(simulate_power_losses(1).await, simulate_power_losses(1).await);
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Entries(usize),
    Corrupt,
}

#[tokio::test(start_paused = true)]
async fn bit_flips_are_reported_unless_they_look_like_a_torn_tail() {
    use Outcome::{Corrupt, Entries};
    // Three batches of one block each, then the directory if the segment was closed.
    let (header, entry, payload, padding) = (20, 80, 500, 4000);
    let cases = [
        // Case, is_closed, block, offset in the block, directory, whether `verify` passes.
        ("closed, header", true, 1, header, Entries(3), false),
        ("closed, version", true, 0, 8, Entries(3), false),
        ("closed, last payload", true, 2, payload, Entries(3), false),
        ("closed, padding", true, 1, padding, Entries(3), true),
        ("closed, directory header", true, 3, header, Entries(3), true),
        ("closed, directory entry", true, 3, 150, Entries(3), true),
        ("closed, trailer", true, 3, 4095, Entries(3), true),
        ("crashed, first header", false, 0, header, Corrupt, false),
        ("crashed, middle header", false, 1, header, Corrupt, false),
        ("crashed, middle entry", false, 1, entry, Corrupt, false),
        ("crashed, middle payload", false, 1, payload, Corrupt, false),
        ("crashed, last header", false, 2, header, Entries(2), true),
        ("crashed, last payload", false, 2, payload, Entries(2), true),
    ];
    for (case_name, is_closed, block, offset, expected, is_valid) in cases {
        let (disk, node) = start_memory_node(64 * MIB).await;
        let mut stored = Vec::new();
        for sequence in 0..3 {
            stored.push(node.write_one(sequence, 1000).await.unwrap());
        }
        if is_closed {
            node.store.seal_open_segments().await.unwrap();
        }
        drop(node);
        let segment = stored[0].get_segment();
        let file = FileId::Segment(segment);
        assert!(disk.flip_bit(Location { file, offset: block * BLOCK_BYTES + offset }));

        let node = TestNode::start(Arc::new(disk.copy_durable_state(1)), 2, 64 * MIB).await;
        let actual = match node.store.read_directory(segment, Priority::Repair).await {
            Ok(entries) => Entries(entries.len()),
            Err(StorageError::Corrupt(_)) => Corrupt,
            Err(error) => panic!("case: {case_name}: {error}"),
        };
        assert_eq!(actual, expected, "case: {case_name}");
        let result = node.store.verify(segment, Priority::Scrub).await;
        assert_eq!(matches!(result, Err(StorageError::Corrupt(_))), !is_valid, "case: {case_name}");
        for (index, stored) in (0..).zip(&stored) {
            let is_corrupt = matches!(node.read(stored).await, Err(StorageError::Corrupt(_)));
            assert_eq!(is_corrupt, (index, payload) == (block, offset), "case: {case_name}");
        }
        assert_eq!(node.tasks.get_failure(), None, "case: {case_name}");
    }
}

#[tokio::test(start_paused = true)]
async fn unknown_format_version_stops_the_node() {
    let (disk, node) = start_memory_node(64 * MIB).await;
    let segment = node.write_one(1, 10).await.unwrap().get_segment();
    drop(node);
    let name = FileName::Segment(segment);
    let mut block = disk.read(name, 0, 4096).await.unwrap().to_vec();
    block[8] = 2;
    let checksum = compute_checksum(&block[8..72]);
    block[4..8].copy_from_slice(&checksum.to_le_bytes());
    disk.write(name, 0, vec![block.into()], Durability::Synced).await.unwrap();

    let node = TestNode::start(disk, 2, 64 * MIB).await;
    let error = node.store.read_directory(segment, Priority::Repair).await.unwrap_err();
    assert!(error.to_string().contains("format version 2"), "{error}");
    assert_eq!(node.tasks.get_failure(), Some(error));
}

#[tokio::test(start_paused = true)]
async fn enospc_is_full_and_the_store_continues() {
    let (disk, node) = start_memory_node(64 * MIB).await;
    let first = node.write_one(1, 1000).await.unwrap();
    disk.set_out_of_space(true);
    // The first attempt fails in a write, and the others in a create.
    for _ in 0..3 {
        let result = node.write_one(2, 1000).await;
        let Err(StorageError::Full(message)) = result else { panic!("expected Full: {result:?}") };
        assert!(message.contains("NVMe tier of node 7"), "{message}");
    }
    node.store.seal_open_segments().await.unwrap();
    assert_eq!(node.read(&first).await.unwrap(), first.write.payload.data);

    disk.set_out_of_space(false);
    let second = node.write_one(3, 1000).await.unwrap();
    node.store.seal_open_segments().await.unwrap();
    let expected = [first, second].map(|stored| (stored.get_segment(), stored.get_entry()));
    assert_eq!(node.check_segments().await, expected);
    assert_eq!(node.store.used_bytes(), sum_segment_lengths(&*disk).await);
    assert_eq!(node.tasks.get_failure(), None);
}

#[tokio::test(start_paused = true)]
async fn failed_sync_stops_the_node() {
    // Without an open segment, the sync of the directory fails; with one, that of the file.
    for has_open_segment in [false, true] {
        let (disk, node) = start_memory_node(64 * MIB).await;
        if has_open_segment {
            node.write_one(1, 10).await.unwrap();
        }
        disk.fail_next_sync();
        for _ in 0..2 {
            assert!(matches!(node.write_one(2, 10).await, Err(StorageError::Fatal(_))));
        }
        assert!(matches!(node.tasks.wait_until_stopped().await, Some(StorageError::Fatal(_))));
    }
}

#[tokio::test]
async fn verification_finds_a_deleted_or_replaced_file_that_is_still_open() {
    for is_replaced in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let disk = crate::disk::DirectDisk::open(directory.path()).unwrap();
        let node = TestNode::start(Arc::new(disk), 1, 64 * MIB).await;
        let segment = node.write_one(1, 100).await.unwrap().get_segment();
        node.store.seal_open_segments().await.unwrap();
        let count_payloads = async || Ok(node.store.verify(segment, Priority::Scrub).await?.len());
        assert_eq!(count_payloads().await, Ok(1));
        let path = directory.path().join(FileName::Segment(segment).to_string());
        std::fs::remove_file(&path).unwrap();
        if is_replaced {
            std::fs::write(&path, "").unwrap();
        }
        let result = count_payloads().await;
        assert!(matches!(result, Ok(0) | Err(StorageError::NotFound(_))), "{result:?}");
    }
}
