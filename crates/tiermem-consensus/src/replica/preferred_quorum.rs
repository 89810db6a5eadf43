//! A leader sends at once only to the voters that it needs for a quorum. The other, lazy voters get
//! at most one merged append in each heartbeat interval, which replaces the heartbeat. It has only the
//! committed ones among the attached entries, so they get no attachment.
//!
//! Invariant: this only delays messages, on which no guarantee depends. No voter is lazy unless the
//! preferred ones can form a quorum by themselves.

use std::collections::BTreeMap;

use raft::ProgressState;
use raft::eraftpb::{Entry, Message, MessageType};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{NodeId, VOTER_COUNT};

use super::copy_budget::CopyBudget;
use super::{HEARTBEAT_TICKS, Replica, has_attachment, remove_attachment};
use crate::RecoveryState;

const PREFERRED_COUNT: usize = VOTER_COUNT / 2;
/// An append that has grown to this size is sent without waiting for the tick.
const MAX_DEFERRED_BYTES: usize = 64 << 10;
/// One stalled write says little about the next one.
const MAX_OVERDUE_TICKS: u64 = 8;

#[derive(Default)]
pub(super) struct PreferredQuorum {
    /// The other members, the most preferred first.
    ranked_peers: Vec<NodeId>,
    /// The append that waits for each lazy voter, and the size of its entries.
    pub deferred_appends: BTreeMap<NodeId, (Message, usize)>,
    /// The hedgeable index at an earlier tick, and the tick from which its entries are overdue.
    overdue_deadline: (u64, u64),
    pub copy_budget: CopyBudget,
}

impl Replica {
    /// Sets the order in which the other members are preferred. Without one, no voter is lazy. A new
    /// preferred voter needs all uncommitted attachments, so the call has no effect beyond the `CopyBudget`.
    pub fn set_ranked_peers(&mut self, ranked_peers: Vec<NodeId>) {
        let (quorum, log) = (&mut self.preferred_quorum, &self.raw.raft.raft_log);
        // An order without a current voter may leave no voter lazy, so the debt would never fall.
        let has_new_peer = ranked_peers.iter().any(|peer| !quorum.ranked_peers.contains(peer));
        if has_new_peer
            || log.committed == log.last_index()
            || quorum.copy_budget.allows_ranking_change()
        {
            quorum.ranked_peers = ranked_peers;
        }
    }

    /// The other voters that are active and get each entry, the most preferred first. Any two of
    /// them form a quorum with this leader, so the list is empty while that does not hold.
    pub(super) fn list_ready_voters(&self) -> Vec<NodeId> {
        let is_steady = self.is_leader()
            && self.recovery_state() == RecoveryState::Active
            && self.applied.membership.outgoing_voters.is_empty()
            && !self.has_core()
            && self.raw.raft.lead_transferee.is_none();
        if !is_steady {
            return Vec::new();
        }
        let peers = self.preferred_quorum.ranked_peers.iter().copied();
        let ready: Vec<_> = peers.filter(|node| self.is_replicating_voter(*node)).collect();
        if ready.len() >= PREFERRED_COUNT { ready } else { Vec::new() }
    }

    /// Whether `node` is an active voter that gets each new entry without a probe.
    pub(super) fn is_replicating_voter(&self, node: NodeId) -> bool {
        self.applied.membership.is_voter(node)
            && self.is_peer_active(node)
            && self.raw.raft.prs().get(node.0.into()).is_some_and(|progress| {
                progress.state == ProgressState::Replicate && !progress.is_paused()
            })
    }

    /// The last entry that this leader has stored, or that lacks only its copy for a quorum. A later one
    /// waits for several disks, and further copies would only lengthen their queues.
    pub(super) fn compute_hedgeable_index(&self) -> u64 {
        let log = &self.raw.raft.raft_log;
        match log.persisted < log.last_index() && self.is_leader() {
            true => log.persisted.max(self.compute_quorum(log.last_index(), |p| p.acknowledged)),
            false => log.persisted,
        }
    }

    /// Sends the deferred appends now. The driver calls it when a proposal is late.
    pub fn hedge_proposals(&mut self) {
        let can_help = self.compute_hedgeable_index() > self.raw.raft.raft_log.committed
            && self.preferred_quorum.copy_budget.allows_hedge();
        self.send_append_prefixes(if can_help { u64::MAX } else { 0 }, 0);
    }

    /// Tells all members of the commit index now, if this replica leads.
    pub fn broadcast_commit_index(&mut self) {
        self.send_deferred_appends(&[]);
        self.raw.ping();
    }

    /// The index up to which `node` has fsynced the log of this leader.
    pub fn get_acknowledged_index(&self, node: NodeId) -> u64 {
        self.peers.get(&node).and_then(|peer| peer.acknowledged.get()).map_or(0, |(_, index)| index)
    }

