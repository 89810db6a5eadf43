//! The client cancels its abandoned commits, and sends conditions on absence with an observed version.

use std::time::Duration;

use tiermem_client::api::commit_part::{End, Part};
use tiermem_client::api::{CommitRequest, CommitResponse, DeleteNamespaceRequest, Put, WriteCall};
use tiermem_client::{Client, ClientOptions, Error, ErrorKind};
use tokio::task::JoinHandle;

use crate::mock::{Fault, MockCluster};

async fn start_cluster(faults: impl IntoIterator<Item = Fault>) -> (MockCluster, Client) {
    let cluster = MockCluster::start(faults).await;
    cluster.state.lock().cluster_version = 7;
    let client = cluster.connect();
    (cluster, client)
}

/// Drops a commit to the group `n/g` after the leader has received it, and returns its call.
async fn abandon_commit(cluster: &MockCluster, client: &Client, size: usize) -> WriteCall {
    cluster.state.lock().faults.push_front(Fault::Hang(|_| {}));
    let wait_for_arrival = async {
        while cluster.state.lock().commits.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        result = client.group("n", "g").commit().put("a", vec![0; size]).send() => panic!("{result:?}"),
        () = wait_for_arrival => {}
    }
    let request = cluster.state.lock().commits.remove(0);
    assert_ne!(request.call_id, 0);
    WriteCall { request_id: request.request_id, call_id: request.call_id, covers_namespace: false }
}

fn take_cancellations(cluster: &MockCluster) -> Vec<Vec<WriteCall>> {
    cluster.state.lock().commits.drain(..).map(|request| request.cancelled_calls).collect()
}

#[tokio::test]
async fn next_commit_to_the_group_follows_one_cancellation() {
    for size in [1, 3 << 20] {
        let (cluster, client) = start_cluster([]).await;
        let call = abandon_commit(&cluster, &client, size).await;
        for group in ["other", "g", "g"] {
            client.clone().group("n", group).commit().put("a", "next").await.unwrap();
        }
        assert_eq!(take_cancellations(&cluster), [vec![], vec![call], vec![], vec![]]);
    }
}

#[tokio::test]
async fn commit_with_an_unknown_outcome_is_cancelled() {
    let faults = [Error::internal("failed"), Error::new(ErrorKind::PermissionDenied, "revoked")];
    let (cluster, client) = start_cluster(faults.map(Fault::Reject)).await;
    let error = client.group("n", "g").commit().put("a", "first").await.unwrap_err();
    client.group("n", "g").commit().put("a", "second").await.unwrap();
    let call =
        WriteCall { request_id: error.detail.request_id, call_id: 1, covers_namespace: false };
    assert_eq!(take_cancellations(&cluster), [vec![], vec![], vec![call], vec![]]);
}

#[tokio::test]
async fn commit_is_not_sent_after_a_failed_cancellation() {
    let (cluster, client) = start_cluster([]).await;
    let call = abandon_commit(&cluster, &client, 1).await;
    let refusal = Error::new(ErrorKind::PermissionDenied, "revoked");
    cluster.state.lock().faults.push_back(Fault::Reject(refusal));
    let error = client.group("n", "g").commit().put("a", "next").await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::PermissionDenied);
    client.group("n", "g").commit().put("a", "next").await.unwrap();
    assert_eq!(take_cancellations(&cluster), [vec![call], vec![call], vec![]]);
}

#[tokio::test]
async fn retry_with_the_request_id_is_another_call_and_needs_no_cancellation() {
    let (cluster, client) = start_cluster([]).await;
    let call = abandon_commit(&cluster, &client, 1).await;
    let group = client.group("n", "g");
    group.commit().put("a", vec![0]).request_id(call.request_id.unwrap()).await.unwrap();
    group.commit().put("a", "next").await.unwrap();
    assert!(![0, call.call_id].contains(&cluster.state.lock().commits[0].call_id));
    assert_eq!(take_cancellations(&cluster), [vec![], vec![]]);
}

#[tokio::test]
async fn deletion_of_the_namespace_follows_a_cancellation() {
    let (cluster, client) = start_cluster([]).await;
    let call = abandon_commit(&cluster, &client, 1).await;
    for (namespace, expected) in [("other", vec![]), ("n", vec![vec![call]])] {
        client.delete_namespace(namespace).await.expect_err("the mock does not implement it");
        assert_eq!(take_cancellations(&cluster), expected);
    }
}

