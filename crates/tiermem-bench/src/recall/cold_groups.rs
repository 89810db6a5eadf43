//! Groups of 1,000 small objects that are written over 30 days, and read after they have cooled.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::Serialize;
use tiermem_client::{Client, Group, Kind, Put, Tier};

use super::report::ColdGroupRow;
use crate::convergence::{count_gets, wait_for_quiet_archive};
use crate::payload::{PayloadCodec, WriteId};

const OBJECT_COUNT: usize = 1000;
const DAY_COUNT: usize = 30;
const GROUP_SIZES: [usize; 2] = [1 << 20, 16 << 20];
const CONCURRENT_READER_COUNT: usize = 8;

/// The first read of a cold group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    AllObjects,
    OneObject,
    /// Several clients read all objects at once.
    Concurrent,
}

struct ColdGroup {
    group: Group,
    codec: PayloadCodec,
    sizes: Vec<usize>,
    access: Access,
}

fn format_name(index: usize) -> String {
    format!("object-{index:04}")
}

fn identify_object(index: usize) -> WriteId {
    WriteId { commit: index as u64, index: 0 }
}

impl ColdGroup {
    /// Objects with adjacent names are written on different days.
    async fn write_day(&self, day_index: usize) -> Result<()> {
        let mut commit = self.group.commit();
        for index in (day_index..OBJECT_COUNT).step_by(DAY_COUNT) {
            let data = self.codec.generate(identify_object(index), self.sizes[index]);
            commit = commit.put_with(format_name(index), Put::new(data).kind(Kind::Blob));
        }
        Ok(commit.await.map(drop)?)
    }

    async fn read_objects(&self, indexes: std::ops::Range<usize>) -> Result<Duration> {
        let start_time = Instant::now();
        let snapshot = self.group.read().objects(indexes.clone().map(format_name)).await?;
        let latency = start_time.elapsed();
        for index in indexes {
            let (name, namespace) = (format_name(index), self.group.namespace());
            let actual = snapshot.data(&name).map(|data| (data.len(), self.codec.identify(data)));
            let expected = Some((self.sizes[index], Some(identify_object(index))));
            ensure!(
                actual == expected,
                "wrong answer: {name} of {namespace} is {actual:?}, expected {expected:?}"
            );
        }
        Ok(latency)
    }

    async fn measure_reads(&self, client: &Client) -> Result<ColdGroupRow> {
        let (tier, namespace) = (self.group.stat().await?.tier(), self.group.namespace());
        ensure!(tier == Tier::Archive, "{namespace} has tier {tier:?}, expected Archive");
        let get_traffic =
            async || anyhow::Ok(client.get_status().await?.archive_traffic.unwrap_or_default());
        let start = get_traffic().await?;
        let (indexes, reader_count) = match self.access {
            Access::AllObjects => (0..OBJECT_COUNT, 1),
            Access::OneObject => (OBJECT_COUNT / 2..OBJECT_COUNT / 2 + 1, 1),
            Access::Concurrent => (0..OBJECT_COUNT, CONCURRENT_READER_COUNT),
        };
        let reads = (0..reader_count).map(|_| self.read_objects(indexes.clone()));
        let first_latency = try_join_all(reads).await?.into_iter().max().unwrap_or_default();
        // The promotion fetches what the first read has not.
        let before_next = match self.access {
            Access::OneObject => wait_for_quiet_archive(client).await?,
            _ => get_traffic().await?,
        };
        let next_latency = self.read_objects(0..OBJECT_COUNT).await?;
        let after_next = get_traffic().await?;
        let end = wait_for_quiet_archive(client).await?;
        Ok(ColdGroupRow {
            access: self.access,
            size_bytes: self.sizes.iter().sum(),
            gets: count_gets(start, end),
            hedges: end.hedge_requests.saturating_sub(start.hedge_requests),
            next_read_gets: count_gets(before_next, after_next),
            downloaded_bytes: end.downloaded_bytes.saturating_sub(start.downloaded_bytes),
            first_read_ms: first_latency.as_secs_f64() * 1000.0,
            next_read_ms: next_latency.as_secs_f64() * 1000.0,
        })
    }
}

/// One group for each size and access.
pub struct ColdGroups(Vec<ColdGroup>);

impl ColdGroups {
    pub fn new(client: &Client, seed: u64) -> Self {
        let (mut groups, mut rng) = (Vec::new(), SmallRng::seed_from_u64(seed));
        for total_bytes in GROUP_SIZES {
            for access in [Access::AllObjects, Access::OneObject, Access::Concurrent] {
                let weights: Vec<usize> =
                    (0..OBJECT_COUNT).map(|_| rng.random_range(10..100)).collect();
                let total_weight: usize = weights.iter().sum();
                let namespace = format!("cold-{}", groups.len());
                groups.push(ColdGroup {
                    codec: PayloadCodec::new(seed, &namespace),
                    group: client.group(namespace, "objects"),
                    sizes: weights
                        .iter()
                        .map(|weight| total_bytes * weight / total_weight)
                        .collect(),
                    access,
                });
            }
        }
        Self(groups)
    }

    pub async fn write_groups(&self, day_duration: Duration) -> Result<()> {
        let mut days = tokio::time::interval(day_duration);
        for day_index in 0..DAY_COUNT {
            days.tick().await;
            try_join_all(self.0.iter().map(|group| group.write_day(day_index))).await?;
        }
        Ok(())
    }

    pub async fn measure_reads(&self, client: &Client) -> Result<Vec<ColdGroupRow>> {
        wait_for_quiet_archive(client).await?;
        let mut rows = Vec::new();
        for group in &self.0 {
            rows.push(group.measure_reads(client).await?);
        }
        Ok(rows)
    }
}
