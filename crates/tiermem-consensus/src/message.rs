//! Messages between replicas. The protobuf parser of raft-rs never sees network bytes.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};
use tiermem_proto::{BootId, NodeId};

use crate::Tombstone;

/// How far a replica can be trusted since its node started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryState {
    /// It has no state at all.
    Empty,
    /// It has state, which may be older than what it once acknowledged.
    Recovering,
    /// It has fsynced and applied its `Rejoin` entry.
    Active,
}

/// A message to the replica of the same group on another node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) from_instance: u64,
    /// The instance of the recipient that the sender last heard from; 0 if none.
    pub(crate) to_instance: u64,
    pub(crate) recovery_state: RecoveryState,
    pub(crate) configuration_index: u64,
    pub(crate) is_idle: bool,
    /// From a leader, the index that all members have acknowledged; otherwise 0.
    pub(crate) replicated_index: u64,
    pub(crate) body: Body,
}

impl Envelope {
    /// Whether the sender is idle, so that its next message may take twenty times as long.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Whether the sender has rejoined its shard since its last start.
    pub fn is_from_active_replica(&self) -> bool {
        self.recovery_state == RecoveryState::Active
    }

    /// Whether the sender may receive nothing: it only campaigns, or asks whether it is a member.
    pub fn is_unsolicited(&self) -> bool {
        match &self.body {
            Body::Raft(message) => message.kind == MessageKind::PreVote,
            body => *body == Body::Probe,
        }
    }

    /// Whether the message is an append. Appends may be large, and one that overtakes another is
    /// rejected. All other messages are small, and may overtake appends.
    pub fn is_append(&self) -> bool {
        self.has_kind(MessageKind::Append)
    }

    /// Whether the message is a heartbeat that starts a read round.
    pub fn is_read_heartbeat(&self) -> bool {
        matches!(&self.body, Body::Raft(m) if m.kind == MessageKind::Heartbeat && m.index > 0)
    }

    fn has_kind(&self, kind: MessageKind) -> bool {
        matches!(&self.body, Body::Raft(message) if message.kind == kind)
    }

    /// Whether the message answers an append.
    pub fn is_append_response(&self) -> bool {
        self.has_kind(MessageKind::AppendResponse)
    }

    /// Whether the message is a result of [`TermState::answer_heartbeat`](crate::TermState::answer_heartbeat).
    pub fn is_term_state_response(&self) -> bool {
        matches!(&self.body, Body::Raft(m) if m.kind == MessageKind::HeartbeatResponse && m.index > 0)
    }

    /// The index of the last entry that the message carries, if it has any.
    pub fn get_last_entry_index(&self) -> Option<u64> {
        let Body::Raft(RaftMessage { index, entries, .. }) = &self.body else { return None };
        (!entries.is_empty()).then(|| index + entries.len() as u64)
    }

    /// An upper estimate of the size of the message, encoded or in memory.
    pub fn estimate_bytes(&self) -> usize {
        let entries = if let Body::Raft(message) = &self.body { &message.entries[..] } else { &[] };
        let measure = |e: &RaftEntry| size_of::<RaftEntry>() + e.data.len() + e.context.len();
        size_of::<Self>() + entries.iter().map(measure).sum::<usize>()
    }

