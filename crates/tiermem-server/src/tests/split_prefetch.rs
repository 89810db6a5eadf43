//! A prefetch that overlaps a split. The failpoint handler is thread-local, so all nodes share a thread.

use tiermem_proto::fault::set_failpoint_handler;

use super::*;

#[tokio::test]
async fn prefetch_follows_a_group_that_a_split_moves() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    for group in ["a", "z"] {
        let commit =
            api::CommitRequest { group: group.into(), ..create_commit("n", "data".into()) };
        client.commit(commit).await.unwrap();
    }
    let (suspension, split_end) = (CancellationToken::new(), CancellationToken::new());
    let tokens = (suspension.clone(), split_end.clone());
    set_failpoint_handler(Some(Box::new(move |_, name| {
        (name == "Prefetch.after_snapshot").then(|| {
            tokens.0.cancel();
            Box::pin(tokens.1.clone().cancelled_owned()) as _
        })
    })));
    let request = api::PrefetchRequest {
        namespace: "n".into(),
        group: Some("z".into()),
        ..Default::default()
    };
    // Unlike the client, this stub does not abandon its call when it learns of the child.
    let prefetch = async {
        let mut stub = MemoryClient::new(nodes[0].connect().await);
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match stub.prefetch(request.clone()).await {
                Ok(response) => return response.into_inner(),
                Err(status) => assert!(Instant::now() < deadline, "{status:?}"),
            }
        }
    };
    let split = async {
        suspension.cancelled().await;
        let (namespace, group) = ("n".into(), "m".into());
        let request = api::SplitShardRequest { namespace, group, ..Default::default() };
        client.split_shard(request).await.unwrap();
        split_end.cancel();
    };
    assert_eq!(tokio::join!(prefetch, split).0.groups, ["z"]);
}
