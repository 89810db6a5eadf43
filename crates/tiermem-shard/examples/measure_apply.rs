//! Measures the CPU time of the common commit, and the index size of an entry.
//!
//! `cargo run --release -p tiermem-shard --example measure_apply`

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use lsm_tree::config::CompressionPolicy;
use lsm_tree::{AbstractTree, CompressionType, Config, SequenceNumberCounter};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use tiermem_proto::{
    AgingTime, BootId, FileId, GroupKey, KeyRange, Location, Member, Membership, NodeId, PayloadId,
    SegmentId,
};
use tiermem_shard::{
    Command, Commit, NewPayload, ObjectKind, Operation, Outcome, RequestKey, WriteOutcome, apply,
    initialize,
};
use tiermem_storage::Tasks;
use tiermem_storage::index::{Direction, Index, IndexRead, LsmIndex, Rows, Transaction};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUP_COUNT: usize = 20_000;
const COMMIT_COUNT: usize = 100_000;
const PAYLOAD_BYTES: u32 = 2000;

#[derive(Default)]
struct ReadMeter {
    count: AtomicU64,
    elapsed_ns: AtomicU64,
}

/// Measures the point reads that reach the index. The common commit makes no scan.
struct MeteredIndex<'a>(&'a dyn IndexRead, &'a ReadMeter);

impl IndexRead for MeteredIndex<'_> {
    fn get(&self, key: &[u8]) -> tiermem_storage::Result<Option<Bytes>> {
        let start = Instant::now();
        let value = self.0.get(key);
        self.1.count.fetch_add(1, Ordering::Relaxed);
        self.1.elapsed_ns.fetch_add(start.elapsed().as_nanos() as u64, Ordering::Relaxed);
        value
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        self.0.scan(start, end, direction)
    }
}

struct Shard {
    index: LsmIndex,
    membership: Membership,
    boots: [BootId; 5],
    random: StdRng,
    payload_count: u64,
    _directory: tempfile::TempDir,
}

impl Shard {
    fn create() -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let index = LsmIndex::open(directory.path(), &Tasks::default())?;
        let snapshot = index.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        initialize(&mut transaction, KeyRange::default());
        index.write(transaction.into_batch());
        let mut random = StdRng::seed_from_u64(1);
        let boots: [BootId; 5] = std::array::from_fn(|_| BootId(random.random()));
        let members =
            (1..).map(NodeId).zip(boots.map(|boot| Member { boot: Some(boot), index: 1 }));
        let membership = Membership { members: members.collect(), ..Membership::default() };
        Ok(Self { index, membership, boots, random, payload_count: 0, _directory: directory })
    }

    fn create_payload(&mut self) -> NewPayload {
        self.payload_count += 1;
        let position = self.payload_count * u64::from(PAYLOAD_BYTES);
        let locations = (1..=3).map(NodeId).zip(self.boots).map(|(node, boot)| Location {
            file: FileId::Segment(SegmentId { node, boot, sequence: position >> 26 }),
            offset: (position + u64::from(node.0) * 1_234_567) % (1 << 26),
        });
        NewPayload {
            id: PayloadId { boot: self.boots[0], sequence: self.payload_count },
            size: PAYLOAD_BYTES,
            checksum: self.random.random(),
            locations: locations.collect(),
        }
    }

    /// Puts the objects `names`, and appends `record_count` records in one payload.
    fn create_commit(&mut self, group_index: usize, names: &[&str], record_count: u32) -> Command {
        let mut operations = Vec::new();
        for name in names {
            operations.push(Operation::Put {
                name: (*name).to_owned(),
                kind: ObjectKind::State,
                metadata: Default::default(),
                if_absent: false,
                payloads: vec![self.create_payload()],
            });
        }
        if let Some(record_size) = PAYLOAD_BYTES.checked_div(record_count) {
            operations.push(Operation::Append {
                name: "tool-calls".to_owned(),
                record_sizes: vec![record_size; record_count as usize],
                payloads: vec![self.create_payload()],
            });
        }
        let time_us = 1_800_000_000_000_000 + self.payload_count * 1013;
        let (namespace, group) =
            (format!("user-{}", group_index / 4), format!("chat-{group_index}"));
        Command::Commit(Commit {
            request: RequestKey { issue_time_us: time_us, nonce: self.random.random() },
            group: GroupKey::new("default", &namespace, &group),
            conditions: Vec::new(),
            operations,
            time: AgingTime(time_us),
            due_time: AgingTime(time_us) + Duration::from_secs(900),
        })
    }

    /// Applies `commands` in transactions of `batch_size`, and describes the mean cost of one.
    fn measure_commands(&self, commands: Vec<Command>, batch_size: usize) -> Result<String> {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let (count, reads) = (commands.len() as f64, ReadMeter::default());
        let (mut write_count, mut write_time) = (0, Duration::ZERO);
        let mut commands = commands.into_iter();
        let start = read_clock()?;
        while commands.len() > 0 {
            let snapshot = self.index.snapshot();
            let metered_index = MeteredIndex(&*snapshot, &reads);
            let mut transaction = Transaction::new(&metered_index);
            for command in commands.by_ref().take(batch_size) {
                let outcome = apply(&mut transaction, &self.membership, command)?;
                let is_applied =
                    matches!(outcome, Outcome::Done | Outcome::Write(WriteOutcome::Applied { .. }));
                ensure!(is_applied, "a command yielded {outcome:?}");
            }
            let batch = transaction.into_batch();
            write_count += batch.len();
            let write_start = Instant::now();
            self.index.write(batch);
            write_time += write_start.elapsed();
        }
        Ok(format!(
            "{:.1} us of CPU; {:.1} point reads in {:.1} us; {:.1} writes in {:.1} us",
            (read_clock()? - start).as_secs_f64() * 1e6 / count,
            reads.count.into_inner() as f64 / count,
            reads.elapsed_ns.into_inner() as f64 / 1e3 / count,
            write_count as f64 / count,
            write_time.as_secs_f64() * 1e6 / count,
        ))
    }
}

