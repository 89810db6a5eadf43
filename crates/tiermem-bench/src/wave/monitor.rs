//! Samples the placement of the data, and compares its cost with the ideal placement's.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde::Serialize;
use tiermem_client::Client;
use tiermem_config::{PolicyConfig, Prices};
use tiermem_proto::api::TierStatus;

use super::dataset::{FileGroup, count_bytes};
use super::io::ArchiveCounters;
use crate::host::{DeviceCounters, read_device_counters};
use crate::turn::TiermemStore;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// The state of the cluster at one time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sample {
    #[serde(skip)]
    pub time: Instant,
    /// The recalls of turns so far, and those whose group was not in DRAM.
    #[serde(skip)]
    pub recall_counts: (u64, u64),
    #[serde(skip)]
    pub device: Option<DeviceCounters>,
    #[serde(skip)]
    pub archive: ArchiveCounters,
    pub node_count: usize,
    pub reachable_count: usize,
    /// Payload bytes by state, without further copies.
    pub fresh_bytes: u64,
    pub warm_bytes: u64,
    pub cold_bytes: u64,
    /// Physical bytes, with all copies and garbage.
    pub dram_bytes: u64,
    pub segment_bytes: u64,
    pub pack_bytes: u64,
    pub index_bytes: u64,
    pub log_bytes: u64,
    pub node_cpu_time_us: u64,
}

/// The payload bytes that belong in the states with an archive copy. All others belong in `fresh`.
#[derive(Clone, Copy, Debug)]
pub struct IdealPlacement {
    pub warm_bytes: u64,
    pub cold_bytes: u64,
}

impl IdealPlacement {
    /// `groups` have all been idle for longer than the upload delay.
    pub fn for_aged_groups(groups: &[Arc<FileGroup>], policy: &PolicyConfig) -> Self {
        let cold_bytes = count_bytes(groups.iter().filter(|g| g.idle_time > policy.recall_window));
        Self { warm_bytes: count_bytes(groups) - cold_bytes, cold_bytes }
    }
}

impl Sample {
    pub fn has_placement(&self, ideal: IdealPlacement) -> bool {
        (self.warm_bytes, self.cold_bytes) == (ideal.warm_bytes, ideal.cold_bytes)
    }

    pub fn count_uploaded_bytes(&self) -> u64 {
        self.warm_bytes + self.cold_bytes
    }

    pub fn count_payload_bytes(&self) -> u64 {
        self.fresh_bytes + self.count_uploaded_bytes()
    }

    fn compute_cost(&self, prices: &Prices) -> f64 {
        self.segment_bytes as f64 * prices.nvme + self.pack_bytes as f64 * prices.archive
    }

    /// The cost of the segments and packs over that of `ideal`.
    pub fn compute_cost_ratio(&self, ideal: IdealPlacement, prices: &Prices) -> f64 {
        let uploaded_bytes = ideal.warm_bytes + ideal.cold_bytes;
        let fresh_bytes = self.count_payload_bytes().saturating_sub(uploaded_bytes);
        let (segment_bytes, pack_bytes) = (3 * fresh_bytes + ideal.warm_bytes, uploaded_bytes);
        self.compute_cost(prices) / Self { segment_bytes, pack_bytes, ..*self }.compute_cost(prices)
    }

    /// The cost of three NVMe copies of every payload over that of the segments and packs.
    pub fn compute_three_copy_ratio(&self, prices: &Prices) -> f64 {
        3.0 * self.count_payload_bytes() as f64 * prices.nvme / self.compute_cost(prices)
    }
}

/// Polls the status of a cluster and keeps every sample.
pub struct Monitor<'a> {
    client: &'a Client,
    store: &'a TiermemStore,
    /// The samples have the counters of its block device.
    pub data_directory: Option<&'a Path>,
    pub samples: Vec<Sample>,
}

impl<'a> Monitor<'a> {
    pub fn new(client: &'a Client, store: &'a TiermemStore) -> Self {
        Self { client, store, data_directory: None, samples: Vec::new() }
    }

    pub async fn take_sample(&mut self) -> Result<Sample> {
        let status = self.client.get_status().await?;
        let get_bytes = |tier: Option<TierStatus>| tier.map_or(0, |tier| tier.physical_bytes);
        let sample = Sample {
            time: Instant::now(),
            recall_counts: self.store.get_recall_counts(),
            device: self.data_directory.and_then(read_device_counters),
            archive: ArchiveCounters::sum_nodes(&status),
            node_count: status.nodes.len(),
            reachable_count: status.nodes.iter().filter(|node| node.reachable).count(),
            fresh_bytes: status.fresh_bytes,
            warm_bytes: status.warm_bytes,
            cold_bytes: status.cold_bytes,
            dram_bytes: get_bytes(status.dram),
            segment_bytes: get_bytes(status.nvme),
            pack_bytes: get_bytes(status.archive),
            index_bytes: status.nodes.iter().map(|node| node.index_bytes).sum(),
            log_bytes: status.nodes.iter().map(|node| node.log_bytes).sum(),
            node_cpu_time_us: status.nodes.iter().map(|node| node.cpu_time_us).sum(),
        };
        self.samples.push(sample);
        Ok(sample)
    }

    /// Returns the first sample that `is_complete`, or that is taken at or after `deadline`.
    pub async fn sample_until(
        &mut self,
        deadline: Instant,
        is_complete: impl Fn(&Sample) -> bool,
    ) -> Result<Sample> {
        loop {
            let sample = self.take_sample().await?;
            if is_complete(&sample) || sample.time >= deadline {
                return Ok(sample);
            }
            tokio::time::sleep(SAMPLE_INTERVAL.min(deadline - sample.time)).await;
        }
    }

    /// As [`Self::sample_until`], but a `timeout` is an error that names `condition`.
    pub async fn wait_until(
        &mut self,
        condition: &str,
        timeout: Duration,
        is_complete: impl Fn(&Sample) -> bool,
    ) -> Result<Sample> {
        match self.sample_until(Instant::now() + timeout, &is_complete).await? {
            sample if is_complete(&sample) => Ok(sample),
            sample => bail!("timeout after {timeout:?} while waiting for {condition}: {sample:?}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cost_ratio_counts_garbage_and_postponed_uploads() {
        let ideal = IdealPlacement { warm_bytes: 100, cold_bytes: 200 };
        let prices = Prices { nvme: 4.0, archive: 1.0, ..Prices::default() };
        let cases = [
            ("ideal", (50, 100), 250, 300, 1.0),
            ("garbage in segments", (50, 100), 315, 300, 1.2),
            ("upload postponed", (150, 0), 450, 280, 1.6),
        ];
        for (case_name, (fresh_bytes, warm_bytes), segment_bytes, pack_bytes, expected) in cases {
            let sample = Sample {
                time: Instant::now(),
                recall_counts: (0, 0),
                device: None,
                archive: ArchiveCounters::default(),
                node_count: 5,
                reachable_count: 5,
                fresh_bytes,
                warm_bytes,
                cold_bytes: 200,
                dram_bytes: 7,
                segment_bytes,
                pack_bytes,
                index_bytes: 7,
                log_bytes: 7,
                node_cpu_time_us: 0,
            };
            assert_eq!(sample.compute_cost_ratio(ideal, &prices), expected, "case: {case_name}");
        }
    }
}
