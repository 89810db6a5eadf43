//! What one boot of a node knows about the copy of the cluster in which it runs.
//!
//! Invariant: a data shard changes only once the index files of its members show in which copy that
//! happens. Every copy begins with a start of all nodes, so the shards wait until the confirmed start is
//! flushed. This *start hold* has no timeout, because a crash could otherwise leave a directory with the
//! writes of a snapshot and without its start, which the original would accept.

mod addresses;
mod clients;
mod peers;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{BootId, NodeId};

use self::addresses::AddressChange;
pub use self::addresses::{CopyStatus, SeedVotes};
use self::clients::ServedGenerations;
pub use self::peers::SenderVerdict;
use crate::starts::StartVerifier;
use crate::{ArchiveOwnership, DirectoryIdentity, Fingerprint, StartPosition};

/// The addresses of a node in its stored map.
#[derive(Clone, Copy, Debug)]
pub struct Registration<'a> {
    /// The address for clients.
    pub endpoint: &'a str,
    /// The address for other nodes.
    pub peer_address: &'a str,
}

/// What the index of a node holds at the start of a boot.
#[derive(Clone, Debug)]
pub struct StoredIdentity<'a> {
    /// The state in the stored map.
    pub ownership: &'a ArchiveOwnership,
    /// `None` if the stored map lacks this node.
    pub registration: Option<Registration<'a>>,
    /// The fingerprint with which the node was last a member. A new directory has none, and neither
    /// has one of format 3.
    pub fingerprint: Option<u64>,
    /// `init` has named this directory, which stored that before it became a member.
    pub is_founder: bool,
    /// The last value of [`FlushPlan::generations_row`].
    pub generations_row: BTreeMap<u64, u32>,
}

/// The state machine of one boot. Each method that takes `ownership` needs that of the current map.
#[derive(Debug)]
pub struct BootIdentity {
    fingerprint: u64,
    /// The node has been a member of a running cluster with `fingerprint`.
    is_confirmed: bool,
    /// See [`Fingerprint::may_be_copy`].
    may_be_copy: bool,
    has_stored_fingerprint: bool,
    address_change: AddressChange,
    initial_generation: u32,
    initial_start: StartPosition,
    has_new_history: bool,
    has_leader_decision: bool,
    flushed: DurableState,
    start_hold: StartHold,
    /// The generation in which this boot was first allowed to run data shards.
    first_served_generation: Option<u32>,
    served_generations: ServedGenerations,
    start_verifier: StartVerifier,
    /// The senders that belong to another history and have an unchanged directory.
    diverged_peers: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum StartHold {
    /// No message of a data shard has arrived yet.
    Idle,
    DroppingMessages,
    Ended,
}

/// What a directory tells about the copy of the cluster in which it has run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct DurableState {
    generation: u32,
    start_count: usize,
    confirmed_start_count: usize,
    has_leader_decision: bool,
}

impl DurableState {
    fn has_confirmed_start(self) -> bool {
        self.has_leader_decision && self.confirmed_start_count == self.start_count
    }
}

/// The writes that must precede [`BootIdentity::complete_flush`].
#[derive(Debug)]
pub struct FlushPlan {
    /// The first generations in which the directory has served, if they have changed.
    pub generations_row: Option<BTreeMap<u64, u32>>,
    /// The index must be flushed.
    pub needs_flush: bool,
    state: DurableState,
    first_served_generation: Option<u32>,
}

impl BootIdentity {
    /// Begins a boot on `directory` that advertises `peer_address`.
    pub fn new(directory: &DirectoryIdentity, peer_address: &str, stored: &StoredIdentity) -> Self {
        let fingerprint = directory.compute_hash(peer_address);
        let has_address = stored.registration.is_some_and(|own| own.peer_address == peer_address);
        let previous = stored.registration.filter(|_| !has_address);
        let has_fingerprint = stored.fingerprint.map(|stored| stored == fingerprint);
        let is_unchanged = has_fingerprint.unwrap_or(has_address && !directory.has_copied_files);
        let generation = stored.ownership.lineage.position.generation;
        Self {
            fingerprint,
            is_confirmed: has_fingerprint.unwrap_or(has_address && !directory.may_be_copy),
            may_be_copy: directory.may_be_copy || previous.is_some(),
            has_stored_fingerprint: stored.fingerprint.is_some(),
            address_change: AddressChange::classify_move(
                directory,
                previous,
                has_fingerprint.map_or(stored.is_founder, |is_equal| !is_equal),
            ),
            initial_generation: generation,
            initial_start: stored.ownership.starts.get_position(),
            has_new_history: false,
            has_leader_decision: false,
            flushed: DurableState::default(),
            start_hold: StartHold::Idle,
            first_served_generation: is_unchanged.then_some(generation),
            served_generations: ServedGenerations::new(
                directory,
                peer_address,
                stored,
                is_unchanged,
            ),
            start_verifier: StartVerifier::new(&stored.ownership.starts),
            diverged_peers: BTreeSet::new(),
        }
    }

