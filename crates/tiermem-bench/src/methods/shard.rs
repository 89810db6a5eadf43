//! One shard with one group, in one process.
//!
//! The state machine, the three segment stores, the pack store and the archive service are the
//! production code. Raft is modelled as a delay before each entry, and the index is in memory.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tiermem_archive::{ArchiveOptions, ArchiveServer, DEFAULT_BUCKET};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{
    BootId, DEFAULT_TENANT, Epoch, FileId, GroupKey, KeyRange, Location, Member, Membership,
    NodeId, PackId, PayloadId, ShardId,
};
use tiermem_shard::{Command, GroupRecord, NewPayload, Outcome, PayloadRecord, query};
use tiermem_storage::disk::DirectDisk;
use tiermem_storage::index::{Index, MemoryIndex, Transaction};
use tiermem_storage::pack::{self, PackBuilder, PackStore};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{Lifetime, SegmentOptions, SegmentStore, SegmentWrite};
use tiermem_storage::{Extent, Payload, Tasks};

const BOOT: BootId = BootId([1; 16]);
const RAFT_DELAY: Duration = Duration::from_millis(1);
/// The nodes with a segment store.
pub const HOLDERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// An uploaded pack.
pub struct Upload {
    /// The pack and its size.
    pub pack_size: (PackId, u64),
    /// The copy of each payload, in order.
    pub locations: Vec<Location>,
}

pub struct LocalShard {
    pub index: MemoryIndex,
    pub group: GroupKey,
    pub packs: PackStore,
    /// Locked while an entry is applied.
    membership: Mutex<Membership>,
    stores: BTreeMap<NodeId, Arc<SegmentStore>>,
    sequence: AtomicU64,
    tasks: Tasks,
}

impl LocalShard {
    /// Starts the stores and an archive with the default latency and bandwidth in `directory`.
    pub async fn open(directory: &Path) -> Result<Self> {
        let (tasks, mut stores) = (Tasks::default(), BTreeMap::new());
        for node in HOLDERS {
            let disk = Arc::new(DirectDisk::open(&directory.join(node.to_string()))?);
            let options = SegmentOptions { node, boot: BOOT, capacity_bytes: 1 << 30 };
            stores.insert(node, SegmentStore::open(disk, options, &tasks).await?);
        }
        let archive = ArchiveServer::bind(ArchiveOptions {
            data_directory: directory.join("archive"),
            listen_address: ([127, 0, 0, 1], 0).into(),
            emulator: Default::default(),
            credentials: None,
            advertise_host: None,
        });
        let archive = archive.await?;
        let endpoint = format!("http://{}", archive.local_address());
        tasks.spawn(archive.serve(std::future::pending()));
        let objects = pack::connect(&format!("s3://{DEFAULT_BUCKET}"), Some(&endpoint))?;

        let index = MemoryIndex::default();
        let snapshot = index.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        tiermem_shard::initialize(&mut transaction, KeyRange::default());
        index.write(transaction.into_batch());
        let voters = || (1..=5).map(NodeId);
        let members = voters().map(|node| (node, Member { boot: Some(BOOT), index: 1 })).collect();
        Ok(Self {
            index,
            group: GroupKey::new(DEFAULT_TENANT, "methods", "group"),
            packs: PackStore::new(objects, BOOT),
            membership: Mutex::new(Membership {
                voters: voters().collect(),
                members,
                ..Membership::default()
            }),
            stores,
            sequence: AtomicU64::new(0),
            tasks,
        })
    }

    pub fn get_group(&self) -> Result<GroupRecord> {
        query::get_group(&*self.index.snapshot(), &self.group)?.context("the group is absent")
    }

    /// Applies `command` after the delay of a Raft entry.
    pub async fn propose(&self, command: Command) -> Result<Outcome> {
        tokio::time::sleep(RAFT_DELAY).await;
        self.apply_command(command)
    }

    /// Applies `command` as part of the previous entry.
    pub fn apply_command(&self, command: Command) -> Result<Outcome> {
        let (membership, snapshot) = (self.membership.lock(), self.index.snapshot());
        let mut transaction = Transaction::new(&*snapshot);
        let outcome = tiermem_shard::apply(&mut transaction, &membership, command)?;
        self.index.write(transaction.into_batch());
        Ok(outcome)
    }

