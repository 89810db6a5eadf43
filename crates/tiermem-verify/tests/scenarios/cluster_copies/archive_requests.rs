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
