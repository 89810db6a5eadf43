//! The memory of one simulated agent. Every byte derives from a seed, so every read is checked.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tiermem_client::{Bytes, Client, CommitBuilder, Group, Kind, Put, Snapshot};

const STATE: &str = "state";
const VECTORS: &str = "vectors";
const TRACE: &str = "tool-calls";
const FILE: &str = "file";

const STATE_BYTES: usize = 8 << 10;
const VECTOR_BYTES: usize = 4 << 10;
const RECORD_BYTES: usize = 1 << 10;
/// The size of the file that is attached to each conversation.
pub const FILE_BYTES: usize = 512 << 10;
const RECALLED_RECORD_COUNT: u64 = 10;

/// A sibling group and its expected content.
pub struct Conversation {
    /// The handle to the group.
    pub group: Group,
    seed: u64,
    turn_count: u64,
    version: u64,
}

impl Conversation {
    /// Describes a conversation that has not been stored yet.
    pub fn new(client: &Client, user: &str, name: &str) -> Self {
        Self { group: client.group(user, name), seed: rand::random(), turn_count: 0, version: 0 }
    }

    /// Stores the first turn as if it had happened `idle_time` ago.
    pub async fn import(&mut self, idle_time: Duration) -> Result<()> {
        self.commit_turn(self.group.commit().idle_time(idle_time)).await
    }

    /// Recalls the conversation and commits one turn. Returns the latency of the recall.
    pub async fn run_turn(&mut self) -> Result<Duration> {
        let latency = self.recall_context().await?;
        self.commit_turn(self.group.commit()).await?;
        Ok(latency)
    }

    /// Reads what a turn needs, which is a touch. Returns the latency.
    pub async fn recall_context(&self) -> Result<Duration> {
        let read = self.group.read().objects([STATE, VECTORS]);
        let start_time = Instant::now();
        let snapshot = read.trace_tail(TRACE, RECALLED_RECORD_COUNT).await?;
        let latency = start_time.elapsed();
        self.verify_turn(&snapshot, self.turn_count.saturating_sub(RECALLED_RECORD_COUNT))?;
        Ok(latency)
    }

    /// Reads the attached file, which is a touch. Returns the latency.
    pub async fn recall_file(&self) -> Result<Duration> {
        let start_time = Instant::now();
        let snapshot = self.group.read().object(FILE).await?;
        let latency = start_time.elapsed();
        self.verify_file(&snapshot)?;
        Ok(latency)
    }

    /// Reads and checks the whole group without touching it.
    pub async fn verify_all(&self) -> Result<()> {
        let read = self.group.read().objects([STATE, VECTORS, FILE]).trace(TRACE);
        let snapshot = read.no_touch().await?;
        self.verify_turn(&snapshot, 0)?;
        self.verify_file(&snapshot)
    }

    /// The number of stored turns.
    pub fn turn_count(&self) -> u64 {
        self.turn_count
    }

    async fn commit_turn(&mut self, commit: CommitBuilder) -> Result<()> {
        let turn = self.turn_count;
        let vectors = Put::new(self.generate_data(turn, VECTOR_BYTES)).kind(Kind::Vector);
        let mut commit = commit
            .if_version(self.version)
            .put(STATE, self.generate_data(turn, STATE_BYTES))
            .put_with(VECTORS, vectors)
            .append(TRACE, [self.generate_data(turn, RECORD_BYTES)]);
        if turn == 0 {
            let file = Put::new(self.generate_data(0, FILE_BYTES)).kind(Kind::Blob);
            commit = commit.put_with(FILE, file);
        }
        self.version = commit.await?.version;
        self.turn_count += 1;
        Ok(())
    }

    fn verify_turn(&self, snapshot: &Snapshot, first_offset: u64) -> Result<()> {
        self.check_part("version", snapshot.version == self.version)?;
        for (name, size) in [(STATE, STATE_BYTES), (VECTORS, VECTOR_BYTES)] {
            let expected =
                self.turn_count.checked_sub(1).map(|turn| self.generate_data(turn, size));
            self.check_part(name, snapshot.data(name) == expected.as_ref())?;
        }
        let records = (first_offset..self.turn_count).map(|t| self.generate_data(t, RECORD_BYTES));
        self.check_part(TRACE, snapshot.records(TRACE) == records.collect::<Vec<_>>())
    }

    fn verify_file(&self, snapshot: &Snapshot) -> Result<()> {
        self.check_part(FILE, snapshot.data(FILE) == Some(&self.generate_data(0, FILE_BYTES)))
    }

    fn check_part(&self, part: &str, is_correct: bool) -> Result<()> {
        let (namespace, name) = (self.group.namespace(), self.group.name());
        ensure!(is_correct, "a read of {namespace}/{name} returned the wrong {part}");
        Ok(())
    }

    /// Returns incompressible data. The parts of a turn differ in `size`, and so in content.
    fn generate_data(&self, turn: u64, size: usize) -> Bytes {
        let mut data = vec![0; size];
        SmallRng::seed_from_u64(self.seed ^ (turn << 32) ^ size as u64).fill_bytes(&mut data);
        data.into()
    }
}
