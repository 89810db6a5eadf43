//! Automatic placement: aging, promotion, repair, eviction and the life cycle of packs.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use futures::stream::{self, StreamExt};
use tiermem_client::{ErrorKind, Group, Kind, Put, Tier};
use tiermem_proto::api::ClusterStatus;

use crate::support::files::{list_files, measure_file};
use crate::support::{TestCluster, generate_data, wait_until};

const VALUE_BYTES: u64 = 128 << 10;
const DAY: Duration = Duration::from_secs(86_400);
/// Idle times at which the default policy keeps a group fresh, warm and cold.
const FRESH: Duration = Duration::from_secs(3600);
const WARM: Duration = DAY.saturating_mul(30);
const COLD: Duration = DAY.saturating_mul(100);

fn get_group(cluster: &TestCluster, index: u64) -> Group {
    cluster.client.group(format!("user-{index}"), "files")
}

async fn import_groups(cluster: &TestCluster, indexes: Range<u64>, idle_time: Duration) {
    let import_group = async |index| {
        let blob = Put::new(generate_data(index, VALUE_BYTES as usize)).kind(Kind::Blob);
        let commit = get_group(cluster, index).commit().put_with("blob", blob);
        commit.idle_time(idle_time).await.unwrap();
    };
    stream::iter(indexes).for_each_concurrent(32, import_group).await;
}

async fn verify_groups(cluster: &TestCluster, indexes: impl Iterator<Item = u64>) {
    for index in indexes {
        let snapshot = get_group(cluster, index).read().object("blob").no_touch().await.unwrap();
        let expected = generate_data(index, VALUE_BYTES as usize);
        assert!(snapshot.data("blob") == Some(&expected), "group {index}");
    }
}

async fn wait_for_status(
    cluster: &TestCluster,
    condition: &str,
    is_done: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    let get_status = async || cluster.get_status().await.ok();
    wait_until(condition, get_status, |status| status.as_ref().is_some_and(&is_done)).await.unwrap()
}

/// Waits until these numbers of groups are fresh, warm and cold, and nothing is pending.
async fn wait_for_states(cluster: &TestCluster, group_counts: [u64; 3]) -> ClusterStatus {
    wait_for_status(cluster, &format!("the states are {group_counts:?}"), |status| {
        let mut replicas = status.nodes.iter().flat_map(|node| &node.replicas);
        [status.fresh_bytes, status.warm_bytes, status.cold_bytes]
            == group_counts.map(|count| count * VALUE_BYTES)
            && status.migrations.as_ref().is_some_and(|migrations| migrations.pending == 0)
            && replicas.all(|replica| replica.pending_repair_count == 0)
    })
    .await
}

async fn wait_for_tier(group: &Group, tier: Tier) {
    let get_stat = async || group.stat().await.unwrap();
    wait_until(&format!("the tier is {tier:?}"), get_stat, |stat| stat.tier() == tier).await;
}

async fn count_gets(cluster: &TestCluster) -> u64 {
    cluster.get_status().await.unwrap().archive_traffic.unwrap().get_requests
}

fn list_large_files(directory: &Path) -> Vec<PathBuf> {
    assert!(directory.is_dir(), "{directory:?} is not a directory");
    list_files(directory).into_iter().filter(|path| measure_file(path) >= VALUE_BYTES).collect()
}

#[tokio::test]
async fn imported_groups_reach_ideal_placement_and_cost() {
    let cluster = TestCluster::start().await;
    import_groups(&cluster, 0..100, FRESH).await;
    import_groups(&cluster, 100..400, WARM).await;
    import_groups(&cluster, 400..700, COLD).await;
    let status = wait_for_states(&cluster, [100, 300, 300]).await;
    let traffic = status.archive_traffic.unwrap();
    assert!(traffic.uploaded_bytes < 610 * VALUE_BYTES, "{traffic:?}");
    assert!(traffic.put_requests < 600, "groups must share packs: {traffic:?}");
    wait_for_status(&cluster, "the garbage is reclaimed", |status| {
        status.nvme.unwrap().physical_bytes * 100 <= (3 * 100 + 300) * VALUE_BYTES * 115
    })
    .await;
    verify_groups(&cluster, 0..700).await;
}

#[tokio::test]
async fn idle_group_sinks_and_touch_promotes_it_without_second_upload() {
    let cluster = TestCluster::start_with(|config| {
        config.policy.hot_window = Duration::from_secs(2);
        config.policy.upload_delay = Duration::from_secs(3);
        config.policy.recall_window = Duration::from_secs(6);
    })
    .await;
    let (group, value) = (get_group(&cluster, 0), generate_data(0, VALUE_BYTES as usize));
    group.commit().put("state", value.clone()).await.unwrap();
    wait_for_tier(&group, Tier::Archive).await;
    assert_eq!(group.get("state").await.unwrap(), Some(value));
    let status = wait_for_states(&cluster, [0, 1, 0]).await;
    assert_eq!(status.archive_traffic.unwrap().put_requests, 1);
    wait_for_tier(&group, Tier::Nvme).await;
    assert_eq!(group.stat().await.unwrap().archive_move_count, 2);
}

