//! A read whose client leaves. The failpoint handler is thread-local, so all nodes share a thread.

use tiermem_proto::api::pipeline_client::PipelineClient;
use tiermem_proto::api::pipeline_request::Call;
use tiermem_proto::fault::set_failpoint_handler;
use tokio::sync::{mpsc, oneshot};

use super::*;

#[tokio::test]
async fn read_ends_on_the_leader_when_its_client_leaves() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    client.commit(create_commit("agent", "data".into())).await.unwrap();
    let read = api::ReadRequest {
        namespace: "agent".into(),
        group: "group".into(),
        ranges: vec![api::RangeRead::default()],
        ..Default::default()
    };
    // Each read stays suspended with its plan, and closes a channel when it is dropped.
    let (hit_sender, mut hits) = mpsc::unbounded_channel();
    set_failpoint_handler(Some(Box::new(move |_, name| {
        (name == "Read.after_snapshot").then(|| {
            let (mut guard, dropped) = oneshot::channel::<()>();
            hit_sender.send(dropped).unwrap();
            Box::pin(async move { guard.closed().await }) as _
        })
    })));
    for method in ["Read", "ReadStream", "Pipeline"] {
        let mut abandoned_count = 0;
        for node in &nodes {
            let channel = node.connect().await;
            let call = async {
                let mut stub = MemoryClient::new(channel.clone());
                match method {
                    "Read" => stub.read(read.clone()).await.map(drop),
                    "ReadStream" => stub.read_stream(read.clone()).await.map(drop),
                    _ => {
                        let call = Some(Call::Read(read.clone()));
                        let request = api::PipelineRequest { call, ..Default::default() };
                        let mut stub = PipelineClient::new(channel.clone());
                        let responses = stub.run(stream::iter([request])).await?;
                        responses.into_inner().message().await.map(drop)
                    }
                }
            };
            let dropped = tokio::select! {
                hit = hits.recv() => hit.unwrap(),
                // A follower forwards the other methods, but refuses a call of the pipeline.
                _ = call => continue,
            };
            let result = tokio::time::timeout(TIMEOUT, dropped).await;
            assert!(result.is_ok(), "{method} through {} continues", node.options.name);
            abandoned_count += 1;
        }
        assert!(abandoned_count >= if method == "Pipeline" { 1 } else { 2 }, "method: {method}");
    }
}
