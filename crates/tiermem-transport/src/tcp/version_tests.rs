//! Connections between builds with different versions.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::Extension;
use tiermem_storage::Tasks;
use tokio::net::TcpListener;
use tokio::sync::Notify;

use super::connection::exchange_handshake;
use super::*;
use crate::messages::Lane;

#[derive(Serialize, Deserialize)]
enum OldCall {
    Wait,
    Release,
}

#[derive(Serialize, Deserialize)]
enum NewCall {
    Wait { added_field: Extension<u64> },
    Release,
    AddedCall,
}

/// It lacks the variant with which the server answers `Release`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum NewResponse {
    Wait { added_field: Extension<u64> },
}

struct OldProtocol;

impl Protocol for OldProtocol {
    type Message = OldCall;
    type Request = OldCall;
    type Response = OldCall;

    fn get_versions() -> VersionRange {
        VersionRange::new(4, 5)
    }
}

struct NewProtocol;

impl Protocol for NewProtocol {
    type Message = NewCall;
    type Request = NewCall;
    type Response = NewResponse;

    fn get_versions() -> VersionRange {
        VersionRange::new(5, 6)
    }
}

impl Handler<OldProtocol> for Notify {
    fn handle_message(&self, _: OldCall) -> bool {
        self.notify_one();
        true
    }

    async fn handle_request(&self, call: OldCall) -> OldCall {
        if matches!(call, OldCall::Wait) {
            self.notified().await;
        }
        call
    }
}

#[tokio::test]
async fn unknown_calls_messages_responses_and_fields_keep_the_connection() {
    let listener = Arc::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, tasks) = (listener.local_addr().unwrap().to_string(), Tasks::default());
    Transport::<OldProtocol>::new("old", Default::default(), &tasks).serve_peers(
        listener,
        Default::default(),
        Arc::new(Notify::new()),
    );
    let transport = Transport::<NewProtocol>::new("new", Default::default(), &tasks);
    let send_call = |call| transport.call(&address, Lane::Foreground, call);
    // This call is pending during all others, so it fails if one of them closes the connection.
    let pending = send_call(NewCall::Wait { added_field: Extension(7) });
    let (response, ()) = tokio::join!(biased; pending, async {
        let error = send_call(NewCall::AddedCall).await.unwrap_err().to_string();
        assert!(error.contains("does not know this call"), "{error}");
        let error = send_call(NewCall::Release).await.unwrap_err().to_string();
        assert!(error.contains("does not know the response"), "{error}");
        for message in [NewCall::AddedCall, NewCall::Release] {
            transport.send(&address, Lane::Foreground, &message);
        }
    });
    assert_eq!(response.unwrap(), NewResponse::Wait { added_field: Extension(0) });
}

#[tokio::test]
async fn handshake_refuses_version_3_in_a_layout_that_version_3_reads() {
    let mut stream = tokio::io::join(&b"tiermem\n\0\0\0\x03\x03old"[..], Vec::new());
    let error = exchange_handshake(&mut stream, VersionRange::new(4, 5), "new").await.unwrap_err();
    let expected = "node old has peer protocol version 3, but node new has version 4 to 5";
    assert_eq!(error.to_string(), expected);
    assert!(stream.writer().starts_with(b"tiermem\n\0\0\0\x05\x03new"));
}

#[tokio::test]
async fn node_connects_to_the_release_of_format_7_but_not_of_format_6() {
    for (max_version, is_accepted) in [(4, false), (6, false), (7, true)] {
        let handshake = [b"tiermem\n\0\0\0", &[max_version][..], b"\x03old\0\0\0\x04"].concat();
        let mut stream = tokio::io::join(&handshake[..], Vec::new());
        let versions = crate::network::PeerProtocol::get_versions();
        assert_eq!(exchange_handshake(&mut stream, versions, "new").await.is_ok(), is_accepted);
    }
}
