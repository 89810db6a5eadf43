//! Fuzz tests of the handshake and the frames of the peer protocol.

use bytes::Bytes;
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tiermem_fuzz::fuzz_bytes;
use tiermem_proto::codec::version::VersionRange;
use tiermem_proto::{BootId, Error, GroupKey, NodeId, ShardId, codec};
use tiermem_shard::{Command, Outcome, WriteOutcome};
use tiermem_storage::StorageError;
use tiermem_storage::scheduler::Priority;

use super::connection::{CalleeBody, CalleeFrame, CallerFrame, exchange_handshake};
use crate::calls::{PeerCall, PeerRequest, PeerResponse};
use crate::messages::{RaftBatch, Route, Sender};

/// Checks that the encoding of whatever decodes is stable.
fn fuzz_frames<Frame: Serialize + DeserializeOwned>(seeds: impl Iterator<Item = Frame>) {
    fuzz_bytes(&seeds.map(|frame| codec::encode(&frame)).collect::<Vec<_>>(), |input| {
        let Ok(frame) = codec::decode::<Frame>(input) else { return false };
        let encoded = codec::encode(&frame);
        assert_eq!(codec::encode(&codec::decode::<Frame>(&encoded).unwrap()), encoded);
        true
    });
}

#[test]
fn fuzz_peer_handshake() {
    fuzz_bytes(&[b"tiermem\n\0\0\0\x05\x06node-1\0\0\0\x04"], |input| {
        let mut stream = tokio::io::join(input, Vec::new());
        exchange_handshake(&mut stream, VersionRange::new(4, 4), "node-2")
            .now_or_never()
            .unwrap()
            .is_ok()
    });
}

#[derive(Clone, Serialize, serde::Deserialize)]
struct Echo(Bytes);

impl PeerCall for Echo {
    const NAME: &str = "Echo";
    type Reply = Bytes;
}

fn create_batch() -> RaftBatch {
    let from = Sender::new(NodeId(1), "node-1:7401", Default::default());
    let route = Route { cluster_id: BootId([1; 16]), from, to: NodeId(2) };
    let extension = crate::SenderExtension { restore_id: Some(1), time_us: Some(2) };
    RaftBatch { route, sender_state: Default::default(), messages: Vec::new(), extension }
}

#[test]
fn fuzz_peer_caller_frame() {
    let batch = create_batch();
    let calls = [None, Some(batch.route)].map(|route| CallerFrame::Request {
        call_id: 1,
        request: PeerRequest::new(route, &Echo(vec![1; 200].into())),
    });
    fuzz_frames(calls.into_iter().chain([CallerFrame::Message(batch)]));
}

#[test]
fn fuzz_peer_response_frame() {
    let bodies = [
        CalleeBody::Response(Ok(PeerResponse(vec![1; 200].into()))),
        CalleeBody::Response(Err(Error::not_leader(None))),
        CalleeBody::Failure("text".to_owned()),
        CalleeBody::Message(create_batch()),
    ];
    fuzz_frames(bodies.into_iter().map(|body| CalleeFrame { call_id: 1, body }));
}

#[test]
fn fuzz_peer_call_values() {
    let command = Command::BeginMigration(vec![GroupKey::new("t", "n", "g")]);
    let outcome = Outcome::Write(WriteOutcome::Refused(Error::internal("text")));
    let payloads =
        vec![Ok(vec![Bytes::from(vec![1; 200])]), Err(StorageError::Corrupt("text".into()))];
    let writes: Vec<tiermem_storage::segment::SegmentWrite> = Vec::new();
    fuzz_frames(
        [(ShardId(3), command, outcome, payloads, writes, Priority::Foreground)].into_iter(),
    );
}
