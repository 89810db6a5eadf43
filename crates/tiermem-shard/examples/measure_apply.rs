//! Measures the CPU time of the commit and the recall of a turn, on the LSM index of one node.
//!
//! `cargo run --release -p tiermem-shard --example measure_apply [COMMITS_PER_BATCH] [TURN_COUNT]`

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};
use tiermem_proto::{
    AgingTime, BootId, FileId, GroupKey, KeyRange, Location, Member, Membership, NodeId, PayloadId,
    SegmentId, TtlTime, api, codec,
};
use tiermem_shard::{
    Command, Commit, NewPayload, ObjectKind, Operation, Outcome, RequestKey, WriteOutcome,
    apply_batch, decode_entry, encode_entry, initialize, query,
};
use tiermem_storage::Tasks;
use tiermem_storage::index::{Index, Keyspace, LsmIndex, Transaction};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUP_COUNT: usize = 20_000;
const SHARD_COUNT: u32 = 10;
/// The node leads these shards, so it resolves their recalls.
const LED_SHARD_COUNT: usize = 2;
/// The cluster time between turns, at 20,000 turns a second.
const TURN_INTERVAL_US: u64 = 50;
/// A node flushes its index every 5 s.
const TURNS_PER_FLUSH: u64 = 100_000;
/// Shorter than the default, so that a short run includes the removal of request results.
const DEDUPLICATION_WINDOW_US: u64 = 10_000_000;

fn read_clock(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).expect("a CPU time is not negative")
}

/// The CPU time of the calling thread in one kind of operation.
#[derive(Default)]
struct Meter(Duration);

impl Meter {
    fn measure<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        let start = read_clock(ClockId::ThreadCPUTime);
        let result = operation();
        self.0 += read_clock(ClockId::ThreadCPUTime) - start;
        result
    }
}

struct Generator {
    boots: [BootId; 5],
    random: SmallRng,
    payload_count: u64,
    /// The bytes written to the segments of short-lived and of long-lived payloads.
    stream_bytes: [u64; 2],
    time_us: u64,
}

impl Generator {
    fn create_payload(&mut self, stream: usize, size: u32) -> Vec<NewPayload> {
        self.payload_count += 1;
        self.stream_bytes[stream] += u64::from(size);
        let position = self.stream_bytes[stream];
        let sequence = (position >> 26) * 2 + stream as u64;
        let locations = (1..=3).map(NodeId).zip(self.boots).map(|(node, boot)| Location {
            file: FileId::Segment(SegmentId { node, boot, sequence }),
            offset: (position + u64::from(node.0) * 1_234_567) % (1 << 26),
        });
        let id = PayloadId { boot: self.boots[0], sequence: self.payload_count };
        let checksum = self.random.random();
        vec![NewPayload {
            id,
            size,
            checksum,
            locations: locations.collect(),
            inline_data: None,
            uncompressed_size: None,
        }]
    }

    fn encode_commit(&mut self, group: &GroupKey, record_count: u32) -> Bytes {
        let values = [("state", ObjectKind::State, 8192), ("vector", ObjectKind::Vector, 4096)];
        let mut operations = Vec::from(values.map(|(name, kind, size)| Operation::Put {
            name: name.to_owned(),
            kind,
            metadata: Default::default(),
            if_absent: false,
            payloads: self.create_payload(0, size),
            document: None,
            ttl_us: None,
        }));
        operations.push(Operation::Append {
            name: "trace".to_owned(),
            record_sizes: vec![1024; record_count as usize],
            payloads: self.create_payload(1, 1024 * record_count),
            initial_offset: None,
        });
        self.time_us += TURN_INTERVAL_US;
        let request = RequestKey { issue_time_us: self.time_us, nonce: self.random.random() };
        let command = Command::Commit(Commit {
            time: AgingTime(self.time_us),
            due_time: AgingTime(self.time_us) + Duration::from_secs(900),
            ttl_start_time: TtlTime(self.time_us),
            ..Commit::new(request, group.clone(), operations)
        });
        encode_entry(&command).into()
    }
}

struct Node {
    index: LsmIndex,
    membership: Membership,
}

impl Node {
    fn open_shard(&self, shard: usize) -> Keyspace {
        Keyspace::new(self.index.snapshot(), Bytes::from(vec![1, 0, 0, 0, shard as u8]))
    }

