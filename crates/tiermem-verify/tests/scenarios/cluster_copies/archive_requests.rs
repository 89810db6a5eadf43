//! The sequence markers and the operator calls of a moved cluster.

use tiermem_verify::simulation::ObjectFaults;

use crate::archive_verification::{append_empty_service, list_claims};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};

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
fn take_ownership_returns_after_the_archive_has_the_claim_of_the_owner() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..1).await?;
        move_cluster(cluster).await?;
        sleep_seconds(10).await;
        scenario.get_service(0)?.take_archive_ownership().await?;
        let claims = list_claims(cluster.archive.objects()).await?;
        // The control leader would replace a claim with the role of a copy within this time.
        sleep_seconds(15).await;
        let later_claims = list_claims(cluster.archive.objects()).await?;
        ensure!(claims == later_claims, "claims={claims:?}, later_claims={later_claims:?}");
        Ok(())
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
        let original_claims = list_claims(cluster.archive.objects()).await?;
        let result = scenario.get_service(0)?.take_archive_ownership().await;
        ensure!(result.is_err(), "the cluster has become the owner without a claim of its own");
        let faults = ObjectFaults { accepts_empty_objects: true, ..Default::default() };
        cluster.archive.set_object_faults(faults);
        for index in 0..2 {
            scenario.get_service(index)?.take_archive_ownership().await?;
            // A returning original that finds its claim deletes packs.
            let claims = list_claims(cluster.archive.objects()).await?;
            ensure!(
                claims.len() == 1 && !original_claims.contains(&claims[0]),
                "claims={claims:?}"
            );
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
        let appended = append_empty_service(scenario).await?;
        cluster.power_off_all();
        start_cluster(cluster).await?;
        sleep_seconds(20).await;
        let services = [&cluster.archive, &appended];
        services.iter().for_each(|service| service.set_latency(3000..3100));
        let pack_count = scenario.list_stored_packs().len();
        scenario.delete_group(1).await?;
        let is_deleted = async || scenario.list_stored_packs().len() < pack_count;
        wait_until("the pack is deleted", 180, is_deleted).await?;
        let is_erased = async || crate::erasure::poll_erasure(scenario).await.is_empty();
        wait_until("the group is erased", 300, is_erased).await?;
        services.iter().for_each(|service| service.set_latency(100..200));
        Ok(())
    })
}

#[test]
fn take_ownership_is_refused_while_the_archive_refuses_empty_objects() -> Result<()> {
    run_script(async |scenario| {
        archive_groups(scenario, 0..1).await?;
        scenario.cluster.archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        scenario.cluster.power_off_all();
        for index in 0..5 {
            scenario.cluster.restore_image(index, &scenario.cluster.capture_image(index));
            scenario.cluster.power_on(index);
        }
        sleep_seconds(20).await;
        let objects = scenario.cluster.archive.objects();
        let (claims, packs) = (list_claims(objects).await?, scenario.list_stored_packs());
        let result = scenario.get_service(0)?.take_archive_ownership().await;
        let error = result.err().context("take-ownership has succeeded without a claim")?;
        ensure!(error.kind() == tiermem_proto::ErrorKind::TierFull, "error={error:?}");
        ensure!(list_claims(objects).await? == claims, "the refusal has changed the claims");
        ensure!(scenario.list_stored_packs() == packs, "the refusal has deleted a pack");
        scenario.cluster.archive.set_faults(ArchiveFaults::default());
        scenario.get_service(0)?.take_archive_ownership().await?;
        archive_groups(scenario, 1..2).await
    })
}

/// Creates a claim again after the map has dropped its ID, and after `inject_fault`.
fn check_late_claim(inject_fault: impl Fn(&Cluster)) -> Result<()> {
    run_script(async |scenario| {
        let (cluster, objects) = (&scenario.cluster, scenario.cluster.archive.objects());
        archive_groups(scenario, 0..2).await?;
        let path = list_claims(objects).await?.remove(0).into();
        let content = objects.get(&path).await?.bytes().await?;
        for _ in 0..70 {
            // Each call replaces the claim.
            get_control_service(cluster)?.take_archive_ownership().await?;
        }
        inject_fault(cluster);
        sleep_seconds(3).await;
        objects.put(&path, content.into()).await?;
        if cluster.find_leader(0).is_none() {
            start_cluster(cluster).await?;
        }
        let claims = get_control_service(cluster)?.list_archive_claims().await?;
        ensure!(claims.len() == 1 && claims[0].is_own, "the late claim remains: {claims:?}");
        scenario.wait_until_healthy().await?;
        scenario.delete_group(1).await?;
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
    })
}

#[test]
fn late_put_of_an_old_claim_holds_no_deletion() -> Result<()> {
    check_late_claim(|_| {})?;
    check_late_claim(|cluster| cluster.power_off(cluster.find_leader(0).unwrap()))
}

#[test]
fn late_put_of_an_old_claim_holds_no_deletion_after_a_restart() -> Result<()> {
    check_late_claim(|cluster| cluster.power_off_all())
}
