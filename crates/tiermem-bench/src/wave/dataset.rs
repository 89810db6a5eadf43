//! The files beside the turn groups: the cohort that the wave demotes, and a year of history.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::Rng;
use rand_distr::LogNormal;
use tiermem_client::{Bytes, Client, Group, Kind, Put, RangeRead};

use crate::failures::FailureLog;
use crate::payload::{MIN_PAYLOAD_BYTES, PayloadCodec, WriteId};
use crate::retries::Retries;
use crate::tasks::run_concurrently;

pub const MEAN_FILE_BYTES: u64 = 167_000;
const MAX_FILE_BYTES: usize = 16 << 20;
/// The standard deviation of the logarithm of a size: the median is a third of the mean, and the
/// largest 1% of the files hold a fifth of the bytes.
const SIZE_SIGMA: f64 = 1.5;
const GROUP_NAME: &str = "files";
const UNTIMED_CONCURRENCY: usize = 48;

/// One group of blobs, named by their indexes.
pub struct FileGroup {
    group: Group,
    codec: PayloadCodec,
    pub sizes: Vec<usize>,
    pub idle_time: Duration,
}

/// Draws heavy-tailed sizes with a mean near `mean_bytes` until their sum reaches `total_bytes`.
pub fn draw_sizes(total_bytes: u64, mean_bytes: u64, rng: &mut impl Rng) -> Vec<usize> {
    let location = (mean_bytes as f64).ln() - SIZE_SIGMA * SIZE_SIGMA / 2.0;
    let distribution = LogNormal::new(location, SIZE_SIGMA).expect("SIZE_SIGMA is finite");
    let (mut sizes, mut drawn_bytes) = (Vec::new(), 0);
    while drawn_bytes < total_bytes {
        let size = (rng.sample(distribution) as usize).clamp(MIN_PAYLOAD_BYTES, MAX_FILE_BYTES);
        drawn_bytes += size as u64;
        sizes.push(size);
    }
    sizes
}

fn identify_file(file_index: usize) -> WriteId {
    WriteId { commit: file_index as u64, index: 0 }
}

impl FileGroup {
    /// Describes the only group of `namespace`; [`import_groups`] stores it.
    pub fn new(
        client: &Client,
        seed: u64,
        namespace: String,
        sizes: Vec<usize>,
        idle_time: Duration,
    ) -> Arc<Self> {
        let codec = PayloadCodec::new(seed, &namespace);
        Arc::new(Self { group: client.group(namespace, GROUP_NAME), codec, sizes, idle_time })
    }

    pub fn get_group(&self) -> &Group {
        &self.group
    }

    /// Returns a handle to this group that uses the connections and the timeout of `client`.
    pub fn bind_client(&self, client: &Client) -> Group {
        client.group(self.group.namespace(), GROUP_NAME)
    }

    pub fn generate_file(&self, file_index: usize) -> Bytes {
        self.codec.generate(identify_file(file_index), self.sizes[file_index])
    }

    pub async fn import_files(self: Arc<Self>) -> Result<()> {
        let mut commit = self.group.commit().idle_time(self.idle_time);
        for file_index in 0..self.sizes.len() {
            let data = self.generate_file(file_index);
            commit = commit.put_with(file_index.to_string(), Put::new(data).kind(Kind::Blob));
        }
        commit.await.with_context(|| format!("cannot import {}", self.group.namespace()))?;
        Ok(())
    }

    pub async fn delete_group(&self) -> Result<()> {
        let result = self.group.delete().await;
        result.with_context(|| format!("cannot delete {}", self.group.namespace()))
    }

    /// Reads and verifies one file, and returns the time at which the answer arrived.
    pub async fn read_file(
        &self,
        file_index: usize,
        wrong_answers: &FailureLog,
    ) -> Result<Instant> {
        self.verify_file(&self.group, file_index, wrong_answers).await
    }

    /// As [`Self::read_file`], on the connections of `client`.
    pub async fn read_file_through(
        &self,
        client: &Client,
        file_index: usize,
        wrong_answers: &FailureLog,
    ) -> Result<Instant> {
        self.verify_file(&self.bind_client(client), file_index, wrong_answers).await
    }

    /// Reads and verifies all files with one range read, on the connections of `client`.
    pub async fn read_files_through(
        &self,
        client: &Client,
        wrong_answers: &FailureLog,
    ) -> Result<()> {
        let range = RangeRead { limit: self.sizes.len() as u32, ..RangeRead::default() };
        let snapshot = self.bind_client(client).read().range(range).await?;
        let objects = snapshot.ranges.into_iter().flat_map(|page| page.objects);
        let mut data_by_name: HashMap<_, _> =
            objects.map(|object| (object.name, object.data)).collect();
        for file_index in 0..self.sizes.len() {
            self.check_file(
                file_index,
                data_by_name.remove(&file_index.to_string()),
                wrong_answers,
            );
        }
        Ok(())
    }

    async fn verify_file(
        &self,
        group: &Group,
        file_index: usize,
        wrong_answers: &FailureLog,
    ) -> Result<Instant> {
        let data = group.get(&file_index.to_string()).await;
        let end_time = Instant::now();
        let data = data.with_context(|| self.describe_file(file_index))?;
        self.check_file(file_index, data, wrong_answers);
        Ok(end_time)
    }

    fn check_file(&self, file_index: usize, data: Option<Bytes>, wrong_answers: &FailureLog) {
        let actual = data.map(|data| (data.len(), self.codec.identify(&data)));
        let expected = Some((self.sizes[file_index], Some(identify_file(file_index))));
        if actual != expected {
            let file = self.describe_file(file_index);
            wrong_answers.record_failure(format!("{file} is {actual:?}, expected {expected:?}"));
        }
    }

    fn describe_file(&self, file_index: usize) -> String {
        format!("file {file_index} of {}", self.group.namespace())
    }
}

/// The payload bytes of `groups`.
pub fn count_bytes<'a>(groups: impl IntoIterator<Item = &'a Arc<FileGroup>>) -> u64 {
    groups.into_iter().flat_map(|group| &group.sizes).sum::<usize>() as u64
}

/// The objects of `groups`.
pub fn count_files(groups: &[Arc<FileGroup>]) -> u64 {
    groups.iter().map(|group| group.sizes.len() as u64).sum()
}

/// Stores `groups` with their idle times, `concurrency` at a time.
pub async fn import_groups_with(
    groups: &[Arc<FileGroup>],
    concurrency: usize,
    retries: &Retries,
) -> Result<()> {
    let imports = groups.iter().map(|group| {
        let (group, retries) = (group.clone(), retries.clone());
        async move { retries.run_attempts(|| group.clone().import_files()).await }
    });
    run_concurrently(concurrency, imports).await
}

/// As [`import_groups_with`], for a small cluster.
pub async fn import_groups(groups: &[Arc<FileGroup>]) -> Result<()> {
    import_groups_with(groups, UNTIMED_CONCURRENCY, &Retries::new("retry of an import")).await
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn sizes_are_heavy_tailed_with_the_expected_mean() {
        let mut sizes =
            draw_sizes(10_000_000_000, MEAN_FILE_BYTES, &mut SmallRng::seed_from_u64(1));
        sizes.sort_unstable();
        let mean_bytes = sizes.iter().sum::<usize>() / sizes.len();
        assert!((160_000..174_000).contains(&mean_bytes), "mean_bytes={mean_bytes}");
        assert!(sizes[sizes.len() / 2] < mean_bytes / 2);
        assert!(sizes[sizes.len() - 1] > mean_bytes * 50);
    }
}
