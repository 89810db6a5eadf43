//! Full tiers and the reclamation of space.

use bytesize::{ByteSize, MIB};
use tiermem_client::{ErrorKind, Group, Tier};

use crate::support::files::measure_directory;
use crate::support::{TestCluster, assert_contains, generate_data, wait_until};

const VALUE_BYTES: usize = 512 << 10;

fn get_group(cluster: &TestCluster, index: u64) -> Group {
    cluster.client.group(format!("user-{}", index % 8), format!("group-{index}"))
}

async fn write_group(cluster: &TestCluster, index: u64) -> tiermem_client::Result<()> {
    let commit = get_group(cluster, index).commit().if_version(0);
    commit.put("value", generate_data(index, VALUE_BYTES)).await.map(drop)
}

async fn verify_group(cluster: &TestCluster, index: u64) {
    let snapshot = get_group(cluster, index).read().object("value").no_touch().await.unwrap();
    assert!(snapshot.data("value") == Some(&generate_data(index, VALUE_BYTES)), "group {index}");
}

/// Returns the reported NVMe bytes, the reported archive bytes and the archive's file sizes.
async fn measure_tiers(cluster: &TestCluster) -> [u64; 3] {
    let status = cluster.get_status().await.unwrap();
    let archive_files = measure_directory(cluster.archive().unwrap().data_directory());
    [status.nvme.unwrap().physical_bytes, status.archive.unwrap().physical_bytes, archive_files]
}

#[tokio::test]
async fn full_tiers_refuse_commits_until_data_is_deleted() {
    let (nvme_capacity, archive_capacity) = (32 * MIB, 8 * MIB);
    let cluster = TestCluster::start_with(|config| {
        config.nvme.capacity = ByteSize(nvme_capacity);
        config.archive.emulator.capacity = ByteSize(archive_capacity);
    })
    .await;
    let max_group_count = (5 * nvme_capacity / 3 + archive_capacity) / VALUE_BYTES as u64;
    let mut group_count = 0;
    let move_error = loop {
        write_group(&cluster, group_count).await.unwrap();
        group_count += 1;
        if let Err(error) = get_group(&cluster, group_count - 1).move_to(Tier::Archive).await {
            break error;
        }
        assert!(group_count * VALUE_BYTES as u64 <= archive_capacity);
    };
    assert_eq!(move_error.kind(), ErrorKind::TierFull, "{move_error}");
    assert_contains(&move_error.message.to_lowercase(), &["archive"]);

    let commit_error = loop {
        match write_group(&cluster, group_count).await {
            Ok(()) => group_count += 1,
            Err(error) => break error,
        }
        assert!(group_count <= max_group_count, "the tiers hold more than their capacity");
    };
    assert_eq!(commit_error.kind(), ErrorKind::TierFull, "{commit_error}");
    assert_contains(&commit_error.message.to_lowercase(), &["nvme"]);
    assert!(group_count > max_group_count / 3, "only {group_count} groups fit");
    assert_eq!(get_group(&cluster, group_count).stat().await.unwrap().version, 0);

    // This commit exceeds all space that the tiers could still free, so its delete must not apply.
    let commit = get_group(&cluster, 0).commit().delete("value");
    let error = commit.put("large", generate_data(0, 48 << 20)).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TierFull, "{error}");
    for index in 0..group_count {
        verify_group(&cluster, index).await;
    }

    // Deleting three of every four groups leaves live data in every file.
    let is_kept = |index: &u64| index.is_multiple_of(4);
    for index in (0..group_count).filter(|index| !is_kept(index)) {
        get_group(&cluster, index).delete().await.unwrap();
    }
    let new_indexes = group_count..group_count + group_count / 4;
    for index in new_indexes.clone() {
        let is_accepted = |result: &tiermem_client::Result<()>| {
            let error = result.as_ref().err();
            error
                .inspect(|error| assert_eq!(error.kind(), ErrorKind::TierFull, "{error}"))
                .is_none()
        };
        wait_until(
            "a commit is accepted",
            async || write_group(&cluster, index).await,
            is_accepted,
        )
        .await
        .unwrap();
    }
    for index in (0..group_count).filter(is_kept).chain(new_indexes) {
        verify_group(&cluster, index).await;
    }
}

#[tokio::test]
async fn deletes_reclaim_space_on_both_tiers() {
    let cluster = TestCluster::start().await;
    let group_count = 96;
    for index in 0..group_count {
        write_group(&cluster, index).await.unwrap();
    }
    let groups: Vec<_> = (0..group_count / 2).map(|index| get_group(&cluster, index)).collect();
    let moves = groups.iter().map(|group| group.move_to(Tier::Archive));
    futures::future::try_join_all(moves).await.unwrap();
    let half_bytes = group_count / 2 * VALUE_BYTES as u64;
    let live_bytes = [3 * half_bytes, half_bytes, half_bytes];
    let measure = async || measure_tiers(&cluster).await;
    let is_stored =
        |sizes: &[u64; 3]| sizes.iter().zip(live_bytes).all(|(size, live)| *size >= live);
    wait_until("the status counts all copies", measure, is_stored).await;

    // One group of each tier remains, in the namespace that is deleted group by group.
    let kept_indexes = [0, group_count - 8];
    for index in (0..group_count).step_by(8).filter(|index| !kept_indexes.contains(index)) {
        get_group(&cluster, index).delete().await.unwrap();
    }
    for user in 1..8 {
        cluster.client.delete_namespace(format!("user-{user}").as_str()).await.unwrap();
    }
    let is_reclaimed =
        |sizes: &[u64; 3]| sizes.iter().zip(live_bytes).all(|(size, live)| *size <= live / 4);
    wait_until("the space is reclaimed", measure, is_reclaimed).await;
    for index in kept_indexes {
        verify_group(&cluster, index).await;
    }
}

#[tokio::test]
async fn erasure_needs_archive_space_for_only_one_pack() {
    let cluster =
        TestCluster::start_with(|config| config.archive.emulator.capacity = ByteSize(6 * MIB))
            .await;
    let get_group = |index: u64| cluster.client.group("app", index.to_string());
    // Each pack of 1 MB has a part of every group.
    for round in 0..4 {
        let add_file = async |index| {
            let commit =
                get_group(index).commit().put(round.to_string(), generate_data(index, 100_000));
            commit.idle_time(std::time::Duration::from_hours(30 * 24)).await.unwrap();
        };
        futures::future::join_all((0..10).map(add_file)).await;
        let count_fresh_bytes = async || cluster.client.get_status().await.unwrap().fresh_bytes;
        wait_until("all payloads are uploaded", count_fresh_bytes, |bytes| *bytes == 0).await;
    }
    get_group(0).commit().delete_group().await.unwrap();
    cluster.client.erase_within(std::time::Duration::from_secs(180), |_| {}).await.unwrap();
}
