//! The handle through which other tasks use a replica.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;
use tiermem_admission::{Stage, begin_stage};
use tiermem_consensus::{AppliedState, CommittedCommand, Proposal, RecoveryState, TermState};
use tiermem_control::RowRepair;
use tiermem_member::node_rows::{REPLICA_PREFIX, encode_shard_key, load_row};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, ErrorKind, KeyRange, Membership, NodeId, Result, ShardId, codec};
use tiermem_shard::{Command, Outcome, query};
use tiermem_storage::index::{Changes, Index, Keyspace};
use tokio::sync::oneshot;

use crate::early_rows::EarlyRows;
use crate::input::{Inbox, Input};
use crate::key_log::KeyLog;
use crate::layers::Layers;
use crate::layout::{ReplicaRow, ShardSnapshot};
use crate::load::LoadSampler;

/// What the event loop has last published about a replica.
#[derive(Clone)]
pub struct ShardView {
    pub(crate) layers: Layers,
    /// The position and the members of the applied state, with the early commands of a leader.
    pub applied: AppliedState,
    /// Those of the state in the index, whose entries the log has.
    pub stored: AppliedState,
    /// Present while `applied` is ahead of `stored`.
    pub(crate) early_rows: Option<EarlyRows>,
    /// The leader that the replica knows in `term`.
    pub leader: Option<NodeId>,
    /// The current Raft term.
    pub term: u64,
    /// Whether the replica counts in a quorum.
    pub recovery_state: RecoveryState,
    /// The active voters that a leader knows of; 0 on a follower.
    pub active_voter_count: usize,
    /// The voters of both halves that a leader does not count as active; empty on a follower.
    pub inactive_voters: Vec<NodeId>,
    /// The latest core of the applied state and the unapplied entries.
    pub core: Option<tiermem_proto::Core>,
    /// The index of the oldest entry in the log.
    pub first_log_index: u64,
    pub(crate) is_leading: bool,
}

/// The effects of the early commands of a replica.
pub(crate) struct EarlyView {
    pub rows: EarlyRows,
    /// The position after them.
    pub applied: AppliedState,
}

impl ShardView {
    pub(crate) fn set_early_view(&mut self, early: Option<EarlyView>) {
        (self.early_rows, self.applied) = match early {
            Some(EarlyView { rows, applied }) => (Some(rows), applied),
            None => (None, self.stored.clone()),
        };
    }
}

/// Why a replica has halted, and what a repair needs to resume it.
#[derive(Default)]
pub(crate) struct HaltState {
    /// `None` while the replica runs.
    pub cause: Option<String>,
    /// The committed commands that the replica has not applied, if one of them has failed.
    pub commands: Vec<CommittedCommand>,
    /// The finished attempts at a repair, each with its error.
    pub attempts: BTreeMap<RowRepair, Option<String>>,
}

/// A replica on this node.
pub struct Shard {
    /// The shard, or the control group.
    pub id: ShardId,
    /// See [`TermState::instance`].
    pub instance: u64,
    /// The applied range; `None` for an empty replica and for the control group.
    pub(crate) range: RwLock<Option<KeyRange>>,
    /// The client requests that this replica has served as the leader.
    pub load: LoadSampler,
    /// The linearizable reads and the proposals since this replica was opened.
    pub request_count: AtomicU64,
    /// A hedge has replaced a holder of new copies. That node may also be a preferred voter, so the voters
    /// are ranked again before the next proposal.
    pub has_late_holder: AtomicBool,
    /// The result of `Replica::has_current_contact` after the latest poll.
    pub(crate) has_current_contact: AtomicBool,
    pub(crate) inbox: Inbox,
    pub(crate) index: Arc<dyn Index>,
    pub(crate) view: RwLock<ShardView>,
    /// See the module `term_reports`.
    pub(crate) term_state: parking_lot::Mutex<Option<TermState>>,
    pub(crate) leadership_end_signal: tokio::sync::Notify,
    /// The last state of a removed replica, for tasks that still have this handle.
    pub(crate) final_snapshot: OnceLock<ShardSnapshot>,
    /// The copies, limits and signals of its attached payloads.
    pub attachments: crate::AttachmentState,
    pub(crate) halt: parking_lot::Mutex<HaltState>,
    /// Present from the first backup of a leader until the end of its term, unless it overflows.
    pub(crate) key_log: parking_lot::Mutex<Option<KeyLog>>,
    pub(crate) watchers: crate::watchers::Watchers,
}

impl Shard {
    /// The state that the event loop has last published.
    pub fn get_view(&self) -> ShardView {
        self.view.read().clone()
    }

    /// The keys that the replica owns in its applied state. They only ever shrink.
    pub fn get_range(&self) -> KeyRange {
        self.range.read().clone().unwrap_or_default()
    }

    /// Whether the encoded `key` is in the range of this replica, and so of all its earlier states.
    pub fn owns(&self, key: &[u8]) -> bool {
        self.range.read().as_ref().is_some_and(|range| range.contains(key))
    }

    /// Fails with `NotLeader` if a split has taken the encoded `key` away.
    pub fn check_ownership(&self, key: &[u8]) -> Result<()> {
        if self.owns(key) { Ok(()) } else { Err(Error::not_leader(None)) }
    }

    /// The violated invariant because of which the replica has halted, if it has.
    pub fn get_halt_cause(&self) -> Option<String> {
        self.halt.lock().cause.clone()
    }

    /// Whether this node has ever been removed from the members of the shard.
    pub fn has_tombstone(&self) -> tiermem_storage::Result<bool> {
        let key = encode_shard_key(REPLICA_PREFIX, self.id);
        let row: Option<ReplicaRow> = load_row(&*self.index.snapshot(), &key)?;
        Ok(row.is_some_and(|row| row.tombstone.index > 0))
    }