    /// The answer to the control leader. `is_founding_boot` means that `init` has named `boot`.
    pub fn describe_fingerprint(&self, boot: BootId, is_founding_boot: bool) -> Fingerprint {
        let has_run = is_founding_boot || self.has_leader_decision;
        Fingerprint { boot, hash: self.fingerprint, may_be_copy: self.may_be_copy, has_run }
    }

    /// Records the first map of a new history, and returns the fingerprint to store with it. Members that
    /// lack that map would otherwise refuse this directory as one that was copied from the new history.
    pub fn record_new_history(&mut self) -> u64 {
        (self.is_confirmed, self.has_new_history) = (true, true);
        self.fingerprint
    }

    /// Records that the node has the map of a leader that knows whether the cluster is a copy. The first
    /// call returns the fingerprint to store.
    pub fn record_leader_decision(&mut self) -> Option<u64> {
        self.is_confirmed = true;
        (!std::mem::replace(&mut self.has_leader_decision, true)).then_some(self.fingerprint)
    }

    /// Whether [`Self::record_leader_decision`] has been called.
    pub fn has_leader_decision(&self) -> bool {
        self.has_leader_decision
    }

    /// Whether all nodes have started, or recognized themselves as a copy, during this boot.
    pub fn has_cluster_restarted(&self, ownership: &ArchiveOwnership) -> bool {
        ownership.starts.get_position() != self.initial_start
            || ownership.lineage.position.generation != self.initial_generation
    }

    /// Plans the writes that make `ownership` durable. The caller must have read `has_leader_decision`
    /// before the map, because the decision follows the adoption of the map that has it.
    pub fn plan_flush(
        &mut self,
        ownership: &ArchiveOwnership,
        has_leader_decision: bool,
    ) -> FlushPlan {
        let state = DurableState {
            generation: ownership.lineage.position.generation,
            start_count: ownership.starts.get_position().count,
            confirmed_start_count: ownership.starts.confirmed_count,
            has_leader_decision,
        };
        let may_serve = state.has_confirmed_start()
            || has_leader_decision && state.generation == self.initial_generation;
        let first_served_generation =
            self.first_served_generation.or(may_serve.then_some(state.generation));
        let generations_row = self.served_generations.update_row(first_served_generation);
        FlushPlan {
            generations_row,
            needs_flush: state != self.flushed,
            state,
            first_served_generation,
        }
    }

    /// Records that the writes of `plan` have succeeded.
    pub fn complete_flush(&mut self, plan: FlushPlan) {
        (self.flushed, self.first_served_generation) = (plan.state, plan.first_served_generation);
        if plan.state.has_confirmed_start() {
            self.start_hold = StartHold::Ended;
        }
    }

    /// Records that an operator has declared all control replicas lost. Nothing can confirm a start
    /// then, and the data shards must still run for a last backup.
    pub fn record_control_group_loss(&mut self) {
        self.start_hold = StartHold::Ended;
    }

    /// The number of starts of the whole cluster that the index files are known to hold.
    pub fn count_flushed_starts(&self) -> usize {
        self.flushed.start_count
    }

    /// Whether the directory is unchanged, or its index files show whether it belongs to a copy.
    pub fn may_run_data_shards(&self) -> bool {
        self.first_served_generation.is_some()
    }

    /// Decides whether Raft messages of data shards reach their replicas.
    pub fn admit_shard_messages(&mut self, is_from_active_replica: bool) -> bool {
        // After a start of all nodes, no replica becomes active without the other voters of its shard.
        self.start_hold = match is_from_active_replica || self.start_hold == StartHold::Ended {
            true => StartHold::Ended,
            false => StartHold::DroppingMessages,
        };
        self.start_hold == StartHold::Ended && self.may_run_data_shards()
    }

    /// Whether the start hold has ended.
    pub fn has_start_hold_ended(&self) -> bool {
        self.start_hold == StartHold::Ended
    }

    /// Whether a data shard waits for the end of the start hold.
    pub fn is_delaying_shards(&self) -> bool {
        self.start_hold == StartHold::DroppingMessages
    }
}
