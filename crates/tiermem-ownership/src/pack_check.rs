//! The request that the shards of a node look for missing packs after a start of the whole cluster.

use std::sync::atomic::Ordering;

use tiermem_member::Warning;

use crate::ClaimManager;

const PROBLEM_CODE: &str = "copy_unverified";

impl ClaimManager {
    /// Makes this node unhealthy until its shards have looked for missing packs.
    pub fn request_pack_check(&self) {
        self.needs_pack_check.store(true, Ordering::Relaxed);
        let cause = "all nodes have restarted or run on copied directories, and have not checked yet \
                     that the archive still has their packs";
        let problem =
            Warning::new(PROBLEM_CODE, cause, "wait; if it lasts, restore access to the archive");
        self.member.warnings.set(problem.mark_unhealthy());
    }

    /// Whether a requested check has not finished.
    pub fn needs_pack_check(&self) -> bool {
        self.needs_pack_check.load(Ordering::Relaxed)
    }

    /// Makes this node healthy, although the check stays requested.
    pub fn clear_pack_check_problem(&self) {
        self.member.warnings.clear(PROBLEM_CODE);
    }

    /// Ends the requested check.
    pub fn finish_pack_check(&self) {
        self.needs_pack_check.store(false, Ordering::Relaxed);
        self.clear_pack_check_problem();
    }
}
