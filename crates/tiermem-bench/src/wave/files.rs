//! The kinds of waves, their files, and the steps that make those due. `wave` and `scale` share them.
//!
//! The aging clock stands still during the import, so its duration has no effect on the start of the wave.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{Rng, seq::SliceRandom};
use serde::{Deserialize, Serialize};
use tiermem_client::Client;
use tiermem_config::{Config, PolicyConfig};
use tiermem_placement::Policy;
use tiermem_proto::GroupKey;
use tokio_util::task::TaskTracker;

use super::dataset::{FileGroup, MEAN_FILE_BYTES, draw_sizes};
use super::traffic::{Operation, OperationKind, OperationLog};
use crate::aging::{self, DAY, compute_clock_step};
use crate::retries::Retries;
use crate::turn::{TiermemStore, Workload};

/// The files in a group of an upload wave. In a cooling wave, each file has its own group, because a group
/// is the largest unit that lies together.
pub const GROUP_FILE_COUNT: usize = 10;
/// With it, the turns of a cooling wave reach the state that the default of six hours gives them later.
const STEADY_UPLOAD_DELAY: Duration = Duration::from_secs(30);
const RETAINED_IDLE_TIME: Duration = DAY.saturating_mul(30);
/// One user returns during a cooling wave for this many files.
const FILES_PER_RETURNING_GROUP: usize = 200;
/// So small that these groups are a two-thousandth of the bytes, whether they cool or not.
const RETURNING_FILE_BYTES: usize = 16 << 10;
/// The wall-clock time that a step of the aging clock takes.
const CLOCK_STEP_DURATION: Duration = Duration::from_millis(500);

/// What becomes due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum WaveKind {
    /// Warm files, scattered among others that stay, become cold, while the data of turns is uploaded
    Cooling,
    /// Fresh files that lie together are uploaded, and lose two of their three copies
    Upload,
}

impl fmt::Display for WaveKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Cooling { "cooling" } else { "upload" })
    }
}

impl WaveKind {
    pub fn get_default_upload_delay(self) -> Duration {
        match self {
            Self::Cooling => STEADY_UPLOAD_DELAY,
            Self::Upload => PolicyConfig::default().upload_delay,
        }
    }
}

/// The files that one generator stores for a wave.
#[derive(Default)]
pub struct WaveFiles {
    /// They become due together.
    pub due: Vec<Arc<FileGroup>>,
    /// Month-old files that stay warm.
    pub retained: Vec<Arc<FileGroup>>,
    /// They are due too, but are read during the wave.
    pub returning: Vec<Arc<FileGroup>>,
}

/// The parameters of [`WaveFiles`].
pub struct WaveLayout<'a> {
    pub kind: WaveKind,
    pub due_bytes: u64,
    /// Only for a cooling wave.
    pub retained_bytes: u64,
    /// Only for a cooling wave: the aging time from the import to the start.
    pub lead_time: Duration,
    pub config: &'a Config,
    pub namespace_prefix: String,
}

impl WaveFiles {
    pub fn new(layout: &WaveLayout, client: &Client, rng: &mut impl Rng) -> Self {
        let (seed, policy) = (rng.random(), &layout.config.policy);
        let create_groups = |name: &str, sizes: &[usize], file_count, idle_time| {
            let create_group = |(index, sizes): (usize, &[usize])| {
                let namespace = format!("{}{name}-{index}", layout.namespace_prefix);
                FileGroup::new(client, seed, namespace, sizes.to_vec(), idle_time)
            };
            sizes.chunks(file_count).enumerate().map(create_group).collect()
        };
        let sizes = draw_sizes(layout.due_bytes, MEAN_FILE_BYTES, rng);
        if layout.kind == WaveKind::Upload {
            let idle_time = policy.upload_delay - compute_clock_step(policy.upload_delay);
            return Self {
                due: create_groups("due", &sizes, GROUP_FILE_COUNT, idle_time),
                ..Self::default()
            };
        }
        let cooling_age = policy.recall_window + Policy::new(layout.config).get_touch_granularity();
        let idle_time = cooling_age.saturating_sub(layout.lead_time);
        let retained_sizes = draw_sizes(layout.retained_bytes, MEAN_FILE_BYTES, rng);
        let returning_count = sizes.len().div_ceil(FILES_PER_RETURNING_GROUP);
        let returning_sizes = vec![RETURNING_FILE_BYTES; returning_count];
        Self {
            due: create_groups("due", &sizes, 1, idle_time),
            retained: create_groups("retained", &retained_sizes, 1, RETAINED_IDLE_TIME),
            returning: create_groups("returning", &returning_sizes, 1, idle_time),
        }
    }

    /// All groups. In this order, each segment and each pack gets some that are due and some that stay.
    pub fn list_in_import_order(&self, rng: &mut impl Rng) -> Vec<Arc<FileGroup>> {
        let mut groups = [&self.due[..], &self.retained, &self.returning].concat();
        groups.shuffle(rng);
        groups
    }

    /// The bytes that are due, by shard ID.
    pub async fn count_shard_bytes(&self, client: &Client) -> Result<BTreeMap<u32, u64>> {
        let mut shards = client.get_routing().await.context("cannot list the shards")?.shards;
        shards.sort_by(|left, right| left.start_key.cmp(&right.start_key));
        let mut shard_bytes = BTreeMap::new();
        for files in &self.due {
            let group = files.get_group();
            let key = GroupKey::new(client.get_tenant(), group.namespace(), group.name());
            let index = shards.partition_point(|shard| shard.start_key <= key.as_bytes());
            let shard = index.checked_sub(1).map(|index| &shards[index]);
            let shard_id =
                shard.with_context(|| format!("no shard has {}", group.namespace()))?.shard_id;
            *shard_bytes.entry(shard_id).or_default() += files.sizes.iter().sum::<usize>() as u64;
        }
        Ok(shard_bytes)
    }

    /// Reads each returning group once, at even intervals within `duration` from `start_time`.
    pub async fn read_returning_groups(
        &self,
        workload: &Arc<Workload<TiermemStore>>,
        start_time: Instant,
        duration: Duration,
    ) -> Vec<Operation> {
        let (log, tracker) = (Arc::new(OperationLog::default()), TaskTracker::new());
        for (index, group) in (0..).zip(&self.returning) {
            let time = start_time + duration * index / self.returning.len() as u32;
            tokio::time::sleep_until(time.into()).await;
            let (group, workload, log) = (group.clone(), workload.clone(), log.clone());
            tracker.spawn(async move {
                match group.read_file(0, &workload.wrong_answers).await {
                    Ok(end_time) => {
                        log.record_operation(OperationKind::ReturningRead, time, end_time)
                    }
                    Err(error) => {
                        workload.errors.record_failure(format!("{error:#}"));
                        log.record_operation(OperationKind::Failure, time, Instant::now());
                    }
                }
            });
        }
        tracker.close();
        tracker.wait().await;
        log.take_operations()
    }
}

/// Advances the aging clock by at least `step`, and then sets `final_time_scale`.
pub async fn step_clock(client: &Client, step: Duration, final_time_scale: f64) -> Result<()> {
    let retries = Retries::new("retry of the time scale");
    let time_scale = 1.05 * step.div_duration_f64(CLOCK_STEP_DURATION);
    retries.run_attempts(|| aging::set_time_scale(client, time_scale)).await?;
    tokio::time::sleep(CLOCK_STEP_DURATION).await;
    retries.run_attempts(|| aging::set_time_scale(client, final_time_scale)).await
}
