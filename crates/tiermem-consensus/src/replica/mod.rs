//! The replica: its inputs from the driver, and its queries.

mod active_voters;
mod attachments;
mod backlogs;
mod copy_budget;
mod core_quorum;
mod early_apply;
mod floor;
mod flow;
mod heartbeats;
mod idle;
mod output;
mod preferred_quorum;
mod reads;
mod receive;
mod term_state;
mod timeouts;
mod transfer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use attachments::remove_attachment;
pub use attachments::{AttachmentWrite, Proposal, has_attachment};
pub use early_apply::EarlyCommand;
pub use idle::IDLE_TICK_DIVISOR;
pub use output::{CommittedCommand, LogUpdate, Output};
use protobuf::Message as _;
use raft::eraftpb::{Entry, EntryType, HardState, Message, MessageType, Snapshot};
use raft::{RawNode, StateRole};
use rand::{Rng, SeedableRng, rngs::SmallRng};
pub use reads::{MAX_WAIT_TICKS, ReadId};
pub use term_state::{LeaderState, TermState};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{BootId, CommitFloor, LogPosition, NodeId, codec};

use crate::configuration::{self, Change, Step};
use crate::memory_log::MemoryLog;
use crate::message::Body;
use crate::peers::Peer;
use crate::quorum::LostNodes;
use crate::{AppliedState, Envelope, RecoveryState, Tombstone};

/// The interval at which the driver calls [`Replica::tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
const HEARTBEAT_TICKS: usize = 2;
const ELECTION_TICKS: std::ops::Range<usize> = 7..13;
/// A leader keeps its role for this long after an election or a failed transfer.
const TRANSFER_INTERVAL_TICKS: u64 = 40;
/// A leader whose log write takes longer hands over its role, since it can apply only some entries early.
const MAX_UPDATE_TICKS: u64 = 40;
const PROBE_INTERVAL_TICKS: u64 = 40;
/// The retention of entries that all members have. A longer one would take memory and make the shared
/// log rewrite them, only to spare a rolled-back disk a snapshot.
const MAX_REPLICATED_BYTES: u64 = 64 << 10;

/// The identity of a replica.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaOptions {
    /// Its node.
    pub node: NodeId,
    /// The current boot of the node.
    pub boot: BootId,
    /// Random. It determines the instance number and the election timeouts.
    pub seed: u64,
    /// The removal of an earlier replica on this node. It vetoes older configurations.
    pub tombstone: Tombstone,
}

/// The messages that wait for one log update.
struct PendingUpdate {
    token: u64,
    start_tick: u64,
    last_ready_number: u64,
    has_snapshot: bool,
    commit_index: u64,
    is_durable: bool,
    messages: Vec<(NodeId, Envelope)>,
}

/// One member of one Raft group.
pub struct Replica {
    options: ReplicaOptions,
    instance: u64,
    random: SmallRng,
    raw: RawNode<MemoryLog>,
    applied: AppliedState,
    /// See [`Replica::record_early_apply`].
    early_index: u64,
    lost: Arc<LostNodes>,
    floor: CommitFloor,
    core: core_quorum::CoreState,
    peers: BTreeMap<NodeId, Peer>,
    /// The term and role to which the reports in `peers` belong.
    observed_role: (u64, StateRole),
    tick_count: u64,
    election_timeout: usize,
    timeouts: timeouts::Timeouts,
    next_transfer_tick: u64,
    heartbeats: heartbeats::Heartbeats,
    idleness: idle::Idleness,
    reads: reads::Reads,
    preferred_quorum: preferred_quorum::PreferredQuorum,
    pending_updates: VecDeque<PendingUpdate>,
    /// The token of the latest update.
    update_count: u64,
    attachments: attachments::Attachments,
    must_clear_stored_entries: bool,
    /// The `replicated_index` in the latest message of a leader.
    announced_replicated_index: u64,
    output: Output,
}

