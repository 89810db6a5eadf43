//! The state of the cutover model: the rows of one shard, the files, and the pending work.

use std::collections::BTreeSet;

use bytes::Bytes;
use imbl::OrdMap;
use tiermem_proto::{
    BootId, Epoch, FileId, GroupKey, KeyRange, Location, Member, Membership, NodeId, PackId,
    PayloadId, SegmentId, ShardId,
};
use tiermem_shard::{
    Command, DurableTier, FileRecord, GroupRecord, LOCAL_COPY_COUNT, Outcome, PayloadRecord,
    ShardRecord, Slot, query,
};
use tiermem_storage::index::{Transaction, WriteBatch};

/// The node that restarts and deletes segments. One missing copy already violates the copy rule,
/// so the other holders keep their segments.
pub(super) const HOLDER: NodeId = NodeId(1);
const INTACT_INDEX: &str = "the index is intact";

pub(super) fn create_group_key() -> GroupKey {
    GroupKey::new("t", "n", "g")
}

pub(super) fn create_boot_id(boot: u8) -> BootId {
    BootId([boot; 16])
}

/// The segments with `sequence` on three nodes. `boot` is that of [`HOLDER`].
pub(super) fn list_local_copies(boot: u8, sequence: u64) -> Vec<Location> {
    let nodes = (1..=LOCAL_COPY_COUNT as u32).map(NodeId);
    let segments = nodes.map(|node| {
        let boot = create_boot_id(if node == HOLDER { boot } else { 0 });
        FileId::Segment(SegmentId { node, boot, sequence })
    });
    segments.map(|file| Location { file, offset: 0 }).collect()
}

/// What an attempt has copied.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PayloadCopy {
    /// The version of the payload's slot.
    pub version: u64,
    pub id: PayloadId,
    /// The files that held the payload at that time.
    pub sources: Vec<FileId>,
    pub targets: Vec<FileId>,
    /// The copy has been confirmed, so entries may refer to it.
    pub is_durable: bool,
}

/// One migration attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Attempt {
    pub epoch: u64,
    pub is_demotion: bool,
    pub copy: Option<PayloadCopy>,
    /// Derived from the order of the commands, independently of the shard's own check.
    pub is_fenced: bool,
    /// A DELETE of its pack is in flight, and may take effect any number of times.
    pub is_delete_sent: bool,
}

impl Attempt {
    pub fn get_target_tier(&self) -> DurableTier {
        if self.is_demotion { DurableTier::Archive } else { DurableTier::Nvme }
    }

    pub fn get_pack(&self) -> PackId {
        PackId { shard: ShardId(1), epoch: Epoch(self.epoch), boot: BootId::default(), ordinal: 0 }
    }
}

/// A proposed `ReleaseSegments` command.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Release {
    pub boot: u8,
    /// The segments that the holder had at that time.
    pub candidates: Vec<SegmentId>,
}

/// A state of the cutover model.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    pub(super) rows: OrdMap<Bytes, Bytes>,
    /// The packs and the segments of [`HOLDER`] that exist.
    pub(super) files: BTreeSet<FileId>,
    pub(super) holder_boot: u8,
    /// The boot of [`HOLDER`] in the membership.
    pub(super) rejoined_boot: u8,
    /// For each write, the boot of [`HOLDER`] that stored its payload.
    pub(super) write_boots: Vec<u8>,
    pub(super) attempts: Vec<Attempt>,
    pub(super) releases: Vec<Release>,
    /// The payload of the last applied write, unless the group was deleted since.
    pub(super) expected_payload: Option<PayloadId>,
    pub(super) has_fenced_change: bool,
}

impl State {
    pub(super) fn initialize_shard(&mut self) {
        let mut transaction = Transaction::new(&self.rows);
        tiermem_shard::initialize(&mut transaction, KeyRange::default());
        let batch = transaction.into_batch();
        self.write_batch(batch);
    }

    pub(super) fn create_membership(&self) -> Membership {
        let copies = list_local_copies(self.rejoined_boot, 0);
        let segments = copies.iter().filter_map(Location::segment);
        let members = segments.map(|id| (id.node, Member { boot: Some(id.boot), index: 1 }));
        Membership { members: members.collect(), ..Membership::default() }
    }

    /// Runs the production state machine.
    pub(super) fn apply_command(&mut self, command: Command) -> Outcome {
        let mut transaction = Transaction::new(&self.rows);
        let outcome = tiermem_shard::apply(&mut transaction, &self.create_membership(), command);
        let batch = transaction.into_batch();
        self.write_batch(batch);
        outcome.expect(INTACT_INDEX)
    }

    fn write_batch(&mut self, batch: WriteBatch) {
        for (key, value) in batch {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
    }

    pub(super) fn get_shard(&self) -> ShardRecord {
        query::get_shard(&self.rows).expect(INTACT_INDEX)
    }

    pub(super) fn get_group(&self) -> Option<GroupRecord> {
        query::get_group(&self.rows, &create_group_key()).expect(INTACT_INDEX)
    }

    pub(super) fn get_file(&self, file: FileId) -> Option<FileRecord> {
        query::get_file(&self.rows, file).expect(INTACT_INDEX)
    }

    pub(super) fn list_payloads(&self) -> Vec<(Slot, PayloadRecord)> {
        query::list_payloads(&self.rows, &create_group_key(), Slot::default(), usize::MAX)
            .expect(INTACT_INDEX)
    }

    pub(super) fn list_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.files.iter().filter_map(|file| Location { file: *file, offset: 0 }.segment())
    }

    pub(super) fn has_file(&self, location: &Location) -> bool {
        location.holder().is_some_and(|node| node != HOLDER) || self.files.contains(&location.file)
    }
}
