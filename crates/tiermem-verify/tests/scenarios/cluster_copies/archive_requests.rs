//! The sequence markers and the operator calls of a moved cluster.

use futures::TryStreamExt;
use object_store::ObjectStore;

use super::*;

async fn move_cluster(cluster: &Arc<Cluster>) -> Result<()> {
    cluster.power_off_all();
    (0..5).for_each(|index| cluster.restore_image(index, &cluster.capture_image(index)));
    start_cluster(cluster).await
}

async fn list_markers(cluster: &Cluster) -> Result<BTreeSet<String>> {
    let listing = cluster.archive.objects().list(None);
    let mut paths: BTreeSet<_> = listing.map_ok(|o| o.location.to_string()).try_collect().await?;
    paths.retain(|path| path.contains("/sequence/"));
    Ok(paths)
}

#[test]
fn moved_cluster_deletes_only_its_own_sequence_markers() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..1).await?;
        let original_markers = list_markers(cluster).await?;
        move_cluster(cluster).await?;
        for _ in 0..30 {
            archive_groups(scenario, 0..1).await?;
            sleep_seconds(6).await;
        }
        let markers = list_markers(cluster).await?;
        ensure!(markers.len() < 25, "marker_count={}", markers.len());
        ensure!(markers.is_superset(&original_markers), "markers={markers:?}");
        get_control_service(cluster)?.take_archive_ownership().await?;
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
    })
}

#[test]
fn operator_calls_succeed_on_a_slow_archive() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..1).await?;
        move_cluster(cluster).await?;
        sleep_seconds(10).await;
        cluster.archive.set_latency(2000..2100);
        for index in 0..2 {
            let service = scenario.get_service(index)?;
            service.take_archive_ownership().await?;
            let claims = service.list_archive_claims().await?;
            ensure!(claims.len() == 1 && !claims[0].is_copy, "claims={claims:?}");
        }
        cluster.archive.set_latency(100..200);
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
    })
}

#[test]
fn moved_cluster_takes_the_ownership_of_a_full_archive() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..2).await?;
        cluster.power_off_all();
        for index in 0..5 {
            cluster.restore_image(index, &cluster.capture_image(index));
            cluster.power_on(index);
        }
        cluster.archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        sleep_seconds(20).await;
        scenario.delete_group(1).await?;
        let pack_count = scenario.list_stored_packs().len();
        for index in 0..2 {
            scenario.get_service(index)?.take_archive_ownership().await?;
        }
        let is_deleted = async || scenario.list_stored_packs().len() < pack_count;
        wait_until("the pack is deleted", COLLECTION_SECONDS, is_deleted).await?;

        cluster.archive.set_faults(ArchiveFaults::default());
        let claims = scenario.get_service(0)?.list_archive_claims().await?;
        ensure!(claims.len() == 1 && claims[0].is_own && !claims[0].is_copy, "claims={claims:?}");
        archive_groups(scenario, 2..3).await
    })
}

#[test]
fn packs_are_deleted_on_two_slow_services() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..2).await?;
        *cluster.appended_archive.lock() = Some(Arc::new(object_store::memory::InMemory::new()));
        cluster.power_off_all();
        start_cluster(cluster).await?;
        sleep_seconds(20).await;
        cluster.archive.set_latency(3000..3100);
        let pack_count = scenario.list_stored_packs().len();
        scenario.delete_group(1).await?;
        let is_deleted = async || scenario.list_stored_packs().len() < pack_count;
        wait_until("the pack is deleted", 180, is_deleted).await?;
        cluster.archive.set_latency(100..200);
        Ok(())
    })
}
