//! Passes a `CommitStream` to a leader within the memory of this node.

use futures::Stream;
use prost::Message;
use tiermem_admission::{Admission, FlowId, Resource};
use tiermem_client::{Client, REPLAY_LIMIT_BYTES};
use tiermem_proto::Result;
use tiermem_proto::api::{CommitRequest, CommitResponse, commit_part};

use crate::account::StreamAccount;

/// The parts that are sent before the refusal of a node arrives, and that the next attempt repeats.
const MIN_REPLAY_BYTES: usize = 4 << 20;

/// Beyond `MIN_REPLAY_BYTES`, it keeps parts for another attempt only while the node has buffers.
pub(super) async fn forward_upload(
    forwarder: Client,
    admission: Admission,
    account: &StreamAccount,
    header: CommitRequest,
    parts: impl Stream<Item = Result<commit_part::Part>> + Send + 'static,
) -> Result<CommitResponse> {
    let _charge =
        account.try_charge(Resource::CallMemory, header.encoded_len() + MIN_REPLAY_BYTES)?;
    let flow = FlowId::of_tenant(forwarder.get_tenant()).to_stream_flow();
    let (mut buffers, mut reserved_bytes) = (Vec::new(), MIN_REPLAY_BYTES);
    let may_retain = move |bytes: usize| {
        if (reserved_bytes + 1..=REPLAY_LIMIT_BYTES).contains(&bytes) {
            let added_bytes = (bytes - reserved_bytes).next_multiple_of(MIN_REPLAY_BYTES);
            if let Some(buffer) = admission.try_admit_buffer(flow, added_bytes as u64) {
                buffers.push(buffer);
                reserved_bytes += added_bytes;
            }
        }
        if bytes > reserved_bytes {
            buffers.clear();
        }
        bytes <= reserved_bytes
    };
    forwarder.commit_stream_with_replay_limit(header, parts, may_retain).await
}
