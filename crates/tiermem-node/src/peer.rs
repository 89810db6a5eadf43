//! The messages between nodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_consensus::{AppliedState, Envelope, quorum::LostNodes};
use tiermem_control::{ClusterMap, Founder, MapDelta, NodeInfo, ShardReport};
use tiermem_proto::{BootId, Error, FileId, GroupKey, Location, NodeId, SegmentId, ShardId};
use tiermem_shard::{Command, Outcome, PayloadRecord};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::SegmentWrite;
use tiermem_storage::{Extent, StorageError};

/// The Raft messages of all groups from one node to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftBatch {
    pub(crate) cluster_id: BootId,
    pub(crate) from: crate::cluster::Sender,
    pub(crate) to: NodeId,
    /// The free space on the NVMe tier of the sender.
    pub(crate) available_bytes: u64,
    pub(crate) messages: Vec<(ShardId, Envelope)>,
}

/// A call to another node. Every call may be lost, delayed or repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerRequest(pub(crate) Request);

/// The answer to a [`PeerRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerResponse(pub(crate) Response);

/// The class of traffic that one connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Small messages and calls: heartbeats, votes, acknowledgements and the cluster map.
    Control,
    /// Raft appends.
    Raft,
    /// Calls for which a client waits.
    Foreground,
    /// Migrations, repairs and snapshots.
    Background,
}

