//! Crashes, pauses and lost directories.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use futures::future::join_all;

use crate::support::workload::{
    commit_turns, create_agents, run_under_load, verify_all, wait_for_progress,
};
use crate::support::{TestCluster, generate_data, wait_until};

#[tokio::test]
async fn any_two_nodes_can_be_killed() {
    let mut cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 36).await;
    let (busy_agents, idle_agents) = agents.split_at(12);
    for pair in (0..5).flat_map(|second| (0..second).map(move |first| [first, second])) {
        println!("killing the nodes with indexes {pair:?}");
        run_under_load(busy_agents, async {
            wait_for_progress(busy_agents).await;
            pair.into_iter().for_each(|index| cluster.node_mut(index).kill());
            verify_all(idle_agents).await;
            wait_for_progress(busy_agents).await;
        })
        .await;
        cluster.launch_healthy().await;
    }
    verify_all(&agents).await;
}

#[tokio::test]
async fn killing_all_processes_loses_nothing() {
    let mut cluster = TestCluster::start().await;
    let agents = create_agents(&cluster.client, 24).await;
    let busy_agents = &agents[..12];
    run_under_load(busy_agents, async {
        for _ in 0..3 {
            wait_for_progress(busy_agents).await;
            cluster.kill_all();
            cluster.launch_healthy().await;
        }
    })
    .await;
    verify_all(&agents).await;
    commit_turns(&agents, 1).await;
}

/// Waits until no data shard has a core or is about to start one. A pause of two seconds starts a core, and
/// the guarantees cover the failure of two other members only once it has ended.
async fn wait_until_cores_end(cluster: &TestCluster) {
    let list_shards_with_core = async || {
        let mut shards = BTreeMap::<u32, Vec<_>>::new();
        for status in join_all((0..5).map(|index| cluster.get_node_status(index))).await {
            for replica in status.unwrap().replicas.into_iter().filter(|r| r.shard_id != 0) {
                shards.entry(replica.shard_id).or_default().push(replica);
            }
        }
        shards.retain(|_, replicas| {
            // Only a leader counts the active voters, and a deposed one has an outdated count.
            let counts = replicas.iter().map(|r| r.active_voter_count).filter(|count| *count > 0);
            counts.min() < Some(4) || replicas.iter().any(|replica| replica.has_core)
        });
        shards
    };
    wait_until("no shard has a core", list_shards_with_core, BTreeMap::is_empty).await;
}

#[tokio::test]
async fn paused_nodes_cause_no_stale_read() {
    let mut cluster = TestCluster::start().await;
    let agents = create_agents(&cluster.client, 12).await;
    run_under_load(&agents, async {
        for pair in [[0, 1], [2, 3], [4, 0]] {
            wait_until_cores_end(&cluster).await;
            pair.into_iter().for_each(|index| cluster.node_mut(index).pause().unwrap());
            wait_for_progress(&agents).await;
            pair.into_iter().for_each(|index| cluster.node_mut(index).resume().unwrap());
            wait_for_progress(&agents).await;
        }
    })
    .await;
    cluster.wait_until_healthy().await.unwrap();
}

/// After all five have been emptied, every surviving local copy is the result of a repair.
#[tokio::test]
async fn nodes_with_emptied_directories_catch_up() {
    let mut cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 24).await;
    for indexes in [&[0][..], &[1, 2], &[3, 4]] {
        indexes.iter().for_each(|&index| cluster.node_mut(index).erase().unwrap());
        commit_turns(&agents[..12], 2).await;
        cluster.launch_healthy().await;
    }
    cluster.node_mut(0).kill();
    cluster.node_mut(1).kill();
    verify_all(&agents).await;
    commit_turns(&agents, 1).await;
}

/// Returns `(first_log_index, applied_index)` of each data shard on the node with `index`.
async fn get_log_ranges(cluster: &TestCluster, index: usize) -> BTreeMap<u32, (u64, u64)> {
    let replicas = cluster.get_node_status(index).await.unwrap().replicas.into_iter();
    let shards = replicas.filter(|replica| replica.shard_id != 0);
    shards.map(|shard| (shard.shard_id, (shard.first_log_index, shard.applied_index))).collect()
}

