//! An import of old data passes through NVMe, and must not evict the data that belongs there.

use futures::{StreamExt, TryStreamExt, stream};

use super::*;
use crate::fixture::wait_until;

/// Month-old files fill 69% of the tier, which is just below the level to which eviction evicts.
fn check_backfill(imports_into_active_groups: bool) -> Result<()> {
    let [month_old, history] = [69, 50].map(|percent| 0..TIER_FILE_COUNT * percent / 100);
    run_with_shards(5, async |scenario| {
        let pause = Duration::from_secs(3);
        write_files(scenario, "month-old", month_old.clone(), Some(30), pause).await?;
        sleep_seconds(20).await;
        let evicted_count = count_cold_files(scenario, "month-old", month_old.clone()).await?;
        ensure!(evicted_count == 0, "{evicted_count} files are cold before the backfill");
        // The backfill outruns the uploads, so the tier refuses some of its commits.
        let retry_commit = async |commit: api::CommitRequest| {
            let is_accepted = async || scenario.client.commit(commit.clone()).await.is_ok();
            wait_until("the commit succeeds", 120, is_accepted).await
        };
        let import_file = async |index: usize| {
            let namespace = format!("history-{index}");
            if imports_into_active_groups {
                retry_commit(build_blob_commit(namespace.clone(), TIER_FILE_COUNT, 100)).await?;
            }
            let mut commit = build_blob_commit(namespace, index, FILE_BYTES);
            commit.imported = Some(Imported::IdleTimeUs(365 * 86_400_000_000));
            retry_commit(commit).await
        };
        stream::iter(history.clone()).map(Ok).try_for_each_concurrent(4, import_file).await?;
        sleep_seconds(60).await;
        let evicted_count = count_cold_files(scenario, "month-old", month_old).await?;
        ensure!(evicted_count == 0, "{evicted_count} month-old files have been evicted");
        let cold_count = count_cold_files(scenario, "history", history.clone()).await?;
        ensure!(cold_count == history.len(), "only {cold_count} year-old files are cold");
        Ok(())
    })
}

#[test]
fn backfill_of_new_groups_evicts_no_month_old_file() -> Result<()> {
    check_backfill(false)
}

#[test]
fn backfill_into_active_groups_evicts_no_month_old_file() -> Result<()> {
    check_backfill(true)
}
