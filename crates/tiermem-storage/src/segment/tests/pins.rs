//! Pins, and their recovery at a boot.

use super::*;

async fn list_recovered_sequences(node: &TestNode, checkpoint: &PinCheckpoint) -> Vec<u64> {
    let recovered = node.store.recover_pins(checkpoint, ReadErrorPolicy::Fail).await.unwrap();
    for (pin, _) in &recovered {
        assert!(node.store.get_summary(pin.get_segment()).unwrap().is_pinned);
    }
    recovered.iter().flat_map(|(_, entries)| entries).map(|entry| entry.id.sequence).collect()
}

#[tokio::test(start_paused = true)]
async fn checkpoint_covers_the_pinned_the_open_and_all_later_segments() {
    let (disk, node) = start_memory_node(64 * MIB).await;
    node.write_one(1, 100).await.unwrap();
    node.store.seal_open_segments().await.unwrap();
    let write = node.store.write_and_pin(vec![create_write(2, 100)], Priority::Foreground);
    let (_, pins) = write.await.unwrap();
    node.store.seal_open_segments().await.unwrap();
    node.write_one(3, 100).await.unwrap();
    let checkpoint = node.store.create_pin_checkpoint();
    node.store.seal_open_segments().await.unwrap();
    node.write_one(4, 100).await.unwrap();
    drop(pins);
    assert!(node.store.list_segments().iter().all(|segment| !segment.is_pinned));
    drop(node);

    let node = TestNode::start(Arc::new(disk.copy_durable_state(0)), 2, 64 * MIB).await;
    assert_eq!(list_recovered_sequences(&node, &checkpoint).await, [2, 3, 4]);
    let next_checkpoint = node.store.create_pin_checkpoint();
    assert!(list_recovered_sequences(&node, &next_checkpoint).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn recovery_omits_only_the_damaged_payloads_of_an_open_segment() {
    // The distance of the damaged byte before the first payload of the second batch.
    let cases: [(_, _, &[u64]); 2] = [("payload", 0, &[1, 3, 4]), ("entries", 1, &[1, 4])];
    for (case_name, distance, expected) in cases {
        let (disk, node) = start_memory_node(64 * MIB).await;
        let checkpoint = node.store.create_pin_checkpoint();
        node.write_one(1, 5000).await.unwrap();
        let writes = vec![create_write(2, 5000), create_write(3, 5000)];
        let location = node.write(writes, Priority::Foreground).await.unwrap()[0].location;
        node.write_one(4, 5000).await.unwrap();
        drop(node);

        let disk = Arc::new(disk.copy_durable_state(0));
        assert!(disk.flip_bit(Location { offset: location.offset - distance, ..location }));
        let node = TestNode::start(disk, 2, 64 * MIB).await;
        assert_eq!(
            list_recovered_sequences(&node, &checkpoint).await,
            expected,
            "case: {case_name}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn bad_sector_fails_the_recovery_or_hides_only_its_own_payload() {
    let (disk, node) = start_memory_node(64 * MIB).await;
    let checkpoint = node.store.create_pin_checkpoint();
    node.write_one(1, 5000).await.unwrap();
    let writes = vec![create_write(2, 20_000), create_write(3, 5000)];
    let location = node.write(writes, Priority::Foreground).await.unwrap()[0].location;
    node.write_one(4, 5000).await.unwrap();
    drop(node);

    let disk = Arc::new(disk.copy_durable_state(0));
    disk.add_bad_block(Location { offset: location.offset + 10_000, ..location });
    let node = TestNode::start(disk, 2, 64 * MIB).await;
    let result = node.store.recover_pins(&checkpoint, ReadErrorPolicy::Fail).await;
    assert!(matches!(result, Err(StorageError::Unreadable(_))), "result: {result:?}");
    let recovered = node.store.recover_pins(&checkpoint, ReadErrorPolicy::Skip).await.unwrap();
    assert_eq!(Vec::from_iter(recovered[0].1.iter().map(|entry| entry.id.sequence)), [1, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn segment_with_a_damaged_inode_is_unreadable_until_the_damage_ends() {
    let (disk, node) = start_memory_node(64 * MIB).await;
    let checkpoint = node.store.create_pin_checkpoint();
    node.write_one(1, 100).await.unwrap();
    let segment = node.store.list_segments()[0].id;
    node.store.seal_open_segments().await.unwrap();
    node.write_one(2, 100).await.unwrap();
    drop(node);

    let disk = Arc::new(disk.copy_durable_state(0));
    disk.set_damaged_inode(Some(segment));
    let node = TestNode::start(disk.clone(), 2, 64 * MIB).await;
    let results = [
        node.store.recover_pins(&checkpoint, ReadErrorPolicy::Fail).await.map(drop),
        node.store.search_payloads(segment, Priority::Repair).await.map(drop),
        node.store.delete(segment).await,
    ];
    assert!(results.iter().all(|r| matches!(r, Err(StorageError::Unreadable(_)))), "{results:?}");
    assert_eq!(node.store.recover_pins(&checkpoint, ReadErrorPolicy::Skip).await.unwrap().len(), 1);
    disk.set_damaged_inode(None);
    tokio::time::sleep(2 * FREE_SPACE_REFRESH_INTERVAL).await;
    assert_eq!(list_recovered_sequences(&node, &checkpoint).await, [1, 2]);
}