#[tokio::test]
async fn follower_behind_log_retention_receives_snapshot() {
    let mut cluster =
        TestCluster::start_with(|config| config.cluster.log_retention = ByteSize::kib(4)).await;
    let agents = create_agents(&cluster.client, 12).await;
    let old_ranges = get_log_ranges(&cluster, 4).await;
    cluster.node_mut(4).kill();
    // The stopped log may extend a few entries beyond the applied index that was reported.
    let list_truncated_shards = async || {
        commit_turns(&agents, 20).await;
        let ranges = join_all((0..4).map(|index| get_log_ranges(&cluster, index))).await;
        let is_truncated = |shard_id: &u32| {
            ranges.iter().all(|node| node[shard_id].0 > old_ranges[shard_id].1 + 50)
        };
        old_ranges.keys().copied().filter(is_truncated).collect::<Vec<_>>()
    };
    let shard_ids =
        wait_until("logs are truncated", list_truncated_shards, |ids| ids.len() >= 2).await;

    cluster.launch_healthy().await;
    let new_ranges = get_log_ranges(&cluster, 4).await;
    for shard_id in shard_ids {
        assert!(new_ranges[&shard_id].0 > old_ranges[&shard_id].1 + 50, "shard {shard_id}");
    }
    // The restored follower is now part of every quorum.
    cluster.node_mut(0).kill();
    cluster.node_mut(1).kill();
    verify_all(&agents).await;
    commit_turns(&agents, 1).await;
}

#[tokio::test]
async fn commits_and_local_reads_continue_without_archive() {
    let mut cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 3).await;
    cluster.archive_mut().unwrap().kill();
    verify_all(&agents[..2]).await;
    commit_turns(&agents, 2).await;
    cluster.launch_healthy().await;
    verify_all(&agents).await;
}

/// The file alone looks like one with a torn tail, and no read touches it.
#[tokio::test]
async fn scrub_replaces_a_truncated_segment() {
    let scrub_interval = std::time::Duration::from_secs(1);
    let mut cluster =
        TestCluster::start_with(|config| config.nvme.scrub_interval = scrub_interval).await;
    let (group, data) = (cluster.client.group("user", "idle"), generate_data(1, 100_000));
    group.commit().put("state", data.clone()).await.unwrap();
    let directories = cluster.nodes().iter().map(|node| node.data_directory().join("segments"));
    let directories = Vec::from_iter(directories);
    let find_segment = |data: &[u8]| {
        let mut paths = directories
            .iter()
            .flat_map(|directory| std::fs::read_dir(directory).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.extension().is_some_and(|extension| extension == "segment"));
        paths.find(|path| {
            std::fs::read(path).is_ok_and(|file| file.windows(data.len()).any(|w| w == data))
        })
    };
    wait_until("the write-back", async || find_segment(&data), Option::is_some).await;
    // The next write-back starts after the locations of the first one are committed.
    let marker = generate_data(2, 1000);
    group.commit().put("marker", marker.clone()).await.unwrap();
    wait_until("the next write-back", async || find_segment(&marker), Option::is_some).await;
    // The restart closes the segments, and its check has passed once the cluster is healthy.
    cluster.kill_all();
    cluster.launch_healthy().await;

    let truncate_segment = async || {
        let path = find_segment(&data)?;
        std::fs::File::options().write(true).open(&path).ok()?.set_len(50_000).unwrap();
        Some(path)
    };
    let count_damaged_segments = async || {
        let nodes = cluster.get_status().await.unwrap().nodes.into_iter();
        nodes.filter_map(|node| node.scrub?.segments).map(|c| c.damaged_file_count).sum::<u64>()
    };
    // A slow disk causes a surplus copy, whose segment is deleted without a scrub. Each segment is gone
    // before the next truncation, so at most one referenced copy is damaged at a time.
    for attempt_count in 1.. {
        let path = wait_until("the truncation", truncate_segment, Option::is_some).await.unwrap();
        wait_until("the segment is replaced", async || path.exists(), |exists| !exists).await;
        if count_damaged_segments().await > 0 {
            break;
        }
        assert!(attempt_count < 5, "the scrub has reported none of {attempt_count} truncations");
    }
    assert_eq!(group.get("state").await.unwrap(), Some(data));
}

#[tokio::test]
async fn erased_node_rejoins_after_all_its_seeds_were_replaced() {
    let timeout = std::time::Duration::from_secs(3);
    let mut cluster = TestCluster::start_with(|c| c.cluster.failure_timeout = timeout).await;
    cluster.client.group("user", "group").commit().put("state", "value").await.unwrap();
    for pair in [[1, 2], [3, 4]] {
        for index in pair {
            cluster.add_node(Default::default()).await.unwrap();
            cluster.node_mut(index).erase().unwrap();
        }
        cluster.wait_until_healthy().await.unwrap();
    }
    cluster.node_mut(0).erase().unwrap();
    cluster.node_mut(0).restart().await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    let value = cluster.create_client().group("user", "group").get("state").await.unwrap();
    assert_eq!(value.unwrap(), "value");
}
