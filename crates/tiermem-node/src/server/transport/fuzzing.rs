//! Fuzz tests of the handshake and the frames of the peer protocol.

use bytes::Bytes;
use futures::FutureExt;
use serde::{Serialize, de::DeserializeOwned};
use tiermem_fuzz::fuzz_bytes;
use tiermem_proto::codec::version::VersionRange;
use tiermem_proto::{BootId, Error, GroupKey, NodeId, ShardId, codec};
use tiermem_shard::{Command, Outcome, WriteOutcome};
use tiermem_storage::{StorageError, scheduler::Priority};

use super::connection::{CallerFrame, ResponseFrame, exchange_handshake};
use crate::peer::{MemberRequest, RaftBatch, Request, Response};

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

#[test]
fn fuzz_peer_caller_frame() {
    let (cluster_id, to, shard) = (BootId([1; 16]), NodeId(2), ShardId(3));
    let from = crate::cluster::Sender::new(NodeId(1), "node-1:7401");
    let requests = [
        MemberRequest::Propose(shard, Command::BeginMigration(vec![GroupKey::new("t", "n", "g")])),
        MemberRequest::WritePayloads { writes: Vec::new(), priority: Priority::Foreground },
        MemberRequest::FetchSnapshot { shard, session: 1, cursor: Some(Bytes::from(vec![1; 200])) },
    ];
    let calls = requests.map(|request| CallerFrame::Request {
        call_id: 1,
        request: Request::Member { cluster_id, from, to, request },
    });
    let batch = RaftBatch { cluster_id, from, to, available_bytes: 0, messages: Vec::new() };
    fuzz_frames(calls.into_iter().chain([CallerFrame::Message(batch)]));
}

#[test]
fn fuzz_peer_response_frame() {
    let payloads = vec![Ok(vec![vec![1; 200].into()]), Err(StorageError::Corrupt("text".into()))];
    let results = [
        Ok(Ok(Response::Payloads(payloads))),
        Ok(Ok(Response::Outcome(Outcome::Write(WriteOutcome::Refused(Error::internal("text")))))),
        Ok(Err(Error::not_leader(None))),
        Err("text".to_owned()),
    ];
    fuzz_frames(results.into_iter().map(|result| ResponseFrame { call_id: 1, result }));
}
