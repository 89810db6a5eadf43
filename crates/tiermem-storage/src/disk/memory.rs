//! A deterministic [`Disk`] in memory, with power loss and fault injection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::{Location, SegmentId};
use tokio::time::Instant;

use super::{BLOCK_BYTES, Disk, Durability, FileName};
use crate::{Result, StorageError};

const BLOCK_LENGTH: usize = BLOCK_BYTES as usize;
const SECTOR_LENGTH: usize = 512;
const ZERO_BLOCK: Bytes = Bytes::from_static(&[0; BLOCK_LENGTH]);

/// The content of each block that a hole has freed. Its address tells it from written zeros.
static HOLE_BLOCK: [u8; BLOCK_LENGTH] = [0; _];

fn is_hole(block: &Bytes) -> bool {
    std::ptr::eq(block.as_ptr(), HOLE_BLOCK.as_ptr())
}

/// The disk of a simulated node. Equal seeds and calls give equal results.
pub struct MemoryDisk {
    state: Mutex<State>,
}

struct State {
    random: SmallRng,
    latency: RangeInclusive<Duration>,
    added_latency: Duration,
    /// No operation ends before this time.
    stall_end: Option<Instant>,
    capacity_bytes: u64,
    is_out_of_space: bool,
    fails_next_sync: bool,
    supports_holes: bool,
    /// All reads fail until this time.
    read_error_end: Option<Instant>,
    /// The offsets of the blocks whose reads always fail.
    bad_blocks: BTreeSet<(FileName, u64)>,
    /// The file that cannot be measured, opened or deleted.
    damaged_inode: Option<FileName>,
    /// Numbers inodes and unsynced changes.
    change_count: u64,
    removal_count: u64,
    creation_count: u64,
    punch_count: u64,
    inodes: BTreeMap<u64, Inode>,
    names: BTreeMap<FileName, u64>,
    durable_names: BTreeMap<FileName, u64>,
    unsynced_name_changes: Vec<NameChange>,
}

/// A create, rename or delete.
struct NameChange {
    number: u64,
    removed: Option<FileName>,
    added: Option<(FileName, u64)>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<FileName, u64>) {
        if let Some(name) = &self.removed {
            names.remove(name);
        }
        names.extend(self.added);
    }
}

#[derive(Default)]
struct Inode {
    blocks: Vec<Bytes>,
    durable_blocks: Vec<Bytes>,
    unsynced_changes: Vec<(u64, DataChange)>,
    /// The holes in `blocks`.
    hole_count: usize,
}

impl Inode {
    fn count_holes(&mut self) {
        self.hole_count = self.blocks.iter().filter(|block| is_hole(block)).count();
    }
}

enum DataChange {
    Write { first_block: usize, blocks: Vec<Bytes> },
    Truncate { block_count: usize },
    Punch(Range<usize>),
}

impl DataChange {
    fn apply(&self, target: &mut Vec<Bytes>) {
        match self {
            Self::Write { first_block, blocks } => {
                let end = first_block + blocks.len();
                target.resize(target.len().max(end), ZERO_BLOCK);
                target[*first_block..end].clone_from_slice(blocks);
            }
            Self::Truncate { block_count } => target.resize(*block_count, ZERO_BLOCK),
            Self::Punch(range) => {
                let blocks = target.iter_mut().take(range.end).skip(range.start);
                blocks.for_each(|block| *block = Bytes::from_static(&HOLE_BLOCK));
            }
        }
    }

    fn get_block_range(&self) -> Range<usize> {
        match self {
            Self::Write { first_block, blocks } => *first_block..first_block + blocks.len(),
            Self::Truncate { block_count } => *block_count..usize::MAX,
            Self::Punch(range) => range.clone(),
        }
    }

    /// Loses the change, keeps it, or keeps some of its blocks and sectors.
    fn apply_partially(&self, target: &mut Vec<Bytes>, random: &mut SmallRng) {
        match (random.random_range(0..3), self) {
            (0, _) => {}
            (1, Self::Write { first_block, blocks }) => {
                let kept_count = random.random_range(0..=blocks.len());
                target.resize(target.len().max(first_block + kept_count), ZERO_BLOCK);
                for (old_block, new_block) in target.iter_mut().skip(*first_block).zip(blocks) {
                    let sector_mask: u8 = if random.random() { u8::MAX } else { random.random() };
                    let mut torn_block = old_block.to_vec();
                    for sector in (0..8).filter(|sector| sector_mask >> sector & 1 == 1) {
                        let range = sector * SECTOR_LENGTH..(sector + 1) * SECTOR_LENGTH;
                        torn_block[range.clone()].copy_from_slice(&new_block[range]);
                    }
                    *old_block = torn_block.into();
                }
            }
            _ => self.apply(target),
        }
    }
}

