//! The reads and commits of one group.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp1;
use tiermem_client::{Client, CommitBuilder, Group, Kind, Put, StatResponse, Tier};
use tiermem_proto::ErrorKind;
use tokio::time::Instant;

use super::plan::{Pattern, Role};
use crate::aging::DAY;
use crate::payload::{PayloadCodec, WriteId};

const STATE_BYTES: usize = 60 << 10;
const BLOB_BYTES: usize = 388 << 10;
const RECORD_BYTES: usize = 256;
const STATE: WriteId = WriteId { commit: 0, index: 0 };
const BLOB: WriteId = WriteId { commit: 1, index: 0 };
const APPEND_PROBABILITY: f64 = 0.25;

fn identify_record(offset: u64) -> WriteId {
    WriteId { commit: 2, index: offset }
}

/// Aging time since the start of the run.
#[derive(Clone, Copy)]
pub struct Clock {
    pub start_time: Instant,
    pub time_scale: u32,
}

impl Clock {
    pub fn get_time(self) -> Duration {
        self.start_time.elapsed() * self.time_scale
    }

    pub async fn sleep_until(self, time: Duration) {
        tokio::time::sleep_until(self.start_time + time / self.time_scale).await;
    }
}

/// One group and its counters. Only `run_accesses` appends, between its own reads.
pub struct Agent {
    pub pattern: Pattern,
    group: Group,
    codec: PayloadCodec,
    record_count: AtomicU64,
    /// Zero until the group exists.
    pub written_bytes: AtomicU64,
    pub refusal_count: AtomicU64,
    pub read_count: AtomicU64,
    pub dram_read_count: AtomicU64,
    pub archive_read_count: AtomicU64,
}

impl Agent {
    pub fn new(client: &Client, seed: u64, index: usize, pattern: Pattern) -> Self {
        let namespace = format!("{:?}-{index}", pattern.role);
        Self {
            pattern,
            codec: PayloadCodec::new(seed, &namespace),
            group: client.group(namespace, "memory"),
            record_count: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
            refusal_count: AtomicU64::new(0),
            read_count: AtomicU64::new(0),
            dram_read_count: AtomicU64::new(0),
            archive_read_count: AtomicU64::new(0),
        }
    }

    /// Returns false if a full tier has refused the commit.
    async fn send_commit(&self, commit: CommitBuilder, size: usize) -> Result<bool> {
        match commit.await {
            Err(error) if error.kind() == ErrorKind::TierFull => {
                self.refusal_count.fetch_add(1, Relaxed);
                Ok(false)
            }
            result => {
                result.with_context(|| format!("cannot commit to {}", self.group.namespace()))?;
                self.written_bytes.fetch_add(size as u64, Relaxed);
                Ok(true)
            }
        }
    }

    pub async fn create_group(&self) -> Result<bool> {
        let commit = self.group.commit().put("state", self.codec.generate(STATE, STATE_BYTES));
        if self.pattern.role != Role::Backfill {
            return self.send_commit(commit, STATE_BYTES).await;
        }
        let blob = Put::new(self.codec.generate(BLOB, BLOB_BYTES)).kind(Kind::Blob);
        self.send_commit(commit.put_with("blob", blob).idle_time(DAY), STATE_BYTES + BLOB_BYTES)
            .await
    }

    fn exists(&self) -> bool {
        self.written_bytes.load(Relaxed) > 0
    }

    pub async fn stat_group(&self) -> Result<StatResponse> {
        Ok(if self.exists() { self.group.stat().await? } else { StatResponse::default() })
    }

    /// A touch reads the state and the last record. Any other read covers the whole group.
    pub async fn read_group(&self, is_touch: bool) -> Result<()> {
        if !self.exists() {
            return Ok(());
        }
        let (read, record_count) =
            (self.group.read().object("state"), self.record_count.load(Relaxed));
        let (read, first_offset) = match is_touch {
            true => (read.trace_tail("trace", 1), record_count.saturating_sub(1)),
            false => (read.object("blob").trace("trace").no_touch(), 0),
        };
        let namespace = self.group.namespace();
        let snapshot = read.await.with_context(|| format!("cannot read {namespace}"))?;
        let values = ["state", "blob"].into_iter().filter_map(|name| snapshot.data(name));
        let actual = values.chain(snapshot.records("trace")).map(|data| self.codec.identify(data));
        let blob = (!is_touch && self.pattern.role == Role::Backfill).then_some(BLOB);
        let records = (first_offset..record_count).map(identify_record);
        let expected = [STATE].into_iter().chain(blob).chain(records).map(Some);
        let (actual, expected): (Vec<_>, Vec<_>) = (actual.collect(), expected.collect());
        ensure!(
            actual == expected,
            "wrong answer: {namespace} has {actual:?}, expected {expected:?}"
        );
        if is_touch {
            self.read_count.fetch_add(1, Relaxed);
            self.dram_read_count.fetch_add((snapshot.tier == Tier::Dram).into(), Relaxed);
            self.archive_read_count.fetch_add((snapshot.tier == Tier::Archive).into(), Relaxed);
        }
        Ok(())
    }

    /// An access that is due during the previous one starts after it.
    pub async fn run_accesses(&self, clock: Clock, seed: u64) -> Result<()> {
        let Pattern { role, period, active_times } = &self.pattern;
        let (mut rng, mut time) = (SmallRng::seed_from_u64(seed), active_times.start);
        if *role == Role::Backfill {
            clock.sleep_until(time).await;
            self.create_group().await?;
        }
        loop {
            let factor = match role {
                Role::Random | Role::Backfill => rng.sample(Exp1),
                _ => rng.random_range(0.9..1.1),
            };
            time = (time + period.mul_f64(factor)).max(clock.get_time());
            if time >= active_times.end {
                return Ok(());
            }
            clock.sleep_until(time).await;
            self.read_group(true).await?;
            if *role == Role::Random && self.exists() && rng.random_bool(APPEND_PROBABILITY) {
                let write = identify_record(self.record_count.load(Relaxed));
                let commit =
                    self.group.commit().append("trace", [self.codec.generate(write, RECORD_BYTES)]);
                let is_applied = self.send_commit(commit, RECORD_BYTES).await?;
                self.record_count.fetch_add(is_applied.into(), Relaxed);
            }
        }
    }
}
