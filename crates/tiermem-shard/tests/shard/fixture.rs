//! A shard with five members, and builders of commands.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use tiermem_proto::{
    AgingTime, BootId, Epoch, Error, ErrorKind, FileId, GroupKey, KeyRange, Location, Member,
    Membership, NodeId, PackId, PayloadId, SegmentId, ShardId, TtlTime, api, codec,
};
pub use tiermem_shard::*;
use tiermem_storage::index::{Direction, Index, IndexRead, MemoryIndex, Transaction};

/// Stands for one byte of data: the sequence number of its payload and its offset there.
pub type ByteId = (u64, u32);

pub struct Shard {
    index: MemoryIndex,
    pub membership: Membership,
    /// The number of rows that the latest command wrote or deleted.
    pub write_count: usize,
    /// The issue time of the latest request.
    pub request_count: u64,
    /// The applied commands, each with its membership and outcome.
    history: Vec<(Membership, Command, Outcome)>,
}

impl Shard {
    pub fn new() -> Self {
        Self::with_range(KeyRange::default())
    }

    pub fn with_range(range: KeyRange) -> Self {
        let index = MemoryIndex::default();
        let snapshot = index.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        initialize(&mut transaction, range);
        index.write(transaction.into_batch());
        let mut shard = Self {
            index,
            membership: Membership::default(),
            write_count: 0,
            request_count: 0,
            history: Vec::new(),
        };
        (1..=5).for_each(|node| shard.rejoin(node, 1));
        shard
    }

    pub fn rejoin(&mut self, node: u32, boot: u8) {
        let member = Member { boot: Some(BootId([boot; 16])), index: 0 };
        self.membership.members.insert(NodeId(node), member);
    }

    pub fn remove_member(&mut self, node: u32) {
        self.membership.members.remove(&NodeId(node));
    }

    pub fn snapshot(&self) -> Arc<dyn IndexRead> {
        self.index.snapshot()
    }

    pub fn list_rows(&self) -> Vec<(Bytes, Bytes)> {
        self.snapshot().scan(&[0], &[0xFF], Direction::Forward).map(Result::unwrap).collect()
    }

    pub fn apply_unverified(&mut self, command: Command) -> Outcome {
        self.apply_entry(&encode_entry(&command).into())
    }

    pub fn apply_entry(&mut self, entry: &Bytes) -> Outcome {
        let command = decode_entry(entry).unwrap();
        let snapshot = self.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        let outcome = apply(&mut transaction, &self.membership, command.clone()).unwrap();
        self.history.push((self.membership.clone(), command, outcome.clone()));
        let batch = transaction.into_batch();
        self.write_count = batch.len();
        self.index.write(batch);
        outcome
    }

