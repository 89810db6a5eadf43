//! The `[erasure]` section.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::DAY;

/// `[erasure]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ErasureConfig {
    /// Wall-clock time within which the bytes and names of a deleted group or namespace leave all
    /// files. Shorter rewrites the index, segments and packs more often.
    #[serde(with = "humantime_serde")]
    pub deadline: Duration,
    /// For how long no pack is deleted after a start of all nodes, whose directories may have been
    /// copied while they were stopped. Longer protects later drills, and delays erasure in the archive.
    #[serde(with = "humantime_serde")]
    pub restart_hold: Duration,
}

impl ErasureConfig {
    /// The time between two passes. It leaves two thirds of the deadline for the work and retries.
    pub fn compute_pass_interval(&self) -> Duration {
        self.deadline / 3
    }

    /// `restart_hold`, limited so that an erasure that it delays still meets the deadline.
    pub fn compute_restart_hold(&self) -> Duration {
        self.restart_hold.min(self.compute_pass_interval())
    }
}

impl Default for ErasureConfig {
    fn default() -> Self {
        Self { deadline: DAY, restart_hold: DAY / 3 }
    }
}
