//! The data of the victim tenant: the groups of its turns, and month-old files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use rand::{SeedableRng, rngs::SmallRng};
use tiermem_client::Client;

use super::{Case, InterferenceArguments};
use crate::aging::DAY;
use crate::turn::{Load, TiermemStore, Workload, generate_load};
use crate::wave::dataset::{FileGroup, MEAN_FILE_BYTES, draw_sizes};
use crate::wave::traffic::Traffic;

const MAX_MONTH_OLD_BYTES: usize = 1 << 20;
const PRELOADED_GROUP_BYTES: u64 = 150 << 10;
const SATURATION_CONCURRENCY: usize = 1024;
const SATURATION_DURATION: Duration = Duration::from_secs(4);

pub struct Victim {
    pub workload: Arc<Workload<TiermemStore>>,
    /// Each group has one file, so that each read is the first one of its group.
    pub month_old_groups: Vec<Arc<FileGroup>>,
}

/// Draws the sizes of twice as many files as a run of the planned length reads. The unread ones
/// serve a disturbance that lasts longer, and show whether a neighbor has evicted them.
fn draw_month_old_sizes(arguments: &InterferenceArguments, case: Case, seed: u64) -> Vec<usize> {
    let read_count = arguments.month_old_rate * arguments.compute_traffic_duration().as_secs_f64();
    let mut total_bytes = 2 * read_count.ceil() as u64 * MEAN_FILE_BYTES;
    if case == Case::ColdScan {
        // The files then fill about half of the tier, and the groups of the turns 30%.
        total_bytes = total_bytes.max(2 * compute_turn_group_bytes(arguments));
    }
    let sizes = draw_sizes(total_bytes, MEAN_FILE_BYTES, &mut SmallRng::seed_from_u64(!seed));
    sizes.into_iter().map(|size| size.min(MAX_MONTH_OLD_BYTES)).collect()
}

fn compute_turn_group_bytes(arguments: &InterferenceArguments) -> u64 {
    3 * arguments.groups.get() as u64 * PRELOADED_GROUP_BYTES
}

/// The NVMe bytes of the victim before its first turn, with all copies.
pub fn compute_nvme_bytes(arguments: &InterferenceArguments, case: Case, seed: u64) -> u64 {
    let month_old_bytes: usize = draw_month_old_sizes(arguments, case, seed).iter().sum();
    compute_turn_group_bytes(arguments) + month_old_bytes as u64
}

impl Victim {
    pub fn new(
        arguments: &InterferenceArguments,
        case: Case,
        client: &Client,
        seed: u64,
    ) -> Result<Self> {
        let create_group = |(index, size)| {
            FileGroup::new(client, seed, format!("month-old-{index}"), vec![size], 30 * DAY)
        };
        let (sizes, group_count) =
            (draw_month_old_sizes(arguments, case, seed), arguments.groups.get());
        Ok(Self {
            workload: Workload::new(TiermemStore::new(client, group_count), seed, group_count)?,
            month_old_groups: sizes.into_iter().enumerate().map(create_group).collect(),
        })
    }

    /// Returns the saturation rate, if `case` needs it or the options state it, and the turn rate.
    pub async fn select_rates(
        &self,
        arguments: &InterferenceArguments,
        case: Case,
        seed: u64,
    ) -> Result<(Option<f64>, f64)> {
        // At a higher rate, the growth of the victim alone would fill the tier of `ColdScan`.
        let scan_rate = (case == Case::ColdScan).then(|| arguments.groups.get() as f64 / 20.0);
        let turn_rate = arguments.rate.or(scan_rate);
        let saturation_rate = match (arguments.saturation_rate, turn_rate) {
            (Some(saturation_rate), _) => saturation_rate,
            (None, Some(turn_rate)) if case != Case::Overload => return Ok((None, turn_rate)),
            (None, _) => self.measure_saturation(seed).await?,
        };
        Ok((Some(saturation_rate), turn_rate.unwrap_or(saturation_rate * case.get_load_share())))
    }

    async fn measure_saturation(&self, seed: u64) -> Result<f64> {
        let start_time = Instant::now() + SATURATION_DURATION / 4;
        let load = Load::ClosedLoop { concurrency: SATURATION_CONCURRENCY };
        let window = start_time..start_time + SATURATION_DURATION;
        let measurements = generate_load(self.workload.clone(), load, seed, window).await?;
        Ok(measurements.completed_turn_count as f64 / SATURATION_DURATION.as_secs_f64())
    }

    pub fn create_traffic(&self, turn_rate: f64, month_old_rate: f64) -> Traffic {
        Traffic {
            workload: self.workload.clone(),
            turn_rate,
            cohort_files: Vec::new(),
            month_old_files: self.month_old_groups.iter().map(|group| (group.clone(), 0)).collect(),
            reserved_file_count: Default::default(),
            month_old_rate,
        }
    }

    /// Counts the month-old files that have no local copy.
    pub async fn count_cold_files(&self) -> Result<u64> {
        futures::stream::iter(&self.month_old_groups)
            .map(|files| files.get_group().stat())
            .buffer_unordered(32)
            .try_fold(0, async |count, stat| Ok(count + u64::from(stat.cold_bytes > 0)))
            .await
            .map_err(Into::into)
    }
}