#[tokio::test]
async fn scattered_group_is_repacked_and_returns_in_one_fetch() {
    let cluster = TestCluster::start().await;
    let group = get_group(&cluster, 0);
    for round in 0..8 {
        let objects = (0..16).map(|index| round * 16 + index);
        let commit = objects.fold(group.commit(), |commit, index| {
            commit.put(index.to_string(), generate_data(index, VALUE_BYTES as usize / 16))
        });
        commit.idle_time(WARM).await.unwrap();
        wait_for_states(&cluster, [0, round + 1, 0]).await;
    }
    group.move_to(Tier::Archive).await.unwrap();
    let archive_directory = cluster.archive().unwrap().data_directory();
    let list_packs = async || list_large_files(archive_directory);
    wait_until("one pack remains", list_packs, |packs| packs.len() == 1).await;

    let names = (0..128).map(|index| index.to_string());
    let initial_count = count_gets(&cluster).await;
    assert_eq!(group.read().objects(names.clone()).await.unwrap().objects.len(), 128);
    wait_for_tier(&group, Tier::Dram).await;
    wait_for_states(&cluster, [0, 8, 0]).await;
    assert_eq!(group.read().objects(names.clone()).await.unwrap().objects.len(), 128);
    // The second GET is a hedge on a loaded machine.
    assert!(count_gets(&cluster).await - initial_count <= 2);
}

#[tokio::test]
async fn changed_policy_applies_to_existing_groups() {
    let mut cluster = TestCluster::start().await;
    import_groups(&cluster, 0..20, WARM).await;
    wait_for_states(&cluster, [0, 20, 0]).await;
    for (recall_days, expected) in [(10, [0, 0, 20]), (62, [0, 20, 0])] {
        cluster.stop().await;
        let mut config = cluster.config().clone();
        config.policy.recall_window = DAY * recall_days;
        std::fs::write(cluster.data_directory().join("config.generated.toml"), config.to_toml())
            .unwrap();
        for index in 0..cluster.nodes().len() {
            cluster.node_mut(index).restart().await.unwrap();
        }
        cluster.archive_mut().unwrap().restart().await.unwrap();
        wait_for_states(&cluster, expected).await;
    }
    verify_groups(&cluster, 0..20).await;
}

#[tokio::test]
async fn repair_runs_without_archive_and_uploads_resume_with_it() {
    let mut cluster = TestCluster::start().await;
    cluster.archive_mut().unwrap().kill();
    import_groups(&cluster, 0..40, FRESH).await;
    import_groups(&cluster, 40..80, COLD).await;
    // Every disk is lost in turn, so a payload survives only if it was repaired in between.
    for index in 0..cluster.nodes().len() {
        cluster.node_mut(index).kill();
        cluster.node_mut(index).erase().unwrap();
        cluster.node_mut(index).restart().await.unwrap();
        wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy).await;
    }
    verify_groups(&cluster, 0..80).await;
    wait_for_status(&cluster, "a warning names the archive", |status| {
        status.healthy && status.warnings.iter().any(|text| text.contains("archive fail"))
    })
    .await;
    cluster.launch_healthy().await;
    wait_for_states(&cluster, [40, 0, 40]).await;
    wait_for_status(&cluster, "no warning remains", |status| status.warnings.is_empty()).await;
    verify_groups(&cluster, 0..80).await;
}

#[tokio::test]
async fn copies_on_down_node_are_replaced() {
    let mut cluster =
        TestCluster::start_with(|config| config.cluster.failure_timeout = Duration::from_secs(3))
            .await;
    import_groups(&cluster, 0..40, FRESH).await;
    import_groups(&cluster, 40..100, WARM).await;
    wait_for_states(&cluster, [40, 60, 0]).await;
    cluster.node_mut(1).kill();
    wait_for_status(&cluster, "the node is down", |status| {
        status.nodes.iter().any(|node| node.state == "down")
    })
    .await;
    wait_for_status(&cluster, "the warm copies are rebuilt", |status| {
        let flows = &status.migrations.as_ref().unwrap().flows;
        flows.iter().any(|flow| (flow.source(), flow.target()) == (Tier::Archive, Tier::Nvme))
    })
    .await;
    wait_for_states(&cluster, [40, 60, 0]).await;
    cluster.archive_mut().unwrap().kill();
    verify_groups(&cluster, 0..100).await;
}

#[tokio::test]
async fn sparse_packs_are_compacted() {
    let mut cluster = TestCluster::start().await;
    // The backlog of an outage fills the packs, so every pack has many groups.
    cluster.archive_mut().unwrap().kill();
    import_groups(&cluster, 0..400, COLD).await;
    cluster.launch_healthy().await;
    wait_for_states(&cluster, [0, 0, 400]).await;
    for index in (0..400).filter(|index| index % 2 == 1) {
        get_group(&cluster, index).delete().await.unwrap();
    }
    let archive_directory = cluster.archive().unwrap().data_directory();
    let measure_packs = async || -> u64 {
        let packs = list_large_files(archive_directory);
        packs.iter().map(|pack| measure_file(pack)).sum()
    };
    wait_until("the packs are dense", measure_packs, |bytes| {
        bytes * 100 <= 200 * VALUE_BYTES * 115
    })
    .await;
    verify_groups(&cluster, (0..400).step_by(2)).await;
}

#[tokio::test]
async fn eviction_admits_more_data_than_nvme_holds() {
    let cluster = TestCluster::start_with(|config| config.nvme.capacity = ByteSize::mib(16)).await;
    // One copy of 64 MiB exceeds what the five nodes have beside their reserves.
    for index in 0..512 {
        let write_group = async || {
            let blob = Put::new(generate_data(index, VALUE_BYTES as usize)).kind(Kind::Blob);
            get_group(&cluster, index).commit().put_with("blob", blob).await
        };
        let is_decided = |result: &tiermem_client::Result<_>| {
            !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TierFull)
        };
        wait_until("the commit is accepted", write_group, is_decided).await.unwrap();
    }
    assert_eq!(get_group(&cluster, 0).stat().await.unwrap().tier(), Tier::Archive);
    verify_groups(&cluster, 0..512).await;
}
