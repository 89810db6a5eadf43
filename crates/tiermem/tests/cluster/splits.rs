//! Splits under load.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use tiermem_client::api::SplitShardRequest;
use tiermem_client::{Client, CommitBuilder};

use crate::support::command::expect_failure;
use crate::support::workload::{Agent, commit_turns, create_agents, run_under_load, verify_all};
use crate::support::{TestCluster, wait_until};

async fn list_groups(client: &Client, namespace: &str) -> Vec<String> {
    client.list_groups(namespace, "").try_collect().await.unwrap()
}

/// Every commit and read of the load must succeed, and is checked.
#[tokio::test]
async fn busy_namespace_spreads_over_several_nodes_without_a_client_error() {
    let mut cluster = TestCluster::start_with(|config| {
        config.split.request_rate = 10.0;
        config.split.busy_duration = Duration::from_secs(1);
    })
    .await;
    let names: Vec<String> = (0..16).map(|index| format!("group-{index:02}")).collect();
    let agents: Vec<Agent> = (0..)
        .zip(&names)
        .map(|(index, name)| Agent::new(cluster.client.group("busy", name), index))
        .collect();
    commit_turns(&agents, 1).await;
    let cli = cluster.create_command_line();
    run_under_load(&agents, async {
        let list_leaders = async || {
            assert_eq!(list_groups(&cluster.client, "busy").await, names);
            let namespaces: Vec<_> =
                cluster.client.list_namespaces("").try_collect().await.unwrap();
            assert_eq!(namespaces, ["busy"]);
            let shards = cli.get_json(&["shard", "list"]).await;
            let used = shards
                .as_array()
                .unwrap()
                .iter()
                .filter(|shard| shard["group_count"].as_u64() > Some(0));
            used.map(|shard| shard["leader"].to_string()).collect::<Vec<_>>()
        };
        let is_spread =
            |leaders: &Vec<String>| leaders.len() >= 4 && BTreeSet::from_iter(leaders).len() >= 2;
        wait_until("the namespace has four shards and two leaders", list_leaders, is_spread).await;
    })
    .await;

    cluster.kill_all();
    cluster.launch_healthy().await;
    verify_all(&agents).await;
    cli.get_text(&["rm", "--recursive", "busy"]).await;
    assert_eq!(list_groups(&cluster.client, "busy").await, [""; 0]);
}

#[tokio::test]
async fn operator_splits_shards_with_groups_in_every_tier() {
    let cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 24).await;
    let cli = cluster.create_command_line();
    run_under_load(&agents[..6], async {
        assert_eq!(cli.get_text(&["shard", "split", "1"]).await, "11\n");
        for _ in 0..2 {
            assert_eq!(cli.get_text(&["shard", "split", "--at", "user-1"]).await, "12\n");
        }
        assert_eq!(cli.get_text(&["shard", "split", "--at", "user-2/a"]).await, "13\n");
    })
    .await;
    // Both commands use the map of their node, which may not have the last split yet.
    let list_shards = async || cli.get_text(&["shard", "list"]).await;
    wait_until("the last shard is listed", list_shards, |text| text.contains("after a")).await;
    let get_status = async || cli.get_text(&["status"]).await;
    wait_until("no split is open", get_status, |text| text.contains("13 (0 splitting)")).await;
    expect_failure(cli.run(&["shard", "split", "99"], b"").await, &["shard_id 99"]);
    verify_all(&agents).await;
    let count_groups = async || cluster.client.get_status().await.unwrap().group_count;
    wait_until("each group is counted once", count_groups, |count| *count == 24).await;
}

/// Prints the figures of `journal/design/splits.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement, which takes minutes"]
async fn measure_latency_during_a_split() {
    const OBJECT_COUNT: usize = 10;
    let cluster = TestCluster::start().await;
    let client = &cluster.client;
    for group_count in [1_000, 10_000, 100_000] {
        let namespace = format!("size-{group_count}");
        let get_group = |index: usize| client.group(&namespace, format!("{index:06}"));
        let create_group = async |index| {
            let put = |commit: CommitBuilder, name: usize| commit.put(name.to_string(), "value");
            (0..OBJECT_COUNT).fold(get_group(index).commit(), put).await.unwrap();
        };
        stream::iter(0..group_count).for_each_concurrent(128, create_group).await;
        let measure_turns = async |index, seconds| {
            let (start, group, mut latencies) = (Instant::now(), get_group(index), Vec::new());
            while start.elapsed() < Duration::from_secs(seconds) {
                let turn_start = Instant::now();
                group.read().objects(["0"]).await.unwrap();
                group.commit().put("0", "value").await.unwrap();
                latencies.push(turn_start.elapsed());
            }
            latencies.sort();
            [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100])
        };
        let print_halves = async |phase, seconds| {
            let halves = join(measure_turns(0, seconds), measure_turns(group_count - 1, seconds));
            println!(
                "{group_count} groups, {phase}: p50, p99, max of each half: {:.1?}",
                halves.await
            );
        };
        print_halves("before", 3).await;
        let (expected_count, start) =
            (client.get_status().await.unwrap().group_count, Instant::now());
        let (namespace, group) = (namespace.clone(), format!("{:06}", group_count / 2));
        let split =
            client.split_shard(SplitShardRequest { namespace, group, ..Default::default() });
        let trim = async {
            split.await.unwrap();
            while client.get_status().await.unwrap().group_count != expected_count {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            println!("{group_count} groups: trimmed after {:.1?}", start.elapsed());
        };
        let measure = async {
            print_halves("split", 1).await;
            print_halves("trim and merge", 20).await;
        };
        join(trim, measure).await;
    }
}
