//! A real shard state machine with a driver that copies no bytes.

use std::collections::BTreeMap;
use std::time::Duration;

use tiermem_config::Config;
use tiermem_placement::parts::plan_payload_touch;
use tiermem_placement::planner::Topology;
use tiermem_placement::space::Pressure;
use tiermem_placement::{
    Action, Attempt, Context, CopyReport, CopyTask, Decision, Job, JobOutcome, Policy,
    evaluate_group, plan_touch,
};
use tiermem_proto::{
    AgingTime, BootId, Epoch, FileId, GroupKey, KeyRange, Location, Member, Membership, NodeId,
    PackId, PayloadId, SegmentId, ShardId,
};
use tiermem_shard::{
    Command, Commit, GroupRecord, NewPayload, ObjectKind, Operation, Outcome, PayloadRecord,
    RequestKey, Slot, WriteOutcome, query,
};
use tiermem_storage::index::{Index, MemoryIndex, Transaction};

pub const BOOT: BootId = BootId([1; 16]);

pub struct TestShard {
    pub index: MemoryIndex,
    pub policy: Policy,
    pub topology: Topology,
    pub pressure: Pressure,
    pub now: AgingTime,
    /// The kind of new objects.
    pub object_kind: ObjectKind,
    /// Whether commits are imports.
    pub is_importing: bool,
    pub is_archive_down: bool,
    pub uploaded_bytes: u64,
    /// The bytes that promotions have read from the archive.
    pub downloaded_bytes: u64,
    pub membership: Membership,
    sequence: u64,
}

impl TestShard {
    pub fn new(config: &Config) -> Self {
        let nodes = || (1..=5).map(NodeId);
        let members = nodes().map(|node| (node, Member { boot: Some(BOOT), index: 1 })).collect();
        let index = MemoryIndex::default();
        let snapshot = index.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        tiermem_shard::initialize(&mut transaction, KeyRange::default());
        index.write(transaction.into_batch());
        let mut shard = Self {
            index,
            policy: Policy::new(config),
            topology: Topology {
                eligible: nodes().collect(),
                retained: nodes().collect(),
                ..Topology::default()
            },
            pressure: Pressure::Low,
            now: AgingTime(1 << 50),
            object_kind: ObjectKind::State,
            is_importing: false,
            is_archive_down: false,
            uploaded_bytes: 0,
            downloaded_bytes: 0,
            membership: Membership { voters: nodes().collect(), members, ..Membership::default() },
            sequence: 0,
        };
        shard.apply_command(Command::EnablePromptScheduling);
        shard
    }