    /// Sends the deferred appends, except those for `lazy_voters`.
    pub(super) fn send_deferred_appends(&mut self, lazy_voters: &[NodeId]) {
        let deferred = &mut self.preferred_quorum.deferred_appends;
        let due: Vec<_> = deferred.extract_if(.., |to, _| !lazy_voters.contains(to)).collect();
        for (_, (message, _)) in due {
            self.send_raft_message(Message { commit: self.raw.raft.raft_log.committed, ..message });
        }
    }

    /// Sends the deferred appends of one tick. An attachment is sent only if its entry is uncommitted a
    /// whole tick after it has become hedgeable, or as long after that as a write takes.
    pub(super) fn send_due_appends(&mut self) {
        let (index, due_tick) = self.preferred_quorum.overdue_deadline;
        let (is_due, hedgeable_index) =
            (self.tick_count >= due_tick, self.compute_hedgeable_index());
        if is_due {
            let next_tick = self.tick_count + self.timeouts.write_ticks.min(MAX_OVERDUE_TICKS);
            self.preferred_quorum.overdue_deadline = (hedgeable_index, next_tick);
        }
        let (budget, log) = (&mut self.preferred_quorum.copy_budget, &self.raw.raft.raft_log);
        budget.record_tick(log.committed, hedgeable_index);
        let overdue_index = if is_due && budget.allows_hedge() { index } else { 0 };
        let min_age_ticks = match index > log.committed || self.timeouts.is_extended() {
            true => 0,
            false => HEARTBEAT_TICKS as u64,
        };
        self.send_append_prefixes(overdue_index, min_age_ticks);
    }

    /// Omits the voters that have been sent entries within `min_age_ticks`.
    fn send_append_prefixes(&mut self, overdue_index: u64, min_age_ticks: u64) {
        let mut deferred = std::mem::take(&mut self.preferred_quorum.deferred_appends);
        let is_due = |to: &NodeId, _: &mut _| self.measure_append_age(*to) >= min_age_ticks;
        let due = Vec::from_iter(deferred.extract_if(.., is_due));
        self.preferred_quorum.deferred_appends = deferred;
        for (to, (message, size_bytes)) in due {
            self.send_append_prefix(to, message, size_bytes, overdue_index);
        }
    }

    /// Sends `message` up to its first uncommitted attachment above `overdue_index`, and defers the rest.
    fn send_append_prefix(
        &mut self,
        to: NodeId,
        mut message: Message,
        mut size_bytes: usize,
        overdue_index: u64,
    ) {
        message.commit = self.raw.raft.raft_log.committed;
        let due_index = message.commit.max(overdue_index);
        let must_wait = |entry: &Entry| entry.index > due_index && has_attachment(entry);
        let Some(count) = message.entries.iter().position(must_wait) else {
            if is_planted(Bug::DetachedHedge) {
                message.entries.iter_mut().for_each(remove_attachment);
            }
            return self.send_raft_message(message);
        };
        if count > 0 {
            let mut entries = message.take_entries().into_vec();
            let rest = entries.split_off(count);
            let Entry { index, term: log_term, .. } = entries[count - 1];
            size_bytes -= measure_entries(&entries);
            self.send_raft_message(Message { entries: entries.into(), ..message.clone() });
            message = Message { index, log_term, entries: rest.into(), ..message };
        }
        self.preferred_quorum.deferred_appends.insert(to, (message, size_bytes));
    }

    /// Sends `messages`, but defers the appends for lazy voters.
    pub(super) fn send_leader_messages(&mut self, messages: Vec<Message>) {
        if messages.is_empty() {
            return;
        }
        let ready_voters = self.list_ready_voters();
        // A further voter takes the place of a leader whose disk lags.
        let preferred_count = PREFERRED_COUNT + usize::from(self.is_behind_quorum());
        let lazy_voters = ready_voters.get(preferred_count..).unwrap_or_default();
        self.send_deferred_appends(lazy_voters);
        for message in messages {
            let to = NodeId(message.to as u32);
            match message.get_msg_type() {
                MessageType::MsgAppend if lazy_voters.contains(&to) => {
                    self.defer_append(to, message)
                }
                _ => self.send_raft_message(message),
            }
        }
    }

    fn defer_append(&mut self, to: NodeId, mut message: Message) {
        let mut size_bytes = measure_entries(&message.entries);
        match self.preferred_quorum.deferred_appends.remove(&to) {
            Some((mut earlier, earlier_bytes))
                if earlier.index + earlier.entries.len() as u64 == message.index =>
            {
                earlier.entries.extend(message.take_entries());
                earlier.commit = message.commit;
                (message, size_bytes) = (earlier, size_bytes + earlier_bytes);
            }
            Some((earlier, _)) => self.send_raft_message(earlier),
            None => {}
        }
        if size_bytes < MAX_DEFERRED_BYTES {
            self.preferred_quorum.deferred_appends.insert(to, (message, size_bytes));
        } else {
            self.send_append_prefix(to, message, size_bytes, 0);
        }
    }
}

fn measure_entries(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.data.len()).sum()
}