impl MemoryDisk {
    pub(crate) const DEFAULT_LATENCY: RangeInclusive<Duration> =
        Duration::ZERO..=Duration::from_millis(2);

    /// Creates an empty disk of 1 TiB whose operations take up to 2 ms of Tokio time.
    pub fn new(seed: u64) -> Self {
        let state = State {
            random: SmallRng::seed_from_u64(seed),
            latency: Self::DEFAULT_LATENCY,
            added_latency: Duration::ZERO,
            stall_end: None,
            capacity_bytes: 1 << 40,
            is_out_of_space: false,
            fails_next_sync: false,
            supports_holes: true,
            read_error_end: None,
            bad_blocks: BTreeSet::new(),
            damaged_inode: None,
            change_count: 0,
            removal_count: 0,
            creation_count: 0,
            punch_count: 0,
            inodes: BTreeMap::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_name_changes: Vec::new(),
        };
        Self { state: Mutex::new(state) }
    }

    /// Returns an independent disk with what a power loss would leave now. `seed` decides which
    /// unsynced changes are lost, kept or torn. Latency and capacity carry over; faults do not.
    pub fn copy_durable_state(&self, seed: u64) -> Self {
        let source = self.state.lock();
        let mut disk = Self::new(seed);
        let copy = disk.state.get_mut();
        copy.latency = source.latency.clone();
        copy.capacity_bytes = source.capacity_bytes;
        copy.supports_holes = source.supports_holes;
        copy.change_count = source.change_count;
        copy.names = source.durable_names.clone();
        let kept_count = copy.random.random_range(0..=source.unsynced_name_changes.len());
        for change in &source.unsynced_name_changes[..kept_count] {
            change.apply(&mut copy.names);
        }
        copy.durable_names = copy.names.clone();
        for inode_number in copy.names.values() {
            let inode = &source.inodes[inode_number];
            let mut blocks = inode.durable_blocks.clone();
            for (_, change) in &inode.unsynced_changes {
                change.apply_partially(&mut blocks, &mut copy.random);
            }
            let mut inode = Inode { durable_blocks: blocks.clone(), blocks, ..Inode::default() };
            inode.count_holes();
            copy.inodes.insert(*inode_number, inode);
        }
        disk
    }