    /// Whether a node without a replica of the group creates an empty one for this message.
    pub fn creates_replica(&self) -> bool {
        matches!(&self.body, Body::Raft(message) if !message.kind.is_response())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(RaftMessage),
    /// Asks the leader to append a `Rejoin` entry.
    Rejoin {
        boot: BootId,
        observed_index: u64,
    },
    /// A replica without a leader asks whether it is still a member.
    Probe,
    /// The recipient is no member any more.
    Removed(Tombstone),
    /// The sender ignores the recipient since this committed entry, which has removed or halted it.
    Veto(Tombstone),
    /// Only a build of cluster version 4 sends it, and it is ignored.
    ReadConfirmation {
        term: u64,
        nonce: [u8; 16],
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MessageKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
    /// The leader has discarded the entries up to `index`, which the recipient seems to need.
    SnapshotOffer,
}

const MESSAGE_TYPES: [(MessageKind, MessageType); 10] = [
    (MessageKind::Append, MessageType::MsgAppend),
    (MessageKind::AppendResponse, MessageType::MsgAppendResponse),
    (MessageKind::Heartbeat, MessageType::MsgHeartbeat),
    (MessageKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (MessageKind::PreVote, MessageType::MsgRequestPreVote),
    (MessageKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (MessageKind::Vote, MessageType::MsgRequestVote),
    (MessageKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (MessageKind::TimeoutNow, MessageType::MsgTimeoutNow),
    (MessageKind::SnapshotOffer, MessageType::MsgSnapshot),
];

impl MessageKind {
    pub fn is_response(self) -> bool {
        use MessageKind::*;
        matches!(self, AppendResponse | HeartbeatResponse | PreVoteResponse | VoteResponse)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RaftEntry {
    term: u64,
    is_configuration: bool,
    pub context: Bytes,
    data: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: MessageKind,
    pub term: u64,
    pub log_term: u64,
    /// In a heartbeat, the read round that it starts, or 0. In its response, 1 if a `TermState` has answered.
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    /// In heartbeats and their responses, the read round.
    pub context: Bytes,
    /// They follow `index`.
    pub entries: Vec<RaftEntry>,
}

impl RaftMessage {
    /// Converts a message that raft-rs sends to a peer.
    pub fn encode(mut message: Message) -> Self {
        let message_type = message.get_msg_type();
        let (kind, _) = (MESSAGE_TYPES.into_iter().find(|(_, known)| *known == message_type))
            .unwrap_or_else(|| panic!("raft-rs sent an unexpected {message_type:?}"));
        let entries = message.take_entries().into_iter().map(|entry| RaftEntry {
            term: entry.term,
            is_configuration: entry.get_entry_type() == EntryType::EntryConfChangeV2,
            context: entry.context,
            data: entry.data,
        });
        Self {
            kind,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            entries: entries.collect(),
        }
    }

    pub fn decode(self, from: NodeId, to: NodeId) -> Message {
        let entries = (1..).zip(self.entries).map(|(distance, entry)| {
            let index = self.index.saturating_add(distance);
            let entry_type = match entry.is_configuration {
                true => EntryType::EntryConfChangeV2,
                false => EntryType::EntryNormal,
            };
            let RaftEntry { term, context, data, .. } = entry;
            Entry { entry_type, term, index, data, context, ..Entry::default() }
        });
        Message {
            msg_type: MESSAGE_TYPES[self.kind as usize].1,
            from: from.0.into(),
            to: to.0.into(),
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: entries.collect(),
            ..Message::default()
        }
    }
}

#[cfg(test)]
mod fuzzing {
    use tiermem_proto::codec;

    use super::*;

    #[test]
    fn fuzz_raft_envelope() {
        let entry = Entry { term: 2, data: Bytes::from_static(b"command"), ..Entry::default() };
        let append = Message {
            msg_type: MessageType::MsgAppend,
            index: u64::MAX - 1,
            entries: vec![entry; 2].into(),
            ..Message::default()
        };
        let bodies = [
            Body::Raft(RaftMessage::encode(append)),
            Body::Rejoin { boot: BootId([1; 16]), observed_index: 7 },
            Body::Veto(Tombstone { index: 7, term: 2 }),
        ];
        let seeds = bodies.map(|body| {
            codec::encode(&Envelope {
                from_instance: 1,
                to_instance: 2,
                recovery_state: RecoveryState::Active,
                configuration_index: 3,
                is_idle: false,
                replicated_index: 4,
                body,
            })
        });
        tiermem_fuzz::fuzz_bytes(&seeds, |input| {
            let Ok(envelope) = codec::decode::<Envelope>(input) else { return false };
            if let Body::Raft(message) = envelope.body {
                let decoded = message.clone().decode(NodeId(1), NodeId(2));
                assert_eq!(RaftMessage::encode(decoded), message);
            }
            true
        });
    }
}