    pub async fn begin_migration(&self) -> Result<Epoch> {
        match self.propose(Command::BeginMigration(vec![self.group.clone()])).await? {
            Outcome::Began(epoch) => Ok(epoch),
            other => bail!("BeginMigration had the outcome {other:?}"),
        }
    }

    pub fn create_payload(&self, data: Bytes) -> Payload {
        let id = PayloadId { boot: BOOT, sequence: self.sequence.fetch_add(1, Relaxed) };
        Payload { id, checksum: compute_checksum(&data), data }
    }

    /// Writes and fsyncs three copies of each payload.
    pub async fn write_copies(&self, payloads: &[Payload]) -> Result<Vec<NewPayload>> {
        let create_write = |payload: &Payload| SegmentWrite {
            group: self.group.clone(),
            lifetime: Lifetime::Long,
            payload: payload.clone(),
        };
        let writes = self.stores.values().map(|store| {
            store.write(payloads.iter().map(create_write).collect(), Priority::Foreground)
        });
        let copies = try_join_all(writes).await?;
        let describe_payload = |(index, payload): (usize, &Payload)| NewPayload {
            id: payload.id,
            size: payload.data.len() as u32,
            checksum: payload.checksum,
            locations: copies.iter().map(|locations| locations[index]).collect(),
            inline_data: None,
            uncompressed_size: None,
        };
        Ok(payloads.iter().enumerate().map(describe_payload).collect())
    }

    /// Reads each payload from the archive if it has a copy there, so that a read checks the
    /// result of a migration.
    pub async fn read_payloads(
        &self,
        records: &[&PayloadRecord],
        priority: Priority,
    ) -> Result<Vec<Payload>> {
        let mut reads: BTreeMap<FileId, (Vec<usize>, Vec<Extent>)> = BTreeMap::new();
        for (index, PayloadRecord { size, checksum, locations, .. }) in records.iter().enumerate() {
            let copy = locations
                .iter()
                .min_by_key(|copy| copy.holder())
                .context("a payload has no copy")?;
            let (indexes, extents) = reads.entry(copy.file).or_default();
            indexes.push(index);
            extents.push(Extent { offset: copy.offset, size: *size, checksum: *checksum });
        }
        let file_reads = reads.iter().map(|(file, (_, extents))| async move {
            match *file {
                FileId::Pack(pack) => self.packs.read(pack, extents, priority).await,
                FileId::Segment(id) => self.stores[&id.node].read(id, extents, priority).await,
            }
        });
        let values = try_join_all(file_reads).await?.into_iter().flatten();
        let indexes = reads.values().flat_map(|(indexes, _)| indexes);
        let values: BTreeMap<_, _> = indexes.zip(values).collect();
        let payloads = records.iter().zip(values.into_values());
        Ok(payloads
            .map(|(record, data)| Payload { id: record.id, checksum: record.checksum, data })
            .collect())
    }

    pub async fn upload_pack(&self, epoch: Epoch, payloads: Vec<Payload>) -> Result<Upload> {
        let ordinal = self.sequence.fetch_add(1, Relaxed) as u32;
        let pack = PackId { shard: ShardId(1), epoch, boot: BOOT, ordinal };
        let (mut builder, mut locations) = (PackBuilder::default(), Vec::new());
        for payload in payloads {
            locations.push(Location {
                file: FileId::Pack(pack),
                offset: builder.add(&self.group, payload)?,
            });
        }
        Ok(Upload { pack_size: (pack, self.packs.upload(pack, builder).await?), locations })
    }

    /// Copies local payloads into one pack, with the priority of an explicit move.
    pub async fn copy_to_archive(
        &self,
        epoch: Epoch,
        records: &[&PayloadRecord],
    ) -> Result<Upload> {
        self.upload_pack(epoch, self.read_payloads(records, Priority::Promotion).await?).await
    }
}

impl Drop for LocalShard {
    fn drop(&mut self) {
        self.tasks.stop();
    }
}