    pub fn get_context(&self) -> Context<'_> {
        Context {
            policy: &self.policy,
            topology: &self.topology,
            pressure: self.pressure,
            now: self.now,
        }
    }

    pub fn apply_command(&mut self, command: Command) -> Outcome {
        let snapshot = self.index.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        let outcome = tiermem_shard::apply(&mut transaction, &self.membership, command).unwrap();
        self.index.write(transaction.into_batch());
        outcome
    }

    pub fn get_group(&self, group: &GroupKey) -> GroupRecord {
        query::get_group(&*self.index.snapshot(), group).unwrap().unwrap()
    }

    pub fn list_payloads(&self, group: &GroupKey) -> Vec<PayloadRecord> {
        let rows = query::list_payloads(&*self.index.snapshot(), group, Slot::default(), 1 << 20);
        rows.unwrap().into_iter().map(|(_, payload)| payload).collect()
    }

    fn allocate_location(&mut self, node: NodeId, sequence: u64) -> Location {
        self.sequence += 1;
        let file = FileId::Segment(SegmentId { node, boot: BOOT, sequence });
        Location { file, offset: self.sequence << 20 }
    }

    /// Commits `count` new objects of `size` bytes to segment 0 of the nodes 1 to 3, and returns
    /// their names.
    pub fn put_objects(&mut self, group: &GroupKey, count: usize, size: u32) -> Vec<String> {
        let mut names = Vec::new();
        let mut build_put = |_| {
            let locations = (1..=3).map(|node| self.allocate_location(NodeId(node), 0)).collect();
            let id = PayloadId { boot: BOOT, sequence: self.sequence };
            names.push(self.sequence.to_string());
            Operation::Put {
                name: self.sequence.to_string(),
                kind: self.object_kind,
                metadata: BTreeMap::new(),
                if_absent: false,
                payloads: vec![NewPayload {
                    id,
                    size,
                    checksum: 0,
                    locations,
                    inline_data: None,
                    uncompressed_size: None,
                }],
                document: None,
                ttl_us: None,
            }
        };
        let operations = (0..count).map(&mut build_put).collect();
        let request = RequestKey { issue_time_us: self.sequence, nonce: [0; 16] };
        let commit = Commit {
            time: self.now,
            due_time: self.policy.compute_due_time_after_write(self.now),
            ttl_start_time: tiermem_proto::TtlTime(self.now.0),
            is_import: self.is_importing,
            ..Commit::new(request, group.clone(), operations)
        };
        let outcome = self.apply_command(Command::Commit(commit));
        assert!(matches!(outcome, Outcome::Write(WriteOutcome::Applied { .. })), "{outcome:?}");
        names
    }

    /// Persists a read of all payloads.
    pub fn touch_group(&mut self, group: &GroupKey) {
        let rows = query::list_payloads(&*self.index.snapshot(), group, Slot::default(), 1 << 20);
        self.touch_payloads(group, &Vec::from_iter(rows.unwrap().into_iter().map(|row| row.0)));
    }

    /// Persists a read of `slots`, and returns whether that has changed payload rows.
    pub fn touch_payloads(&mut self, group: &GroupKey, slots: &[Slot]) -> bool {
        let (snapshot, record) = (self.index.snapshot(), self.get_group(group));
        let payload_touch =
            plan_payload_touch(&*snapshot, group, &record, slots, self.now, &self.get_context())
                .unwrap();
        self.apply_command(Command::TouchPayloads(Vec::from_iter(payload_touch.clone())));
        let touch = plan_touch(group, &self.get_group(group), self.now, &self.policy);
        self.apply_command(Command::Touch(touch.into_iter().collect()));
        payload_touch.is_some()
    }

    pub fn copy_payloads(&mut self, epoch: Epoch, tasks: Vec<CopyTask>) -> CopyReport {
        self.sequence += 1;
        let pack = PackId { shard: ShardId(1), epoch, boot: BOOT, ordinal: self.sequence as u32 };
        let (mut copies, mut offset) = (Vec::new(), 0);
        for task in tasks {
            let holders = task.additions.holders.iter();
            let mut added: Vec<_> =
                holders.map(|node| self.allocate_location(*node, epoch.0)).collect();
            if task.additions.upload && !self.is_archive_down {
                added.push(Location { file: FileId::Pack(pack), offset });
                offset += u64::from(task.payload.size);
            }
            self.downloaded_bytes +=
                task.payload.usage().cold_bytes * task.additions.holders.len() as u64;
            copies.push((task, added));
        }
        self.uploaded_bytes += offset;
        CopyReport { copies, pack_sizes: vec![(pack, offset)] }
    }

    /// Runs one attempt. `interleave` runs before each action, and abandons the attempt by
    /// returning false.
    pub fn run_attempt(
        &mut self,
        jobs: Vec<Job>,
        mut interleave: impl FnMut(&mut Self, &Action) -> bool,
    ) -> Vec<JobOutcome> {
        let groups = jobs.iter().map(|job| job.group.clone()).collect();
        let Outcome::Began(epoch) = self.apply_command(Command::BeginMigration(groups)) else {
            panic!("expected an epoch");
        };
        let mut attempt = Attempt::new(epoch, jobs);
        loop {
            let action = attempt.plan_step(&*self.index.snapshot(), &self.get_context()).unwrap();
            if !interleave(self, &action) {
                break;
            }
            match action {
                Action::Copy(tasks) => attempt.record_copies(self.copy_payloads(epoch, tasks)),
                Action::Relocate(entry) => match self.apply_command(Command::Relocate(entry)) {
                    Outcome::Relocated(results) => attempt.record_relocation(results),
                    other => panic!("unexpected outcome {other:?}"),
                },
                Action::Yield | Action::Wait => {}
                Action::Finish => break,
            }
        }
        self.apply_command(Command::CloseAttempts(vec![epoch]));
        attempt.list_outcomes().into_iter().map(|(_, outcome)| outcome).collect()
    }

    /// Evaluates the due groups, stores their schedules, and returns their jobs.
    pub fn evaluate_due_groups(&mut self) -> Vec<Job> {
        let snapshot = self.index.snapshot();
        let mut jobs = Vec::new();
        for (_, group) in query::list_due_groups(&*snapshot, None, self.now, 1000).unwrap() {
            let record = self.get_group(&group);
            match evaluate_group(&*snapshot, &group, &record, &self.get_context()).unwrap() {
                Decision::Migrate(job) => jobs.push(job),
                Decision::Wait(schedule) => {
                    drop(self.apply_command(Command::Schedule(vec![schedule])))
                }
            }
        }
        jobs
    }

    /// Advances the clock, runs the placement loop, and checks that it leaves no group due.
    pub fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        if self.run_pass() {
            return;
        }
        // Only a job for parts leaves its group due, so that a further pass schedules it.
        let groups = query::list_group_records(&*self.index.snapshot(), None, 1000).unwrap();
        let has_parts = groups.iter().any(|(_, group)| group.extension.parts.cursor().version > 0);
        assert!(has_parts && (0..2).any(|_| self.run_pass()), "a group is still due: {groups:?}");
    }

    /// Runs one pass of the placement loop, and returns whether it has left no group due.
    pub fn run_pass(&mut self) -> bool {
        let jobs = self.evaluate_due_groups();
        if !jobs.is_empty() {
            let outcomes = self.run_attempt(jobs, |_, _| true);
            assert!(outcomes.iter().all(|outcome| *outcome == JobOutcome::Completed));
        }
        query::list_due_groups(&*self.index.snapshot(), None, self.now, 1).unwrap().is_empty()
    }
}
