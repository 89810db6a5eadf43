//! Fixtures of the segment store tests.

mod compactions;
mod faults;
mod holes;
mod operations;
mod padding;
mod pins;
mod spares;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tiermem_proto::PayloadId;

use super::*;
use crate::disk::MemoryDisk;

const MIB: u64 = 1 << 20;

/// One boot of a node. Dropping it stops its tasks, as a crash does.
struct TestNode {
    store: Arc<SegmentStore>,
    tasks: Tasks,
}

impl TestNode {
    async fn start(disk: Arc<dyn Disk>, boot_number: u8, capacity_bytes: u64) -> Self {
        let tasks = Tasks::default();
        let options =
            SegmentOptions { node: NodeId(7), boot: BootId([boot_number; 16]), capacity_bytes };
        Self { store: SegmentStore::open(disk, options, &tasks).await.unwrap(), tasks }
    }

    async fn write(&self, writes: Vec<SegmentWrite>, priority: Priority) -> Result<Vec<Stored>> {
        write_payloads(&self.store, writes, priority).await
    }

    async fn write_one(&self, sequence: u64, size: usize) -> Result<Stored> {
        Ok(self.write(vec![create_write(sequence, size)], Priority::Foreground).await?.remove(0))
    }

    async fn read(&self, stored: &Stored) -> Result<Bytes> {
        let extents = [stored.get_entry().extent];
        Ok(self.store.read(stored.get_segment(), &extents, Priority::Foreground).await?.remove(0))
    }

    /// Verifies every segment, reads every listed payload, and returns all directory entries.
    async fn check_segments(&self) -> Vec<(SegmentId, DirectoryEntry)> {
        let mut all_entries = Vec::new();
        for SegmentSummary { id, .. } in self.store.list_segments() {
            self.store.verify(id, Priority::Scrub).await.unwrap();
            let entries = self.store.read_directory(id, Priority::Repair).await.unwrap();
            let extents: Vec<_> = entries.iter().map(|entry| entry.extent).collect();
            self.store.read(id, &extents, Priority::Repair).await.unwrap();
            all_entries.extend(entries.into_iter().map(|entry| (id, entry)));
        }
        all_entries
    }

    async fn delete_all_segments(&self) {
        self.store.seal_open_segments().await.unwrap();
        for segment in self.store.list_segments() {
            self.store.delete(segment.id).await.unwrap();
        }
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.tasks.stop();
    }
}

/// An acknowledged write.
#[derive(Clone, Debug)]
struct Stored {
    write: SegmentWrite,
    location: Location,
}

impl Stored {
    fn get_segment(&self) -> SegmentId {
        self.location.segment().unwrap()
    }

    fn get_entry(&self) -> DirectoryEntry {
        let Payload { id, checksum, ref data } = self.write.payload;
        let extent = Extent { offset: self.location.offset, size: data.len() as u32, checksum };
        DirectoryEntry { group: self.write.group.clone(), id, extent }
    }
}

async fn write_payloads(
    store: &SegmentStore,
    writes: Vec<SegmentWrite>,
    priority: Priority,
) -> Result<Vec<Stored>> {
    let locations = store.write(writes.clone(), priority).await?;
    assert_eq!(locations.len(), writes.len());
    Ok(writes
        .into_iter()
        .zip(locations)
        .map(|(write, location)| Stored { write, location })
        .collect())
}

fn create_write(sequence: u64, size: usize) -> SegmentWrite {
    let mut data = vec![0; size];
    SmallRng::seed_from_u64(sequence).fill_bytes(&mut data);
    let id = PayloadId { boot: BootId([(sequence / 5) as u8; 16]), sequence };
    SegmentWrite {
        group: GroupKey::new("tenant", "user", &format!("group-{}", sequence / 3)),
        lifetime: Lifetime::Long,
        payload: Payload { id, checksum: compute_checksum(&data), data: data.into() },
    }
}

/// Creates the writes of one call, with mixed sizes and lifetimes.
fn create_random_writes(random: &mut SmallRng, max_size: usize) -> Vec<SegmentWrite> {
    let first_sequence = u64::from(random.next_u32()) << 8;
    let create = |index| {
        let size_limit = [10, 5000, max_size][random.random_range(0..3)];
        let lifetime = if random.random() { Lifetime::Short } else { Lifetime::Long };
        let size = random.random_range(1..=size_limit);
        SegmentWrite { lifetime, ..create_write(first_sequence + index, size) }
    };
    (0..=first_sequence / 256 % 5).map(create).collect()
}

async fn sum_segment_lengths(disk: &dyn Disk) -> u64 {
    let files = disk.list_files().await.unwrap().into_iter();
    files.filter(|(name, _)| matches!(name, FileName::Segment(_))).map(|(_, length)| length).sum()
}

async fn start_memory_node(capacity_bytes: u64) -> (Arc<MemoryDisk>, TestNode) {
    let disk = Arc::new(MemoryDisk::new(1));
    (disk.clone(), TestNode::start(disk, 1, capacity_bytes).await)
}