    /// Changes the rows without a command, as a repair or a restore does.
    pub fn update_rows(
        &mut self,
        update: impl FnOnce(&mut Transaction<'_>, &Membership) -> tiermem_storage::Result<()>,
    ) {
        let snapshot = self.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        update(&mut transaction, &self.membership).unwrap();
        self.index.write(transaction.into_batch());
    }

    /// Asserts that a replica which applies all commands in batches has the same outcomes and rows,
    /// and that a repair leaves those rows unchanged.
    pub fn verify_batched_replay(&self) {
        let replica = Self::new();
        for batch in self.history.chunk_by(|left, right| left.0 == right.0) {
            let snapshot = replica.snapshot();
            let mut transaction = Transaction::new(&*snapshot);
            let commands = batch.iter().map(|(_, command, _)| Ok((&batch[0].0, command.clone())));
            let outcomes = apply_batch(&mut transaction, commands).unwrap();
            assert!(outcomes.iter().eq(batch.iter().map(|(_, _, outcome)| outcome)));
            replica.index.write(transaction.into_batch());
        }
        assert_eq!(replica.list_rows(), self.list_rows());
        crate::rebuild::verify_repair(self, Transaction::new(&*replica.snapshot()));
    }

    /// Applies `command` and verifies the invariants.
    pub fn apply(&mut self, command: Command) -> Outcome {
        let outcome = self.apply_unverified(command);
        self.audit();
        outcome
    }

    pub fn audit(&self) -> Audit {
        verify_invariants(&*self.snapshot(), &self.membership).unwrap()
    }

    pub fn create_request(&mut self) -> RequestKey {
        self.request_count += 1;
        RequestKey { issue_time_us: self.request_count, nonce: [7; 16] }
    }

    /// Builds a commit at time 100 that is due at time 200.
    pub fn build_commit(&mut self, group: &GroupKey, operations: Vec<Operation>) -> Commit {
        Commit {
            time: AgingTime(100),
            due_time: AgingTime(200),
            ttl_start_time: TtlTime(100),
            ..Commit::new(self.create_request(), group.clone(), operations)
        }
    }

    pub fn write(&mut self, commit: &Commit) -> WriteOutcome {
        match self.apply(Command::Commit(commit.clone())) {
            Outcome::Write(outcome) => outcome,
            other => panic!("a commit yielded {other:?}"),
        }
    }

    /// Applies a commit that must succeed.
    pub fn commit(&mut self, group: &GroupKey, operations: Vec<Operation>) -> Receipt {
        self.commit_with_ttl_start(group, operations, 100)
    }

    /// As [`Self::commit`], with a TTL that counts from `time`.
    pub fn commit_with_ttl_start(
        &mut self,
        group: &GroupKey,
        operations: Vec<Operation>,
        time: u64,
    ) -> Receipt {
        let commit =
            Commit { ttl_start_time: TtlTime(time), ..self.build_commit(group, operations) };
        match self.write(&commit) {
            WriteOutcome::Applied { receipt, .. } => receipt,
            other => panic!("{commit:?} yielded {other:?}"),
        }
    }

    pub fn build_namespace_deletion(&mut self, namespace: &str) -> Command {
        let request = self.create_request();
        Command::DeleteNamespace {
            request,
            tenant: "t".into(),
            namespace: namespace.into(),
            guard: Default::default(),
        }
    }

    /// Empties the garbage queue, and returns the number of commands that this took.
    pub fn collect_garbage(&mut self) -> usize {
        let mut command_count = 0;
        while query::has_garbage(&*self.snapshot(), 0).unwrap() {
            self.apply(Command::CollectGarbage { request_floor_us: 0 });
            command_count += 1;
        }
        command_count
    }

    pub fn begin_migration(&mut self, group: &GroupKey) -> Epoch {
        match self.apply(Command::BeginMigration(vec![group.clone()])) {
            Outcome::Began(epoch) => epoch,
            other => panic!("BeginMigration yielded {other:?}"),
        }
    }

    /// Builds the same change for every payload of `group`.
    pub fn build_relocation(
        &self,
        epoch: Epoch,
        group: &GroupKey,
        added: &[Location],
        removed: &[Location],
    ) -> Relocate {
        let changes = self.list_payloads(group).into_iter().map(|(slot, payload)| LocationChange {
            slot,
            id: payload.id,
            added: added.to_vec(),
            removed: removed.to_vec(),
        });
        let relocation =
            GroupRelocation { group: group.clone(), changes: changes.collect(), cutover: None };
        let pack_sizes = added.iter().filter_map(Location::pack).map(|pack| (pack, 1000)).collect();
        Relocate { epoch, pack_sizes, groups: vec![relocation], extension: Default::default() }
    }

    /// Applies the relocation of one group.
    pub fn relocate(&mut self, relocate: &Relocate) -> Result<(), RelocateError> {
        match self.apply(Command::Relocate(relocate.clone())) {
            Outcome::Relocated(results) => results[0],
            other => panic!("Relocate yielded {other:?}"),
        }
    }

    pub fn get_record(&self) -> ShardRecord {
        query::get_shard(&*self.snapshot()).unwrap()
    }

    pub fn get_group(&self, group: &GroupKey) -> Option<GroupRecord> {
        query::get_group(&*self.snapshot(), group).unwrap()
    }

    pub fn get_file(&self, location: Location) -> Option<FileRecord> {
        query::get_file(&*self.snapshot(), location.file).unwrap()
    }

    pub fn list_payloads(&self, group: &GroupKey) -> Vec<(Slot, PayloadRecord)> {
        query::list_payloads(&*self.snapshot(), group, Slot::default(), usize::MAX).unwrap()
    }

    pub fn read(
        &self,
        group: &GroupKey,
        request: &api::ReadRequest,
    ) -> Result<(api::ReadResponse, Vec<ByteId>), Error> {
        let plan = query::plan_read(&*self.snapshot(), group, request).unwrap()?;
        let slices = plan.slices.into_iter();
        let data = slices.flat_map(|slice| list_bytes(slice.payload.id.sequence, slice.range));
        Ok((plan.response, data.collect()))
    }
}

pub fn list_bytes(sequence: u64, range: Range<u32>) -> Vec<ByteId> {
    assert!(!range.is_empty());
    range.map(|offset| (sequence, offset)).collect()
}

pub fn create_key(namespace: &str, group: &str) -> GroupKey {
    GroupKey::new("t", namespace, group)
}

pub fn locate_in_segment(node: u32, boot: u8, sequence: u64) -> Location {
    let segment = SegmentId { node: NodeId(node), boot: BootId([boot; 16]), sequence };
    Location { file: FileId::Segment(segment), offset: 0 }
}

/// The first segment of the first boot of `node`.
pub fn locate_on_node(node: u32) -> Location {
    locate_in_segment(node, 1, 0)
}

pub fn locate_in_pack(epoch: Epoch) -> Location {
    let pack = PackId { shard: ShardId(1), epoch, boot: BootId([1; 16]), ordinal: 0 };
    Location { file: FileId::Pack(pack), offset: 0 }
}

/// A payload on the nodes 1, 2 and 3.
pub fn create_payload(sequence: u64, size: u32) -> NewPayload {
    let id = PayloadId { boot: BootId([1; 16]), sequence };
    NewPayload {
        id,
        size,
        checksum: 0,
        locations: [1, 2, 3].map(locate_on_node).to_vec(),
        inline_data: None,
        uncompressed_size: None,
    }
}

pub fn build_put(name: &str, payloads: Vec<NewPayload>) -> Operation {
    let (kind, metadata) = (ObjectKind::State, Default::default());
    Operation::Put {
        name: name.into(),
        kind,
        metadata,
        if_absent: false,
        payloads,
        document: None,
        ttl_us: None,
    }
}

/// An append with one record for each payload.
pub fn build_append(name: &str, payloads: Vec<NewPayload>) -> Operation {
    let record_sizes = payloads.iter().map(|payload| payload.size).collect();
    Operation::Append { name: name.into(), record_sizes, payloads, initial_offset: None }
}

pub fn build_release(
    node: u32,
    boot: u8,
    below_sequence: u64,
    exceptions: &[u64],
    candidates: &[Location],
) -> Command {
    let exceptions = exceptions.iter().copied().collect();
    Command::ReleaseSegments {
        node: NodeId(node),
        fence: SegmentFence { boot: BootId([boot; 16]), below_sequence, exceptions },
        candidates: candidates.iter().filter_map(Location::segment).collect(),
    }
}

pub fn expect_refusal(outcome: WriteOutcome) -> Error {
    match outcome {
        WriteOutcome::Refused(error) => error,
        other => panic!("expected a refusal, but got {other:?}"),
    }
}