impl PeerRequest {
    /// Whether the call moves bulk data for which no client waits.
    pub fn is_background(&self) -> bool {
        let Request::Member { request, .. } = &self.0 else { return false };
        match request {
            MemberRequest::WritePayloads { priority, .. }
            | MemberRequest::ReadPayloads { priority, .. } => *priority != Priority::Foreground,
            MemberRequest::CopyPayloads { .. }
            | MemberRequest::Evacuate { .. }
            | MemberRequest::FetchSnapshot { .. } => true,
            _ => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Yields `Description`.
    Describe,
    /// Makes a node without a cluster a founder. Yields `Done`.
    Bootstrap(Genesis),
    /// Registers a new node. Yields `Map`.
    Join(NodeInfo),
    /// Refused unless the recipient is the node `to` of this cluster, and knows `from`.
    Member { cluster_id: BootId, from: crate::cluster::Sender, to: NodeId, request: MemberRequest },
    /// Yields `Addresses`.
    ExchangeAddresses(crate::cluster::AddressReport),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MemberRequest {
    /// Yields `Heartbeat`.
    Heartbeat { from: NodeId, info: NodeInfo, map_version: u64, reports: Vec<ShardReport> },
    /// For the control leader. Yields `Map`.
    Control(tiermem_control::Command),
    /// For the control leader. Yields `Map`, with every committed change.
    ReadMap,
    /// Yields `Done`.
    AdoptMap(ClusterMap),
    /// Yields `Done`.
    DeclareLost(LostNodes),
    /// For the control leader: the policy in the file of `from`. Yields `Done`.
    VotePolicy { from: NodeId, values: tiermem_config::PolicyValues },
    /// For the control leader. Yields `Usage`.
    ExchangeUsage(crate::quota::UsageReport),
    /// For a shard leader. Yields `Outcome`.
    Propose(ShardId, Command),
    /// For the leader of the shard that owns `key`. Yields `Owner`.
    CallOwner { key: Bytes, call: crate::split::SplitCall },
    /// Asks a shard leader to move the payloads of `groups` out of `file`. Yields `Done`.
    Evacuate { shard: ShardId, file: FileId, groups: Vec<GroupKey> },
    /// Yields `Locations`.
    WritePayloads { writes: Vec<SegmentWrite>, priority: Priority },
    /// The recipient fetches the payloads and writes them to its segments. Yields `Locations`.
    CopyPayloads { payloads: Vec<(GroupKey, PayloadRecord)>, priority: Priority },
    /// Yields `Payloads`.
    ReadPayloads { reads: Vec<(SegmentId, Vec<Extent>)>, priority: Priority },
    /// For a shard leader. Yields `Count`.
    CountActiveVoters(ShardId),
    /// Forces or polls the erasure that `token` names. Yields `Pending`.
    Erase { token: u64 },
    /// For the control leader. Yields `Ownership`.
    Ownership(crate::ownership::OwnershipCall),
    /// Yields `Fingerprint`.
    GetFingerprint,
    /// For a shard leader. Yields `Done`.
    SweepForeignPacks(ShardId),
    /// Delays the collection of segments. Yields `Done`.
    Hold(Vec<SegmentId>),
    /// Without `cursor`, opens `session` on the current state. Yields `SnapshotChunk`.
    FetchSnapshot { shard: ShardId, session: u64, cursor: Option<Bytes> },
    /// Yields `Clocks`.
    ReadClocks,
    /// Yields `Versions`.
    GetVersions,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    Ownership(crate::ownership::OwnershipReply),
    Fingerprint(crate::ownership::Fingerprint),
    Description(Box<Description>),
    Map(ClusterMap),
    Heartbeat(HeartbeatReply),
    Usage(crate::quota::TenantBytes),
    Count(usize),
    Pending(Vec<String>),
    Outcome(Outcome),
    Owner(crate::split::SplitReply),
    Locations(Vec<Location>),
    Payloads(Vec<Result<Vec<Bytes>, StorageError>>),
    SnapshotChunk(SnapshotChunk),
    Addresses(crate::cluster::AddressReport),
    Clocks(crate::cluster_time::ClockReading),
    Versions(crate::cluster::VersionReport),
}

/// The first state of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Genesis {
    pub map: ClusterMap,
    /// The boots of the nodes 1, 2, ...
    pub boots: Vec<BootId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Description {
    pub identity: Founder,
    pub map: Option<ClusterMap>,
    /// Known to the boots that founded the cluster.
    pub genesis: Option<Genesis>,
    /// All members must have the same.
    pub archive_url: String,
    /// The vote of a founder for the first cluster policy.
    pub policy: tiermem_config::PolicyValues,
    /// `init` takes the median of the wall clocks of all founders.
    pub wall_time_us: u64,
    pub versions: tiermem_proto::codec::version::VersionRange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    /// The history of the sender, if it is the control leader and knows whether it runs in a copy.
    pub decided_history: Option<tiermem_control::HistoryPosition>,
    pub control_leader: Option<NodeId>,
    pub lost: LostNodes,
    /// Present if the map of the caller is older.
    pub delta: Option<MapDelta>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub state: AppliedState,
    /// In key order; empty at the end.
    pub rows: Vec<(Bytes, Bytes)>,
}

macro_rules! define_conversions {
    ($($variant:ident($payload:ty)),*) => {$(
        impl TryFrom<Response> for $payload {
            type Error = Error;

            fn try_from(response: Response) -> Result<Self, Error> {
                match response {
                    Response::$variant(payload) => Ok(payload),
                    _ => Err(Error::internal(concat!("expected the response ", stringify!($variant)))),
                }
            }
        }
    )*};
}

define_conversions!(
    Ownership(crate::ownership::OwnershipReply),
    Fingerprint(crate::ownership::Fingerprint),
    Versions(crate::cluster::VersionReport),
    Clocks(crate::cluster_time::ClockReading),
    Description(Box<Description>),
    Map(ClusterMap),
    Heartbeat(HeartbeatReply),
    Usage(crate::quota::TenantBytes),
    Count(usize),
    Pending(Vec<String>),
    Outcome(Outcome),
    Owner(crate::split::SplitReply),
    Locations(Vec<Location>),
    Payloads(Vec<Result<Vec<Bytes>, StorageError>>),
    SnapshotChunk(SnapshotChunk),
    Addresses(crate::cluster::AddressReport)
);
