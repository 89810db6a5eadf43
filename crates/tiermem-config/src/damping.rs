//! The `[damping]` section.

use serde::{Deserialize, Serialize};

/// The mechanisms against oscillation and scans. All are on by default. Switching one off gains
/// the cheapest placement at each instant, at the price of hundreds of moves a day for a group.
/// Do so only to measure that price; see `journal/design/oscillation.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DampingConfig {
    /// A group that returns from the archive stays on NVMe for at least a day.
    pub nvme_residency: bool,
    /// A nearly full NVMe tier admits only groups that are touched repeatedly.
    pub nvme_admission: bool,
    /// Each return to DRAM doubles the time for which an idle group stays.
    pub dram_residency: bool,
    /// A group enters and leaves DRAM at most 24 times a day.
    pub dram_move_budget: bool,
    /// Groups that were used once get only a quarter of a full DRAM tier.
    pub dram_probation: bool,
}

impl DampingConfig {
    /// Sets every mechanism to `is_enabled`.
    pub fn new(is_enabled: bool) -> Self {
        Self {
            nvme_residency: is_enabled,
            nvme_admission: is_enabled,
            dram_residency: is_enabled,
            dram_move_budget: is_enabled,
            dram_probation: is_enabled,
        }
    }
}

impl Default for DampingConfig {
    fn default() -> Self {
        Self::new(true)
    }
}
