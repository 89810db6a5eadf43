//! What the cluster map records about the contents of the archive, from cluster version 5 on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// It is not part of `ArchiveOwnership`, because a released peer call encodes that by position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveState {
    /// Rises with each change of `markers`.
    pub sequence: u64,
    /// A random ID, from the adoption of an incomplete archive until its missing packs are marked.
    pub adoption_id: Option<u64>,
    /// The latest `resume_term` of the map at which the control leader has classified all claims.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub reconciled_resume_term: u64,
    /// For each writer ID, the number of a sequence marker on each service. An archive that has not had
    /// them is an outdated copy.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub markers: BTreeMap<u64, Vec<u64>>,
}

/// A change of [`ArchiveState`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveCommand {
    /// Raises [`ArchiveState::sequence`]. Only stored entries have it.
    RecordSequence(u64),
    /// Sets [`ArchiveState::adoption_id`].
    BeginAdoption(u64),
    /// Clears [`ArchiveState::adoption_id`] if it has this value.
    FinishAdoption(u64),
    /// Raises [`ArchiveState::reconciled_resume_term`].
    RecordReconciliation(u64),
    /// Sets both fields of [`ArchiveState`], unless it has reached `sequence`.
    RecordMarkers {
        /// The successor of the sequence number whose markers the proposer has checked.
        sequence: u64,
        /// The new markers.
        markers: BTreeMap<u64, Vec<u64>>,
    },
}

impl ArchiveState {
    pub(crate) fn apply(&mut self, command: ArchiveCommand) {
        match command {
            ArchiveCommand::RecordSequence(value) => self.sequence = self.sequence.max(value),
            ArchiveCommand::BeginAdoption(id) => self.adoption_id = Some(id),
            ArchiveCommand::FinishAdoption(id) => {
                self.adoption_id.take_if(|current| *current == id);
            }
            ArchiveCommand::RecordReconciliation(term) => {
                self.reconciled_resume_term = self.reconciled_resume_term.max(term);
            }
            ArchiveCommand::RecordMarkers { sequence, markers } => {
                if sequence > self.sequence {
                    (self.sequence, self.markers) = (sequence, markers);
                }
            }
        }
    }
}
