//! Groups of small objects, whose names and contents follow from a seed.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::Rng;
use tiermem_client::{Client, Group};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::latency::{LatencyHistogram, LatencySummary};
use crate::payload::{PayloadCodec, WriteId};
use crate::schedule::run_dispatcher;
use crate::tasks::run_concurrently;

pub const GROUP_LENGTH: u64 = 100;
pub const OBJECT_BYTES: u64 = 32;
const GROUPS_PER_NAMESPACE: u64 = 10;
const OBJECTS_PER_RECALL: usize = 3;
const CONCURRENT_COMMIT_COUNT: usize = 64;
/// A verification may wait for the archive.
const CONCURRENT_VERIFICATION_COUNT: usize = 384;

/// Three in ten groups belong to the wave.
pub fn is_in_wave(group_index: u64) -> bool {
    group_index % 10 < 3
}

#[derive(Clone)]
pub struct Dataset {
    pub client: Client,
    pub seed: u64,
    /// The idle time with which the groups of the wave are imported, and that of the others.
    pub idle_times: [Duration; 2],
}

impl Dataset {
    fn open_group(&self, index: u64) -> Group {
        let namespace = format!("user-{}", index / GROUPS_PER_NAMESPACE);
        self.client.group(namespace, format!("conversation-{index}"))
    }

    /// The name has 32 random hexadecimal digits, like a UUID, so it hardly compresses.
    fn describe_object(&self, group_index: u64, index: u64) -> (String, PayloadCodec, WriteId) {
        let number = group_index * GROUP_LENGTH + index;
        let name = format!("{:032x}", xxh3_128_with_seed(&number.to_le_bytes(), self.seed));
        let codec = PayloadCodec::new(self.seed, &name);
        (name, codec, WriteId { commit: number, index: 0 })
    }

    async fn import_group(self, group_index: u64) -> Result<()> {
        let idle_time = self.idle_times[usize::from(!is_in_wave(group_index))];
        let mut commit = self.open_group(group_index).commit().idle_time(idle_time);
        for index in 0..GROUP_LENGTH {
            let (name, codec, write) = self.describe_object(group_index, index);
            commit = commit.put(name, codec.generate(write, OBJECT_BYTES as usize));
        }
        Ok(commit.await.map(drop)?)
    }

    /// Writes each group in one commit.
    pub async fn import_groups(&self, indexes: Range<u64>) -> Result<()> {
        let start_time = Instant::now();
        let imports = indexes.map(|index| {
            if index > 0 && index % 20_000 == 0 {
                eprintln!("{} objects after {:.0?}", index * GROUP_LENGTH, start_time.elapsed());
            }
            self.clone().import_group(index)
        });
        run_concurrently(CONCURRENT_COMMIT_COUNT, imports).await
    }

    /// Reads and verifies random objects of a random group. It is no touch, so that the data stays
    /// on NVMe at every size of the data set.
    async fn recall_objects(self, group_count: u64, scheduled_time: Instant) -> Result<Duration> {
        let group_index = rand::random_range(0..group_count);
        let indexes: [_; OBJECTS_PER_RECALL] =
            std::array::from_fn(|_| rand::rng().random_range(0..GROUP_LENGTH));
        self.read_objects(group_index, indexes, scheduled_time).await
    }

    /// Reads and verifies every object of the first `group_count` groups.
    pub async fn verify_groups(&self, group_count: u64) -> Result<()> {
        let verify_group = |group_index| {
            let dataset = self.clone();
            async move {
                dataset.read_objects(group_index, 0..GROUP_LENGTH, Instant::now()).await.map(drop)
            }
        };
        run_concurrently(CONCURRENT_VERIFICATION_COUNT, (0..group_count).map(verify_group)).await
    }

    /// Reads and verifies the objects `indexes` of a group, and returns the latency since `scheduled_time`.
    async fn read_objects(
        &self,
        group_index: u64,
        indexes: impl IntoIterator<Item = u64>,
        scheduled_time: Instant,
    ) -> Result<Duration> {
        let objects = Vec::from_iter(
            indexes.into_iter().map(|index| self.describe_object(group_index, index)),
        );
        let names = objects.iter().map(|(name, ..)| name.clone());
        let snapshot = self.open_group(group_index).read().objects(names).no_touch().await?;
        let latency = scheduled_time.elapsed();
        for (name, codec, expected) in objects {
            let actual = snapshot.data(&name).and_then(|data| codec.identify(data));
            ensure!(
                actual == Some(expected),
                "wrong answer: {name} of group {group_index} is {actual:?}, expected {expected:?}"
            );
        }
        Ok(latency)
    }

    /// Sends `rate` recalls a second to the first `group_count` groups, open loop.
    pub async fn measure_recalls(
        &self,
        group_count: u64,
        rate: u32,
        duration: Duration,
    ) -> Result<LatencySummary> {
        self.measure_recalls_until(group_count, rate, duration, CancellationToken::new()).await
    }

    /// As [`Self::measure_recalls`], but `end` stops it before `duration`.
    pub async fn measure_recalls_until(
        &self,
        group_count: u64,
        rate: u32,
        duration: Duration,
        end: CancellationToken,
    ) -> Result<LatencySummary> {
        let dataset = self.clone();
        let recalls = run_dispatcher(end, move |timer| {
            let start_time = Instant::now();
            let offsets = (0..).map(|index| Duration::from_secs(index) / rate);
            let times = offsets.take_while(|offset| *offset < duration).map(|at| start_time + at);
            let times = times.take_while(|time| timer.sleep_until(*time));
            let spawn = |time| tokio::spawn(dataset.clone().recall_objects(group_count, time));
            times.map(spawn).collect::<Vec<_>>()
        });
        let mut histogram = LatencyHistogram::default();
        for latency in try_join_all(recalls.await?).await? {
            histogram.record_latency(latency?);
        }
        histogram.compute_summary().ok_or_else(|| anyhow::anyhow!("no recall was sent"))
    }
}