    /// The leader that the replica knows, which may have been deposed.
    pub fn get_leader(&self) -> Option<NodeId> {
        self.view.read().leader
    }

    /// The members in the applied state.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.view.read().applied.membership.clone()
    }

    /// Whether this replica leads a data shard, and has applied an entry of its term.
    pub fn is_leading(&self) -> bool {
        self.view.read().is_leading
    }

    /// Returns as soon as [`Shard::is_leading`] is false.
    pub async fn wait_for_leadership_end(&self) {
        let leadership_end = self.leadership_end_signal.notified();
        if self.is_leading() {
            leadership_end.await;
        }
    }

    /// The applied state. It includes every command whose outcome this node has returned.
    pub fn take_snapshot(&self) -> ShardSnapshot {
        let view = self.view.read();
        let mut rows = view.layers.open(self.index.snapshot());
        if let Some(early_rows) = &view.early_rows {
            rows = early_rows.open(rows);
        }
        let current = || ShardSnapshot { rows, applied: view.applied.clone() };
        self.final_snapshot.get().cloned().unwrap_or_else(current)
    }

    /// The applied state without the early commands, which a restart of this node would forget.
    pub fn take_stored_snapshot(&self) -> ShardSnapshot {
        let view = self.view.read();
        let rows = view.layers.open(self.index.snapshot());
        let current = || ShardSnapshot { rows, applied: view.stored.clone() };
        self.final_snapshot.get().cloned().unwrap_or_else(current)
    }

    /// Whether this replica has applied entries that a quorum has stored sooner than its own disk.
    pub fn is_ahead_of_disk(&self) -> bool {
        self.view.read().early_rows.is_some()
    }

    /// The cluster version of the applied state.
    pub fn get_applied_version(&self) -> tiermem_storage::Result<ClusterVersion> {
        Ok(query::get_shard_extension(&self.take_snapshot().rows)?.cluster_version)
    }

    /// The lowest version at which an entry that this replica proposes now can be applied.
    pub fn get_cluster_version(&self) -> tiermem_storage::Result<ClusterVersion> {
        Ok(self.get_applied_version()?.max(ClusterVersion::MIN_SERVED))
    }

    /// Calls `write_changes`, and records the keys of `changes` in the same step. Then it wakes their watchers.
    pub(crate) fn write_with_key_log(&self, changes: &Changes, write_changes: impl FnOnce()) {
        let mut log = self.key_log.lock();
        log.take_if(|log| !log.record_keys(changes.list_keys()));
        write_changes();
        self.watchers.signal_changes(changes);
    }

    /// Returns the applied rows with the keys that were written since the previous call, and starts a
    /// new log. The keys are `None` if they are unknown. A split changes rows without recording them.
    pub fn take_changes(&self) -> (Keyspace, Option<KeyLog>) {
        let mut log = self.key_log.lock();
        (self.take_snapshot().rows, log.replace(KeyLog::default()))
    }

    /// Stops recording keys.
    pub fn stop_key_log(&self) {
        self.key_log.lock().take();
    }

    /// Keeps the current state readable through this handle while its rows are deleted.
    pub(crate) fn freeze(&self) {
        let _ = self.final_snapshot.set(self.take_snapshot());
    }

    /// Confirms the leadership, then returns a state with every write acknowledged before the call.
    pub async fn take_linearizable_snapshot(&self) -> Result<ShardSnapshot> {
        let _timer = begin_stage(Stage::Confirm);
        if is_planted(Bug::UnconfirmedRead) {
            return Ok(self.take_snapshot());
        }
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let (reply, receiver) = oneshot::channel();
        self.inbox.send(self.id, Input::Read(reply));
        receiver.await.unwrap_or_else(|_| Err(Error::not_leader(None)))
    }

    /// As [`Shard::take_linearizable_snapshot`], for a state that owns the encoded `key`.
    pub async fn take_owning_snapshot(&self, key: &[u8]) -> Result<ShardSnapshot> {
        let snapshot = self.take_linearizable_snapshot().await?;
        self.check_ownership(key).map(|()| snapshot)
    }

    /// Commits and applies a command of a data shard. After `NotLeader` it had no effect. After
    /// `OutcomeUnknown`, or if the future is dropped, it may still be applied. The encoding of a
    /// commit depends on the cluster version, so a commit needs [`Shard::propose_encoded`].
    pub async fn propose(&self, command: &Command) -> Result<Outcome> {
        assert_ne!(self.id, ShardId::CONTROL, "the control group takes no shard commands");
        debug_assert!(!matches!(command, Command::Commit(_)), "a commit needs encode_entry");
        self.propose_encoded(codec::encode(command), Bytes::new()).await
    }

    /// As [`Shard::propose`], for the control group.
    pub async fn propose_control(&self, command: &tiermem_control::Command) -> Result<()> {
        assert_eq!(self.id, ShardId::CONTROL, "a data shard takes no control commands");
        self.propose_encoded(codec::encode(command), Bytes::new()).await.map(drop)
    }

    /// As [`Shard::propose`], for an encoded command. The call itself queues the entry, so that it
    /// precedes those of all later calls.
    pub fn propose_encoded(
        &self,
        data: Vec<u8>,
        attachment: Bytes,
    ) -> impl Future<Output = Result<Outcome>> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let (reply, receiver) = oneshot::channel();
        self.inbox.send(self.id, Input::Propose(Proposal { data: data.into(), attachment }, reply));
        async move {
            receiver.await.unwrap_or_else(|_| {
                let message =
                    format!("shard {} lost its leader or quorum during the write", self.id);
                Err(Error::new(ErrorKind::OutcomeUnknown, message))
            })
        }
    }
}