#[tokio::test]
async fn abandoned_deletion_of_a_namespace_is_cancelled_once_for_each_group() {
    let (cluster, client) = start_cluster([]).await;
    let request_id = Some(client.create_request_id().await.unwrap());
    // The mock refuses it. With a supplied ID, the client then repeats it until its timeout.
    let request = DeleteNamespaceRequest { request_id, ..DeleteNamespaceRequest::from("n") };
    let wait_for_arrival = async {
        while cluster.state.lock().deletion_count == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        result = client.delete_namespace(request) => panic!("{result:?}"),
        () = wait_for_arrival => {}
    }
    for (namespace, group, expected_count) in
        [("other", "a", 0), ("n", "a", 1), ("n", "a", 0), ("n", "b", 1)]
    {
        client.group(namespace, group).commit().put("a", "next").await.unwrap();
        let calls = take_cancellations(&cluster).concat();
        assert_eq!(calls.len(), expected_count);
        assert!(calls.iter().all(|call| call.covers_namespace && call.request_id == request_id));
    }
}

#[tokio::test]
async fn cluster_of_version_6_gets_no_cancellation() {
    let cluster = MockCluster::start([]).await;
    let client = cluster.connect();
    abandon_commit(&cluster, &client, 1).await;
    client.group("n", "g").commit().put("a", "next").await.unwrap();
    assert_eq!(take_cancellations(&cluster), [vec![]]);
}

fn refuse_as_outdated() -> Fault {
    let mut error = Error::new(ErrorKind::Conflict, "outdated");
    error.detail.shard_version = 40;
    Fault::Reject(error)
}

#[tokio::test]
async fn condition_on_absence_is_sent_again_with_the_version_of_the_refusal() {
    for size in [1, 3 << 20] {
        let (cluster, client) = start_cluster([refuse_as_outdated()]).await;
        let group = client.group("n", "g");
        group.commit().put("a", vec![0; size]).if_object_version("a", 0).await.unwrap();
        group.commit().put("a", "next").if_object_version("a", 1).await.unwrap();
        let commits = std::mem::take(&mut cluster.state.lock().commits);
        let versions: Vec<_> = commits.iter().map(|request| request.observed_version).collect();
        assert_eq!(versions, [Some(0), Some(40), None]);
    }
}

#[tokio::test]
async fn stream_has_an_observed_version() {
    for (size, expected) in [(3 << 20, &[Some(0), Some(40)][..]), (65 << 20, &[Some(0)])] {
        let (cluster, client) =
            start_cluster(expected[1..].iter().map(|_| refuse_as_outdated())).await;
        let put = tiermem_client::Put::from_reader(std::io::Cursor::new(vec![0; size]));
        client.group("n", "g").commit().put_with("a", put).if_version(0).await.unwrap();
        let commits = std::mem::take(&mut cluster.state.lock().commits);
        let versions: Vec<_> = commits.iter().map(|request| request.observed_version).collect();
        assert_eq!(versions, expected);
        assert_eq!(commits[0].confirmation_id != 0, size > tiermem_client::REPLAY_LIMIT_BYTES);
    }
}

#[tokio::test]
async fn cluster_of_version_6_gets_no_stream_with_a_confirmation() {
    let cluster = MockCluster::start([]).await;
    let put = tiermem_client::Put::from_reader(std::io::Cursor::new(vec![0; 65 << 20]));
    cluster.connect().group("n", "g").commit().put_with("a", put).if_version(0).await.unwrap();
    let header = cluster.state.lock().commits.remove(0);
    assert_eq!((header.confirmation_id, header.observed_version), (0, None));
}

#[tokio::test]
async fn forwarder_does_not_renew_an_observed_version() {
    let (cluster, _) = start_cluster([refuse_as_outdated()]).await;
    let options = ClientOptions { forwarding: true, ..ClientOptions::default() };
    let forwarder = Client::new(&cluster.proxies[0].endpoint, options).unwrap();
    let (namespace, group) = ("n".into(), "g".into());
    let (if_version, observed_version) = (Some(0), Some(3));
    let request =
        CommitRequest { namespace, group, if_version, observed_version, ..Default::default() };
    assert_eq!(forwarder.commit(request).await.unwrap_err().detail.shard_version, 40);
}

