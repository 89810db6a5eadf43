//! Deletes the data that cluster version 4 has left without a reference or a recorded deletion.

use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_storage::Result;

use crate::erasure::{ErasureStep, UnrestoredData};
use crate::writer::Writer;

impl Writer<'_> {
    /// Runs once, directly before the shard activates the first `version` that has this step.
    pub(crate) fn clean_up_version_4(&mut self, version: ClusterVersion) -> Result<()> {
        let previous = self.extension.cluster_version;
        // The rows of a new shard get their version before the shard has members or a log.
        if self.membership.members.is_empty()
            || previous.supports(Feature::VERSION_4_CLEANUP)
            || !version.supports(Feature::VERSION_4_CLEANUP)
        {
            return Ok(());
        }
        // A repair at version 4 has kept the inline payloads of the groups that it has deleted.
        self.remove_orphaned_unlocated_rows()?;
        if !previous.supports(Feature::FOREIGN_WRITE_ERASURE) {
            // No row shows whether an accepted loss or a forgotten copy has left writes in the archive.
            self.apply_erasure_step(ErasureStep::RecordForeignWrites)?;
            self.record_deletion(&UnrestoredData::Dropped.encode_scope())?;
        }
        Ok(())
    }
}