    /// Sets the range from which the duration of each operation and each sync is drawn.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.state.lock().latency = latency;
    }

    /// Makes each operation and each sync take `latency` longer.
    pub fn set_added_latency(&self, latency: Duration) {
        self.state.lock().added_latency = latency;
    }

    /// Makes each operation and each sync that starts within `duration` wait for its end.
    pub fn stall(&self, duration: Duration) {
        self.state.lock().stall_end = Some(Instant::now() + duration);
    }

    /// The remaining time of [`MemoryDisk::stall`].
    fn get_remaining_stall(&self) -> Duration {
        self.state.lock().stall_end.map_or(Duration::ZERO, |end| end - Instant::now())
    }

    /// Sets the size of the device, which determines its free space.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes creates and writes fail with ENOSPC, whatever free space the device reports.
    pub fn set_out_of_space(&self, is_out_of_space: bool) {
        self.state.lock().is_out_of_space = is_out_of_space;
    }

    /// Selects whether the file system can punch holes.
    pub fn set_supports_holes(&self, supports_holes: bool) {
        self.state.lock().supports_holes = supports_holes;
    }

    /// Makes the next sync of a file or of the directory fail.
    pub fn fail_next_sync(&self) {
        self.state.lock().fails_next_sync = true;
    }

    /// Undoes [`MemoryDisk::fail_next_sync`].
    pub fn cancel_sync_failure(&self) {
        self.state.lock().fails_next_sync = false;
    }

    /// Makes all reads fail until `end_time`. No stored byte changes.
    pub fn fail_reads_until(&self, end_time: Instant) {
        self.state.lock().read_error_end = Some(end_time);
    }

    /// Makes each read fail that includes the block at `location`, as a bad sector does.
    pub fn add_bad_block(&self, location: Location) {
        let offset = location.offset - location.offset % BLOCK_BYTES;
        let block = location.segment().map(|id| (FileName::Segment(id), offset));
        self.state.lock().bad_blocks.extend(block);
    }

    /// Ends the effect of [`Self::add_bad_block`].
    pub fn clear_bad_blocks(&self) {
        self.state.lock().bad_blocks.clear();
    }

    /// Makes the inode of `segment` unreadable, and that of the previous call readable again.
    pub fn set_damaged_inode(&self, segment: Option<SegmentId>) {
        self.state.lock().damaged_inode = segment.map(FileName::Segment);
    }

    /// Counts the files that were deleted or renamed.
    pub fn count_removals(&self) -> u64 {
        self.state.lock().removal_count
    }

    /// Counts the holes that were punched.
    pub fn count_punches(&self) -> u64 {
        self.state.lock().punch_count
    }

    /// Counts the files that were created.
    pub fn count_creations(&self) -> u64 {
        self.state.lock().creation_count
    }

    /// Durably inverts the lowest bit of the byte at `location`. Returns whether it exists.
    pub fn flip_bit(&self, location: Location) -> bool {
        let mut state = self.state.lock();
        let Some(Ok(inode)) = location.segment().map(|id| state.get_inode(FileName::Segment(id)))
        else {
            return false;
        };
        let block_index = (location.offset / BLOCK_BYTES) as usize;
        for blocks in [&mut inode.blocks, &mut inode.durable_blocks] {
            if let Some(block) = blocks.get_mut(block_index) {
                let mut damaged_block = block.to_vec();
                damaged_block[(location.offset % BLOCK_BYTES) as usize] ^= 1;
                *block = damaged_block.into();
            }
        }
        block_index < inode.blocks.len()
    }

    /// Returns the `size` bytes at `location` that are certain to survive a power loss.
    pub fn read_durable(&self, location: Location, size: u32) -> Option<Bytes> {
        let name = FileName::Segment(location.segment()?);
        let state = self.state.lock();
        let inode_number =
            state.durable_names.get(&name).filter(|_| state.names.contains_key(&name))?;
        let inode = &state.inodes[inode_number];
        let end_block = (location.offset + u64::from(size)).div_ceil(BLOCK_BYTES) as usize;
        let mut blocks =
            inode.blocks.iter().take(end_block).skip((location.offset / BLOCK_BYTES) as usize);
        Some(read_blocks(&inode.durable_blocks, location.offset, size as usize))
            .filter(|data| data.len() == size as usize && !blocks.any(is_hole))
    }

    pub(crate) async fn simulate_latency(&self) {
        let latency = self.get_remaining_stall() + {
            let state = &mut *self.state.lock();
            state.random.random_range(state.latency.clone()) + state.added_latency
        };
        if latency.is_zero() {
            tokio::task::yield_now().await;
        } else {
            tokio::time::sleep(latency).await;
        }
    }

    /// Waits as a sync does, and returns the number of the last change that the sync covers.
    async fn simulate_sync(&self) -> Result<u64> {
        let last_change = self.state.lock().change_count;
        self.simulate_latency().await;
        if std::mem::take(&mut self.state.lock().fails_next_sync) {
            return Err(StorageError::Fatal("fsync failed: injected I/O error".into()));
        }
        Ok(last_change)
    }

    async fn sync_changes(&self, name: FileName) -> Result<()> {
        let last_change = self.simulate_sync().await?;
        let mut state = self.state.lock();
        let inode = state.get_inode(name)?;
        let count = inode.unsynced_changes.partition_point(|(number, _)| *number <= last_change);
        for (_, change) in inode.unsynced_changes.drain(..count) {
            change.apply(&mut inode.durable_blocks);
        }
        Ok(())
    }
}

impl State {
    fn get_inode_number(&self, name: FileName) -> Result<u64> {
        if self.damaged_inode == Some(name) {
            return Err(StorageError::Unreadable(format!(
                "cannot open {name}: injected I/O error"
            )));
        }
        let inode_number = self.names.get(&name).copied();
        inode_number.ok_or_else(|| StorageError::NotFound(format!("{name} does not exist")))
    }

