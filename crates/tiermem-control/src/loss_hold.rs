//! The hold on deletions in the archive that follows an accepted loss or a restore.

use serde::{Deserialize, Serialize};

/// The progress of that hold. Its sums are results of `CommitFloors::sum_resume_terms`, and deletions
/// are held while that result exceeds `released_term_sum`. A restore, or a loss without a resume term, has the sum 1.
/// The first control leader of a restored cluster raises it to 2. Each resume term is above `RESUME_STEP`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossHold {
    /// The losses after which every shard has written a backup.
    pub replaced_term_sum: u64,
    /// The cluster time at which those backups were complete.
    pub replacement_time_us: u64,
    /// The losses whose dropped backups may be deleted.
    pub released_term_sum: u64,
}

impl LossHold {
    /// The hold in a restore plan of `time_us`. The backups of its source may belong to shards
    /// that its map lacks.
    pub fn for_restore(time_us: u64) -> Self {
        Self { replaced_term_sum: 1, replacement_time_us: time_us, released_term_sum: 0 }
    }

    /// Whether this is still the result of [`Self::for_restore`].
    pub fn is_from_restore_plan(&self) -> bool {
        *self == Self::for_restore(self.replacement_time_us)
    }

    /// The hold of a restored cluster that first runs at `time_us`. It supersedes that of the plan, because
    /// loading the replicas may take longer than the retention.
    pub fn for_restored_cluster(time_us: u64) -> Self {
        Self { replaced_term_sum: 2, ..Self::for_restore(time_us) }
    }

    /// Adopts the parts of `other` that concern later losses.
    pub(crate) fn merge_progress(&mut self, other: Self) {
        if other.replaced_term_sum > self.replaced_term_sum {
            *self = Self { released_term_sum: self.released_term_sum, ..other };
        }
        self.released_term_sum = self.released_term_sum.max(other.released_term_sum);
    }
}
