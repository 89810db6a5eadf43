//! Backups of a leader whose disk has stalled.

use anyhow::{Result, ensure};
use tiermem_proto::fault::Bug;

use super::{check_current_backup, create_options, request_backup_of_first_shard};
use crate::disk_stalls::STALL;
use crate::fixture::run_script_once;
use crate::planted_bugs::check_run;

#[test]
fn incremental_backup_has_the_early_commits() -> Result<()> {
    // A backup waits for the copies on the stalled disk, and this commit path leaves none there.
    let options = create_options(3600, 3600).without_inline_commits();
    check_run(Bug::UnrecordedEarlyKeys, "expected=", || {
        run_script_once(options.clone(), async |scenario| {
            scenario.write_turns().await?;
            scenario.cluster.create_backup().await?;
            let leader = scenario.find_leader()?;
            scenario.cluster.get_machine(leader).get_storage().stall(STALL);
            let stall_end = tokio::time::Instant::now() + STALL;
            scenario.write_early_turn(leader, 0).await?;
            let object_count = super::list_backup_objects(&scenario.cluster).len();
            request_backup_of_first_shard(scenario).await?;
            tokio::time::sleep_until(stall_end).await;
            let has_backup = super::list_backup_objects(&scenario.cluster).len() > object_count;
            ensure!(has_backup, "the backup has waited for the disk");
            check_current_backup(scenario).await
        })
    })
}