fn main() -> Result<()> {
    for (group_count, batch_size) in [(100, 1), (100, 16), (GROUP_COUNT, 1), (GROUP_COUNT, 16)] {
        let mut shard = Shard::create()?;
        let mut create_commits = |group_indexes: Vec<usize>| -> Vec<_> {
            let group_indexes = group_indexes.into_iter();
            group_indexes
                .map(|index| shard.create_commit(index, &["state", "summary"], 2))
                .collect()
        };
        let first_commits = create_commits((0..group_count).collect());
        let commits = create_commits((0..COMMIT_COUNT).map(|n| n * 7919 % group_count).collect());
        shard.measure_commands(first_commits, batch_size)?;
        let cost = shard.measure_commands(commits, batch_size)?;
        println!("commit, {group_count} groups, {batch_size} in a transaction: {cost}");
    }

    // Each object has its own commit, so it shares neither version nor time with its neighbors.
    let mut shard = Shard::create()?;
    let entry_count = GROUP_COUNT * 10;
    let commits = (0..entry_count).map(|index| {
        shard.create_commit(index * 7919 % GROUP_COUNT, &[&format!("memory-{index}")], 0)
    });
    let commits = commits.collect();
    shard.measure_commands(commits, entry_count)?;
    let collect = Command::CollectGarbage { request_floor_us: u64::MAX };
    let cost = shard.measure_commands(vec![collect; entry_count / 4096 + 1], 1)?;
    println!("CollectGarbage of 4096 request results: {cost}");

    // One compressed table of the live rows has the size that compaction converges to.
    let snapshot = shard.index.snapshot();
    let rows = snapshot.scan(&[0], &[0xFF], Direction::Forward).collect::<Result<Vec<_>, _>>()?;
    let row_bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    let directory = tempfile::tempdir()?;
    let tree =
        Config::new(&directory, SequenceNumberCounter::default(), SequenceNumberCounter::default())
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .open()?;
    for (key, value) in rows {
        tree.insert(key, value, 0);
    }
    tree.flush_active_memtable(0)?;
    println!(
        "object with three local copies: {} bytes of rows, {} bytes of disk",
        row_bytes / entry_count,
        tree.disk_space() / entry_count as u64
    );
    Ok(())
}