    fn get_inode(&mut self, name: FileName) -> Result<&mut Inode> {
        let inode_number = self.get_inode_number(name)?;
        Ok(self.inodes.get_mut(&inode_number).expect("every name has an inode"))
    }

    fn get_length(&self, name: FileName) -> Result<u64> {
        Ok(self.inodes[&self.get_inode_number(name)?].blocks.len() as u64 * BLOCK_BYTES)
    }

    fn get_free_bytes(&self) -> u64 {
        let block_count: usize =
            self.inodes.values().map(|inode| inode.blocks.len() - inode.hole_count).sum();
        self.capacity_bytes.saturating_sub(block_count as u64 * BLOCK_BYTES)
    }

    fn check_space(&self, name: FileName, required_bytes: u64) -> Result<()> {
        if self.is_out_of_space || required_bytes > self.get_free_bytes() {
            return Err(StorageError::Full(format!(
                "cannot write {name}: no space left on device"
            )));
        }
        Ok(())
    }

    fn change_name(&mut self, removed: Option<FileName>, added: Option<(FileName, u64)>) {
        if let Some((name, _)) = added {
            assert!(!self.names.contains_key(&name), "{name} already exists");
        }
        self.change_count += 1;
        self.removal_count += u64::from(removed.is_some());
        self.creation_count += u64::from(removed.is_none());
        let change = NameChange { number: self.change_count, removed, added };
        change.apply(&mut self.names);
        self.unsynced_name_changes.push(change);
    }

    fn change_data(&mut self, name: FileName, change: DataChange) -> Result<()> {
        self.change_count += 1;
        let number = self.change_count;
        let inode = self.get_inode(name)?;
        change.apply(&mut inode.blocks);
        if inode.hole_count > 0 || matches!(change, DataChange::Punch(_)) {
            inode.count_holes();
        }
        inode.unsynced_changes.push((number, change));
        Ok(())
    }
}

fn read_blocks(blocks: &[Bytes], offset: u64, length: usize) -> Bytes {
    let end = (offset as usize).saturating_add(length).min(blocks.len() * BLOCK_LENGTH);
    let mut position = (offset as usize).min(end);
    let mut data = Vec::with_capacity(end - position);
    while position < end {
        let remainder = &blocks[position / BLOCK_LENGTH][position % BLOCK_LENGTH..];
        let count = remainder.len().min(end - position);
        data.extend_from_slice(&remainder[..count]);
        position += count;
    }
    data.into()
}

#[async_trait]
impl Disk for MemoryDisk {
    async fn list_files(&self) -> Result<Vec<(FileName, u64)>> {
        let state = self.state.lock();
        state.names.keys().map(|name| Ok((*name, state.get_length(*name)?))).collect()
    }

    async fn list_partly_readable_files(&self) -> Result<Vec<(FileName, Option<u64>)>> {
        let state = self.state.lock();
        Ok(state.names.keys().map(|name| (*name, state.get_length(*name).ok())).collect())
    }

    async fn list_sparse_files(&self) -> Result<Vec<(FileName, u64)>> {
        let state = self.state.lock();
        let files = (state.names.iter())
            .map(|(name, inode)| (*name, state.inodes[inode].hole_count as u64 * BLOCK_BYTES));
        Ok(files.filter(|(_, hole_bytes)| *hole_bytes > 0).collect())
    }

    async fn create_file(&self, name: FileName) -> Result<()> {
        self.simulate_latency().await;
        let mut state = self.state.lock();
        state.check_space(name, 0)?;
        let inode_number = state.change_count;
        state.inodes.insert(inode_number, Inode::default());
        state.change_name(None, Some((name, inode_number)));
        Ok(())
    }

    async fn rename_file(&self, old_name: FileName, new_name: FileName) -> Result<()> {
        self.simulate_latency().await;
        let mut state = self.state.lock();
        let inode_number = state.get_inode_number(old_name)?;
        state.change_name(Some(old_name), Some((new_name, inode_number)));
        Ok(())
    }

    async fn delete_file(&self, name: FileName) -> Result<()> {
        self.simulate_latency().await;
        let mut state = self.state.lock();
        let inode = state.get_inode(name)?;
        (inode.blocks, inode.hole_count) = (Vec::new(), 0);
        state.change_name(Some(name), None);
        Ok(())
    }

