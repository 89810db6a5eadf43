//! Reads, erasure and backups while an operator extends, merges and moves the services.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tiermem_proto::api;
use tiermem_verify::simulation::{Method, Subject};
use tokio::time::{Instant, sleep};

use crate::fleet::{COLD_IDLE_TIME, Fleet, create_options, generate_value, run_fleet};

const TIMEOUT: Duration = Duration::from_secs(120);

fn run_with_backups(script: impl AsyncFnOnce(&Fleet) -> Result<()>) -> Result<()> {
    let mut options = create_options(5, 4);
    let backup = &mut options.config.backup;
    (backup.enabled, backup.max_age) = (true, Duration::from_secs(15));
    backup.retention = Duration::from_secs(2);
    run_fleet(options, script)
}

async fn import_cold_groups(fleet: &Fleet) -> Result<()> {
    fleet.import_batches(3, COLD_IDLE_TIME).await?;
    fleet.wait_for_uploads(TIMEOUT).await.map(drop)
}

async fn restart_nodes(fleet: &Fleet, addresses: &[(&str, usize)]) -> Result<()> {
    fleet.cluster.archive.set_addresses(addresses);
    fleet.cluster.power_off_all();
    fleet.cluster.heal();
    fleet.cluster.wait_until_healthy(TIMEOUT).await?;
    fleet.check_groups().await
}

/// One of the two steps of the documented merge.
async fn copy_objects(
    fleet: &Fleet,
    indexes: [usize; 2],
    copies_empty_objects: bool,
) -> Result<()> {
    let [source, target] = indexes.map(|index| fleet.cluster.archive.get_service(index).objects());
    for object in source.list(None).try_collect::<Vec<_>>().await? {
        let path = &object.location;
        if object.size > 0 && !copies_empty_objects
            || object.size == 0 && copies_empty_objects && target.head(path).await.is_err()
        {
            target.put(path, source.get(path).await?.bytes().await?.into()).await?;
        }
    }
    Ok(())
}

/// Counts the objects of the services with `indexes` that have the value of one of `groups`.
async fn count_copies(fleet: &Fleet, indexes: &[usize], groups: Range<usize>) -> Result<usize> {
    let patterns = Vec::from_iter(groups.map(|index| generate_value(index).slice(..8)));
    let mut count = 0;
    for objects in indexes.iter().map(|index| fleet.cluster.archive.get_service(*index).objects()) {
        for object in objects.list(None).try_collect::<Vec<_>>().await? {
            let data = objects.get(&object.location).await?.bytes().await?;
            count += usize::from(data.windows(8).any(|part| patterns.iter().any(|p| p == part)));
        }
    }
    Ok(count)
}

/// Erases the oldest batch, and checks the services with `indexes`.
async fn erase_batch(fleet: &Fleet, indexes: &[usize]) -> Result<()> {
    let groups = fleet.delete_groups(fleet.get_batch_length()).await?;
    let service = fleet.cluster.get_machine(0).get_service().context("machine 0 is off")?;
    let start_time = Instant::now();
    loop {
        match service.erase(groups.end as u64).await.map(|response| response.pending) {
            Ok(pending) if pending.is_empty() => break,
            result => ensure!(start_time.elapsed() < TIMEOUT, "the erasure is pending: {result:?}"),
        }
        sleep(Duration::from_millis(100)).await;
    }
    let count = count_copies(fleet, indexes, groups).await?;
    ensure!(count == 0, "{count} objects have erased values");
    Ok(())
}

async fn check_restore(fleet: &Fleet) -> Result<()> {
    fleet.cluster.create_backup().await?;
    let clone = fleet.cluster.create_empty_nodes(5, fleet.cluster.archive.fork(1));
    clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
    let groups = fleet.groups.lock().clone();
    Fleet::new(clone.clone(), groups).check_groups().await?;
    clone.power_off_all();
    Ok(())
}

#[test]
fn merged_and_moved_services_are_read_erased_restored_and_extended() -> Result<()> {
    run_with_backups(async |fleet| {
        import_cold_groups(fleet).await?;
        fleet.cluster.create_backup().await?;
        fleet.cluster.power_off_all();
        for indexes in [[0, 1], [3, 2]] {
            copy_objects(fleet, indexes, false).await?;
            copy_objects(fleet, indexes, true).await?;
            let objects = fleet.cluster.archive.get_service(indexes[0]).objects();
            for object in objects.list(None).try_collect::<Vec<_>>().await? {
                objects.delete(&object.location).await?;
            }
        }
        restart_nodes(fleet, &[("moved", 2), ("archive-1", 1)]).await?;
        erase_batch(fleet, &[1, 2]).await?;
        check_restore(fleet).await?;
        // The appended service has the former address of objects that are now elsewhere.
        restart_nodes(fleet, &[("moved", 2), ("archive-1", 1), ("archive-0", 0)]).await?;
        import_cold_groups(fleet).await?;
        let groups = fleet.groups.lock().clone();
        ensure!(count_copies(fleet, &[0], groups).await? > 0, "the appended service has no pack");
        erase_batch(fleet, &[0, 1, 2]).await?;
        check_restore(fleet).await
    })
}

#[test]
fn erasure_reaches_the_duplicates_of_a_running_merge() -> Result<()> {
    for is_copy_complete in [false, true] {
        run_with_backups(async |fleet| {
            import_cold_groups(fleet).await?;
            // Afterwards the nodes know the IDs that each service had before the copy.
            erase_batch(fleet, &[0, 1, 2, 3]).await?;
            for source_index in 1..4 {
                copy_objects(fleet, [source_index, 0], false).await?;
                if is_copy_complete {
                    copy_objects(fleet, [source_index, 0], true).await?;
                }
            }
            erase_batch(fleet, &[0, 1, 2, 3]).await
        })?;
    }
    Ok(())
}

#[test]
fn routine_backup_lists_only_the_service_of_its_shard() -> Result<()> {
    run_with_backups(async |fleet| {
        let write_groups = || fleet.import_batches(6, Duration::ZERO);
        write_groups().await?;
        fleet.take_traffic("first backups");
        write_groups().await?;
        let traffic = fleet.take_traffic("routine backups").total;
        let put_count = traffic.count_requests(Subject::Backup, Some(Method::Put));
        let list_count = traffic.count_requests(Subject::Other("backups".into()), None);
        // Each backup has a pack of payloads and a manifest.
        ensure!(put_count >= 20 && list_count <= put_count / 2 + 5, "traffic={traffic:?}");
        ensure!(traffic.count_requests(Subject::PackOfOtherService, None) == 0);
        Ok(())
    })
}
