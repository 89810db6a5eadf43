//! The deletions and backups of five nodes while one of their services stalls.

use std::time::Duration;

use anyhow::{Result, ensure};
use tiermem_verify::simulation::{Method, Stall, Subject};
use tokio::time::sleep;

use crate::fleet::{Fleet, WARM_IDLE_TIME, create_options, run_fleet};

const SERVICE_COUNT: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(120);

fn count_packs_on(fleet: &Fleet, index: usize) -> usize {
    let objects = fleet.cluster.archive.get_service(index).list_objects();
    objects.iter().filter(|object| object.location.extension() == Some("pack")).count()
}

/// Each deletion needs a listing of the claims on all services, so the stalled one still answers reads.
#[test]
fn packs_on_the_other_services_are_deleted() -> Result<()> {
    run_fleet(create_options(5, SERVICE_COUNT), async |fleet| {
        fleet.import_batches(12, WARM_IDLE_TIME).await?;
        fleet.wait_for_uploads(TIMEOUT).await?;
        // The first deletion of each node lists the IDs of all services.
        fleet.delete_groups(3 * fleet.get_batch_length()).await?;
        sleep(Duration::from_secs(20)).await;
        let stalled_count = count_packs_on(fleet, 1) as u64;
        ensure!(stalled_count > 0 && fleet.count_packs() > 4 * stalled_count);
        fleet.cluster.archive.get_service(1).set_stall(Stall::Writes);
        fleet.delete_groups(9 * fleet.get_batch_length()).await?;
        // A DELETE that the service does not answer holds its shard for up to 60 s.
        sleep(Duration::from_secs(75)).await;
        ensure!(fleet.count_packs() == stalled_count);
        fleet.cluster.heal();
        fleet.wait_for_deletions(TIMEOUT).await.map(drop)
    })
}

#[test]
fn routine_backups_on_the_other_services_continue() -> Result<()> {
    let mut options = create_options(5, SERVICE_COUNT);
    let backup = &mut options.config.backup;
    (backup.enabled, backup.max_age) = (true, Duration::from_secs(15));
    backup.retention = Duration::from_secs(2);
    run_fleet(options, async |fleet| {
        let count_backup_puts = async |phase| -> Result<Vec<u64>> {
            fleet.import_batches(6, Duration::ZERO).await?;
            let counts = fleet.take_traffic(phase).by_service.into_iter();
            Ok(counts.map(|c| c.count_requests(Subject::Backup, Some(Method::Put))).collect())
        };
        let counts = count_backup_puts("first backups").await?;
        let unused_index = counts.iter().position(|count| *count == 0);
        let unused_index = unused_index.expect("there are more services than shards");
        fleet.cluster.archive.get_service(unused_index).set_stall(Stall::All);
        let put_count: u64 = count_backup_puts("stall").await?.iter().sum();
        // Each of the five shards has two backups, with a pack of payloads and a manifest.
        ensure!(put_count >= 20, "put_count={put_count}");
        Ok(())
    })
}
