//! What nodes do with their files when their index or log is unusable.

use super::*;

async fn stop_members(root: &Path) -> (Vec<ServerOptions>, Client) {
    let (nodes, client) = start_cluster(root).await;
    let data = Bytes::from(vec![7; 1 << 20]);
    client.commit(create_commit("namespace", data)).await.unwrap();
    let has_peer_file = |node: &TestNode| node.options.data_directory.join("peers").exists();
    wait_for_status(&client, |_| nodes.iter().all(has_peer_file)).await;
    (futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await, client)
}

async fn start_members(options: &[ServerOptions]) -> Vec<TestNode> {
    futures::future::try_join_all(options.iter().cloned().map(TestNode::start)).await.unwrap()
}

async fn assert_readable(client: &Client) {
    wait_for_status(client, |status| status.healthy).await;
    let snapshot = client.group("namespace", "group").read().object("object").await.unwrap();
    assert!(snapshot.data("object").unwrap()[..] == [7; 1 << 20]);
}

fn move_metadata(options: &[ServerOptions], source: &str, target: &str) {
    for ServerOptions { data_directory: root, .. } in options {
        std::fs::create_dir_all(root.join(target)).unwrap();
        for name in ["index", "log"] {
            let _ = std::fs::remove_dir_all(root.join(target).join(name));
            std::fs::rename(root.join(source).join(name), root.join(target).join(name)).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn init_refuses_nodes_with_the_files_of_a_cluster() {
    let root = tempfile::tempdir().unwrap();
    let (options, client) = stop_members(root.path()).await;
    move_metadata(&options, ".", "quarantine");
    let nodes = start_members(&options).await;
    let problems = client.get_status().await.unwrap().problems.concat();
    assert!(problems.contains("`quarantine`") && !problems.contains("init"), "{problems}");
    let endpoints = nodes.iter().map(TestNode::get_endpoint).collect();
    let error = client.init(api::InitRequest { endpoints, shard_count: 2 }).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
    let endpoints = nodes.iter().map(TestNode::get_endpoint).collect();
    let request = api::RestoreRequest { endpoints, restore_id: 1, ..Default::default() };
    let mut admin = api::admin_client::AdminClient::new(nodes[0].connect().await);
    let status = admin.restore(request).await.unwrap_err();
    assert!(status.message().contains("`quarantine`"), "{status}");

    futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await;
    move_metadata(&options, "quarantine", ".");
    let _nodes = start_members(&options).await;
    assert_readable(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn index_without_a_log_is_set_aside_only_while_peers_have_the_shards() {
    let root = tempfile::tempdir().unwrap();
    let (options, client) = stop_members(root.path()).await;
    let directory = &options[0].data_directory;
    std::fs::remove_dir_all(directory.join("log")).unwrap();
    let error = TestNode::start(options[0].clone()).await.err().unwrap().to_string();
    assert!(error.contains("too few peers"), "{error}");
    assert!(directory.join("index/current").exists() && !directory.join("quarantine").exists());

    let _nodes = (start_members(&options[1..]).await, start_members(&options[..1]).await);
    assert!(directory.join("quarantine/index/current").exists());
    assert_readable(&client).await;
}
