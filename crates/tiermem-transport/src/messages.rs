//! The addressing of peer traffic, and the batches of Raft messages.

use serde::{Deserialize, Serialize};
use tiermem_consensus::Envelope;
use tiermem_control::NodeHistory;
use tiermem_proto::{BootId, NodeId, ShardId};
use tiermem_storage::scheduler::Priority;
use xxhash_rust::xxh3::xxh3_64;

use crate::batching::split_by_size;

/// The appends of one frame. A larger append has its own frame.
const APPEND_BATCH_BYTES: u64 = 1 << 20;

/// The class of traffic that one connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small messages and calls: heartbeats, votes, acknowledgements and the cluster map.
    Control,
    /// Raft appends.
    Raft,
    /// Calls for which a client waits.
    Foreground,
    /// Migrations, repairs and snapshots.
    Background,
    /// The measurement of round trips.
    Probe,
    /// The payloads of the large transfers of clients. Its requests name [`Self::Background`] as their lane.
    Bulk,
    /// The calls without a [`Route`]. Its requests name another lane.
    Discovery,
}

impl From<Priority> for Lane {
    fn from(priority: Priority) -> Self {
        if priority == Priority::Foreground { Self::Foreground } else { Self::Background }
    }
}

/// Identifies the node that advertises `peer_address` in its messages.
pub(crate) fn hash_address(peer_address: &str) -> u64 {
    xxh3_64(peer_address.as_bytes())
}

/// The origin of a peer message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    /// The ID that the node has in its own cluster map.
    pub id: NodeId,
    pub(crate) address_hash: u64,
    /// Distinguishes the node from one that runs in a copy of the cluster.
    pub history: NodeHistory,
}

impl Sender {
    /// Whether the node advertises `peer_address`.
    pub fn has_address(&self, peer_address: &str) -> bool {
        hash_address(peer_address) == self.address_hash
    }

    /// Describes the node `id`, which advertises `peer_address`.
    pub fn new(id: NodeId, peer_address: &str, history: NodeHistory) -> Self {
        Self { id, address_hash: hash_address(peer_address), history }
    }
}

/// What [`Sender`] lacks in cluster version 4. It ends a message or a call, as two integers: the field
/// names of an `Extension` would take a noticeable share of a slow link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderExtension {
    /// The ID of the restore that created the cluster of the sender.
    pub restore_id: Option<u64>,
    /// A Unix time that the clocks of the sender had reached. `None` takes no byte.
    pub time_us: Option<u64>,
}

/// A varint without a last byte. It takes the position of an absent `restore_id` before `time_us`.
const INVALID_VARINT: [u8; 10] = [0xff; 10];

/// An integer that is `None` at the end of the input, and for `INVALID_VARINT`.
struct OptionalVarint(Option<u64>);

impl<'de> Deserialize<'de> for OptionalVarint {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(u64::deserialize(deserializer).ok()))
    }
}

impl Serialize for SenderExtension {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match (self.restore_id, self.time_us) {
            (Some(id), Some(time_us)) => (id, time_us).serialize(serializer),
            (None, Some(time_us)) => (INVALID_VARINT, time_us).serialize(serializer),
            (Some(id), None) => serializer.serialize_u64(id),
            (None, None) => serializer.serialize_unit(),
        }
    }
}

impl<'de> Deserialize<'de> for SenderExtension {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (OptionalVarint(restore_id), OptionalVarint(time_us)) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self { restore_id, time_us })
    }
}

/// The header of traffic between the members of one cluster. A node refuses it unless it is the
/// node `to` of that cluster, and knows `from`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Route {
    pub cluster_id: BootId,
    pub from: Sender,
    pub to: NodeId,
}

/// What a node tells the members of its Raft groups about itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PeerState {
    /// The size of its segments.
    pub used_bytes: u64,
    /// The space for foreground writes on its NVMe tier.
    pub available_bytes: u64,
    /// The load of the shards that it leads, in requests a second.
    pub leader_load: f32,
    /// Its latencies are several times those of its peers.
    pub is_slow: bool,
    /// It may lead: its replicas have caught up since its start, and its client port is reachable.
    pub has_caught_up: bool,
}

/// The Raft messages of all groups from one node to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftBatch {
    /// The sender and the recipient.
    pub route: Route,
    /// The state of the sender.
    pub sender_state: PeerState,
    /// In the order in which the replicas have produced them.
    pub messages: Vec<(ShardId, Envelope)>,
    /// Completes the sender in `route`.
    pub extension: SenderExtension,
}

impl RaftBatch {
    /// Divides the batch into one of control messages, and ones of about 1 MiB of appends.
    pub fn split_into_frames(mut self) -> impl Iterator<Item = Self> {
        let mut control = std::mem::take(&mut self.messages);
        let appends = Vec::from_iter(control.extract_if(.., |(_, envelope)| envelope.is_append()));
        let appends = split_by_size(appends, APPEND_BATCH_BYTES, |(_, envelope)| {
            envelope.estimate_bytes() as u32
        });
        let parts = std::iter::once(control).chain(appends).filter(|part| !part.is_empty());
        parts.map(move |messages| Self { messages, ..self.clone() })
    }

    /// The lane of the requests that a frame answers, if it has only responses to appends and read rounds.
    /// Votes and the responses to periodic heartbeats use the connections of their senders, so a node to
    /// which no peer can connect neither wins nor keeps a leadership.
    pub(crate) fn find_request_lane(&self) -> Option<Lane> {
        self.messages.iter().try_fold(Lane::Control, |lane, (_, envelope)| {
            match envelope.is_append_response() {
                true => Some(Lane::Raft),
                false => envelope.is_term_state_response().then_some(lane),
            }
        })
    }

    /// The lane of a frame from [`Self::split_into_frames`].
    pub fn select_lane(&self) -> Lane {
        let has_appends = self.messages.iter().any(|(_, envelope)| envelope.is_append());
        if has_appends { Lane::Raft } else { Lane::Control }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::codec::{decode, encode};

    use super::*;

    #[test]
    fn sender_extension_is_optional_for_both_ends() {
        for restore_id in [None, Some(0), Some(u64::MAX)] {
            for time_us in [None, Some(1 << 51)] {
                let message = (7u8, SenderExtension { restore_id, time_us });
                assert_eq!(decode(&encode(&message)), Ok(message));
                assert_eq!(decode(&encode(&message)), Ok(7u8));
                let (_, first): (u8, OptionalVarint) = decode(&encode(&message)).unwrap();
                assert_eq!(first.0, restore_id);
            }
        }
        assert_eq!(decode(&[7]), Ok((7u8, SenderExtension::default())));
    }
}
