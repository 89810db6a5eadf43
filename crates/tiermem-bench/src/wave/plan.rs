//! Sizes the data and configures the servers for one run.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rand::{Rng, seq::SliceRandom};
use tiermem_client::Client;
use tiermem_config::{Config, PolicyConfig};

use super::WaveArguments;
use super::dataset::{FileGroup, MEAN_FILE_BYTES, count_bytes, count_files, draw_sizes};
use super::monitor::IdealPlacement;
use super::traffic::FileReference;
use crate::aging::{DAY, compute_clock_step};

const MONTH_OLD_IDLE_TIMES: std::ops::Range<Duration> =
    DAY.saturating_mul(20)..DAY.saturating_mul(61);
const MAX_MONTH_OLD_FILE_BYTES: usize = 1 << 20;
/// Recalls of the cohort read files up to the size of the blob of a turn.
const MAX_COHORT_READ_BYTES: usize = 128 << 10;
pub const GROUP_FILE_COUNT: usize = 10;
/// What the preload stores in each turn group.
const TURN_GROUP_BYTES: u64 = 150 << 10;
const TURN_GROUP_OBJECT_COUNT: u64 = 4;
/// The DRAM of one node for each turn group. It holds about a quarter of the groups.
const DRAM_BYTES_PER_GROUP: u64 = 1800;

/// Makes DRAM so small that recalls need the disk, and all other limits so large that none binds.
pub fn adjust_config(arguments: &WaveArguments, config: &mut Config) -> Result<()> {
    let group_count = arguments.groups.get() as u64;
    config.dram.capacity = ByteSize(group_count * DRAM_BYTES_PER_GROUP);
    config.scheduler.mode = arguments.scheduler.unwrap_or(config.scheduler.mode);
    config.cluster.failure_timeout =
        arguments.failure_timeout.unwrap_or(config.cluster.failure_timeout);
    size_tiers(arguments.compute_stored_bytes() + group_count * TURN_GROUP_BYTES, config)
}

/// Makes the durable tiers large enough for `stored_bytes`, and stops the aging clock.
pub fn size_tiers(stored_bytes: u64, config: &mut Config) -> Result<()> {
    let PolicyConfig { recall_window, upload_delay, .. } = config.policy;
    let expected = PolicyConfig::default();
    ensure!(
        (recall_window, upload_delay) == (expected.recall_window, expected.upload_delay),
        "policy.recall_window is {recall_window:?} and policy.upload_delay is {upload_delay:?}, \
         but the benchmark requires their defaults"
    );
    config.nvme.capacity = ByteSize(stored_bytes) + ByteSize::gib(8);
    config.archive.emulator.capacity = ByteSize(2 * stored_bytes) + ByteSize::gib(1);
    config.archive.emulator.bandwidth = ByteSize::gb(10);
    config.policy.time_scale = 0.0;
    Ok(())
}

/// The files of one run.
pub struct Plan {
    /// Not yet uploaded, and due after one step of the clock.
    pub cohort: Vec<Arc<FileGroup>>,
    /// Evenly aged over a year.
    pub history: Vec<Arc<FileGroup>>,
    /// Month-old files of fixed sizes.
    pub probe_files: Vec<Arc<FileGroup>>,
    pub object_count: u64,
    pub ideal_before_wave: IdealPlacement,
    pub ideal_after_wave: IdealPlacement,
}

impl Plan {
    pub fn new(arguments: &WaveArguments, client: &Client, seed: u64, rng: &mut impl Rng) -> Self {
        let policy = PolicyConfig::default();
        let cohort_idle_time = policy.upload_delay - compute_clock_step(policy.upload_delay);
        let sizes = draw_sizes(arguments.wave_size.as_u64(), MEAN_FILE_BYTES, rng);
        let create_group = |(index, sizes): (usize, &[usize])| {
            FileGroup::new(
                client,
                seed,
                format!("cohort-{index}"),
                sizes.to_vec(),
                cohort_idle_time,
            )
        };
        let cohort: Vec<_> = sizes.chunks(GROUP_FILE_COUNT).enumerate().map(create_group).collect();

        // The history fills the cluster up to the share of the wave, in bytes and in objects.
        let (cohort_bytes, group_count) = (count_bytes(&cohort), arguments.groups.get() as u64);
        let turn_object_count = group_count * TURN_GROUP_OBJECT_COUNT;
        let other_bytes = arguments.compute_stored_bytes().saturating_sub(cohort_bytes);
        let history_bytes = other_bytes.saturating_sub(group_count * TURN_GROUP_BYTES);
        let history_bytes = history_bytes.max(cohort_bytes / 10);
        let file_count = (other_bytes / MEAN_FILE_BYTES).saturating_sub(turn_object_count).max(1);
        let mean_bytes = (history_bytes / file_count).clamp(MEAN_FILE_BYTES, 3 * MEAN_FILE_BYTES);
        let history = create_history(client, seed, &draw_sizes(history_bytes, mean_bytes, rng));

        let probe_files = super::probes::create_files(client, seed, arguments.probes);
        let ideal_before_wave =
            IdealPlacement::for_aged_groups(&[&history[..], &probe_files].concat(), &policy);
        let warm_bytes = ideal_before_wave.warm_bytes + cohort_bytes;
        Self {
            object_count: count_files(&cohort) + count_files(&history) + turn_object_count,
            cohort,
            history,
            probe_files,
            ideal_before_wave,
            ideal_after_wave: IdealPlacement { warm_bytes, ..ideal_before_wave },
        }
    }

    pub fn list_cohort_files(&self) -> Vec<FileReference> {
        self.cohort.iter().flat_map(|group| list_files(group, MAX_COHORT_READ_BYTES)).collect()
    }

    /// At most one file of each group, in random order.
    pub fn list_month_old_files(&self, rng: &mut impl Rng) -> Vec<FileReference> {
        let groups = self.history.iter().filter(|g| MONTH_OLD_IDLE_TIMES.contains(&g.idle_time));
        let mut files: Vec<_> =
            groups.filter_map(|group| list_files(group, MAX_MONTH_OLD_FILE_BYTES).next()).collect();
        files.shuffle(rng);
        files
    }
}

fn list_files(group: &Arc<FileGroup>, max_bytes: usize) -> impl Iterator<Item = FileReference> {
    let indexes = (0..group.sizes.len()).filter(move |index| group.sizes[*index] <= max_bytes);
    indexes.map(|index| (group.clone(), index))
}

/// The idle time of item `index` of `count` that are evenly aged over a year. It is the middle of a
/// day, so that no group crosses a threshold during the run.
pub fn compute_idle_time(index: usize, count: usize) -> Duration {
    DAY * (index * 365 / count) as u32 + DAY / 2
}

/// Returns the oldest group first. Each month-old file has its own group, so that no earlier read
/// has promoted it.
fn create_history(client: &Client, seed: u64, sizes: &[usize]) -> Vec<Arc<FileGroup>> {
    let (mut groups, mut remaining) = (Vec::new(), sizes);
    while !remaining.is_empty() {
        let idle_time = compute_idle_time(remaining.len() - 1, sizes.len());
        let is_month_old = MONTH_OLD_IDLE_TIMES.contains(&idle_time);
        let file_count = if is_month_old { 1 } else { GROUP_FILE_COUNT.min(remaining.len()) };
        let namespace = format!("history-{}", groups.len());
        let group_sizes = remaining[..file_count].to_vec();
        groups.push(FileGroup::new(client, seed, namespace, group_sizes, idle_time));
        remaining = &remaining[file_count..];
    }
    groups
}
