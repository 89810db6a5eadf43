//! What the nodes outside a Raft group know about its committed log.
//!
//! A lost or empty voter cannot refuse a candidate whose log is outdated. The floor of the group
//! does so in its place. It is part of the cluster map, and of each declaration of lost nodes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardId, ShardTable};

/// A log entry. The order is that in which an election compares two logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(u64, u64)", into = "(u64, u64)")]
pub struct LogPosition {
    /// The term of the entry.
    pub term: u64,
    /// Its log index.
    pub index: u64,
}

impl From<(u64, u64)> for LogPosition {
    fn from((term, index): (u64, u64)) -> Self {
        Self { term, index }
    }
}

impl From<LogPosition> for (u64, u64) {
    fn from(position: LogPosition) -> Self {
        (position.term, position.index)
    }
}

/// An operator's decision to resume a group from its surviving voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// The last entry that a survivor had applied.
    pub position: LogPosition,
    /// The term in which the survivors resume. It exceeds all terms of the lost voters.
    pub term: u64,
    /// The voters that decide, by an election, which entries follow `position`.
    pub survivors: BTreeSet<NodeId>,
    /// The names of the lost nodes that the map of the survivors lacked. Other nodes reuse their IDs.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_names: BTreeSet<String>,
    /// For the control group, the claims of the cluster that the archive had during the command.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub claim_ids: BTreeSet<u64>,
}

/// The lower bound for the log of each leader of one group. The default bounds nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CommitFloor {
    /// A committed entry.
    #[serde(rename = "p")]
    pub position: LogPosition,
    /// Whether a quorum may lack more than two voters. It ends once three voters are active.
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub is_resuming: bool,
    /// All accepted losses of the group, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<AcceptedLoss>,
    /// The index of a configuration entry at or before `position`, or 0.
    #[serde(rename = "c", skip_serializing_if = "crate::codec::is_default")]
    pub configuration_index: u64,
}

impl CommitFloor {
    /// The term in which the group has last resumed after an accepted loss, or 0.
    pub fn get_resume_term(&self) -> u64 {
        self.losses.last().map_or(0, |loss| loss.term)
    }

    /// Finds the accepted loss that may have dropped the committed entry at `position`.
    pub fn find_loss(&self, position: LogPosition) -> Option<&AcceptedLoss> {
        self.losses.iter().find(|loss| loss.position < position && position.term < loss.term)
    }

    /// Whether this floor replaces `other`.
    pub fn supersedes(&self, other: &Self) -> bool {
        let get_rank = |floor: &Self| (floor.get_resume_term(), floor.position, !floor.is_resuming);
        get_rank(self) > get_rank(other)
    }
}

/// The floors of any number of groups. They omit default fields, so only an extension can hold them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitFloors(pub ShardTable<CommitFloor>);

impl CommitFloors {
    /// The floor of `shard`, or the default.
    pub fn get_floor(&self, shard: ShardId) -> CommitFloor {
        self.0.get(&shard).cloned().unwrap_or_default()
    }

    /// Sums the resume terms of all groups. Each accepted loss raises the result.
    pub fn sum_resume_terms(&self) -> u64 {
        self.0.values().map(CommitFloor::get_resume_term).fold(0, u64::saturating_add)
    }

    /// Returns the floors that supersede those in `other`.
    pub fn select_newer(&self, other: &Self) -> Self {
        let newer = self
            .0
            .iterate_changes(&other.0)
            .filter(|(id, floor)| floor.supersedes(&other.get_floor(**id)));
        Self(newer.map(|(id, floor)| (*id, floor.clone())).collect())
    }

    /// Whether any group has an accepted loss that `other` lacks.
    pub fn has_newer_loss(&self, other: &Self) -> bool {
        self.0
            .iterate_changes(&other.0)
            .any(|(id, floor)| floor.get_resume_term() > other.get_floor(*id).get_resume_term())
    }

    /// Whether the `lost_names` of any accepted loss contain `name`.
    pub fn has_lost_name(&self, name: &str) -> bool {
        self.iterate_lost_names().any(|lost_name| lost_name == name)
    }

    /// The `lost_names` of all accepted losses, with duplicates.
    pub fn iterate_lost_names(&self) -> impl Iterator<Item = &String> {
        self.0.values().flat_map(|floor| &floor.losses).flat_map(|loss| &loss.lost_names)
    }

    /// Adopts the floors of `other` that supersede these.
    pub fn merge_floors(&mut self, other: &Self) {
        self.0.insert_all(&other.select_newer(self).0);
        if self == other {
            // The shared chunks make the next comparison with a successor of `other` cheap.
            self.clone_from(other);
        }
    }
}
