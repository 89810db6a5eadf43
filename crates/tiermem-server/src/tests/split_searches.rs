//! Searches of a namespace that spans shards.

use tiermem_admission::{FlowId, Resource};

use super::*;

const GROUP_COUNT: u64 = 100;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_hits_are_read_singly_only_while_their_memory_is_full() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let data = Bytes::from(vec![7; 100_000]);
    for index in 0..GROUP_COUNT {
        let mut request = create_commit("namespace", data.clone());
        request.group = format!("{index:02}");
        request.puts[0].search =
            Some(api::SearchFields { text: "note".into(), ..Default::default() });
        client.commit(request).await.unwrap();
    }
    let (namespace, group) = ("namespace".into(), "49".into());
    client
        .split_shard(api::SplitShardRequest { namespace, group, ..Default::default() })
        .await
        .unwrap();
    wait_for_status(&client, |status| status.healthy).await;
    let admissions = Vec::from_iter(
        nodes
            .iter()
            .map(|node| node.gateway.get_service().unwrap().get_admission().unwrap().clone()),
    );
    let count_calls = || -> u64 {
        admissions
            .iter()
            .map(|admission| admission.get_status(Resource::Calls).admitted_count)
            .sum()
    };
    let count_calls_of_search = async || {
        let initial_count = count_calls();
        let request = api::SearchRequest {
            namespace: "namespace".into(),
            limit: GROUP_COUNT as u32,
            ..Default::default()
        };
        let hits = client.search(request).await.unwrap().hits;
        assert_eq!(hits.len() as u64, GROUP_COUNT);
        assert!(
            hits.iter().all(|hit| hit.text == "note" && hit.object.as_ref().unwrap().data == data)
        );
        count_calls() - initial_count
    };
    let call_count = count_calls_of_search().await;
    assert!(call_count < 2 * GROUP_COUNT, "call_count={call_count}");

    let _permits = Vec::from_iter(admissions.iter().map(|admission| {
        let capacity = admission.get_status(Resource::SearchMergeMemory).capacity;
        admission.force_admit(
            Resource::SearchMergeMemory,
            FlowId::of_tenant(tiermem_proto::DEFAULT_TENANT),
            capacity,
        )
    }));
    let call_count = count_calls_of_search().await;
    assert!(call_count >= 2 * GROUP_COUNT, "call_count={call_count}");
}