    async fn sync_directory(&self) -> Result<()> {
        let last_change = self.simulate_sync().await?;
        let state = &mut *self.state.lock();
        let changes = &mut state.unsynced_name_changes;
        let count = changes.partition_point(|change| change.number <= last_change);
        for change in changes.drain(..count) {
            if let (Some(name), None) = (&change.removed, change.added) {
                state.inodes.remove(&state.durable_names[name]);
            }
            change.apply(&mut state.durable_names);
        }
        Ok(())
    }

    async fn read(&self, name: FileName, offset: u64, length: usize) -> Result<Bytes> {
        self.simulate_latency().await;
        let mut state = self.state.lock();
        let blocks = (name, offset - offset % BLOCK_BYTES)..(name, offset + length as u64);
        if state.read_error_end.is_some_and(|end_time| Instant::now() < end_time)
            || state.bad_blocks.range(blocks).next().is_some()
        {
            return Err(StorageError::Unreadable(format!(
                "cannot read {name} at offset={offset}, length={length}: injected I/O error"
            )));
        }
        Ok(read_blocks(&state.get_inode(name)?.blocks, offset, length))
    }

    async fn write(
        &self,
        name: FileName,
        offset: u64,
        buffers: Vec<Bytes>,
        durability: Durability,
    ) -> Result<()> {
        assert!(offset.is_multiple_of(BLOCK_BYTES), "offset={offset} is not block-aligned");
        self.simulate_latency().await;
        let mut data = buffers.concat();
        data.resize(data.len().next_multiple_of(BLOCK_LENGTH), 0);
        let data = Bytes::from(data);
        {
            let mut state = self.state.lock();
            let length = state.get_inode(name)?.blocks.len() as u64 * BLOCK_BYTES;
            state.check_space(name, (offset + data.len() as u64).saturating_sub(length))?;
            let blocks = data.chunks(BLOCK_LENGTH).map(|block| data.slice_ref(block)).collect();
            let first_block = (offset / BLOCK_BYTES) as usize;
            state.change_data(name, DataChange::Write { first_block, blocks })?;
        }
        match durability {
            Durability::Deferred => Ok(()),
            Durability::Synced => self.sync_changes(name).await,
        }
    }

    /// Concurrent overwrites of different blocks become durable in any order.
    async fn overwrite(&self, name: FileName, offset: u64, buffers: Vec<Bytes>) -> Result<()> {
        let length: usize = buffers.iter().map(Bytes::len).sum();
        let first_block = (offset / BLOCK_BYTES) as usize;
        let end_block = first_block + length.div_ceil(BLOCK_LENGTH);
        self.write(name, offset, buffers, Durability::Deferred).await?;
        let last_change = self.simulate_sync().await?;
        let mut state = self.state.lock();
        let inode = state.get_inode(name)?;
        let is_synced = |(number, change): &mut (u64, DataChange)| {
            let range = change.get_block_range();
            *number <= last_change && range.start < end_block && first_block < range.end
        };
        for (_, change) in inode.unsynced_changes.extract_if(.., is_synced) {
            change.apply(&mut inode.durable_blocks);
        }
        Ok(())
    }

    async fn truncate(&self, name: FileName, length: u64) -> Result<()> {
        self.simulate_latency().await;
        let block_count = (length / BLOCK_BYTES) as usize;
        self.state.lock().change_data(name, DataChange::Truncate { block_count })?;
        self.sync_changes(name).await
    }

    /// As on a file system, the call opens the file first, and then follows it through any rename.
    async fn punch_holes(&self, name: FileName, ranges: Vec<Range<u64>>) -> Result<bool> {
        let inode_number = self.state.lock().get_inode_number(name)?;
        self.simulate_latency().await;
        let mut state = self.state.lock();
        let name =
            state.names.iter().find(|(_, inode)| **inode == inode_number).map(|(name, _)| *name);
        let Some(name) = name.filter(|_| state.supports_holes) else {
            return Ok(state.supports_holes);
        };
        for range in ranges {
            let [first_block, end_block] = [range.start, range.end].map(|offset| {
                assert!(offset.is_multiple_of(BLOCK_BYTES), "offset={offset} is not block-aligned");
                (offset / BLOCK_BYTES) as usize
            });
            state.punch_count += 1;
            state.change_data(name, DataChange::Punch(first_block..end_block))?;
        }
        Ok(true)
    }

    async fn get_free_bytes(&self) -> Result<u64> {
        Ok(self.state.lock().get_free_bytes())
    }
}