#[tokio::test]
async fn observed_version_is_omitted_after_repeated_refusals() {
    let (cluster, client) = start_cluster((0..4).map(|_| refuse_as_outdated())).await;
    for name in ["a", "b"] {
        client.group("n", "g").commit().put(name, "x").if_object_version(name, 0).await.unwrap();
    }
    let commits = std::mem::take(&mut cluster.state.lock().commits);
    let has_versions: Vec<_> =
        commits.iter().map(|request| request.observed_version.is_some()).collect();
    assert_eq!(has_versions, [true, true, true, true, false, true]);
}

/// Returns a stream with a `confirmation_id` that waits at node 1, after a split has given its group to node 2.
async fn start_stream_and_split(
    cluster: &MockCluster,
    client: &Client,
) -> JoinHandle<Result<CommitResponse, Error>> {
    cluster.state.lock().faults.push_back(Fault::Hang(|cluster| {
        let mut state = cluster.state.lock();
        (state.waiting_node_id, state.child_leader_id) = (1, 2);
    }));
    let stream = tokio::spawn(send_unrepeatable_stream(client.clone()));
    while client.get_routing().await.unwrap().shards.len() < 2 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    stream
}

fn create_confirmation(confirmation_id: u64) -> CommitRequest {
    let (namespace, group, deletes) = ("n".into(), "g".into(), vec!["-".into()]);
    let if_version = Some(u64::MAX);
    CommitRequest { namespace, group, if_version, deletes, confirmation_id, ..Default::default() }
}

fn create_forwarder(cluster: &MockCluster) -> Client {
    let options =
        ClientOptions { timeout: Duration::from_secs(60), forwarding: true, credentials: None };
    Client::new(&cluster.proxies[0].endpoint, options).unwrap()
}

#[tokio::test]
async fn forwarder_sends_a_confirmation_to_the_node_of_its_stream_after_a_split() {
    let (cluster, _) = start_cluster([]).await;
    let forwarder = create_forwarder(&cluster);
    let stream = start_stream_and_split(&cluster, &forwarder).await;
    assert_eq!(forwarder.commit(create_confirmation(7)).await.unwrap().version, 40);
    assert_eq!(forwarder.commit(create_confirmation(8)).await.unwrap().version, 0);

    stream.abort();
    stream.await.unwrap_err();
    assert_eq!(forwarder.commit(create_confirmation(7)).await.unwrap().version, 0);
}

#[tokio::test]
async fn unconfirmed_stream_continues_after_a_split_until_its_node_loses_the_parent_shard() {
    for is_forwarded in [false, true] {
        let (cluster, client) = start_cluster([]).await;
        let client = if is_forwarded { create_forwarder(&cluster) } else { client };
        let mut stream = start_stream_and_split(&cluster, &client).await;
        let result = tokio::time::timeout(Duration::from_secs(1), &mut stream).await;
        assert!(result.is_err(), "the stream has ended with {result:?}");

        cluster.elect(3);
        assert_eq!(stream.await.unwrap().unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    }
}

async fn send_unrepeatable_stream(client: Client) -> Result<CommitResponse, Error> {
    let puts = vec![Put { name: "a".into(), ..Put::default() }];
    let header =
        CommitRequest { puts, if_version: Some(0), deletes: vec![], ..create_confirmation(7) };
    let parts = futures::stream::iter([Ok(Part::End(End {}))]);
    client.commit_stream_with_replay_limit(header, parts, |_| false).await
}

#[tokio::test]
async fn only_polls_with_a_new_version_extend_the_deadline_of_a_stream() {
    let timeout = Duration::from_secs(3);
    let (cluster, client) = start_cluster([Fault::Delay(2 * timeout), Fault::Hang(|_| {})]).await;
    cluster.state.lock().refusal_delay = Some(Duration::from_millis(100));
    send_unrepeatable_stream(client.with_timeout(timeout)).await.unwrap();

    cluster.state.lock().refusal_delay = None;
    cluster.state.lock().waiting_node_id = 1;
    let error = send_unrepeatable_stream(client.with_timeout(timeout)).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::OutcomeUnknown);
}
