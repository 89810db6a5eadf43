//! One agent that is active every day, and the record of when it last used each of its objects.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tiermem_client::{Bytes, Client, Group, Kind, Put, Snapshot};

use crate::payload::{PayloadCodec, WriteId};

const DAILY_TURN_COUNT: usize = 4;
const STATE_BYTES: usize = 8 << 10;
const PROFILE_BYTES: usize = 16 << 10;
const RECORD_BYTES: usize = 1 << 10;
const RECALLED_RECORD_COUNT: usize = 10;
/// The share of the turns that add a file, and of those that read one.
const FILE_PROBABILITY: f64 = 0.25;
/// File reads mostly select among this many of the newest files.
const RECENT_FILE_COUNT: usize = 14;
/// The oldest files, which the agent keeps reading all year.
const REFERENCE_FILE_COUNT: usize = 3;
/// The files of one read in a verification.
const FILE_BATCH_LENGTH: usize = 32;

/// Converts wall-clock time to the aging time since the start of the run.
#[derive(Clone, Copy)]
pub struct RunClock {
    pub start_time: Instant,
    pub time_scale: f64,
}

impl RunClock {
    pub fn get_time(&self) -> Duration {
        self.start_time.elapsed().mul_f64(self.time_scale)
    }
}

/// A value or a trace record, with times on the [`RunClock`].
#[derive(Clone, Copy)]
pub struct Item {
    write: WriteId,
    pub size: usize,
    pub write_time: Duration,
    pub access_time: Duration,
}

/// The indexes of the items of one read.
struct Selection {
    values: Vec<usize>,
    records: Range<usize>,
}

const STATE_INDEX: usize = 0;
/// The profile is written once and read in every turn.
const PROFILE_INDEX: usize = 1;
const FIRST_FILE_INDEX: usize = 2;

fn format_name(index: usize) -> String {
    format!("object-{index:06}")
}

/// An agent with one group.
pub struct Agent {
    group: Group,
    codec: PayloadCodec,
    random: SmallRng,
    write_count: u64,
    /// The state, the profile, and then the files from the oldest.
    values: Vec<Item>,
    records: Vec<Item>,
}

impl Agent {
    pub fn new(client: &Client, seed: u64, index: usize) -> Self {
        let namespace = format!("agent-{index}");
        Self {
            codec: PayloadCodec::new(seed, &namespace),
            group: client.group(namespace, "memory"),
            random: SmallRng::seed_from_u64(seed.wrapping_add(index as u64)),
            write_count: 0,
            values: Vec::new(),
            records: Vec::new(),
        }
    }

    pub fn list_items(&self) -> impl Iterator<Item = &Item> {
        self.values.iter().chain(&self.records)
    }

    /// Runs the turns of `day_count` days, of which each takes `day_duration` of wall-clock time.
    pub async fn run_days(
        &mut self,
        day_count: u32,
        day_duration: Duration,
        clock: RunClock,
    ) -> Result<()> {
        let mut days = tokio::time::interval(day_duration);
        for _ in 0..day_count {
            days.tick().await;
            for _ in 0..DAILY_TURN_COUNT {
                self.commit_turn(clock.get_time()).await?;
                self.recall_turn(clock.get_time()).await?;
            }
        }
        Ok(())
    }

    fn create_item(&mut self, size: usize, time: Duration) -> (Item, Bytes) {
        self.write_count += 1;
        let write = WriteId { commit: self.write_count, index: 0 };
        (
            Item { write, size, write_time: time, access_time: time },
            self.codec.generate(write, size),
        )
    }

    async fn commit_turn(&mut self, time: Duration) -> Result<()> {
        let (state, data) = self.create_item(STATE_BYTES, time);
        let mut commit = self.group.commit().put(format_name(STATE_INDEX), data);
        let new_size = if self.values.is_empty() {
            self.values.push(state);
            Some(PROFILE_BYTES)
        } else {
            self.values[STATE_INDEX] = state;
            // Log-uniform from 16 KiB to 512 KiB, with a mean of 143 KiB.
            let size = 2f64.powf(self.random.random_range(14.0..19.0)) as usize;
            self.random.random_bool(FILE_PROBABILITY).then_some(size)
        };
        if let Some((item, data)) = new_size.map(|size| self.create_item(size, time)) {
            commit =
                commit.put_with(format_name(self.values.len()), Put::new(data).kind(Kind::Blob));
            self.values.push(item);
        }
        let (items, records): (Vec<_>, Vec<_>) =
            (0..2).map(|_| self.create_item(RECORD_BYTES, time)).unzip();
        self.records.extend(items);
        Ok(commit.append("trace", records).await.map(drop)?)
    }

    async fn recall_turn(&mut self, time: Duration) -> Result<()> {
        let (value_count, record_count) = (self.values.len(), self.records.len());
        let mut values = vec![STATE_INDEX, PROFILE_INDEX];
        if value_count > FIRST_FILE_INDEX && self.random.random_bool(FILE_PROBABILITY) {
            let candidates = match self.random.random_range(0..100) {
                0..80 => {
                    value_count.saturating_sub(RECENT_FILE_COUNT).max(FIRST_FILE_INDEX)..value_count
                }
                80..95 => {
                    FIRST_FILE_INDEX..value_count.min(FIRST_FILE_INDEX + REFERENCE_FILE_COUNT)
                }
                _ => FIRST_FILE_INDEX..value_count,
            };
            values.push(self.random.random_range(candidates));
        }
        let records = record_count.saturating_sub(RECALLED_RECORD_COUNT)..record_count;
        values.iter().for_each(|index| self.values[*index].access_time = time);
        self.records[records.clone()].iter_mut().for_each(|record| record.access_time = time);
        self.read_selection(Selection { values, records }, true).await
    }

    /// Reads and verifies the items that were used at or after `min_access_time`, without a touch.
    pub async fn verify_items(&self, min_access_time: Duration) -> Result<()> {
        let is_selected = |index: &usize| self.values[*index].access_time >= min_access_time;
        let indexes: Vec<_> = (0..self.values.len()).filter(is_selected).collect();
        for batch in indexes.chunks(FILE_BATCH_LENGTH) {
            self.read_selection(Selection { values: batch.to_vec(), records: 0..0 }, false).await?;
        }
        let start = self.records.partition_point(|record| record.access_time < min_access_time);
        let selection = Selection { values: Vec::new(), records: start..self.records.len() };
        self.read_selection(selection, false).await
    }

    async fn read_selection(
        &self,
        Selection { values, records }: Selection,
        is_touch: bool,
    ) -> Result<()> {
        let read = self.group.read().objects(values.iter().copied().map(format_name));
        let read = read.trace_from("trace", records.start as u64, Some(records.len() as u64));
        let snapshot: Snapshot = if is_touch { read } else { read.no_touch() }.await?;
        let expected =
            values.iter().map(|index| &self.values[*index]).chain(&self.records[records.clone()]);
        let expected = expected.map(|item| (item.size, Some(item.write)));
        let actual = values.iter().filter_map(|index| snapshot.data(&format_name(*index)));
        let actual = actual.chain(snapshot.records("trace"));
        ensure!(
            actual.map(|data| (data.len(), self.codec.identify(data))).eq(expected),
            "wrong answer: the objects {values:?} or the records {records:?} of {} differ",
            self.group.namespace()
        );
        Ok(())
    }
}
