//! Omits the periodic heartbeats that other messages have made redundant.
//!
//! Invariants:
//! - Each follower is sent a heartbeat or an append at least every [`HEARTBEAT_TICKS`], so the time of a
//!   failover and the tolerated pause of a leader do not depend on the traffic.
//! - If an append is unacknowledged at the next tick, it replaces no further heartbeat. A heartbeat can
//!   overtake appends, and its response waits for no disk.
//! - Appends replace heartbeats only while all members are voters that replicate without a probe.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};
use tiermem_proto::NodeId;

use super::{HEARTBEAT_TICKS, Replica, TermState};
use crate::message::{Body, MessageKind, RaftMessage};
use crate::{Envelope, RecoveryState};

/// Only heartbeat responses show a quorum to `check_leader_quorum`, whose timeout is twice as long.
const MAX_HEARTBEAT_TICKS: u64 = 10;

/// What a leader has last sent to one member in its term.
#[derive(Clone, Copy, Default)]
struct SentMessages {
    heartbeat_tick: u64,
    /// The tick of the latest append with entries.
    append_tick: u64,
    /// The last entry of the first append in `append_tick`.
    append_index: u64,
    /// The `append_index` before that one.
    previous_append_index: u64,
}

#[derive(Default)]
pub(super) struct Heartbeats(BTreeMap<NodeId, SentMessages>);

impl Heartbeats {
    pub fn record_message(&mut self, message: &Message, tick: u64) {
        let to = NodeId(message.to as u32);
        if message.get_msg_type() == MessageType::MsgHeartbeat {
            self.0.entry(to).or_default().heartbeat_tick = tick;
        } else if let Some(entry) = message.entries.last() {
            let sent = self.0.entry(to).or_default();
            if sent.append_tick != tick {
                sent.previous_append_index = sent.append_index;
                (sent.append_tick, sent.append_index) = (tick, entry.index);
            }
        }
    }

    fn get_sent_messages(&self, node: NodeId) -> SentMessages {
        self.0.get(&node).copied().unwrap_or_default()
    }
}

impl TermState {
    /// The response of the follower with this state, if `request` starts a read round of its awake leader `from`.
    /// The replica need not receive that heartbeat if it [has current contact](Replica::has_current_contact).
    pub fn answer_heartbeat(&self, from: NodeId, request: &Envelope) -> Option<Envelope> {
        let Body::Raft(heartbeat) = &request.body else { return None };
        let is_expected = request.is_read_heartbeat()
            && (heartbeat.term, from, request.to_instance)
                == (self.term, self.leader, self.instance)
            && !request.is_idle;
        is_expected.then(|| Envelope {
            from_instance: self.instance,
            to_instance: request.from_instance,
            recovery_state: RecoveryState::Active,
            replicated_index: 0,
            body: Body::Raft(RaftMessage {
                kind: MessageKind::HeartbeatResponse,
                index: 1,
                commit: 0,
                ..heartbeat.clone()
            }),
            ..*request
        })
    }
}

impl Replica {
    /// Whether this awake follower has heard from its leader since its last tick. A further heartbeat would
    /// then only bring it a commit index sooner.
    pub fn has_current_contact(&self) -> bool {
        !self.is_leader() && !self.is_idle() && self.raw.raft.election_elapsed == 0
    }

    /// The ticks since this leader has last sent entries to `node`.
    pub(super) fn measure_append_age(&self, node: NodeId) -> u64 {
        self.tick_count - self.heartbeats.get_sent_messages(node).append_tick
    }

    /// Advances the clock of raft-rs, which creates heartbeats in each tick, and keeps those that are due.
    pub(super) fn tick_raft(&mut self) {
        let first_index = self.raw.raft.msgs.len();
        self.raw.tick();
        if !self.is_leader() {
            return;
        }
        let counts_appends = !self.timeouts.is_extended()
            && self.list_ready_voters().len() + 1 == self.applied.membership.members.len();
        let mut messages = std::mem::take(&mut self.raw.raft.msgs);
        let is_redundant = |message: &mut Message| {
            message.get_msg_type() == MessageType::MsgHeartbeat
                && !self.is_heartbeat_due(NodeId(message.to as u32), counts_appends)
        };
        messages.extract_if(first_index.., is_redundant).for_each(drop);
        self.raw.raft.msgs = messages;
    }

    fn is_heartbeat_due(&self, node: NodeId, counts_appends: bool) -> bool {
        let sent = self.heartbeats.get_sent_messages(node);
        let append_age = self.measure_append_age(node);
        let due_index =
            if append_age == 0 { sent.previous_append_index } else { sent.append_index };
        let has_current_append =
            append_age < HEARTBEAT_TICKS as u64 && self.get_acknowledged_index(node) >= due_index;
        let interval_ticks = match counts_appends && has_current_append {
            true => MAX_HEARTBEAT_TICKS,
            false => HEARTBEAT_TICKS as u64,
        };
        self.tick_count - sent.heartbeat_tick >= interval_ticks
    }
}
