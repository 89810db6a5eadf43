//! Sizes the data and configures the servers for one run.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rand::{Rng, seq::SliceRandom};
use tiermem_client::Client;
use tiermem_config::{Config, PolicyConfig};

use super::WaveArguments;
use super::dataset::{FileGroup, MEAN_FILE_BYTES, count_files, draw_sizes};
use super::files::{GROUP_FILE_COUNT, WaveFiles, WaveKind, WaveLayout};
use super::monitor::IdealPlacement;
use super::traffic::FileReference;
use crate::aging::DAY;

const MONTH_OLD_IDLE_TIMES: std::ops::Range<Duration> =
    DAY.saturating_mul(20)..DAY.saturating_mul(61);
const MAX_MONTH_OLD_FILE_BYTES: usize = 1 << 20;
/// Recalls of the cohort read files up to the size of the blob of a turn.
const MAX_COHORT_READ_BYTES: usize = 128 << 10;
const TURN_GROUP_BYTES: u64 = crate::turn::PRELOAD_BYTES as u64;
const TURN_GROUP_OBJECT_COUNT: u64 = 4;
/// The DRAM of one node for each turn group. It holds about a quarter of the groups.
const DRAM_BYTES_PER_GROUP: u64 = 1800;

/// Holds what the turns of a cooling wave upload in half an hour at 5,000 a second.
const TURN_UPLOAD_CAPACITY: ByteSize = ByteSize::gib(100);

/// Makes DRAM so small that recalls need the disk, and all other limits so large that none binds.
pub fn adjust_config(arguments: &WaveArguments, config: &mut Config) -> Result<()> {
    let group_count = arguments.groups.get() as u64;
    config.dram.capacity = ByteSize(group_count * DRAM_BYTES_PER_GROUP);
    config.scheduler.mode = arguments.scheduler.unwrap_or(config.scheduler.mode);
    config.cluster.failure_timeout =
        arguments.failure_timeout.unwrap_or(config.cluster.failure_timeout);
    config.scheduler.nodes_per_disk = arguments.nodes_per_disk.or(config.scheduler.nodes_per_disk);
    size_tiers(arguments.compute_stored_bytes() + group_count * TURN_GROUP_BYTES, config)?;
    config.policy.upload_delay = arguments.get_upload_delay();
    if arguments.kind == WaveKind::Cooling {
        config.archive.emulator.capacity += TURN_UPLOAD_CAPACITY;
    }
    Ok(())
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
    pub files: WaveFiles,
    /// Beside an upload wave: evenly aged over a year.
    pub history: Vec<Arc<FileGroup>>,
    /// Month-old files of fixed sizes.
    pub probe_files: Vec<Arc<FileGroup>>,
    pub object_count: u64,
    /// The placement of `history` and `probe_files`.
    pub history_placement: IdealPlacement,
}

impl Plan {
    pub fn new(
        arguments: &WaveArguments,
        config: &Config,
        client: &Client,
        seed: u64,
        rng: &mut impl Rng,
    ) -> Self {
        let (kind, due_bytes) = (arguments.kind, arguments.wave_size.as_u64());
        let other_bytes = arguments.compute_stored_bytes() - due_bytes;
        let lead_time = arguments.get_warmup() + arguments.quiet;
        let layout = WaveLayout {
            kind,
            due_bytes,
            retained_bytes: other_bytes,
            lead_time,
            config,
            namespace_prefix: String::new(),
        };
        let (files, group_count) =
            (WaveFiles::new(&layout, client, rng), arguments.groups.get() as u64);
        let turn_object_count = group_count * TURN_GROUP_OBJECT_COUNT;
        let mut history = Vec::new();
        if kind == WaveKind::Upload {
            // The history fills the cluster up to the share of the wave, in bytes and in objects.
            let history_bytes =
                other_bytes.saturating_sub(group_count * TURN_GROUP_BYTES).max(due_bytes / 10);
            let file_count =
                (other_bytes / MEAN_FILE_BYTES).saturating_sub(turn_object_count).max(1);
            let mean_bytes =
                (history_bytes / file_count).clamp(MEAN_FILE_BYTES, 3 * MEAN_FILE_BYTES);
            history = create_history(client, seed, &draw_sizes(history_bytes, mean_bytes, rng));
        }
        let probe_files = super::probes::create_files(client, seed, arguments.probes);
        let file_counts = [&files.due, &files.retained, &history].map(|groups| count_files(groups));
        Self {
            object_count: file_counts.iter().sum::<u64>() + turn_object_count,
            history_placement: IdealPlacement::for_aged_groups(
                &[&history[..], &probe_files].concat(),
                &config.policy,
            ),
            files,
            history,
            probe_files,
        }
    }

    /// The files of the wave that turns read. A read would keep a file from cooling, so that wave has none.
    pub fn list_cohort_files(&self, kind: WaveKind) -> Vec<FileReference> {
        let groups = self.files.due.iter().filter(|_| kind == WaveKind::Upload);
        groups.flat_map(|group| list_files(group, MAX_COHORT_READ_BYTES)).collect()
    }

    /// At most one file of each group, in random order.
    pub fn list_month_old_files(&self, rng: &mut impl Rng) -> Vec<FileReference> {
        let groups = self
            .history
            .iter()
            .chain(&self.files.retained)
            .filter(|g| MONTH_OLD_IDLE_TIMES.contains(&g.idle_time));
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
