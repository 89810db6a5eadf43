//! The inputs of the event loop.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_consensus::{AppliedState, Envelope};
use tiermem_control::ReplicaSummary;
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
    /// The download from this node has ended.
    Downloaded(ShardId, NodeId, KeyspaceId, Result<AppliedState, Error>),
    /// The changes repair a halted replica, and apply its commands through this log index.
    Repaired(ShardId, u64, Box<tiermem_storage::index::Changes>),
    /// Repeats the last messages of a halted replica.
    AnnounceHalt(ShardId),
    Summarize(tokio::sync::oneshot::Sender<BTreeMap<ShardId, ReplicaSummary>>),
    /// One step of the merge of the rows that a replica has inherited in a split.
    MergeLayers(ShardId, tokio::sync::oneshot::Sender<()>),
}