    fn update_shard(
        &self,
        shard: usize,
        update: impl FnOnce(&mut Transaction<'_>) -> Result<()>,
    ) -> Result<()> {
        let rows = self.open_shard(shard);
        let mut transaction = Transaction::new(&rows);
        update(&mut transaction)?;
        let (prefix, changes) = (rows.qualify(&[]), transaction.into_changes());
        drop(rows);
        self.index.write_changes(&prefix, &changes, Vec::new());
        Ok(())
    }

    fn apply_commands(&self, shard: usize, commands: &[Bytes]) -> Result<()> {
        self.update_shard(shard, |transaction| {
            let decode = |command: &Bytes| Ok((&self.membership, decode_entry(command)?));
            for outcome in apply_batch(transaction, commands.iter().map(decode))? {
                let is_applied =
                    matches!(outcome, Outcome::Done | Outcome::Write(WriteOutcome::Applied { .. }));
                ensure!(is_applied, "a command yielded {outcome:?}");
            }
            Ok(())
        })
    }

    fn collect_garbage(&self, shard: usize, request_floor_us: u64) -> Result<()> {
        while query::has_garbage(&self.open_shard(shard), request_floor_us)? {
            let command = codec::encode(&Command::CollectGarbage { request_floor_us });
            self.apply_commands(shard, &[command.into()])?;
        }
        Ok(())
    }

    fn resolve_recall(
        &self,
        shard: usize,
        group: &GroupKey,
        read: &api::ReadRequest,
    ) -> Result<()> {
        let plan = query::plan_read(&self.open_shard(shard), group, read)??;
        let bytes: usize = plan.slices.iter().map(|slice| slice.range.len()).sum();
        ensure!(bytes == 22 << 10, "a recall selected {bytes} bytes");
        Ok(())
    }
}

fn create_recall() -> api::ReadRequest {
    let read_object = |name: &str| api::ObjectRead { name: name.to_owned(), ..Default::default() };
    let start = Some(api::trace_read::Start::Last(10));
    api::ReadRequest {
        objects: vec![read_object("state"), read_object("vector")],
        traces: vec![api::TraceRead { name: "trace".to_owned(), start, limit: None }],
        ..Default::default()
    }
}

fn main() -> Result<()> {
    let get_argument = |position, default| {
        std::env::args().nth(position).map_or(Ok(default), |text| text.parse::<u64>())
    };
    let (batch_length, turn_count) = (get_argument(1, 8)?, get_argument(2, 1_000_000)?);
    let directory = tempfile::tempdir()?;
    let mut random = SmallRng::seed_from_u64(1);
    let boots: [BootId; 5] = std::array::from_fn(|_| BootId(random.random()));
    let members = (1..).map(NodeId).zip(boots.map(|boot| Member { boot: Some(boot), index: 1 }));
    let node = Node {
        index: LsmIndex::open(directory.path(), &Tasks::default())?,
        membership: Membership { members: members.collect(), ..Membership::default() },
    };
    let time_us = 1_800_000_000_000_000;
    let mut generator =
        Generator { boots, random, payload_count: 0, stream_bytes: [0; 2], time_us };

    let ranges = KeyRange::split_evenly(SHARD_COUNT);
    for (shard, range) in ranges.iter().enumerate() {
        node.update_shard(shard, |transaction| {
            initialize(transaction, range.clone());
            Ok(())
        })?;
    }
    let mut groups = Vec::new();
    for index in 0..GROUP_COUNT {
        let group =
            GroupKey::new("default", &format!("user-{}", index / 4), &format!("chat-{index}"));
        let shard = ranges.iter().take_while(|range| !range.contains(group.as_bytes())).count();
        node.apply_commands(shard, &[generator.encode_commit(&group, 10)])?;
        groups.push((shard, group));
    }

    let (popularity, recall) = (Zipf::new(GROUP_COUNT as f64, 0.9)?, create_recall());
    let read_background_time =
        || read_clock(ClockId::ProcessCPUTime).saturating_sub(read_clock(ClockId::ThreadCPUTime));
    let background_start = read_background_time();
    let (mut commits, mut recalls, mut recall_count) = (Meter::default(), Meter::default(), 0);
    let mut queues = vec![(Vec::new(), Vec::new()); ranges.len()];
    for turn in 1..=turn_count {
        let (shard, group) = &groups[generator.random.sample(popularity) as usize - 1];
        let (commands, recalled_groups) = &mut queues[*shard];
        commands.push(generator.encode_commit(group, 2));
        recalled_groups.extend((*shard < LED_SHARD_COUNT).then_some(group));
        if commands.len() as u64 == batch_length {
            if !recalled_groups.is_empty() {
                recall_count += recalled_groups.len() as u64;
                let resolve = |group| node.resolve_recall(*shard, group, &recall);
                recalls.measure(|| recalled_groups.drain(..).try_for_each(resolve))?;
            }
            commits.measure(|| node.apply_commands(*shard, &std::mem::take(commands)))?;
        }
        if turn % TURNS_PER_FLUSH == 0 {
            let floor_us = generator.time_us - DEDUPLICATION_WINDOW_US;
            let collect = |shard| node.collect_garbage(shard, floor_us);
            commits.measure(|| (0..ranges.len()).try_for_each(collect))?;
            futures::executor::block_on(node.index.flush())?;
        }
    }
    node.index.close();
    let divide = |time: Duration, count: u64| time.as_secs_f64() * 1e6 / count as f64;
    println!(
        "batch {batch_length}: apply {:.1} us, flush and compaction {:.1} us, recall {:.1} us, \
         {} B of index a turn",
        divide(commits.0, turn_count),
        divide(read_background_time() - background_start, turn_count),
        divide(recalls.0, recall_count),
        node.index.disk_bytes() / turn_count,
    );
    Ok(())
}
