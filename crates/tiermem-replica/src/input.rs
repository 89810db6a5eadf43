//! The inputs of the event loop.

use bytes::Bytes;
use tiermem_consensus::{AppliedState, Envelope};
use tiermem_proto::{Error, NodeId, ShardId};
use tiermem_shard::Outcome;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::UnboundedSender;

use crate::layout::KeyspaceId;
use crate::shard::ShardSnapshot;
use crate::waiters::Reply;

pub(crate) type Inbox = UnboundedSender<Input>;

pub(crate) enum Input {
    /// The permit is the share of the messages in the `InboxBudget`.
    Messages(NodeId, Vec<(ShardId, Envelope)>, OwnedSemaphorePermit),
    Propose(ShardId, Bytes, Reply<Outcome>),
    Read(ShardId, Reply<ShardSnapshot>),
    /// The log updates with these tokens are durable.
    Persisted(Vec<(ShardId, (u64, u64))>),
    /// The index files hold these applied indexes.
    Flushed(Vec<(ShardId, u64)>),
    Downloaded(ShardId, KeyspaceId, Result<AppliedState, Error>),
    /// The changes repair a halted replica, and apply its commands through this log index.
    Repaired(ShardId, u64, Box<tiermem_storage::index::Changes>),
    /// One step of the merge of the rows that a replica has inherited in a split.
    MergeLayers(ShardId, tokio::sync::oneshot::Sender<()>),
}
