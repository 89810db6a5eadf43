//! Reads everything again that a generator has stored.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use rand::{rngs::SmallRng, seq::SliceRandom};

use crate::retries::Retries;
use crate::tasks::run_concurrently;
use crate::turn::{TiermemStore, Workload};
use crate::wave::dataset::FileGroup;

/// Most files of a wave come from the archive, which takes over 100 ms for each.
const FILE_CONCURRENCY: usize = 256;

/// Verifies the groups of the turns, and then a random `percent` of `groups`. It adds to `verified_bytes` as
/// it goes, so that an interrupted call has a result.
pub async fn verify_data(
    workload: &Arc<Workload<TiermemStore>>,
    mut groups: Vec<Arc<FileGroup>>,
    percent: u64,
    verified_bytes: &Arc<AtomicU64>,
    rng: &mut SmallRng,
) -> Result<()> {
    let retries = Retries::new("retry of the final read");
    workload.verify_histories(&retries).await?;
    groups.shuffle(rng);
    groups.truncate((groups.len() * percent as usize).div_ceil(100));
    eprintln!("the groups of the turns are complete; reading {} groups of files", groups.len());
    let reads = groups.into_iter().map(|group| {
        let (workload, retries, verified_bytes) =
            (workload.clone(), retries.clone(), verified_bytes.clone());
        async move {
            for (file_index, size) in group.sizes.iter().enumerate() {
                retries
                    .run_attempts(|| group.read_file(file_index, &workload.wrong_answers))
                    .await?;
                verified_bytes.fetch_add(*size as u64, Ordering::Relaxed);
            }
            Ok(())
        }
    });
    run_concurrently(FILE_CONCURRENCY, reads).await
}
