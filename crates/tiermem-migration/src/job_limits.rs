//! Bounds the jobs that a scan of many groups collects, and the attempts in which it runs them.

use tiermem_placement::{Job, PACK_BYTES};

/// The concurrent attempts of each task that repairs, compacts or frees space.
pub(crate) const MAINTENANCE_CONCURRENCY: usize = 3;
/// The same while warm copies are rebuilt, whose attempts mostly wait for the archive.
pub(crate) const LOSS_CONCURRENCY: usize = 6;
/// The same for the attempts that only read back. Each takes about a second for [`PACK_BYTES`], and
/// may wait as long for a marker.
pub(crate) const READ_BACK_CONCURRENCY: usize = 24;

/// A scan runs the jobs that it has collected when they reach one of these limits.
pub(crate) struct JobLimits {
    pub bytes: u64,
    pub job_count: usize,
}

impl JobLimits {
    /// The limits of the scans that replace copies.
    pub const REPAIR: Self = Self { bytes: 24 * PACK_BYTES, job_count: 8192 };

    pub fn are_reached(&self, jobs: &[Job]) -> bool {
        jobs.len() >= self.job_count || sum_estimated_bytes(jobs) >= self.bytes
    }
}

pub(crate) fn sum_estimated_bytes(jobs: &[Job]) -> u64 {
    jobs.iter().map(|job| job.estimated_bytes).sum()
}
