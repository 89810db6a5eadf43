//! What the cluster map records about the contents of the archive, from cluster version 5 on.

use serde::{Deserialize, Serialize};

/// It is not part of `ArchiveOwnership`, because a released peer call encodes that by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveState {
    /// A sequence number that the archive has reached. An archive below it is an outdated copy.
    pub sequence: u64,
    /// A random ID, from the adoption of an incomplete archive until its missing packs are marked.
    pub adoption_id: Option<u64>,
    /// The latest `resume_term` of the map at which the control leader has classified all claims.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub reconciled_resume_term: u64,
}

/// A change of [`ArchiveState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveCommand {
    /// Raises [`ArchiveState::sequence`].
    RecordSequence(u64),
    /// Sets [`ArchiveState::adoption_id`].
    BeginAdoption(u64),
    /// Clears [`ArchiveState::adoption_id`] if it has this value.
    FinishAdoption(u64),
    /// Raises [`ArchiveState::reconciled_resume_term`].
    RecordReconciliation(u64),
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
        }
    }
}
