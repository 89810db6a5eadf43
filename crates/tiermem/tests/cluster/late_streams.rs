//! A stream that requires an absence, and cannot be sent again, needs a confirmation after a deletion.

use std::time::Duration;

use futures::{StreamExt, stream};
use tiermem_client::{Bytes, Client, REPLAY_LIMIT_BYTES};
use tiermem_proto::api::commit_part::{End, Part, PutData};
use tiermem_proto::api::memory_client::MemoryClient;
use tiermem_proto::api::{CommitPart, CommitRequest, CommitResponse, Put};
use tokio::task::JoinHandle;
use tonic::transport::Channel;
use tonic::{Code, Response, Status};

use crate::support::{TestCluster, generate_data};

const CONFIRMATION_ID: u64 = 7;

fn create_header() -> CommitRequest {
    let puts = vec![Put { name: "file".into(), ..Put::default() }];
    let (namespace, group) = ("n".into(), "g".into());
    CommitRequest { namespace, group, puts, if_version: Some(0), ..Default::default() }
}

fn create_data_part(data: Bytes) -> Part {
    Part::PutData(PutData { put_index: 0, data })
}

async fn create_and_delete_group(client: &Client) {
    client.group("n", "g").commit().put("file", "other").await.unwrap();
    client.group("n", "g").delete().await.unwrap();
}

/// A stream of a generated client, which sends its confirmations only on request.
struct RawUpload {
    stub: MemoryClient<Channel>,
    result: JoinHandle<Result<Response<CommitResponse>, Status>>,
    observed_version: u64,
}

impl RawUpload {
    async fn start(endpoint: &str, data: Bytes) -> Self {
        let stub = MemoryClient::connect(format!("http://{endpoint}")).await.unwrap();
        let (confirmation_id, observed_version) = (CONFIRMATION_ID, Some(0));
        let header = CommitRequest { confirmation_id, observed_version, ..create_header() };
        let parts = [Part::Header(header), create_data_part(data), Part::End(End {})];
        let parts = stream::iter(parts.map(|part| CommitPart { part: Some(part) }));
        let mut stream_stub = stub.clone();
        let result = tokio::spawn(async move { stream_stub.commit_stream(parts).await });
        Self { stub, result, observed_version: 0 }
    }

    async fn send_confirmation(&mut self, confirmation_id: u64, version: u64) -> u64 {
        let request = CommitRequest {
            confirmation_id,
            observed_version: Some(version),
            if_version: Some(u64::MAX),
            deletes: vec!["-".into()],
            puts: Vec::new(),
            ..create_header()
        };
        self.stub.commit(request).await.unwrap().into_inner().version
    }

    /// Confirms the previous refusal, and waits for the next one.
    async fn wait_for_refusal(&mut self) {
        loop {
            assert!(!self.result.is_finished(), "the stream has ended without a confirmation");
            let version = self.send_confirmation(CONFIRMATION_ID, self.observed_version).await;
            if version > 0 {
                assert!(version > self.observed_version);
                self.observed_version = version;
                return;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

/// One node leads the shard of the group, so the other four forward the stream and its confirmations.
#[tokio::test]
async fn stream_after_a_deletion_is_applied_only_after_its_confirmation() {
    let cluster = TestCluster::start().await;
    let (client, group) = (&cluster.client, cluster.client.group("n", "g"));
    for (seed, endpoint) in (0..).zip(cluster.endpoints()) {
        create_and_delete_group(client).await;
        let data = generate_data(seed, 3 << 20);
        let mut upload = RawUpload::start(&endpoint, data.clone()).await;
        // Each deletion outdates the next confirmation, but the fourth one is final.
        for _ in 0..4 {
            upload.wait_for_refusal().await;
            assert_eq!(upload.send_confirmation(CONFIRMATION_ID + 1, u64::MAX).await, 0);
            assert_eq!(group.get("file").await.unwrap(), None);
            create_and_delete_group(client).await;
        }
        upload.send_confirmation(CONFIRMATION_ID, upload.observed_version).await;
        upload.result.await.unwrap().unwrap();
        assert!(group.get("file").await.unwrap() == Some(data));
    }
}

#[tokio::test]
async fn confirmed_stream_checks_its_condition_again() {
    let cluster = TestCluster::start().await;
    let group = cluster.client.group("n", "g");
    create_and_delete_group(&cluster.client).await;
    let mut upload = RawUpload::start(&cluster.endpoints()[0], "late".into()).await;
    upload.wait_for_refusal().await;
    group.commit().put("file", "newer").await.unwrap();
    upload.send_confirmation(CONFIRMATION_ID, upload.observed_version).await;
    assert_eq!(upload.result.await.unwrap().unwrap_err().code(), Code::Aborted);
    assert_eq!(group.get("file").await.unwrap().unwrap(), "newer");

    let request = CommitRequest { confirmation_id: CONFIRMATION_ID, ..create_header() };
    assert_eq!(upload.stub.commit(request).await.unwrap_err().code(), Code::InvalidArgument);
}

#[tokio::test]
async fn client_confirms_a_large_stream_after_a_deletion() {
    let cluster = TestCluster::start().await;
    let client = cluster.client.clone();
    let data = generate_data(1, 1 << 20);
    let part_count = REPLAY_LIMIT_BYTES / data.len() + 2;
    let data_parts = stream::repeat(create_data_part(data)).take(part_count);
    let end = stream::once(async move {
        create_and_delete_group(&client).await;
        Part::End(End {})
    });
    cluster.client.commit_stream(create_header(), data_parts.chain(end).map(Ok)).await.unwrap();
    let value = cluster.client.group("n", "g").get("file").await.unwrap().unwrap();
    assert_eq!(value.len(), part_count << 20);
}