impl Replica {
    /// Opens a replica from what the index and the shared log hold. With the default `applied`
    /// state, it is empty and waits for a snapshot.
    pub fn new(
        options: ReplicaOptions,
        applied: AppliedState,
        hard_state: HardState,
        entries: Vec<Entry>,
    ) -> Self {
        let mut core = core_quorum::CoreState::default();
        core.record_changes(&entries);
        let attachments = attachments::Attachments::new(hard_state.commit);
        // That entry may hold the only local copy of its attachment.
        let ends_with_applied_entry =
            entries.last().is_some_and(|e| (e.term, e.index) == (applied.term, applied.index));
        let log = MemoryLog::recover(&applied, hard_state, entries);
        let must_clear_stored_entries = log.is_empty() && !ends_with_applied_entry;
        let config = raft::Config {
            id: options.node.0.into(),
            applied: applied.index,
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS.start,
            min_election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            max_size_per_msg: flow::MAX_APPEND_BYTES,
            max_inflight_msgs: flow::MAX_APPEND_COUNT,
            max_committed_size_per_ready: 1 << 20,
            max_uncommitted_size: 64 << 20,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raw = RawNode::new(&config, log, &logger).expect("the Raft configuration is valid");
        let mut random = SmallRng::seed_from_u64(options.seed);
        Self {
            options,
            instance: random.random_range(1..=u64::MAX),
            election_timeout: random.random_range(ELECTION_TICKS),
            random,
            observed_role: (raw.raft.term, raw.raft.state),
            raw,
            applied,
            early_index: 0,
            lost: Arc::default(),
            floor: CommitFloor::default(),
            core,
            peers: BTreeMap::new(),
            tick_count: 0,
            timeouts: Default::default(),
            next_transfer_tick: 0,
            heartbeats: Default::default(),
            idleness: idle::Idleness::default(),
            reads: Default::default(),
            preferred_quorum: Default::default(),
            pending_updates: VecDeque::new(),
            update_count: 0,
            attachments,
            must_clear_stored_entries,
            announced_replicated_index: 0,
            output: Output::default(),
        }
    }

    /// The state after all commands that [`Replica::poll`] has returned.
    pub fn applied(&self) -> &AppliedState {
        &self.applied
    }

    /// The current term.
    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    /// The current term, vote and commit index.
    pub fn hard_state(&self) -> HardState {
        self.raw.raft.hard_state()
    }

    /// The leader, as far as this replica knows.
    pub fn leader(&self) -> Option<NodeId> {
        let leader = self.raw.raft.leader_id;
        (leader != raft::INVALID_ID).then_some(NodeId(leader as u32))
    }

    /// Whether this replica leads.
    pub fn is_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    /// The index of the oldest entry in the log.
    pub fn first_index(&self) -> u64 {
        self.raw.store().get_truncated_index() + 1
    }

    /// How far this replica can be trusted.
    pub fn recovery_state(&self) -> RecoveryState {
        match self.compute_recovery_state() {
            RecoveryState::Recovering if is_planted(Bug::VoteAfterRestart) => RecoveryState::Active,
            recovery_state => recovery_state,
        }
    }

    fn compute_recovery_state(&self) -> RecoveryState {
        let is_installing = self.raw.snap().is_some()
            || self.pending_updates.iter().any(|update| update.has_snapshot);
        if self.applied.index == 0 {
            RecoveryState::Empty
        } else if self.applied.membership.has_rejoined(self.options.node, self.options.boot)
            && !is_installing
        {
            RecoveryState::Active
        } else {
            RecoveryState::Recovering
        }
    }

    /// Replaces the nodes that an operator declared lost.
    pub fn set_lost_nodes(&mut self, lost: Arc<LostNodes>) {
        self.lost = lost;
    }

    /// Starts an election now, instead of after the election timeout.
    pub fn campaign(&mut self) {
        if self.raw.raft.promotable() {
            let _ = self.raw.campaign();
            self.observe_role();
        }
    }

    /// Advances time by [`TICK_INTERVAL`]. A leader also moves the members toward
    /// `desired_voters`, whose first element is the preferred leader. `count_zone_excess` counts
    /// the voters of a set that exceed the limit of their zone.
    pub fn tick(
        &mut self,
        desired_voters: &[NodeId],
        count_zone_excess: &dyn Fn(&[NodeId]) -> usize,
    ) {
        let is_performed = self.admit_tick(desired_voters) && !self.skip_lagging_tick();
        self.tick_count += u64::from(is_performed);
        self.send_due_appends();
        if !is_performed {
            return;
        }
        self.reads.remove_expired(self.tick_count);
        if self.is_leader() {
            // A quorum of all remaining voters can be a minority, which raft-rs would depose.
            for node in self.get_surplus_lost_voters() {
                self.mark_recently_active(node);
            }
            self.check_leader_quorum();
        }
        if self.pending_updates.is_empty() && !self.raw.has_ready() {
            // The last voter that is not lost receives no vote.
            self.conclude_election();
        }
        // raft-rs draws its timeouts from an unseeded generator.
        self.raw.raft.set_randomized_election_timeout(self.election_timeout);
        if self.admit_election_tick() {
            self.tick_raft();
        }
        if self.raw.raft.election_elapsed == 0 {
            self.election_timeout = self.random.random_range(ELECTION_TICKS);
            if self.raw.raft.state == StateRole::PreCandidate {
                self.peers.values_mut().for_each(Peer::reset_reports);
            }
        }
        if self.raw.raft.state == StateRole::PreCandidate
            && desired_voters.first() == Some(&self.options.node)
        {
            // Its peers may start later. Winning now saves a transfer, which empties DRAM.
            self.campaign();
        }
        if self.raw.raft.election_elapsed > ELECTION_TICKS.end {
            // A learner never campaigns, so raft-rs would keep an unresponsive leader for ever.
            self.raw.raft.leader_id = raft::INVALID_ID;
        }
        self.observe_role();
        self.update_stalls();
        self.update_core_state();
        if self.is_leader() {
            self.forward_acknowledgements();
            self.reconfigure(desired_voters, count_zone_excess);
        }
        self.request_rejoin();
        if self.leader().is_none() && self.tick_count.is_multiple_of(PROBE_INTERVAL_TICKS) {
            self.send_probes(desired_voters);
        }
    }

    /// Asks whether this replica has been removed. All members that it knows may have left too, so
    /// it also asks `desired_voters`. An empty replica has no state to remove, and asks nobody.
    fn send_probes(&mut self, desired_voters: &[NodeId]) {
        if self.applied.index > 0 {
            let members = self.applied.membership.members.keys();
            for node in BTreeSet::from_iter(members.chain(desired_voters).copied()) {
                self.send(node, Body::Probe);
            }
        }
    }

    /// Appends `commands`, none of which is empty, and returns the index of the first. `None`
    /// means that they had no effect, because this replica does not lead or is overloaded.
    pub fn propose(&mut self, commands: impl IntoIterator<Item = Proposal>) -> Option<u64> {
        let entries = (commands.into_iter()).map(|Proposal { data, attachment }| Entry {
            data,
            context: attachment,
            ..Entry::default()
        });
        let entries = Vec::from_iter(entries);
        let attached_bytes = entries.iter().map(|entry| entry.context.len()).sum();
        self.preferred_quorum.copy_budget.record_proposal(attached_bytes);
        self.propose_entries(entries)
    }

    fn propose_entries(&mut self, entries: Vec<Entry>) -> Option<u64> {
        if !self.is_leader() || entries.is_empty() {
            return None;
        }
        self.wake_replica();
        let first_index = self.raw.raft.raft_log.last_index() + 1;
        let message = Message {
            msg_type: MessageType::MsgPropose,
            from: self.raw.raft.id,
            entries: entries.into(),
            ..Message::default()
        };
        self.raw.raft.step(message).ok().map(|()| first_index)
    }

    /// Adopts the state of a downloaded snapshot, unless it is of no use any more. If so, the
    /// driver must switch the state machine to its rows before the next [`Replica::poll`].
    pub fn install_snapshot(&mut self, state: AppliedState) -> bool {
        if self.is_leader()
            || state.index <= self.raw.raft.raft_log.committed
            || state.membership.configuration_index < self.options.tombstone.index
            || self.is_dropped(state.get_position())
        {
            return false;
        }
        if self.raw.raft.state != StateRole::Follower || self.term() < state.term {
            self.raw.raft.become_follower(self.term().max(state.term), raft::INVALID_ID);
            self.observe_role();
        }
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (state.index, state.term);
        metadata.set_conf_state(state.to_conf_state());
        let is_restored = self.raw.raft.restore(snapshot);
        if is_restored {
            // `advance_apply_to` would panic until the log has recorded the snapshot.
            self.raw.raft.raft_log.applied = state.index;
            self.applied = state;
        }
        is_restored
    }

    /// Discards old entries, but none above `flushed_index`, the applied index that the index
    /// files hold. `retained_bytes` of them stay for a member that lacks them. Unless that is 0,
    /// a leader keeps more for a member that is catching up.
    /// Returns the new first index if it changed.
    pub fn truncate_log(&mut self, flushed_index: u64, retained_bytes: u64) -> Option<u64> {
        let previous_index = self.first_index();
        let logged_index = self.attachments.get_first_unlogged_index().map_or(u64::MAX, |i| i - 1);
        let max_index = flushed_index.min(self.raw.raft.raft_log.persisted).min(logged_index);
        let backlog_start = self.retain_backlogs(retained_bytes).unwrap_or(u64::MAX);
        self.raw.mut_store().truncate(max_index.min(backlog_start), retained_bytes);
        let replicated_index = max_index.min(self.compute_replicated_index());
        self.raw.mut_store().truncate(replicated_index, MAX_REPLICATED_BYTES);
        Some(self.first_index()).filter(|index| *index != previous_index)
    }

    /// Drops the reports and reads of an earlier term or role.
    fn observe_role(&mut self) {
        let role = (self.term(), self.raw.raft.state);
        if role != self.observed_role {
            if role.0 != self.observed_role.0 {
                self.timeouts.record_new_term();
            }
            self.timeouts.quorum_tick = self.tick_count;
            self.observed_role = role;
            self.wake_replica();
            self.next_transfer_tick = self.tick_count + TRANSFER_INTERVAL_TICKS;
            self.peers.values_mut().for_each(Peer::reset_reports);
            self.reads.reset();
            self.heartbeats = Default::default();
            self.preferred_quorum.deferred_appends.clear();
        }
    }

    fn request_rejoin(&mut self) {
        let ReplicaOptions { node, boot, .. } = self.options;
        let is_due = self.tick_count.is_multiple_of(HEARTBEAT_TICKS as u64);
        let Some(leader) = self.leader() else { return };
        // Requests before the first applied entry of this term would only lengthen a stalled log.
        if is_due
            && self.compute_recovery_state() == RecoveryState::Recovering
            && self.applied.term == self.term()
        {
            let observed_index = self.applied.index;
            match leader == node {
                true => self.propose_rejoin(node, boot, observed_index),
                false => self.send(leader, Body::Rejoin { boot, observed_index }),
            }
        }
    }

    fn reconfigure(
        &mut self,
        desired_voters: &[NodeId],
        count_zone_excess: &dyn Fn(&[NodeId]) -> usize,
    ) {
        let raft = &self.raw.raft;
        let can_change = !raft.has_pending_conf() && self.applied.term == raft.term;
        let oldest_update = self.pending_updates.front();
        let step =
            if oldest_update.is_some_and(|u| self.tick_count - u.start_tick > MAX_UPDATE_TICKS) {
                self.select_writing_voter().map(Step::TransferLeadership)
            } else if can_change && !desired_voters.is_empty() {
                configuration::plan_step(
                    &self.applied.membership,
                    desired_voters,
                    self.options.node,
                    |node| self.is_peer_ready(node),
                    count_zone_excess,
                )
            } else {
                None
            };
        match if can_change { self.plan_core_step(step) } else { step } {
            Some(Step::Propose(Change::LeaveJoint)) if !self.can_leave_joint_configuration() => {}
            Some(Step::Propose(change)) => {
                let data = change
                    .to_raft(&self.applied.membership)
                    .write_to_bytes()
                    .expect("encoding cannot fail");
                let index = self.propose_entries(vec![Entry {
                    entry_type: EntryType::EntryConfChangeV2,
                    data: data.into(),
                    context: codec::encode(&change).into(),
                    ..Entry::default()
                }]);
                if let (Some(index), Change::SetCore(core)) = (index, change) {
                    self.core.record_change(LogPosition { term: self.term(), index }, core);
                }
            }
            Some(Step::TransferLeadership(node)) if self.tick_count >= self.next_transfer_tick => {
                self.transfer_leadership(node);
            }
            _ => {}
        }
    }
}
