//! Batching and the zeros that follow small batches.

use super::*;

#[tokio::test(start_paused = true)]
async fn small_batches_rarely_extend_the_file_and_padding_counts_as_used() {
    let (disk, node) = start_memory_node(1024 * MIB).await;
    let mut file_lengths = Vec::new();
    for sequence in 0..500 {
        node.write_one(sequence, 8000).await.unwrap();
        let file_length = sum_segment_lengths(&*disk).await;
        assert!(node.store.used_bytes() >= file_length, "sequence={sequence}");
        file_lengths.push(file_length);
    }
    file_lengths.dedup();
    assert!(file_lengths.len() <= 15, "file_lengths={file_lengths:?}");

    let restarted = TestNode::start(Arc::new(disk.copy_durable_state(1)), 2, 1024 * MIB).await;
    assert_eq!(restarted.check_segments().await.len(), 500);

    node.store.seal_open_segments().await.unwrap();
    let closed_length = sum_segment_lengths(&*disk).await;
    assert_eq!(node.store.used_bytes(), closed_length);
    assert!(closed_length < 500 * (8192 + 200), "closed_length={closed_length}");
}

#[tokio::test(start_paused = true)]
async fn large_and_background_batches_have_no_padding() {
    for (size, priority) in [(100_000, Priority::Foreground), (8000, Priority::Repair)] {
        let (disk, node) = start_memory_node(1024 * MIB).await;
        for sequence in 0..20 {
            node.write(vec![create_write(sequence, size)], priority).await.unwrap();
        }
        assert_eq!(sum_segment_lengths(&*disk).await, 20 * size.next_multiple_of(4096) as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn padding_never_overwrites_a_later_batch() {
    for seed in 0..20 {
        let disk = Arc::new(MemoryDisk::new(seed));
        // The wide range of latencies reorders concurrent writes.
        disk.set_latency(Duration::ZERO..=Duration::from_millis(50));
        let node = &TestNode::start(disk, 1, 1024 * MIB).await;
        let run_client = async |client_index: u64| {
            tokio::time::sleep(Duration::from_millis(client_index)).await;
            let mut acknowledged = Vec::new();
            for index in 0..20 {
                acknowledged.push(node.write_one(client_index * 20 + index, 2000).await.unwrap());
            }
            acknowledged
        };
        for stored in futures::future::join_all((0..4).map(run_client)).await.concat() {
            assert_eq!(node.read(&stored).await, Ok(stored.write.payload.data), "seed={seed}");
        }
    }
}
