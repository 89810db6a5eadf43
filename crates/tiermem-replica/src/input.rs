//! The inputs of the replicas, and their routing to the event loops.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;

use tiermem_consensus::{AppliedState, Envelope, Proposal};
use tiermem_control::ReplicaSummary;
use tiermem_proto::{Error, NodeId, ShardId};
use tiermem_shard::Outcome;
use tiermem_storage::index::Changes;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::attachments::tracker::WriteCompletion;
use crate::keyspace::KeyspaceId;
use crate::layers::Layers;
use crate::layout::ShardSnapshot;
use crate::waiters::Reply;

/// An input of one replica.
pub(crate) enum Input {
    /// The permit is the share of the batch of the message in the `InboxBudget`.
    Message(NodeId, Envelope, Arc<OwnedSemaphorePermit>),
    Propose(Proposal, Reply<Outcome>),
    Read(Reply<ShardSnapshot>),
    /// The log update with this token is durable.
    Persisted((u64, u64)),
    AttachmentsWritten(WriteCompletion),
    /// The index files hold this applied index.
    Flushed(u64),
    /// The changes repair a halted replica, and apply its commands through this log index.
    Repaired(u64, Box<Changes>),
    /// Repeats the last messages of a halted replica.
    AnnounceHalt,
    /// One step of the merge of the rows that a replica has inherited in a split.
    MergeLayers(oneshot::Sender<()>),
    /// Another event loop has changed the replica, or its offloaded job has finished.
    Wake,
    Lifecycle(LifecycleRequest),
}

/// An input that needs the replicas of all event loops.
pub(crate) enum LifecycleRequest {
    /// The download from this node has ended.
    Downloaded(NodeId, KeyspaceId, Result<AppliedState, Error>),
    /// This node has sent a request to the empty replica.
    DownloadSkippedChild(NodeId),
    /// The replica no longer uses these layers.
    DiscardLayers(Layers),
    /// An accepted loss has dropped the split that created the replica.
    RemoveDropped,
    Summarize(oneshot::Sender<BTreeMap<ShardId, ReplicaSummary>>),
}

pub(crate) type InputReceiver = UnboundedReceiver<(ShardId, Input)>;

/// Returns the index of the event loop that owns the replica of `shard`.
pub(crate) fn select_loop(shard: ShardId, loop_count: usize) -> usize {
    shard.0 as usize % loop_count
}

/// The queues of all event loops of a node.
#[derive(Clone)]
pub(crate) struct Inbox(Arc<[UnboundedSender<(ShardId, Input)>]>);

impl Inbox {
    pub fn create(loop_count: NonZero<usize>) -> (Self, Vec<InputReceiver>) {
        let (senders, receivers): (Vec<_>, _) =
            (0..loop_count.get()).map(|_| unbounded_channel()).unzip();
        (Self(senders.into()), receivers)
    }

    /// Queues `input` for the replica of `shard`. It is dropped if the node has stopped.
    pub fn send(&self, shard: ShardId, input: Input) {
        let _ = self.0[select_loop(shard, self.0.len())].send((shard, input));
    }
}
